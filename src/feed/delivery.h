// Getting rows to their partitions' leaders.
#pragma once

#include "partition/protocol.h"

namespace millrace::feed {

enum class Route : uint8_t {
  kDirect,
  kCheapest,  // Perhaps through relays. For parsed rows of one feed.
};

// Rows for any of a table's partitions. The rest is as in partition::WriteRows.
struct Shipment {
  partition::FeedNames feeds;
  Batch rows;
  std::optional<partition::Outcome> aside_as;
  std::optional<partition::Epoch> epoch;
  Duration gathered_for{};
  Bytes reading;
  format::Spellings spellings;
  bool is_restored = false;
  std::function<void()> on_throttled;  // If set, it is called whenever a leader says so.

  bool unparsed() const { return aside_as == partition::Outcome::kInvalid; }
};

struct Delivery {
  std::vector<partition::Outcome> outcomes;  // One for each row.
  // If set, rows are unacknowledged because a partition takes only writes of this epoch.
  std::optional<partition::Epoch> epoch_needed;
  bool is_throttled = false;  // If set, they are only because their leaders have said to wait for the views.
};

// What leaders have said during a delivery, beyond the rows' outcomes.
struct Heard {
  // A leader that throttles says so more often than this.
  static constexpr Duration kThrottledFor = 3s;

  void note_throttled(std::span<const partition::PartitionId> partitions, Instant now) {
    for (const partition::PartitionId partition : partitions)
      throttled_until[partition] = now + kThrottledFor;
    if (on_throttled) on_throttled();
  }

  std::function<void()> on_throttled;
  std::optional<partition::Epoch> epoch_needed;
  std::map<partition::PartitionId, Instant> throttled_until;
};

// Sends each node its share of `write`, and sends again whatever is unacknowledged, until `deadline`. Of two
// rows with one key, the earlier reaches its leader first.
Task<Delivery> deliver(partition::Router& router, partition::TablePtr table, Shipment write, Instant deadline,
                       Route route);

}  // namespace millrace::feed
