// Records from a source of bytes, parsed beside the event loop.
#pragma once

#include "base/async.h"
#include "format/readers/record_reader.h"
#include "partition/table.h"

namespace millrace::server {

// Sources gather this much before they return, unless that takes longer than kGatherTime. Large batches are
// what makes a record cheap in every later stage.
inline constexpr size_t kGatherBytes = size_t{1} << 20;
inline constexpr Duration kGatherTime = 20ms;

class RecordStream {
 public:
  // Gives the next piece of input, and an empty one at its end.
  using Source = std::function<Task<Bytes>()>;

  RecordStream(Runtime& runtime, format::ReadOptions options, Source source);

  // At least one record, or nothing at the end. Reads no more input than that takes. Throws as
  // format::RecordReader does.
  Task<std::optional<format::Records>> next();

 private:
  Runtime& runtime_;
  std::shared_ptr<format::RecordReader> reader_;
  Source source_;
  bool ended_ = false;
};

// For records that name their fields, and go to `table`.
format::ReadOptions read_options_for(const partition::TableDef& table);

std::vector<std::string> raw_rows_of(const format::Records& records);

}  // namespace millrace::server
