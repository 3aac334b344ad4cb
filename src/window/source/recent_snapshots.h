// The snapshots from which a leader has lately answered the mergers.
//
// It answers the other shards from the same ones, so that they share scans, and their revisions mostly agree.
// NamedCuts sees to closed windows. A merger may also come back for the cells that removed records have
// spoilt.
#pragma once

#include <list>

#include "window/source/recent_scans.h"

namespace millrace::window {

class RecentSnapshots {
 public:
  // Snapshots, and what they were asked to have.
  struct Taken {
    partition::TableId table;
    partition::ReadLevel level;
    uint32_t next_id;  // The catalog's. A view that is created later may join other dimensions.
    Instant at;
    std::vector<partition::Snapshot> views;
    std::shared_ptr<const Origin> origin = std::make_shared<Origin>(views);
  };

  using SharedTaken = std::shared_ptr<const Taken>;

  // The pulls that wait for each other. See PullTerms::together.
  struct Meeting {
    Signal ended;
    Timer timer;
    std::set<uint32_t> shards;
    SharedTaken taken;  // After its end.
  };

  RecentSnapshots(Runtime& runtime, Duration kept_for) : runtime_(runtime), kept_for_(kept_for) {}

  // Call it before the snapshots are taken. Null unless the pull is to wait for the others.
  Task<std::shared_ptr<Meeting>> meet(const PullTerms& terms);
  // The oldest that the request could have been answered from, or else `latest`. None is behind `scanned`,
  // the newest of the bases that it can use, which may be null. They are kept while the result is held.
  SharedTaken choose(const PullPanes& request, Meeting* meeting, SharedTaken latest, const Origin* scanned);
  // The same for snapshots that are not its to choose.
  SharedTaken keep(SharedTaken taken, Shard shard);
  // Call it when an answer from `taken` has failed. They may have a damaged file that the partition has since
  // replaced, so they are not chosen again.
  void note_failure(const Taken& taken);
  // Replaces each of `views` that has changed since the terms' `at` or `as_of`. False if one is not kept.
  bool go_back(const PullPanes& request, std::span<partition::Snapshot> views) const;

 private:
  struct Kept {
    SharedTaken taken;
    size_t users = 0;
    std::set<uint32_t> used_by;  // Shards.
    Timer expiry;
    bool has_failed = false;
  };

  SharedTaken use(SharedTaken taken, Shard shard);

  Runtime& runtime_;
  Duration kept_for_;
  std::map<std::pair<partition::TableId, PullTerms::Purpose>, std::shared_ptr<Meeting>> meetings_;
  std::list<Kept> kept_;  // Oldest first.
};

bool has_tail(const PullPanes& request);
// Whether the request names panes that have changes which `views` lack.
bool is_ahead_of(const PullPanes& request, std::span<const partition::Snapshot> views);

}  // namespace millrace::window
