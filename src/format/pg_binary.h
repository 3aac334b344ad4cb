// Single values in PostgreSQL's binary form, as parameters, results and COPY carry them.
#pragma once

#include <bit>

#include "column/builder.h"

namespace millrace::format {

inline constexpr char kJsonbVersion = 1;  // The first byte of a binary jsonb.

// Adds one value of the builder's type, or throws and adds none.
void parse_binary(std::string_view bytes, ColumnBuilder& out);

// The value is not NULL. Its length is not written.
void print_binary(Buffer& out, const Column& column, size_t row);

template <std::integral T>
T load_big_endian(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(T));
  return std::byteswap(value);
}

template <std::integral T>
void put_big_endian(Buffer& out, T value) {
  out.put(std::byteswap(value));
}

// What a binary COPY starts with, before its flags and the length of its header's extension.
inline constexpr std::string_view kBinaryCopySignature{"PGCOPY\n\377\r\n\0", 11};

}  // namespace millrace::format
