#include "expr/json.h"

#include <bit>
#include <cctype>
#include <charconv>
#include <cstring>

#include "base/exertion.h"
#include "expr/decimal.h"

namespace millrace::expr::json {
namespace {

bool is_container(std::string_view value) { return value.starts_with('{') || value.starts_with('['); }
bool is_number(std::string_view value) { return type_of(value) == "number"; }

// The place of the first of these characters from `at` on, or else the end. It reads nothing beyond `text`.
template <char... kWanted>
size_t find_from(std::string_view text, size_t at) {
  using Block = char __attribute__((ext_vector_type(16)));
  using Flags = bool __attribute__((ext_vector_type(16)));
  for (; at + sizeof(Block) <= text.size(); at += sizeof(Block)) {
    Block block;
    std::memcpy(&block, &text[at], sizeof block);
    const auto found =
        __builtin_bit_cast(uint16_t, __builtin_convertvector(((block == kWanted) | ...), Flags));
    if (found != 0) return at + std::countr_zero(found);
  }
  while (at < text.size() && ((text[at] != kWanted) && ...)) ++at;
  return at;
}

// Of the string that `text` begins with, with its quotes.
size_t string_length(std::string_view text) {
  size_t at = 1;
  while ((at = find_from<'"', '\\'>(text, at)) < text.size() && text[at] == '\\') at += 2;
  return std::min(at + 1, text.size());
}

// Of the value that `text` begins with.
size_t value_length(std::string_view text) {
  if (text.starts_with('"')) return string_length(text);
  if (!is_container(text)) return find_from<',', '}', ']'>(text, 0);
  size_t at = 1;
  for (int depth = 1; depth > 0 && (at = find_from<'"', '{', '[', '}', ']'>(text, at)) < text.size();) {
    const char c = text[at];
    if (c != '"') depth += c == '{' || c == '[' ? 1 : -1;
    at += c == '"' ? string_length(text.substr(at)) : 1;
  }
  return at;
}

std::string_view take(std::string_view& text, size_t length) {
  const std::string_view taken = text.substr(0, length);
  text.remove_prefix(taken.size());
  return taken;
}

bool contains_nested(std::string_view value, std::string_view part) {
  if (type_of(value) != type_of(part)) return false;
  if (!is_container(part)) return is_number(part) ? trim_printed(value) == trim_printed(part) : value == part;
  for (Items wanted(part); wanted.next();) {
    bool found = false;
    for (Items held(value); !found && held.next();) {
      note_work(held.key().size() + held.value().size() + 16);
      found = held.key() == wanted.key() && contains_nested(held.value(), wanted.value());
    }
    if (!found) return false;
  }
  return true;
}

}  // namespace

std::string_view type_of(std::string_view value) {
  switch (value.empty() ? 'n' : value[0]) {
    case '{':
      return "object";
    case '[':
      return "array";
    case '"':
      return "string";
    case 't':
    case 'f':
      return "boolean";
    case 'n':
      return "null";
    default:
      return "number";
  }
}

bool Items::next() {
  // What is left begins with the opening bracket, with ", ", or with the closing bracket.
  if (rest_.size() <= 2) return false;
  take(rest_, rest_[0] == ',' ? 2 : 1);
  if (in_object_) {
    key_ = take(rest_, string_length(rest_));
    take(rest_, 2);
  }
  value_ = take(rest_, value_length(rest_));
  return true;
}

size_t count_items(std::string_view value) {
  size_t count = 0;
  for (Items items(value); items.next();) ++count;
  return count;
}

std::optional<std::string_view> member(std::string_view value, std::string_view key) {
  // A quote after a space or brace and before a letter can only open a string. So in a flat object, as most
  // are, such a key is found by searching for it.
  if (value.starts_with('{') && std::isalpha(static_cast<unsigned char>(key[1])) != 0) {
    const size_t at = value.find(key.substr(1), 2);
    if (at == std::string_view::npos) return std::nullopt;
    const std::string_view after = value.substr(at + key.size() - 1);
    const bool is_key = value[at - 1] == '"' && (at == 2 || value[at - 2] == ' ') && after.starts_with(": ");
    if (is_key && !value.substr(1, at - 1).contains('{'))
      return after.substr(2, value_length(after.substr(2)));
  }
  for (Items items(value); items.next();) {
    if (items.key() == key) return items.value();
  }
  return std::nullopt;
}

std::optional<std::string_view> element(std::string_view value, int64_t index) {
  if (!value.starts_with('[')) return std::nullopt;
  if (index < 0) index += static_cast<int64_t>(count_items(value));
  for (Items items(value); items.next(); --index) {
    if (index == 0) return items.value();
  }
  return std::nullopt;
}

void append_text(std::string& out, std::string_view value) {
  if (!value.starts_with('"')) {
    out.append(value);
    return;
  }
  constexpr std::string_view kEscapes = "bfnrt";
  std::string_view rest = value.substr(1, value.size() - 2);
  while (out.append(take(rest, rest.find('\\'))), rest.size() >= 2) {
    char c = take(rest, 2)[1];
    // Only control characters are written as \u00XX.
    if (c == 'u') {
      const std::string_view digits = take(rest, 4);
      std::from_chars(digits.begin(), digits.end(), c, 16);
    } else if (kEscapes.contains(c)) {
      c = "\b\f\n\r\t"[kEscapes.find(c)];
    }
    out.push_back(c);
  }
}

bool contains(std::string_view value, std::string_view part) {
  if (!value.starts_with('[') || is_container(part)) return contains_nested(value, part);
  return contains_nested(value, "[" + std::string(part) + "]");
}

std::string comparable(std::string_view value) {
  std::string out;
  while (!value.empty()) {
    if (value[0] == '"') {
      out.append(take(value, string_length(value)));
    } else if (value[0] >= '0' && value[0] <= '9') {
      out.append(trim_printed(take(value, value.find_first_not_of("0123456789."))));
    } else {
      out.append(take(value, 1));
    }
  }
  return out;
}

}  // namespace millrace::expr::json
