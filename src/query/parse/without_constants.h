// A statement's text as the query log keeps it.
#pragma once

#include <string>
#include <string_view>

namespace millrace::query {

// The text with $1, $2 and so on in place of its strings, numbers, TRUE, FALSE and the values of SET,
// numbered on from its own parameters. Comments go too, and white space shrinks to one blank. It ends with
// "..." if it would be longer than `bytes_max`.
//
// Every statement passes through it, so it has a scanner of its own: the parser's hands over its tokens
// through Protobuf.
std::string without_constants(std::string_view sql, size_t bytes_max);

}  // namespace millrace::query
