#include "window/definition/stacking.h"

#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "expr/key_words.h"
#include "expr/rewrite.h"
#include "window/definition/attribute.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr Duration kClockPatience = 2s;

// `value` is over the plan's outputs. Nothing if it depends on more than their group's keys.
std::optional<Expr> on_input(const Expr& value, const ViewPlan& plan) {
  const Expr on_groups = expr::rewrite(value, [&](const Expr& node) {
    return node.is_column() ? std::optional(plan.outputs.at(node.index)) : std::nullopt;
  });
  const auto is_key = [&](uint32_t column) {
    return column >= ViewPlan::kFirstKey && column < ViewPlan::kFirstKey + plan.keys.size();
  };
  if (!std::ranges::all_of(expr::columns_used(on_groups), is_key) ||
      (!on_groups.is_column() && expr::tells_equals_apart(on_groups)))
    return std::nullopt;
  return expr::rewrite(on_groups, [&](const Expr& node) {
    return node.is_column() ? std::optional(plan.keys[node.index - ViewPlan::kFirstKey]) : std::nullopt;
  });
}

std::optional<Expr> unless_it_uses_bounds(std::optional<Expr> input, const ViewPlan& plan) {
  if (!input) return input;
  const std::set<uint32_t> used = expr::columns_used(*input);
  return used.empty() || *used.rbegin() < plan.table_columns ? input : std::nullopt;
}

// Whether `value` is a joined row's key column that is matched with `key`. It is equal, but may be spelt
// otherwise.
bool is_joined_on(const catalog::State& state, const Expr& value, const Expr& key) {
  if (!is_attribute(value)) return false;
  const Attribute attribute = Attribute::of(value);
  if (is_of_previous(value)) return attribute.column == key.index;
  const partition::TablePtr dimension = catalog::find(state.tables, attribute.join.dimension);
  if (!dimension || attribute.type != key.type) return false;
  const auto place = static_cast<size_t>(std::ranges::find(dimension->hash_key, attribute.column) -
                                         dimension->hash_key.begin());
  return place < attribute.join.keys.size() && attribute.join.keys[place] == key;
}

}  // namespace

std::optional<TimeRange> find_cut_window(const Windows& inner, const Windows& outer, Timestamp from) {
  using std::chrono::January;
  constexpr int kFirstEdges = 1024;
  constexpr Timestamp kFirstZones = std::chrono::sys_days(std::chrono::year(1840) / January / 1);
  constexpr Timestamp kFrom = std::chrono::sys_days(std::chrono::year(2024) / January / 1);
  constexpr Timestamp kUntil = std::chrono::sys_days(std::chrono::year(2040) / January / 1);
  // Even edges show a misfit at once. Others do as zones change their offsets, or months their lengths.
  Timestamp edge = std::clamp(from, kFirstZones, kFrom);
  for (int edges = 0; edge < kUntil || edges < 4; ++edges) {
    edge = outer.between_edges(edges < kFirstEdges ? edge : edge + 23h).end;
    const TimeRange window = inner.last_starting_by(edge);
    if (window.begin != edge) return window;
  }
  return std::nullopt;
}

SharedView source_of(const Context& context, const View& view) {
  const catalog::Views::Ptr source = context.catalog.state()->views.find(view.def->source);
  if (!source)
    throw Error(sqlstate::kUndefinedTable, "the source of view \"{}\" has been dropped", view.def->name);
  return context.views.compiled(source);
}

Timestamp saved_from(const Windows& windows, const partition::RollupMark& rollup, Timestamp cutoff) {
  return std::max(rollup.from,
                  cutoff > kUsableTime.begin ? windows.first_ending_after(cutoff - 1us).begin : cutoff);
}

Timestamp input_cutoff(const Context& context, const View& view, const partition::ClockState& marks) {
  if (!view.is_stacked()) return view.def->whole_from(marks.cutoff);
  const SharedView source = source_of(context, view);
  const Timestamp computed_from = input_cutoff(context, *source, marks);
  const partition::RollupMark* rollup = marks.rollups.of_view(source->def->plan_id());
  if (rollup == nullptr) return computed_from;
  const Timestamp cutoff = context.partitions.clock(rollup->saved_in)->reading().marks.cutoff;
  return std::min(computed_from, saved_from(source->windows, *rollup, cutoff));
}

