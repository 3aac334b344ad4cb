// Gives pane sets the summaries of old records, in place of those records.
#pragma once

#include "catalog/model/state.h"
#include "lsm/snapshot.h"
#include "lsm/summary.h"
#include "partition/table/dimension.h"
#include "window/scan/shared_task.h"

namespace millrace::window {

class SummaryPlan;

// It serves one scan, whose members must outlive it.
class SummaryScan {
 public:
  // See Filler::Page for `is_limited`.
  SummaryScan(std::span<Member> members, uint32_t event_time, bool is_limited, const catalog::State& catalog);
  SummaryScan(const SummaryScan&) = delete;

  // Adds some of the cursor's summaries to the fillers. False once it has no more, or if any set needs the
  // records, since they are then read anyway.
  bool read(lsm::Cursor& cursor, const partition::Dimensions& dimensions);

  uint64_t rows_read() const { return rows_read_; }
  uint64_t work() const { return work_; }  // As in Filler.

 private:
  // A set's expressions, over summary rows.
  struct Target {
    const Member& member;
    expr::Evaluator filter;
    std::optional<Classifier> classifier;
    expr::Projection keys;
    std::vector<expr::Projection> inputs;  // By state.
    bool can_fail = false;
  };

  struct Values {
    Rows rows;   // Those that the set wants.
    Batch keys;  // As Filler::find_cells() takes them.
    std::vector<Batch> inputs;
  };

  static Target target_for(const Member& member, SummaryPlan& plan);
  Values evaluate(const Target& target, const Batch& summaries) const;
  bool can_evaluate(const Batch& summaries) const;
  void add(const Batch& summaries);
  size_t units_for(const Batch& summaries) const;

  bool is_limited_;
  std::vector<Target> targets_;
  uint32_t time_place_ = 0;
  uint32_t count_place_ = 0;
  std::optional<lsm::SummarySpec> spec_;
  partition::Dimensions dimensions_;  // Of the cursor in hand.
  uint64_t rows_read_ = 0;
  uint64_t work_ = 0;
};

}  // namespace millrace::window
