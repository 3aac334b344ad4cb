// Getting panes from the partitions' leaders.
//
// Leaders keep nothing between requests. Whoever asks remembers the log position that each partition's answer
// reached, and next asks only for the records after it. A position means the same on every replica, so each
// record is counted once however leadership moves.
#pragma once

#include "window/context.h"
#include "window/panes/pane_store.h"

namespace millrace::window {

// pull() fails with these when the range holds too much for one answer, and when a partition can no longer
// tell which of its records came after a position.
inline constexpr std::string_view kTooMuch = "54P01";
inline constexpr std::string_view kPositionLost = "55P10";

// By partition. Zero is before every record.
using Positions = std::vector<uint64_t>;

struct Pull {
  SharedPaneSet set;
  TimeRange range;
  TimeRange live{kEndOfTime, kEndOfTime};  // See ScanPlan.
  partition::ReadLevel level;
  Positions after;  // May be empty, for all records.
  std::vector<partition::PartitionId> left_out;
  Priority priority = Priority::kPane;
  Duration patience = 3s;
};

struct Pulled {
  std::vector<PackedPane> panes;
  Positions positions;
  std::vector<partition::PartitionId> missing;  // Those left out too.
  Timestamp cutoff = kBeginningOfTime;          // Records before this may be lacking.
  // Whether every answer has exactly the restatements that the level named, as far as the range goes.
  bool is_consistent = true;
};

Task<Pulled> pull(const Context& context, Pull request);

struct Survey {
  std::optional<TimeRange> extent;  // Covers every record in the range. Nothing if there is none.
  std::vector<partition::PartitionId> missing;
};

// Finds out where records are, from metadata alone.
Task<Survey> survey(const Context& context, partition::TableId table, std::vector<partition::PartitionId> partitions,
                    TimeRange range, partition::ReadLevel level, Duration patience);

// The table's partitions without `left_out`, which is in order.
std::vector<partition::PartitionId> partitions_except(const partition::TableDef& table,
                                                      std::span<const partition::PartitionId> left_out);

// Answers the two for the partitions that this node leads, for as long as the handles are kept.
[[nodiscard]] std::vector<std::shared_ptr<void>> serve_panes(const Context& context);

}  // namespace millrace::window
