// Writes saved windows again with the same values: those of releases before 0.5.0 as typed rows, and others
// with their patches folded in.
#pragma once

#include "feed/client.h"
#include "window/definition/context.h"

namespace millrace::window {

// Converts those among some of the first windows in `ends`, and returns the ends that are left. Each changes
// over when its new head is written, so this may be cut short at any point, and repeated. It folds patches
// only if it is given a fencing token.
Task<TimeRange> convert_some(const Context& context, feed::Client& feeds, SharedView view,
                             partition::TableId saved_in, TimeRange ends, Timestamp saved_through,
                             std::optional<uint32_t> token);

}  // namespace millrace::window
