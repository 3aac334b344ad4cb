// A pane set: one aggregation of a table, kept for each stretch of time between window edges, from which any
// number of views assemble their windows.
#pragma once

#include "window/definition/view.h"
#include "window/sharing/classes.h"

namespace millrace::window {

enum class PaneSetId : uint64_t {};

// Raise it with any change to PaneSetDef, PackedPane, how groups are split or a saved aggregate state. What
// was stored with another is ignored, and computed again.
inline constexpr uint32_t kPaneFormat = 6;

// Complete in itself, so that a request which carries it needs no catalog.
struct PaneSetDef {
  std::vector<Type> key_types() const;
  bool has_class_key() const { return classes.count > 1; }
  // Visits the expressions that are evaluated on records.
  void for_each_input(const std::function<void(expr::Expr&)>& visit);

  partition::TableId table = 0;
  std::vector<WindowSpec> windows;
  Terms filter;  // What all its views require. The rest of their filters is in `classes`.
  Classes classes;
  std::vector<expr::Expr> keys;  // If there are several classes, the class follows as one more key.
  std::vector<expr::State> states;
  std::set<uint32_t> zone_digests;  // Of the rules that its views go by. A node that has others refuses it.
};

// For PaneSetDef::zone_digests.
std::set<uint32_t> zone_digests_of(std::span<const SharedView> views);

// Those whose columns its panes need. A set serves only views that agree on them, since partitions supply a
// dimension, and trace its changes, only while a view joins it.
std::set<partition::TableId> dimensions_of(const View& view);

// The longest stretch around `time` that no window's edge cuts.
TimeRange between_edges(std::span<const Windows> windows, Timestamp time);

// Immutable, and safe on any thread.
struct PaneSet {
  // Throws kUnavailable if this program has other rules for time zones.
  explicit PaneSet(PaneSetDef def);

  TimeRange between_edges(Timestamp time) const { return window::between_edges(windows, time); }
  // The start of the earliest window that ends after `time`, or `time` if that is earlier.
  Timestamp needed_from(Timestamp time) const;

  // Its panes that start earlier depend on records before `cutoff`.
  Timestamp whole_from(Timestamp cutoff) const { return partition::whole_from(cutoff, reach); }

  // Whether later panes can make a cell of an earlier one needless: see PaneStore::thin_before().
  bool can_be_thinned() const;
  // Whether a change of a record, or of what it joins, can put it in another group, or alter another group's
  // record.
  bool can_regroup(const partition::TableDef& table) const;
  std::string name() const;

  PaneSetDef def;
  Bytes encoded;
  PaneSetId id;
  std::vector<Windows> windows;
  std::set<partition::TableId> dimensions;                                     // Those that it joins.
  std::vector<std::tuple<partition::TableId, uint32_t, Type>> joined_columns;  // Of those, as it reads them.
  Duration reach{};                                                            // As in catalog::ViewDef.
  // Its dimensions, and its own table if it has a reach. Mergers pull the sets that agree in these together.
  std::set<partition::TableId> joined;
  ViewId joined_for{};                   // See with_joins_for(). Zero if it names none.
  size_t cell_bytes = sizeof(uint32_t);  // At least, on a merger.
};

using SharedPaneSet = std::shared_ptr<const PaneSet>;

// The same set, with an id that none had before `view` was created, if it joins any dimension. Panes that are
// cached under an earlier id may lack the changes of a time when no view joined it.
SharedPaneSet with_joins_for(ViewId view, SharedPaneSet set);

// Where a view finds what it needs in a pane set.
struct Binding {
  SharedView view;
  std::vector<uint32_t> keys;    // For each of the view's keys, the set's.
  std::vector<uint32_t> states;  // Likewise.
  ClassMask classes;
  bool has_share_of_values = false;  // Its results are then as results/value_shares.h says.
};

using SharedBinding = std::shared_ptr<const Binding>;

inline SharedBinding for_share_of_values(Binding binding) {
  binding.has_share_of_values = true;
  return std::make_shared<Binding>(std::move(binding));
}

// Whether several of the set's groups may make one of the view's.
bool rolls_up(const PaneSet& set, const Binding& binding);

// Null if the set cannot serve the view.
SharedBinding bind(SharedView view, const PaneSet& set);

}  // namespace millrace::window
