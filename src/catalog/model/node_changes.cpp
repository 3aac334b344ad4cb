#include "catalog/model/node_changes.h"

#include <algorithm>

#include "catalog/model/colocation.h"
#include "catalog/model/given_up.h"
#include "catalog/model/placement.h"
#include "catalog/model/relations.h"
#include "catalog/model/shards.h"

namespace millrace::catalog {
namespace {

using partition::Relocation;
using partition::Replicas;
using partition::TableDef;

// Calls `edit(partition, replicas, history, placement)` for each of the groups.
void edit_groups(State& state, partition::TableId id, const Placements& placements, auto edit) {
  if (id == kKeepers) return edit(0, state.keepers, state.keeper_history, placements.at(0));
  TableDef table = existing_table(state.tables, id);
  if (table.colocate_with != 0)
    throw Error(sqlstate::kInvalidParameter, "\"{}\" moves only with the table that it is colocated with",
                table.name);
  for (const auto& [partition, placement] : placements) {
    Replicas& replicas = replicas_of(table, partition);
    edit(partition, replicas, table.relocations.try_emplace(partition, replicas).first->second, placement);
  }
  ++table.version;
  put(state.tables, std::move(table));
  move_colocated(state, id);
}

}  // namespace

std::vector<NodeDef>::iterator existing_node(State& state, const Address& address) {
  const auto found = std::ranges::find(state.nodes, address, &NodeDef::address);
  if (found == state.nodes.end())
    throw Error(sqlstate::kUndefinedObject, "the cluster has no node {}", address);
  return found;
}

void apply_change(State& state, PutNode put) {
  if (!state.find_node(put.node.address)) return state.nodes.push_back(std::move(put.node));
  NodeDef& node = *existing_node(state, put.node.address);
  put.node.state = node.state;
  node = std::move(put.node);
}

void apply_change(State& state, const FinalizeUpgrade& finalize) {
  for (const NodeDef& node : state.nodes) {
    if (node.program.newest_layout < finalize.layout)
      throw Error(sqlstate::kInvalidParameter, "node {} has not been upgraded", node.address);
  }
  raise_layout(state, finalize.layout);
}

void apply_change(State& state, const SetNodeState& set) {
  NodeDef& node = *existing_node(state, set.node);
  if (set.state > NodeState::kLost) throw Error(sqlstate::kInvalidParameter, "unknown state for a node");
  if (set.only_from.value_or(node.state) == node.state) node.state = set.state;
}

void apply_change(State& state, const GiveUpNodes& given_up) {
  for (NodeDef& node : state.nodes) {
    if (given_up.nodes.contains(node.address)) node.lineage = GiveUpNodes::kMark;
  }
}

void apply_change(State& state, const RemoveNode& remove) {
  if (const size_t held = state.replicas_on(remove.node); held > 0) {
    throw Error(sqlstate::kHasDependents, "node {} still holds {} replicas", remove.node, held);
  }
  state.nodes.erase(existing_node(state, remove.node));
}

void apply_change(State& state, const AddShards& add) {
  TableDef table = existing_table(state.tables, add.table);
  add_shards(state, table, add.count);
  put(state.tables, std::move(table));
}

void apply_change(State& state, Relocate relocate) {
  if (relocate.table != kKeepers)
    relocate.placements.merge(
        shards_moving_with(existing_table(state.tables, relocate.table), relocate.placements));
  edit_groups(
      state, relocate.table, relocate.placements,
      [&](partition::PartitionId, Replicas& replicas, Relocation& history, const Replicas& placement) {
        history.leaving.insert(history.leaving.end(), replicas.begin(), replicas.end());
        for (const Address& node : placement) {
          existing_node(state, node);
          // A node that still has its copy is no newcomer.
          if (std::erase(history.leaving, node) == 0) history.newcomer = node;
        }
        replicas = placement;
      });
}

void apply_change(State& state, const Release& release) {
  edit_groups(state, release.table, release.placements,
              [&](partition::PartitionId partition, const Replicas& replicas, Relocation& history,
                  const Replicas& placement) {
                if (replicas != placement) return;
                history.leaving.clear();
                const auto floor = release.floors.find(partition);
                if (floor != release.floors.end()) history.floor = std::max(history.floor, floor->second);
              });
}

void count_move(State& state, partition::TableId id) {
  if (id == kKeepers) return;
  TableDef table = existing_table(state.tables, id);
  ++table.moves;
  put(state.tables, std::move(table));
}

void apply_change(State& state, const BeginIncarnation& begin) {
  const RecoveryPlan& plan = begin.plan;
  if (!precedes(state.incarnations, plan.incarnations)) return;
  state.incarnations = plan.incarnations;
  for (NodeDef& node : state.nodes) {
    if (plan.given_up.contains(node.address)) give_up(node);
  }
  std::map<partition::TableId, Placements> voters;
  for (const auto& [id, group] : plan.groups) {
    const partition::TablePtr table = find(state.tables, id.table);
    if (!table && id.table != kKeepers) continue;
    voters[id.table][id.index] = group.voters;
    if (table && id.index < table->partitions.size())
      state.closed[id.table][id.index] = group.has_log ? group.voters : Replicas();
  }
  for (const auto& [table, groups] : voters) {
    edit_groups(state, table, groups,
                [&](partition::PartitionId group, Replicas& replicas, Relocation& history,
                    const Replicas& survivors) {
                  hold_by_survivors(state, replicas, history, survivors);
                  // Empty disks do not make a shard wait, so its old founders could found it a second time.
                  if (table != kKeepers && partition::is_shard_group(group)) history.founders = survivors;
                });
  }
}

void apply_change(State& state, const OpenTable& open) {
  if (!state.incarnations.empty() && state.incarnations.back().id == open.incarnation)
    state.closed.erase(open.table);
}

}  // namespace millrace::catalog
