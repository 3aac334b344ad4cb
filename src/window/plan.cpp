#include "window/plan.h"

#include <ranges>

#include "expr/functions/first_regex_rules.h"

namespace millrace::window {

namespace {

Reader reader_of(const Bytes& stored) {
  const auto format = from_bytes<uint32_t>(stored);
  if (format > kLayout)
    throw Error(sqlstate::kUnsupported, "this view was created by a newer version of Millrace");
  return Reader(stored, format);
}

}  // namespace

void keep_first_meanings(ViewPlan& plan) {
  for (expr::State& state : plan.states) {
    if (state.kind == expr::State::Kind::kDistinctSketch && state.inputs.at(0).type == expr::kJsonb)
      state.inputs[0] = expr::cast(state.inputs[0], expr::kText);
  }
  for_each_input(plan, expr::keep_first_regex_rules);
  for_each_result(plan, expr::keep_first_regex_rules);
}

ViewPlan parse_plan(const Bytes& stored) {
  Reader in = reader_of(stored);
  ViewPlan plan = decode<ViewPlan>(in);
  if (plan.format < 3) keep_first_meanings(plan);
  plan.format = kLayout;
  return plan;
}

std::optional<ViewPlan> try_parse_plan(const Bytes& stored) {
  try {
    return parse_plan(stored);
  } catch (const Error&) {
    return std::nullopt;
  }
}

WindowSpec window_of(const Bytes& stored) {
  Reader in = reader_of(stored);
  return decode<std::pair<uint32_t, WindowSpec>>(in).second;
}

bool shows_groups(const ViewPlan& plan) {
  return std::ranges::all_of(std::views::iota(size_t{0}, plan.keys.size()), [&](size_t key) {
    return std::ranges::any_of(plan.outputs, [&](const expr::Expr& output) {
      return output.is_column() && output.index == ViewPlan::kFirstKey + key;
    });
  });
}

void check(const ViewPlan& plan) {
  const Windows windows(plan.window);
  if (std::min(plan.window.slide, plan.window.size) < ViewPlan::kSlideMin) {
    throw Error(sqlstate::kInvalidParameter, "a view's size and slide must be at least {} ms",
                ViewPlan::kSlideMin / 1ms);
  }
  if (plan.revise_every && (*plan.revise_every < 100ms || *plan.revise_every > 24h)) {
    throw Error(sqlstate::kInvalidParameter, "revise_every must be between 100 ms and 24 hours");
  }
}

}  // namespace millrace::window
