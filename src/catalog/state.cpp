#include "catalog/state.h"

#include <algorithm>

namespace millrace::catalog {

std::string_view name_of(NodeState state) {
  constexpr std::array kNames = {"active", "draining", "lost"};
  return kNames.at(static_cast<size_t>(state));
}

const NodeDef* State::find_node(const Address& address) const {
  const auto found = std::ranges::find(nodes, address, &NodeDef::address);
  return found == nodes.end() ? nullptr : &*found;
}

consensus::Lineages State::lineages() const {
  consensus::Lineages known;
  for (const NodeDef& node : nodes) {
    if (node.lineage != consensus::kNoLineage) known[node.address] = node.lineage;
  }
  return known;
}

bool State::has_relation(std::string_view name) const { return id_of(name) || table_of_aside(name); }

std::optional<uint32_t> State::id_of(std::string_view relation) const {
  if (const auto table = find(tables, relation)) return table->id;
  if (const auto table = find(reference_tables, relation)) return table->id;
  if (const auto view = find(views, relation)) return view->id;
  return std::nullopt;
}

std::optional<std::string> State::name_of(uint32_t relation) const {
  if (const auto table = find(tables, relation)) return table->name;
  if (const auto table = find(reference_tables, relation)) return table->name;
  if (const auto view = find(views, relation)) return view->name;
  return std::nullopt;
}

partition::TablePtr State::table_of_aside(std::string_view name) const {
  if (!name.ends_with(kAsideSuffix)) return nullptr;
  return find(tables, name.substr(0, name.size() - kAsideSuffix.size()));
}

bool State::is_keeper(const Address& address) const {
  return std::ranges::count(keepers, address) + std::ranges::count(keeper_history.leaving, address) > 0;
}

size_t State::replicas_on(const Address& address) const {
  size_t count = is_keeper(address) ? 1 : 0;
  for (const auto& [name, table] : tables) {
    for (const partition::PartitionId id : table->group_ids())
      count += table->is_held_by(address, id) ? 1 : 0;
  }
  return count;
}

bool State::allows(std::string_view user, Right right, uint32_t relation) const {
  if (!requires_login()) return true;
  const auto found = find(users, user);
  if (!found) return false;
  if (found->has(right, relation)) return true;
  const auto view = find(views, relation);
  return view && found->has(right, relation, view->table);
}

}  // namespace millrace::catalog
