// Finding the parts of a statement in its text, since a parse tree says only where each begins.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace millrace::query {

struct TextSpan {
  size_t begin = 0;
  size_t end = 0;
};

// The tokens of a text that has been parsed, without its comments.
class Tokens {
 public:
  explicit Tokens(const std::string& text);

  // From after the AS of a CREATE to the last token.
  TextSpan query() const;
  // The name that begins here, with up to `parts` parts.
  TextSpan name_at(size_t location, size_t parts = SIZE_MAX) const;
  TextSpan call_at(size_t location) const;
  // The word TABLE, if it comes just before the name that begins here.
  std::optional<TextSpan> table_before(size_t location) const;
  // What is inside the brackets of the first USING (...) from here on.
  TextSpan using_from(size_t location) const;

 private:
  struct Token {
    int kind;
    TextSpan span;
  };

  size_t place_of(size_t location) const;
  // The same token, or the bracket that closes it.
  size_t end_of_item(size_t place) const;

  std::vector<Token> tokens_;
};

}  // namespace millrace::query
