// A standing query, as the catalog stores it.
#pragma once

#include <functional>

#include "expr/aggregate.h"
#include "window/definition/spec.h"

namespace millrace::window {

// Which of a window's groups a view keeps. Its expressions see the columns that ViewPlan::having does.
struct Top {
  // These numbers are stored.
  enum class Ties : uint8_t { kByKeys, kShareRank };

  struct Order {
    expr::Expr value;
    bool descending = false;
    bool nulls_first = false;
  };

  std::vector<expr::Expr> partition;  // Each of its values has a top of its own.
  std::vector<Order> order;
  Ties ties = Ties::kByKeys;
  uint64_t count = UINT64_MAX;              // The last rank that is kept.
  expr::Expr filter = expr::boolean(true);  // It also sees the rank, and passes none beyond `count`.
};

// Store it with to_bytes() in catalog::ViewDef::plan, and read it with parse_plan(). ViewDef::columns
// describes `outputs`, without window_status.
struct ViewPlan {
  static constexpr Duration kSlideMin = 1ms;

  // The columns that `having` and `outputs` see: these two, the keys, then the finished states.
  static constexpr uint32_t kWindowStart = 0;
  static constexpr uint32_t kWindowEnd = 1;
  static constexpr uint32_t kFirstKey = 2;
  // With a top, `outputs` see one more.
  uint32_t rank_column() const { return kFirstKey + keys.size() + states.size(); }

  uint32_t format = kUnmarkedLayout;
  WindowSpec window;

  // `filter`, `keys` and `states` see the table's columns as they were when the view was created, followed by
  // window_start and window_end. A view that uses those two there shares nothing and scans each window anew.
  // A stacked view has its source's columns in place of the table's, and two that it never uses.
  uint32_t table_columns = 0;
  std::optional<expr::Expr> filter;
  std::vector<expr::Expr> keys;  // GROUP BY, without window_start and window_end themselves.
  std::vector<expr::State> states;

  std::optional<expr::Expr> having;
  std::vector<expr::Expr> outputs;

  // The least time between two revisions of a provisional window. By default the slide, kept within 1 to 10
  // s.
  std::optional<Duration> revise_every;
  Since<2> since_2;
  std::optional<Top> top;
  Since<6> since_6;
  // How far behind the watermark subscribers are sent the windows that change. By default 360 slides.
  std::optional<Duration> restate_within;
};

// Visits the expressions that are evaluated on records.
template <class Plan, class Visit>
void for_each_input(Plan& plan, Visit visit) {
  if (plan.filter) visit(*plan.filter);
  for (auto& key : plan.keys) visit(key);
  for (auto& state : plan.states) {
    if (state.filter) visit(*state.filter);
    for (auto& input : state.inputs) visit(input);
  }
}

// Visits those that are evaluated on groups.
template <class Plan, class Visit>
void for_each_result(Plan& plan, Visit visit) {
  if (plan.having) visit(*plan.having);
  for (auto& output : plan.outputs) visit(output);
  if (!plan.top) return;
  for (auto& value : plan.top->partition) visit(value);
  for (auto& order : plan.top->order) visit(order.value);
  visit(plan.top->filter);
}

template <class Plan, class Visit>
void for_each_value(Plan& plan, Visit visit) {
  for_each_input(plan, visit);
  for_each_result(plan, visit);
}

// Throws if a later release stored it, or if it is nested too deeply.
ViewPlan parse_plan(const Bytes& stored);
// The same, but just as it was stored. Only an upgrade needs that.
ViewPlan decode_plan(const Bytes& stored);
// For work on all views, which one that cannot run must not stop.
std::optional<ViewPlan> try_parse_plan(const Bytes& stored);
// Just that part. Throws kUnsupported if a later release stored it.
WindowSpec window_of(const Bytes& stored);

// Whether the outputs include every key as it is, so that a row tells which group it is of.
bool shows_groups(const ViewPlan& plan);

// Whether it names a zone that passes the test, or computes a zone's name.
bool may_use_zone(const ViewPlan& plan, const std::function<bool(std::string_view)>& test);
// The format::zone_digest() of each that it may use.
std::set<uint32_t> zone_digests_of(const ViewPlan& plan);

// Throws if a view cannot have this plan.
void check(const ViewPlan& plan);

}  // namespace millrace::window
