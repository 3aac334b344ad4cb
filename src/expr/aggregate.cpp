#include "expr/aggregate.h"

#include <algorithm>

#include "base/finalized.h"
#include "expr/key_words.h"
#include "expr/percentiles.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "expr/runners_up.h"
#include "expr/states/carried_strings.h"
#include "expr/states/cells.h"
#include "expr/states/champions.h"

namespace millrace::expr {
namespace {

using Kind = State::Kind;

// A sum has this many more digits than its terms, or at least kSumDigitsSpareMin, or it is unconstrained.
constexpr int kSumDigitsSpare = 19;
constexpr int kSumDigitsSpareMin = 12;

Type sum_type(Type term) {
  if (term == kSmallint || term == kInteger) return kBigint;
  if (!is_fixed(term)) return term;
  const int spare = std::min(kSumDigitsSpare, kFixedDigitsMax - whole_digits(term) - term.scale);
  return spare < kSumDigitsSpareMin ? kNumeric : numeric_type(whole_digits(term) + spare, term.scale);
}

// An unconstrained numeric as a fixed one, and the scale with which each value is printed.
struct FixedWithScale {
  Expr value;
  Expr scale;
};

// `CASE WHEN ok THEN load ELSE 0 END` and `coalesce(load, 0)` are unconstrained only because their branches'
// scales differ. Taking them apart lets their sums run on integers.
std::optional<FixedWithScale> split_scale(const Expr& mixed) {
  const bool is_case = mixed.is_call("case");
  if (mixed.type != kNumeric || (!is_case && !mixed.is_call("coalesce"))) return std::nullopt;
  std::vector<Expr> args = mixed.args;
  std::vector<Expr*> branches;
  std::vector<Expr> scales;
  int whole = 0;
  int scale = 0;
  for (size_t i = 0; i < args.size(); ++i) {
    if (is_case && i % 2 == 0 && i + 1 < args.size()) continue;
    Expr& branch = *branches.emplace_back(&args[i]);
    branch = branch.is_call("cast") ? Expr(branch.args[0]) : convert_to(branch, TypeId::kNumeric);
    if (!is_fixed(branch.type) && !branch.is_null()) return std::nullopt;
    whole = std::max(whole, whole_digits(branch.type));
    scale = std::max<int>(scale, branch.type.scale);
    Expr own_scale =
        call("case", {call("is not null", {branch}), constant(kInteger, int32_t{branch.type.scale})});
    if (is_case && i % 2 == 1) scales.push_back(args[i - 1]);
    scales.push_back(std::move(own_scale));
  }
  const Type fixed = numeric_type(whole, scale);
  if (fixed == kNumeric) return std::nullopt;
  for (Expr* branch : branches) *branch = convert(std::move(*branch), fixed);
  return FixedWithScale{make_call(mixed.function, fixed, std::move(args)),
                        call(mixed.function, std::move(scales))};
}

// What is asked of pairs (y, x).
enum class OfPairs : uint8_t {
  kCount,
  kAvgX,
  kAvgY,
  kSxx,
  kSyy,
  kSxy,
  kCovarPop,
  kCovarSamp,
  kSlope,
  kIntercept,
  kCorr,
  kR2
};

class Planner {
 public:
  Planner(AggregateCall aggregate, std::vector<State>& states, uint32_t first_column)
      : call_(std::move(aggregate)), states_(states), first_column_(first_column) {
    if (call_.filter) call_.filter = condition(std::move(*call_.filter), "FILTER");
    if (call_.filter == boolean(true)) call_.filter.reset();
  }

  Expr count() {
    if (call_.args.empty()) return state(Kind::kCount, {});
    return count_of(argument());
  }

  Expr sum() {
    const Expr value = summable();
    return call("case", {call(">", {count_of(value), number("0")}), sum_of(value)});
  }

  Expr avg() {
    Expr value = summable();
    if (value.type == kReal) value = cast(std::move(value), kDouble);
    Expr total = sum_of(value);
    if (is_integer(total.type)) total = cast(std::move(total), kNumeric);
    return call("/", {total, call("nullif", {count_of(value), number("0")})});
  }

