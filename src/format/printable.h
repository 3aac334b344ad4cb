// Bytes from a user, made fit for a message or a text column.
#pragma once

#include <string>
#include <string_view>

namespace millrace::format {

// As much of the start of `text` as has at most `bytes_max` bytes and ends between two UTF-8 characters.
std::string_view whole_characters(std::string_view text, size_t bytes_max);

// The start of `raw`, as valid UTF-8 without NUL. If it is not that already, its odd bytes become \xNN.
std::string printable(std::string_view raw, size_t bytes_max = 400);

}  // namespace millrace::format
