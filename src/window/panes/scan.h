// Aggregates stored records into panes.
#pragma once

#include <map>

#include "expr/aggregation.h"
#include "lsm/snapshot.h"
#include "window/panes/classifier.h"
#include "window/panes/pane_store.h"

namespace millrace::window {

// How to scan for one pane set. Immutable, and safe on any thread.
class ScanPlan {
 public:
  // Panes are cut at the set's edges, at the ends of `range`, and inside `live` at multiples of kLivePaneMax.
  ScanPlan(SharedPaneSet set, uint32_t event_time, TimeRange range, TimeRange live);

  const lsm::ScanSpec& spec() const { return spec_; }

 private:
  friend class Scan;

  TimeRange pane_at(Timestamp time) const;

  SharedPaneSet set_;
  uint32_t event_time_;
  TimeRange live_;
  lsm::ScanSpec spec_;
  uint32_t class_column_ = 0;  // Just past the columns that the set uses.
  std::vector<expr::Expr> keys_;
  std::vector<uint32_t> aggregated_columns_;  // Those that are needed once a record has passed.
  std::optional<expr::Evaluator> filter_;
  bool filter_can_fail_ = false;
  std::optional<Classifier> classifier_;
};

// Use it on one thread at a time.
class Scan {
 public:
  Scan(std::shared_ptr<const ScanPlan> plan, std::vector<std::unique_ptr<lsm::Cursor>> cursors);

  // Works for a few milliseconds. False once every record has been read.
  bool step();
  std::vector<PackedPane> packed() const;

  uint64_t records_read() const { return records_read_; }
  size_t pane_count() const { return panes_.size(); }
  size_t memory_bytes() const;

 private:
  struct Filling {
    TimeRange range;
    expr::Aggregation cells;
    uint64_t records = 0;
    std::optional<Error> error;
    Rows rows;  // Among those that have passed, of the batch in hand.
  };

  void add(Batch scanned, TimeRange extent);
  void distribute(std::span<const int64_t> times, std::vector<Filling*>& touched);
  void add_to(Filling& pane, const Batch& batch, expr::Selection rows, Column classes) const;
  Filling& pane_at(Timestamp time);

  std::shared_ptr<const ScanPlan> plan_;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  std::map<Timestamp, Filling> panes_;  // By end.
  // Recent panes by a few middle bits of the time, since a key's records run through every pane in turn.
  std::vector<Filling*> recent_;
  int recent_shift_ = 0;
  uint64_t records_read_ = 0;
};

}  // namespace millrace::window
