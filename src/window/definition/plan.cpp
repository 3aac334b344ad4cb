#include "window/definition/plan.h"

#include <re2/re2.h>

#include <ranges>

#include "expr/functions/first_regex_rules.h"
#include "expr/functions/first_rules.h"

namespace millrace::window {

namespace {

Reader reader_of(const Bytes& stored) {
  const auto format = from_bytes<uint32_t>(stored);
  if (format > kLayout)
    throw Error(sqlstate::kUnsupported, "this view was created by a newer version of Millrace");
  return Reader(stored, format);
}

// Before format 2, CET and its kin had summer time everywhere, and every bare offset counted westwards.
bool may_name_changed_zone(const expr::Expr& call) {
  static const RE2 kChanged(R"((?i)[cemw]et|[+-]?\d[\d.:]*)");
  const auto is_instant = [](const expr::Expr& value) { return value.type == expr::kTimestamp; };
  return (is_instant(call) || std::ranges::any_of(call.args, is_instant)) &&
         std::ranges::any_of(call.args, [&](const expr::Expr& arg) {
           return arg.type == expr::kText &&
                  (arg.value ? RE2::FullMatch(*arg.value, kChanged) : !call.is_call("cast"));
         });
}

template <class Visit>
void for_each_value(ViewPlan& plan, Visit visit) {
  for_each_input(plan, visit);
  for_each_result(plan, visit);
}

}  // namespace

std::set<std::string_view> keep_first_meanings(ViewPlan& plan) {
  std::set<std::string_view> kept;
  for (expr::State& state : plan.states) {
    if (state.kind == expr::State::Kind::kDistinctSketch && state.inputs.at(0).type == expr::kJsonb) {
      state.inputs[0] = expr::cast(state.inputs[0], expr::kText);
      kept.insert("jsonb equality");
    }
  }
  if (plan.top && std::ranges::count(plan.top->partition, expr::kJsonb, &expr::Expr::type) > 0)
    kept.insert("jsonb equality");
  const auto keep = [&](std::string_view name, void (*rules)(expr::Expr&)) {
    for_each_value(plan, [&](expr::Expr& value) {
      const expr::Expr before = value;
      rules(value);
      if (value != before) kept.insert(name);
    });
  };
  keep("patterns", expr::keep_first_regex_rules);
  keep("width_bucket", expr::keep_first_bucket_rules);
  keep("jsonb paths", expr::keep_first_path_rules);
  return kept;
}

std::set<std::string_view> old_meanings(const Bytes& stored) {
  if (!try_parse_plan(stored)) return {};
  Reader in = reader_of(stored);
  ViewPlan plan = decode<ViewPlan>(in);
  std::set<std::string_view> kept;
  if (plan.format < 3) kept = keep_first_meanings(plan);
  if (plan.format < 2 && !plan.window.zone.empty() && plan.window.slide % std::chrono::weeks(1) == 0us)
    kept.insert("weeks");
  for_each_value(plan, [&](const expr::Expr& value) {
    expr::for_each_node(value, [&](const expr::Expr& node) {
      if (plan.format < 2 && may_name_changed_zone(node)) kept.insert("time zones");
      if (node.type == expr::kJsonb && (node.is_call("greatest") || node.is_call("least")))
        kept.insert("jsonb order");
    });
  });
  return kept;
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
