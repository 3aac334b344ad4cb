// Names of SQL inside a string, as in the value of search_path or in 'grid."Load"'::regclass.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace millrace::format {

// The names between the separators. One without double quotes is folded to lower case. Nothing if the text is
// no such list.
std::optional<std::vector<std::string>> parse_identifiers(std::string_view text, char separator);

}  // namespace millrace::format
