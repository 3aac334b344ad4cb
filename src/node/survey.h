// The health of a whole cluster, as a client can find it out.
#pragma once

#include "base/rpc.h"
#include "catalog/state.h"
#include "node/protocol.h"

namespace millrace::node {

struct GroupHealth {
  consensus::GroupId id;
  std::string name;  // Such as "partition 12 of readings".
  bool moving = false;
  std::optional<Address> leader;
  // For each replica that is not at work, why.
  std::map<Address, std::string> absent;
};

struct Survey {
  catalog::State state;
  std::map<Address, Inspect::Reply> nodes;  // Those that answered.
  std::vector<GroupHealth> groups;

  // Every group has a leader and all its replicas, and none is moving.
  bool is_settled() const;
};

// Throws if no seed answers within `timeout`.
Task<Survey> survey(Rpc& rpc, std::vector<Address> seeds, Duration timeout = 5s);

}  // namespace millrace::node
