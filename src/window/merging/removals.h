// Settles what an update takes out of a set's panes, before any of that answer is applied.
#pragma once

#include "window/merging/merged_panes.h"

namespace millrace::window {

// Turns the panes that `found` has removed into Removals, or else has their stretches read again. Not for the
// event loop.
void plan_removals(const MergedPanes& panes, const Pull::Set& asked, PanesFound& found);

// Reads their lost cells again, from the snapshots that gave `pulled`. If that fails, their whole stretches
// will be. A set that would hold up the others for long is found to be slow instead.
Task<> read_lost_cells(const Context& context, const Pull& asked, Pulled& pulled);

}  // namespace millrace::window
