#include "catalog/model/state.h"

#include <algorithm>

#include "catalog/model/readers.h"
#include "catalog/model/room.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "format/zone_rules.h"

namespace millrace::catalog {
namespace {

using JoinKey = std::tuple<uint32_t, uint32_t, bool>;  // See Views::join_counts_.

std::vector<JoinKey> join_keys_of(const ViewDef& view) {
  std::vector<JoinKey> keys;
  for (size_t place = 0; place < view.dimensions.size(); ++place) {
    const auto sides = place < view.join_sides.size() ? view.join_sides[place] : partition::JoinSides();
    if (sides.left) keys.emplace_back(view.table, view.dimensions[place], false);
    if (sides.right) keys.emplace_back(view.table, view.dimensions[place], true);
  }
  return keys;
}

}  // namespace
namespace {

bool has_directly(const State& state, const User& user, Right right, uint32_t relation) {
  if (user.has(right, relation)) return true;
  const auto view = find(state.views, relation);
  return view && user.has(right, relation, view->table);
}

}  // namespace

std::string_view name_of(NodeState state) {
  constexpr std::array kNames = {"active", "draining", "lost"};
  return kNames.at(static_cast<size_t>(state));
}

Views Views::decode(Reader& in) {
  Views views;
  for (const auto& [name, view] : millrace::decode<ByName<ViewDef>>(in)) {
    if (!view) throw Error(sqlstate::kDamaged, "view \"{}\" has no definition", name);
    views.put(name, view);
  }
  return views;
}

Views::Ptr Views::at(std::string_view name) const {
  Ptr view = find(name);
  invariant(view != nullptr, "the view exists");
  return view;
}

Views::Ptr Views::find(std::string_view name) const { return by_name_.get(name); }
Views::Ptr Views::find(uint32_t id) const { return by_id_.get(id); }
bool Views::has_any_of(uint32_t table) const { return counts_.get(table) > 0; }

std::set<uint32_t> Views::dimensions_of(uint32_t table) const {
  std::set<uint32_t> dimensions;
  for (const auto& [dimension, sides] : joins_of(table)) dimensions.insert(dimension);
  return dimensions;
}

std::map<uint32_t, partition::JoinSides> Views::joins_of(uint32_t table) const {
  std::map<uint32_t, partition::JoinSides> joins;
  for (auto entry = join_counts_.lower_bound(JoinKey(table, 0, false));
       entry != join_counts_.end() && std::get<0>(entry->first) == table; ++entry) {
    const auto [own, dimension, is_right] = entry->first;
    const partition::JoinSides side{.left = !is_right, .right = is_right};
    joins.try_emplace(dimension, side).first->second.add(side);
  }
  return joins;
}

void Views::for_each_change_since(const Views& before,
                                  const std::function<void(const Ptr&, const Ptr&)>& visit) const {
  by_id_.for_each_change_since(before.by_id_, std::cref(visit));
}

bool Views::operator==(const Views& other) const {
  bool is_same = size() == other.size();
  if (is_same) for_each_change_since(other, [&](const Ptr&, const Ptr&) { is_same = false; });
  return is_same;
}

void Views::put(const std::string& name, const Ptr& view) {
  erase(name);
  by_name_.set(name, view);
  by_id_.set(view->id, view);
  counts_.set(view->table, counts_.get(view->table) + 1);
  for (const JoinKey& join : join_keys_of(*view)) join_counts_.set(join, join_counts_.get(join) + 1);
  plan_bytes_ += view->plan.size();
  text_bytes_ += catalog::text_bytes(*view);
}

void Views::erase(std::string_view name) {
  const Ptr view = find(name);
  if (!view) return;
  by_name_.erase(name);
  by_id_.erase(view->id);
  const auto count_down = [](auto& counts, const auto& key) {
    const size_t left = counts.get(key) - 1;
    left > 0 ? counts.set(key, left) : counts.erase(key);
  };
  count_down(counts_, view->table);
  for (const JoinKey& join : join_keys_of(*view)) count_down(join_counts_, join);
  plan_bytes_ -= view->plan.size();
  text_bytes_ -= catalog::text_bytes(*view);
}

ZoneRules ZoneRules::of_this_program() {
  return {format::zone_rules_id(), std::make_shared<const std::vector<uint32_t>>(format::zone_digests())};
}

Program Program::of_this_process() {
  return {std::string(millrace::release()), millrace::newest_layout(), format::zone_rules_id()};
}

bool State::needs_conversion() const {
  const auto agrees = [](const NodeDef& node) {
    return node.state == NodeState::kLost || node.program.zone_rules == format::zone_rules_id();
  };
  return layout < kOldestLayout ||
         (zone_rules.id != format::zone_rules_id() && std::ranges::all_of(nodes, agrees));
}

uint32_t State::common_layout() const {
  uint32_t common = UINT32_MAX;
  for (const NodeDef& node : nodes) common = std::min(common, node.program.newest_layout);
  return common;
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

bool State::has_relation(std::string_view name) const {
  return id_of(name) || tables.contains(name) ||
         (parts_of(*this, name).name.ends_with(kAsideSuffix) && table_of_aside(name));
}

partition::TablePtr State::stream_table(std::string_view name) const {
  const partition::TablePtr table = find(tables, name);
  return table && !table->rollup ? table : nullptr;
}

std::optional<uint32_t> State::id_of(std::string_view relation) const {
  if (const auto table = stream_table(relation)) return table->id;
  if (const auto table = find(reference_tables, relation)) return table->id;
  if (const auto view = find(views, relation)) return view->id;
  if (const auto view = find(plain_views, relation)) return view->id;
  return std::nullopt;
}

std::optional<std::string> State::name_of(uint32_t relation) const {
  if (const auto table = find(tables, relation)) return table->name;
  if (const auto table = find(reference_tables, relation)) return table->name;
  if (const auto view = find(views, relation)) return view->name;
  if (const auto view = find(plain_views, relation)) return view->name;
  return std::nullopt;
}

std::set<uint32_t> State::relations_under(uint32_t relation) const {
  std::set<uint32_t> found;
  for (std::vector<uint32_t> open{relation}; !open.empty();) {
    const auto view = find(plain_views, open.back());
    open.pop_back();
    for (const PlainView::Source& source :
         view ? std::span(view->sources) : std::span<const PlainView::Source>()) {
      if (found.insert(source.id).second) open.push_back(source.id);
    }
  }
  return found;
}

partition::TablePtr State::table_of_aside(std::string_view key) const {
  const auto [schema, name] = parts_of(*this, key);
  // SQL cuts a long name, and so leaves only the suffix's beginning.
  const size_t least = name.size() == kSqlNameBytesMax ? 1 : kAsideSuffix.size();
  for (size_t size = kAsideSuffix.size(); size >= least; --size) {
    if (name.ends_with(kAsideSuffix.substr(0, size)))
      return stream_table(key_of(*this, {schema, name.substr(0, name.size() - size)}));
  }
  return nullptr;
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
  if (right != Right::kLogin && relation != kEveryRelation && !may_reach(*this, *found, relation))
    return false;
  // Even the outcome of a new row tells whether a hidden one has its key. But a sender who may read nothing
  // can go on adding rows, which changes none.
  const bool only_sends = right == Right::kWrite && !found->has(Right::kRead, relation);
  if ((bit(right) & kAllWrites) != 0 && !only_sends && is_restricted(*this, user, relation)) return false;
  if ((found->sparing_streams & bit(right)) != 0 && find(tables, relation))
    return (found->granted(relation) & bit(right)) != 0 || found->has(Right::kAdmin, relation);
  if (found->has(right, kEveryRelation)) return true;
  return right == Right::kRead ? may_read(*this, *found, relation, newest_layout())
                               : has_directly(*this, *found, right, relation);
}

}  // namespace millrace::catalog
