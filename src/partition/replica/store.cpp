#include "partition/replica/store.h"

#include "format/readers/moved_fields.h"
#include "lsm/disk/store.h"
#include "partition/replica/aside.h"

namespace millrace::partition {
namespace {

using SnapshotMeta = std::vector<Bytes>;  // Of each tree.

// A record that is sent again after one of its open fields has become a column is still a duplicate.
lsm::SameRecord same_record_in(const TableDef& table) {
  if (!table.options.column_of_fields()) return nullptr;
  return std::bind_front(
      &format::MovedFields::same_record,
      std::make_shared<const format::MovedFields>(table.schema, *table.options.column_of_fields()));
}

}  // namespace

// Up to layout 5, an entry ends before its changes.
Entry Entry::decode(Reader& in) {
  using millrace::decode;
  return {decode<Bytes>(in), decode<Bytes>(in), decode<Bytes>(in),
          in.remaining() > 0 ? decode<Bytes>(in) : Bytes()};
}

Store::Store(lsm::Scheduler& scheduler, const std::vector<std::string>& directories, const TableDef& table,
             std::shared_ptr<ChangeLogPool> change_logs, const lsm::OnDamage& on_damage)
    : records_(scheduler, directories[0],
               {types_of(table.schema), table.key, table.event_time, same_record_in(table)}, on_damage),
      aside_(scheduler, directories[1], aside_shape(table), on_damage),
      change_log_(std::move(change_logs)) {
  adopt(records_.note());
}

Snapshot Store::view(PartitionId partition) const {
  return {partition,           records_.position(), header_,
          records_.snapshot(), aside_.snapshot(),   change_log_.through(header_.change_count)};
}

void Store::widen(const TableDef& table) {
  records_.widen(types_of(table.schema));
  records_.set_same_record(same_record_in(table));
  aside_.widen(aside_shape(table).types);
}

void Store::mirror(lsm::ComponentTransport& transport, const lsm::Source& source) {
  records_.mirror(transport, source);
  aside_.mirror(transport, source);
}

Task<> Store::catch_up() {
  co_await records_.catch_up();
  co_await aside_.catch_up();
  expire_before(records_.cutoff());  // It may have copied a manifest whose cutoff was never logged.
}

void Store::commit(lsm::Position position, const Entry& entry, Instant now) {
  records_.commit(position, take_header(entry, now));
  aside_.commit_encoded(position, entry.aside.view());
  if (!entry.header.empty()) adopt(records_.note());
}

void Store::follow(lsm::Position position, const Entry& entry, Instant now) {
  records_.defer(position, entry.records.view(), take_header(entry, now));
  aside_.defer(position, entry.aside.view());
  if (!entry.header.empty()) adopt(records_.note());
}

// Returns the stored state after `entry`, and keeps the rows that it has changed.
Bytes Store::take_header(const Entry& entry, Instant now) {
  if (entry.header.empty()) return records_.note();
  // The header is kept, and would pin the whole message.
  if (entry.changes.empty() && header_.changes.entries.empty()) return Bytes::copy_of(entry.header.view());

  auto header = from_stored<PartitionState>(entry.header);
  header.changes = header_.changes;
  if (header.restated > header_.restated) header.changes.renumber(header_.restated, header.restated);
  if (!entry.changes.empty()) {
    auto logged = from_bytes<LoggedChanges>(entry.changes);
    const uint32_t previous = header.changes.last();
    header.changes.add(header.restated + 1, logged.changes, PartitionState::kChangeLimits);
    change_log_.add(std::move(logged), now, previous);
  }
  return to_stored(header);
}

void Store::adopt(const Bytes& header) {
  const std::pair cutoffs(header_.cutoff, header_.aside_cutoff());
  header_ = header.empty() ? PartitionState{} : from_stored<PartitionState>(header);
  header_.cutoff = std::max(header_.cutoff, records_.cutoff());
  if (cutoffs != std::pair(header_.cutoff, header_.aside_cutoff())) expire_before(header_.cutoff);
}

void Store::expire_before(Timestamp cutoff) {
  header_.cutoff = std::max(header_.cutoff, cutoff);
  records_.drop_before(header_.cutoff);
  aside_.drop_before(header_.aside_cutoff());
}

lsm::Position Store::durable_position() const {
  return std::min(records_.durable_position(), aside_.durable_position());
}

void Store::persist_through(lsm::Position position) {
  records_.persist_through(position);
  aside_.persist_through(position);
}

consensus::Snapshot Store::snapshot() const {
  consensus::Snapshot snapshot{.index = durable_position(), .shares_names = true};
  SnapshotMeta meta;
  for (const lsm::Tree* tree : trees()) {
    const lsm::Export all = tree->export_durable();
    meta.push_back(all.meta);
    for (size_t i = 0; i < all.files.size(); ++i) snapshot.files.push_back({all.names[i], all.files[i]});
  }
  snapshot.meta = to_bytes(meta);
  return snapshot;
}

consensus::ReceivedSnapshot Store::hand_over() const {
  consensus::ReceivedSnapshot received{durable_position(), snapshot().meta};
  for (const lsm::Tree* tree : trees()) std::ranges::move(tree->paths(), std::back_inserter(received.paths));
  return received;
}

consensus::ReceivedSnapshot Store::moved_to(consensus::ReceivedSnapshot snapshot, const lsm::Commit& entry,
                                            uint64_t random) {
  auto meta = from_bytes<SnapshotMeta>(snapshot.meta);
  for (Bytes& tree : meta) tree = lsm::in_new_log(tree, entry, random);
  return {entry.position, to_bytes(meta), std::move(snapshot.paths)};
}

std::vector<lsm::ComponentInfo> Store::files_of(const Bytes& meta) {
  std::vector<lsm::ComponentInfo> files;
  for (const Bytes& tree : from_bytes<SnapshotMeta>(meta))
    std::ranges::move(lsm::decode_meta(tree).components, std::back_inserter(files));
  return files;
}

Task<> Store::install(consensus::ReceivedSnapshot snapshot) {
  const auto meta = from_bytes<SnapshotMeta>(snapshot.meta);
  if (meta.size() != trees().size() || files_of(snapshot.meta).size() != snapshot.paths.size())
    throw Error(sqlstate::kDamaged, "a snapshot's manifests do not match its files");
  // A crash between two leaves each tree whole at its own position, and replay starts from the lowest.
  auto paths = snapshot.paths.begin();
  for (size_t i = 0; i < meta.size(); ++i) {
    const auto first = std::exchange(paths, paths + lsm::decode_meta(meta[i]).components.size());
    co_await trees()[i]->install(meta[i], {first, paths});
  }
  header_ = {};
  change_log_.clear();
  adopt(records_.note());
  // A report of damage is lost on a replica that is being rebuilt already.
  if (damaged()) throw Error(sqlstate::kDamaged, "more damage was found while the snapshot was installed");
}

void Store::destroy(lsm::TrashBatch& trash) {
  records_.destroy(trash);
  aside_.destroy(trash);
}

}  // namespace millrace::partition
