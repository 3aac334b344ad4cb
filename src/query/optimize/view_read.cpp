#include "query/optimize/view_read.h"

#include "expr/rewrite.h"
#include "query/plan/scan_bounds.h"
#include "window/definition/end_set.h"
#include "window/definition/plan.h"

namespace millrace::query {
namespace {

using window::ViewPlan;

bool is_edge(const Expr& output) { return output.is_column() && output.index < ViewPlan::kFirstKey; }

TimeRange ends_allowed(const ViewPlan& view, std::optional<uint32_t> time_column, std::vector<Expr> terms) {
  const window::Windows windows(view.window);
  TimeRange ends;
  if (time_column) {
    const TimeRange times = take_time_range(terms, *time_column);
    if (window::kUsableTime.contains(times.begin)) ends.begin = times.begin + 1us;
    if (window::kUsableTime.contains(times.end))
      ends.end = windows.first_ending_after(times.end - 1us).end + 1us;
  }
  for (uint32_t i = 0; i < view.outputs.size(); ++i) {
    if (!is_edge(view.outputs[i])) continue;
    TimeRange range = take_time_range(terms, i);
    if (range.begin > kBeginningOfTime) range.begin += view.window.lag();
    if (range.end < kEndOfTime) range.end += view.window.lag();
    if (view.outputs[i].index == ViewPlan::kWindowStart) {
      if (range.begin > kBeginningOfTime) range.begin = windows.first_starting_from(range.begin).end;
      if (range.end < kEndOfTime) range.end = windows.first_starting_from(range.end).end;
    }
    ends = {std::max(ends.begin, range.begin), std::min(ends.end, range.end)};
  }
  return {ends.begin, std::max(ends.begin, ends.end)};
}

// For an aggregate that is just the least or greatest of a value, the order that brings that value first.
std::optional<Order> deciding_order(const Aggregate& aggregate) {
  if (!aggregate.keys.empty() || aggregate.states.size() != 1) return std::nullopt;
  const expr::State& state = aggregate.states.front();
  const bool greatest = state.kind == expr::State::Kind::kMax;
  if (state.filter || (!greatest && state.kind != expr::State::Kind::kMin)) return std::nullopt;
  return Order{state.inputs.front(), greatest};
}

// Makes the plan stop early if it wants windows by their time. Returns whether it wants the latest.
bool stop_early(Plan& plan, const ViewPlan& view, std::optional<uint32_t> time_column) {
  std::set<uint32_t> edges;
  const auto find_edges = [&](std::span<const Expr> values, const auto& test) {
    std::set<uint32_t> found;
    for (uint32_t i = 0; i < values.size(); ++i) {
      if (test(values[i])) found.insert(i);
    }
    edges = std::move(found);
  };
  const auto is_edge_here = [&](const Expr& value) {
    return value.is_column() && edges.contains(value.index);
  };

  find_edges(view.outputs, is_edge);
  if (time_column) edges.insert(*time_column);
  for (auto op = plan.ops.begin(); op != plan.ops.end(); ++op) {
    if (const auto* project = std::get_if<Project>(&*op)) {
      find_edges(project->values, is_edge_here);
    } else if (auto* sort = std::get_if<Sort>(&*op)) {
      sort->batches_in_order =
          sort->limit && sort->distinct_keys == 0 && is_edge_here(sort->keys.front().value);
      return sort->batches_in_order && sort->keys.front().descending;
    } else if (const auto* aggregate = std::get_if<Aggregate>(&*op)) {
      const std::optional<Order> order = deciding_order(*aggregate);
      // A window's records are not in the order of their times.
      if (!order || time_column || !is_edge_here(order->value)) return false;
      plan.ops.emplace(op, Limit{.count = expr::constant(expr::kBigint, int64_t{1})});
      return order->descending;
    } else if (!std::holds_alternative<Filter>(*op)) {
      return false;
    }
  }
  return false;
}

}  // namespace

window::ReadRequest plan_view_read(Plan& plan) {
  window::ReadRequest request{.view = std::get<ViewScan>(plan.source).view};
  ViewPlan view = window::parse_plan(request.view->plan);
  view.outputs.resize(request.view->columns.size());  // A plain view knows only those that it had.
  std::optional<uint32_t> time_column = request.view->time_column;
  if (time_column >= view.outputs.size()) time_column.reset();
  if (const auto* filter = plan.ops.empty() ? nullptr : std::get_if<Filter>(&plan.ops.front())) {
    const std::vector<Expr> terms = expr::conjuncts(filter->condition);
    request.ends = ends_allowed(view, time_column, terms);
    request.terms = terms;
    const Expr is_final =
        expr::call("=", {expr::column(view.outputs.size(), expr::kText), expr::text("final")});
    request.finals_only = std::ranges::find(terms, is_final) != terms.end();
  }
  request.descending = stop_early(plan, view, time_column);
  // A sort that stops early counts on having seen the whole of a window.
  request.in_parts = std::ranges::none_of(plan.ops, [](const Op& op) {
    const auto* sort = std::get_if<Sort>(&op);
    return sort && sort->batches_in_order;
  });
  return request;
}

}  // namespace millrace::query
