#include "query/plan/scan_bounds.h"

#include <algorithm>

#include "column/kernels.h"

namespace millrace::query {
namespace {

using expr::Expr;
using Relation = expr::Bound::Relation;

// Past this many combinations of key values, every partition is asked.
constexpr size_t kKeysMax = 4096;

// Every combination of the values that `bounds` allow the hash key, if they are few.
std::optional<Batch> possible_keys(const partition::TableDef& table, std::span<const expr::Bound> bounds) {
  Batch keys{.rows = 1};
  for (const uint32_t key_column : table.hash_key) {
    const auto bound = std::ranges::find_if(bounds, [&](const expr::Bound& candidate) {
      return candidate.relation == Relation::kEqual && candidate.column == key_column;
    });
    if (bound == bounds.end() || keys.rows * bound->values.size() > kKeysMax) return std::nullopt;
    Rows earlier;
    Rows added;
    for (uint32_t i = 0; i < keys.rows * bound->values.size(); ++i) {
      earlier.push_back(i % keys.rows);
      added.push_back(i / keys.rows);
    }
    keys = keys.take(earlier);
    keys.columns.push_back(window::column_of(bound->values).take(added));
  }
  return keys;
}

}  // namespace

TimeRange take_time_range(std::vector<Expr>& terms, uint32_t column) {
  TimeRange range;
  std::erase_if(terms, [&](const Expr& term) {
    const std::optional<expr::Bound> bound = expr::as_bound(term);
    if (!bound || bound->column != column || bound->values.empty()) return false;
    const auto [low, high] = std::ranges::minmax(bound->values, {}, &Expr::as<int64_t>);
    const auto edge = [](const Expr& value, bool just_after) {
      return std::clamp(timestamp(value.as<int64_t>()), kBeginningOfTime, kEndOfTime) + Duration(just_after);
    };
    if (window::limits_below(bound->relation)) {
      range.begin = std::max(range.begin, edge(low, bound->relation == Relation::kGreater));
    }
    if (window::limits_above(bound->relation)) {
      range.end = std::min(range.end, edge(high, bound->relation != Relation::kLess));
    }
    return bound->values.size() == 1;
  });
  range.end = std::max(range.begin, range.end);
  return range;
}

bool keeps_equal_keys_together(const partition::TableDef& table) {
  return std::ranges::none_of(
      table.hash_key, [&](uint32_t column) { return table.schema[column].type.id == TypeId::kJsonb; });
}

std::vector<partition::PartitionId> partitions_with(const partition::TableDef& table,
                                                    std::span<const expr::Bound> bounds) {
  if (!keeps_equal_keys_together(table)) return table.partition_ids();
  const std::optional<Batch> keys = possible_keys(table, bounds);
  if (!keys || keys->columns.empty()) return table.partition_ids();
  std::vector<uint64_t> hashes(keys->rows);
  for (const Column& column : keys->columns) mix_hashes(column, hashes);
  std::set<partition::PartitionId> found;
  for (const uint64_t hash : hashes) found.insert(table.partition_of(hash));
  return {found.begin(), found.end()};
}

}  // namespace millrace::query
