#include "query/plan/key_list.h"

#include "column/kernels.h"
#include "window/definition/storage_bounds.h"

namespace millrace::query {
namespace {

template <class Test>
KeyList keys_where(const KeyList& keys, Test test) {
  Rows kept;
  for (uint32_t row = 0; row < keys.values.rows; ++row) {
    if (test(row)) kept.push_back(row);
  }
  return {keys.columns, keys.values.take(kept)};
}

}  // namespace

KeyList KeyList::in_partition(const partition::TableDef& table, partition::PartitionId partition) const {
  if (table.hash_key.empty()) return *this;
  std::vector<uint64_t> hashes(values.rows);
  for (const uint32_t column : table.hash_key) {
    const Column* listed = find(column);
    if (!listed) return *this;
    mix_hashes(*listed, hashes);
  }
  return keys_where(*this, [&](uint32_t row) { return table.partition_of(hashes[row]) == partition; });
}

KeyList KeyList::within(const partition::TableDef& table, TimeRange time) const {
  const Column* times = find(table.event_time);
  if (!times) return *this;
  return keys_where(*this, [&](uint32_t row) { return time.contains(timestamp(times->as<int64_t>()[row])); });
}

const Column* KeyList::find(uint32_t column) const {
  const auto found = std::ranges::find(columns, column);
  return found == columns.end() ? nullptr : &values.columns[found - columns.begin()];
}

std::vector<lsm::Bound> KeyList::bounds() const {
  std::vector<lsm::Bound> hints;
  hints.reserve(columns.size());
  for (size_t i = 0; i < columns.size(); ++i)
    hints.push_back(window::storage_bound_on(columns[i], expr::Bound::Relation::kEqual, values.columns[i]));
  return hints;
}

}  // namespace millrace::query
