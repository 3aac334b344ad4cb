// Reads a range of a view's windows: from its merger's panes as far as those go, and else from stored
// records.
#pragma once

#include <deque>

#include "window/delivery/recomputation.h"
#include "window/merging/roster.h"
#include "window/service.h"

namespace millrace::window {

// Cancel a task only to destroy the reader.
class WindowReader final : public Reading {
 public:
  WindowReader(const Context& context, Roster& roster, SharedView view, ReadRequest request);

  Task<std::optional<WindowResult>> next() override;
  std::optional<Error> warning() const override;

  // The next window that has records, though it may have no rows or have failed.
  Task<std::optional<WindowResult>> next_with_records();

  // Makes the reader fail with kUnavailable unless the clock has come this far, and with kRetired if
  // retention has cut into a window that starts at or after `retained_from`.
  void require(Timestamp watermark, uint32_t restated, Timestamp retained_from);
  // Makes next_with_records() also give the empty windows that end in `ends`. They are closed, and read in
  // order.
  void include_empty(TimeRange ends) { including_empty_ = ends; }

 private:
  using Outcome = Result<std::optional<WindowResult>>;

  Task<> find_next(Future<Outcome> outcome);
  Task<> watch_partitions(Future<Outcome> outcome) const;
  Task<> read_marks();
  Task<> begin();
  Task<Chunk> take();
  void add_empty(Chunk& chunk) const;

  const Context& context_;
  Roster& roster_;
  SharedView view_;
  ReadRequest request_;  // Its `ends` are those that are left.
  Timestamp watermark_min_ = kBeginningOfTime;
  uint32_t restated_min_ = 0;
  Timestamp retained_from_ = kEndOfTime;
  TimeRange including_empty_{kEndOfTime, kEndOfTime};

  bool has_begun_ = false;
  partition::ClockReading clock_;
  Recomputation recomputation_;
  // The merger is not asked again for a window that ends in here.
  TimeRange unheld_{kEndOfTime, kEndOfTime};
  uint32_t windows_wanted_ = 8;
  std::deque<WindowResult> ready_;
};

inline constexpr std::string_view kRetired = "72000";

inline constexpr Duration kClockPatience = 8s;

// A reading that includes all progress reported before the call, or else the last that this node heard.
Task<partition::ClockReading> latest_clock_reading(const Context& context, partition::TableId table,
                                                   Duration patience = kClockPatience);

}  // namespace millrace::window
