// Turning rows into bytes without holding up the event loop.
#pragma once

#include "base/async.h"
#include "query/execution.h"
#include "server/input_charge.h"

namespace millrace::server {

// The rows that one worker formats at a time.
inline size_t rows_per_job(const Batch& rows) {
  constexpr size_t kBytes = 64 << 10;
  size_t row_bytes = 1;
  for (const Column& column : rows.columns)
    row_bytes +=
        column.type.width() + column.strings.chars.size() / std::max<size_t>(1, column.strings.size());
  return 1 + kBytes / row_bytes;
}

// How many of these to pass to encode_rows() at once, after `given` others. A client that stops reading
// leaves that much waiting, so it must have read a lot before several workers serve it.
inline size_t rows_to_encode(const Runtime& runtime, const Batch& rows, uint64_t given) {
  constexpr size_t kJobsMax = 8;
  constexpr size_t kJobsToEarnOne = 16;
  const size_t step = rows_per_job(rows);
  return std::min(rows.rows,
                  step * std::min({1 + given / step / kJobsToEarnOne, 2 * runtime.worker_count(), kJobsMax}));
}

// The bytes of the rows' strings, each as often as it is used.
size_t text_bytes_of(const Batch& rows);
// For rows that are longer than any record. Throws kOutOfMemory if other clients have yet to read too many.
void reserve_long_rows(InputCharge& charge, size_t bytes);
// These throw kOutOfMemory, and append nothing, if the node has no room.
void append_refusably(Buffer& out, const std::function<void()>& append);
void append_all(Buffer& out, std::span<const std::shared_ptr<Buffer>> parts, std::string_view between);

// Appends rows of `execution` to `out`, using workers unless they are few and short. `Encoder` has
// `write_rows(Buffer&, const Batch&) const`, which may be called on any thread. `between` separates two
// results of that. Keep the result until `out` has been sent.
template <class Encoder>
Task<std::shared_ptr<void>> encode_rows(Runtime& runtime, query::Execution& execution,
                                        std::shared_ptr<const Encoder> encoder, Batch rows, Buffer& out,
                                        std::string_view between = "") {
  constexpr size_t kCellsOnLoopMax = 2000;
  constexpr size_t kBytesOnLoopMax = 128 << 10;
  constexpr size_t kLongBytesPerJob = 2 << 20;
  const size_t text_bytes = text_bytes_of(rows);
  if (rows.rows * rows.columns.size() <= kCellsOnLoopMax && text_bytes <= kBytesOnLoopMax) {
    append_refusably(out, [&] { encoder->write_rows(out, rows); });
    co_return nullptr;
  }
  const size_t step = rows_per_job(rows);
  std::shared_ptr<InputCharge> room;
  if (text_bytes > kLongBytesPerJob * ((rows.rows + step - 1) / step)) {
    room = std::make_shared<InputCharge>(runtime, InputKind::kLongRows);
    reserve_long_rows(*room, 3 * text_bytes);  // As values, encoded, and in `out`.
  }
  std::vector<std::shared_ptr<Buffer>> encoded;
  std::vector<Task<>> jobs;
  for (size_t begin = 0; begin < rows.rows; begin += step) {
    jobs.push_back(
        execution.run_job(runtime, [encoder, bytes = encoded.emplace_back(std::make_shared<Buffer>()),
                                    some = rows.slice(begin, std::min(begin + step, rows.rows))] {
          encoder->write_rows(*bytes, some);
        }));
  }
  co_await when_all(runtime, std::move(jobs));
  if (room) {
    size_t bytes = text_bytes;
    for (const std::shared_ptr<Buffer>& part : encoded) bytes += 2 * part->size();  // Escapes make it longer.
    reserve_long_rows(*room, bytes);
  }
  append_all(out, encoded, between);
  co_return room;
}

}  // namespace millrace::server
