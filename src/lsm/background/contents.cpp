#include "lsm/background/contents.h"

#include "base/handle.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kReplayStepBytes = 1 << 20;
constexpr size_t kDeferredOverheadBytes = 160;

// Those rows of an entry that the checkpoint does not hold.
Rows unsaved_rows(const Checkpoint& checkpoint, Position position, std::span<const int64_t> times,
                  Rows rows) {
  if (position > checkpoint.through) return rows;
  TimeRange unsaved{kEndOfTime, kEndOfTime};
  std::erase_if(rows, [&](uint32_t row) {
    const Timestamp time = timestamp(times[row]);
    if (unsaved.contains(time)) return false;
    const auto slice = std::ranges::upper_bound(checkpoint.unsaved, time, {},
                                                [](const UnsavedSlice& s) { return s.time.end; });
    if (slice == checkpoint.unsaved.end() || !slice->time.contains(time) || position < slice->first)
      return true;
    unsaved = slice->time;
    return false;
  });
  return rows;
}

void append_unsaved(MemoryTable& memory, const Checkpoint& checkpoint, Position position, LoggedRows logged,
                    Instant now) {
  if (logged.erasure) {
    if (position > checkpoint.through) memory.tombstones().stage(position, std::move(logged.erasure));
    if (logged.rows.empty()) return;
  }
  const Batch& batch = logged.batch;
  if (position > checkpoint.through) memory.hide(position, logged.hidden);
  if (batch.columns.size() > memory.shape().types.size()) memory.widen(types_of(batch));
  const auto times = batch.columns[memory.shape().time].as<int64_t>();
  memory.append(position, batch, unsaved_rows(checkpoint, position, times, std::move(logged.rows)), now);
}

}  // namespace

Contents::Contents(Scheduler& scheduler, Store& store, Shape shape)
    : scheduler_(scheduler),
      store_(store),
      memory_(std::in_place, std::move(shape), scheduler.storage()->tuning) {
  rebase();
}

uint64_t Contents::unflushed_rows() const {
  const Checkpoint& checkpoint = store_.checkpoint();
  const bool replayed = applied_.position >= checkpoint.through;
  return (replayed ? memory_->committed_rows() : checkpoint.unflushed_rows) + deferred_rows_;
}

int64_t Contents::hidden_rows() const {
  uint64_t logged = memory_->tombstones().view()->logged;
  for (const Deferred& entry : deferred_)
    logged += entry.commit.position > store_.checkpoint().through ? entry.counts.hidden : 0;
  return std::max<int64_t>(static_cast<int64_t>(logged - store_.hidden_rows_dropped()), 0);
}

void Contents::append(Position position, LoggedRows logged) {
  if (position <= applied_.position || (logged.batch.rows + logged.hidden.rows == 0 && !logged.erasure))
    return;
  append_unsaved(*memory_, store_.checkpoint(), position, std::move(logged),
                 scheduler_.storage()->runtime.now());
  account_memory();
}

void Contents::commit(Commit commit) {
  if (commit.position <= applied_.position) return;
  memory_->commit(commit.position, applied_);
  applied_ = std::move(commit);
}

void Contents::defer(Commit commit, std::string_view rows) {
  if (commit.position <= latest().position) return;
  const LoggedCounts counts = count_logged(rows);
  if (counts.is_empty && !deferred_.empty() && deferred_.back().counts.is_empty) {
    deferred_.back().commit = std::move(commit);
    return;
  }
  Deferred& entry = deferred_.emplace_back(std::move(commit), Bytes(), counts);
  deferred_rows_ += rows_beyond_checkpoint(entry);
  if (counts.is_empty) return;
  deferred_bytes_ += kDeferredOverheadBytes;
  if (!reread_ || (expects_to_lead_ && scheduler_.has_memory_to_spare())) hold_rows(entry, rows);
  account_memory();
}

// A copy, since the bytes may share a whole message or segment of the log.
void Contents::hold_rows(Deferred& entry, std::string_view rows) {
  entry.rows = arena_.copy_of(rows);
  deferred_bytes_ += rows.size();
}

void Contents::leave_rows_to_log() {
  if (!reread_ || deferred_bytes_ <= deferred_.size() * kDeferredOverheadBytes) return;
  for (Deferred& entry : deferred_) deferred_bytes_ -= std::exchange(entry.rows, {}).size();
  arena_ = {};
  account_memory();
}

size_t Contents::rows_beyond_checkpoint(const Deferred& entry) const {
  return entry.commit.position > store_.checkpoint().through ? entry.counts.added : 0;
}

Contents::Deferred Contents::take_deferred() {
  Deferred entry = std::move(deferred_.front());
  deferred_.pop_front();
  deferred_rows_ -= rows_beyond_checkpoint(entry);
  if (!entry.counts.is_empty) deferred_bytes_ -= entry.rows.size() + kDeferredOverheadBytes;
  if (deferred_.empty()) arena_ = {};
  return entry;
}

void Contents::replay(Deferred entry) {
  if (!entry.counts.is_empty) append(entry.commit.position, decode_logged(entry.rows));
  commit(std::move(entry.commit));
}

void Contents::replay_some() {
  for (const size_t before = deferred_bytes_; !deferred_.empty() && !deferred_.front().is_left_to_log() &&
                                              before - deferred_bytes_ < kReplayStepBytes;) {
    replay(take_deferred());
  }
  account_memory();
}

