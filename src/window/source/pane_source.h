// Gives mergers and readers the panes of the partitions that this node leads.
//
// A leader keeps no open panes. Each answer follows from the request and from one snapshot of each partition,
// so a new leader has nothing to rebuild, and a failure repeats at most one pull.
#pragma once

#include "window/source/answer.h"
#include "window/source/backlog_gate.h"
#include "window/source/named_cuts.h"
#include "window/source/pinned_snapshots.h"

namespace millrace::window {

class PaneSource {
 public:
  explicit PaneSource(const Context& context);

  // `sets` are the request's.
  Task<PullPanes::Reply> answer(PullPanes request, std::vector<KnownSet> sets);
  // Returns one that those sets join, if it is out of reach.
  Task<std::optional<partition::TableId>> await_dimensions(partition::TableId table,
                                                           std::span<const KnownSet> sets) const;
  // Whether finals have long waited for this node's panes.
  bool holds_up_finals(partition::TableId table) const;
  PinnedSnapshots& pinned() { return pinned_; }

 private:
  struct Seal {
    partition::TableId table;
    Instant since;
    bool is_apart;
  };

  Task<std::vector<partition::Snapshot>> read(const PullPanes& request, PullPanes::Reply& reply) const;
  RecentSnapshots::SharedTaken choose(const PullPanes& request, std::span<const KnownSet> sets,
                                      RecentSnapshots::Meeting* meeting,
                                      const RecentSnapshots::SharedTaken& latest, PullPanes::Reply& reply);
  Task<> answer_reader(const PullPanes& request, std::span<const KnownSet> sets,
                       std::vector<partition::Snapshot> views, PullPanes::Reply& reply);

  const Context& context_;
  std::list<Seal> sealing_;
  RecentSnapshots snapshots_{context_.runtime, context_.tuning.snapshots_kept_for};
  NamedCuts cuts_{context_};
  BacklogGate backlogs_{context_.runtime};
  PinnedSnapshots pinned_{context_};
  ScanQueue queue_{context_};
  RecentScans scans_{context_, queue_};
  OtherShards other_shards_;
};

// Whether finals may wait for it.
bool is_for_finals(const PullPanes& request);
// The latest time that any of the sets asks a slice of.
std::optional<Timestamp> end_of_slices(std::span<const PanesWanted> sets);

}  // namespace millrace::window
