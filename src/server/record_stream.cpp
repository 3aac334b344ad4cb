#include "server/record_stream.h"

namespace millrace::server {

RecordStream::RecordStream(Runtime& runtime, format::ReadOptions options, Source source)
    : runtime_(runtime),
      reader_(std::make_shared<format::RecordReader>(std::move(options))),
      source_(std::move(source)) {}

Task<std::optional<format::Records>> RecordStream::next() {
  while (true) {
    std::optional<format::Records> records;
    if (reader_->has_much_to_do()) {
      records = co_await offload(runtime_, Priority::kIntake, [reader = reader_] { return reader->next(); });
    } else {
      records = reader_->next();  // Cheaper than waking a worker.
    }
    if (records && records->size() > 0) co_return records;
    if (records) continue;
    if (ended_) co_return std::nullopt;
    Bytes chunk = co_await source_();
    ended_ = chunk.empty();
    ended_ ? reader_->finish() : reader_->push(std::move(chunk));
  }
}

format::ReadOptions read_options_for(const partition::TableDef& table) {
  format::ReadOptions options{.schema = table.schema, .open_column = table.options.open_column};
  for (const uint32_t column : table.key) options.schema[column].not_null = true;
  return options;
}

std::vector<std::string> raw_rows_of(const format::Records& records) {
  std::vector<std::string> raw_rows;
  raw_rows.reserve(records.invalid.size());
  for (const format::InvalidRecord& record : records.invalid) raw_rows.push_back(record.raw);
  return raw_rows;
}

}  // namespace millrace::server
