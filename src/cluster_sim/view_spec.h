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
// filter, joins and grouping of its source.
struct ViewSpec {
  enum class Join : uint8_t { kNone, kInner, kLeft };
  // With only sums, `top` is zero. The model does not know the further columns of kMany.
  enum class Aggregates : uint8_t { kSums, kTop, kMany };
  // The group of the records that a left join finds no row for.
  static constexpr int32_t kUnjoined = -1;

  std::string query() const;
  std::string create_statement() const;
  ViewSpec replacement() const;

  Timestamp end_after(Timestamp time) const;
  Timestamp start_of(Timestamp end) const;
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
  Aggregates aggregates = Aggregates::kTop;
  int32_t load_min = 0;
  int64_t count_min = 1;
  int64_t total_divisor = 1;  // It shows only the multiples, so that changes make its rows come and go.
  bool is_rollup = false;
  std::optional<size_t> source;         // The view that it is stacked on, which shows all its groups.
  std::optional<int32_t> new_load_min;  // It is replaced in the run.
  bool is_ad_hoc = false;  // It counts what retention has left, while a view shows only whole windows.
};

}  // namespace millrace::simulation
