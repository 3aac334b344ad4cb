// Runs the tasks for some buckets, page by page, a little at a time.
#pragma once

#include "expr/batch_cutter.h"
#include "window/scan/task_plan.h"

namespace millrace::window {

// It serves a whole scan, with one lot of buckets after another.
//
// Shared tasks assume that no expression fails or takes long. If one does, the sets that draw on it have not
// been given the records since the last roll-up. They then add those themselves, which settles whose error it
// is.
class Schedule {
 public:
  // Tasks' cells are rolled up whenever they exceed `cell_bytes_max`. See Filler::Page for `is_limited`.
  Schedule(std::span<Member> members, uint32_t event_time, bool is_limited, size_t cell_bytes_max);

  bool is_idle() const { return !lot_; }
  // Only while it is idle.
  void begin(Buckets buckets);
  // Works until it is idle, has done about so much more work(), or has taken so much more memory with the
  // fillers.
  void advance(uint64_t work_max, size_t bytes_max);

  uint64_t work() const { return work_; }
  // The processor time of the page in hand.
  Duration page_time() const { return lot_ && lot_->tasks_left > 0 ? page_time_ : Duration(); }
  // Apart from the fillers'.
  size_t memory_bytes() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Lot {
    Buckets buckets;
    TaskPlan plan;
    uint32_t next_row = 0;  // The first that has been on no page.
    uint32_t rolled_up_rows = 0;
    size_t tasks_left = 0;  // On this page.
    size_t roll_ups_left = 0;
    size_t cell_bytes = 0;
    bool is_repeated = false;  // For the sets whose tasks failed.
  };

  void turn_page();
  void run_task();
  void run(SharedTask& task);
  void run(OwnTask& task);
  void give_up(SharedTask& task);
  void roll_up(SharedTask& task);
  void end_lot();
  Clock::duration lap();

  std::span<Member> members_;
  uint32_t event_time_;
  bool is_limited_;
  size_t cell_bytes_max_;
  expr::BatchCutter cutter_;
  std::optional<Lot> lot_;
  Page page_;
  PairNumbers scratch_;

  uint64_t work_ = 0;
  int64_t growth_ = 0;                 // In this call of advance().
  std::array<uint64_t, 2> records_{};  // That have gone through the tasks in each of the two orders.
  size_t order_ = 0;
  // Only the proportions of laps are used, so a simulation still repeats.
  Clock::time_point lap_began_;
  size_t page_rows_ = 0;
  size_t largest_page_ = 0;
  size_t rows_that_fit_ = SIZE_MAX;
  uint64_t work_before_page_ = 0;
  Duration page_time_{};
};

}  // namespace millrace::window
