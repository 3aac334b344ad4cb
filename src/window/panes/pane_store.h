// The merged panes of one pane set.
#pragma once

#include "base/retired.h"
#include "window/panes/packed_pane.h"

namespace millrace::window {

// Records that the panes of one stretch between edges are to lose. See removal.h.
struct Removal {
  TimeRange stretch;
  PackedPane removed;
  Batch dropped;                       // The keys of the cells from which it cannot be subtracted.
  Batch lost;                          // Those of them that may have other records,
  std::vector<PackedPane> read_again;  // and their new cells, among others.
  Retired<uint64_t, 9> records_before;
  PackedPane mended;  // The new cells of those whose runners-up stood in.
};

// A store's contents at one moment. Immutable, and safe on any thread.
struct Panes {
  // `range` runs between two edges.
  std::span<const SharedPane> within(TimeRange range) const;
  uint64_t records_within(TimeRange range) const;
  uint64_t changes_within(TimeRange range) const;
  // What gives another store these panes, but for the parts whose ids it has `had`, which are in order.
  std::vector<PackedPane> packed(std::span<const SharedPane> some, std::span<const PaneId> had = {}) const;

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
  // The groups that lost cells then, in order, by the start of their stretch.
  std::map<Timestamp, Rows> last_dropped;
};

// Those of all that Panes::packed() gives for them, in order.
std::vector<PaneId> ids_of(std::span<const SharedPane> panes);

using SharedPanes = std::shared_ptr<const Panes>;

// About what a store with these contents would grow by at first, if it were given `packed`. That is many
// times what travels, so ask before unpacking.
size_t bytes_to_unpack(const Panes& panes, std::span<const PackedPane> packed);

// Use it on one thread at a time, and not on the event loop.
class PaneStore {
 public:
  // If it has a `first_id`, each pane that lacks an id gets one.
  explicit PaneStore(SharedPaneSet set, PaneId first_id = 0);

  // Adds records that the store does not hold yet. A pane that has an id stays packed.
  void add(std::span<const PackedPane> packed);
  // Likewise, to stretches that sliders may have summed. It takes time in proportion to these records.
  void patch(std::span<const PackedPane> packed);
  // As part of the last patch. That too takes time in proportion to these records, unless the set has a
  // sketch of percentiles.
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
  // Packs the panes that start in `range`. They then take a sixth of the memory, and longer to add up.
  void pack(TimeRange range);
  // Drops each cell that would change nothing in the sum of the later panes before `edge`. A window that ends
  // there or later has those too, so it stays right, and a maximum of the time keeps one cell for each group
  // however long its windows are. Earlier windows become wrong. Only if the set can be thinned.
  void thin_before(Timestamp edge);
  // Forgets groups that no pane has any more, once they are the majority.
  void collect_garbage();

  SharedPanes snapshot() const;
  const expr::GroupTable& groups() const { return groups_; }

 private:
  Pane unpack(const PackedPane& packed);
  SharedPane insert(SharedPane pane);
  SharedPane negated(const Pane& pane);
  SharedPane only(const Pane& pane, const std::function<bool(uint32_t group)>& keeps);
  SharedPane hiding(const SharedPane& pane, Rows groups);
  void drop_cells(const Removal& removal, const Pane& removed, bool can_negate);
  SharedPane completed(Pane pane);
  SharedPane completed(Pane pane, States states);
  SharedPane with_cells_packed(const Pane& pane);
  SharedPane join(std::span<const SharedPane> parts);
  States dense_sum(std::span<const SharedPane> parts) const;
  States sparse_sum(std::span<const SharedPane> parts, size_t cell_count) const;

  SharedPaneSet set_;
  SharedStates blank_;
  expr::GroupTable groups_;
  std::vector<SharedPane> panes_;
  uint64_t generation_ = 0;
  uint64_t numbering_ = 0;
  uint64_t patch_count_ = 0;
  std::vector<SharedPane> last_patch_;
  std::map<Timestamp, Rows> last_dropped_;
  PaneId next_id_;
  size_t groups_at_last_collection_ = 0;
  Rows cell_of_group_;  // Scratch for join(), which leaves it all kNoGroup.
};

}  // namespace millrace::window