  template <Kind kKind>
  Expr extreme() {
    const Expr value = argument();
    if (value.type == kBoolean || value.type == kJsonb || value.type.id == TypeId::kUuid) refuse();
    call_.distinct = false;
    return state(kKind, {value});
  }

  template <Kind kKind>
  Expr logical() {
    if (argument().type != kBoolean && !call_.args[0].untyped) refuse();
    call_.distinct = false;
    return state(kKind, {convert(call_.args[0], kBoolean)});
  }

  template <bool kSample, bool kRoot>
  Expr spread() {
    Expr value = call_.args.size() == 1 && call_.args[0].untyped ? cast(call_.args[0], kDouble) : argument();
    if (!is_number(value.type)) refuse();
    const Expr count = count_of(value);
    if (is_float(value.type)) {
      const Expr divisor = call("-", {count, number(kSample ? "1" : "0")});
      const Expr variance = call("/", {state(Kind::kSquaredDeviations, {cast(value, kDouble)}), divisor});
      return call("case", {call(">", {divisor, number("0")}), kRoot ? call("sqrt", {variance}) : variance});
    }
    const Expr exact = cast(value, kNumeric);
    const Expr squares = call_.distinct ? distinct_squares(exact) : sum_of(call("*", {exact, exact}));
    return call("variance of", {count, sum_of(value), squares, boolean(kSample), boolean(kRoot)});
  }

  template <OfPairs kWanted>
  Expr of_pairs() {
    return regression(kWanted);
  }

  template <Kind kKind>
  Expr by_order() {
    if (call_.order.empty() || call_.distinct) {
      throw Error(sqlstate::kUnsupported, "{}() needs the records of a stream table, without DISTINCT",
                  call_.name);
    }
    std::vector<Expr> inputs = call_.order;
    inputs.insert(inputs.begin(), argument());
    return state(call_.descending == (kKind == Kind::kFirst) ? Kind::kLast : Kind::kFirst, std::move(inputs));
  }

  // See Champions.
  template <Kind kKind>
  Expr by_key() {
    refuse_before_layout_8(call_.name);
    if (call_.args.size() != 2) refuse();
    if (call_.args[1].type == kJsonb)
      throw Error(sqlstate::kUnsupported, "ordering jsonb values is not supported");
    call_.distinct = false;
    const auto typed = [](const Expr& value) { return convert(value, value.type); };
    return state(kKind, {typed(call_.args[0]), typed(call_.args[1]), null(kBoolean)});
  }

  Expr mode() {
    refuse_before_layout_8("mode()");
    if (!call_.args.empty() || call_.order.size() != 1 || call_.distinct) refuse();
    return state(Kind::kPercentileDisc,
                 {convert(call_.order[0], call_.order[0].type), boolean(call_.descending)});
  }

  Expr approx_count_distinct() {
    call_.distinct = false;
    return state(Kind::kDistinctSketch, {argument()});
  }

  Expr approx_percentile() {
    if (call_.args.size() != 2) refuse();
    return fold(
        make_call("quantile of", kDouble,
                  {state(Kind::kQuantileSketch, {as_double(call_.args[0])}), fraction(call_.args[1])}));
  }

  template <Kind kKind>
  Expr percentile() {
    if (call_.args.size() != 1 || call_.order.size() != 1 || call_.distinct) refuse();
    Expr value = call_.order[0];
    if (kKind == Kind::kPercentileCont && converts_implicitly(value.type, kInterval)) {
      throw Error(sqlstate::kUnsupported, "percentile_cont of intervals is not supported");
    }
    value = kKind == Kind::kPercentileCont ? as_double(value) : convert(value, value.type);
    return state(kKind, {value, fraction(call_.args[0]), boolean(call_.descending)});
  }

