// Makes a pass read the changes of some restatements.
#pragma once

#include "window/source/pass.h"
#include "window/source/protocol.h"

namespace millrace::window {

// The changes that the passes of one pull have asked for, if their sets have a reach. The two sides of one
// span of restatements then share a search.
using SeriesByRequest =
    std::map<std::tuple<PaneSetId, TimeRange, uint32_t, uint32_t>, std::shared_ptr<const SeriesChanges>>;

// Returns the times of `pass.range` whose changes the logs lack, and the last restatement that has any.
ChangesFound read_from_change_logs(Pass& pass, const PaneSet& set, ChangesWanted wanted,
                                   const partition::TableDef& table,
                                   std::span<const partition::Snapshot> views, SeriesByRequest& known);

}  // namespace millrace::window
