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
  partition::OnConflict on_conflict;
  partition::Deletions revives_through;
  std::optional<Batch> replacements;
  std::optional<uint32_t> fencing_token;
  partition::UnheardWrites unheard;

  bool unparsed() const { return aside_as == partition::Outcome::kInvalid; }
};

struct Delivery {
  // Takes in those parts of a reply.
  void note(const partition::Deletions& deleted, const std::set<partition::PartitionId>& doubted);

  std::vector<partition::Outcome> outcomes;  // One for each row.
  // If set, rows are unacknowledged because a partition takes only writes of this epoch.
  std::optional<partition::Epoch> epoch_needed;
  partition::Deletions deleted_through;
  // A request to each of these may have taken effect without an answer, or may yet.
  std::set<partition::PartitionId> in_doubt;

  Since<8> since_8;
  // If set, rows are unacknowledged because they would correct records. See partition::CorrectionWatch.
  bool needs_audit = false;
};

// Sends each node its share of `write`, and sends again whatever is unacknowledged, until `deadline`. Of two
// rows with one key, the earlier reaches its leader first. Writes whose outcomes would
// differ the second time get a partition::WriteId. Without one, edits are not sent again to a partition that
// is in doubt. Edits that are given up leave a statement half done, so their time begins anew whenever a busy
// leader has kept them waiting, for up to two minutes.
Task<Delivery> deliver(partition::Router& router, partition::TablePtr table, Shipment write, Instant deadline,
                       Route route);

}  // namespace millrace::feed
