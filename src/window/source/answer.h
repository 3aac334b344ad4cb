// A leader's answer to one pull of a merger: bases, deltas and tails, all as of one snapshot of each
// partition.
#pragma once

#include "window/source/recent_snapshots.h"

namespace millrace::window {

struct KnownSet {
  SharedPaneSet set;
  SharedCompiledPaneSet compiled_set;
};

// Where the newest base was scanned that the request can use, given snapshots at `latest`. Null if none was.
std::shared_ptr<const Origin> newest_base(RecentScans& scans, const PullPanes& request, const Origin& latest);

// `sets` are the request's. It scans only for what `scans` lack.
Task<std::vector<PanesFound>> answer_merger(const Context& context, RecentScans& scans,
                                            const PullPanes& request, std::span<const KnownSet> sets,
                                            const RecentSnapshots::Taken& taken);

}  // namespace millrace::window
