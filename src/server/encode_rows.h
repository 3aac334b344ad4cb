// Turning rows into bytes without holding up the event loop.
#pragma once

#include "base/async.h"
#include "query/execution.h"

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

// Appends rows of `execution` to `out`, using workers unless they are few. `Encoder` has
// `write_rows(Buffer&, const Batch&) const`, which may be called on any thread. `between` separates two
// results of that.
template <class Encoder>
Task<> encode_rows(Runtime& runtime, query::Execution& execution, std::shared_ptr<const Encoder> encoder,
                   Batch rows, Buffer& out, std::string_view between = "") {
  constexpr size_t kCellsOnLoopMax = 2000;
  if (rows.rows * rows.columns.size() <= kCellsOnLoopMax) co_return encoder->write_rows(out, rows);
  std::vector<std::shared_ptr<Buffer>> encoded;
  std::vector<Task<>> jobs;
  for (size_t begin = 0, step = rows_per_job(rows); begin < rows.rows; begin += step) {
    jobs.push_back(
        execution.run_job(runtime, [encoder, bytes = encoded.emplace_back(std::make_shared<Buffer>()),
                                    some = rows.slice(begin, std::min(begin + step, rows.rows))] {
          encoder->write_rows(*bytes, some);
        }));
  }
  co_await when_all(runtime, std::move(jobs));
  for (const std::shared_ptr<Buffer>& bytes : encoded) {
    if (bytes != encoded.front()) out.append(between);
    out.append(bytes->view());
  }
}

}  // namespace millrace::server
