#include "format/array.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "base/error.h"

namespace millrace::format {
namespace {

std::string_view without_leading_spaces(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  return text;
}

// Takes one element off the front, and leaves what follows it. False if it is malformed.
bool take_element(std::string_view& rest, ArrayElement& element) {
  if (rest.starts_with('{'))
    throw Error(sqlstate::kUnsupported, "an array of more than one dimension is not supported");
  const bool quoted = rest.starts_with('"');
  std::string text;
  size_t literal_size = 0;  // Spaces up to the last escape are part of the value.
  size_t at = quoted ? 1 : 0;
  for (; at < rest.size() && rest[at] != (quoted ? '"' : ','); ++at) {
    if (!quoted && std::string_view("{}\"").contains(rest[at])) return false;
    const bool escaped = rest[at] == '\\';
    if (escaped && ++at == rest.size()) return false;
    text += rest[at];
    if (escaped) literal_size = text.size();
  }
  if (quoted ? at++ == rest.size() : text.empty()) return false;
  rest = without_leading_spaces(rest.substr(at));
  while (!quoted && text.size() > literal_size && absl::ascii_isspace(text.back())) text.pop_back();
  if (quoted || literal_size > 0 || absl::AsciiStrToLower(text) != "null") element = std::move(text);
  return true;
}

}  // namespace

std::vector<ArrayElement> parse_array(std::string_view literal) {
  const auto malformed = [&] {
    constexpr size_t kQuotedBytesMax = 200;
    return Error(sqlstate::kInvalidText, "malformed array literal: \"{}\"",
                 literal.size() <= kQuotedBytesMax ? literal : "...");
  };
  std::string_view rest = without_leading_spaces(literal);
  while (!rest.empty() && absl::ascii_isspace(rest.back())) rest.remove_suffix(1);
  if (rest.starts_with('[') && rest.contains("]={"))
    throw Error(sqlstate::kUnsupported, "an array with explicit bounds is not supported");
  if (!rest.starts_with('{') || !rest.ends_with('}')) throw malformed();
  rest = without_leading_spaces(rest.substr(1, rest.size() - 2));
  std::vector<ArrayElement> elements;
  while (!rest.empty()) {
    if (elements.size() == kArrayElementsMax)
      throw Error(sqlstate::kLimitExceeded, "an array can have at most {} elements", kArrayElementsMax);
    if (!take_element(rest, elements.emplace_back())) throw malformed();
    if (rest.empty()) break;
    if (rest.front() != ',') throw malformed();
    rest = without_leading_spaces(rest.substr(1));
    if (rest.empty()) throw malformed();
  }
  return elements;
}

std::string print_array(std::span<const ArrayElement> elements) {
  std::string literal = "{";
  for (const ArrayElement& element : elements) {
    if (literal.size() > 1) literal += ',';
    if (!element) {
      literal += "NULL";
      continue;
    }
    if (!element->empty() && !absl::EqualsIgnoreCase({element->data(), element->size()}, "null") &&
        element->find_first_of("{},\"\\ \t\n\r\v\f") == std::string::npos) {
      literal += *element;
      continue;
    }
    literal += '"';
    for (const char c : *element) {
      if (c == '"' || c == '\\') literal += '\\';
      literal += c;
    }
    literal += '"';
  }
  return literal + '}';
}

}  // namespace millrace::format
