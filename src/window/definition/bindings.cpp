#include "window/definition/bindings.h"

#include <absl/strings/ascii.h>

#include "catalog/model/change.h"
#include "catalog/model/rollups.h"
#include "catalog/model/row_security.h"
#include "catalog/model/stacked_views.h"
#include "column/dropped.h"
#include "window/definition/attribute.h"
#include "window/definition/variants.h"

namespace millrace::window {
namespace {

using catalog::State;
using catalog::ViewDef;

Error invalid(const ViewDef& view, std::string_view cause) {
  return {sqlstate::kInvalidView, "view \"{}\" is invalid: {}", view.name, cause};
}

void check_inputs(const State& state, const ViewDef& view) {
  const ViewPlan plan = parse_plan(view.plan);
  const uint32_t input = view.source != 0 ? view.source : view.table;
  std::map<uint32_t, const Schema*> schemas{{input, &catalog::columns_of(state, input)}};
  for (const uint32_t id : view.dimensions) schemas[id] = &catalog::columns_of(state, id);
  const auto check_column = [&](uint32_t relation, uint32_t column, Type type) {
    const Schema& columns = *schemas.at(relation);
    if (column < columns.size() && !is_dropped(columns[column]) &&
        is_stored_alike(columns[column].type, type))
      return;
    throw invalid(view, fmt::format("it reads a column of type {} that \"{}\" does not have", type.name(),
                                    state.name_of(relation).value_or("")));
  };
  const auto check_node = [&](const expr::Expr& node) {
    if (node.is_column() && node.index < plan.table_columns) check_column(input, node.index, node.type);
    if (!is_attribute(node)) return;
    const auto [join, column, type] = Attribute::of(node);
    if (join.reach == 0us && join.dimension >= view.dimensions.size())
      throw invalid(view, "it joins a dimension that it does not list");
    check_column(join.reach > 0us ? view.table : view.dimensions[join.dimension], column, type);
  };
  for_each_input(plan, [&](const expr::Expr& value) { expr::for_each_node(value, check_node); });
}

// These say which changes restate it.
void check_joins_of_source(const State& state, const ViewDef& view) {
  const catalog::Views::Ptr source = state.views.find(view.source);
  if (!source || (view.table == source->table && view.dimensions == source->dimensions &&
                  view.join_sides == source->join_sides && view.reach == source->reach))
    return;
  throw invalid(view, fmt::format("it was defined for another query of \"{}\"", source->name));
}

void check_saved_windows(const State& state, const ViewDef& view) {
  const partition::TablePtr saved = catalog::saved_windows_of(state, view.id);
  // Until the upgrade has converted them, the tables lack the columns for rows.
  if (!saved || state.layout < kUnmarkedLayout) return;
  for (const Field& wanted : saved_row_columns(view)) {
    const std::optional<size_t> found = find_field(saved->schema, wanted.name);
    if (found && is_stored_alike(saved->schema[*found].type, wanted.type)) continue;
    throw invalid(view, "its retention was given to another query; RESET (retention), and set it again");
  }
}

// The tables whose columns differ, and the views whose saved windows do.
void add_changed_tables(const State& from, const State& to, std::set<uint32_t>& changed) {
  for (const auto& [name, table] : from.tables) {
    partition::TablePtr other = catalog::find(to.tables, name);
    if (other == table) continue;
    if (!other || other->id != table->id) other = catalog::find(to.tables, table->id);
    if (other && other->schema == table->schema) continue;
    if (other || table->rollup) changed.insert(table->rollup ? table->rollup->view : table->id);
  }
}

}  // namespace

bool is_stored_alike(Type a, Type b) {
  return a.id == b.id && a.layout() == b.layout() && a.scale == b.scale;
}

Schema saved_row_columns(const ViewDef& view) {
  ViewPlan plan = with_spellings(parse_plan(view.plan));
  if (view.source == 0) show_states(plan);
  Schema columns;
  for (const Type type : saved_types(plan))
    columns.push_back({fmt::format("value_{}", columns.size()), type});
  return columns;
}

void check_bindings(const State& state, const ViewDef& view) {
  if (const catalog::Views::Ptr source = state.views.find(view.source)) check_bindings(state, *source);
  check_joins_of_source(state, view);
  check_inputs(state, view);
  check_saved_windows(state, view);
}

void check_column_names(const State& state, const ViewDef& view, const DisownsColumn& disowns) {
  if (view.dimensions.empty()) return;
  if (const catalog::Views::Ptr source = state.views.find(view.source))
    return check_column_names(state, *source, disowns);
  std::set<std::pair<uint32_t, uint32_t>> read;
  const auto note = [&](const expr::Expr& node) {
    if (!is_of_dimension(node)) return;
    const auto [join, column, type] = Attribute::of(node);
    read.emplace(view.dimensions.at(join.dimension), column);
  };
  const ViewPlan plan = parse_plan(view.plan);
  for_each_input(plan, [&](const expr::Expr& value) { expr::for_each_node(value, note); });
  for (const auto& [id, column] : read) {
    const partition::TablePtr dimension = catalog::find(state.tables, id);
    if (!dimension || std::ranges::count(dimension->key, column) > 0) continue;
    // A dimension's columns keep their names, so hardly any text needs binding.
    const std::string& name = dimension->schema.at(column).name;
    if (absl::AsciiStrToLower(view.sql).contains(absl::AsciiStrToLower(name)) ||
        !disowns(state, view, id, column))
      continue;
    throw invalid(view,
                  fmt::format(R"(it reads a column that "{}" does not have, and "{}" has taken its place)",
                              dimension->name, name));
  }
}

std::vector<catalog::Views::Ptr> views_bound_anew(const State& before, const State& after) {
  std::set<uint32_t> changed;
  add_changed_tables(before, after, changed);
  add_changed_tables(after, before, changed);
  std::map<uint32_t, catalog::Views::Ptr> views;
  after.views.for_each_change_since(before.views, [&](const auto& old, const catalog::Views::Ptr& view) {
    if (view && !old) views[view->id] = view;
    if (view && old && old->plan_id() != view->plan_id()) changed.insert(view->id);
  });
  const auto is_changed = [&](uint32_t id) { return changed.contains(id); };
  for (const auto& [name, view] : changed.empty() ? catalog::Views() : after.views) {
    if (is_changed(view->id) || is_changed(view->table) ||
        std::ranges::any_of(view->dimensions, is_changed) ||
        std::ranges::any_of(catalog::views_under(after, *view), is_changed, &ViewDef::id))
      views[view->id] = view;
  }
  const auto all = std::views::values(views);
  return {all.begin(), all.end()};
}

}  // namespace millrace::window
