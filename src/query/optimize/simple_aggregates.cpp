// Work that an aggregate would do for each row, and that can be done for each group instead.
#include "base/finalized.h"
#include "expr/key_words.h"
#include "expr/percentiles.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "query/optimize/optimize.h"

namespace millrace::query {
namespace {

using expr::State;

// As `x + 1` follows from `x`, and a constant from anything.
bool follows_from_others(const Expr& key, std::span<const Expr> keys) {
  if (key.is_column() || expr::tells_equals_apart(key) || has_spellings(key) || expr::is_float(key.type))
    return false;
  return std::ranges::all_of(expr::columns_used(key), [&](uint32_t column) {
    return std::ranges::any_of(keys,
                               [&](const Expr& other) { return other.is_column() && other.index == column; });
  });
}

// Whether it adds a constant to an integer that has been widened enough for that never to overflow.
bool is_safe_offset(const Expr& value) {
  if ((!value.is_call("+") && !value.is_call("-")) || value.type != expr::kInteger || value.args.size() != 2)
    return false;
  const Expr& term = value.args[0];
  const Expr& offset = value.args[1];
  return term.is_call("cast") && term.args[0].type == expr::kSmallint && offset.is_constant() &&
         !offset.is_null() && std::abs(int64_t{offset.as<int32_t>()}) <= INT16_MAX;
}

// A quotient is NULL only if one of its terms is, and its sum meets any error.
std::optional<State> cheaper_count(const State& count, std::span<const State> states) {
  if (count.kind != State::Kind::kCount || count.distinct || count.inputs.empty() ||
      !count.inputs[0].is_call("/") || count.inputs[0].type != expr::kNumeric ||
      std::ranges::count(states, State{State::Kind::kSum, count.inputs, count.filter}) == 0)
    return std::nullopt;
  const std::vector<Expr>& terms = count.inputs[0].args;
  return State{
      count.kind, {expr::call("case", {expr::call("is not null", {terms[1]}), terms[0]})}, count.filter};
}

// Each percentile keeps all the values, so many of the same values share one state. A few are quicker apart,
// since each alone needs no sort.
struct SharedPercentile {
  static std::optional<SharedPercentile> of(const State& state, std::span<const State> states) {
    constexpr size_t kStatesMin = 5;
    if (!has_fraction(state) || !is_finalized()) return std::nullopt;
    std::vector<double> fractions;
    for (const State& other : states) {
      if (has_fraction(other) && other.kind == state.kind && other.filter == state.filter &&
          other.inputs[0] == state.inputs[0] && other.inputs[2] == state.inputs[2])
        fractions.push_back(other.inputs[1].as<double>());
    }
    if (fractions.size() < kStatesMin) return std::nullopt;
    std::ranges::sort(fractions);
    SharedPercentile shared{
        state,
        static_cast<int32_t>(std::ranges::find(fractions, state.inputs[1].as<double>()) - fractions.begin())};
    shared.state.inputs[1] = expr::null(expr::kBytes);
    shared.state.inputs[1].value.emplace(reinterpret_cast<const char*>(fractions.data()),
                                         fractions.size() * sizeof(double));
    return shared;
  }

  // One that is out of range is left to fail as it would alone.
  static bool has_fraction(const State& state) {
    if (!expr::is_percentile(state) || expr::is_mode(state) || expr::has_many_fractions(state)) return false;
    const Expr& fraction = state.inputs[1];
    return fraction.is_constant() && !fraction.is_null() && fraction.as<double>() >= 0 &&
           fraction.as<double>() <= 1;
  }

