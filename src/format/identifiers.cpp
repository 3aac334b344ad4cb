#include "format/identifiers.h"

#include <absl/strings/ascii.h>

namespace millrace::format {

std::optional<std::vector<std::string>> parse_identifiers(std::string_view text, char separator) {
  std::vector<std::string> names;
  const auto skip_spaces = [&] {
    text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  };
  skip_spaces();
  for (bool has_more = !text.empty(); has_more;) {
    std::string& name = names.emplace_back();
    if (!text.starts_with('"')) {
      name = text.substr(0, text.find(separator));
      text.remove_prefix(name.size());
      absl::AsciiStrToLower(&name);
      absl::StripTrailingAsciiWhitespace(&name);
      if (name.empty()) return std::nullopt;
    }
    while (text.starts_with('"')) {
      const size_t end = text.find('"', 1);
      if (end == std::string_view::npos) return std::nullopt;
      name += text.substr(1, end - 1);
      text.remove_prefix(end + 1);
      if (text.starts_with('"')) name += '"';
    }
    skip_spaces();
    has_more = !text.empty();
    if (has_more && !text.starts_with(separator)) return std::nullopt;
    text.remove_prefix(has_more ? 1 : 0);
    skip_spaces();
  }
  return names;
}

}  // namespace millrace::format
