// Reads a range of a view's windows: from the mergers' panes as far as those go, else from what a roll-up has
// saved, and else from stored records.
#pragma once

#include <deque>

#include "window/merging/protocol.h"
#include "window/read/pages.h"
#include "window/read/recomputation.h"
#include "window/read/saved.h"
#include "window/service.h"

namespace millrace::window {

// Cancel a task only to destroy the reader.
class WindowReader final : public Reading {
 public:
  WindowReader(const Context& context, SharedView view, ReadRequest request);

  Task<std::optional<WindowResult>> next() override;
  bool has_ready() const override;
  std::optional<Error> warning() const override;

  // The next window that has records, though it may have no rows or have failed. Null at the end.
  Task<SharedWindowVersion> next_window_version();
  // As that, but a closed window whose rows do not fit in memory comes in pages from this node's disk.
  Task<SharedWindowVersion> next_of_any_size();
  bool has_window_version() const { return !ready_.empty(); }
  // As next_window_version(), with its rows, however many.
  Task<std::optional<WindowResult>> next_whole();

  // Makes the reader fail with kUnavailable unless the clock has come this far.
  void require(Timestamp watermark, uint32_t restated);
  // Makes next_window_version() also give the empty windows that end in `ends`. They are closed, and read in
  // order.
  void include_empty(TimeRange ends) { including_empty_ = ends; }
  // The last window that was passed over because retention had cut into it.
  std::optional<TimeRange> last_retired() const { return last_retired_; }

 private:
  using Outcome = Result<std::optional<WindowResult>>;

  struct Stretch {
    std::vector<SharedWindowVersion> window_versions;
    TimeRange rest;
  };

  Task<std::optional<WindowResult>> next_rows();
  bool needs_parts(const WindowResult& result) const;
  Task<WindowResult> next_part();
  Task<> find_next(Future<Outcome> outcome);
  Task<> watch_partitions(Future<Outcome> outcome) const;
  Duration clock_patience() const;
  Task<> read_marks();
  Task<bool> may_have_missed_restatement() const;
  Task<> begin();
  void find_sources();
  Task<Stretch> take();
  Task<Stretch> take_whole(TimeRange ends);
  Task<Stretch> take_saved(TimeRange ends);
  Task<> check_loss_of_saved();
  bool has_new_loss(const partition::ClockState& marks) const;
  Task<ReadWindows::Answer> ask_mergers(TimeRange ends);
  Task<> check_seal();
  Task<ReadWindows::Answer> ask_mergers_while_sealing(TimeRange ends);
  void add_empty(Stretch& stretch) const;

  const Context& context_;
  SharedView view_;
  ReadRequest request_;  // Its `ends` are those that are left.
  Timestamp watermark_min_ = kBeginningOfTime;
  uint32_t restated_min_ = 0;
  TimeRange including_empty_{kEndOfTime, kEndOfTime};
  std::optional<TimeRange> last_retired_;

  bool has_begun_ = false;
  Timestamp checked_seal_ = kBeginningOfTime;
  std::optional<Timestamp> stuck_seal_;  // It stands in for the watermark, which a partition does not log.
  partition::ClockReading clock_;
  Recomputation recomputation_;
  SavedReader saved_reader_;
  std::optional<Error> saved_unreachable_;
  bool doubts_saved_ = false;  // A restatement that `clock_` lacks may have outdated the saved windows.
  bool clock_is_fresh_ = false;
  consensus::Term checked_loss_ = 0;  // Of the saved windows' partition. `clock_` is known to tell of it.
  bool may_lack_saved_ = false;       // That could not be found out.
  // The ends of the windows that have all their records, and of those that are saved as they are now.
  TimeRange whole_;
  TimeRange saved_{kEndOfTime, kEndOfTime};
  // The mergers are not asked again for a window that ends in here.
  TimeRange unheld_{kEndOfTime, kEndOfTime};
  uint32_t windows_wanted_ = 8;
  std::deque<SharedWindowVersion> ready_;
  std::optional<PageReader> pages_;     // Of the window in hand.
  std::optional<Recomputation> parts_;  // Of the window in hand, if it is recomputed a part at a time.
  TimeRange parted_window_;
};

// Asks every shard's merger, and joins their answers. Throws if one has none.
Task<ReadWindows::Answer> read_shards(const Context& context, ReadWindows request);

inline constexpr Duration kClockPatience = 8s;

// A reading that includes all progress reported before the call, or else the last that this node heard.
Task<partition::ClockReading> latest_clock_reading(const Context& context, partition::TableId table);

}  // namespace millrace::window
