#include "window/definition/view.h"

#include <xxhash.h>

#include <numeric>

#include "expr/accumulator.h"
#include "expr/key_words.h"
#include "expr/rewrite.h"
#include "format/zone.h"
#include "window/definition/attribute.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr Duration kShortWindowMax = 15min;
constexpr size_t kSharedCallsMax = 64;

// Among equal values the maximum is the spelling that GROUP BY chooses.
expr::State spelling_of(const Expr& key) { return {expr::State::Kind::kMax, {key}}; }

// Numbers of one scale are spelt alike if they are equal.
bool has_one_spelling(const Expr& value) {
  if (!expr::is_spelled(value.type) || value.is_constant()) return true;
  if (value.type != expr::kNumeric) return false;
  if (value.is_call("floor") || value.is_call("ceil")) return true;
  if (value.is_call("round") || value.is_call("trunc"))
    return value.args.size() == 1 || value.args[1].is_constant();
  return (value.is_call("+") || value.is_call("-") || value.is_call("*")) &&
         std::ranges::all_of(value.args, has_one_spelling);
}

bool can_fail(const ViewPlan& plan) {
  bool can_fail = false;
  for_each_input(plan, [&](const Expr& input) { can_fail |= expr::can_fail(input); });
  return can_fail;
}

// A call that cannot fail takes about as long as reading its arguments, so only many add up to much.
bool is_elaborate(const ViewPlan& plan) {
  size_t calls = 0;
  for_each_input(plan, [&](const Expr& input) {
    for_each_outer_node(input, [&](const Expr& node) {
      if (node.kind == Expr::Kind::kCall && !is_attribute(node)) ++calls;
    });
  });
  return calls > kSharedCallsMax;
}

// A group for each of the table's entities: there are probably very many.
bool groups_by_identity(const ViewPlan& plan, const partition::TableDef& table) {
  std::set<uint32_t> columns;
  for (const Expr& key : plan.keys) {
    for_each_outer_node(key, [&](const Expr& node) {
      if (node.is_column()) columns.insert(node.index);
    });
  }
  return std::ranges::all_of(table.key, [&](uint32_t column) {
    return column == table.event_time ? table.key.size() > 1 || columns.contains(column)
                                      : columns.contains(column);
  });
}

// If a view wants only each group's maximum, and only if that is above a threshold, then the records below
// the threshold do not matter. Likewise for a minimum. Alarms then keep only the few groups that trip them.
std::optional<Expr> term_implied_by_having(const ViewPlan& plan) {
  using enum expr::Bound::Relation;
  if (!plan.having || plan.states.size() != 1 || can_fail(plan) || expr::can_fail(*plan.having)) return {};
  const expr::State& state = plan.states[0];
  for (const Expr& term : expr::conjuncts(*plan.having)) {
    const std::optional<expr::Bound> bound = expr::as_bound(term);
    if (!bound || bound->column != ViewPlan::kFirstKey + plan.keys.size() || bound->relation == kEqual)
      continue;
    const bool is_floor = bound->relation == kGreater || bound->relation == kGreaterOrEqual;
    if (state.kind != (is_floor ? expr::State::Kind::kMax : expr::State::Kind::kMin)) continue;
    if (state.type() != state.inputs[0].type) continue;
    return expr::rewrite(term, [&](const Expr& node) {
      return node.is_column() ? std::optional(state.inputs[0]) : std::nullopt;
    });
  }
  return {};
}

FamilyId family_of(const View& view, const partition::TableDef& table) {
  const ViewPlan& plan = view.plan;
  const bool is_fragile = can_fail(plan) || is_elaborate(plan);

  Buffer traits;
  encode(traits, table.id);
  if (view.def->is_of_rows()) encode(traits, true);
  encode(traits, std::set(plan.keys.begin(), plan.keys.end()));
  // Fine panes would multiply the cells of views that don't need them, and most of all those of long windows.
  const int64_t grain = plan.window.grain().count();
  const bool is_coarse = plan.window.size > kShortWindowMax && grain > kLivePaneMax.count();
  encode(traits, is_coarse ? grain : std::gcd(grain, kLivePaneMax.count()));
  encode(traits, plan.window.size > 4 * kShortWindowMax);
  if (plan.window.is_closed_right) encode(traits, plan.window.lag());
  // A leader that has heard of any one view of a set must trace the changes that matter to all of them.
  for (size_t place = 0; const partition::JoinSides sides : view.def->join_sides)
    encode(traits, std::pair(view.def->dimensions.at(place++), sides));
  if (view.def->reach > 0us) encode(traits, std::pair(view.def->reach, true));
  // A record's error, or a long computation, must reach exactly the views that would meet it alone.
  std::set<expr::State> costly;
  for (const expr::State& state : plan.states) {
    if (is_fragile || !is_light(state)) costly.insert(state);
  }
  encode(traits, costly);
  // Each class would repeat a huge grouping, and one view's size would become another's trouble.
  if (is_fragile || (groups_by_identity(plan, table) && !term_implied_by_having(plan)))
    encode(traits, view.terms);
  // One sum, or one window that does not slide, would keep a huge set's panes from being thinned.
  if (groups_by_identity(plan, table))
    encode(traits, plan.window.size > plan.window.slide &&
                       std::ranges::all_of(plan.states, &expr::State::picks_a_row));
  if (!view.has_panes()) encode(traits, view.id());
  return FamilyId{XXH3_64bits(traits.data(), traits.size())};
}