  State state;
  int32_t place;
};

class Simplifier {
 public:
  explicit Simplifier(const Aggregate& written) {
    for (const Expr& key : written.keys) {
      if (!follows_from_others(key, written.keys)) aggregate_.keys.push_back(key);
    }
    // Without keys, it would give a row even if it got none.
    if (aggregate_.keys.empty()) aggregate_.keys = written.keys;
    for (const Expr& key : written.keys) results_.values.push_back(of_keys(key));
    for (const State& state : written.states) {
      if (const std::optional<SharedPercentile> shared = SharedPercentile::of(state, written.states)) {
        results_.values.push_back(
            expr::make_call("percentile of", state.type(),
                            {column_of(shared->state), expr::constant(expr::kInteger, shared->place)}));
        continue;
      }
      const std::optional<State> count = cheaper_count(state, written.states);
      results_.values.push_back(of_states(count.value_or(state)));
      is_simpler_ |= count.has_value();
    }
    is_simpler_ |= aggregate_.keys.size() + aggregate_.states.size() < results_.values.size();
  }

  bool is_simpler() const { return is_simpler_; }
  std::array<Op, 2> ops() const { return {aggregate_, results_}; }

 private:
  Expr of_keys(const Expr& value) const {
    return expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
      const auto key = std::ranges::find(aggregate_.keys, node);
      if (key == aggregate_.keys.end()) return std::nullopt;
      return expr::column(key - aggregate_.keys.begin(), node.type);
    });
  }

  Expr column_of(const State& state) {
    const size_t place = std::ranges::find(aggregate_.states, state) - aggregate_.states.begin();
    if (place == aggregate_.states.size()) aggregate_.states.push_back(state);
    return expr::column(aggregate_.keys.size() + place, state.type());
  }

  Expr of_states(const State& state) {
    if (state.distinct || state.kind > State::Kind::kSum || state.inputs.empty() ||
        !is_safe_offset(state.inputs[0]))
      return column_of(state);
    const Expr& sum = state.inputs[0];
    const std::vector<Expr>& term = sum.args[0].args;
    Expr count = column_of({State::Kind::kCount, term, state.filter});
    if (state.kind == State::Kind::kCount) return count;
    return expr::call(sum.function, {column_of({State::Kind::kSum, term, state.filter}),
                                     expr::call("*", {count, sum.args[1]})});
  }

  Aggregate aggregate_;
  Project results_;
  bool is_simpler_ = false;
};

// Whether the condition holds only where that column is 1 or less.
bool keeps_only_first(const Filter& filter, uint32_t place) {
  using enum expr::Bound::Relation;
  for (const Expr& term : expr::conjuncts(filter.condition)) {
    const std::optional<expr::Bound> bound = expr::as_bound(term);
    if (!bound || bound->column != place || bound->values.size() != 1 || bound->relation > kLessOrEqual)
      continue;
    if (bound->values[0].as<int64_t>() <= (bound->relation == kLess ? 2 : 1)) return true;
  }
  return false;
}

}  // namespace

void simplify_aggregates(Plan& plan) {
  for (size_t i = 0; i < plan.ops.size(); ++i) {
    const auto* aggregate = std::get_if<Aggregate>(&plan.ops[i]);
    if (!aggregate) continue;
    if (const Simplifier simplifier(*aggregate); simplifier.is_simpler()) {
      const std::array ops = simplifier.ops();
      plan.ops.insert(plan.ops.erase(plan.ops.begin() + i), ops.begin(), ops.end());
    }
  }
}

void keep_first_rows(Plan& plan) {
  std::vector<Type> types = types_of(plan.source_columns);
  for (auto op = plan.ops.begin(); op != plan.ops.end(); types = types_after(*op++, std::move(types))) {
    const auto* window = std::get_if<Window>(&*op);
    const auto* filter = window && op + 1 != plan.ops.end() ? std::get_if<Filter>(&op[1]) : nullptr;
    if (!filter || window->calls.size() != 1 || window->calls[0].name != "row_number" ||
        window->partition.empty() || std::ranges::any_of(window->partition, has_spellings) ||
        !keeps_only_first(*filter, types.size()))
      continue;
    Sort first{.distinct_keys = static_cast<uint32_t>(window->partition.size())};
    for (const Expr& key : window->partition) first.keys.push_back({key});
    first.keys.insert(first.keys.end(), window->order.begin(), window->order.end());
    op = plan.ops.insert(op, std::move(first)) + 1;
  }
}

}  // namespace millrace::query
