#include "window/definition/summary_plan.h"

#include "column/flags.h"
#include "column/kernels.h"
#include "expr/columns.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "expr/steadiness.h"
#include "expr/types.h"

namespace millrace::window {
namespace {

using expr::call, expr::Expr, lsm::Statistic;
using Kind = expr::State::Kind;

bool is_stored(const Expr& value) { return value.is_column() && value.index < SummaryPlan::kFirstAdded; }

bool uses_stored(const Expr& value) {
  return is_stored(value) || (!is_attribute(value) && std::ranges::any_of(value.args, uses_stored));
}

// Without the casts that leave each slot's number as it is.
Expr unwidened(const Expr& value) {
  if (!value.is_call("cast")) return value;
  const Type from = value.args[0].type;
  const bool keeps_unit = from == expr::kReal || (expr::is_fixed(from) && expr::is_fixed(value.type) &&
                                                  from.scale == value.type.scale);
  return keeps_unit && expr::widens(from, value.type) ? unwidened(value.args[0]) : value;
}

// A stored column, perhaps times a constant or a joined value such as a price. Exact arithmetic distributes.
struct Multiple {
  Expr column;
  std::optional<Expr> factor;
};

std::optional<Multiple> as_multiple(const Expr& written) {
  const Expr value = unwidened(written);
  if (is_stored(value)) return Multiple{value};
  if (!value.is_call("*") || !expr::is_fixed(value.type) || expr::can_fail(value)) return std::nullopt;
  for (const size_t side : {0, 1}) {
    if (is_stored(unwidened(value.args[side])) && !uses_stored(value.args[1 - side]))
      return Multiple{unwidened(value.args[side]), value.args[1 - side]};
  }
  return std::nullopt;
}

Expr only_if(Expr condition, Expr value) {
  const Type type = value.type;
  return expr::make_call("case", type, {std::move(condition), std::move(value), expr::null(type)});
}

}  // namespace

SummaryPlan::SummaryPlan(uint32_t event_time, Dimensions dimensions)
    : time_(expr::column(event_time, expr::kTimestamp)), dimensions_(std::move(dimensions)) {}

Expr SummaryPlan::give_up(const Expr& value) {
  is_possible_ = false;
  return value;
}

Expr SummaryPlan::statistic(Statistic statistic, const Expr& column) {
  const lsm::SummaryColumn wanted{column.index, statistic};
  const size_t place = std::ranges::find(columns_, wanted) - columns_.begin();
  if (place == columns_.size()) {
    columns_.push_back(wanted);
    types_.push_back(lsm::type_of(statistic, column.type).value());
  }
  return expr::column(place, types_[place]);
}

// The attribute gets a column of the summary rows, which joiner() fills.
Expr SummaryPlan::joined(const Attribute& attribute) {
  if (attribute.join.reach > 0us) return give_up(expr::null(attribute.type));
  const Expr start = statistic(Statistic::kCommon, time_);
  const bool follows_records = is_time(as_written(attribute.join.time));
  DimensionJoin join = attribute.join;
  join.time = follows_records ? expr::remap_columns(join.time, [&](uint32_t) { return start.index; })
                              : common(join.time);
  std::set<uint32_t> used = expr::columns_used(join.time);
  for (Expr& key : join.keys) expr::add_columns_used(key = common(key), used);
  const std::optional<uint32_t> valid_from = dimensions_.valid_from_column(join.dimension);
  if (!valid_from || used.lower_bound(kFirstAdded) != used.end()) return give_up(expr::null(attribute.type));

  auto lookup = std::ranges::find(lookups_, join, &Lookup::join);
  if (lookup == lookups_.end())
    lookup =
        lookups_.insert(lookup, {std::move(join), {{*valid_from, expr::kTimestamp}}, {}, follows_records});
  const partition::DimensionColumn wanted{attribute.column, attribute.type};
  const size_t known =
      std::find(lookup->columns.begin() + 1, lookup->columns.end(), wanted) - lookup->columns.begin() - 1;
  if (known == lookup->places.size()) {
    lookup->columns.push_back(wanted);
    lookup->places.push_back(columns_.size());
    columns_.push_back({time_.index, Statistic::kCommon});
    types_.push_back(attribute.type);
  }
  return expr::column(lookup->places[known], attribute.type);
}

// A row that is in force at the end of an hour, and was valid at its start, has been in force throughout.
std::function<Rows(Batch&)> SummaryPlan::joiner() const {
  std::vector<std::tuple<Lookup, expr::Projection, expr::Evaluator>> steps;
  steps.reserve(lookups_.size());
  for (const Lookup& lookup : lookups_) steps.emplace_back(lookup, lookup.join.keys, lookup.join.time);
  return [steps, state = dimensions_.state](Batch& rows) {
    Rows refused;
    for (const auto& [lookup, keys, time] : steps) {
      const Column starts = time.evaluate(rows);
      const auto at = starts.as<int64_t>();
      const auto hour_end = [at, lag = is_just_before(lookup.join.time) ? 1us : 0us](size_t row) {
        return micros(floor_to(timestamp(at[row]) + lag, lsm::kSummaryPeriod) + lsm::kSummaryPeriod - lag) -
               1;
      };
      const Column times =
          lookup.follows_records ? Column{starts.type, expr::generate<int64_t>(rows.rows, hour_end)} : starts;
      const Batch found = state(lookup.join.dimension).as_of(keys.evaluate(rows), times, lookup.columns);
      for (size_t i = 1; const uint32_t place : lookup.places) rows.columns[place] = found.columns[i++];
      const Column& since = found.columns[0];
      const auto has_changed = [&, from = since.as<int64_t>()](size_t row) {
        return from[row] > at[row] && !since.is_null(row);
      };
      std::ranges::copy(rows_where(rows.rows, has_changed), std::back_inserter(refused));
    }
    return refused;
  };
}

Expr SummaryPlan::common(const Expr& value) {
  return expr::rewrite(value, [this](const Expr& node) -> std::optional<Expr> {
    if (is_stored(node)) return is_time(node) ? give_up(node) : statistic(Statistic::kCommon, node);
    if (is_attribute(node)) return joined(Attribute::of(node));
    const std::vector<Expr> witnesses = expr::witnesses_of_steadiness(node, time_);
    if (witnesses.empty()) return std::nullopt;
    for (const Expr& witness : witnesses)
      witnesses_.push_back(expr::remap_columns(witness, [](uint32_t) { return 0; }));
    return expr::remap_columns(node, [this](uint32_t) { return statistic(Statistic::kCommon, time_).index; });
  });
}

// What can fail must meet every record, or the answer would depend on whether there are summaries.
Expr SummaryPlan::of_record(Statistic which, const Expr& value) {
  if (expr::can_fail(value)) return common(value);
  return expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
    if (is_attribute(node)) return common(node);
    return is_stored(node) ? std::optional(statistic(which, node)) : std::nullopt;
  });
}

