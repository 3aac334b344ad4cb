// Keeps a roll-up's saved windows from its retention while the views on it need them.
#pragma once

#include "catalog/model/state.h"
#include "partition/clock/reading.h"
#include "window/definition/spec.h"

namespace millrace::window {

// It goes by one version of the catalog.
class SourceHold {
 public:
  SourceHold(const catalog::State& state, uint32_t rollup);

  uint64_t catalog_version() const { return catalog_version_; }
  // The windows that end before this are not needed. A view needs all those in a window of its own until no
  // record can change that, its subscribers have had time to get it, and it is saved as it is.
  Timestamp needed_from(const partition::ClockState& marks) const;
  // Whether the totals on it have saved that restatement.
  bool totals_have(uint32_t restated, const partition::ClockState& marks) const;

 private:
  struct Dependent {
    uint32_t plan_id;
    std::optional<Windows> windows;  // Nothing if this program cannot read its plan.
    bool is_total = false;
  };

  uint64_t catalog_version_;
  std::vector<Dependent> dependents_;
};

// No window of a roll-up that ends at this time or later is offered to retention while the clock of its
// records has that reading. It runs five to ten minutes ahead of the retention, since each step costs a
// report.
Timestamp soon_due_before(const partition::TableDef& saved_in, const partition::ClockReading& of_records);

// An erasure reaches the oldest windows, and the totals need those to save it. A stream of erasures would
// keep them for good, so windows wait only for the erasures that came before they were offered to retention.
// A later erasure holds them itself, and waits until the totals are saved.
class ErasureHold {
 public:
  // The windows that end before `offered` are needed for nothing else. Those before the result may go.
  Timestamp release(Timestamp offered, const SourceHold& hold, const partition::ClockState& marks);

 private:
  Timestamp released_ = kBeginningOfTime;
  Timestamp waiting_ = kBeginningOfTime;  // The windows before this wait for the restatement `awaited_`.
  uint32_t awaited_ = 0;
};

}  // namespace millrace::window
