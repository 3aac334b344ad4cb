// Functions as plans before format 3 have them. Their finals must not change.
#pragma once

#include "expr/rewrite.h"

namespace millrace::expr {

// Starts the name of such a function.
inline constexpr std::string_view kFirstPrefix = "first ";

// For #> and #>>, a step that starts with a plus or a space was no array's index. This changes those in
// `value` that might have such a step.
inline void keep_first_path_rules(Expr& value) {
  std::ranges::for_each(value.args, keep_first_path_rules);
  if (!value.is_call("#>") && !value.is_call("#>>")) return;
  const Expr& path = value.args.at(1);
  // A step keeps a space at its start only if that is quoted or escaped.
  if (!path.is_constant() || path.value.value_or("").find_first_of(R"(+"\)") != std::string::npos)
    value.function.insert(0, kFirstPrefix);
}

// A floating-point width_bucket rounded down before it added one, which can matter at a bucket's edge.
inline void keep_first_bucket_rules(Expr& value) {
  std::ranges::for_each(value.args, keep_first_bucket_rules);
  if (value.is_call("width_bucket") && value.args.at(0).type == kDouble)
    value.function.insert(0, kFirstPrefix);
}

}  // namespace millrace::expr