Expr SummaryPlan::count_of(const Expr& value) {
  const auto [column, factor] = as_multiple(value).value_or(Multiple{time_, value});
  const Expr count = statistic(Statistic::kCount, column);
  return factor ? only_if(call("is not null", {common(*factor)}), count) : count;
}

std::vector<Expr> SummaryPlan::sum_of(const Expr& value) {
  const auto times = [&](const Expr& total, const Expr& factor) {
    const Expr product =
        call("*", {expr::cast(total, expr::kNumeric), expr::cast(common(factor), expr::kNumeric)});
    return expr::is_fixed(product.type) && product.type.scale == value.type.scale ? product : give_up(value);
  };
  const std::optional<Multiple> multiple = as_multiple(value);
  if (!multiple || !lsm::type_of(Statistic::kSum, multiple->column.type))
    return {expr::is_fixed(value.type) ? times(statistic(Statistic::kCount, time_), value) : give_up(value)};
  const Expr sum = statistic(Statistic::kSum, multiple->column);
  if (expr::is_float(value.type)) return {sum, statistic(Statistic::kSumRest, multiple->column)};
  return {multiple->factor ? times(sum, *multiple->factor) : sum};
}

std::vector<Expr> SummaryPlan::unfiltered_inputs(const expr::State& state) {
  const Expr& value = state.inputs.empty() ? time_ : state.inputs[0];
  if (state.distinct || state.kind == Kind::kDistinctSketch)
    return {state.inputs.size() == 1 ? common(value) : give_up(value)};
  switch (state.kind) {
    case Kind::kCount:
      return {count_of(value)};
    case Kind::kSum:
      return sum_of(value);
    case Kind::kMin:
    case Kind::kMax:
      if (!is_stored(value) || !lsm::type_of(Statistic::kMin, value.type)) return {common(value)};
      return {statistic(state.kind == Kind::kMin ? Statistic::kMin : Statistic::kMax, value)};
    case Kind::kFirst:
    case Kind::kLast: {
      // These count a NULL, so no filter can be made part of their input.
      if (state.filter || !is_time(state.inputs[1])) return {give_up(value)};
      std::vector<Expr> inputs = state.inputs;
      for (Expr& input : inputs)
        input = of_record(state.kind == Kind::kFirst ? Statistic::kFirst : Statistic::kLast, input);
      return inputs;
    }
    default:
      return {give_up(value)};
  }
}

std::vector<Expr> SummaryPlan::inputs_of(const expr::State& state) {
  std::vector<Expr> inputs = unfiltered_inputs(state);
  if (!state.filter) return inputs;
  for (const Expr filter = common(*state.filter); Expr& input : inputs) input = only_if(filter, input);
  return inputs;
}

lsm::SummarySpec SummaryPlan::spec() const {
  lsm::SummarySpec spec{columns_};
  if (!lookups_.empty()) {
    spec.complete = [join = joiner()](Batch& rows) {
      try {
        return join(rows);
      } catch (const Error&) {  // A filter may spare the records this.
        return expr::all_rows(rows.rows);
      }
    };
  }
  if (witnesses_.empty() && cuts_.empty()) return spec;
  spec.splits = [witnesses = expr::Projection(witnesses_), cuts = cuts_](const Column& firsts,
                                                                         const Column& lasts) {
    const size_t count = firsts.size();
    Batch at_first;
    Batch at_last;
    try {
      at_first = witnesses.evaluate({{firsts}, count});
      at_last = witnesses.evaluate({{lasts}, count});
    } catch (const Error&) {  // Only the records can tell whether any meets it.
      return expr::all_rows(count);
    }
    return rows_where(count, [&](size_t row) {
      const auto is_steady = [row](const Column& a, const Column& b) {
        return identical_values(a, row, b, row);
      };
      const auto is_cut = [&](const auto& stretch_at) {
        return stretch_at(timestamp(firsts.as<int64_t>()[row])).end <= timestamp(lasts.as<int64_t>()[row]);
      };
      return !std::ranges::equal(at_first.columns, at_last.columns, is_steady) ||
             std::ranges::any_of(cuts, is_cut);
    });
  };
  return spec;
}

}  // namespace millrace::window
