// A publication cannot take back a replaced query's window that retention has cut. If no present window
// starts where that one ends, a shorter one bridges the time to the next edge, so each record still counts
// once. See journal/what-receivers-hold.md.
#pragma once

#include "partition/clock/reading.h"
#include "window/definition/context.h"
#include "window/definition/former_edges.h"
#include "window/results/window_version.h"

namespace millrace::window {

// It starts where the former windows that must stay end, and is empty if a present one starts there too.
// Nothing if the windows do not tumble, or it could not be computed.
std::optional<TimeRange> find_bridge(const Context& context, const View& view, const FormerEdges& former,
                                     const Cursor& cursor, const partition::ClockState& marks);

// The view's result for just that time. Throws kUnavailable if retention has cut it meanwhile.
Task<SharedWindowVersion> read_bridge(const Context& context, SharedView view, TimeRange bridge,
                                      partition::ClockState marks);

}  // namespace millrace::window
