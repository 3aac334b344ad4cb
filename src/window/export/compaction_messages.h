// The requests by which a roll-up's unused rows are dropped. See compaction.h.
#pragma once

#include "window/export/compaction.h"
#include "window/read/saved_scans.h"

namespace millrace::window {

// To any node. False unless it is the roll-up's saver, and has done what await_rewriting() says.
struct RewriteWindows {
  static constexpr std::string_view kName = "window.rewrite";
  using Reply = bool;

  partition::TableId saved_in;
  Rewriting wanted;

  Permission permission() const { return {Right::kAdmin}; }
};

// What a window still needs.
struct Needed {
  bool names(int64_t number) const {
    return std::ranges::any_of(std::views::values(heads) | std::views::join, [number](const RowRun& run) {
      return number >= run.first &&
             static_cast<uint64_t>(number) - static_cast<uint64_t>(run.first) < run.count;
    });
  }

  int64_t first_head = 0;
  std::map<int64_t, std::vector<RowRun>> heads;  // Those from that number on.
};

struct NeededRows {
  TimeRange ends;
  std::map<Timestamp, Needed> windows;  // All those in `ends` that have a head.
};

struct ListNeededRows {
  static constexpr std::string_view kName = "window.list_needed_rows";
  using Reply = partition::FromRole<NeededRows>;

  partition::TableId table;
  partition::PartitionId partition;
  uint32_t fence;
  Timestamp from;
  uint32_t windows_max = 1 << 14;
};

struct DropOtherRows {
  static constexpr std::string_view kName = "window.drop_other_rows";
  using Reply = partition::FromRole<bool>;

  partition::TableId table;
  partition::PartitionId partition;
  uint32_t fence;
  std::shared_ptr<const NeededRows> needed;
};

}  // namespace millrace::window
