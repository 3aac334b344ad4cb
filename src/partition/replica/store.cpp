#include "partition/replica/store.h"

#include "column/dropped.h"
#include "format/readers/moved_fields.h"
#include "lsm/disk/store.h"
#include "lsm/rows/keys.h"
#include "partition/replica/aside.h"
#include "partition/replica/colocated_store.h"
#include "partition/replica/image.h"

namespace millrace::partition {
namespace {

using SnapshotMeta = std::vector<Bytes>;  // Of each tree.

lsm::SameRecord same_but_for_dropped(const Schema& columns) {
  if (count_dropped(columns) == 0) return nullptr;
  return [columns](const Batch& a, size_t a_row, const Batch& b, size_t b_row, std::string_view /*reading*/) {
    return lsm::equal_rows(a, a_row, b, b_row, [&](size_t column) {
      return column < columns.size() && is_dropped(columns[column]);
    });
  };
}

// A record that is sent again is still a duplicate after one of its open fields has become a column, or one
// of its columns has been dropped.
lsm::SameRecord same_record_in(const TableDef& table) {
  if (!table.options.column_of_fields()) return same_but_for_dropped(table.schema);
  return std::bind_front(
      &format::MovedFields::same_record,
      std::make_shared<const format::MovedFields>(table.schema, *table.options.column_of_fields()));
}

LoggedChanges decode_changes(const Bytes& changes) {
  Reader in(changes, kUnmarkedLayout);  // In an entry of 0.5.1, an unused time may follow them.
  return changes.empty() ? LoggedChanges() : decode<LoggedChanges>(in);
}

PartitionState header_in(const Bytes& manifest) {
  const Bytes note = lsm::decode_meta(manifest).checkpoint.durable.note;
  return note.empty() ? PartitionState() : from_stored<PartitionState>(note);
}

}  // namespace

// Up to layout 5, an entry ends before its changes.
Entry Entry::decode(Reader& in) {
  using millrace::decode;
  Entry entry{decode<Bytes>(in), decode<Bytes>(in), decode<Bytes>(in)};
  if (in.remaining() == 0) return entry;
  entry.changes = decode<Bytes>(in);
  entry.dimension = decode<TableId>(in);
  entry.nested = decode<Bytes>(in);
  if (in.remaining() > 0) entry.open_changes = decode<Bytes>(in);
  return entry;
}

Store::Store(lsm::Scheduler& scheduler, const std::vector<std::string>& directories, const TableDef& table,
             std::shared_ptr<ChangeLogPools> change_logs, const lsm::OnDamage& on_damage)
    : scheduler_(scheduler),
      directory_(directories[0]),
      change_logs_(change_logs),
      on_damage_(on_damage),
      records_(scheduler, directories[0],
               {types_of(table.schema), table.key, table.event_time, same_record_in(table),
                table.valid_from.has_value()},
               on_damage),
      aside_(scheduler, directories[1], aside_shape(table), on_damage),
      change_log_({change_logs, &change_logs->sealed}),
      open_change_log_({change_logs, &change_logs->open}) {
  take_up_header();
  if (!table.valid_from && !records_.damaged()) discard_unattached_files();
  refresh_dimensions();
}

Store::~Store() = default;

bool Store::damaged() const {
  return records_.damaged() || aside_.damaged() ||
         std::ranges::any_of(colocated_, [](const auto& entry) { return entry.second->rows.damaged(); });
}

bool Store::holds(std::string_view file) const {
  return records_.holds(file) || aside_.holds(file) ||
         std::ranges::any_of(colocated_, [&](const auto& entry) { return entry.second->rows.holds(file); });
}

auto Store::trees(this auto& self, const PartitionState& header) {
  std::vector trees{&self.records_, &self.aside_};
  for (const AttachedDimension& dimension : header.colocated) {
    Store& rows = self.colocated_.at(dimension.id)->rows;
    trees.insert(trees.end(), {&rows.records_, &rows.aside_});
  }
  return trees;
}

std::vector<const lsm::Tree*> Store::durable_trees() const {
  return trees(colocated_.empty() ? PartitionState() : header_in(records_.export_durable().meta));
}

Snapshot Store::view(PartitionId partition) const {
  Snapshot view{partition,
                records_.position(),
                header_,
                records_.snapshot(),
                aside_.snapshot(),
                change_log_.through(header_.change_count),
                open_change_log_.through(records_.position()),
                dimensions_};
  if (logged_through_ != view.position) view.open_change_log = {};
  for (const AttachedDimension& dimension : header_.colocated)
    view.colocated = view.colocated.with(dimension.id, colocated(dimension.id)->cache.state());
  return view;
}

void Store::trim_change_logs(Instant now) {
  change_log_.trim(now);
  open_change_log_.trim(now);
}

void Store::clear_change_logs() {
  change_log_.clear();
  open_change_log_.clear();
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

// What an entry does to the header.
struct Store::Effect {
  bool is_new;  // Otherwise the entry is being replayed for another tree than that of the records.
  Bytes note;   // The stored state after it.
  std::optional<PartitionState> header;  // The same, if that is at hand.
  LoggedChanges changes;
  lsm::Position follows = 0;  // Where the records stood before it.
};

void Store::commit(lsm::Position position, const Entry& entry, Instant now) {
  Effect effect = effect_of(position, entry);
  effect.follows = records_.position();
  records_.commit(position, effect.note);
  aside_.commit_encoded(position, entry.aside.view());
  conclude(position, entry, std::move(effect), true, now);
}

void Store::follow(lsm::Position position, const Entry& entry, Instant now) {
  Effect effect = effect_of(position, entry);
  effect.follows = records_.position();
  records_.defer(position, entry.records.view(), effect.note);
  aside_.defer(position, entry.aside.view());
  conclude(position, entry, std::move(effect), false, now);
}

void Store::conclude(lsm::Position position, const Entry& entry, Effect effect, bool is_staged, Instant now) {
  const bool has_changes = !entry.changes.empty() || !entry.open_changes.empty();
  const std::optional<Dimensions> before =
      has_changes && effect.is_new && knows_dimensions() ? std::optional(dimensions_) : std::nullopt;
  const uint64_t count_before = header_.change_count;
  const uint32_t last = header_.changes.last();
  const bool had_pending = header_.has_pending();
  if (!entry.header.empty())
    adopt(effect.is_new && effect.header ? std::move(*effect.header) : noted_header());
  for (const auto& [id, dimension] : colocated_) dimension->apply(position, entry, is_staged, now);
  refresh_dimensions();

  if (effect.follows != logged_through_) open_change_log_.restart(effect.follows);
  logged_through_ = records_.position();
  if (!entry.open_changes.empty() && effect.is_new) {
    LoggedChanges open = decode_changes(entry.open_changes);
    open.count = position;
    log_changes(open_change_log_, std::move(open), before, now, UINT32_MAX);
  }
  if (!effect.is_new || header_.change_count == count_before) return;
  if (entry.changes.empty()) return change_log_.restart(header_.change_count);
  if (effect.changes.count != count_before + 1) change_log_.restart(effect.changes.count - 1);
  log_changes(change_log_, std::move(effect.changes), before, now,
              had_pending ? std::max(last, header_.restated) : last);
}

// `before` are the dimensions before the entry, if they are known.
void Store::log_changes(ChangeLog& log, LoggedChanges logged, const std::optional<Dimensions>& before,
                        Instant now, uint32_t previous) const {
  if (!before || !knows_dimensions()) return log.restart(logged.count);
  if (logged.dimension != 0) logged.removed = logged.rows;
  logged.removed_dimensions = logged.dimension != 0
                                  ? dimensions_.with(logged.dimension, before->find(logged.dimension))
                                  : dimensions_;
  logged.dimensions = dimensions_;
  log.add(std::move(logged), now, previous);
}

Store::Effect Store::effect_of(lsm::Position position, const Entry& entry) const {
  const bool is_new = position > records_.position();
  LoggedChanges logged = decode_changes(entry.changes);
  if (entry.header.empty()) return {is_new, records_.note(), {}, std::move(logged)};
  // The header is kept, and would pin the whole message.
  if (entry.changes.empty() && header_.changes.entries.empty() && header_.rejoined.entries.empty())
    return {is_new, Bytes::copy_of(entry.header.view())};

  auto header = from_stored<PartitionState>(entry.header);
  header.changes = header_.changes;
  header.rejoined = header_.rejoined;
  if (header.restated > header_.restated) header.changes.renumber(header_.restated, header.restated);
  for (Change& change : logged.changes) change.dimension = logged.dimension;
  header.changes.add(header.restated + 1, logged.changes, PartitionState::kChangeLimits);
  for (const TimeRange times : logged.rejoined) header.rejoined.add(times, position);
  Effect effect{is_new, to_stored(header), {}, std::move(logged)};
  // An earlier layout leaves some of it out.
  if (active_layout() == newest_layout()) effect.header = std::move(header);
  return effect;
}

PartitionState Store::noted_header() const {
  return records_.note().empty() ? PartitionState() : from_stored<PartitionState>(records_.note());
}

void Store::take_up_header() {
  header_ = {};
  adopt(noted_header());
  change_log_.restart(header_.change_count);
  open_change_log_.restart(logged_through_ = records_.position());
  for (const auto& [id, dimension] : colocated_) dimension->rows.take_up_header();
}

void Store::adopt(PartitionState header) {
  const std::pair cutoffs(header_.cutoff, header_.aside_cutoff());
  header_ = std::move(header);
  header_.cutoff = std::max(header_.cutoff, records_.cutoff());
  if (cutoffs != std::pair(header_.cutoff, header_.aside_cutoff())) expire_before(header_.cutoff);
  follow_attachments();
}

void Store::expire_before(Timestamp cutoff) {
  header_.cutoff = std::max(header_.cutoff, cutoff);
  records_.drop_before(header_.cutoff);
  aside_.drop_before(header_.aside_cutoff());
}

lsm::Position Store::durable_position() const {
  lsm::Position durable = std::min(records_.durable_position(), aside_.durable_position());
  for (const auto& [id, dimension] : colocated_) durable = std::min(durable, dimension->durable_position());
  return durable;
}

lsm::Position Store::seen_through() const {
  lsm::Position seen = std::max(records_.seen_through(), aside_.seen_through());
  for (const auto& [id, dimension] : colocated_) seen = std::max(seen, dimension->rows.seen_through());
  return seen;
}

void Store::persist_through(lsm::Position position) {
  records_.persist_through(position);
  aside_.persist_through(position);
  for (const auto& [id, dimension] : colocated_) dimension->rows.persist_through(position);
}

bool Store::finish_sweep(lsm::Position position) {
  const bool has_swept_records = records_.finish_sweep(position);
  return aside_.finish_sweep(position) && has_swept_records;
}

std::vector<std::string> Store::paths() const {
  std::vector<std::string> all;
  for (const lsm::Tree* tree : trees(header_)) std::ranges::move(tree->paths(), std::back_inserter(all));
  return all;
}

consensus::Snapshot Store::snapshot() const {
  consensus::Snapshot snapshot{.index = durable_position(), .shares_names = true};
  SnapshotMeta meta;
  for (const lsm::Tree* tree : durable_trees()) {
    const lsm::Export all = tree->export_durable();
    meta.push_back(all.meta);
    for (size_t i = 0; i < all.files.size(); ++i) snapshot.files.push_back({all.names[i], all.files[i]});
  }
  snapshot.meta = to_bytes(meta);
  return snapshot;
}

consensus::ReceivedSnapshot Store::hand_over() const {
  consensus::ReceivedSnapshot received{durable_position(), snapshot().meta};
  for (const lsm::Tree* tree : durable_trees())
    std::ranges::move(tree->paths(), std::back_inserter(received.paths));
  return received;
}

consensus::ReceivedSnapshot Store::moved_to(consensus::ReceivedSnapshot snapshot, const lsm::Commit& entry,
                                            uint64_t random) {
  auto meta = from_bytes<SnapshotMeta>(snapshot.meta);
  for (size_t tree = 0; tree < meta.size(); ++tree) {
    const Bytes note = tree == 0 ? entry.note : to_stored(transplanted(header_in(meta[tree]), {}));
    meta[tree] = lsm::in_new_log(meta[tree], {entry.position, note}, random);
  }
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
  const PartitionState header = meta.empty() ? PartitionState() : header_in(meta.front());
  if (meta.size() != 2 * (1 + header.colocated.size()) ||
      files_of(snapshot.meta).size() != snapshot.paths.size())
    throw Error(sqlstate::kDamaged, "a snapshot's manifests do not match its files");
  attach(header);
  for (const auto& [id, dimension] : colocated_) dimension->forget_states();
  is_in_step_ = false;
  // A crash between two leaves each tree whole at its own position, and replay starts from the lowest. The
  // first goes last, since its header names the others.
  auto paths = snapshot.paths.end();
  for (size_t i = meta.size(); i-- > 0;) {
    const auto end = std::exchange(paths, paths - lsm::decode_meta(meta[i]).components.size());
    co_await trees(header)[i]->install(meta[i], {paths, end});
  }
  take_up_header();
  refresh_dimensions();
  // A report of damage is lost on a replica that is being rebuilt already.
  if (damaged()) throw Error(sqlstate::kDamaged, "more damage was found while the snapshot was installed");
}

void Store::destroy(lsm::TrashBatch& trash) {
  records_.destroy(trash);
  aside_.destroy(trash);
  for (const auto& [id, dimension] : colocated_) {
    dimension->forget_states();
    dimension->rows.destroy(trash);
  }
}

}  // namespace millrace::partition

template <>
millrace::Bytes millrace::to_bytes(const partition::Entry& value) {
  Buffer out;
  out.set_layout(value.open_changes.empty() ? kUnmarkedLayout : newest_layout());
  encode(out, value);
  return out.share();
}
