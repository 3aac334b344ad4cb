#include "server/http/request.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/error.h"
#include "format/parse.h"

namespace millrace::server::http {

std::string percent_decode(std::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    uint8_t byte = text[at];
    if (byte == '%') {
      const std::string_view digits = text.substr(at + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
        throw Error(sqlstate::kInvalidParameter, "the URL has a % without two hex digits");
      }
      at += 2;
    }
    decoded += static_cast<char>(byte);
  }
  format::check_utf8(decoded);
  return decoded;
}

void Request::set_target(std::string_view target) {
  format::check_utf8(target);
  path = target.substr(0, target.find('?'));
  std::string query(target.substr(std::min(path.size() + 1, target.size())));
  std::ranges::replace(query, '+', ' ');
  for (const auto part : std::views::split(query, '&')) {
    const std::string_view pair(part.begin(), part.end());
    const std::string_view name = pair.substr(0, pair.find('='));
    const std::string_view value = pair.substr(std::min(name.size() + 1, pair.size()));
    if (!pair.empty()) parameters.emplace(percent_decode(name), percent_decode(value));
  }
}

std::string_view Request::header(std::string_view name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string_view() : found->second;
}

void Request::allow_parameters(const std::vector<std::string_view>& names) const {
  for (const auto& [name, value] : parameters) {
    if (std::ranges::find(names, name) != names.end()) continue;
    throw Error(sqlstate::kInvalidParameter, "unknown parameter \"{}\"; this address takes: {}", name,
                fmt::join(names, ", "));
  }
}

std::optional<std::string> Request::parameter(std::string_view name) const {
  std::vector<std::string> values = parameter_list(name);
  if (values.size() > 1) throw Error(sqlstate::kInvalidParameter, "parameter \"{}\" is given twice", name);
  return values.empty() ? std::nullopt : std::optional(std::move(values.front()));
}

std::vector<std::string> Request::parameter_list(std::string_view name) const {
  std::vector<std::string> values;
  for (auto [at, end] = parameters.equal_range(name); at != end; ++at) {
    if (!at->second.empty()) values.push_back(at->second);
  }
  return values;
}

bool Request::chooses(std::string_view name, std::string_view usual, std::string_view other) const {
  const std::string value = parameter(name).value_or(std::string(usual));
  if (value == usual || value == other) return value == other;
  throw Error(sqlstate::kInvalidParameter, "{} must be \"{}\" or \"{}\", not \"{}\"", name, usual, other,
              value);
}

}  // namespace millrace::server::http
