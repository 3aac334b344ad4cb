// How pages are compressed and checked.
#pragma once

#include "base/bytes.h"
#include "format/parquet/format.h"

namespace millrace::format::parquet {

// Throws unless it gives exactly `size` bytes. They are padded like a Buffer if `stored` is.
Bytes decompress(Codec codec, const Bytes& stored, size_t size);

inline constexpr Codec kWrittenCodec = Codec::kZstd;
void compress(std::string_view page, Buffer& out);

// Of a page as it is stored.
int32_t page_checksum(std::string_view stored);

}  // namespace millrace::format::parquet
