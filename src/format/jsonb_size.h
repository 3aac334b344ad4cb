// What making JSON will take, so that a caller can reserve it first.
#pragma once

#include <string_view>

namespace millrace::format {

// The memory that normalize_jsonb() takes for this text, with its result. The text need not be valid.
size_t bytes_to_normalize_jsonb(std::string_view text);
// The same for to_json_string().
size_t bytes_to_quote_json(std::string_view text);

}  // namespace millrace::format
