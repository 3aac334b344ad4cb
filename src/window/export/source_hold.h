// Keeps a roll-up's saved windows from its retention while the views on it need them.
#pragma once

#include "window/definition/context.h"

namespace millrace::window {

// It goes by one version of the catalog.
class SourceHold {
 public:
  SourceHold(const catalog::State& state, uint32_t rollup);

  uint64_t catalog_version() const { return catalog_version_; }
  // The windows that end before this are not needed. A view needs all those in a window of its own until no
  // record can change that, its subscribers have had time to get it, and it is saved as it is.
  Timestamp needed_from(const partition::ClockState& marks) const;
  // The last restatement that all the roll-ups on it have saved.
  uint32_t restated(const partition::ClockState& marks) const;

 private:
  struct Dependent {
    uint32_t plan_id;
    std::optional<Windows> windows;  // Nothing if this program cannot read its plan.
    bool is_rollup = false;
  };

  uint64_t catalog_version_;
  std::vector<Dependent> dependents_;
};

// No window of a roll-up that ends at this time or later is offered to retention while the clock of its
// records has that reading. It runs five to ten minutes ahead of the retention, since each step costs a
// report.
Timestamp soon_due_before(const partition::TableDef& saved_in, const partition::ClockReading& of_records);

// Tells the clock of a roll-up's saved windows which erasures the roll-ups on it have saved, and has the
// calls restated that failed on the way. See partition/clock/erasure_marks.h. It never ends.
Task<> follow_erasures(const Context& context, SharedView rollup, partition::TableId saved_in);

}  // namespace millrace::window
