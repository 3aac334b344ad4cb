// A view with its windows as one more key, so that a run of small windows is aggregated and assembled in one
// go, as its query would be ad hoc. Each record is read once for each window that holds it.
#pragma once

#include "window/definition/event.h"
#include "window/panes/pane_store.h"

namespace millrace::window {

// Immutable, and safe on any thread.
class UnrolledView {
 public:
  // A pane set without windows, and the time whose records it is to have as one pane.
  struct Layer {
    SharedPaneSet set;
    TimeRange range;
  };

  // Whether a record is in few enough windows, and those are evenly spaced.
  static bool suits(const View& view);
  UnrolledView(const View& view, const partition::TableDef& table);

  // The first is for each record's last window, the second for the one before, and so on. `ends` is trimmed.
  std::vector<Layer> layers(TimeRange ends) const;
  // The windows that have records, in order and final, from the panes of all those layers. Nothing if one of
  // them fails, since that cannot be told apart here.
  std::optional<std::vector<WindowResult>> assemble(std::span<const PackedPane> panes) const;

 private:
  WindowSpec spec_;
  std::vector<SharedPaneSet> sets_;  // By layer. Their cells differ only in how they were computed.
  SharedBinding binding_;
};

}  // namespace millrace::window
