// Reads a flat Parquet file as batches, in a memory that does not depend on its size.
#pragma once

#include "format/parquet/field.h"
#include "format/parquet/input_file.h"

namespace millrace::format::parquet {

struct ReadLimits {
  // For a process with that much memory.
  static ReadLimits within(size_t memory_bytes);

  // A field whose dictionary and largest page need more is refused.
  size_t field_bytes = size_t{1} << 30;
  // Of the other fields' pages together. Beyond that, fields are decoded one at a time, and wait in a file.
  size_t other_fields_bytes = size_t{256} << 20;
};

// Use it from one thread at a time. Every call throws Error if the file is damaged or beyond a limit.
class FileReader {
 public:
  // Reads the footer. Without `make_file`, nothing waits in a file.
  FileReader(InputFile file, ReadLimits limits, MakeSpoolFile make_file);
  ~FileReader();

  const std::vector<FileField>& fields() const;
  uint64_t rows() const;

  // Chooses the fields that batches have, in this order. There is at least one, and none has a flaw.
  void select(std::span<const size_t> fields);

  // The next rows, with about that many bytes at most; or nothing at the end. A batch has no rows if the call
  // has only prepared for later ones, or memory_bytes() has grown.
  std::optional<Batch> read(size_t rows_max, size_t bytes_max);
  // The most that the next call takes, besides a few times its `bytes_max`.
  size_t memory_bytes() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Of all its strings, with repeats.
size_t string_bytes_of(const Column& column);

}  // namespace millrace::format::parquet
