// A node's part in backups and restores.
#pragma once

#include "backup/store/object_store.h"
#include "partition/host/host.h"

namespace millrace::backup {

class Service {
 public:
  // Without `open_store`, all that it copies passes through the command.
  Service(Rpc& rpc, const consensus::Host& groups, partition::Host& partitions, lsm::Scheduler& scheduler,
          OpenStore open_store);
  ~Service();

 private:
  class Impl;

  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::backup
