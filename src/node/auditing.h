// Gives a node its audit log, with the events of its --listen port and the table that shows it.
#pragma once

#include "audit/attempt.h"
#include "audit/log.h"
#include "backup/node/status.h"

namespace millrace::node {

struct Node;

// It must last for as long as the node runs.
class Auditing {
 public:
  Auditing(Node& node, audit::RunOnDisk run_on_disk, Duration scrub_every);

  void note_backup(const Caller& caller, const backup::BackupStatus& status);

  audit::Log log;

 private:
  std::map<uint64_t, audit::Attempt> backups_;  // Those that are running.
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace millrace::node
