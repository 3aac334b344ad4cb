#include "server/encode_rows.h"

#include "base/refusable.h"

namespace millrace::server {

size_t text_bytes_of(const Batch& rows) {
  size_t bytes = 0;
  for (const Column& column : rows.columns) {
    if (column.type.layout() != Layout::kString) continue;
    for (size_t row = 0; row < rows.rows; ++row) bytes += column.is_null(row) ? 0 : column.string(row).size();
  }
  return bytes;
}

void reserve_long_rows(InputCharge& charge, size_t bytes) {
  if (!charge.try_set(bytes))
    throw Error(sqlstate::kOutOfMemory,
                "a node has no memory for another very long row until others have been read");
}

void append_refusably(Buffer& out, const std::function<void()>& append) {
  const size_t size = out.size();
  try {
    Refusable::run(size, append);
  } catch (const Error&) {
    out.truncate(size);
    throw;
  }
}

void append_all(Buffer& out, std::span<const std::shared_ptr<Buffer>> parts, std::string_view between) {
  constexpr size_t kLargeBytes = 1 << 20;
  // So that what follows a large part does not make the buffer double.
  constexpr size_t kSpareBytes = 4 << 10;
  size_t bytes = 0;
  for (const std::shared_ptr<Buffer>& part : parts) bytes += between.size() + part->size();
  append_refusably(out, [&] {
    if (bytes >= kLargeBytes) out.reserve(out.size() + bytes + kSpareBytes);
    for (const std::shared_ptr<Buffer>& part : parts) {
      if (part != parts.front()) out.append(between);
      out.append(part->view());
    }
  });
}

}  // namespace millrace::server
