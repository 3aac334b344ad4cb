#include "consensus/log/shared_log.h"

#include <spdlog/spdlog.h>

#include "base/retryable.h"

namespace millrace::consensus {
namespace {

// Overwriting a file costs about 40% less than growing one, so released segments are kept this long for
// reuse.
constexpr Duration kSpareLifetime = 2min;
constexpr Duration kWriteRemembered = 30s;

// A frame stops taking entries at this size.
constexpr size_t kFrameBytes = 8 << 20;
constexpr Duration kRetryPause = 100ms;
// A node that has logged nothing for this long stops, so that its replicas can be made again elsewhere.
constexpr Duration kFailingTimeMax = 5min;

// An earlier try may have done it, or the file may have been deleted by hand.
void rename_if_there(Disk& disk, const std::string& from, const std::string& to) {
  if (!from.empty() && disk.exists(from)) disk.rename(from, to);
}

}  // namespace

// All that the log's thread does for one frame.
struct SharedLog::WriteJob {
  std::string path;
  std::shared_ptr<File> file;  // Null until the segment has been started.
  uint64_t offset = 0;
  Bytes frame;
  Witness witness;
  std::string reused_path;    // A spare to start the segment from.
  std::string released_path;  // A segment to make a spare of.
  uint64_t ahead_bytes = 0;
  bool is_written = false;
  bool is_in_doubt = false;

  // If it throws, it can be run again, unless `is_in_doubt`. What a failed sync left on the disk is unknown,
  // and trying again could report success for lost pages.
  void run(Disk& disk) {
    if (!file) {
      rename_if_there(disk, reused_path, path);
      // Otherwise a crash could leave the segment among the spare files as well.
      if (reused_path.starts_with(SpareFiles::kFolder)) disk.sync_directory(SpareFiles::kFolder);
      std::shared_ptr<File> opened = disk.open(path, OpenMode::kDirect);
      on_device([&] { disk.sync_directory(kLogDirectory); });
      file = std::move(opened);
    }
    if (!is_written) {
      on_device([&] { file->write(offset, frame.view()); });
      if (ahead_bytes > 0) allocate_ahead();
      on_device([&] { file->sync(); });
      disk.write_witness(to_bytes(witness).view());
      is_written = true;
    }
    if (released_path.empty()) return;
    rename_if_there(disk, released_path, released_path + kSpareSuffix);
    on_device([&] { disk.sync_directory(kLogDirectory); });
  }

  // So that the log draws on the disk's reserve seldom, and not for every frame.
  void allocate_ahead() const {
    try {
      const uint64_t end = offset + frame.size();
      if (file->allocated_bytes() < end + ahead_bytes / 8) file->allocate(end + ahead_bytes);
    } catch (const Error&) {
      return;  // The next write draws on the reserve again.
    }
  }

