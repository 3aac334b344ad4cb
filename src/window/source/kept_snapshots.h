// The snapshots from which a leader has lately answered the mergers. They may come back for the same state of
// the partitions, to read the cells that removed records have spoilt, or to make their sealed panes join the
// same rows as their open ones.
#pragma once

#include "window/source/protocol.h"

namespace millrace::window {

class KeptSnapshots {
 public:
  // A snapshot holds on to slices that have been flushed since.
  static constexpr Duration kKeptFor = 3s;

  explicit KeptSnapshots(Runtime& runtime) : runtime_(runtime) {}

  void keep(partition::TableId table, std::span<const partition::Snapshot> views);
  // Replaces each of `views` that has had other changes than `positions` says. False if one is not kept.
  bool go_back(partition::TableId table, const ChangePositions& positions,
               std::span<partition::Snapshot> views) const;

 private:
  using Key = std::tuple<partition::TableId, partition::PartitionId, uint64_t>;  // With its change_count.
  struct Kept {
    partition::Snapshot view;
    Timer expiry;
  };

  Runtime& runtime_;
  std::map<Key, Kept> kept_;
};

}  // namespace millrace::window
