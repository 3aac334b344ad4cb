// Runs the scans that some pane sets need, as few as will do, within the node's memory.
#pragma once

#include "window/definition/context.h"
#include "window/scan/change_cursor.h"
#include "window/scan/filler.h"
#include "window/source/growth.h"

namespace millrace::window {

// The most that a scan takes for the records that it sorts, and its tasks' cells.
inline constexpr size_t kScanBytesMax = size_t{160} << 20;

// A place in the log of each of some partitions. Any other is at zero, which is before every record.
using Positions = std::map<partition::PartitionId, uint64_t>;

// Cuts `range` at the windows' edges, and within `fine` also at multiples of kLivePaneMax.
Cuts cuts_for(const PaneSet& set, TimeRange range, std::vector<TimeRange> fine = {});

class LastRecordKeeper;
struct SeriesChanges;

// One pane set's need of the records within `range`.
struct Pass {
  SharedCompiledPaneSet compiled_set;
  TimeRange range;
  Cuts cuts;
  uint32_t shard_count = 1;
  bool is_unprivileged = false;  // As in PanesWanted.
  Positions after;               // It wants only the stored records that were logged later.
  // If it has these, it reads them and no stored records.
  std::shared_ptr<const LoggedRows> logged;
  SharedSetCost cost;  // The pass is too much once that is suspended.
  SetCost::Work work = SetCost::Work::kScanning;
  bool is_by_value = false;  // As in Spread.
  // These two are for a set with a reach. `logged` is then one side of the first, and it reads the pairs of
  // that side.
  std::shared_ptr<const SeriesChanges> series;
  bool goes_on = false;  // As in Pairing.

  std::vector<SplitPane> panes;
  uint64_t scanned = 0;        // About how many records its scan read in `range`.
  bool is_too_much = false;    // Then those are of no use.
  std::optional<Error> error;  // With that, if it is for a bug.
  // Others should not wait for it again: it exceeded its allowance, or was among the dear ones in a long
  // scan.
  bool is_slow = false;
  bool is_still_slow = false;  // It was scanned apart, and its records were dear.
};

struct Pace {
  Priority priority;
  size_t workers;  // The most that one scan is split among.
  bool is_apart;   // Whether the passes may take any time.
  Growth& growth;
  LastRecordKeeper& last_records;
  // If it is not empty, each step runs at the priority that it gives then.
  std::function<Priority()> step_priority;
  // If it is not empty, it gives the pause before each step.
  std::function<Duration()> rest;
  bool is_long = false;  // Whether it may read much time, as for history.
};

// Passes that read the same rows of the change logs, or stored records from the same positions that overlap
// in time, share a scan. Only a ScanQueue calls it.
Task<> run_passes(const Context& context, partition::TableId table, std::vector<Pass*> passes,
                  std::span<const partition::Snapshot> views, Pace pace);

// Of records that are spread evenly over `whole`.
uint64_t share_of(uint64_t records, TimeRange part, TimeRange whole);

const partition::Snapshot& view_of(std::span<const partition::Snapshot> views,
                                   partition::PartitionId partition);

}  // namespace millrace::window
