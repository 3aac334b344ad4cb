#include "query/bind/stacked_windows.h"

#include "format/print.h"
#include "window/definition/stacking.h"

namespace millrace::query {
namespace {

using window::ViewPlan;
using window::WindowSpec;

bool is_edge(const Expr& output) { return output.is_column() && output.index < ViewPlan::kFirstKey; }

}  // namespace

WindowSpec stacked_windows(const catalog::ViewDef& source, const Hop& hop) {
  const ViewPlan plan = window::parse_plan(source.plan);
  if (plan.window.size != plan.window.slide) {
    throw Error(sqlstate::kUnsupported,
                "a materialized view over \"{}\" is not supported, since that one's windows overlap or leave "
                "gaps; stack it on a view with TUMBLE",
                source.name);
  }
  // These are the two ways in which a query puts a row into the windows around its own.
  const Expr& time = plan.outputs.at(hop.time.index);
  if (!is_edge(time) || (time.index == ViewPlan::kWindowEnd) != hop.spec.is_closed_right) {
    throw Error(sqlstate::kUnsupported,
                "a materialized view over \"{}\" must go by that one's window_start without closed, which it "
                "inherits, or by its window_end with closed => 'right'",
                source.name);
  }
  WindowSpec spec = hop.spec;
  spec.is_closed_right = plan.window.is_closed_right;
  check_whole_windows(source, spec);
  return spec;
}

void check_whole_windows(const catalog::ViewDef& source, const WindowSpec& windows, Timestamp from) {
  const WindowSpec inner = window::window_of(source.plan);
  if (const auto cut = window::find_cut_window(window::Windows(inner), window::Windows(windows), from)) {
    const TimeRange shown = inner.shown(*cut);
    throw Error(
        sqlstate::kInvalidParameter,
        "each window of \"{}\" must lie inside whole windows of the new view, but the one from {} to {} "
        "would be cut; use multiples of its size, and its zone and offset",
        source.name, format::to_rfc3339(micros(shown.begin)), format::to_rfc3339(micros(shown.end)));
  }
}

Hop hop_over(const catalog::ViewDef& source, WindowSpec windows) {
  const std::vector<Expr> outputs = window::parse_plan(source.plan).outputs;
  const auto edge = std::ranges::find_if(outputs, is_edge);
  invariant(edge != outputs.end(), "a stacked view's source shows its windows");
  windows.is_closed_right = edge->index == ViewPlan::kWindowEnd;
  return {expr::column(edge - outputs.begin(), expr::kTimestamp), std::move(windows)};
}

std::vector<Expr> order_of_rows(const catalog::ViewDef& view) {
  ViewPlan plan = window::parse_plan(view.plan);
  plan.outputs.resize(view.columns.size());  // A plain view knows only those that it had.
  const auto edge = std::ranges::find_if(plan.outputs, is_edge);
  if (edge == plan.outputs.end()) return {};
  std::vector<Expr> order{expr::column(edge - plan.outputs.begin(), expr::kTimestamp)};
  const bool keys_decide = window::shows_groups(plan);
  for (uint32_t index = 0; index < plan.outputs.size(); ++index) {
    const Expr& output = plan.outputs[index];
    const bool is_key = output.is_column() && output.index < ViewPlan::kFirstKey + plan.keys.size();
    if (!is_edge(output) && (is_key || !keys_decide)) order.push_back(expr::column(index, output.type));
  }
  return order;
}

}  // namespace millrace::query
