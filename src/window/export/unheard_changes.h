// The cases in which a total's saver ends up with other rows than its subscribers were led to read.
#pragma once

#include "window/definition/changed_windows.h"

namespace millrace::window {

// The times that subscribers must read again, now that the saver has followed the restatements after
// `restated` through those of `marks`. input_cutoff() is `cutoff`, and was `former_cutoff` or later at the
// first of them. Without a `former_cutoff`, 0.5.1 may have followed them by its own rule, which left expired
// totals as they were.
std::optional<TimeRange> find_unheard_changes(const catalog::State& state, const View& view,
                                              const partition::ClockState& marks, uint32_t restated,
                                              std::optional<Timestamp> former_cutoff, Timestamp cutoff);

}  // namespace millrace::window
