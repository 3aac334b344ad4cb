// The merged panes of one pane set.
#pragma once

#include "expr/accumulator.h"
#include "expr/group_table.h"
#include "window/sharing/pane_set.h"

namespace millrace::window {

// Names a pane of a merger, on all its shard's replicas. Any other pane has zero.
using PaneId = uint64_t;

// The aggregate of some records in a stretch of time that no window's edge cuts, as it travels.
struct PackedPane {
  size_t memory_bytes() const { return sizeof(PackedPane) + cells.size(); }

  TimeRange range;
  uint64_t records = 0;
  std::optional<Error> error;  // What one of the records caused. The pane then has no cells.
  uint32_t cell_count = 0;
  Bytes cells;
  // Adds up as `records` does. A leader sets it after a correction, and a merger whenever it changes a sealed
  // stretch, so that versions of a window differ in this even if they have equally many records.
  uint64_t changes = 0;
  PaneId id = 0;
};

// Its keys. `states` are the set's, and get its cells. It must have some.
Batch unpack_cells(const PackedPane& pane, std::span<expr::Accumulator> states);

// Records that the panes of one stretch between edges are to lose. See removal.h.
struct Removal {
  TimeRange stretch;
  PackedPane removed;
  Batch dropped;                       // The keys of the cells from which it cannot be subtracted.
  Batch lost;                          // Those of them that may have other records,
  std::vector<PackedPane> read_again;  // and their new cells, among others.
  uint64_t records_before = 0;         // Of the stretch.
  PackedPane mended;                   // The new cells of those whose runners-up stood in.
};

// A pane's cells by shard. Every part has the whole pane's count of records, and its error.
using SplitPane = std::vector<PackedPane>;

PackedPane pack(TimeRange range, uint64_t records, const Batch& keys,
                std::span<const expr::Accumulator> states);

// A group's shard follows from its keys without the class, so a shard has all that a view's row is made of.
// Doubling `shard_count`, a power of two, splits shard i into i and i + shard_count.
SplitPane split(const PaneSetDef& def, TimeRange range, uint64_t records, const Batch& keys,
                std::span<const expr::Accumulator> states, uint32_t shard_count);

// The shard of each row of `keys`.
Rows shards_of(const PaneSetDef& def, const Batch& keys, uint32_t shard_count);
// The rows that each shard has.
std::vector<Rows> by_shard(const PaneSetDef& def, const Batch& keys, uint32_t shard_count);

// The same in a store, which numbers the groups. Several may cover the same stretch, each with other records.
struct Pane {
  // `sum` is by group.
  void add_to(expr::Accumulator& sum, uint32_t state) const;
  void subtract_from(expr::Accumulator& sum, uint32_t state) const;
  // Its states with a cell for each of `groups`, and no others.
  std::shared_ptr<const std::vector<expr::Accumulator>> sparse_states() const;

  TimeRange range;
  uint64_t records = 0;
  std::optional<Error> error;
  Rows groups;  // Those that have records here. None repeats.
  // A pane that has most of the store's groups has a cell for every one, so that sums of panes need no
  // lookup. Otherwise its cells are those of `groups`.
  bool is_dense = false;
  std::shared_ptr<const std::vector<expr::Accumulator>> states;
  size_t memory_bytes = 0;
  bool is_sorted = false;  // Whether `groups` are.
  uint64_t changes = 0;    // As in PackedPane.
  PaneId id = 0;
};

using SharedPane = std::shared_ptr<const Pane>;

// A store's contents at one moment. Immutable, and safe on any thread.
struct Panes {
  // `range` runs between two edges.
  std::span<const SharedPane> within(TimeRange range) const;
  uint64_t records_within(TimeRange range) const;
  uint64_t changes_within(TimeRange range) const;
  std::vector<PackedPane> packed(std::span<const SharedPane> some) const;

  SharedPaneSet set;
  // Rises when sums of earlier contents no longer hold.
  uint64_t generation = 0;
  Batch keys;                    // By group. Within a numbering it only grows.
  std::vector<SharedPane> list;  // By start.
  size_t memory_bytes = 0;
  uint64_t numbering = 0;  // Rises, with the generation, when groups get other numbers.
  // How often records have been added by PaneStore::patch(), and those of the last time, by start.
  uint64_t patch_count = 0;
  std::vector<SharedPane> last_patch;
};

using SharedPanes = std::shared_ptr<const Panes>;

// About what a store with these contents would grow by at first, if it were given `packed`. That is many
// times what travels, so ask before unpacking.
size_t bytes_to_unpack(const Panes& panes, std::span<const PackedPane> packed);

// Use it on one thread at a time, and not on the event loop.
class PaneStore {
 public:
  // If it has a `first_id`, each pane that lacks an id gets one.
  explicit PaneStore(SharedPaneSet set, PaneId first_id = 0);

  // Adds records that the store does not hold yet.
  void add(std::span<const PackedPane> packed);
  // Likewise, to stretches that sliders may have summed. It takes time in proportion to these records.
  void patch(std::span<const PackedPane> packed);
  // As part of the last patch. Unless it drops cells, that too takes time in proportion to these records.
  void remove(std::span<const Removal> removals);
  // Drops the panes that start in `range`.
  void erase(TimeRange range);
  void start_new_generation() { ++generation_; }

  struct Joining {
    bool only_like_sizes = false;  // So that a cell is copied few times.
    bool only_overlapping = false;
    bool in_any_order = false;  // For a range with no edge inside it.
  };
  // Joins neighbouring panes that start in `range`, and have no edge between them.
  void compact(TimeRange range, Joining joining);
  // Drops each cell that would change nothing in the sum of the later panes before `edge`. A window that ends
  // there or later has those too, so it stays right, and a maximum of the time keeps one cell for each group
  // however long its windows are. Earlier windows become wrong. Only if the set can be thinned.
  void thin_before(Timestamp edge);
  // Forgets groups that no pane has any more, once they are the majority.
  void collect_garbage();

  SharedPanes snapshot() const;
  const expr::GroupTable& groups() const { return groups_; }

 private:
  SharedPane unpack(const PackedPane& packed);
  SharedPane insert(SharedPane pane);
  SharedPane negated(const Pane& pane);
  SharedPane only(const Pane& pane, const std::function<bool(uint32_t group)>& keeps);
  void rewrite(const Removal& removal, const Pane& removed);
  SharedPane completed(Pane pane, std::vector<expr::Accumulator> states);
  SharedPane join(std::span<const SharedPane> parts);
  std::vector<expr::Accumulator> dense_sum(std::span<const SharedPane> parts) const;
  std::vector<expr::Accumulator> sparse_sum(std::span<const SharedPane> parts, size_t cell_count) const;

  SharedPaneSet set_;
  std::vector<expr::Accumulator> empty_states_;
  expr::GroupTable groups_;
  std::vector<SharedPane> panes_;
  uint64_t generation_ = 0;
  uint64_t numbering_ = 0;
  uint64_t patch_count_ = 0;
  std::vector<SharedPane> last_patch_;
  PaneId next_id_;
  size_t groups_at_last_collection_ = 0;
  Rows cell_of_group_;  // Scratch for join(), which leaves it all kNoGroup.
};

}  // namespace millrace::window
