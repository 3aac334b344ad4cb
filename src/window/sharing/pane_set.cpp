#include "window/sharing/pane_set.h"

#include "expr/accumulator.h"

#include <xxhash.h>
#include "format/zone_rules.h"
#include "window/definition/attribute.h"

namespace millrace::window {
namespace {

// Where each of `wanted` is in `all`. False if one is not.
template <class T>
bool locate(const std::vector<T>& wanted, const std::vector<T>& all, std::vector<uint32_t>& indexes) {
  for (const T& element : wanted) {
    const auto found = std::ranges::find(all, element);
    if (found == all.end()) return false;
    indexes.push_back(found - all.begin());
  }
  return true;
}

template <class T>
bool has(const std::vector<T>& all, const T& element) {
  return std::ranges::find(all, element) != all.end();
}

void add_dimensions(const expr::Expr& input, std::set<partition::TableId>& dimensions) {
  expr::for_each_node(input, [&](const expr::Expr& node) {
    if (is_of_dimension(node)) dimensions.insert(Attribute::of(node).join.dimension);
  });
}

// An encoded set has PaneSet::joined_for as the index of each attribute, which a call has no other use for.
// Returns the old one.
uint32_t exchange_joined_for(PaneSetDef& def, uint32_t view) {
  uint32_t old = 0;
  const std::function<void(expr::Expr&)> visit = [&](expr::Expr& node) {
    if (is_attribute(node)) old = std::exchange(node.index, view);
    std::ranges::for_each(node.args, visit);
  };
  def.for_each_input(visit);
  return old;
}

}  // namespace

PaneSet::PaneSet(PaneSetDef def_in)
    : def(std::move(def_in)),
      encoded(to_bytes(def)),
      id(PaneSetId{XXH3_64bits(encoded.data(), encoded.size())}),
      windows(def.windows.begin(), def.windows.end()) {
  if (!std::ranges::all_of(def.zone_digests, format::has_zone_digest))
    throw Error(sqlstate::kUnavailable, "the nodes' programs were built with different rules for time zones");
  joined_for = ViewId{exchange_joined_for(def, 0)};
  for (const expr::State& state : def.states) {
    constexpr size_t kCells = 64;
    expr::Accumulator sample(state);
    sample.grow(kCells);
    cell_bytes += sample.memory_bytes() / kCells;
  }
  def.for_each_input([this](const expr::Expr& input) {
    expr::for_each_node(input, [this](const expr::Expr& node) {
      if (!is_of_dimension(node)) return;
      const auto [join, column, type] = Attribute::of(node);
      dimensions.insert(join.dimension);
      if (const std::tuple read(join.dimension, column, type); !has(joined_columns, read))
        joined_columns.push_back(read);
    });
    reach = std::max(reach, reach_of(input));
  });
  joined = dimensions;
  if (reach > 0us) joined.insert(def.table);
}

SharedPaneSet with_joins_for(ViewId view, SharedPaneSet set) {
  if (set->dimensions.empty()) return set;
  PaneSetDef def = set->def;
  exchange_joined_for(def, std::to_underlying(view));
  return std::make_shared<PaneSet>(std::move(def));
}

std::set<partition::TableId> dimensions_of(const View& view) {
  std::set<partition::TableId> dimensions;
  if (view.def->dimensions.empty()) return dimensions;
  for_each_input(view.plan, [&](const expr::Expr& input) { add_dimensions(input, dimensions); });
  return dimensions;
}

std::set<uint32_t> zone_digests_of(std::span<const SharedView> views) {
  std::set<uint32_t> digests;
  for (const SharedView& view : views) digests.insert(view->zone_digests.begin(), view->zone_digests.end());
  return digests;
}

TimeRange between_edges(std::span<const Windows> windows, Timestamp time) {
  TimeRange range;
  for (const Windows& kind : windows) range = intersection(range, kind.between_edges(time));
  return range;
}

Timestamp PaneSet::needed_from(Timestamp time) const {
  Timestamp from = time;
  for (const Windows& kind : windows) from = std::min(from, kind.first_ending_after(time).begin);
  return from;
}

std::vector<Type> PaneSetDef::key_types() const {
  std::vector<Type> types;
  types.reserve(keys.size());
  for (const expr::Expr& key : keys) types.push_back(key.type);
  if (has_class_key()) types.push_back(expr::kInteger);
  return types;
}

void PaneSetDef::for_each_input(const std::function<void(expr::Expr&)>& visit) {
  std::ranges::for_each(filter, visit);
  std::ranges::for_each(classes.dimensions, visit, &Dimension::operand);
  std::ranges::for_each(keys, visit);
  for (expr::State& state : states) {
    if (state.filter) visit(*state.filter);
    std::ranges::for_each(state.inputs, visit);
  }
}

bool PaneSet::can_be_thinned() const {
  return std::ranges::all_of(def.states, &expr::State::picks_a_row) &&
         std::ranges::any_of(def.windows, [](const WindowSpec& spec) { return spec.size > spec.slide; });
}

bool PaneSet::can_regroup(const partition::TableDef& table) const {
  return reach > 0us ||
         std::ranges::any_of(def.keys, [&](const expr::Expr& key) { return can_change(key, table); });
}

std::string PaneSet::name() const { return fmt::format("{:08x}", std::to_underlying(id) >> 32); }

bool rolls_up(const PaneSet& set, const Binding& binding) {
  const bool has_every_key = std::set(binding.keys.begin(), binding.keys.end()).size() == set.def.keys.size();
  return !has_every_key || std::ranges::count(binding.classes, 1) > 1;
}

SharedBinding bind(SharedView view, const PaneSet& set) {
  const PaneSetDef& def = set.def;
  Binding binding;
  if (set.reach > view->def->reach || !std::ranges::includes(def.zone_digests, view->zone_digests) ||
      !has(def.windows, view->plan.window) || !locate(view->plan.keys, def.keys, binding.keys) ||
      !locate(view->plan.states, def.states, binding.states) ||
      !std::ranges::all_of(def.filter, [&](const expr::Expr& term) { return has(view->terms, term); })) {
    return nullptr;
  }
  Terms rest = view->terms;
  std::erase_if(rest, [&](const expr::Expr& term) { return has(def.filter, term); });
  std::optional<ClassMask> classes = accepted_classes(def.classes, rest);
  if (!classes) return nullptr;
  binding.classes = std::move(*classes);
  binding.view = std::move(view);
  return std::make_shared<Binding>(std::move(binding));
}

}  // namespace millrace::window
