// The ways in which PostgreSQL writes bytes as text. Bad text throws an Error with PostgreSQL's SQLSTATE.
#pragma once

#include <string>
#include <string_view>

namespace millrace::format {

// A value of the type bytea is read as `\x` and hexadecimal digits, or else in the escape format.
std::string parse_bytea(std::string_view text);
// "\x00ff"
std::string print_bytea(std::string_view bytes);

// The formats of SQL's encode() and decode().
std::string encode_hex(std::string_view bytes);
std::string decode_hex(std::string_view text);
// In lines of 76 characters.
std::string encode_base64(std::string_view bytes);
std::string decode_base64(std::string_view text);
// A backslash is doubled, and a byte that is zero or beyond ASCII becomes one with three octal digits.
std::string encode_escape(std::string_view bytes);
std::string decode_escape(std::string_view text);

}  // namespace millrace::format
