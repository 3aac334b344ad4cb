// Columns and batches as PostgreSQL text, CSV or JSON. All of this may be used from any thread.
#pragma once

#include "column/column.h"
#include "format/options.h"

namespace millrace::format {

enum class Style : uint8_t {
  kText,      // As in a DataRow message: a boolean is "t", and NULL is nothing.
  kCopyText,  // As kText, with COPY's backslash escapes; NULL is \N.
  kCsv,       // As kText, quoted where needed; NULL is nothing, and an empty string is "".
  kJson,      // Timestamps in RFC 3339, UTC; jsonb as it is; NaN and the infinities as strings.
};

// Writes the values of one column.
class ValueWriter {
 public:
  ValueWriter(Type type, Style style, Options options = {}, char delimiter = ',');

  void write(Buffer& out, const Column& column, size_t row) const {
    if (column.is_null(row)) return out.append(null_);
    write_(out, column, row, settings_);
  }

  struct Settings {
    absl::TimeZone zone;
    char delimiter;
  };

 private:
  void (*write_)(Buffer&, const Column&, size_t, const Settings&);
  std::string_view null_;
  Settings settings_;
};

// Writes rows that have the columns of one schema.
class RowWriter {
 public:
  static RowWriter json_objects(const Schema& schema);  // {"a":1,"b":"x"}
  static RowWriter json_arrays(const Schema& schema);   // [1,"x"]
  // These two end each row with a newline.
  static RowWriter csv(const Schema& schema, const Options& options = {}, char delimiter = ',');
  static RowWriter copy_text(const Schema& schema, const Options& options = {}, char delimiter = '\t');

  void write_row(Buffer& out, const Batch& batch, size_t row) const { write_rows(out, batch, row, row + 1); }
  // JSON rows get commas between them, and no brackets around them.
  void write_rows(Buffer& out, const Batch& batch, size_t begin, size_t end) const;
  void write_rows(Buffer& out, const Batch& batch, RowSpan rows) const;
  void write_rows(Buffer& out, const Batch& batch) const { write_rows(out, batch, 0, batch.rows); }
  // The line of column names, for CSV and COPY text.
  const std::string& header() const { return header_; }

 private:
  struct Cell {
    std::string prefix;
    ValueWriter writer;
  };

  static RowWriter json(const Schema& schema, bool with_names);
  static RowWriter delimited(const Schema& schema, Style style, const Options& options, char delimiter);

  template <class RowNumbers>
  void write_each(Buffer& out, const Batch& batch, RowNumbers rows) const;

  std::vector<Cell> cells_;
  std::string suffix_;
  std::string between_rows_;
  std::string header_;
};

}  // namespace millrace::format
