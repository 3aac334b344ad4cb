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
  void end_value();

  bool is_mode_;
  bool interpolates_;
  std::optional<double> fraction_;
  std::vector<int64_t> counts_;
  ColumnBuilder results_;

  std::optional<size_t> group_;
  int64_t seen_ = 0;  // Of its values, before the present one.
  // Of equal values that are written differently, the same in any order of arrival.
  const Column* value_column_ = nullptr;
  size_t value_row_ = 0;
  Column value_;  // A copy of that row, between calls.
  int64_t repeats_ = 0;
  // The result so far, or the value below it.
  std::optional<Column> picked_;
  int64_t picked_repeats_ = 0;
};

}  // namespace millrace::expr
