// Turns a stream of bytes into batches of records. Every way in that takes files goes through here.
#pragma once

#include <memory>
#include <optional>

#include "base/codec.h"
#include "base/time.h"
#include "column/column.h"
#include "column/rules.h"
#include "format/readers/conventions.h"
#include "format/readers/spellings.h"
#include "format/readers/spool.h"
#include "format/record_size.h"

namespace millrace::format {

enum class Syntax : uint8_t {
  kDetect,  // One of the next four, by how the input starts.
  kCsv,     // As people save it: a header, any of , ; | or tab between fields, blank rows skipped.
  kNdjson,  // One object a line.
  kJson,    // An array of objects, or objects one after another.
  kParquet,
  // PostgreSQL's COPY formats, with the Dialect given.
  kCopyCsv,
  kCopyText,
  kCopyBinary,
};

// What messages count.
inline std::string_view unit_of(Syntax syntax) { return syntax == Syntax::kParquet ? "row" : "line"; }

// The options of COPY.
struct Dialect {
  bool header = false;
  char delimiter = ',';
  char quote = '"';
  char escape = '"';
  std::string null_text;
};

struct ReadOptions {
  Syntax syntax = Syntax::kDetect;
  Dialect dialect;
  Schema schema;      // For the COPY syntaxes, in the order of the fields.
  ColumnRules rules;  // Of `schema`. A default is for a field that is absent, and not for one that is NULL.
  // Collects undeclared fields. Without it, they make a record invalid.
  std::optional<size_t> open_column;
  // If the records are a stream table's: the columns of its key, and the event time among them.
  std::vector<uint32_t> key;
  std::optional<size_t> event_time;
  Options values;
  // Whether nobody has said what `values.zone` is. A stream table's time that needs it then stops the reading
  // with MissingZone, even if invalid records are kept: the rest would go the same way.
  // See needs_stated_zone() for the columns.
  bool lacks_zone = false;
  Conventions conventions;  // The COPY syntaxes take only `repeated_hour`.
  // Whether reading goes on after an invalid record.
  bool keep_invalid = false;
  // Whether the input would also end if its writer were killed, so that only a line end shows a row to be
  // whole.
  bool may_be_cut = false;
  // Whether JSON waits at a field that may have become a column: see RecordReader::awaits_columns().
  bool may_gain_columns = false;
  // Whether the schema's columns are all to be taken from a Parquet file, and nothing else.
  bool picks_fields = false;
  // Called when the input turns out to be Parquet. It may throw.
  std::function<void()> admit_parquet;
  size_t memory_bytes = SIZE_MAX;       // Of the process, which sets the limits for Parquet.
  ReadAgain read_again;                 // If the input allows it.
  std::optional<uint64_t> input_bytes;  // With that too, a Parquet file is read where it is.
  MakeSpoolFile make_spool_file;        // For input that has to wait. Without it, that stays in memory.
};

struct InvalidRecord {
  uint64_t row;     // Counted from 1 over the whole input, valid and invalid alike.
  std::string raw;  // Valid UTF-8, and cut at kRecordBytesMax.
  Error cause;      // Names the line and the column.
  std::string key;  // What could be parsed of it. See invalid_key.h.

  static InvalidRecord decode(Reader& in) {
    return {in.get<uint64_t>(), millrace::decode<std::string>(in), millrace::decode<Error>(in),
            millrace::decode<std::string>(in)};
  }
};

// Lines of CSV that have only separators. They are no records, but senders count them as rows.
struct EmptyRows {
  uint64_t before_record = 0;
  uint64_t total = 0;  // From the start of the input.
};

// A run of consecutive records.
struct Records {
  uint64_t first_row = 1;
  Batch batch;          // The valid ones, with every column of the schema.
  Spellings spellings;  // Of `batch`.
  std::vector<InvalidRecord> invalid;
  std::vector<EmptyRows> empty_rows;
  bool from_csv = false;  // Or from Parquet, whose strings are read alike.
  // Whether some of them could be read differently in a part of the input.
  bool rest_on_others = false;
  bool need_no_zone = false;         // So far, every timestamp of the input has said where it is.
  bool lack_dropped_fields = false;  // So far, no field has been ignored because its column was dropped.
  size_t generation = 0;             // How often the reader had been given new columns.
  uint64_t rows_in_input = 0;        // If that is known beforehand.

  size_t size() const { return batch.rows + invalid.size(); }
  // The number, in the whole input, of a row of `batch`.
  uint64_t row_number(size_t batch_row) const;
};

// Input that starts as gzip or zstd does is decompressed. Memory use is bounded, however long the input and
// however well it compresses. Use it from one thread at a time.
class RecordReader {
 public:
  // Throws kInvalidParameter if the conventions do not fit the schema.
  explicit RecordReader(ReadOptions options);
  ~RecordReader();

  // Gives the next piece of input, cut anywhere and padded like a Buffer. Call next() until it gives nothing
  // before pushing more.
  void push(Bytes chunk);
  // There is no more input. Call next() until it gives nothing.
  void finish();

  // The records in about `text_bytes` more of the input, once decompressed, which may be none; or nothing, if
  // it needs more input. Throws Error at input that cannot be read on from, and at an invalid record unless
  // `keep_invalid`.
  std::optional<Records> next(size_t text_bytes = kRecordBytesMax);
  // Whether it needs neither the rest of the input nor finish().
  bool has_all_input() const;
  // Whether records wait for later input: to show what they mean, or for the checksum of their compression.
  bool holds_records() const;
  bool awaits_checksum() const;
  // Whether it has stopped before a record with an undeclared field, until resume(). It does so once for each
  // piece of input, and under an open column only at a name that it has not met.
  bool awaits_columns() const;
  void resume();
  // For the records that have yet to be read. The old columns must keep their places.
  void set_columns(Schema schema, ColumnRules rules, std::optional<size_t> open_column);
  // If not, next() takes microseconds, and is not worth handing to another thread.
  bool has_much_to_do() const;

  // What it holds besides a step's text: the start of a record whose end has yet to come, and what it has to
  // remember of earlier input, which is mostly the window of its compression.
  size_t unfinished_bytes() const;
  size_t window_bytes() const;
  // What a Parquet file's footer and pages take. Before the step that opens it, what they probably will.
  size_t parquet_bytes() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::format
