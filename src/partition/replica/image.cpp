// The part of Replica that serves backups and restores.
//
// A restored image takes effect at one entry of the log, which no replica applies. The one that has the files
// installs them as its snapshot at that entry, and the others fetch a snapshot as if they were far behind. So
// a tree that is past the entry has the image, whatever failed on the way.
#include "base/handle.h"
#include "partition/replica/replica.h"

namespace millrace::partition {
namespace {

constexpr size_t kDigestedBytes = 1024;
constexpr Duration kIdleMin = 500ms;
constexpr Duration kFlushWaitMax = 10s;
constexpr Duration kPollInterval = 20ms;

}  // namespace

PartitionState transplanted(PartitionState saved, const PartitionState& present) {
  saved.seal = present.seal;
  saved.restated = present.restated;
  saved.epoch = present.epoch;
  saved.retention = present.retention;
  saved.retention_epoch = present.retention_epoch;
  saved.changes = present.changes;
  saved.change_count = present.change_count;
  saved.last_loss = present.last_loss;
  saved.led_in = present.led_in;
  saved.read_mark = present.read_mark;
  saved.doubted_in = present.doubted_in;
  saved.unheard = present.unheard;
  saved.unheard_told_in = present.unheard_told_in;
  saved.erasures = present.erasures;
  for (DimensionVersion& version : saved.small_dimensions) version = version.as_restored();
  saved.rejoined = present.rejoined;
  // Its views have read nothing yet.
  for (AttachedDimension& dimension : saved.colocated)
    dimension = {dimension.id, dimension.types, dimension.key};
  return saved;
}

void Replica::note_change(consensus::LogIndex index, const Bytes& command) {
  rows_changed_by_ = {index, command.size(), checksum(command.view().substr(0, kDigestedBytes))};
  rows_changed_at_ = context_.runtime.now();
}

// Files are smaller than the log, and an idle partition would soon write them anyway. A busy one is left
// alone: once a slice is on disk, every further record of its time must be looked up there.
Task<> Replica::flush_if_idle() {
  Runtime& runtime = context_.runtime;
  const std::optional<EntryDigest> change = rows_changed_by_;
  const Instant deadline = runtime.now() + kFlushWaitMax;
  while (leader_ && change && change == rows_changed_by_ && store_.durable_position() < change->position &&
         context_.scheduler.has_disk_room() && runtime.now() < deadline) {
    if (runtime.now() - rows_changed_at_ >= kIdleMin) store_.persist_through(change->position);
    co_await sleep(runtime, kPollInterval);
  }
}

Task<std::optional<Image>> Replica::take_image() {
  co_await flush_if_idle();
  if (!leader_ || !co_await group_->read_index() || !leader_ || store_.damaged()) co_return std::nullopt;
  const lsm::Position position = store_.records().position();
  if (position < store_.seen_through()) co_return std::nullopt;
  co_return Image{store_.snapshot(),
                  position,
                  store_.header(),
                  rows_changed_by_,
                  store_.records().stats().records,
                  store_.aside().stats().records,
                  store_.records().disk_snapshot()};
}

Task<LogEntries> Replica::read_log(lsm::Position first, lsm::Position last) {
  const Future<Result<LogEntries>> entries(context_.runtime);
  const auto read = [](consensus::Group* group, lsm::Position first, lsm::Position last,
                       Future<Result<LogEntries>> entries) -> Task<> {
    const auto otherwise =
        on_release([entries] { entries.set(fail(sqlstate::kUnavailable, "the replica has been deleted")); });
    if (group != nullptr) entries.set(co_await group->reread(first, last));
  };
  log_reads_.spawn(read(group_, first, last, entries));
  co_return or_throw(co_await entries);
}

bool Replica::is_restored() const {
  const lsm::Position restored_at = store_.header().restored_at;
  return !installing_ && restored_at > 0 && store_.durable_position() >= restored_at;
}

Task<> Replica::restore(consensus::ReceivedSnapshot files, PartitionState header, bool needs_vacuum) {
  prepared_image_ = std::move(files);
  const auto until_done = on_release([this] { prepared_image_.reset(); });
  // Replicas that await a snapshot may let go of their logs, and nobody could then apply further entries.
  consensus::Term logged_in = 0;
  while (installing_ || (prepared_image_ && can_restore())) {
    if (leader_ && !awaited_image_ && std::exchange(logged_in, leading_.term) != leading_.term) {
      leader_->amend([&](PartitionState& present) {
        if (present.restored_at > 0) return;
        present = transplanted(header, present);
        present.restored_at = group_->next_index();
        if (!header.has_old_erasures()) present.erasures.exact_through = present.restored_at;
        // Its replaced rows may have values of erased records, and only a VACUUM takes those out.
        if (context_.table->rollup) {
          present.erasures.last_rule = present.erasures.exact_through = present.restored_at;
          present.erasures.unpurged_since = context_.runtime.wall_time();
        } else if (needs_vacuum) {
          // Logs and panes may still have the keys, from a table that was dropped before its VACUUM.
          present.erasures.last_rule = present.restored_at;
          present.erasures.unpurged_since = kBeginningOfTime;
        }
      });
    }
    co_await sleep(context_.runtime, kPollInterval);
  }
}

bool Replica::stop_for_image(consensus::LogIndex index, const Entry& entry) {
  if (entry.header.empty()) return false;
  const lsm::Position restored_at = from_stored<PartitionState>(entry.header).restored_at;
  if (restored_at == 0 || restored_at <= store_.durable_position()) return false;
  awaited_image_ = {index, Bytes::copy_of(entry.header.view())};
  group_->await_snapshot("its table is being restored");
  return true;
}

std::optional<consensus::ReceivedSnapshot> Replica::take_prepared_snapshot() {
  if (!awaited_image_ || !prepared_image_) return std::nullopt;
  return Store::moved_to(*std::exchange(prepared_image_, {}), *awaited_image_, context_.runtime.random());
}

}  // namespace millrace::partition
