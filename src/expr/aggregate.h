// SQL's aggregates, as expressions over a few kinds of state that they share.
#pragma once

#include "expr/expr.h"

namespace millrace::expr {

// What an Accumulator keeps for each group. No state depends on the order or grouping of its rows. Rows whose
// first input is NULL are skipped, except by kFirst and kLast.
struct State {
  // These numbers are stored: add new ones at the end.
  enum class Kind : uint8_t {
    kCount,  // Of all rows if there is no input.
    kSum,    // Exact. Zero if there are no rows.
    kMin,
    kMax,
    kFirst,  // The value, then what orders the rows.
    kLast,
    kSquaredDeviations,  // Of doubles from their mean: exact, and rounded once.
    kDistinctSketch,
    kQuantileSketch,
    kPercentileCont,  // The value, then constants: the fraction, and whether the order is descending.
    kPercentileDisc,
    // The value, its delimiter, and a constant: whether greater values come first where the keys tie. Then
    // for each key: the key, and constants that say whether it descends and whether its NULLs come first.
    kStrings,
  };

  Kind kind = Kind::kCount;
  std::vector<Expr> inputs;
  std::optional<Expr> filter;
  bool distinct = false;

  // Of the column that Accumulator::finish gives.
  Type type() const;
  // Whether Accumulator::subtract can take out any rows that were added,
  bool invertible() const;
  // or at least an accumulator that was merged.
  bool can_undo_merges() const;
  // Whether it keeps one row's value, so that other rows may leave no trace.
  bool picks_a_row() const;

  auto operator<=>(const State&) const = default;
};

struct AggregateCall {
  struct Key {
    Expr value;
    bool descending = false;
    bool nulls_first = false;
  };

  std::string name;
  // None for count(*). For percentile_cont and percentile_disc, the fraction.
  std::vector<Expr> args;
  std::optional<Expr> filter;
  bool distinct = false;
  // For first and last, the event time and then the rest of the key. For the percentiles, WITHIN GROUP's.
  std::vector<Expr> order;
  bool descending = false;
  std::vector<Key> order_by;  // Of string_agg.
};

bool is_aggregate(std::string_view name);

// Adds the states that an aggregate needs to `states`, unless they are there, and returns its result as an
// expression in which column `first_column + i` is the finished states[i]. So avg(x) becomes a division of
// sum(x)'s column by count(x)'s, and HAVING is a filter over a batch of keys followed by finished states.
Expr plan_aggregate(const AggregateCall& aggregate, std::vector<State>& states, uint32_t first_column);

// For EXPLAIN, such as "sum(load) FILTER (WHERE ok)".
std::string to_sql(const State& state, std::span<const std::string> names = {});

}  // namespace millrace::expr
