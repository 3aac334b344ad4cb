// The rules by which plans before format 3 read regular expressions. Their finals must not change.
#pragma once

#include "expr/expr.h"

namespace millrace::expr {

// Starts a pattern that goes by them. PostgreSQL takes no such pattern.
inline constexpr std::string_view kFirstRules = "***1";

// Gives all patterns in `value` that start, unless they have it.
void keep_first_regex_rules(Expr& value);

// Into RE2's syntax. If the pattern has a lazy quantifier, the first match that RE2 finds is taken.
std::string translate_by_first_rules(std::string_view pattern);
bool has_lazy_quantifier(std::string_view pattern);

}  // namespace millrace::expr
