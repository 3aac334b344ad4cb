// Writes batches as a Parquet file, as a stream, in a memory that does not depend on its size.
#pragma once

#include <map>
#include <optional>

#include "column/column.h"
#include "format/readers/spool.h"

namespace millrace::format::parquet {

// The same batches always give the same bytes. Use it from one thread at a time.
class FileWriter {
 public:
  // A row group ends once its rows take `row_group_bytes` in memory. A long footer waits in a file of
  // `make_file`'s, if that is given. Throws unless there are columns, and each has a name of its own.
  FileWriter(Schema schema, size_t row_group_bytes, MakeSpoolFile make_file = {});
  ~FileWriter();

  // Leaves so many zeros before the first page, if there are any rows. Call it first.
  void set_gap(size_t bytes);

  // After each of these, call next() until it gives nothing. `notes` become the file's key-value metadata.
  void add(Batch rows);
  void finish(std::map<std::string, std::string> notes = {});

  // The next bytes of the file, or nothing if it needs more rows or is complete.
  std::optional<Bytes> next();
  // If not, next() takes microseconds, and is not worth handing to another thread.
  bool has_much_to_do() const;
  // With what it will take to encode the rows that it has.
  size_t memory_bytes() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::format::parquet
