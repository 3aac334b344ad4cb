// A partition's whole contents, as a backup takes them and a restore gives them back.
#pragma once

#include "consensus/state_machine.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

using LogEntries = std::vector<std::pair<lsm::Position, Bytes>>;

// Stands for a log entry. It is the same on every replica.
struct EntryDigest {
  lsm::Position position = 0;
  uint64_t bytes = 0;
  uint32_t checksum = 0;

  bool operator==(const EntryDigest&) const = default;
};

// The trees' files, followed by the log's entries from theirs through `position`, give the rows as of there.
struct Image {
  consensus::Snapshot stored;
  lsm::Position position = 0;
  PartitionState header;
  // Of the last entry that changed any row. Unknown if the replica has applied none since it opened.
  std::optional<EntryDigest> last_change;
  // Those that have expired or are repeats count while they are stored.
  uint64_t records = 0;
  uint64_t set_aside = 0;
  lsm::Snapshot erasures;  // Only for lsm::receipts_of().
};

// `saved`, but with what `present` says of its own cluster's clock and catalog.
PartitionState transplanted(PartitionState saved, const PartitionState& present);

}  // namespace millrace::partition
