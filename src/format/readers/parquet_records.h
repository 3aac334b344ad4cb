// The rows of a Parquet file as a table's records.
#pragma once

#include "format/parquet/file_reader.h"
#include "format/readers/cells.h"
#include "format/readers/null_words.h"
#include "format/writer.h"

namespace millrace::format {

class ParquetRecords {
 public:
  ParquetRecords(const ReadOptions& options, Cells& cells);

  // The footer comes last, so a stream must be kept until it ends. It stays in memory up to `bytes_max`.
  void keep(std::string_view piece, size_t bytes_max);
  // One of these begins the reading. They throw if the file's fields do not fit the table.
  void open_kept();
  void open(parquet::InputFile file);
  bool is_open() const { return file_.has_value(); }
  uint64_t kept_bytes() const { return kept_bytes_; }
  bool has_rows_left() const { return rows_read_ < file_->rows(); }

  // As RecordReader::next(), but it gives nothing only at the end.
  std::optional<Records> next(size_t text_bytes);
  size_t memory_bytes() const { return file_ ? file_->memory_bytes() : 0; }

 private:
  // A field that is read, in the order of a batch's columns.
  struct Input : FieldUse {
    std::string name;
    Type type;  // That its values are taken to have.
    ValueWriter json;
    NullWords null_words;
    bool is_observed = false;  // Whether the order of the rows needs its text.
  };

  void match_fields();
  void check_fields(const std::vector<FieldUse>& uses) const;
  void convert_batch();
  std::optional<Batch> whole_batch() const;
  void add_record(size_t row);
  void add_field(size_t input, size_t row, std::span<std::string_view> record);
  // These last until the next call. Only JSON has a NULL.
  std::string_view json_of(size_t input, size_t row);
  std::string_view text_of(size_t input, size_t row);
  std::string_view cell_of(size_t input, size_t row);
  std::string_view describe(size_t row);

  const ReadOptions& options_;
  Cells& cells_;
  Buffer kept_;
  std::shared_ptr<SpoolFile> spool_;
  uint64_t kept_bytes_ = 0;
  std::optional<parquet::FileReader> file_;
  std::vector<Input> inputs_;
  std::vector<size_t> keys_first_;  // The places of inputs_.
  uint64_t rows_read_ = 0;

  // Of the batch that is being read.
  Batch batch_;
  std::vector<Column> values_;  // Its columns, with NULL for the null words.
  size_t next_row_ = 0;
  Cells::TypedRows typed_;
  std::vector<size_t> by_text_;  // The inputs that have values which typed_ lacks.
  bool may_be_long_ = false;
  Buffer value_;
  Buffer description_;
};

}  // namespace millrace::format
