// What the system views ask each node.
#pragma once

#include "partition/host/host.h"

namespace millrace::query {

struct ListReplicas {
  static constexpr std::string_view kName = "query.list_replicas";
  using Reply = std::vector<partition::ReplicaStatus>;

  bool wanted = true;  // Otherwise it only asks whether the node is up.
};

}  // namespace millrace::query
