#include "lsm/background/scheduler.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/handle.h"
#include "lsm/disk/component_writer.h"

namespace millrace::lsm {
namespace {

constexpr Duration kTick = 500ms;
// Several times what a step of a flush takes on a node that is overloaded.
constexpr Duration kFlushDelayMax = 5s;
// And for no flush at all to finish a step. Writers wait for this and for a takeover, and give up after 8 s.
constexpr Duration kStandstillMax = 2s;
// Reusing memory is cheaper than touching more, so flushes are kept only while someone reads them.
constexpr uint64_t kFreshTicks = 15s / kTick;
constexpr uint64_t kSearchAidTicks = 3s / kTick;
// A trickle of late records comes back to each component only now and then.
constexpr uint64_t kSearchAidRounds = 20;
constexpr size_t kFlushBytesPerRow = 64;  // For its keys, sorting them, and one more column.
constexpr size_t kFlushBytesPerBlockColumn = 384;
constexpr size_t kLongStringBytes = 128;          // Enough to fill a block. Longer ones make it shorter.
constexpr size_t kReplayStepBytesMax = 16 << 20;  // About 20 ms of work.
// Members that are not busy are asked in turn: all within this many ticks, and at least so many in each.
constexpr size_t kReviewTicks = 1min / kTick;
constexpr size_t kReviewedMin = 256;
constexpr size_t kMergeInputsMin = 4;
constexpr size_t kMergesDueMax = 4;  // In one tree. A bucket that closes after an outage brings fewer.
constexpr size_t kMergeBytes =
    32 << 20;  // What a wide merge holds: a block of each input, and its read-ahead.
// The program's own pages, and the buffers of the log, of links, and of running flushes and merges.
constexpr size_t kUncountedBytes = 152 << 20;

}  // namespace

Scheduler::Scheduler(Runtime& runtime, Tuning tuning, std::function<double()> log_pressure)
    : runtime_(runtime),
      storage_(std::make_shared<Storage>(runtime, tuning)),
      log_pressure_(std::move(log_pressure)),
      scrubber_(runtime, storage_->tuning),
      slices_memory_(runtime.memory()),
      slices_bytes_max_(runtime.memory().slices_bytes_max()) {
  for (const std::string& name : runtime.disk().list(Storage::kTrash))
    storage_->discard(fmt::format("{}/{}", Storage::kTrash, name));
  tick();
}

Scheduler::~Scheduler() { invariant(members_.empty(), "the scheduler outlives its trees"); }

bool Scheduler::has_room() const { return slices_memory_.bytes() < slices_bytes_max_ && has_disk_room(); }

bool Scheduler::overflows() const {
  return slices_memory_.bytes() > runtime_.memory().slices_bytes_max() / 4 * 5;
}

bool Scheduler::has_memory_to_spare() const { return slices_memory_.bytes() < slices_bytes_max_ / 4 * 3; }

double Scheduler::memory_pressure() const {
  const double eighths =
      8 * static_cast<double>(slices_memory_.bytes()) / static_cast<double>(slices_bytes_max_);
  return std::clamp(eighths - 7, 0.0, 1.0);
}

void Scheduler::note_resident(size_t bytes, size_t excess_bytes) {
  const MemoryBudget& memory = runtime_.memory();
  const size_t resident_max = memory.limit_bytes() / 100 * 85;
  const size_t expected =
      memory.used_bytes() - excess_bytes + std::min(kUncountedBytes, memory.limit_bytes() / 100 * 70);
  // Below that mark, much of what is resident may be free.
  const size_t others = std::max(expected, bytes > resident_max ? bytes : 0) - slices_memory_.bytes();
  slices_bytes_max_ = std::clamp(resident_max - std::min(others, resident_max), memory.slices_bytes_max() / 8,
                                 memory.slices_bytes_max());
  if (short_of_memory()) poke();
}

size_t Scheduler::narrow_flush_rows_max() const {
  return std::clamp<size_t>(runtime_.memory().limit_bytes() / 16 / kFlushBytesPerRow, 1 << 16, 1 << 21);
}

size_t Scheduler::flush_bytes_max() const { return narrow_flush_rows_max() * kFlushBytesPerRow; }

// A flush copies all the text of its rows into one buffer, which doubles as it grows.
size_t Scheduler::flushed_text_bytes_max() const {
  return std::min(flush_bytes_max(), std::max<size_t>(runtime_.memory().limit_bytes() / 32, 4 << 20));
}

// Wide rows make short blocks, of which a flush holds each column.
size_t Scheduler::flush_rows_max(const Shape& shape) const {
  const size_t blocks = flush_bytes_max() / kFlushBytesPerBlockColumn / shape.types.size();
  return std::min(narrow_flush_rows_max(), (blocks + 1) * (kBlockBytesMax / slot_bytes(shape.types) + 1));
}

size_t Scheduler::merge_inputs_max(const Shape& shape) const {
  const Tuning& tuning = storage_->tuning;
  const bool has_strings =
      std::ranges::any_of(shape.types, [](Type type) { return type.layout() == Layout::kString; });
  const size_t row_bytes = slot_bytes(shape.types) + (has_strings ? kLongStringBytes : 0);
  const size_t block_bytes = std::min(kBlockBytesMax, 2 * tuning.block_rows * row_bytes);
  // Two blocks, decoded and as they were read.
  const size_t input_bytes = 3 * block_bytes + shape.types.size() * tuning.page_blocks * kIndexEntryBytes;
  const size_t affordable = runtime_.memory().limit_bytes() / 7 / input_bytes;
  return std::min(std::max(affordable, kMergeInputsMin), tuning.merge_inputs_max);
}

// Leaders stop taking writes sooner, so they alone do not hold up a replay.
bool Scheduler::is_too_full_to_replay() const {
  return slices_memory_.bytes() > slices_bytes_max_ / 16 * 17 && !is_stuck();
}

size_t Scheduler::replay_step_bytes() const {
  return std::min(slices_bytes_max_ / 16 / replays_running_ + 1, kReplayStepBytesMax);
}

void Scheduler::pause_merges(Duration time) {
  merges_paused_until_ = runtime_.now() + time;
  poke();
}

std::shared_ptr<void> Scheduler::enrol(Member& member) {
  member.place_ = members_.size();
  members_.push_back(&member);
  return on_release([this, &member] {
    (members_[member.place_] = members_.back())->place_ = member.place_;
    members_.pop_back();
    if (member.is_awake_) std::erase(awake_, &member);
  });
}

void Scheduler::review_members() {
  const size_t count = std::max(std::min(members_.size(), kReviewedMin), members_.size() / kReviewTicks);
  for (size_t i = 0; i < count; ++i) wake(*members_[next_member_++ % members_.size()]);
  std::erase_if(awake_, [](Member* member) { return !(member->is_awake_ = member->is_busy()); });
}

const std::vector<Scheduler::Member*>& Scheduler::holders_of_memory() const {
  size_t bytes = 0;
  for (const Member* member : awake_) bytes += member->memory_bytes();
  return bytes > slices_memory_.bytes() / 4 * 3 ? awake_ : members_;
}

void Scheduler::account_memory(size_t bytes_before, size_t bytes_now) {
  slices_memory_.set(slices_memory_.bytes() + bytes_now - bytes_before);
  if (flushes_running_ == 0 && short_of_memory()) poke();
}

void Scheduler::poke() {
  if (poke_) return;
  poke_ = runtime_.after(0us, [this] {
    poke_ = nullptr;
    start_flushes();
    start_merges();
  });
}

void Scheduler::tick() {
  tick_ = runtime_.after(kTick, [this] { tick(); });
  try {
    free_disk_bytes_ = runtime_.disk().free_bytes();
  } catch (const Error& error) {
    spdlog::warn("cannot tell how much disk is free: {}", error.message());
  }
  if (!holds_up_writes()) failures_without_room_ = 0;
  watch_flushes();
  if (++ticks_ % kFreshTicks == 0) storage_->fresh_files.forget_idle();
  if (ticks_ % kSearchAidTicks == 0) storage_->search_aids.forget_idle(kSearchAidRounds);
  merge_pace_.let_pass(kTick);
  routine_flushes_max_ = std::max(kRoutineFlushes, 2 * flushes_running_);
  runtime_.metrics()["lsm_memory_bytes"] = slices_memory_.bytes();
  runtime_.metrics()["lsm_trees"] = members_.size();
  review_members();
  start_flushes();
  start_merges();
  delete_discarded();
}

// A flush that hangs may be abandoned, so its end alone does not show that the disk works.
void Scheduler::watch_flushes() {
  const Instant now = runtime_.now();
  Duration longest{};
  for (const Member* member : awake_) longest = std::max(longest, member->flush_delay());
  if (longest <= kStandstillMax) {
    if (hung_at_ && (flush_moved_at_ >= *hung_at_ || pressure() == 0)) hung_at_.reset();
  } else if (holds_up_writes() && (longest > kFlushDelayMax || now - flush_moved_at_ > kStandstillMax)) {
    if (!hung_at_) spdlog::warn("flushes hang while writes wait for them, so others are to lead if they can");
    hung_at_ = now;
  }
}

Scheduler::Turn Scheduler::take_turn(size_t& running) {
  ++running;
  return on_release([this, &running] {
    --running;
    poke();
  });
}

// Flushes leave about half of the workers to panes, whose finals are waited for.
void Scheduler::start_flushes() {
  const size_t affordable = runtime_.memory().limit_bytes() / 8 / flush_bytes_max();
  const size_t flushes_max = std::clamp<size_t>(affordable, 1, runtime_.worker_count() / 2 + 1);
  const size_t routine_max = std::min(routine_flushes_max_, flushes_max);
  for (size_t asked = 0; asked < awake_.size() && flushes_running_ < routine_max; ++asked) {
    Member& member = *awake_[next_to_flush_++ % awake_.size()];
    if (member.flush_due()) member.flush(take_turn(flushes_running_), false);
  }
  if (!short_of_memory()) return;
  const std::vector<Member*> holders = holders_of_memory();
  for (Member* member : holders) {
    if (short_of_memory()) member->free_spare_memory();
  }
  while (flushes_running_ < flushes_max && short_of_memory() && !holders.empty()) {
    Member& largest = **std::ranges::max_element(holders, {}, &Member::flushable_bytes);
    if (largest.flushable_bytes() == 0) return;
    ++runtime_.metrics()["lsm_pressure_flushes_total"];
    largest.flush(take_turn(flushes_running_), true);
  }
}

// The smallest merge goes first, since it removes as many components as a large one. Merges yield to all
// other work until some tree is a whole merge behind. From then until none is due, they take turns with
// scans.
void Scheduler::start_merges() {
  size_t most_due = 0;
  for (Member* member : awake_) most_due = std::max(most_due, member->merges_due());

  note_backlog(most_due);
  has_merges_due_ = most_due > 0;
  behind_ = most_due > (behind_ ? 0 : 1);
  runtime_.metrics()["lsm_merges_behind"] = behind_;
  merge_pace_.set_behind(behind_);
  const size_t workers = runtime_.worker_count();
  const size_t affordable = runtime_.memory().limit_bytes() / 16 / kMergeBytes + 1;
  const size_t merges_max =
      std::min(behind_ ? 4 * workers : std::min((workers + 1) / 2, merge_pace_.merges_needed()), affordable);
  while (runtime_.now() >= merges_paused_until_ && merges_running_ < merges_max) {
    Member* smallest = nullptr;
    uint64_t smallest_bytes =
        std::max<uint64_t>(spare_disk_bytes(), 2);  // Dropping what has expired takes 1.
    for (Member* member : awake_) {
      const uint64_t bytes = member->next_merge_bytes();
      if (bytes != 0 && bytes < smallest_bytes) std::tie(smallest, smallest_bytes) = std::pair(member, bytes);
    }
    if (smallest == nullptr) break;
    smallest->merge(take_turn(merges_running_));
  }
}

void Scheduler::note_backlog(size_t most_due) {
  uint64_t bytes = 0;
  if (most_due > kMergesDueMax) {
    for (Member* member : awake_) bytes += member->merge_backlog_bytes();
  }
  is_far_behind_ = bytes > runtime_.memory().limit_bytes() / 4;
}

Priority Scheduler::merge_priority() const {
  if (is_far_behind_) return Priority::kOverdueMerge;
  return behind_ ? Priority::kScan : Priority::kMerge;
}

void Scheduler::delete_discarded() {
  for (std::string& path : storage_->take_discarded()) {
    const auto remove = [storage = storage_, path = std::move(path)] {
      try {
        storage->runtime.disk().remove(path);
      } catch (const Error&) {
        storage->discard(path);
      }
    };
    runtime_.submit(Priority::kScan, remove, [] {});
  }
}

}  // namespace millrace::lsm
