// The work of the catalog's leader: noticing lost nodes, and moving replicas to where they belong.
#pragma once

#include "catalog/placement.h"
#include "catalog/service.h"
#include "consensus/types.h"

namespace millrace::catalog {

// How often a node shows the leader that it is alive. The leader hears about fifty a second at most.
Duration heartbeat_interval(const State& state);

// Lives for one term of leadership. All that it needs to resume another's work is in the catalog.
class Steward {
 public:
  Steward(Rpc& rpc, Service& catalog, Duration replace_after);

  void hear_from(const Address& node);
  // The nodes, with those that are overdue taken as lost.
  std::vector<NodeDef> nodes_in_touch() const;

 private:
  Task<> run();
  Task<> judge_nodes();
  Task<> finish_moves(partition::TableId table, uint64_t version, Placements moving);
  Task<bool> has_moved(consensus::GroupId group, uint64_t version, partition::Replicas replicas);
  Task<bool> start_moves(std::shared_ptr<const State> state);
  Duration silence(const Address& node) const;

  Rpc& rpc_;
  Service& catalog_;
  Duration replace_after_;
  Instant started_at_;
  std::map<Address, Instant> heard_at_;
  TaskScope tasks_;
};

}  // namespace millrace::catalog
