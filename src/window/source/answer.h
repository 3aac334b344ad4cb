// A leader's answer to one pull of a merger: bases, deltas and tails, all as of one snapshot of each
// partition.
#pragma once

#include "window/source/other_shards.h"
#include "window/source/recent_snapshots.h"

namespace millrace::window {

// Divides the snapshots as their partitions were when the request's slice was scanned. So the heir of a
// partition reads only that one, if a shard asks again for what the others have had.
std::vector<std::vector<partition::Snapshot>> as_scanned(RecentScans& scans, const PullPanes& request,
                                                         std::vector<partition::Snapshot> views);

// Where the newest base was scanned that the request can use, given snapshots at `latest`. Null if none was.
std::shared_ptr<const Origin> newest_base(RecentScans& scans, const PullPanes& request, const Origin& latest);

struct Answered {
  std::vector<PanesFound> sets;
  Cut cut;  // That of the snapshots, or for a slice perhaps an earlier one.
};

// `sets` are the request's. It scans only for what `scans` lack, and then for the other shards' sets too.
Task<Answered> answer_merger(const Context& context, RecentScans& scans, OtherShards& others,
                             const PullPanes& request, std::span<const KnownSet> sets,
                             const RecentSnapshots::Taken& taken);

// Of a pull's deltas and tails, and of all its scans if it is for a backlog or follows another's answer.
ScanQueue::Urgency urgency_of(const PullTerms& terms);

}  // namespace millrace::window
