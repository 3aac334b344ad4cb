#include "window/definition/plan.h"

#include <ranges>

#include "expr/rewrite.h"
#include "format/zone.h"
#include "format/zone_rules.h"
#include "window/definition/old_plans.h"

namespace millrace::window {

namespace {

Reader reader_of(const Bytes& stored) {
  const auto format = from_bytes<uint32_t>(stored);
  if (format > kUnmarkedLayout)
    throw Error(sqlstate::kUnsupported, "this view was created by a newer version of Millrace");
  return Reader(stored, format);
}

}  // namespace

ViewPlan decode_plan(const Bytes& stored) {
  Reader in = reader_of(stored);
  return decode<ViewPlan>(in);
}

ViewPlan parse_plan(const Bytes& stored) {
  ViewPlan plan = decode_plan(stored);
  if (plan.format < 6) drop_old_meanings(plan);
  plan.format = kUnmarkedLayout;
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

std::set<uint32_t> zone_digests_of(const ViewPlan& plan) {
  std::set<uint32_t> digests;
  const auto note = [&](std::string_view name) {
    if (!format::is_listed_zone(name)) return false;
    const std::optional<std::string> listed = format::loaded_name(format::find_zone(name));
    if (listed) digests.insert(format::zone_digest(*listed));
    return !listed;
  };
  if (may_use_zone(plan, note)) digests.insert(format::digest_of_all_zones());
  return digests;
}

bool may_use_zone(const ViewPlan& plan, const std::function<bool(std::string_view)>& test) {
  bool uses = test(plan.window.zone);
  const auto note = [&](const expr::Expr& node) {
    const bool takes_zone = node.is_call("timezone") || node.is_call("date_trunc");
    for (const expr::Expr& arg : node.args) {
      if (arg.type == expr::kText) uses |= arg.value ? test(*arg.value) : takes_zone;
    }
  };
  for_each_value(plan, [&](const expr::Expr& value) { expr::for_each_node(value, note); });
  return uses;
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