  Expr string_agg() {
    const Type type = std::ranges::count(call_.args, kBytes, &Expr::type) > 0 ? kBytes : kText;
    const auto fits = [type](const Expr& value) { return value.untyped || value.type == type; };
    if (call_.args.size() != 2 || !std::ranges::all_of(call_.args, fits)) refuse();
    std::vector inputs{convert(call_.args[0], type), convert(call_.args[1], type), boolean(false)};
    if (call_.distinct) check_distinct_strings(inputs[0], inputs[1]);
    for (const auto& [key, descending, nulls_first] : call_.order_by) {
      // The value is the last key anyway. Those after it could only reorder the delimiters.
      if (key == inputs[0] && columns_used(inputs[1]).empty()) {
        inputs[2] = boolean(descending);
        break;
      }
      if (!call_.distinct) inputs.insert(inputs.end(), {key, boolean(descending), boolean(nulls_first)});
    }
    return state(Kind::kStrings, std::move(inputs));
  }

 private:
  void check_distinct_strings(const Expr& value, const Expr& delimiter) const {
    for (const AggregateCall::Key& key : call_.order_by) {
      if (key.value == value || key.value == delimiter) continue;
      throw Error("42P10",
                  "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (!columns_used(delimiter).empty())
      throw Error(sqlstate::kUnsupported, "the delimiter of string_agg(DISTINCT) must be constant");
  }

  [[noreturn]] void refuse() const { no_such_function(call_.name, call_.args); }

  Expr argument() const {
    if (call_.args.size() != 1) refuse();
    return convert(call_.args[0], call_.args[0].type);
  }

  Expr summable() const {
    Expr value = argument();
    if (value.type == kTimeOfDay) return convert(std::move(value), kInterval);
    if (!is_number(value.type) && value.type != kInterval) refuse();
    return value;
  }

  Expr as_double(const Expr& value) const {
    if (!value.untyped && !is_number(value.type)) refuse();
    return convert(value, kDouble);
  }

  // A parameter stands for any fraction while its statement is only being described.
  Expr fraction(const Expr& written) const {
    Expr value = as_double(written);
    if (!columns_used(value).empty())
      throw Error(sqlstate::kUnsupported, "a percentile's fraction must be constant");
    if (value.is_constant() && value.value) checked_fraction(value.as<double>());
    return value;
  }

  Expr state(Kind kind, std::vector<Expr> inputs) {
    State wanted{kind, std::move(inputs), call_.filter, call_.distinct};
    const auto index = static_cast<uint32_t>(std::ranges::find(states_, wanted) - states_.begin());
    if (index == states_.size()) states_.push_back(std::move(wanted));
    return column(first_column_ + index, states_[index].type());
  }

  Expr count_of(const Expr& value) {
    if (call_.distinct) return state(Kind::kCount, {value});
    if (value.is_constant() && value.value) return state(Kind::kCount, {});
    if (const auto split = split_scale(value)) return state(Kind::kCount, {split->value});
    return state(Kind::kCount, {value});
  }

  Expr sum_of(const Expr& value) {
    if (value.type == kInterval) return sum_of_intervals(value);
    const auto split = call_.distinct ? std::nullopt : split_scale(value);
    if (!split) return state(Kind::kSum, {value});
    return call("round", {state(Kind::kSum, {split->value}), state(Kind::kMax, {split->scale})});
  }

  Expr sum_of_intervals(const Expr& value) {
    if (call_.distinct)
      throw Error(sqlstate::kUnsupported, "{}(DISTINCT interval) is not supported", call_.name);
    std::vector<Expr> parts;
    for (const char* part : {"months of", "days of", "micros of"}) {
      parts.push_back(cast(state(Kind::kSum, {call(part, {value})}), kBigint));
    }
    return call("interval of", std::move(parts));
  }

  // Distinct values may have equal squares, so each side of zero is summed by itself.
  Expr distinct_squares(const Expr& value) {
    const auto side = [&](const char* relation) {
      return sum_of(call("case", {call(relation, {value, number("0")}), call("*", {value, value})}));
    };
    return call("+", {side(">="), side("<")});
  }

  Expr regression(OfPairs wanted) {
    if (call_.args.size() != 2) refuse();
    if (call_.distinct) throw Error(sqlstate::kUnsupported, "{}(DISTINCT) is not supported", call_.name);
    const auto paired = [&](const Expr& value, const Expr& other) {
      const bool is_exact = !value.untyped && is_number(value.type) && !is_float(value.type);
      return call("case", {call("is not null", {other}), is_exact ? value : as_double(value)});
    };
    const Expr y = paired(call_.args[0], call_.args[1]);
    const Expr x = paired(call_.args[1], call_.args[0]);
    const Expr count = count_of(x);
    const auto per = [](const Expr& value, const Expr& divisor) {
      return call("/", {value, call("nullif", {cast(divisor, kDouble), number("0")})});
    };
    const auto mean = [&](const Expr& value) { return per(cast(sum_of(value), kDouble), count); };
    const auto moment = [&](const Expr& a, const Expr& b) {
      return per(scaled_comoment(a, b, count), count);
    };
    const auto slope = [&] { return per(moment(x, y), moment(x, x)); };
    const auto correlation = [&] {
      return per(moment(x, y), call("sqrt", {call("*", {moment(x, x), moment(y, y)})}));
    };
    switch (wanted) {
      case OfPairs::kCount:
        return count_of(x);
      case OfPairs::kAvgX:
        return mean(x);
      case OfPairs::kAvgY:
        return mean(y);
      case OfPairs::kSxx:
        return moment(x, x);
      case OfPairs::kSyy:
        return moment(y, y);
      case OfPairs::kSxy:
        return moment(x, y);
      case OfPairs::kCovarPop:
        return per(moment(x, y), count);
      case OfPairs::kCovarSamp:
        return per(moment(x, y), call("-", {count, number("1")}));
      case OfPairs::kSlope:
        return slope();
      case OfPairs::kIntercept:
        return call("-", {mean(y), call("*", {mean(x), slope()})});
      case OfPairs::kCorr:
        return correlation();
      case OfPairs::kR2:
        break;
    }
    // A horizontal line fits perfectly.
    const Expr fit = call("coalesce", {call("*", {slope(), per(moment(x, y), moment(y, y))}), number("1")});
    return call("case", {call("is not null", {slope()}), fit});
  }

  // `count` times the sum of the products of the deviations from the means. The difference is taken in
  // decimal, where nothing cancels. That has no NaN or infinity, so a sum that is otherwise zero carries
  // those.
  Expr scaled_comoment(const Expr& a, const Expr& b, const Expr& count) {
    Expr zero_or_nan = constant(kDouble, 0.0);
    const auto exact = [&](const Expr& value) {
      if (value.type != kDouble) return convert_to(value, TypeId::kNumeric);
      const Expr zero = call("-", {value, value});
      zero_or_nan = call("+", {zero_or_nan, sum_of(zero)});
      return cast(call("case", {call("=", {zero, number("0")}), value}), kNumeric);
    };
    const Expr first = exact(a);
    const Expr second = exact(b);
    const Expr difference = call("-", {call("*", {count, cast(sum_of(call("*", {first, second})), kNumeric)}),
                                       call("*", {cast(sum_of(first), kNumeric), sum_of(second)})});
    return call("+", {cast(difference, kDouble), zero_or_nan});
  }

  AggregateCall call_;
  std::vector<State>& states_;
  uint32_t first_column_;
};

struct Definition {
  std::string_view name;
  Expr (Planner::*plan)();
};

constexpr Definition kAggregates[] = {
    {"count", &Planner::count},
    {"sum", &Planner::sum},
    {"avg", &Planner::avg},
    {"min", &Planner::extreme<Kind::kMin>},
    {"max", &Planner::extreme<Kind::kMax>},
    {"bool_and", &Planner::logical<Kind::kMin>},
    {"every", &Planner::logical<Kind::kMin>},
    {"bool_or", &Planner::logical<Kind::kMax>},
    {"variance", &Planner::spread<true, false>},
    {"var_samp", &Planner::spread<true, false>},
    {"var_pop", &Planner::spread<false, false>},
    {"stddev", &Planner::spread<true, true>},
    {"stddev_samp", &Planner::spread<true, true>},
    {"stddev_pop", &Planner::spread<false, true>},
    {"corr", &Planner::of_pairs<OfPairs::kCorr>},
    {"covar_pop", &Planner::of_pairs<OfPairs::kCovarPop>},
    {"covar_samp", &Planner::of_pairs<OfPairs::kCovarSamp>},
    {"regr_count", &Planner::of_pairs<OfPairs::kCount>},
    {"regr_avgx", &Planner::of_pairs<OfPairs::kAvgX>},
    {"regr_avgy", &Planner::of_pairs<OfPairs::kAvgY>},
    {"regr_sxx", &Planner::of_pairs<OfPairs::kSxx>},
    {"regr_syy", &Planner::of_pairs<OfPairs::kSyy>},
    {"regr_sxy", &Planner::of_pairs<OfPairs::kSxy>},
    {"regr_slope", &Planner::of_pairs<OfPairs::kSlope>},
    {"regr_intercept", &Planner::of_pairs<OfPairs::kIntercept>},
    {"regr_r2", &Planner::of_pairs<OfPairs::kR2>},
    {"first", &Planner::by_order<Kind::kFirst>},
    {"last", &Planner::by_order<Kind::kLast>},
    {"min_by", &Planner::by_key<Kind::kFirst>},
    {"max_by", &Planner::by_key<Kind::kLast>},
    {"mode", &Planner::mode},
    {"approx_count_distinct", &Planner::approx_count_distinct},
    {"approx_percentile", &Planner::approx_percentile},
    {"percentile_cont", &Planner::percentile<Kind::kPercentileCont>},
    {"percentile_disc", &Planner::percentile<Kind::kPercentileDisc>},
    {"string_agg", &Planner::string_agg},
};

}  // namespace

Type State::type() const {
  if (kind == Kind::kCount || kind == Kind::kDistinctSketch) return kBigint;
  if (kind == Kind::kQuantileSketch || has_many_fractions(*this)) return kBytes;
  return kind == Kind::kSum ? sum_type(inputs[0].type) : inputs[0].type;
}

bool State::invertible() const {
  if (distinct) return false;
  if (is_runners_up(*this)) return true;
  if (kind == Kind::kSum) return inputs[0].type != kNumeric;
  return kind == Kind::kCount || kind == Kind::kSquaredDeviations || kind == Kind::kQuantileSketch;
}

// A spelling that has left could not be replaced by the next greatest.
bool State::can_undo_merges() const { return distinct ? !is_spelled(inputs[0].type) : invertible(); }

bool State::picks_a_row() const { return !distinct && kind >= Kind::kMin && kind <= Kind::kLast; }

bool is_aggregate(std::string_view name) {
  return std::ranges::find(kAggregates, name, &Definition::name) != std::end(kAggregates);
}

Expr plan_aggregate(const AggregateCall& aggregate, std::vector<State>& states, uint32_t first_column) {
  const auto* definition = std::ranges::find(kAggregates, aggregate.name, &Definition::name);
  if (definition == std::end(kAggregates)) {
    throw Error(sqlstate::kUnsupported, "aggregate {} is not supported", aggregate.name);
  }
  return (Planner(aggregate, states, first_column).*definition->plan)();
}

std::string to_sql(const State& state, std::span<const std::string> names) {
  static constexpr std::string_view kNames[] = {"count",
                                                "sum",
                                                "min",
                                                "max",
                                                "first",
                                                "last",
                                                "squared_deviations",
                                                "distinct_sketch",
                                                "quantile_sketch",
                                                "percentile_cont",
                                                "percentile_disc",
                                                "string_agg"};
  std::string_view name = is_mode(state) ? "mode" : kNames[static_cast<size_t>(state.kind)];
  if (picks_by_key(state)) name = state.kind == Kind::kFirst ? "min_by" : "max_by";
  std::string inputs;
  const bool has_mark = picks_by_key(state) || carries_strings(state);
  for (const Expr& input : std::span(state.inputs).first(state.inputs.size() - (has_mark ? 1 : 0)))
    inputs += (inputs.empty() ? "" : ", ") + to_sql(input, names);
  return fmt::format("{}({}{}){}", name, state.distinct ? "DISTINCT " : "", inputs.empty() ? "*" : inputs,
                     state.filter ? fmt::format(" FILTER (WHERE {})", to_sql(*state.filter, names)) : "");
}

}  // namespace millrace::expr
