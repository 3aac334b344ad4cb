// Which pane sets serve a table's views.
//
// The merger of the first shard decides it and logs it in that shard's group, and every replica of every
// shard asks it. So leaders are asked for the same sets by all, and read each record once. A view's results
// wait while its shards disagree on where it lives, and are never wrong for that.
#pragma once

#include "format/zone_rules.h"
#include "window/definition/shard.h"
#include "window/sharing/pane_set.h"

namespace millrace::window {

// Where a pane set lives. A set that takes over views from another has that one's site, and all the sets of a
// site are widened together. So each shard can move a view by itself, whenever its own part is ready.
struct Site {
  Spread spread_among(uint32_t shard_count) const {
    Spread spread = width == 0 ? Spread() : Spread::around(id >> 32, width, shard_count);
    spread.is_by_value = is_by_value;
    return spread;
  }
  bool operator==(const Site&) const = default;

  uint64_t id = 0;     // That of its first set. It chooses the shards.
  uint32_t width = 0;  // How many, if the table has them. Zero for all, as for any set from before layout 8.
  uint32_t former_widths = 0;  // Their sum. Each is a power of two.
  bool is_by_value = false;    // As in Spread.
};

// A merger's wish for a site. It counts only while that is still as the merger knew it.
struct Widening {
  Site from;
  uint32_t width;
  bool is_by_value;
};

using Widenings = std::map<uint64_t, Widening>;  // By the sites' ids.

// It may also be just a part: the sets that have changed since some version.
struct Layout {
  struct Set {
    Bytes def;  // A PaneSetDef. Empty if its views are to do without.
    std::vector<ViewId> views;
    uint64_t version = 0;  // Of the layout in which it last changed.
    Since<9> since_9;
    Site site;
  };

  // An empty one unless `bytes` has one of this program's format, whose sets go by its rules for time zones.
  static Layout parse(const Bytes& bytes);

  Bytes encoded() const;
  Layout changes_after(uint64_t known_version) const;
  // Makes the next version. A set without views goes, and so do the largest definitions if all would not fit
  // into a log entry.
  void revise(std::map<PaneSetId, Set> changed);

  uint32_t format = kPaneFormat;
  uint64_t zone_rules = format::zone_rules_id();
  uint64_t version = 0;
  // It has all the views with lower ids, but for those that have no panes.
  uint32_t next_id = 0;
  std::set<FamilyId> with_lengths_apart;  // Only 0.5.1 uses it.
  std::map<PaneSetId, Set> sets;
};

}  // namespace millrace::window
