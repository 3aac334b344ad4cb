// Rewrites the windows that releases before 0.5.0 saved, as typed rows with the same values.
#pragma once

#include "feed/client.h"
#include "window/definition/context.h"

namespace millrace::window {

// Converts those among some of the first windows in `ends`, and returns the ends that are left. Each changes
// over when its new head is written, so this may be cut short at any point, and repeated.
Task<TimeRange> convert_some(const Context& context, feed::Client& feeds, SharedView view,
                             partition::TableId saved_in, TimeRange ends, Timestamp saved_through);

}  // namespace millrace::window
