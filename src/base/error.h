// Failures. An expected one (no leader, no room, a silent peer) is returned as a Result. One that ends a
// statement or a decode is thrown. A broken invariant stops the process, in release builds too.
#pragma once

#include <fmt/core.h>

#include <exception>
#include <expected>
#include <source_location>
#include <string>
#include <string_view>

namespace millrace {

namespace sqlstate {
inline constexpr std::string_view kUnsupported = "0A000";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kOutOfRange = "22003";
inline constexpr std::string_view kInvalidParameter = "22023";
inline constexpr std::string_view kInvalidText = "22P02";
inline constexpr std::string_view kNotAllowed = "42501";
inline constexpr std::string_view kUndefinedTable = "42P01";
inline constexpr std::string_view kOutOfMemory = "53200";
inline constexpr std::string_view kLimitExceeded = "54000";
inline constexpr std::string_view kBusy = "55006";  // Between nodes: ask the same one again, a little later.
inline constexpr std::string_view kCancelled = "57014";
inline constexpr std::string_view kUnavailable = "57P03";  // A retry can help.
inline constexpr std::string_view kIo = "58030";
inline constexpr std::string_view kInternal = "XX000";
inline constexpr std::string_view kDamaged = "XX001";
}  // namespace sqlstate

// A failure as users see it: a SQLSTATE and a message.
class Error : public std::exception {
 public:
  template <class... Args>
  Error(std::string_view code, fmt::format_string<Args...> format, Args&&... args)
      : code_(code), message_(fmt::format(format, std::forward<Args>(args)...)) {}

  const std::string& code() const { return code_; }
  const std::string& message() const { return message_; }
  bool is(std::string_view code) const { return code_ == code; }
  const char* what() const noexcept override { return message_.c_str(); }

 private:
  std::string code_;
  std::string message_;
};

template <class T = void>
using Result = std::expected<T, Error>;

template <class... Args>
[[nodiscard]] std::unexpected<Error> fail(std::string_view code, fmt::format_string<Args...> format,
                                          Args&&... args) {
  return std::unexpected(Error(code, format, std::forward<Args>(args)...));
}

// Turns an expected failure into one that ends the statement.
template <class T>
T or_throw(Result<T> result) {
  if (!result) throw Error(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

[[noreturn]] void panic(std::string_view why, std::source_location where = std::source_location::current());

inline void invariant(bool holds, std::string_view what,
                      std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]]
    panic(what, where);
}

}  // namespace millrace
