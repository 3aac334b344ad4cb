#include "query/plan/previous.h"

#include <ranges>

#include "expr/rewrite.h"

namespace millrace::query {
namespace {

// Whether each row that it gives is made from one row of its input, whatever the others are.
bool keeps_records(const Op& op) {
  if (const auto* join = std::get_if<Join>(&op)) return !join->keeps_unmatched_right();
  return std::holds_alternative<Filter>(op) || std::holds_alternative<Project>(op) ||
         std::holds_alternative<Hop>(op) || std::holds_alternative<Lookup>(op) ||
         std::holds_alternative<Unnest>(op) || reach_of(op);
}

Window window_over(const Plan& records, Duration within) {
  const partition::TableDef& table = *std::get<TableScan>(records.source).table;
  Window window{.order = {{records.column(table.event_time)}}};
  for (const uint32_t column : table.key) {
    if (column != table.event_time) window.partition.push_back(records.column(column));
  }
  for (const Expr& column : records.columns()) {
    window.calls.push_back(
        {std::string(kPreviousCall), column.type, {column, expr::constant(expr::kBigint, within.count())}});
  }
  return window;
}

}  // namespace

std::optional<Duration> reach_of(const Op& op) {
  const auto* window = std::get_if<Window>(&op);
  if (window == nullptr || window->calls.empty() || window->calls.front().name != kPreviousCall) return {};
  return Duration(window->calls.front().args[1].as<int64_t>());
}

std::optional<uint32_t> scanned_column(const Plan& plan, const Expr& value) {
  if (!value.is_column() || !std::ranges::all_of(plan.ops, keeps_records)) return std::nullopt;
  uint32_t column = value.index;
  for (const Op& op : std::views::reverse(plan.ops)) {
    const auto* project = std::get_if<Project>(&op);
    if (project == nullptr) continue;
    // The other operators only add columns at the end.
    if (column >= project->values.size() || !project->values[column].is_column()) return std::nullopt;
    column = project->values[column].index;
  }
  return column < plan.source_columns.size() ? std::optional(column) : std::nullopt;
}

void add_previous(Plan& plan, Duration within, size_t hiding_ops) {
  std::vector<Op> ops = std::exchange(plan.ops, {});
  plan.types = types_of(plan.source_columns);
  for (Op& op : std::span(ops).first(hiding_ops)) plan.add(std::move(op));
  const uint32_t count = plan.width();
  uint32_t first = count;  // Where the added columns are, on their way through the other operators.
  plan.add(window_over(plan, within));
  for (Op& op : std::span(ops).subspan(hiding_ops)) {
    for_each_expr(op, [&](Expr& value) {
      value =
          expr::remap_columns(value, [&](uint32_t index) { return index < first ? index : index + count; });
    });
    if (auto* project = std::get_if<Project>(&op)) {
      const uint32_t from = std::exchange(first, project->values.size());
      for (uint32_t i = 0; i < count; ++i) project->values.push_back(plan.column(from + i));
    }
    plan.add(std::move(op));
  }
  if (first + count == plan.width()) return;
  Project last{plan.columns()};
  std::ranges::rotate(std::span(last.values).subspan(first),
                      std::span(last.values).subspan(first).begin() + count);
  plan.add(std::move(last));
}

std::optional<Expr> implied_before_previous(const Op& op, const Expr& term) {
  using Relation = expr::Bound::Relation;
  const std::optional<Duration> reach = reach_of(op);
  const std::optional<expr::Bound> bound = reach ? expr::as_bound(term) : std::nullopt;
  if (!bound || bound->values.empty()) return std::nullopt;
  const Expr& time = std::get<Window>(op).order.front().value;
  if (!time.is_column() || bound->column != time.index) return std::nullopt;
  const auto [low, high] = std::ranges::minmax(bound->values, {}, &Expr::as<int64_t>);
  std::vector<Expr> implied;
  if (bound->relation != Relation::kLess && bound->relation != Relation::kLessOrEqual &&
      timestamp(low.as<int64_t>()) > kBeginningOfTime + *reach)
    implied.push_back(
        expr::call(">=", {time, expr::constant(expr::kTimestamp, low.as<int64_t>() - reach->count())}));
  if (bound->relation != Relation::kGreater && bound->relation != Relation::kGreaterOrEqual)
    implied.push_back(expr::call("<=", {time, high}));
  return expr::conjunction(std::move(implied));
}

}  // namespace millrace::query
