// The pieces into which PostgreSQL cuts a date, timestamp or interval, and the words among them.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace millrace::format {

struct TimeToken {
  enum class Kind : uint8_t {
    kNumber,    // "5", "1.5"
    kClock,     // "13:00:00.5"
    kSigned,    // "+02:00", "-1.5", "-infinity"
    kWord,      // "jan"
    kCompound,  // "2027-01-05", "jan-5-27", "europe/berlin", "utc+2"
  };

  Kind kind;
  std::string_view text;  // In lower case.
};

// Spaces and other punctuation between tokens are dropped.
class TimeTokens {
 public:
  explicit TimeTokens(std::string_view text);
  TimeTokens(const TimeTokens&) = delete;
  TimeTokens& operator=(const TimeTokens&) = delete;

  // False if the text is too long, or has a character that no token may have.
  bool valid() const { return valid_; }
  std::span<const TimeToken> all() const { return std::span(tokens_).first(count_); }

 private:
  static constexpr size_t kBytesMax = 256;
  static constexpr size_t kTokensMax = 25;

  std::array<char, kBytesMax> text_;
  std::array<TimeToken, kTokensMax> tokens_;
  size_t count_ = 0;
  bool valid_ = false;
};

// `words` has a space on either side of each.
bool is_among(std::string_view word, std::string_view words);

// From 1, or 0 for any other word.
int month_named(std::string_view word);
bool is_weekday(std::string_view word);

}  // namespace millrace::format
