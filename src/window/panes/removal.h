// Taking replaced and deleted records out of merged panes.
//
// Sums and counts subtract them. Another state stays as it is if they have left no trace in it, as when a
// maximum came from some other record. If not, its runners-up may tell the new one. Otherwise that one
// group's cell is lost, and is read again.
#pragma once

#include "window/panes/pane_store.h"

namespace millrace::window {

// All the panes of one stretch between edges. They have the removed records too.
struct StretchPanes {
  TimeRange stored;                 // Those that start here, in the store.
  std::vector<PackedPane> sealing;  // Those that are about to be added to it.
  std::vector<PackedPane> deltas;   // Likewise. None of their records is among the removed.
};

// Nothing if only reading the whole stretch again will do.
std::optional<Removal> plan_removal(const PaneStore& store, const Panes& stored, TimeRange stretch,
                                    std::span<const PackedPane> removed, const StretchPanes& panes);

// The values that some groups have in each of their keys.
class KeyValues {
 public:
  void add(const Batch& keys);
  size_t count() const;
  // The set, for little more than the records of those groups. Its cells are the same for them.
  SharedPaneSet narrow(const PaneSet& set) const;

 private:
  std::vector<std::set<expr::Expr>> by_key_;
};

}  // namespace millrace::window
