#pragma once

#include <string_view>

namespace millrace::format {

inline std::string_view without_byte_order_marks(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  while (text.starts_with(kMark)) text.remove_prefix(kMark.size());
  return text;
}

}  // namespace millrace::format
