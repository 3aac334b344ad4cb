#include "expr/functions/registry.h"

#include <algorithm>

namespace millrace::expr {

const Registry& Registry::instance() {
  // Not const, since a test adds a function to it.
  static Registry registry = [] {
    Registry all;
    for (const auto add :
         {add_arithmetic, add_comparisons, add_conversions, add_finishers, add_number_templates,
          add_time_templates, add_jsonb, add_jsonb_builders, add_maths, add_text, add_patterns, add_bytea,
          add_time_arithmetic, add_time_buckets, add_time_fields}) {
      add(all);
    }
    return all;
  }();
  return registry;
}

const std::deque<Overload>* Registry::overloads(std::string_view name) const {
  const auto found = overloads_.find(name);
  return found == overloads_.end() ? nullptr : &found->second;
}

const Overload& Registry::implementation(const Expr& call) const {
  if (const auto found = generic_.find(call.function); found != generic_.end()) return found->second;
  if (const auto* candidates = overloads(call.function)) {
    const auto matches = [](TypeId id, const Expr& arg) { return arg.type.id == id; };
    for (const Overload& overload : *candidates) {
      if (overload.prepare && std::ranges::equal(overload.parameters, call.args, matches)) return overload;
    }
  }
  throw Error(sqlstate::kUnsupported, "this release has no function {}", call.function);
}

}  // namespace millrace::expr
