// What Statement::parse() throws if the parser knows where the text went wrong.
#pragma once

#include "base/error.h"

namespace millrace::query {

struct SyntaxError : Error {
  SyntaxError(Error error, size_t position) : Error(std::move(error)), position(position) {}

  size_t position;  // In characters, counted from 1.
};

}  // namespace millrace::query
