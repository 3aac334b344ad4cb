// Which pane sets serve a table's views.
//
// The merger of the first shard decides it and logs it in that shard's group, and every replica of every
// shard asks it. So leaders are asked for the same sets by all, and read each record once. Only speed depends
// on that.
#pragma once

#include "format/zone_rules.h"
#include "window/sharing/pane_set.h"

namespace millrace::window {

struct Layout {
  struct Set {
    Bytes def;  // A PaneSetDef.
    std::vector<ViewId> views;
  };

  // An empty one unless `bytes` has one of this program's format and time zones.
  static Layout parse(const Bytes& bytes);

  uint32_t format = kPaneFormat;
  uint64_t zone_rules = format::zone_rules_id();
  uint64_t catalog_version = 0;
  std::vector<ViewId> views;  // All that the catalog then had, also those without panes, in order.
  std::vector<Set> sets;
};

// A pane set never changes. A new view that none can serve gets a new one, planned for its whole family, to
// which the others move too. A set that serves no view is dropped, and views for which none can be made, or
// fitted into a log entry, have none. Not for the event loop.
Layout revised(const Layout& layout, std::span<const SharedView> views, uint64_t catalog_version);

}  // namespace millrace::window
