#include "partition/replica/colocated_store.h"

#include "lsm/rows/keys.h"
#include "lsm/rows/logged_rows.h"

namespace millrace::partition {

TableDef table_of(const AttachedDimension& dimension) {
  TableDef table{.id = dimension.id, .key = dimension.key, .event_time = dimension.key.back()};
  table.valid_from = table.event_time;
  table.hash_key.assign(table.key.begin(), table.key.end() - 1);
  for (const Type type : dimension.types) table.schema.push_back({.type = type});
  return table;
}

std::vector<std::string> ColocatedStore::directories_of(const std::string& partition, TableId dimension) {
  const std::string records = fmt::format("{}.{}", partition, dimension);
  return {records, records + "-aside"};
}

DimensionChange::DimensionChange(const Bytes& logged, std::span<const uint32_t> key) {
  const lsm::LoggedRows decoded = lsm::decode_logged(Bytes::copy_of(logged.view()));
  if (decoded.erasure && decoded.rows.empty()) {
    const Batch& erased = decoded.erasure->hidden;
    added = erased.take(Rows());
    if (erased.rows > 0) keys = deleted = lsm::project(erased, key);
    return;
  }
  added = decoded.rows.size() == decoded.batch.rows ? decoded.batch : decoded.batch.take(decoded.rows);
  keys = lsm::project(added, key);
  if (decoded.erasure) {
    deleted = lsm::project(decoded.erasure->hidden, key);
  } else if (decoded.hidden.rows > 0) {
    const Column& versions = decoded.hidden.columns.back();
    deleted = lsm::project(decoded.hidden, lsm::consecutive(key.size()))
                  .take(rows_where(decoded.hidden.rows, [&](size_t row) { return !versions.is_null(row); }));
  } else {
    return;
  }
  BatchBuilder both(types_of(keys));
  both.append(keys);
  both.append(deleted);
  keys = both.view();
}

ColocatedStore::ColocatedStore(lsm::Scheduler& scheduler, const std::string& directory,
                               const AttachedDimension& dimension, const lsm::OnDamage& on_damage,
                               Store& owner)
    : attached(dimension),
      rows(scheduler, directories_of(directory, dimension.id), table_of(dimension), owner.change_logs_,
           on_damage),
      cache(rows.records(), std::bind_front(&Store::let_go_of_states, &owner)) {}

void ColocatedStore::apply(lsm::Position position, const Entry& entry, bool is_staged, Instant now) {
  if (entry.dimension != attached.id) return rows.commit(position, {}, now);
  const auto nested = from_bytes<Entry>(entry.nested);
  const bool has_new_rows = position > rows.records().position() && !nested.records.empty();
  if (!is_staged) rows.follow(position, nested, now);
  rows.commit(position, is_staged ? nested : Entry(), now);
  if (!has_new_rows) return;
  const DimensionChange change(nested.records, attached.key);
  if (change.keys.rows == 0) return;
  cache.add_change(change.deleted, change.added);
  if (in_effect_) pending_keys_.push_back(change.keys);
}

void ColocatedStore::follow_header(bool is_in_step) {
  const bool is_joined = is_in_step && attached.is_joined && !detached_at;
  if (is_joined && attached.is_pending()) return;
  in_effect_ = is_joined ? cache.state() : nullptr;
  pending_keys_.clear();
  if (is_in_step) settled_at_ = position();
}

void ColocatedStore::forget_states() {
  cache.clear();
  follow_header(false);
}

}  // namespace millrace::partition
