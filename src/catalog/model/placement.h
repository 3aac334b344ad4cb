// Which nodes hold which replicas.
//
// In order of importance: only active nodes hold replicas; a group's replicas are in different zones; a
// table's replicas are spread evenly; and groups share the same few sets of nodes, so
// that a node replicates with a handful of peers however large the cluster is. Leaders come last.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

inline constexpr size_t kReplicas = 3;
inline constexpr uint32_t kPartitionsMax = 16384;

// A record costs less the fewer nodes lead.
enum class Leaders : uint8_t { kSpread, kGathered };
inline Leaders leaders_of(const partition::TableDef& table) {
  return table.gathers_leaders ? Leaders::kGathered : Leaders::kSpread;
}

// In which order nodes choose their followers. Layout 7 goes by the list.
enum class NodeOrder : uint8_t { kAlternatingZones, kListed };

// Places new groups. Small tables with different `rotation`s start on different nodes.
//
// Each keeper of the catalog calls this by itself to place shards, so for one layout the result must be the
// same in every release.
std::vector<partition::Replicas> place_groups(const std::vector<NodeDef>& nodes, size_t groups,
                                              size_t rotation, Leaders leaders = Leaders::kSpread,
                                              NodeOrder order = NodeOrder::kAlternatingZones);

// Fills in the placement of a new table, unless it has one.
Result<> place_table(const std::vector<NodeDef>& nodes, size_t rotation, CreateTable& create);

// The copying that is going on in the cluster, which limits how much more may start.
struct Transfers {
  static constexpr int kPerNodeMax = 2;

  std::map<Address, int> by_node;  // Sent or received.
};

// Asked before a group's leadership is taken from an active node. Without one, it always may be.
using MayLead = std::function<bool(partition::PartitionId group, const Address& node)>;

// The next steps toward a good placement of one table's groups, which it adds to `transfers`. Empty if there
// is nothing to improve, or nothing can start yet. Groups that are `moving` are changed only to leave a node
// that is not active.
Placements plan_moves(const std::vector<NodeDef>& nodes, const std::vector<partition::Replicas>& groups,
                      const Placements& moving, Transfers& transfers, const MayLead& may_lead = {},
                      Leaders leaders = Leaders::kSpread);

}  // namespace millrace::catalog
