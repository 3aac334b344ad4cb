// The versions of small dimensions that a partition's leader has logged.
//
// A partition takes a new version in the entry that marks the times at which it differs from the old one. So
// a pane that outlives that entry is the same under both. The old one is kept for a while, so that a long
// pane can take out what the records of those times gave under it.
#pragma once

#include <deque>

#include "partition/replica/dimension_copies.h"

namespace millrace::partition {

class DimensionVersions {
 public:
  // A copy from before `leads_since` may be older than one that the last leader logged.
  explicit DimensionVersions(Instant leads_since) : leads_since_(leads_since) {}

  // Makes `versions`, which the entry at `next` or the first after it will log, name the latest copies of the
  // dimensions that views join by this node's catalog. False, and nothing changes, if this node's
  // catalog is behind, or its copy of one that is `awaited`. Any other whose copy is behind keeps its
  // version, and snapshots lack it.
  bool follow(const DimensionCopies& copies, std::span<const TableId> joined,
              const std::map<TableId, JoinSides>& sides, std::span<const TableId> awaited, uint32_t ids_drawn,
              std::vector<DimensionVersion>& versions, consensus::LogIndex next);
  // The versions are logged once this is committed.
  consensus::LogIndex logged_at() const { return taken_.empty() ? 0 : taken_.back().from; }
  // Whether the next entry must have changes, and adds them to those. `expired_before` is as in Change.
  bool has_differences() const { return !differences_.empty(); }
  void mark_differences(LoggedChanges& logged, Timestamp cutoff, Timestamp expired_before, Instant now);
  // Call it before that, for the changes between the seal and the read mark.
  void mark_open_differences(LoggedChanges& logged, TimeRange open) const;

  // Gives a snapshot the versions that are logged in it.
  void add_to(Snapshot& snapshot) const;
  void forget_before(consensus::LogIndex committed);
  // Keeps former versions for as long as the pool does changes, and as many bytes of them.
  void trim_former(const ChangeLogPool& pool, Instant now);

 private:
  struct Taken {
    consensus::LogIndex from = 0;
    std::map<TableId, std::shared_ptr<const SmallDimension>> states;
  };

  struct Former {
    FormerVersion version;
    size_t bytes;
    Instant replaced_at;
  };

  std::vector<TimeRange> changed_times(TableId dimension, const DimensionCopies::Copy& copy,
                                       std::span<const DimensionVersion> logged) const;

  Instant leads_since_;
  std::deque<Taken> taken_;  // Oldest first.
  std::vector<Change> differences_;
  // Each with what it was before those, or null if this leader never had that.
  std::map<TableId, std::shared_ptr<const SmallDimension>> differing_;
  std::deque<Former> former_;  // Oldest first.
  size_t former_bytes_ = 0;
};

}  // namespace millrace::partition
