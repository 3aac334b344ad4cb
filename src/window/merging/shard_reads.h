// Answers a read of one view from a merger's panes.
#pragma once

#include "window/merging/kept_cuts.h"
#include "window/merging/protocol.h"

namespace millrace::window {

enum class Readiness : uint8_t { kNotYet, kSealedPanes, kAllPanes, kNoPanes };

// A read, and the panes as they are now.
struct ShardRead {
  // Which panes can answer it. If that takes a pull, it asks the planner for one. Throws kClockMoved if the
  // reader has yet to hear of a loss.
  Readiness readiness(PullPlanner& planner, const PullPlanner::Moment& moment) const;
  // After that has given kSealedPanes, for a request that names a cut. It then has the panes of that cut.
  Readiness go_to_cut(const KeptCuts& cuts, PullPlanner& planner);
  // The ends of the windows that those panes hold.
  TimeRange held(Readiness ready) const;
  // Whether they hold the first that it asks for.
  bool is_held(Readiness ready) const;
  // Only if so. Not for the event loop.
  ReadWindows::Answer answer(Readiness ready, const partition::ClockState& marks, Paging paging) const;

  ReadWindows request;
  RoundId asked_after;  // The last round that had begun when it arrived.
  SharedBinding binding;
  PaneSnapshot holding;
};

}  // namespace millrace::window
