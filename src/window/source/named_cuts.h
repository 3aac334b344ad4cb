// The cuts that a leader has pinned for the seals and restatements of the table's clock.
//
// The first pull that needs a seal or a restatement pins a snapshot of each partition under that name. Every
// later pull that has yet to reach it is answered from there, whichever shard asks and however late. So the
// shards' sealed panes pass through the same cuts, and no shard waits for another. See CutLimit.
#pragma once

#include <deque>

#include "window/source/protocol.h"

namespace millrace::window {

class NamedCuts {
 public:
  struct Found {
    std::vector<partition::Snapshot> views;
    // The least among those that were pinned earlier.
    uint32_t restated = UINT32_MAX;
    uint32_t next_id = UINT32_MAX;
    Instant taken_at = Instant::max();
  };

  explicit NamedCuts(const Context& context);

  // What a pull that has a limit is answered from. That is `usual`, unless it reaches a cut. A new one is
  // pinned at `newest`, which has the same partitions, and was asked for at `asked_at` and at `next_id` of
  // the catalog.
  Found find(const PullPanes& request, std::span<const partition::Snapshot> usual,
             std::span<const partition::Snapshot> newest, uint32_t next_id, Instant asked_at);
  // Call it when an answer from `views` has failed. They may have a damaged file that has been replaced.
  void forget(partition::TableId table, std::span<const partition::Snapshot> views);

 private:
  struct Pinned {
    CutName name;
    partition::Snapshot view;
    uint32_t next_id;
    Instant taken_at;
    Instant used_at;
    size_t own_bytes = 0;  // Of flushed records that the next of its chain, or the partition, has let go.
  };

  // How far one shard has come with one set.
  struct Puller {
    uint32_t next_id;  // Snapshots from before this may lack what the set reads.
    CutName reached;
    Instant heard_at;
  };

  // Only a pull that joins a small dimension waits for its latest version, so each has a chain of its own.
  using ChainKey = std::pair<partition::PartitionId, std::vector<partition::TableId>>;

  struct Table {
    std::map<ChainKey, std::deque<Pinned>> chains;  // Oldest first.
    std::map<std::pair<PaneSetId, uint32_t>, Puller> pullers;
  };

  void trim(Table& table) const;
  void keep_in_bounds();
  Task<> tend();

  const Context& context_;
  std::map<partition::TableId, Table> tables_;
  Charge charge_;
  TaskScope tasks_;
};

}  // namespace millrace::window
