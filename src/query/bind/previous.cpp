#include "query/bind/previous.h"

#include "expr/rewrite.h"
#include "query/bind/as_of.h"
#include "query/parse/errors.h"
#include "query/plan/previous.h"

namespace millrace::query {
namespace {

const partition::TableDef& table_of(const Relation& records) {
  return *std::get<TableScan>(records.plan.source).table;
}

// The primary key, less the time.
std::vector<Expr> series_of(const Relation& records) {
  const partition::TableDef& table = table_of(records);
  std::vector<Expr> series;
  for (const uint32_t column : table.key) {
    if (column != table.event_time) series.push_back(records.plan.column(column));
  }
  return series;
}

// Whether `plan` starts from the very records that `right` chooses among.
bool has_same_records(const Plan& plan, const Relation& right) {
  const auto* scan = std::get_if<TableScan>(&plan.source);
  const size_t filters = right.previous->hiding_ops;
  const auto is_same_filter = [](const Op& one, const Op& other) {
    return std::holds_alternative<Filter>(one) && std::holds_alternative<Filter>(other) &&
           std::get<Filter>(one).condition == std::get<Filter>(other).condition;
  };
  return scan != nullptr && !scan->aside && scan->table->id == table_of(right).id &&
         plan.source_columns.size() == right.plan.width() && plan.ops.size() >= filters &&
         std::ranges::equal(std::span(plan.ops).first(filters), std::span(right.plan.ops).first(filters),
                            is_same_filter);
}

}  // namespace

Relation records_before(Relation table, std::string_view name, const Expr& time, Duration within) {
  Plan& plan = table.plan;
  const auto* scan = std::get_if<TableScan>(&plan.source);
  if (scan == nullptr || scan->aside || plan.ops.size() != table.scope.policy_ops)
    throw Error(code::kWrongObjectType, "PREVIOUS needs a stream table, and \"{}\" is not one", name);
  if (scan->table->valid_from) {
    throw Error(code::kWrongObjectType,
                "PREVIOUS needs a stream table, and \"{0}\" is a dimension; join it with AS_OF({0}, <time>)",
                name);
  }
  const std::vector<Expr> series = series_of(table);
  // Keys such as 1.0 and 1.00 are equal there, and yet name different records.
  refuse_if(std::ranges::count(series, expr::kJsonb, &Expr::type) > 0,
            "PREVIOUS on a table with jsonb in its primary key");
  table.previous = {time, within, plan.ops.size()};

  const Expr own_time = plan.column(scan->table->event_time);
  const Expr earliest =
      expr::call("-", {time, expr::constant(expr::kInterval, Interval{within.count(), 0, 0})});
  plan.add(
      Filter{expr::conjunction({expr::call("<", {own_time, time}), expr::call(">=", {own_time, earliest})})});
  Sort latest{.distinct_keys = static_cast<uint32_t>(series.size())};
  for (const Expr& column : series) latest.keys.push_back({column});
  latest.keys.push_back({own_time, true});
  plan.add(std::move(latest));
  if (series.empty()) plan.add(Limit{.count = expr::constant(expr::kBigint, int64_t{1})});
  table.scope.record_order.clear();
  return table;
}

bool join_to_previous(Level& level, Plan& plan, const Relation& right, const Join& join,
                      const Expr& condition, bool keeps_numbers) {
  if ((join.kind != Join::Kind::kInner && join.kind != Join::Kind::kLeft) || !has_same_records(plan, right))
    return false;
  Expr time = right.previous->time;
  for (const auto& [parameter, value] : join.correlations) time = substitute(time, parameter, value);
  const uint32_t event_time = table_of(right).event_time;
  if (scanned_column(plan, time) != event_time) return false;

  const std::vector<Expr> series = series_of(right);
  const std::optional<KeyedCondition> keyed = take_keys(level, plan.width(), series, condition);
  if (!keyed || !std::ranges::equal(keyed->keys, series, [&](const Expr& given, const Expr& own) {
        return scanned_column(plan, given) == own.index;
      }))
    return false;
  join_one_row(level, plan, *keyed, time, join.kind, event_time, keeps_numbers,
               [&] { add_previous(plan, right.previous->within, right.previous->hiding_ops); });
  return true;
}

void correlate_keys(Binder& binder, Relation& right, Join& join, uint32_t width, const Expr& condition) {
  if (join.correlations.empty()) return;
  const std::vector<Expr> series = series_of(right);
  std::vector<Expr> equalities;
  for (const Expr& term : expr::conjuncts(condition)) {
    const auto sides = as_join_key(term, width);
    if (!sides || expr::can_fail(term) || !sides->second.is_column()) continue;
    const Expr own = shift_columns(sides->second, -int64_t{width});
    if (std::ranges::count(series, own) == 0) continue;
    const Expr parameter = expr::parameter(binder.next_internal_parameter++, own.type);
    join.correlations.push_back({parameter.index, sides->first});
    equalities.push_back(expr::call("=", {own, parameter}));
  }
  if (!equalities.empty()) right.plan.add(Filter{expr::conjunction(std::move(equalities))});
}

}  // namespace millrace::query
