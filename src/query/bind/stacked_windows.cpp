#include "query/bind/stacked_windows.h"

#include "format/print.h"
#include "window/definition/stacking.h"
#include "window/definition/variants.h"

namespace millrace::query {
namespace {

using window::ViewPlan;
using window::WindowSpec;

bool is_edge(const Expr& output) { return output.is_column() && output.index < ViewPlan::kFirstKey; }

// A record lies in its own window, and so in the windows around that if they are closed on the same side.
void check_time_of_rows(const catalog::ViewDef& source, const ViewPlan& plan, const Hop& hop) {
  const uint32_t time = source.time_column.value();
  if (plan.outputs.at(hop.time.index) != plan.outputs.at(time)) {
    throw Error(sqlstate::kUnsupported, R"(a materialized view over "{}" must go by its event time, "{}")",
                source.name, source.columns[time].name);
  }
  if (hop.spec.is_closed_right == plan.window.is_closed_right) return;
  throw Error(sqlstate::kUnsupported,
              "a materialized view over \"{0}\" must have windows that are closed on the same side as that "
              "one's; define \"{0}\" over TUMBLE(..., '1 second', closed => '{1}'), or read the table",
              source.name, hop.spec.is_closed_right ? "right" : "left");
}

// As in the table: by the time, and then by the rest of the key.
std::vector<Expr> order_of_records(const ViewPlan& plan, uint32_t time) {
  if (time >= plan.outputs.size()) return {};
  std::vector<Expr> order{expr::column(time, expr::kTimestamp)};
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    const std::optional<uint32_t> column = window::output_of_key(plan, key);
    if (column && *column != time) order.push_back(expr::column(*column, plan.keys[key].type));
  }
  return order;
}

}  // namespace

WindowSpec stacked_windows(const catalog::ViewDef& source, const Hop& hop) {
  const ViewPlan plan = window::parse_plan(source.plan);
  if (plan.window.size != plan.window.slide) {
    throw Error(sqlstate::kUnsupported,
                "a materialized view over \"{}\" is not supported, since that one's windows overlap or leave "
                "gaps; stack it on a view with TUMBLE",
                source.name);
  }
  const Expr& time = plan.outputs.at(hop.time.index);
  if (source.is_of_rows() && !is_edge(time)) {
    check_time_of_rows(source, plan, hop);
  } else if (!is_edge(time) || (time.index == ViewPlan::kWindowEnd) != hop.spec.is_closed_right) {
    // Those are the two ways in which a query puts a row into the windows around its own.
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
  if (source.time_column) return {expr::column(*source.time_column, expr::kTimestamp), std::move(windows)};
  const std::vector<Expr> outputs = window::parse_plan(source.plan).outputs;
  const auto edge = std::ranges::find_if(outputs, is_edge);
  invariant(edge != outputs.end(), "a stacked view's source shows its windows");
  windows.is_closed_right = edge->index == ViewPlan::kWindowEnd;
  return {expr::column(edge - outputs.begin(), expr::kTimestamp), std::move(windows)};
}

std::vector<Expr> order_of_rows(const catalog::ViewDef& view) {
  ViewPlan plan = window::parse_plan(view.plan);
  plan.outputs.resize(view.columns.size());  // A plain view knows only those that it had.
  if (view.time_column) return order_of_records(plan, *view.time_column);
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
