#include "query/parse/without_constants.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>

#include "format/printable.h"

namespace millrace::query {
namespace {

bool is_digit(char c) { return absl::ascii_isdigit(c); }
bool begins_name(char c) { return absl::ascii_isalpha(c) || c == '_' || (c & 0x80) != 0; }
bool continues_tag(char c) { return begins_name(c) || is_digit(c); }
bool continues_name(char c) { return continues_tag(c) || c == '$'; }
bool is_in_line(char c) { return c != '\n' && c != '\r'; }

bool is_word(std::string_view token, const char* word) {
  return absl::EqualsIgnoreCase({token.data(), token.size()}, word);
}

// It follows PostgreSQL's scan.l. What is left open runs to the end of the text.
class Scanner {
 public:
  enum class Kind : uint8_t { kSpace, kConstant, kParameter, kOther };

  explicit Scanner(std::string_view sql) : sql_(sql) {}

  bool has_ended() const { return at_ >= sql_.size(); }
  std::string_view token() const { return sql_.substr(begin_, at_ - begin_); }

  Kind next() {
    begin_ = at_;
    if (skip_space()) return Kind::kSpace;
    const char first = peek();
    if (first == '\'') return skip_string(false);
    if (first == '$') return skip_dollar();
    if (is_digit(first) || (first == '.' && is_digit(peek(1)))) return skip_number();
    if (first == '"') {
      skip_through("\"", 1);
      return Kind::kOther;
    }
    ++at_;
    if (!begins_name(first)) return Kind::kOther;
    const char letter = absl::ascii_tolower(first);
    if (letter == 'u' && peek() == '&' && peek(1) == '\'') ++at_;
    if (peek() == '\'' && (std::string_view("benx").contains(letter) || at_ > begin_ + 1))
      return skip_string(letter == 'e');
    skip_while(continues_name);
    return Kind::kOther;
  }

 private:
  char peek(size_t ahead = 0) const { return at_ + ahead < sql_.size() ? sql_[at_ + ahead] : '\0'; }
  bool is_at(char first, char second) const { return peek() == first && peek(1) == second; }

  void skip_while(bool (*test)(char)) {
    while (!has_ended() && test(peek())) ++at_;
  }

  void skip_through(std::string_view end, size_t from) {
    at_ = std::min(sql_.find(end, at_ + from), sql_.size()) + end.size();
  }

  // Comments too. Returns whether there was any.
  bool skip_space() {
    for (const size_t from = at_;;) {
      if (absl::ascii_isspace(peek())) {
        ++at_;
      } else if (is_at('-', '-')) {
        skip_while(is_in_line);
      } else if (is_at('/', '*')) {
        skip_comment();
      } else {
        return at_ > from;
      }
    }
  }

  void skip_comment() {
    at_ += 2;
    for (size_t depth = 1; depth > 0 && !has_ended();) {
      const bool opens = is_at('/', '*');
      const bool closes = is_at('*', '/');
      depth = depth + opens - closes;
      at_ += opens || closes ? 2 : 1;
    }
  }

  // A string goes on in the next one if a line ends between them, and keeps its kind.
  Kind skip_string(bool has_escapes) {
    while (true) {
      for (++at_; !has_ended() && (peek() != '\'' || peek(1) == '\'');)
        at_ += peek() == '\'' || (has_escapes && peek() == '\\') ? 2 : 1;
      const size_t end = ++at_;
      skip_space();
      if (peek() == '\'' && !std::ranges::all_of(sql_.substr(end, at_ - end), is_in_line)) continue;
      at_ = end;
      return Kind::kConstant;
    }
  }

  Kind skip_dollar() {
    ++at_;
    if (is_digit(peek())) {
      skip_while(is_digit);
      return Kind::kParameter;
    }
    skip_while(continues_tag);
    if (peek() != '$') {
      at_ = begin_ + 1;
      return Kind::kOther;
    }
    ++at_;
    skip_through(token(), 0);
    return Kind::kConstant;
  }

  Kind skip_number() {
    skip_while([](char c) { return is_digit(c) || c == '.'; });
    if (absl::ascii_tolower(peek()) == 'e' && (peek(1) == '+' || peek(1) == '-') && is_digit(peek(2)))
      at_ += 2;
    skip_while(continues_tag);
    return Kind::kConstant;
  }

  std::string_view sql_;
  size_t begin_ = 0;
  size_t at_ = 0;
};

// SET takes a bare word or a quoted name for a string, also within ALTER ROLE and ALTER SYSTEM.
class SettingValues {
 public:
  // Call it with each token of one statement but its spaces.
  bool is_value(std::string_view token) {
    const auto is_any = [&](auto... words) { return (is_word(token, words) || ...); };
    using enum Place;
    switch (place_) {
      case kStart:
        place_ = is_any("set") ? kName : is_any("alter") ? kAfterAlter : kElsewhere;
        break;
      case kAfterAlter:
        place_ = is_any("role", "user", "system", "database") ? kBeforeSet : kElsewhere;
        break;
      case kBeforeSet:
        if (is_any("set")) place_ = kName;
        break;
      case kName:
        if (is_any("=", "to", "zone")) place_ = kValues;
        break;
      case kValues:
        return (begins_name(token.front()) || token.front() == '"') && !is_any("default", "to");
      case kElsewhere:
        break;
    }
    return false;
  }

 private:
  enum class Place : uint8_t { kStart, kAfterAlter, kBeforeSet, kName, kValues, kElsewhere };

  Place place_ = Place::kStart;
};

uint32_t last_parameter(std::string_view sql) {
  uint32_t last = 0;
  if (!sql.contains('$')) return last;
  for (Scanner scanner(sql); !scanner.has_ended();) {
    if (scanner.next() != Scanner::Kind::kParameter) continue;
    uint16_t number = 0;
    std::from_chars(scanner.token().begin() + 1, scanner.token().end(), number);
    last = std::max<uint32_t>(last, number);
  }
  return last;
}

}  // namespace

std::string without_constants(std::string_view sql, size_t bytes_max) {
  // So that a text of long constants takes no long time either.
  const std::string_view head = sql.substr(0, 16 * bytes_max);
  uint32_t number = last_parameter(head);
  std::string text;
  text.reserve(std::min(head.size(), bytes_max));
  bool follows_is = false;  // IS TRUE has no constant.
  SettingValues setting_values;
  for (Scanner scanner(head); !scanner.has_ended() && text.size() <= bytes_max;) {
    const Scanner::Kind kind = scanner.next();
    const std::string_view token = scanner.token();
    if (kind == Scanner::Kind::kSpace) {
      if (!text.empty() && !scanner.has_ended()) text += ' ';
      continue;
    }
    if (setting_values.is_value(token) || kind == Scanner::Kind::kConstant ||
        (!follows_is && (is_word(token, "true") || is_word(token, "false")))) {
      if (!text.empty() && continues_name(text.back())) text += ' ';
      text += '$' + std::to_string(++number);
    } else {
      text += token;
    }
    follows_is = is_word(token, "is") || (follows_is && is_word(token, "not"));
  }
  if (text.size() <= bytes_max && head.size() == sql.size()) return text;
  // The head may have ended within a character.
  const bool may_be_cut = !text.empty() && (text.back() & 0x80) != 0;
  return std::string(format::whole_characters(text, std::min(bytes_max, text.size() - may_be_cut))) + "...";
}

}  // namespace millrace::query
