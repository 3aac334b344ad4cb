// One pane in a store, which numbers the groups.
#pragma once

#include "window/definition/spec.h"
#include "window/panes/packed_cells.h"

namespace millrace::window {

// Names a pane of a merger, on all its shard's replicas. Any other pane has zero.
using PaneId = uint64_t;

// Cells that are ready to be added up.
struct LooseCells {
  // The cell of each of `groups`.
  expr::Selection cells() const { return is_dense ? expr::Selection(groups) : std::nullopt; }

  Rows groups;  // None repeats.
  SharedStates states;
  // A pane that has most of the store's groups has a cell for every one, so that sums of panes need no
  // lookup. Otherwise its cells are those of `groups`.
  bool is_dense = false;
  bool is_sorted = false;  // Whether `groups` are.
};

// Several may cover the same stretch, each with other records. It has a cell for each group that has some.
struct Pane {
  size_t cell_count() const { return packed ? packed->size() - hidden.size() : loose.groups.size(); }
  // Visits the groups of its cells, some at a time.
  void for_each_group(const std::function<void(RowSpan groups)>& visit) const;
  // Likewise, with the cells of one state. The i-th selected cell is that of `groups[i]`.
  using CellVisitor =
      std::function<void(RowSpan groups, const expr::Accumulator& cells, expr::Selection selected)>;
  void for_each_cell(uint32_t state, const CellVisitor& visit) const;
  // `sum` is by group.
  void add_to(expr::Accumulator& sum, uint32_t state) const;
  void subtract_from(expr::Accumulator& sum, uint32_t state) const;
  // Its cells, which are not dense.
  LooseCells unpacked() const;

  TimeRange range;
  uint64_t records = 0;
  std::optional<Error> error;
  uint64_t changes = 0;  // As in PackedPane.
  PaneId id = 0;
  size_t memory_bytes = 0;

  LooseCells loose;  // Unless they are packed.
  std::shared_ptr<const PackedCells> packed;
  // The groups whose packed cells no longer count, in order. So a removal need not pack the others again.
  // Followers get them as a pane of their own, with this id.
  Rows hidden;
  PaneId hidden_id = 0;
};

using SharedPane = std::shared_ptr<const Pane>;

// Takes the cells of a few groups out of panes, at a cost that hardly grows with the others.
class CellPicker {
 public:
  // `groups` and `states` are in order. The states that are left out stay empty.
  CellPicker(Rows groups, Rows states) : groups_(std::move(groups)), states_(std::move(states)) {}

  const Rows& groups() const { return groups_; }
  // Those that the pane has.
  Rows groups_in(const Pane& pane);
  // A pane with just their cells, which are loose and not dense.
  Pane cut(const Pane& pane);
  // The same, with each group numbered by its place in groups().
  Pane cut_by_place(const Pane& pane);

 private:
  struct Found {
    void add(uint32_t cell, uint32_t place) {
      cells.push_back(cell);
      places.push_back(place);
    }

    Rows cells;
    Rows places;  // Of their groups, in `groups_`.
  };

  // `groups` are by cell.
  Found find(RowSpan groups, bool is_sorted);
  Found find_in_sorted(RowSpan groups) const;
  Found find_by_table(RowSpan groups);
  Found find(const Pane& pane, const PackedCells::Block& block);

  Rows groups_;
  Rows states_;
  // Both are by group, and empty until a pane needs them. The first is only for a good part of the groups.
  Rows place_by_group_;
  std::vector<bool> is_wanted_;
};

}  // namespace millrace::window
