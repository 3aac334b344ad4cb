#include "expr/functions/first_regex_rules.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace millrace::expr {
namespace {

using Text = std::string_view;

bool takes_pattern(const Expr& value) {
  constexpr Text kFunctions[] = {"~",         "regexp_like",    "regexp_count",
                                 "substring", "regexp_replace", "regexp_replace all"};
  return std::ranges::any_of(kFunctions, [&](Text name) { return value.is_call(name); }) &&
         value.args.at(1).type.id == TypeId::kText;
}

}  // namespace

void keep_first_regex_rules(Expr& value) {
  std::ranges::for_each(value.args, keep_first_regex_rules);
  if (!takes_pattern(value)) return;
  Expr& pattern = value.args[1];
  const Expr start = text(std::string(kFirstRules));
  if (pattern.is_constant()) {
    if (pattern.value && !pattern.value->starts_with(kFirstRules)) pattern.value->insert(0, kFirstRules);
  } else if (!pattern.is_call("||") || pattern.args[0] != start) {
    pattern = call("||", {start, pattern});
  }
}

std::string translate_by_first_rules(Text pattern) {
  std::string out;
  for (size_t at = 0; at < pattern.size(); ++at) {
    const Text rest = pattern.substr(at);
    if (rest.starts_with("(?=") || rest.starts_with("(?!") || rest.starts_with("(?<"))
      throw Error(sqlstate::kUnsupported, "lookaround in regular expressions is not supported");
    if (rest[0] != '\\' || rest.size() == 1) {
      out += rest[0];
      continue;
    }
    const char escape = pattern[++at];
    if (escape == 'y' || escape == 'Y' || escape == 'Z') {
      out += escape == 'y' ? "\\b" : escape == 'Y' ? "\\B" : "\\z";
    } else if (!absl::ascii_isalnum(escape) || Text("AdDsSwWafnrtv").contains(escape)) {
      out += rest.substr(0, 2);
    } else {
      throw Error(sqlstate::kUnsupported, "\\{} in regular expressions is not supported", escape);
    }
  }
  return out;
}

bool has_lazy_quantifier(Text pattern) {
  for (size_t at = 0; at + 1 < pattern.size(); at += pattern[at] == '\\' ? 2 : 1) {
    if (Text("*+?}").contains(pattern[at]) && pattern[at + 1] == '?') return true;
  }
  return false;
}

}  // namespace millrace::expr
