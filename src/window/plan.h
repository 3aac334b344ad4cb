// A standing query, as the catalog stores it.
#pragma once

#include "expr/aggregate.h"
#include "window/spec.h"

namespace millrace::window {

// Store it with to_bytes() in catalog::ViewDef::plan, and read it with parse_plan(). ViewDef::columns
// describes `outputs`, without window_status.
struct ViewPlan {
  static constexpr Duration kSlideMin = 1ms;

  // The columns that `having` and `outputs` see: these two, the keys, then the finished states.
  static constexpr uint32_t kWindowStart = 0;
  static constexpr uint32_t kWindowEnd = 1;
  static constexpr uint32_t kFirstKey = 2;

  uint32_t format = kLayout;
  WindowSpec window;

  // `filter`, `keys` and `states` see the table's columns as they were when the view was created, followed by
  // window_start and window_end. A view that uses those two there shares nothing and scans each window anew.
  uint32_t table_columns = 0;
  std::optional<expr::Expr> filter;
  std::vector<expr::Expr> keys;  // GROUP BY, without window_start and window_end themselves.
  std::vector<expr::State> states;

  std::optional<expr::Expr> having;
  std::vector<expr::Expr> outputs;

  // The least time between two revisions of a provisional window. By default the slide, kept within 1 to 10
  // s.
  std::optional<Duration> revise_every;
};

// Throws kUnsupported if a later release stored it.
ViewPlan parse_plan(const Bytes& stored);

// Whether the outputs include every key as it is, so that a row tells which group it is of.
bool shows_groups(const ViewPlan& plan);

// Throws if a view cannot have this plan.
void check(const ViewPlan& plan);

}  // namespace millrace::window
