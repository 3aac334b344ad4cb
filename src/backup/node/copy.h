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

// Gives the files for Replica::restore(), which lie under `directory`.
Task<consensus::ReceivedSnapshot> download(const CopyContext& context, partition::TablePtr table,
                                           const RestorePartition& request, std::string directory);

}  // namespace millrace::backup