Task<> Contents::fetch_and_replay_some() {
  if (deferred_.empty() || !deferred_.front().is_left_to_log()) co_return replay_some();
  const auto fetched = co_await reread_(deferred_.front().commit.position, latest().position);
  scheduler_.storage()->runtime.metrics()["lsm_entries_reread_total"] += std::ssize(fetched);
  // Another task may have got on meanwhile.
  for (const auto& [position, rows] : fetched) {
    while (!deferred_.empty() && deferred_.front().commit.position <= position) {
      Deferred& entry = deferred_.front();
      if (entry.is_left_to_log() && entry.commit.position < position) co_return;
      if (entry.is_left_to_log()) hold_rows(entry, rows.view());
      replay(take_deferred());
    }
  }
  account_memory();
}

bool Contents::is_worth_workers() const {
  return has_deferred() && applied_.position == store_.checkpoint().durable.position &&
         unflushed_rows() > scheduler_.storage()->tuning.carried_rows_max;
}

// Rows that the log can give again are let go at once, so that they are not held both packed and unpacked.
Task<Contents::Entries> Contents::lend_entries(size_t first) {
  Entries lent;
  const size_t bytes_max = scheduler_.replay_step_bytes();
  for (size_t bytes = 0; first < deferred_.size() && !deferred_[first].is_left_to_log() && bytes < bytes_max;
       ++first) {
    bytes += lent.emplace_back(deferred_[first]).rows.size();
    if (reread_) deferred_bytes_ -= std::exchange(deferred_[first].rows, {}).size();
  }
  if (!lent.empty()) co_return lent;

  auto fetched = co_await reread_(deferred_[first].commit.position, latest().position);
  scheduler_.storage()->runtime.metrics()["lsm_entries_reread_total"] += std::ssize(fetched);
  for (auto& [position, rows] : fetched) {
    for (; first < deferred_.size() && deferred_[first].commit.position <= position; ++first) {
      const Deferred& entry = deferred_[first];
      if (!entry.counts.is_empty && entry.commit.position < position) co_return lent;
      lent.push_back(
          {entry.commit, !entry.counts.is_empty ? Bytes::copy_of(rows.view()) : Bytes(), entry.counts});
    }
  }
  co_return lent;
}

// The workers fill a table of their own, which takes the place of memory() at the end. So the task can be
// abandoned at any point.
Task<> Contents::replay_on_workers() {
  struct Draft {
    MemoryTable memory;
    Checkpoint checkpoint;
    Commit applied;
  };
  Runtime& runtime = scheduler_.storage()->runtime;
  const auto draft = std::make_shared<Draft>(checkpointed_memory(), store_.checkpoint(), applied_);
  const auto is_overtaken = [this, start = std::pair(rebases_, applied_.position)] {
    return start != std::pair(rebases_, applied_.position);
  };
  size_t draft_bytes = 0;
  const Scheduler::Turn turn = scheduler_.take_replay_turn();
  const auto accounting = on_release([&] {
    scheduler_.account_memory(draft_bytes, 0);
    account_memory();
  });

  size_t replayed = 0;
  while (replayed < deferred_.size() && !scheduler_.is_too_full_to_replay()) {
    Entries entries = co_await lend_entries(replayed);
    if (is_overtaken()) co_return;
    replayed += entries.size();
    // Each entry is freed as it is applied, so that the next one's rows need no fresh memory.
    auto apply = [draft, entries = std::move(entries), now = runtime.now()] mutable {
      for (Deferred& entry : entries) {
        const Position position = entry.commit.position;
        if (const Bytes rows = std::exchange(entry.rows, {}); !entry.counts.is_empty)
          append_unsaved(draft->memory, draft->checkpoint, position, decode_logged(rows), now);
        draft->memory.commit(position, std::exchange(draft->applied, entry.commit));
      }
    };
    co_await offload(runtime, Priority::kIntake, std::move(apply));
    if (is_overtaken()) co_return;
    account_memory();
    const size_t bytes = draft->memory.memory_bytes();
    scheduler_.account_memory(std::exchange(draft_bytes, bytes), bytes);
  }
  if (!scheduler_.is_too_full_to_replay())
    co_await offload(runtime, Priority::kIntake, [draft] { draft->memory.build_identities(); });
  if (is_overtaken()) co_return;

  draft->memory.widen(memory_->shape().types);
  draft->memory.set_same_record(memory_->shape().same_record);
  memory_.emplace(std::move(draft->memory));
  applied_ = draft->applied;
  positions_known_after_ = draft->checkpoint.through;
  runtime.metrics()["lsm_entries_replayed_on_workers_total"] += static_cast<int64_t>(replayed);
  for (; replayed > 0; --replayed) take_deferred();
}

MemoryTable Contents::checkpointed_memory() const {
  const Checkpoint& checkpoint = store_.checkpoint();
  MemoryTable memory(memory_->shape(), scheduler_.storage()->tuning);
  memory.widen(checkpoint.types);
  if (!checkpoint.carried.empty()) memory.restore_strays(from_bytes<Batch>(checkpoint.carried));
  memory.tombstones() = RecentTombstones(checkpoint);
  return memory;
}

void Contents::rebase() {
  ++rebases_;
  const Checkpoint& checkpoint = store_.checkpoint();
  while (!deferred_.empty() && deferred_.front().commit.position <= checkpoint.durable.position)
    take_deferred();
  if (deferred_.empty()) decltype(deferred_)().swap(deferred_);
  deferred_rows_ = 0;
  for (const Deferred& entry : deferred_) deferred_rows_ += rows_beyond_checkpoint(entry);
  memory_.emplace(checkpointed_memory());
  applied_ = checkpoint.durable;
  positions_known_after_ = checkpoint.through;
  account_memory();
}

void Contents::restart() {
  while (!deferred_.empty()) take_deferred();
  cutoff_ = kBeginningOfTime;
  rebase();
}

void Contents::account_memory() {
  const size_t bytes = memory_bytes();
  if (bytes != accounted_bytes_) scheduler_.account_memory(std::exchange(accounted_bytes_, bytes), bytes);
}

}  // namespace millrace::lsm
