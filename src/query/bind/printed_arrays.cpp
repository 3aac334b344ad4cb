#include "query/bind/printed_arrays.h"

#include <ranges>

#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "query/parse/errors.h"
#include "query/plan/origins.h"
#include "window/definition/plan.h"

namespace millrace::query {
namespace {

bool makes_array(const Expr& value) {
  bool found = false;
  expr::for_each_node(value, [&](const Expr& node) { found |= node.is_call("array of"); });
  return found;
}

// The places of the columns that hold such a text.
std::set<uint32_t> arrays_of(const catalog::State& state, const catalog::ViewDef& view) {
  if (std::ranges::count(view.columns, expr::kText, &Field::type) == 0) return {};
  const catalog::Views::Ptr source = state.views.find(view.source);
  const std::set<uint32_t> of_source = source ? arrays_of(state, *source) : std::set<uint32_t>();
  const auto shows_any = [](const Expr& value, const std::set<uint32_t>& columns) {
    return value.type == expr::kText && std::ranges::any_of(expr::columns_used(value), [&](uint32_t column) {
             return columns.contains(column);
           });
  };
  const window::ViewPlan plan = window::parse_plan(view.plan);
  std::set<uint32_t> keys;
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    if (shows_any(plan.keys[key], of_source)) keys.insert(window::ViewPlan::kFirstKey + key);
  }
  std::set<uint32_t> arrays;
  for (uint32_t column = 0; column < view.columns.size(); ++column) {
    if (makes_array(plan.outputs[column]) || shows_any(plan.outputs[column], keys)) arrays.insert(column);
  }
  return arrays;
}

// Has the plan make those columns itself, so that they can be traced as any other. It cannot run then.
void mark_arrays(Plan& plan, const std::set<uint32_t>& arrays) {
  Project marked{Plan(plan.source, plan.source_columns).columns()};
  for (const uint32_t column : arrays) marked.values[column] = expr::make_call("array of", expr::kText, {});
  plan.ops.emplace(plan.ops.begin(), std::move(marked));
}

// The texts that the operator would treat otherwise if they were arrays.
std::vector<Expr> texts_at_risk(Op& op) {
  std::vector<Expr> texts;
  const auto note = [&](const Expr& value) {
    if (value.type == expr::kText) texts.push_back(value);
  };
  const auto note_states = [&](std::span<const expr::State> states) {
    for (const expr::State& state : states) {
      if (state.kind != expr::State::Kind::kCount) std::ranges::for_each(state.inputs, note);
    }
  };
  if (const auto* sort = std::get_if<Sort>(&op)) {
    std::ranges::for_each(sort->keys, note, &Order::value);
  } else if (const auto* aggregate = std::get_if<Aggregate>(&op)) {
    note_states(aggregate->states);
  } else if (const auto* window = std::get_if<Window>(&op)) {
    std::ranges::for_each(window->order, note, &Order::value);
    std::ranges::for_each(window->calls, note_states, &WindowCall::states);
  }
  for_each_expr(op, [&](const Expr& value) {
    expr::for_each_node(value, [&](const Expr& node) {
      for (const std::string_view name : {"<", "<=", ">", ">=", "least", "greatest", "json string"}) {
        if (node.is_call(name)) std::ranges::for_each(node.args, note);
      }
    });
  });
  return texts;
}

void check_operators(Plan& plan) {
  for (size_t place = 0; place < plan.ops.size(); ++place) {
    std::vector<Expr> texts = texts_at_risk(plan.ops[place]);
    if (texts.empty()) continue;
    Plan input(plan.source, plan.source_columns);
    input.scalars = plan.scalars;
    for (const Op& earlier : std::span(plan.ops).first(place)) input.add(earlier);
    if (const auto* join = std::get_if<Join>(&plan.ops[place]))
      input.add(Join{.right = join->right, .right_types = join->right_types});
    input.add(Project{std::move(texts)});
    const auto all = std::views::iota(0U, input.width());
    for_each_origin(input, {all.begin(), all.end()}, [](const Expr& origin) {
      refuse_if(makes_array(origin),
                "sorting or aggregating an array of percentiles, or putting it into jsonb,");
    });
  }
}

}  // namespace

void check_printed_arrays(Plan& plan, const catalog::State& state) {
  const auto stored_arrays = [&](const Plan& each) {
    const auto* scan = std::get_if<ViewScan>(&each.source);
    return scan ? arrays_of(state, *scan->view) : std::set<uint32_t>();
  };
  bool has_array = false;
  for_each_source(plan, [&](Plan& each) {
    has_array |= !stored_arrays(each).empty();
    for (Op& op : each.ops) for_each_expr(op, [&](const Expr& value) { has_array |= makes_array(value); });
  });
  if (!has_array) return;
  Plan marked = plan;
  for_each_source(marked, [&](Plan& each) { mark_arrays(each, stored_arrays(each)); });
  for_each_source(marked, check_operators);
}

}  // namespace millrace::query
