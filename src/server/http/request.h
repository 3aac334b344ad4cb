// The head of an HTTP request.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace millrace::server::http {

struct Request {
  std::string method;
  std::string path;  // Still percent-encoded.
  std::multimap<std::string, std::string, std::less<>> parameters;
  std::map<std::string, std::string, std::less<>> headers;  // By lower-case name.
  // As Socket has them.
  Instant arrived_at;  // Its sender still wanted it then.
  Instant began_at;    // See Socket::input_arrived_at().

  // Fills `path` and `parameters`. Throws if the encoding is wrong.
  void set_target(std::string_view target);

  // Empty if there is none.
  std::string_view header(std::string_view name) const;

  // Throws if there is a parameter other than these, so that a misspelt one does not pass unnoticed.
  void allow_parameters(const std::vector<std::string_view>& names) const;
  // Nothing if it is missing or empty. Throws if it is repeated.
  std::optional<std::string> parameter(std::string_view name) const;
  std::vector<std::string> parameter_list(std::string_view name) const;
  // Whether a parameter that has two choices is `other` rather than `usual`. Throws if it is neither.
  bool chooses(std::string_view name, std::string_view usual, std::string_view other) const;
};

// Throws unless the result is UTF-8.
std::string percent_decode(std::string_view text);

}  // namespace millrace::server::http
