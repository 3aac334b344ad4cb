// Makes a pass read the changes of some restatements.
#pragma once

#include "window/source/pass.h"
#include "window/source/protocol.h"

namespace millrace::window {

// Returns the times of `pass.range` whose changes the logs lack, and the last restatement that has any.
ChangesFound read_from_change_logs(Pass& pass, const PaneSet& set, ChangesWanted wanted,
                                   const partition::TableDef& table,
                                   std::span<const partition::Snapshot> views);

}  // namespace millrace::window
