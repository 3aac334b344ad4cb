#include "query/plan/stored_times.h"

#include "expr/evaluator.h"
#include "expr/rewrite.h"
#include "format/readers/local_times.h"
#include "query/plan/origins.h"

namespace millrace::query {
namespace {

bool has_two_readings(const Expr& node) {
  return node.is_call(expr::kLocalTime) || node.is_call(expr::kUseOfZone);
}

bool contains(const Expr& value, std::string_view call) {
  return value.is_call(call) ||
         std::ranges::any_of(value.args, [&](const Expr& arg) { return contains(arg, call); });
}

bool is_undecided(const Expr& value) {
  return contains(value, expr::kLocalTime) || contains(value, expr::kUseOfZone);
}

// Replaces each call for which `choose` names an argument by that argument.
Expr with_chosen(const Expr& value, const std::function<std::optional<size_t>(const Expr&)>& choose) {
  return expr::rewrite(value, [&](const Expr& node) {
    return choose(node).transform([&](size_t arg) { return with_chosen(node.args[arg], choose); });
  });
}

Expr with_reading(const Expr& value, size_t reading) {
  return with_chosen(value, [&](const Expr& node) {
    return has_two_readings(node) ? std::optional(reading) : std::nullopt;
  });
}

Expr without_zone_checks(const Expr& value) {
  return with_chosen(value, [](const Expr& node) {
    return node.is_call(expr::kZoneCheck) ? std::optional<size_t>(0) : std::nullopt;
  });
}

// Local times that are given are placed as they are stored. All else, such as one that a zone has made of an
// instant, has this `reading`.
Expr placed(const Expr& value, size_t reading) {
  return with_chosen(value, [&](const Expr& node) -> std::optional<size_t> {
    if (!has_two_readings(node)) return std::nullopt;
    return contains(node, expr::kUseOfZone) ? reading : 1;
  });
}

// Throws what a constant part is sure to.
void try_constants(const Expr& value) {
  if (value.is_call("case") || value.is_call("coalesce")) return try_constants(value.args.front());
  std::ranges::for_each(value.args, try_constants);
  if (value.kind == Expr::Kind::kCall && std::ranges::all_of(value.args, &Expr::is_constant))
    expr::evaluate_constant(value);
}

// Fails where the two differ.
Expr agreed(const Expr& first, const Expr& second) {
  if (first == second) return first;
  if (first.is_constant() && second.is_constant()) throw expr::zones_disagree();
  const Expr same = expr::call("is not distinct from", {first, second});
  const Expr refusal = expr::failure(first.type, expr::zones_disagree());
  return expr::assign(expr::call("case", {same, second, refusal}), first.type);
}

Expr as_only_used(const Expr& value, const expr::Context& context) {
  if (!context.table_zone) return with_reading(value, 0);
  return expr::rewrite(without_zone_checks(value), [](const Expr& node) -> std::optional<Expr> {
    if (!has_two_readings(node)) return std::nullopt;
    return agreed(with_reading(node, 0), with_reading(node, 1));
  });
}

Expr as_stored(const Expr& value, const expr::Context& context) {
  const Expr with_conditions = expr::rewrite(value, [&](const Expr& node) {
    return node.type == expr::kBoolean ? std::optional(as_only_used(node, context)) : std::nullopt;
  });
  return expr::rewrite(with_conditions, [](const Expr& node) -> std::optional<Expr> {
    if (!has_two_readings(node)) return std::nullopt;
    Expr stored = agreed(placed(node, 0), placed(node, 1));
    try_constants(stored);
    return stored;
  });
}

bool only_lists_values(const Plan& plan) {
  return std::holds_alternative<Values>(plan.source) && plan.scalars.empty() &&
         std::ranges::all_of(plan.ops, [](const Op& op) { return std::holds_alternative<Project>(op); });
}

}  // namespace

void place_series(Series& series, const expr::Context& context) {
  if (!context.table_zone || series.start.type != expr::kTimestamp) return;
  series.zone = *context.table_zone;
  // From a local midnight, steps of a day lead to the next ones.
  if (contains(series.start, expr::kLocalTime)) {
    series.stop = as_stored(series.stop, context);
    return;
  }
  const Expr days = expr::call("date_trunc", {expr::text("day"), series.step});
  const Expr is_fixed = expr::call("=", {days, expr::cast(expr::text("0"), expr::kInterval)});
  series.step =
      expr::call("case", {is_fixed, series.step, expr::failure(expr::kInterval, expr::zones_disagree())});
}

void place_stored_times(Plan& plan, uint32_t event_time, const expr::Context& context) {
  // It picks no rows, so no other statement can disagree with it.
  if (context.table_zone && only_lists_values(plan)) {
    return for_each_expr(plan, [](Expr& value) {
      if (is_undecided(value)) try_constants(value = with_reading(value, 1));
    });
  }
  std::set<uint32_t> times;
  for (uint32_t column = 0; column < plan.width(); ++column) {
    if (plan.types[column] == expr::kTimestamp) times.insert(column);
  }
  for_each_origin(plan, format::needs_stated_zone(false) ? times : std::set{event_time}, [&](Expr& value) {
    if (is_undecided(value)) value = as_stored(value, context);
  });
  for_each_origin(plan, times, [&](Expr& value) {
    if (is_undecided(value)) value = as_stored(without_zone_checks(value), context);
  });
  for_each_source(plan, [&](Plan& each) {
    for_each_expr(each, [&](Expr& value) {
      if (is_undecided(value)) value = as_only_used(value, context);
    });
  });
}

}  // namespace millrace::query
