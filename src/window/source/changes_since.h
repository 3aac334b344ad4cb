// The rows that a merger's panes lack, or should no longer have, from the partitions' change logs.
#pragma once

#include "window/scan/pair_changes.h"
#include "window/source/protocol.h"

namespace millrace::window {

// Where some panes stand in the logs of one leader's partitions.
struct Standing {
  struct Piece {
    Timestamp end;
    Cut cut;

    bool operator==(const Piece&) const = default;
  };

  // Panes that were sealed at these positions. No change of open time concerns them.
  static Standing of_sealed(const ChangePositions& positions, std::span<const partition::Snapshot> views);
  // It leaves out where they begin and end, so that sets which differ only in that share a scan.
  static Standing of_open(std::span<const OpenPanes> held, std::span<const partition::Snapshot> views);

  bool operator==(const Standing&) const = default;
  // The first time from `from` on whose panes stand elsewhere in `other`.
  Timestamp first_difference(const Standing& other, Timestamp from) const;

  std::vector<Piece> pieces;  // Between them they have all time.
  bool is_sealed = false;
};

// The times whose pairs may differ once the records of `times` have changed.
TimeRanges reached_from(const TimeRanges& times, Duration reach);

struct ChangesSince {
  // Up to `views`, for sets that join those dimensions and have that reach.
  ChangesSince(const partition::TableDef& table, const Standing& standing,
               std::span<const partition::Snapshot> views, const std::set<partition::TableId>& joined,
               Duration reach);

  // A row may be in both. See cancel_out().
  std::shared_ptr<const LoggedRows> added;
  std::shared_ptr<const LoggedRows> removed;
  // These cover their times. With a reach, they cover those of all the pairs that may have changed.
  TimeRanges added_times;
  TimeRanges removed_times;
  TimeRanges marked;  // Where they are not all that has changed.
  // Only for sealed panes without a reach, `marked` is divided. In the first part just a small dimension has
  // changed. The rows above then join it as it was when they went, or is now that they have come.
  TimeRanges rejoined;
  TimeRanges marked_otherwise;
  // The other records of that part, as they joined it and as they do now. Null if there are none.
  std::shared_ptr<const LoggedRows> before_rejoin;
  std::shared_ptr<const LoggedRows> after_rejoin;
  Duration reach{};
  std::shared_ptr<const SeriesChanges> series;  // Null without one.
};

}  // namespace millrace::window
