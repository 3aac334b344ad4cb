// Runs the scans that some pane sets need, as few as will do, within the node's memory.
#pragma once

#include "window/definition/context.h"
#include "window/scan/change_cursor.h"
#include "window/scan/filler.h"
#include "window/source/growth.h"

namespace millrace::window {

// The most that a scan takes for the records that it sorts, and its tasks' cells.
inline constexpr size_t kScanBytesMax = size_t{160} << 20;

// A place in the log of each of some partitions. It means the same on every replica. Zero is before every
// record.
using Positions = std::map<partition::PartitionId, uint64_t>;

// Whether the records of `time` that were logged by `position` are as they were then, and later ones can be
// told from them. With `joins`, they must also join the same rows.
bool has_only_gained(const partition::Snapshot& view, uint64_t position, TimeRange time, bool joins);

// `range`, or all the time before or after it, whichever has `time`.
TimeRange around(Timestamp time, TimeRange range);
// Cuts `range` at the windows' edges, and within `fine` also at multiples of kLivePaneMax.
Cuts cuts_for(const PaneSet& set, TimeRange range, std::vector<TimeRange> fine = {});

// One pane set's need of some records: those within `range` that were logged after `after`.
struct Pass {
  SharedCompiledPaneSet compiled_set;
  TimeRange range;
  Positions after;
  Cuts cuts;
  uint32_t shard_count = 1;
  // If there is one, records go into it and stay there. Any others come back as `panes`.
  std::shared_ptr<Filler> filler;
  bool is_unprivileged = false;  // As in PanesWanted.
  // If it has these, it reads them and no stored records. `after` then has the counts of changes before them.
  std::shared_ptr<const LoggedRows> logged;
  bool is_of_removed = false;  // Whether those have been taken away.
  SharedSetCost cost;          // Null for a reader's. The pass is too much once that is suspended.

  std::vector<SplitPane> panes;
  bool is_too_much = false;  // Then neither those nor the filler are of use.
  // Others should not wait for it again: it exceeded its allowance, or was among the dear ones in a long
  // scan.
  bool is_slow = false;
};

struct Pace {
  Priority priority;
  size_t workers;  // The most that one scan is split among.
  bool is_apart;   // Whether the passes may take any time.
  Growth& growth;
};

// Passes that start from the same positions, and overlap in time, share a scan. `views` has all their
// partitions, in order.
Task<> run_passes(const Context& context, partition::TableId table, std::vector<Pass*> passes,
                  std::span<const partition::Snapshot> views, Pace pace);

// A call of Filler::take_panes, whose result is added to `panes`.
struct Taking {
  std::shared_ptr<Filler> filler;
  uint32_t shard_count;
  Timestamp through;
  std::vector<SplitPane>* panes;
  SharedSetCost cost;  // May be null.
};

// On workers.
Task<> take_panes(Runtime& runtime, Growth& growth, Priority priority, std::vector<Taking> takings);

const partition::Snapshot& view_of(std::span<const partition::Snapshot> views,
                                   partition::PartitionId partition);

}  // namespace millrace::window
