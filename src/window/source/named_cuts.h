// The cuts that a leader has pinned for the seals and restatements of the table's clock, and for its slices.
//
// The first pull that needs a seal or a restatement pins a snapshot of each partition under that name. Every
// later pull that has yet to reach it is answered from there, whichever shard asks and however late. So the
// shards' sealed panes pass through the same cuts, and no shard waits for another. See CutLimit.
//
// A slice's snapshot is pinned likewise. A late shard then takes the panes that were scanned for the others,
// however many of their records have been corrected since.
#pragma once

#include <deque>

#include "window/source/other_shards.h"
#include "window/source/recent_snapshots.h"

namespace millrace::window {

// The first time after `time` that a set can be sealed to.
Timestamp next_seal(const PaneSet& set, Timestamp time);

class NamedCuts {
 public:
  // A snapshot of each partition.
  struct Views {
    std::vector<partition::Snapshot> views;
    // The least among them.
    uint32_t restated = UINT32_MAX;
    uint32_t next_id = UINT32_MAX;  // The catalog's.
    Instant taken_at = Instant::max();
  };

  explicit NamedCuts(const Context& context);

  // What a pull that has a limit is answered from. That is `usual`, unless it reaches a cut. A new one is
  // pinned at `newest`, which has the same partitions. `sets` are the request's.
  Views find(const PullPanes& request, std::span<const KnownSet> sets, const RecentSnapshots::Taken& usual,
             const RecentSnapshots::Taken& newest);
  // Call it when an answer from `views` has failed. They may have a damaged file that has been replaced.
  void forget(partition::TableId table, std::span<const partition::Snapshot> views);

 private:
  struct Pinned {
    CutName name;  // A slice's has its end for a seal.
    partition::Snapshot view;
    uint32_t next_id;
    Instant taken_at;
    Instant used_at;
    Instant asked_at = used_at;  // For any of its chain.
    size_t own_bytes = 0;   // Of flushed records that the next of its chain, or the partition, has let go.
    bool is_swept = false;  // A VACUUM may be waiting for its files.
  };

  // Oldest first.
  using Chain = std::deque<Pinned>;

  struct ChainKey {
    auto operator<=>(const ChainKey&) const = default;

    partition::PartitionId partition;
    // Only a pull that joins a small dimension waits for its latest version.
    std::vector<partition::TableId> dimensions;
    bool is_of_slices;
  };

  // How far one shard has come with one set.
  struct Puller {
    uint32_t next_id;                       // Snapshots from before this may lack what the set reads.
    CutName passed;                         // It needs no cut that this covers.
    std::optional<Timestamp> read_through;  // If it takes slices.
    Instant heard_at;
  };

  struct Table {
    std::map<ChainKey, Chain> chains;
    std::map<std::pair<PaneSetId, uint32_t>, Puller> pullers;
  };

  // One partition's part in a request.
  struct Search;

  static Chain& chain_for(Table& table, const Search& search, bool is_of_slices);
  static Pinned choose(Table& table, const Search& search);
  void trim(Table& table) const;
  void keep_in_bounds();
  Task<> tend();

  const Context& context_;
  std::map<partition::TableId, Table> tables_;
  MemoryCharge charge_;  // They are records, and must not take the room of panes and finals.
  TaskScope tasks_;
};

}  // namespace millrace::window
