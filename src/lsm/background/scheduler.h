// Decides which of a node's trees flush and merge, and when.
#pragma once

#include <memory>
#include <vector>

#include "base/runtime.h"
#include "lsm/background/merge_pace.h"
#include "lsm/background/scrubber.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

// An operator's request to one node.
struct PauseMerges {
  static constexpr std::string_view kName = "lsm.pause_merges";
  using Reply = bool;

  Duration time;
};

// One per node. It must outlive its trees.
class Scheduler {
 public:
  explicit Scheduler(Runtime& runtime, Tuning tuning = {}, std::function<double()> log_pressure = {});
  ~Scheduler();

  const Tuning& tuning() const { return storage_->tuning; }
  size_t trees() const { return members_.size(); }

  // False while unflushed rows fill their share of memory, or the disk is nearly full. Leaders should then
  // hold or refuse writes. Cheap.
  bool has_room() const;
  bool has_disk_room() const { return free_disk_bytes_ >= storage_->tuning.free_bytes_min; }
  // True while unflushed rows are well past their share of memory, which only followers can cause.
  bool overflows() const;
  // From 0, where rows begin to be flushed for the sake of memory or of the log, to 1, where there is no
  // room.
  double pressure() const { return std::max(memory_pressure(), log_pressure_ ? log_pressure_() : 0); }

  // True from when flushes fail while writes wait for them, until there is room again. Likewise if
  // they hang, until they are seen to move or none is needed.
  bool is_stuck() const { return failures_without_room_ > 1 || hung_at_.has_value(); }

  // Unflushed rows get only as much of their share as the rest of the process leaves. Call it often.
  // `excess_bytes` of the budget stand for memory that its users have not counted.
  void note_resident(size_t bytes, size_t excess_bytes = 0);

  // No merge starts for this long from now, whatever was asked before.
  void pause_merges(Duration time);

  // The rest is for trees.

  // Held for as long as a flush, a merge or a replay runs.
  using Turn = std::shared_ptr<void>;

  class Member {
   public:
    virtual ~Member() = default;

    // Whether work is running, is due, or may soon be. The others are asked only now and then: see wake().
    virtual bool is_busy() = 0;
    virtual size_t memory_bytes() const = 0;
    // Work that is due starts in the same turn of the loop as these are asked.
    virtual bool flush_due() = 0;
    // Frees what it holds only to save time.
    virtual void free_spare_memory() = 0;
    // What flushing could free. Zero while it cannot start.
    virtual size_t flushable_bytes() const = 0;
    virtual void flush(Turn turn, bool to_free_memory) = 0;
    // How long a running flush has been at its present step.
    virtual Duration flush_delay() const = 0;
    // How many merges are due, a running one included.
    virtual size_t merges_due() = 0;
    virtual uint64_t merge_backlog_bytes() = 0;
    // The size of the smallest merge that could start, or zero.
    virtual uint64_t next_merge_bytes() = 0;
    virtual void merge(Turn turn) = 0;

   private:
    friend class Scheduler;

    size_t place_ = 0;  // In `members_`.
    bool is_awake_ = false;
  };

  // Whether a member may hold what only saves time.
  bool has_memory_to_spare() const;
  const std::shared_ptr<Storage>& storage() const { return storage_; }
  Scrubber& scrubber() { return scrubber_; }
  MergePace& merge_pace() { return merge_pace_; }
  bool has_merges_due() const { return has_merges_due_; }  // In any tree.
  // For the next step of a merge.
  Priority merge_priority() const;
  // How many rows one job is to merge, or zero for a single step. Each job waits for a turn of the loop,
  // which is long on a node that is overloaded.
  size_t merge_job_rows() const { return is_far_behind_ ? kOverdueJobRows : 0; }
  // How much may be written before the old is deleted.
  uint64_t spare_disk_bytes() const {
    return free_disk_bytes_ < 2 * storage_->tuning.kept_bytes(false) ? 0 : free_disk_bytes_ / 2;
  }
  // Bounds the time and the memory that one step of a flush takes. A larger slice makes several components.
  size_t flush_rows_max(const Shape& shape) const;
  size_t flush_bytes_max() const;
  size_t flushed_text_bytes_max() const;
  // Likewise for a merge, which holds a decoded block and a page of the index for each input.
  size_t merge_inputs_max(const Shape& shape) const;
  // Whether entries that were deferred should wait for a flush before more of them are decoded.
  bool is_too_full_to_replay() const;
  // Replays on workers all run at once, in steps that together fit the memory that is kept for them.
  Turn take_replay_turn() { return take_turn(replays_running_); }
  size_t replay_step_bytes() const;
  bool is_flushing() const { return flushes_running_ > 0; }
  // Until the returned handle is destroyed.
  [[nodiscard]] std::shared_ptr<void> enrol(Member& member);
  // For when it may have become busy.
  void wake(Member& member) {
    if (!std::exchange(member.is_awake_, true)) awake_.push_back(&member);
  }
  // Has the members asked again soon, rather than at the next tick.
  void poke();
  void account_memory(size_t bytes_before, size_t bytes_now);
  void note_flush_step() { flush_moved_at_ = runtime_.now(); }
  void note_failure() { failures_without_room_ += holds_up_writes() ? 1 : 0; }

 private:
  static constexpr size_t kOverdueJobRows = 1 << 20;

  double memory_pressure() const;
  bool holds_up_writes() const { return pressure() > 0.9 || !has_disk_room(); }
  bool short_of_memory() const { return memory_pressure() > 0; }
  size_t narrow_flush_rows_max() const;
  Turn take_turn(size_t& running);
  void tick();
  void watch_flushes();
  void review_members();
  const std::vector<Member*>& holders_of_memory() const;
  void start_flushes();
  void start_merges();
  void note_backlog(size_t most_due);
  void delete_discarded();

  Runtime& runtime_;
  std::shared_ptr<Storage> storage_;
  std::function<double()> log_pressure_;
  Scrubber scrubber_;
  std::vector<Member*> members_;
  std::vector<Member*> awake_;
  size_t next_member_ = 0;
  size_t next_to_flush_ = 0;
  MemoryCharge slices_memory_;
  size_t slices_bytes_max_;
  uint64_t free_disk_bytes_ = UINT64_MAX;
  // A table's trees all fall due together, and each flush that runs beside another needs memory of its own.
  // So only a few run at once, and twice as many for each tick that finds them still running.
  static constexpr size_t kRoutineFlushes = 2;
  size_t routine_flushes_max_ = kRoutineFlushes;
  size_t flushes_running_ = 0;
  size_t merges_running_ = 0;
  size_t replays_running_ = 0;
  size_t failures_without_room_ = 0;
  Instant flush_moved_at_;
  std::optional<Instant> hung_at_;
  Instant merges_paused_until_ = Instant::min();
  MergePace merge_pace_;
  bool has_merges_due_ = false;
  bool behind_ = false;
  bool is_far_behind_ = false;
  uint64_t ticks_ = 0;
  Timer poke_;
  Timer tick_;
};

}  // namespace millrace::lsm
