// Getting rows to their partitions' leaders.
#pragma once

#include "partition/routing/protocol.h"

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

  bool unparsed() const { return aside_as == partition::Outcome::kInvalid; }
};

struct Delivery {
  std::vector<partition::Outcome> outcomes;  // One for each row.
  // If set, rows are unacknowledged because a partition takes only writes of this epoch.
  std::optional<partition::Epoch> epoch_needed;
};

// Sends each node its share of `write`, and sends again whatever is unacknowledged, until `deadline`. Of two
// rows with one key, the earlier reaches its leader first.
Task<Delivery> deliver(partition::Router& router, partition::TablePtr table, Shipment write, Instant deadline,
                       Route route);

}  // namespace millrace::feed
