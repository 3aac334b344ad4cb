#include "lsm/background/contents.h"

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

void Contents::append(Position position, LoggedRows logged) {
  const Batch& batch = logged.batch;
  if (position <= applied_.position || batch.rows == 0) return;
  if (batch.columns.size() > memory_->shape().types.size()) memory_->widen(types_of(batch));
  const auto times = batch.columns[memory_->shape().time].as<int64_t>();
  memory_->append(position, batch, unsaved_rows(store_.checkpoint(), position, times, std::move(logged.rows)),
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
  const size_t row_count = rows.empty() ? 0 : count_logged(rows);
  if (row_count == 0 && !deferred_.empty() && deferred_.back().row_count == 0) {
    deferred_.back().commit = std::move(commit);
    return;
  }
  Deferred& entry = deferred_.emplace_back(std::move(commit), Bytes(), row_count);
  deferred_rows_ += rows_beyond_checkpoint(entry);
  if (row_count == 0) return;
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
  return entry.commit.position > store_.checkpoint().through ? entry.row_count : 0;
}

Contents::Deferred Contents::take_deferred() {
  Deferred entry = std::move(deferred_.front());
  deferred_.pop_front();
  deferred_rows_ -= rows_beyond_checkpoint(entry);
  if (entry.row_count > 0) deferred_bytes_ -= entry.rows.size() + kDeferredOverheadBytes;
  if (deferred_.empty()) arena_ = {};
  return entry;
}

void Contents::replay(Deferred entry) {
  if (entry.row_count > 0) append(entry.commit.position, decode_logged(entry.rows));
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

void Contents::rebase() {
  const Checkpoint& checkpoint = store_.checkpoint();
  while (!deferred_.empty() && deferred_.front().commit.position <= checkpoint.durable.position)
    take_deferred();
  deferred_rows_ = 0;
  for (const Deferred& entry : deferred_) deferred_rows_ += rows_beyond_checkpoint(entry);
  memory_.emplace(Shape(memory_->shape()), scheduler_.storage()->tuning);
  memory_->widen(checkpoint.types);
  if (!checkpoint.carried.empty()) memory_->restore_strays(from_bytes<Batch>(checkpoint.carried));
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
