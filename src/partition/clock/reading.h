// What a table clock tells the rest of the cluster.
#pragma once

#include "partition/table.h"

namespace millrace::partition {

// A stretch that the watermark crossed without a silent feed. A window is closed without that feed if its
// end lies in (after, through].
struct Absence {
  std::string feed;
  Timestamp after;
  Timestamp through = kEndOfTime;  // While the feed is still silent.

  bool operator==(const Absence&) const = default;
};

// One CALL restate. They are numbered from 1, and run one at a time.
struct Restatement {
  TimeRange period;
  // The watermark when it was issued: windows that end later had no final to replace.
  Timestamp watermark;
  // Whether every partition has logged it.
  bool done = false;
  // Once done: a few ranges, in order, that cover the times of all the records moved.
  std::vector<TimeRange> changed;

  bool operator==(const Restatement&) const = default;
};

// Sorts `ranges` and joins the closest until at most 64 are left.
void coalesce(std::vector<TimeRange>& ranges);

// The committed state of a table's time. Nothing in it ever moves back.
struct Marks {
  std::optional<Timestamp> watermark;
  // Whether the watermark makes records late: true from the first view or CALL seal.
  bool sealing = false;
  // Records before this are past retention.
  Timestamp cutoff = kBeginningOfTime;
  std::vector<Absence> absences;
  std::vector<Restatement> restatements;  // Number n is at index n - 1.

  // What partitions log as their seal.
  Timestamp seal() const { return sealing ? watermark.value_or(kBeginningOfTime) : kBeginningOfTime; }
  // The number of the first restatement that is not done, or 0.
  uint32_t running_restatement() const;
  // The feeds that a final window ending at `end` was closed without.
  std::vector<std::string> missing_feeds(Timestamp end) const;

  bool operator==(const Marks&) const = default;
};

struct ClockReading {
  uint64_t version = 0;  // Rises whenever `marks` or `event_time` changes.
  Marks marks;
  // How far the feeds have come: the greatest of their median event times.
  std::optional<Timestamp> event_time;
  // The cluster's clock: the median of the nodes' wall clocks.
  Timestamp now;
  // False while the only two clocks disagree and nothing tells which is right. `now` is then the earlier.
  bool now_is_sure = false;
  // The first few named feeds whose progress is the watermark.
  std::vector<std::string> holding_feeds;
  // Partitions for which no node has lately claimed to lead a majority.
  std::vector<PartitionId> unavailable;
};

struct FeedStatus {
  std::string feed;
  std::string state;  // "open", "silent" or "closed"
  std::optional<Timestamp> progress;
  bool holds_watermark = false;
};

}  // namespace millrace::partition
