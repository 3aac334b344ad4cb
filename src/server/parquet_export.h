// A statement's rows as a Parquet file, encoded beside the event loop.
#pragma once

#include "format/parquet/file_writer.h"
#include "query/session.h"

namespace millrace::server {

class ParquetExport {
 public:
  // Gets the file in pieces that are small enough to copy on the event loop.
  using Send = std::function<Task<>(std::string_view)>;

  ParquetExport(Runtime& runtime, const query::Service& queries, query::Session& session, Schema columns,
                Send send);

  // Throws kOutOfMemory if the node's sessions hold too much.
  Task<> write(Batch rows);
  // Until this has ended, what was sent is no valid file.
  Task<> finish(std::map<std::string, std::string> notes = {});

 private:
  Task<> send_all();

  Runtime& runtime_;
  query::Session& session_;
  Send send_;
  std::shared_ptr<format::parquet::FileWriter> writer_;
  query::SessionMemory::Held memory_;
  size_t held_bytes_ = 0;
};

}  // namespace millrace::server
