// The health of a whole cluster, as a client can find it out.
#pragma once

#include "base/rpc.h"
#include "catalog/model/state.h"
#include "node/protocol.h"

namespace millrace::node {

struct GroupHealth {
  consensus::GroupId id;
  std::string name;  // Such as "partition 12 of readings".
  bool moving = false;
  std::optional<Address> leader;
  std::vector<Address> holders;  // Where the catalog places it, or lets it stay for now.
  // For each replica that is not at work, why.
  std::map<Address, std::string> absent;
};

struct Survey {
  catalog::State state;
  std::map<Address, Inspect::Reply> nodes;  // Those that answered.
  std::vector<GroupHealth> groups;

  // Null unless the node answered, and has the replica open.
  const consensus::GroupStatus* status_on(const Address& node, consensus::GroupId id) const;
  // The nodes that are up, and have not yet caught up with the catalog or been taken back by it.
  std::vector<Address> rejoining_nodes() const;
  bool has_moves_ahead() const;
  // Every group has a leader and all its replicas, each recognised and near its leader, and nothing is moving
  // or about to.
  bool is_settled() const;
};

// A node that has stopped is surveyed like any other. Throws if no seed answers within `timeout`.
Task<Survey> survey(Rpc& rpc, std::vector<Address> seeds, Duration timeout = 5s);

// Returns a survey that is_settled() once every replica also has all that was committed when the cluster
// settled. Another disk may then be lost. After `limit`, it returns the last survey, whatever that says.
Task<Survey> await_health(Rpc& rpc, std::vector<Address> seeds, Duration limit);

}  // namespace millrace::node