std::vector<uint32_t> columns_of(std::span<const Expr> exprs) {
  std::set<uint32_t> columns;
  for (const Expr& expr : exprs) expr::add_columns_used(expr, columns);
  return {columns.begin(), columns.end()};
}

}  // namespace

View::View(std::shared_ptr<const catalog::ViewDef> def_in, ViewPlan plan_in, const partition::TableDef& table)
    : def(std::move(def_in)),
      plan(std::move(plan_in)),
      windows(plan.window),
      outputs(plan.outputs),
      output_columns(columns_of(plan.outputs)),
      json(def->columns, plan) {
  for_each_input(plan, [&](const Expr& input) {
    const std::set<uint32_t> used = expr::columns_used(input);
    depends_on_window |= !used.empty() && *used.rbegin() >= plan.table_columns;
  });
  if (plan.filter) {
    terms = expr::can_fail(*plan.filter) ? std::vector{*plan.filter} : expr::conjuncts(*plan.filter);
  }
  if (std::optional<Expr> implied = term_implied_by_having(plan)) terms.push_back(std::move(*implied));
  if (plan.having) {
    having.emplace(*plan.having);
    having_columns = columns_of({&*plan.having, 1});
  }
  if (plan.top) ranking.emplace(plan);
  family = family_of(*this, table);
  zone_digests = zone_digests_of(plan);
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    const auto state = std::ranges::find(plan.states, spelling_of(plan.keys[key]));
    if (expr::is_spelled(plan.keys[key].type) && state != plan.states.end())
      spellings[key] = state - plan.states.begin();
  }
}

Duration View::restate_within() const {
  constexpr int kDefaultSlides = 360;
  return plan.restate_within.value_or(def->is_of_rows() ? 24h : kDefaultSlides * plan.window.slide);
}

Duration View::revise_every() const {
  return plan.revise_every.value_or(std::clamp<Duration>(plan.window.slide, 1s, 10s));
}

ViewPlan with_spellings(ViewPlan plan) {
  const uint32_t rank = plan.rank_column();
  for (const Expr& key : plan.keys) {
    if (!has_one_spelling(key) && std::ranges::count(plan.states, spelling_of(key)) == 0)
      plan.states.push_back(spelling_of(key));
  }
  if (!plan.top || rank == plan.rank_column()) return plan;
  for_each_result(plan, [&](Expr& value) {
    value = expr::remap_columns(value,
                                [&](uint32_t index) { return index == rank ? plan.rank_column() : index; });
  });
  return plan;
}

SharedView compile(std::shared_ptr<const catalog::ViewDef> def, const partition::TableDef& table) {
  ViewPlan plan = parse_plan(def->plan);
  check(plan);
  for_each_input(plan, [&](Expr& input) { name_dimensions(input, def->dimensions); });
  // Leaders and mergers compile these for their pane sets, where a failure would not be this view's alone.
  for_each_input(plan, [](const Expr& input) { std::ignore = expr::Evaluator(input); });
  for (const expr::State& state : plan.states) std::ignore = expr::Accumulator(state);
  return std::make_shared<View>(std::move(def), with_spellings(std::move(plan)), table);
}

ViewPlan with_bounds(ViewPlan plan, const Expr& start, const Expr& end) {
  for_each_input(plan, [&](Expr& input) {
    input = expr::rewrite(input, [&](const Expr& node) -> std::optional<Expr> {
      if (!node.is_column() || node.index < plan.table_columns) return {};
      return node.index == plan.table_columns ? start : end;
    });
  });
  return plan;
}

SharedView for_one_window(const View& view, TimeRange window, const partition::TableDef& table) {
  const auto constant = [](Timestamp time) { return expr::constant(expr::kTimestamp, micros(time)); };
  const TimeRange shown = view.plan.window.shown(window);
  return std::make_shared<View>(view.def, with_bounds(view.plan, constant(shown.begin), constant(shown.end)),
                                table);
}

bool can_change(const expr::Expr& value, const partition::TableDef& table) {
  const auto is_fixed = [&](uint32_t column) { return std::ranges::count(table.key, column) > 0; };
  return has_attributes(value) || !std::ranges::all_of(expr::columns_used(value), is_fixed);
}

}  // namespace millrace::window
