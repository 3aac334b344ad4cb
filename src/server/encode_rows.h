// Turning rows into bytes without holding up the event loop.
#pragma once

#include "base/async.h"
#include "column/column.h"

namespace millrace::server {

// Appends the rows to `out`, using a worker unless they are few. `Encoder` has
// `write_rows(Buffer&, const Batch&) const`, which may be called on any thread.
template <class Encoder>
Task<> encode_rows(Runtime& runtime, std::shared_ptr<const Encoder> encoder, Batch rows, Buffer& out) {
  constexpr size_t kCellsOnLoopMax = 2000;
  if (rows.rows * rows.columns.size() <= kCellsOnLoopMax) co_return encoder->write_rows(out, rows);
  const Buffer encoded = co_await offload(runtime, Priority::kScan, [encoder, rows] {
    Buffer bytes;
    encoder->write_rows(bytes, rows);
    return bytes;
  });
  out.append(encoded.view());
}

// How many rows to pass to encode_rows() at once.
inline constexpr size_t kEncodeRowsMax = 8192;

}  // namespace millrace::server
