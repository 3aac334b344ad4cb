// Aggregates records into the panes of one pane set.
#pragma once

#include <map>

#include "expr/tally.h"
#include "window/definition/shard.h"
#include "window/panes/pane_store.h"
#include "window/sharing/selector.h"

namespace millrace::window {

// How to aggregate for one pane set. Immutable, and safe on any thread.
struct CompiledPaneSet {
  explicit CompiledPaneSet(PaneSetDef def, Shard only = {});

  PaneSetDef def;
  Shard only;  // The groups of any other are left out.
  std::set<uint32_t> columns;
  bool is_light = true;  // Its states grow only as groups are added.
  Selector selector;
  std::vector<expr::Formula> keys;
  std::vector<Type> key_types;
  expr::Tally empty_states;
  mutable size_t work_per_record = 0;  // In its last scan. Only on the event loop.
};

using SharedCompiledPaneSet = std::shared_ptr<const CompiledPaneSet>;

// The pane that holds a time.
using Cuts = std::function<TimeRange(Timestamp)>;

// Batches have each column at its place in the table, and may leave out those not needed. Use it on one
// thread at a time.
class Filler {
 public:
  // Records outside `range` are passed over. No pane that `cuts` gives reaches across its ends.
  Filler(SharedCompiledPaneSet compiled_set, TimeRange range, Cuts cuts);

  const CompiledPaneSet& compiled_set() const { return *compiled_set_; }
  TimeRange range() const { return range_; }
  const Cuts& cuts() const { return cuts_; }

  // `extent` covers the records' times, which are needed only if it reaches beyond one pane.
  // If it `is_limited`, it turns slow once its expressions exceed their allowance.
  void add(expr::Worksheet& records, TimeRange extent, uint32_t event_time, bool is_limited);

  // Takes out the panes that end by `through`. `shard_count` is a power of two.
  std::vector<SplitPane> take_panes(uint32_t shard_count, Timestamp through = kEndOfTime);
  // How many values it has tested or aggregated so far, and the units that its expressions took.
  uint64_t work() const { return work_ + units_; }
  uint64_t records_seen() const { return records_seen_; }
  // It then lacks records.
  bool is_slow() const { return is_slow_; }
  // Whether it lacks records, for an error that not all of its views would have met.
  bool has_failed() const { return has_failed_; }
  size_t pane_count() const { return panes_.size(); }
  size_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Filling {
    TimeRange range;
    expr::GroupTable groups;
    expr::Tally states;
    uint64_t records = 0;
    std::optional<Error> error;
    size_t memory_bytes = 0;
    Rows rows;  // Among those selected from the batch in hand.
  };

  void select_and_add(expr::Worksheet& records, TimeRange extent, uint32_t event_time);
  template <class Visit>
  void for_each_pane(const Batch& batch, TimeRange extent, uint32_t event_time,
                     const Selector::Selected& selected, Visit visit);
  void distribute(std::span<const int64_t> times, std::vector<Filling*>& touched);
  void add_to(Filling& pane, expr::Worksheet& records, expr::Selection rows, const Column& classes);
  void weigh(Filling& pane);
  Filling& pane_at(Timestamp time);

  SharedCompiledPaneSet compiled_set_;
  TimeRange range_;
  Cuts cuts_;
  std::map<Timestamp, Filling> panes_;  // By end.
  Filling* last_ = nullptr;             // That pane_at() found.
  // Recent panes by a few middle bits of the time, since a key's records run through every pane in turn.
  std::vector<Filling*> recent_;
  int recent_shift_ = 0;
  Rows cells_;  // Of the rows in hand.
  bool has_failed_ = false;
  bool is_slow_ = false;
  uint64_t records_seen_ = 0;
  uint64_t work_ = 0;
  uint64_t units_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace millrace::window
