// Finds the saved windows that an accepted loss has taken whole, and that would otherwise pass for empty.
#pragma once

#include "partition/clock/reading.h"
#include "window/definition/context.h"
#include "window/read/records.h"

namespace millrace::window {

// As RollupMark::written, by the heads that are stored.
Task<TimeRange> find_written_windows(const Context& context, SharedView view, partition::TableId saved_in);

// The ends of the lost ones. A log loses its last entries, so they lie between the newest window that is left
// and the newest that the table's clock knows of.
// `router` knows the roll-up's table, and `cutoff` is that of the records.
Task<TimeRange> find_lost_windows(partition::Router& router, WindowSpec window, partition::RollupMark rollup,
                                  Timestamp cutoff);
Task<TimeRange> find_lost_windows(const Context& context, SharedView view,
                                  const partition::ClockState& marks);

// What is saved in place of such a window.
Head lost_head(const catalog::ViewDef& view, TimeRange window);

}  // namespace millrace::window
