// Turns a stream of bytes into batches of records. Every way in that takes text goes through here.
#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "column/column.h"

namespace millrace::format {

inline constexpr size_t kRecordBytesMax = size_t{1} << 20;
inline constexpr size_t kNestingMax = 64;

enum class Syntax : uint8_t {
  kCsv,         // As people save it: a header, any of , ; or tab between fields, blank rows skipped.
  kCopyCsv,     // PostgreSQL's COPY formats, with the Dialect given.
  kCopyText,    //
  kCopyBinary,  //
  kNdjson,      // One object a line.
  kJson,        // An array of objects, or objects one after another.
  kDetect,      // kJson if it starts with [, kNdjson if it starts with {, else kCsv.
};

// The options of COPY. Those left empty have PostgreSQL's defaults for the syntax.
struct Dialect {
  bool header = false;
  std::optional<char> delimiter;
  std::optional<char> quote;
  std::optional<char> escape;
  std::optional<std::string> null;
};

struct ReadOptions {
  Syntax syntax = Syntax::kDetect;
  Dialect dialect;
  Schema schema;
  // Collects undeclared fields. Without it, they make a record invalid.
  std::optional<size_t> open_column;
  // For the COPY syntaxes: the column that each field fills. Empty means all, in order.
  std::vector<uint32_t> columns;
  // The unit of timestamps that are written as numbers. Without it, they are invalid.
  std::optional<Duration> epoch;
  // Whether reading goes on after an invalid record.
  bool keep_invalid = false;
};

struct InvalidRecord {
  uint64_t row;     // Counted from 1 over the whole input, valid and invalid alike.
  std::string raw;  // Valid UTF-8, and cut at kRecordBytesMax.
  Error cause;      // Names the line and the column.
};

// A run of consecutive records.
struct Records {
  uint64_t first_row = 1;
  Batch batch;  // The valid ones, with every column of the schema.
  std::vector<InvalidRecord> invalid;

  // The number, in the whole input, of a row of `batch`.
  uint64_t row_number(size_t batch_row) const;
};

// Input that starts as gzip or zstd does is decompressed. Memory use is bounded, however long the input and
// however well it compresses. Use it from one thread at a time.
class RecordReader {
 public:
  explicit RecordReader(ReadOptions options);
  ~RecordReader();

  // Gives the next piece of input, cut anywhere. Call next() until it is empty before pushing more.
  void push(Bytes chunk);
  // There is no more input. Call next() until it is empty.
  void finish();

  // A few milliseconds' worth of records, or nothing if it needs more input. Throws Error at input that
  // cannot be read on from, and at an invalid record unless `keep_invalid`.
  std::optional<Records> next();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// "s", "ms" or "us". Throws on anything else.
Duration parse_epoch_unit(std::string_view unit);

}  // namespace millrace::format
