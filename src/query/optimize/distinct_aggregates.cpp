// The distinct values in an aggregate's state are in memory, on one node. As keys of an operator of their own
// they can be finished inside partitions, be shuffled, and spill.
#include "query/optimize/optimize.h"

namespace millrace::query {
namespace {

// The one value whose repeats the states drop, if the aggregate can be rewritten. Of equal values such as 1.0
// and 1.00, a Distinct keeps the first to arrive, and an aggregate's result must not depend on that.
std::optional<Expr> distinct_input(const Aggregate& aggregate) {
  std::optional<Expr> input;
  for (const expr::State& state : aggregate.states) {
    if (!state.distinct && combining_kind(state)) continue;
    if (!state.distinct || state.filter || state.inputs.size() != 1) return std::nullopt;
    if (input && *input != state.inputs.front()) return std::nullopt;
    input = state.inputs.front();
    if (state.kind != expr::State::Kind::kCount && has_spellings(*input)) return std::nullopt;
  }
  return std::ranges::any_of(aggregate.keys, has_spellings) ? std::nullopt : input;
}

// The other states are computed for each distinct value first, and then combined.
std::vector<Op> in_two_steps(const Aggregate& aggregate, const Expr& input) {
  Aggregate by_value{aggregate.keys};
  by_value.keys.push_back(input);
  Aggregate whole;
  for (const Expr& key : aggregate.keys) whole.keys.push_back(expr::column(whole.keys.size(), key.type));
  Project results{whole.keys};
  for (const expr::State& state : aggregate.states) {
    if (state.distinct) {
      whole.states.push_back({state.kind, {expr::column(aggregate.keys.size(), input.type)}});
    } else {
      const Expr finished = expr::column(by_value.keys.size() + by_value.states.size(), state.type());
      whole.states.push_back({*combining_kind(state), {finished}});
      by_value.states.push_back(state);
    }
    results.values.push_back(
        expr::assign(expr::column(results.values.size(), whole.states.back().type()), state.type()));
  }
  return {std::move(by_value), std::move(whole), std::move(results)};
}

}  // namespace

void drop_repeats_first(Plan& plan) {
  for (size_t i = 0; i < plan.ops.size(); ++i) {
    const auto* aggregate = std::get_if<Aggregate>(&plan.ops[i]);
    const std::optional<Expr> input = aggregate ? distinct_input(*aggregate) : std::nullopt;
    if (!input) continue;
    const std::vector<Op> replacement = in_two_steps(*aggregate, *input);
    plan.ops.insert(plan.ops.erase(plan.ops.begin() + i), replacement.begin(), replacement.end());
  }
}

}  // namespace millrace::query
