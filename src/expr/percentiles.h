// The states that pick from a group's values in their order: exact percentiles, and mode().
#pragma once

#include "column/builder.h"
#include "expr/accumulator.h"

namespace millrace::expr {

inline bool is_percentile(const State& state) {
  return state.kind == State::Kind::kPercentileCont || state.kind == State::Kind::kPercentileDisc;
}
// That is a kPercentileDisc without a fraction.
inline bool is_mode(const State& state) { return is_percentile(state) && state.inputs.size() == 2; }
inline bool is_descending(const State& state) { return state.inputs.back() == boolean(true); }
// One state may stand for several that differ only in their fractions. It has those as a bytea of doubles, in
// ascending order, and finishes as a bytea from which "percentile of" takes each result. Since layout 9.
inline bool has_many_fractions(const State& state) {
  return is_percentile(state) && !is_mode(state) && state.inputs[1].type == kBytes;
}
// The kernel of that call. Its arguments are the finished state, and the fraction's place as a constant.
Column percentile_of(const Column& finished, size_t place, Type type);

// Leaves the groups without values. Each row has a group, a value, and how often that came; pairs may repeat.
Batch take_counted_values(Accumulator& percentiles);
// Adds how many values each group has in such rows.
void add_counts(const Batch& values, std::span<int64_t> counts);

// Works out the results from such rows, sorted by group and then in the state's order.
class PercentilePicker {
 public:
  // `counts` are those of all the rows that will come.
  PercentilePicker(const State& state, std::vector<int64_t> counts);

  void add(const Batch& sorted);
  Column finish();

 private:
  void start_group(size_t group);
  void end_group();
  void end_value();

  bool is_mode_;
  bool interpolates_;
  bool has_many_;
  std::vector<double> fractions_;  // None if it is NULL.
  std::vector<int64_t> counts_;
  ColumnBuilder results_;

  std::optional<size_t> group_;
  int64_t seen_ = 0;  // Of its values, before the present one.
  // Of equal values that are written differently, the same in any order of arrival.
  const Column* value_column_ = nullptr;
  size_t value_row_ = 0;
  Column value_;  // A copy of that row, between calls.
  int64_t repeats_ = 0;
  // For each fraction that has been reached: the result so far, or the value below it.
  std::vector<Column> picked_;
  size_t settled_ = 0;  // So many of those are final.
  int64_t picked_repeats_ = 0;
};

}  // namespace millrace::expr
