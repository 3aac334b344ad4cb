// Panes as they travel between nodes.
#pragma once

#include "window/definition/shard.h"
#include "window/panes/pane.h"
#include "window/sharing/pane_set.h"

namespace millrace::window {

// The aggregate of some records in a stretch of time that no window's edge cuts.
struct PackedPane {
  size_t memory_bytes() const { return sizeof(PackedPane) + cells.size(); }

  TimeRange range;
  uint64_t records = 0;
  std::optional<Error> error;  // What one of the records caused. The pane then has no cells.
  uint32_t cell_count = 0;
  // One block of PackedCells. A pane that has an id may have several. If another's id follows them, they are
  // blank, and only name the groups whose cells that one hides.
  Bytes cells;
  // Adds up as `records` does. A leader sets it after a correction, and a merger whenever it changes a sealed
  // stretch, so that versions of a window differ in this even if they have equally many records.
  uint64_t changes = 0;
  PaneId id = 0;
};

PackedPane pack(TimeRange range, uint64_t records, const Batch& keys,
                std::span<const expr::Accumulator> states);
// Its keys. `states` are the set's, and get its cells. It must have some, and no id.
Batch unpack_cells(const PackedPane& pane, std::span<expr::Accumulator> states);

// A pane's cells by shard. Every part has the whole pane's count of records, and its error.
using SplitPane = std::vector<PackedPane>;

// A group's shard follows from its keys without the class, so a shard has all that a view's row is made of.
// Doubling `shard_count`, a power of two, splits shard i into i and i + shard_count.
SplitPane split(const PaneSetDef& def, TimeRange range, uint64_t records, const Batch& keys,
                std::span<const expr::Accumulator> states, uint32_t shard_count);
// Each part has all the cells, with a share of their distinct values. See Spread.
SplitPane split_by_value(const PaneSetDef& def, const PackedPane& pane, uint32_t shard_count);
// One shard's part of a pane that was made for fewer shards.
PackedPane part_of(const PaneSetDef& def, PackedPane pane, Shard part);

// The shard of each row of `keys`.
Rows shards_of(const PaneSetDef& def, const Batch& keys, uint32_t shard_count);
// The rows that each shard has.
std::vector<Rows> by_shard(const PaneSetDef& def, const Batch& keys, uint32_t shard_count);

}  // namespace millrace::window
