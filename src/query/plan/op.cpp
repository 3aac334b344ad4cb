#include "query/plan/op.h"

#include "query/parse/errors.h"
#include "query/parse/overloaded.h"
#include "query/plan/plan.h"

namespace millrace::query {
namespace {

std::optional<uint64_t> count_in(const Expr& value, std::string_view clause, std::string_view sqlstate) {
  if (!value.is_constant() || value.is_null()) return std::nullopt;
  if (value.as<int64_t>() < 0) throw Error(sqlstate, "{} must not be negative", clause);
  return value.as<int64_t>();
}

}  // namespace

Subplan::Subplan() = default;
Subplan::Subplan(Plan plan) : plan_(std::make_unique<Plan>(std::move(plan))) {}
Subplan::Subplan(const Subplan& other) : plan_(other.plan_ ? std::make_unique<Plan>(*other) : nullptr) {}
Subplan::Subplan(Subplan&&) noexcept = default;
Subplan::~Subplan() = default;

Subplan& Subplan::operator=(Subplan other) noexcept {
  plan_ = std::move(other.plan_);
  return *this;
}

void for_each_expr(expr::State& state, const ExprVisitor& visit) {
  std::ranges::for_each(state.inputs, visit);
  if (state.filter) visit(*state.filter);
}

void for_each_expr(Op& op, const ExprVisitor& visit) {
  const auto each = [&](std::vector<Expr>& values) { std::ranges::for_each(values, visit); };
  const auto each_state = [&](std::vector<expr::State>& states) {
    for (expr::State& state : states) for_each_expr(state, visit);
  };
  std::visit(Overloaded{
                 [&](Filter& filter) { visit(filter.condition); },
                 [&](Project& project) { each(project.values); },
                 [&](Aggregate& aggregate) {
                   each(aggregate.keys);
                   each_state(aggregate.states);
                 },
                 [&](Sort& sort) { std::ranges::for_each(sort.keys, visit, &Order::value); },
                 [&](Limit& limit) {
                   visit(limit.count);
                   visit(limit.offset);
                 },
                 [&](Distinct& distinct) { each(distinct.keys); },
                 [&](Unnest& unnest) { visit(unnest.container); },
                 [&](Hop& hop) { visit(hop.time); },
                 [&](Lookup& lookup) {
                   each(lookup.keys);
                   visit(lookup.time);
                 },
                 [&](Window& window) {
                   each(window.partition);
                   std::ranges::for_each(window.order, visit, &Order::value);
                   for (WindowCall& call : window.calls) {
                     each(call.args);
                     each_state(call.states);
                     visit(call.frame.start.offset);
                     visit(call.frame.end.offset);
                   }
                 },
                 [&](Join& join) {
                   each(join.left_keys);
                   each(join.right_keys);
                   visit(join.condition);
                   visit(join.guard);
                   std::ranges::for_each(join.correlations, visit, &Join::Correlation::value);
                 },
             },
             op);
}

std::vector<Type> types_of_values(std::span<const Expr> values) {
  std::vector<Type> types;
  for (const Expr& value : values) types.push_back(value.type);
  return types;
}

std::vector<Type> types_after(const Op& op, std::vector<Type> input) {
  std::vector<Type>& types = input;
  std::visit(
      Overloaded{
          [&](const Project& project) { types = types_of_values(project.values); },
          [&](const Aggregate& aggregate) {
            types = types_of_values(aggregate.keys);
            for (const expr::State& state : aggregate.states) types.push_back(state.type());
            if (aggregate.phase == Aggregate::Phase::kPartial) types = {expr::kBytes};
          },
          [&](const Unnest& unnest) {
            if (unnest.of_object) types.push_back(expr::kText);
            types.insert(types.end(), {unnest.as_text ? expr::kText : expr::kJsonb, expr::kBigint});
          },
          [&](const Hop&) { types.insert(types.end(), 2, expr::kTimestamp); },
          [&](const Lookup& lookup) { types.insert(types.end(), lookup.types.begin(), lookup.types.end()); },
          [&](const Window& window) {
            for (const WindowCall& call : window.calls) types.push_back(call.type);
          },
          [&](const Join& join) {
            if (join.adds_mark()) return types.push_back(expr::kBoolean);
            types.insert(types.end(), join.right_types.begin(), join.right_types.end());
          },
          [](const auto&) {},
      },
      op);
  return input;
}

std::vector<Expr> distinct_keys(const Sort& sort) {
  std::vector<Expr> keys;
  for (const Order& key : std::span(sort.keys).first(sort.distinct_keys)) keys.push_back(key.value);
  return keys;
}

std::optional<std::vector<Expr>> gathering_keys(const Op& op) {
  if (const auto* aggregate = std::get_if<Aggregate>(&op)) return aggregate->keys;
  if (const auto* distinct = std::get_if<Distinct>(&op)) return distinct->keys;
  if (const auto* window = std::get_if<Window>(&op)) return window->partition;
  return std::nullopt;
}

std::optional<uint64_t> row_count(const Limit& limit) {
  return count_in(limit.count, "LIMIT", code::kInvalidLimit);
}

uint64_t row_offset(const Limit& limit) {
  return count_in(limit.offset, "OFFSET", code::kInvalidOffset).value_or(0);
}

}  // namespace millrace::query
