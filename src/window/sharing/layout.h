// Which pane sets serve a table's views.
//
// The merger of the first shard decides it and logs it in that shard's group, and every replica of every
// shard asks it. So leaders are asked for the same sets by all, and read each record once. Only speed depends
// on that.
#pragma once

#include "format/zone_rules.h"
#include "window/sharing/pane_set.h"

namespace millrace::window {

// It may also be just a part: the sets that have changed since some version.
struct Layout {
  struct Set {
    Bytes def;  // A PaneSetDef. Empty if its views are to do without.
    std::vector<ViewId> views;
    uint64_t version = 0;  // Of the layout in which it last changed.
  };

  // An empty one unless `bytes` has one of this program's format, whose sets go by its rules for time zones.
  static Layout parse(const Bytes& bytes);

  Layout changes_after(uint64_t known_version) const;
  // Makes the next version. A set without views goes, and so do the largest definitions if all would not fit
  // into a log entry.
  void revise(std::map<PaneSetId, Set> changed);

  uint32_t format = kPaneFormat;
  uint64_t zone_rules = format::zone_rules_id();
  uint64_t version = 0;
  // It has all the views with lower ids, but for those that have no panes.
  uint32_t next_id = 0;
  std::set<FamilyId>
      with_lengths_apart;  // Only 0.5.1 uses it. The log has layouts without a mark, so it stays.
  std::map<PaneSetId, Set> sets;
};

}  // namespace millrace::window
