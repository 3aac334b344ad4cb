// The cells of one pane set while they fill.
#pragma once

#include "window/panes/pane_store.h"
#include "window/scan/compiled_set.h"
#include "window/scan/timeline.h"

namespace millrace::window {

// It takes records, or cells that tasks have made of them. Use it on one thread at a time.
class Filler {
 public:
  // One page of a scan's records, with each input at its number.
  struct Page {
    expr::Worksheet& sheet;
    TimeRange extent;     // Covers their times, which are needed only if it reaches beyond one pane.
    uint32_t event_time;  // The column of those.
    bool is_limited;      // Whether a filler turns slow once its expressions exceed their allowance.
  };

  static constexpr uint32_t kNoPane = UINT32_MAX;

  // Records outside `range` are passed over. No pane that `cuts` gives reaches across its ends.
  Filler(SharedCompiledPaneSet compiled_set, TimeRange range, Cuts cuts);

  const CompiledPaneSet& compiled_set() const { return *compiled_set_; }
  const Cuts& cuts() const { return timeline_.cuts(); }
  // As cuts(), and quicker when asked again.
  TimeRange stretch_at(Timestamp time) { return timeline_[timeline_.number_of(time)]; }
  uint32_t pane_at(Timestamp time);

  // Every record of a scan adds to the allowance, whether or not it is given.
  void note_records(size_t count) { records_seen_ += count; }
  // Adds those of `rows` that the set wants to some of its branches, which are in order. An error stays with
  // the pane of the record that caused it. `rows` is spoiled.
  void add(const Page& page, Bitmap& rows, RowSpan branches);

  // Sets `cells` to the cell of each row of `keys`, which has the set's key columns and then the pane.
  void find_cells(const Batch& keys, Rows& cells);
  // By cell.
  expr::Accumulator& state(uint32_t branch, size_t place);
  void count_records(uint32_t pane, uint64_t records);
  // Call it after changing states.
  void weigh();

  // Call it once, at the end. `shard_count` is a power of two.
  std::vector<SplitPane> take_panes(uint32_t shard_count);
  // How many values add() has tested or aggregated so far, and the units that its expressions took.
  uint64_t work() const { return work_ + units_; }
  // It then lacks records.
  bool is_slow() const { return is_slow_; }
  void mark_slow() { is_slow_ = true; }
  // Whether it lacks records, for an error that not all of its views would have met.
  bool has_failed() const { return has_failed_; }
  // If that is why. It must not fail the other sets of its scan.
  const std::optional<std::logic_error>& bug() const { return bug_; }
  size_t pane_count() const { return pane_count_; }
  size_t memory_bytes() const { return cell_bytes_ + timeline_.memory_bytes(); }

 private:
  struct PaneTotals {
    uint64_t records = 0;
    std::unique_ptr<Error> error;
  };

  // Those of all panes. A table for each would cost more than the few stragglers that most panes get.
  struct Cells {
    explicit Cells(const CompiledPaneSet& set);

    expr::GroupTable keys;
    std::vector<expr::Tally> branches;
  };

  Cells& cells() { return cells_ ? *cells_ : cells_.emplace(*compiled_set_); }
  bool wants(uint32_t pane) const { return range_.contains(timeline_[pane].begin); }
  void select_and_add(const Page& page, Bitmap& rows, RowSpan branches);
  void add_by_pane(const Page& page, const Bitmap& rows, RowSpan branches, bool are_filtered);
  void add_filtered(const Page& page, Bitmap& rows, RowSpan branches);
  void add_to_branches(const Page& page, const Bitmap& rows, RowSpan branches);
  Column panes_of(const Page& page, expr::Selection rows);

  SharedCompiledPaneSet compiled_set_;
  TimeRange range_;
  Timeline timeline_;
  std::vector<PaneTotals> panes_;  // By their numbers there.
  size_t pane_count_ = 0;          // Of those that have records.
  std::optional<Cells> cells_;
  bool has_failed_ = false;
  std::optional<std::logic_error> bug_;
  bool is_slow_ = false;
  uint64_t records_seen_ = 0;
  uint64_t work_ = 0;
  uint64_t units_ = 0;
  size_t cell_bytes_ = 0;
};

}  // namespace millrace::window
