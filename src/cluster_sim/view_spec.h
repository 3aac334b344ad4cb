// A view of `readings`: its SQL, and its windows as the model reckons them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace millrace::simulation {

// 2025-10-26 01:00 UTC, when Berlin's clocks went back.
inline constexpr Timestamp kClockChange = timestamp(1'761'440'400'000'000);

// Each begins with the columns window_start, window_end, g, n, total and top. One that is stacked has the
// filter, joins and grouping of its source. In a view of rows, `g` is record_number(), and `total` and `top`
// are row_value().
struct ViewSpec {
  enum class Join : uint8_t { kNone, kInner, kLeft };
  // With only sums, `top` is zero. The model does not know the further columns of kMany.
  enum class Aggregates : uint8_t { kSums, kTop, kMany };
  // The group of the records that a left join finds no row for.
  static constexpr int32_t kUnjoined = -1;

  // It tells the records of one minute apart.
  static int32_t record_number(Timestamp time, int32_t meter);
  // `joined` is the value from the last dimension, or the record's own feeder.
  static int32_t row_value(int32_t load, int32_t joined);

  // What a view that joins the previous record has in place of a record's load.
  static int32_t paired_load(int32_t load, std::optional<int32_t> previous);

  std::string query() const;
  std::string create_statement() const;
  ViewSpec replacement() const;

  Timestamp end_after(Timestamp time) const;
  Timestamp start_of(Timestamp end) const;
  // The time of the first record that that window can depend on.
  Timestamp needed_from(Timestamp end) const { return start_of(end) - reach; }
  // Those of its windows that end in `ends`.
  std::vector<Timestamp> ends_in(TimeRange ends) const;
  bool is_edge(Timestamp second) const;

  std::string name;
  Duration slide;
  Duration size;
  bool is_local = false;      // Its windows go by Berlin's time.
  bool by_meter = false;      // Otherwise by the last dimension that it joins, or by the record's own feeder.
  bool joins_groups = false;  // It or a view under it adds up the odd groups of its source, and the even.
  Join wiring = Join::kNone;
  Join districts = Join::kNone;
  bool joins_right = false;  // Both with closed => 'right'.
  Join previous = Join::kNone;
  Duration reach{};  // The `within` of that join, if it has it.
  Aggregates aggregates = Aggregates::kTop;
  int32_t load_min = 0;
  int64_t count_min = 1;
  int64_t total_divisor = 1;       // It shows only the multiples, so that changes make its rows come and go.
  bool counts_distinct = false;    // `n` is a count(DISTINCT ...) of what tells its records apart.
  std::optional<size_t> rows_max;  // It keeps so many groups of each window, those with the greatest totals.
  bool is_rollup = false;
  std::optional<size_t> source;         // The view that it is stacked on, which shows all its groups.
  std::optional<int32_t> new_load_min;  // It is replaced in the run.
  bool is_of_rows = false;              // It has no GROUP BY, and counts as `by_meter`.
  bool is_on_rows = false;              // Its source is such a view.
  bool is_ad_hoc = false;  // It counts what retention has left, while a view shows only whole windows.
};

}  // namespace millrace::simulation