Task<> hear_input_cutoff(const Context& context, const View& view, const partition::ClockState& marks) {
  const Instant deadline = context.runtime.now() + kClockPatience;
  for (const catalog::Views::Ptr& source : catalog::views_under(*context.catalog.state(), *view.def)) {
    const partition::RollupMark* rollup = marks.rollups.of_view(source->plan_id());
    if (rollup == nullptr) continue;
    const std::shared_ptr<partition::ClockFollower> clock = context.partitions.clock(rollup->saved_in);
    while (clock->reading().version == 0) {
      if (co_await clock->changed().wait_until(deadline)) continue;
      throw Error(sqlstate::kUnavailable, "the saved windows of view \"{}\" cannot be reached", source->name);
    }
  }
}

std::vector<std::optional<Expr>> keys_on_records(const catalog::State& state, const catalog::ViewDef& view) {
  const ViewPlan own = parse_plan(view.plan);
  std::vector<std::optional<Expr>> keys;
  keys.reserve(own.keys.size());
  for (const Expr& key : own.keys) keys.push_back(unless_it_uses_bounds(key, own));
  for (const catalog::Views::Ptr& source : catalog::views_under(state, view)) {
    const ViewPlan plan = parse_plan(source->plan);
    for (std::optional<Expr>& key : keys) {
      if (key) key = unless_it_uses_bounds(on_input(*key, plan), plan);
    }
  }
  for (std::optional<Expr>& key : keys) {
    if (key) name_dimensions(*key, view.dimensions);
  }
  return keys;
}

bool can_regroup(const Context& context, const View& view) {
  const partition::TablePtr table = context.router.table(view.table());
  // A change takes a top's place from one key, and gives it to another.
  const auto has_top = [](const catalog::Views::Ptr& source) {
    return parse_plan(source->plan).top.has_value();
  };
  if (std::ranges::any_of(catalog::views_under(*context.catalog.state(), *view.def), has_top)) return true;
  return std::ranges::any_of(
      keys_on_records(*context.catalog.state(), *view.def),
      [&](const std::optional<Expr>& key) { return !key || can_change(*key, *table); });
}

std::optional<Rows> places_of_hash_key(const catalog::State& state, const catalog::ViewDef& view) {
  const partition::TablePtr table = catalog::find(state.tables, view.table);
  if (!table) return std::nullopt;
  const std::vector<std::optional<Expr>> keys = keys_on_records(state, view);
  Rows places;
  for (const uint32_t column : table->hash_key) {
    const Expr own = expr::column(column, table->schema[column].type);
    // After a left join, a dimension's key is the record's or NULL.
    const auto key = std::ranges::find_if(keys, [&](const std::optional<Expr>& value) {
      return value == own || (value && is_joined_on(state, *value, own)) ||
             (value && value->is_call("case") && value->args.size() == 3 && value->args[1] == own &&
              value->args[2].is_null());
    });
    if (key == keys.end()) return std::nullopt;
    places.push_back(key - keys.begin());
  }
  return places;
}

SharedView groups_of_records(const Context& context, const View& view) {
  // The groups of a top compete.
  SharedView lowest = source_of(context, view);
  while (!lowest->ranking && lowest->is_stacked()) lowest = source_of(context, *lowest);
  if (lowest->ranking || lowest->depends_on_window || view.plan.keys.empty()) return nullptr;
  ViewPlan plan{.window = view.plan.window,
                .table_columns = lowest->plan.table_columns,
                .filter = lowest->plan.filter,
                .states = {{expr::State::Kind::kCount}}};
  for (std::optional<Expr>& key : keys_on_records(*context.catalog.state(), *view.def)) {
    if (!key) return nullptr;
    plan.keys.push_back(std::move(*key));
  }
  // A pane set hears of a dimension's changes only if it uses that dimension, and likewise of predecessors.
  std::set<std::pair<uint32_t, Duration>> counted;
  for_each_input(lowest->plan, [&](const Expr& input) {
    expr::for_each_node(input, [&](const Expr& node) {
      if (!is_attribute(node)) return;
      if (const DimensionJoin join = Attribute::of(node).join;
          counted.emplace(join.dimension, join.reach).second)
        plan.states.push_back({expr::State::Kind::kCount, {node}});
    });
  });
  return std::make_shared<View>(lowest->def, std::move(plan), *context.router.table(view.table()));
}

}  // namespace millrace::window
