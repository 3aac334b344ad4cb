#include "window/definition/old_plans.h"

#include "expr/value_hash.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr std::string_view kFunctionMark = "first ";
constexpr std::string_view kPatternMark = "***1";

void drop_marks(Expr& value) {
  std::ranges::for_each(value.args, drop_marks);
  if (value.function.starts_with(kFunctionMark)) value.function.erase(0, kFunctionMark.size());
  if (!takes_pattern(value)) return;
  Expr& pattern = value.args[1];
  if (pattern.value && pattern.value->starts_with(kPatternMark)) {
    pattern.value->erase(0, kPatternMark.size());
  } else if (pattern.is_call("||") && pattern.args[0].value == kPatternMark) {
    pattern = auto(pattern.args[1]);
  }
}

}  // namespace

void drop_old_meanings(ViewPlan& plan) {
  for_each_value(plan, drop_marks);
  if (plan.top)
    std::ranges::transform(plan.top->partition, plan.top->partition.begin(), expr::grouping_order);
}

bool takes_pattern(const Expr& value) {
  constexpr std::string_view kFunctions[] = {"~",         "regexp_like",    "regexp_count",
                                             "substring", "regexp_replace", "regexp_replace all"};
  return std::ranges::any_of(kFunctions, [&](std::string_view name) { return value.is_call(name); }) &&
         value.args.at(1).type.id == TypeId::kText;
}

}  // namespace millrace::window
