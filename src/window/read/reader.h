// Reads a range of a view's windows: from the mergers' panes as far as those go, else from what a roll-up has
// saved, and else from stored records.
#pragma once

#include <deque>
#include <variant>

#include "window/definition/variants.h"
#include "window/merging/protocol.h"
#include "window/read/lasting_pages.h"
#include "window/read/recomputation.h"
#include "window/read/saved.h"
#include "window/read/sources.h"
#include "window/read/unsaved_changes.h"
#include "window/service.h"

namespace millrace::window {

// Cancel a task only to destroy the reader.
class WindowReader final : public Reading {
 public:
  WindowReader(const Context& context, SharedView view, ReadRequest request);

  Task<std::optional<WindowResult>> next() override;
  bool has_ready() const override;
  std::optional<Error> warning() const override;
  std::string cut_window_warning() const override;

  // The next window that has records, though it may have no rows or have failed. Null at the end.
  Task<SharedWindowVersion> next_window_version();
  // As that, but a window whose rows do not fit in memory comes in pages from this node's disk.
  Task<SharedWindowVersion> next_of_any_size();
  bool has_window_version() const { return !ready_.empty(); }
  // As next_window_version(), with its rows, however many.
  Task<std::optional<WindowResult>> next_whole();
  // The rows of a window that it has given. They must not outlive it.
  LastingPages pages_of(SharedWindowVersion window_version) const;

  void require(Required required) { demands_.required = required; }
  void use(std::shared_ptr<const Subtotals> subtotals) { demands_.subtotals = std::move(subtotals); }
  // As in Recomputation.
  void join_convoys(std::function<void()> before_waiting) {
    recomputation_.join_convoys(std::move(before_waiting));
  }
  // Gives only the windows that end in `ends`. They are read in order.
  void keep_to(EndSet ends) { only_ = std::move(ends); }
  // For a reader whose windows go into a stacked view.
  void serve_as_source(ReadDemands demands);
  // Under allow_incomplete, whether records or windows have been left out so far.
  bool is_incomplete() const;
  // Computes every window that has its records, though it may be saved.
  void pass_over_saved() { saved_state_ = SavedState::kDoubted; }
  // Makes next_window_version() also give the empty windows that end in `ends`. They are closed, and read in
  // order.
  void include_empty(TimeRange ends) { including_empty_ = ends; }
  // The watermark that it goes by, once it has begun.
  Timestamp seal() const { return clock_.marks.seal(); }
  // The last window that was passed over because retention had cut into it.
  std::optional<TimeRange> last_retired() const { return last_retired_; }

 private:
  using Outcome = Result<std::optional<WindowResult>>;

  struct Stretch {
    std::vector<SharedWindowVersion> window_versions;
    TimeRange rest;
  };

  enum class Stage : uint8_t { kUnbegun, kReading };

  enum class SavedState : uint8_t {
    kTrusted,  // But for the windows that are known to be outdated.
    kDoubted,  // A loss that `clock_` lacks may have outdated any. Those that have records are recomputed.
    kUnreachable,  // Under allow_incomplete, the reader does without.
  };

  // A window that is recomputed a part at a time.
  struct InParts {
    InParts(const Context& context, const SharedView& view, TimeRange window)
        : recomputation(context, view, {}), window(window) {}

    Recomputation recomputation;
    TimeRange window;
  };

  Task<std::optional<WindowResult>> next_rows();
  bool needs_parts(const WindowResult& result) const;
  Task<SharedWindowVersion> recompute_to_disk(TimeRange window);
  Task<SharedWindowVersion> secured(SharedWindowVersion window_version);
  Task<WindowResult> next_part();
  Task<> find_next(Future<Outcome> outcome);
  Task<> watch_partitions(Future<Outcome> outcome) const;
  Duration clock_patience() const;
  Task<> begin();
  Task<> read_marks();
  Task<> find_pending();
  Task<> find_last_open();
  void note_changes();
  void find_sources();
  Task<Stretch> take();
  TimeRange within_reach(TimeRange ends, Source source) const;
  void note_pace(Duration taken);
  TimeRange worth_patching(TimeRange ends) const;
  Task<Stretch> take_from_mergers(TimeRange ends);
  Task<Stretch> take_saved(TimeRange ends);
  Task<Stretch> take_recomputed(TimeRange ends);
  bool may_be_later_than_pin(const SavedWindow& window) const;
  Task<> check_loss_of_saved();
  bool has_new_loss(const partition::ClockState& marks) const;
  Task<ReadWindows::Answer> ask_mergers(TimeRange ends);
  void keep_consistent(ReadWindows::Answer& answer, TimeRange ends);
  SharedWindowVersion marked_if_disputed(SharedWindowVersion window_version) const;
  Task<> check_seal();
  Task<> check_cutoff(Timestamp first);
  Task<ReadWindows::Answer> ask_mergers_while_sealing(TimeRange ends);
  void make_some_ready();
  bool lacks_label(const WindowResult& result) const;

  const Context& context_;
  SharedView view_;
  ReadRequest request_;  // Its `ends` are those that are left.
  GroupTerms groups_;
  SharedView narrowed_;  // The view of just those, for whatever is computed from records.
  ReadDemands demands_;
  bool is_source_ = false;
  std::optional<EndSet> only_;
  // It reads the unwanted windows between wanted ones that are this close, while that takes little longer.
  Duration reach_{};
  Duration quickest_ = Duration::max();
  TimeRange including_empty_{kEndOfTime, kEndOfTime};
  std::optional<TimeRange> last_retired_;
  std::optional<Error> left_out_;  // Under allow_incomplete.

  Stage stage_ = Stage::kUnbegun;
  partition::ClockReading clock_;
  bool clock_is_fresh_ = false;
  Timestamp input_cutoff_ = kBeginningOfTime;
  Timestamp checked_seal_ = kBeginningOfTime;
  std::optional<Timestamp> stuck_seal_;  // It stands in for the watermark, which a partition does not log.
  std::vector<partition::Change> pending_changes_;  // That the clock did not have when the read began.
  // The windows that were altered by those, and by any.
  EndSet pending_;
  EndSet altered_;
  // The windows whose versions no merger knows, as when the shards would not agree. Those are recomputed.
  EndSet disputed_;
  EndSet off_record_;  // Those that came from the mergers, though no row changes lead on from them.

  Sources sources_;
  Recomputation recomputation_;
  SavedReader saved_reader_;
  UnsavedChanges unsaved_;
  bool seeks_records_ = false;
  SavedState saved_state_ = SavedState::kTrusted;
  consensus::Term checked_loss_ = 0;  // Of the saved windows' partition. `clock_` is known to tell of it.
  uint32_t windows_wanted_ = 8;

  // The rest of the last stretch, and where it gives empty windows too. There may be billions of those.
  std::deque<SharedWindowVersion> taken_;
  TimeRange empty_due_{kEndOfTime, kEndOfTime};
  std::deque<SharedWindowVersion> ready_;
  std::variant<std::monostate, LastingPages, InParts> in_hand_;  // The window of which some rows were given.
};

inline constexpr Duration kClockPatience = 8s;

// A reading that includes all progress reported before the call, or else the last that this node heard.
Task<partition::ClockReading> latest_clock_reading(const Context& context, partition::TableId table);

}  // namespace millrace::window
