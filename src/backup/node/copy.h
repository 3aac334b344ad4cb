// Moves one partition's files between a node and a backup's location.
#pragma once

#include "backup/node/protocol.h"
#include "backup/node/throttle.h"
#include "partition/replica/replica.h"

namespace millrace::backup {

struct CopyContext {
  Archive archive;
  lsm::Scheduler& scheduler;
  Throttle& throttle;
};

// `image` is the replica's.
Task<SavePartition::Reply> upload(const CopyContext& context, partition::Replica& replica,
                                  partition::Image image, const SavePartition& request);

struct Downloaded {
  consensus::ReceivedSnapshot files;      // For Replica::restore().
  std::optional<Timestamp> first_record;  // Of the time that was searched. See RestoreAndSearch.
};

// The files lie under `directory`.
Task<Downloaded> download(const CopyContext& context, partition::TablePtr table,
                          const RestorePartition& request, std::optional<TimeRange> searched,
                          std::string directory);

}  // namespace millrace::backup
