// Gives a node its audit log, with the events of its --listen port and the table that shows it.
#pragma once

#include "audit/log.h"

namespace millrace::node {

struct Node;

// It must last for as long as the node runs.
class Auditing {
 public:
  Auditing(Node& node, audit::RunOnDisk run_on_disk);

  audit::Log log;

 private:
  std::shared_ptr<void> listening_;
};

}  // namespace millrace::node
