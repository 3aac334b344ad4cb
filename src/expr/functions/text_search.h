// Finding a short text in a long one, with vector instructions.
#pragma once

#include <string_view>

namespace millrace::expr {

// As string_view::find(), and about linear in the text even for a repetitive one.
size_t find_text(std::string_view text, std::string_view wanted, size_t from = 0);
// The same, where ASCII's capitals in `text` count as small letters. `wanted` has none.
size_t find_folded_text(std::string_view text, std::string_view wanted, size_t from = 0);

}  // namespace millrace::expr
