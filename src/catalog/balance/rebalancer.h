// The work of the catalog's leader: noticing lost nodes, and moving replicas to where they belong.
#pragma once

#include <set>

#include "catalog/balance/loads.h"
#include "catalog/balance/weights.h"
#include "catalog/protocol.h"
#include "catalog/service.h"

namespace millrace::catalog {

// Lives for one term of leadership. All that it needs to resume another's work is in the catalog.
class Rebalancer {
 public:
  Rebalancer(Rpc& rpc, Service& catalog, Duration replace_after, uint64_t slack_bytes);

  void hear_from(const Address& node);
  void hear_sizes(const GroupBytes& bytes);
  void hear_load(const Address& node, Load load);
  void hear_floors_due(const std::vector<consensus::GroupId>& groups);
  // Whether any replica is moving, or is about to.
  bool has_moves_ahead() const;
  // The nodes, with those that are overdue taken as lost.
  std::vector<NodeDef> nodes_in_touch() const;

 private:
  Task<> run();
  Task<> judge_nodes();
  Task<bool> add_shards();
  Task<> finish_moves(partition::TableId table, uint64_t version, Placements moving);
  Task<std::optional<CheckMembers::Reply>> floor_after_move(consensus::GroupId group, uint64_t version,
                                                            partition::Replicas replicas);
  std::vector<Relocate> next_moves(const State& state, bool may_move_leaders = true) const;
  Task<bool> start_moves(std::vector<Relocate> plans, Loads::Why why);
  bool knows_all_sizes(const State& state) const;
  Duration silence(const Address& node) const;
  bool is_overdue(const NodeDef& node, const State& state) const;

  Rpc& rpc_;
  Service& catalog_;
  Duration replace_after_;
  uint64_t slack_bytes_;
  Instant started_at_;
  std::map<Address, Instant> heard_at_;
  GroupBytes bytes_;
  GroupBytes growth_;  // Between each group's last two reports.
  Loads loads_;
  std::set<consensus::GroupId> floors_due_;
  // Moves that copy nothing for now, for lack of a leader or of room. They must not hold up those that could.
  std::set<consensus::GroupId> stalled_;
  uint64_t settled_at_ = 0;  // A version of the catalog in which there was nothing to move.
  Signal heard_of_full_node_{rpc_.runtime()};
  TaskScope tasks_;
};

}  // namespace millrace::catalog
