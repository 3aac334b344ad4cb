// Messages whose loss must not end a command, as when nobody reads them or their disk is full.
#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <tuple>

namespace millrace::cli {

template <class... Args>
void tell(std::FILE* stream, fmt::format_string<Args...> format, Args&&... args) {
  const std::string text = fmt::format(format, std::forward<Args>(args)...);
  std::ignore = std::fwrite(text.data(), 1, text.size(), stream);
}

}  // namespace millrace::cli
