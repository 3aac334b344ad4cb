// The rules by which plans before format 3 read the paths of #> and #>>: a step that starts with a plus or a
// space is no array's index. Their finals must not change.
#pragma once

#include "expr/rewrite.h"

namespace millrace::expr {

// Starts the name of an operator that goes by them.
inline constexpr std::string_view kFirstPathRules = "first ";

// Gives them to all paths in `value` that might have such a step.
inline void keep_first_path_rules(Expr& value) {
  std::ranges::for_each(value.args, keep_first_path_rules);
  if (!value.is_call("#>") && !value.is_call("#>>")) return;
  const Expr& path = value.args.at(1);
  // A step keeps a space at its start only if that is quoted or escaped.
  if (!path.is_constant() || path.value.value_or("").find_first_of(R"(+"\)") != std::string::npos)
    value.function.insert(0, kFirstPathRules);
}

}  // namespace millrace::expr
