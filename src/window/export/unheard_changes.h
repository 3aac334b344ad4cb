// The two cases in which a total's saver ends up with other rows than its subscribers were led to read.
#pragma once

#include "window/definition/changed_windows.h"

namespace millrace::window {

// The times that subscribers must read again, now that the saver has followed the restatements after
// `restated` through those of `marks`. Meanwhile input_cutoff() has moved no further than from the start of
// `expired` to its end.
std::optional<TimeRange> find_unheard_changes(const catalog::State& state, const View& view,
                                              const partition::ClockState& marks, uint32_t restated,
                                              TimeRange expired);

}  // namespace millrace::window