  void on_device(const auto& call) {
    try {
      call();
    } catch (const Retryable&) {
      throw;
    } catch (const Error&) {
      is_in_doubt = true;
      throw;
    }
  }
};

SharedLog::SharedLog(Runtime& runtime, uint64_t segment_bytes, std::function<void(GroupId)> on_synced)
    : runtime_(runtime),
      segment_bytes_(segment_bytes),
      on_synced_(std::move(on_synced)),
      room_for_starts_(std::make_shared<SpareFiles>(runtime.disk(), "log")),
      written_(runtime),
      syncs_(runtime.metrics()["log_syncs_total"]),
      bytes_written_(runtime.metrics()["log_written_bytes_total"]),
      table_bytes_written_(runtime.metrics()["log_written_for_tables_bytes_total"]) {
  runtime.disk().make_directory(kLogDirectory);
  LogContents contents = replay_log(runtime.disk());
  node_ = contents.node;
  groups_ = std::move(contents.groups);
  segments_ = std::move(contents.segments);
  sequence_ = contents.last_sequence;
  was_vouched_for_ = witness_vouches_for(contents);
  if (!was_vouched_for_) node_.lineage = runtime_.random() | 1;

  // The last segment may end in a torn frame, so it is never continued.
  for (Segment& segment : segments_) segment.started_at = runtime.now();
  start_segment();
  WriteJob job = prepare_write();
  if (runtime.disk().free_bytes() < segment_bytes_) job.reused_path = room_for_starts_->take().value_or("");
  job.run(runtime.disk());
  finish_write(job);
}

Task<> SharedLog::allocate_room_for_starts(uint64_t kept_bytes) {
  const auto fill = [files = room_for_starts_, bytes = segment_bytes_ / kStarts, kept_bytes] {
    files->fill(kStarts, bytes, kept_bytes);
  };
  co_await offload(runtime_, Priority::kFlush, fill);
}

void SharedLog::take_lineage(Lineage lineage) {
  node_.lineage = lineage;
  checkpoint_due_ = urgent_ = true;
  write();
}

Task<> SharedLog::close() {
  closed_ = true;
  while (writing_) co_await written_.wait();
}

void SharedLog::start_segment() {
  const SegmentName name{segments_.empty() ? 1 : segments_.back().name.number + 1, runtime_.random()};
  segments_.push_back({.name = name, .first_sequence = sequence_ + 1, .started_at = runtime_.now()});
}

void SharedLog::end_segment_older_than(Duration age) {
  if (runtime_.now() - segments_.back().started_at < age) return;
  segment_end_due_ = checkpoint_due_ = true;
  write();
}

void SharedLog::end_segment_larger_than(uint64_t bytes) {
  segment_end_due_ |= segments_.size() == 1 && segments_.back().bytes > bytes;
}

bool SharedLog::witness_vouches_for(const LogContents& contents) {
  const std::optional<Witness> witness = Witness::read(runtime_.disk());
  if (contents.damaged) {
    ++runtime_.metrics()["log_damaged_total"];
  } else if (!witness) {
    if (!groups_.empty()) found_without_witness_ = {node_.lineage, sequence_};
    if (!groups_.empty())
      spdlog::info(
          "there is no witness, as after a reboot, so replicas must be recognised by their peers again");
    ++runtime_.metrics()["log_starts_without_witness_total"];
  } else if (witness->lineage != node_.lineage || witness->sequence > sequence_) {
    if (sequence_ > 0) spdlog::warn("the log lacks writes that it had synced: the disk is old, or damaged");
    ++runtime_.metrics()["log_starts_behind_witness_total"];
  } else {
    return true;
  }
  return false;
}

// Opened again from a stale catalog, a group that was forgotten must not pass for a founder that never was.
GroupLog& SharedLog::group(GroupId id) {
  const auto [found, added] = groups_.try_emplace(id);
  if (added && id.table < node_.forgotten_before) found->second.set_lapse(runtime_.random());
  return found->second;
}

void SharedLog::note_new(GroupId id) {
  const auto [found, added] = groups_.try_emplace(id);
  if (!added) return;
  found->second.set_lapse(0);
  note_change(id, found->second);
}

void SharedLog::clear(GroupId id) {
  GroupLog& log = groups_.at(id);
  if (log.last_index() > 0) log.reset({});
  if (!log.has_unwritten()) return;
  for (Segment& segment : segments_) segment.last_indexes.erase(id);
  note_change(id, log);
  write();
}

void SharedLog::forget(GroupId id) {
  if (groups_.erase(id) == 0) return;
  node_.note_forgotten(id);
  changed_.erase(id);
  for (Segment& segment : segments_) segment.last_indexes.erase(id);
  dropped_.push_back(id);
  write();
}

uint64_t SharedLog::bytes() const {
  uint64_t total = 0;
  for (const Segment& segment : segments_) total += segment.bytes;
  return total;
}

uint64_t SharedLog::unsynced_bytes() const {
  uint64_t total = 0;
  for (const auto& [id, log] : groups_) total += log.bytes_between(log.synced(), log.last_index());
  return total;
}

Duration SharedLog::last_write_delay() const {
  return runtime_.now() - write_ended_at_ < kWriteRemembered ? write_took_ : Duration::zero();
}

void SharedLog::trim_spares(bool short_of_room) {
  if (spares_.empty() || (!short_of_room && runtime_.now() - spares_.front().released_at < kSpareLifetime))
    return;
  const auto remove = [&disk = runtime_.disk(), path = spares_.front().path] {
    try {
      disk.remove(path);
    } catch (const Error& error) {
      spdlog::warn("{}; the next start will try again", error.message());
    }
  };
  runtime_.submit(Priority::kFlush, remove, [] {});
  spares_.pop_front();
}

// A spare that is reused keeps its old contents beyond the new ones.
Task<> SharedLog::purge() {
  const uint64_t last = purged_through_ = segments_.back().name.number;
  segment_end_due_ = checkpoint_due_ = true;
  write();
  const auto remove_spares = [&disk = runtime_.disk(), last] {
    bool has_segments = false;
    for (const std::string& name : disk.list(kLogDirectory)) {
      const auto segment = SegmentName::parse(name.substr(0, name.rfind(kSpareSuffix)));
      if (!segment || segment->number > last) continue;
      if (name.ends_with(kSpareSuffix)) disk.remove(segment->path() + kSpareSuffix);
      has_segments |= !name.ends_with(kSpareSuffix);
    }
    disk.sync_directory(kLogDirectory);
    return !has_segments;
  };
  while (segments_.front().name.number <= last || releasing_ ||
         !co_await offload(runtime_, Priority::kFlush, remove_spares))
    co_await sleep(runtime_, 50ms);
}

void SharedLog::note_change(GroupId id, const GroupLog& log) {
  changed_[id] = log.bytes_between(log.written(), log.last_index());
  urgent_ |= log.state_changed();
}

void SharedLog::write() {
  if (writing_ || closed_ || (changed_.empty() && dropped_.empty() && !checkpoint_due_)) return;
  uint64_t bytes = 0;
  for (const auto& [id, waiting] : changed_) bytes += waiting;
  const Instant now = runtime_.now();
  if (const Duration hold = urgent_ ? Duration::zero() : pacer_.hold_time(now, bytes, changed_.size());
      hold > Duration::zero()) {
    if (hold_) return;
    hold_ = runtime_.after(hold, [this] {
      hold_.reset();
      write();
    });
    return;
  }
  hold_.reset();
  pacer_.on_write(now, bytes);
  write_started_at_ = now;
  urgent_ = false;
  writing_ = true;
  tasks_.spawn(run_write());
}

Task<> SharedLog::sync(Instant deadline) {
  const uint64_t last = synced_sequence_ + (writing_ ? 1 : 0) + (changed_.empty() ? 0 : 1);
  write();
  while (synced_sequence_ < last && co_await written_.wait_until(deadline)) {
  }
}

Task<> SharedLog::run_write() {
  const auto job = std::make_shared<WriteJob>(prepare_write());
  for (size_t failures = 0;; ++failures) {
    try {
      co_await offload(runtime_, Priority::kLog, [job, &disk = runtime_.disk()] { job->run(disk); });
      break;
    } catch (const Error& error) {
      if (job->is_in_doubt || closed_ || runtime_.now() - write_started_at_ > kFailingTimeMax) {
        runtime_.halt(fmt::format("cannot write the log: {}", error.message()));
        co_return;
      }
      if (failures == 0) spdlog::error("cannot write the log, and will try again: {}", error.message());
    }
    co_await sleep(runtime_, kRetryPause);
  }
  finish_write(std::exchange(*job, {}));
  writing_ = false;
  write_ended_at_ = runtime_.now();
  write_took_ = write_ended_at_ - write_started_at_;
  for (const GroupId id : in_frame_) on_synced_(id);
  written_.notify();
  write();
}

SharedLog::WriteJob SharedLog::prepare_write() {
  if (std::exchange(segment_end_due_, false) || segments_.back().bytes >= segment_bytes_) start_segment();
  frame_.start();
  in_frame_.clear();
  frame_is_for_tables_ = false;
  add_states();
  add_moves();
  add_entries();
  pacer_.note_groups(in_frame_);

  WriteJob job;
  if (std::exchange(release_due_, false)) {
    job.released_path = segments_.front().name.path();
    segments_.pop_front();
  }
  Segment& head = segments_.back();
  job.path = head.name.path();
  job.file = head.file;
  if (!head.file && !spares_.empty() && spares_.back().number > purged_through_) {
    job.reused_path = std::move(spares_.back().path);
    spares_.pop_back();
  }
  job.ahead_bytes = is_disk_full_ ? segment_bytes_ / 32 : 0;
  job.offset = head.bytes;
  job.frame = frame_.finish(head.name.salt, ++sequence_, segments_.front().first_sequence);
  job.witness = {node_.lineage, sequence_};
  head.bytes += job.frame.size();
  if (frame_is_for_tables_) table_bytes_written_ += static_cast<int64_t>(job.frame.size());
  copy_credit_bytes_ = std::min<int64_t>(copy_credit_bytes_ + job.frame.size(), segment_bytes_);
  return job;
}

void SharedLog::add_states() {
  for (const GroupId id : std::exchange(dropped_, {})) frame_.add(DropRecord{id});
  const bool checkpoint = std::exchange(checkpoint_due_, false);
  if (checkpoint) {
    frame_.add(node_);
    for (const auto& [id, log] : groups_) changed_.try_emplace(id);
  }
  for (const auto& [id, waiting] : changed_) {
    GroupLog& log = groups_.at(id);
    if (checkpoint || log.state_changed()) {
      frame_.add(StateRecord{id, log.ballot(), log.base(), log.mark_state_written()});
    }
    in_frame_.push_back(id);
  }
}

void SharedLog::add_moves() {
  for (Move& move : std::exchange(moves_, {})) {
    if (!lies_at(move.group, move.index, move.from)) continue;
    GroupLog& log = groups_.at(move.group);
    copy_credit_bytes_ -= 2 * static_cast<int64_t>(move.data.size());
    log.move(move.index, add_entry(move.group, log, move.index, std::move(move.data), true));
  }
}

void SharedLog::add_entries() {
  const size_t size_max = frame_.size() + kFrameBytes;
  std::ranges::rotate(in_frame_, std::ranges::lower_bound(in_frame_, first_served_));
  changed_.clear();
  for (const GroupId id : in_frame_) {
    GroupLog& log = groups_.at(id);
    while (log.has_unwritten() && frame_.size() < size_max) {
      const LogIndex index = log.written() + 1;
      frame_is_for_tables_ |= id.table != 0 && log.at(index).kind == Entry::Kind::kCommand;
      log.mark_entry_written(add_entry(id, log, index, log.at(index).data, false));
    }
    if (!log.has_unwritten()) continue;
    if (changed_.empty()) first_served_ = id;
    note_change(id, log);
  }
}

Place SharedLog::add_entry(GroupId id, const GroupLog& log, LogIndex index, Bytes data, bool moved) {
  const auto size = static_cast<uint32_t>(data.size());
  const Entry& entry = log.at(index);
  frame_.add(
      EntryRecord{id, log.id_at(index - 1), log.commit(), moved, {entry.term, entry.kind, std::move(data)}});

  Segment& head = segments_.back();
  LogIndex& last = head.last_indexes[id];
  last = std::max(last, index);
  return frame_.place_of_last(size, head.name.number, head.bytes);
}

void SharedLog::finish_write(const WriteJob& job) {
  segments_.back().file = job.file;
  synced_sequence_ = job.witness.sequence;
  if (!job.released_path.empty())
    spares_.push_back({job.released_path + kSpareSuffix, runtime_.now(), segments_.front().name.number - 1});
  ++syncs_;
  bytes_written_ += static_cast<int64_t>(job.frame.size());
  for (const GroupId id : in_frame_) {
    if (const auto found = groups_.find(id); found != groups_.end()) found->second.mark_synced();
  }
}

}  // namespace millrace::consensus
