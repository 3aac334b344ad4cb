// PostgreSQL's regular expressions, in RE2's syntax.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace millrace::expr {

struct TranslatedRegex {
  std::string pattern;
  // Given if the whole match is to be the shortest, not the longest, which the pattern's first quantifier
  // decides: the pattern with every quantifier lazy.
  std::optional<std::string> all_lazy;
};

// What RE2 lacks, or reads otherwise, is refused.
TranslatedRegex translate_regex(std::string_view pattern);

}  // namespace millrace::expr
