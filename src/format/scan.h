// What the parsers of this layer share.
#pragma once

#include <absl/strings/ascii.h>

#include <optional>

#include "base/error.h"
#include "column/type.h"
#include "format/options.h"

namespace millrace::format {

inline constexpr int64_t kMicrosPerSecond = 1'000'000;
inline constexpr int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
inline constexpr int64_t kMicrosPerHour = 60 * kMicrosPerMinute;
inline constexpr int64_t kMicrosPerDay = 24 * kMicrosPerHour;

inline constexpr std::string_view kInvalidDatetime = "22007";
inline constexpr std::string_view kDatetimeOverflow = "22008";
inline constexpr std::string_view kZoneOverflow = "22009";

// Abseil has a string_view of its own.
inline absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }
inline std::string lower(std::string_view text) { return absl::AsciiStrToLower(to_absl(text)); }
inline bool is_digit(char c) { return static_cast<unsigned char>(c - '0') < 10; }
inline bool is_letter(char c) { return static_cast<unsigned char>((c | 0x20) - 'a') < 26; }
inline bool is_space(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }

// Of a hexadecimal digit, or -1.
inline int hex_value(char c) {
  if (is_digit(c)) return c - '0';
  const int letter = (c | 0x20) - 'a';
  return letter >= 0 && letter < 6 ? letter + 10 : -1;
}

// Whether text that is empty or all spaces is a value of this type. For any other it means NULL in a file.
inline bool takes_blanks(Type type) { return type.id == TypeId::kText || type.id == TypeId::kBytes; }

inline std::string_view trim(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

// The input as a message may quote it: short, and valid UTF-8.
std::string excerpt(std::string_view text);
[[noreturn]] void throw_syntax(std::string_view type, std::string_view text,
                               std::string_view code = sqlstate::kInvalidText);

// Takes pieces from the front of a text.
class Scanner {
 public:
  explicit Scanner(std::string_view text) : rest_(text) {}

  bool done() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }
  // Zero past the end.
  char peek(size_t ahead = 0) const { return ahead < rest_.size() ? rest_[ahead] : '\0'; }

  bool take(char c) {
    if (done() || rest_.front() != c) return false;
    rest_.remove_prefix(1);
    return true;
  }

  // Takes an optional sign, and says whether it was a minus.
  bool take_minus() { return !take('+') && take('-'); }

  template <class Matches>
  std::string_view take_while(Matches matches) {
    size_t size = 0;
    while (size < rest_.size() && matches(rest_[size])) ++size;
    const std::string_view taken(rest_.data(), size);
    rest_.remove_prefix(size);
    return taken;
  }

  std::string_view take_digits() { return take_while(is_digit); }

 private:
  std::string_view rest_;
};

// The value of up to 18 digits. More give 10^18, which fails any range check.
inline int64_t digits_value(std::string_view digits) {
  while (digits.size() > 18 && digits.front() == '0') digits.remove_prefix(1);
  if (digits.size() > 18) return 1'000'000'000'000'000'000;
  int64_t value = 0;
  for (const char c : digits) value = value * 10 + (c - '0');
  return value;
}

// The value of the digits that follow a decimal point.
double fraction_value(std::string_view digits);

}  // namespace millrace::format
