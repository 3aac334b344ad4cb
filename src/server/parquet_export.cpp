#include "server/parquet_export.h"

#include "server/record_stream.h"

namespace millrace::server {
namespace {

// Larger row groups are quicker to read, and smaller ones let more exports run at once.
size_t row_group_bytes(const MemoryBudget& memory) {
  return std::clamp(memory.limit_bytes() / 256, size_t{256} << 10, size_t{32} << 20);
}

}  // namespace

ParquetExport::ParquetExport(Runtime& runtime, const query::Service& queries, query::Session& session,
                             Schema columns, Send send)
    : runtime_(runtime),
      session_(session),
      send_(std::move(send)),
      writer_(std::make_shared<format::parquet::FileWriter>(
          std::move(columns), row_group_bytes(runtime.memory()), spool_files_of(queries))) {}

Task<> ParquetExport::write(Batch rows) {
  writer_->add(std::move(rows));
  if (const size_t bytes = writer_->memory_bytes(); bytes > held_bytes_) {
    memory_.reset();
    memory_ = session_.memory().hold(held_bytes_ = bytes, query::SessionMemory::Use::kRunning);
  }
  return send_all();
}

Task<> ParquetExport::finish(std::map<std::string, std::string> notes) {
  writer_->finish(std::move(notes));
  return send_all();
}

Task<> ParquetExport::send_all() {
  constexpr size_t kPieceBytes = size_t{64} << 10;
  const auto step = [writer = writer_] { return writer->next(); };
  while (true) {
    std::optional<Bytes> bytes;
    if (writer_->has_much_to_do()) {
      bytes = co_await offload(runtime_, Priority::kScan, step);
    } else {
      bytes = step();
    }
    if (!bytes) co_return;
    for (size_t sent = 0; sent < bytes->size(); sent += kPieceBytes)
      co_await send_(bytes->view().substr(sent, kPieceBytes));
  }
}

}  // namespace millrace::server
