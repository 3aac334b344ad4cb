// Puts flat Avro and Protobuf messages straight into columns.
//
// Their JSON says what messages mean. This is a shortcut: it takes a message only if that gives exactly the
// record that its JSON would, and leaves every other, and so every error, to the reader of JSON.
#pragma once

#include "column/borrowed_row.h"
#include "format/parse.h"
#include "format/readers/field_names.h"
#include "format/readers/record_reader.h"
#include "kafka/schemas/schema.h"

namespace millrace::kafka {

class FlatRecords {
 public:
  // `schema` and `options` must outlive it.
  FlatRecords(const MessageSchema& schema, const format::ReadOptions& options);

  // `body` is what follows the schema's id. If it returns true, append() may follow.
  bool read(std::string_view body);
  // The record that was read, while its body lives. `records` has the columns of the options.
  void append(BatchBuilder& records) const;

 private:
  struct Target {
    Type type;
    bool may_be_null;
    size_t text_bytes_max;
    int64_t unit;                // Of a numeric: what 1 is stored as.
    int64_t limit;               // Of that, or an integer: the greatest value that is stored.
    std::optional<Cell> absent;  // Nothing if the column must be given.
  };

  static Target target_of(const format::ReadOptions& options, uint32_t column);
  static bool convert(const Scalar& value, const Target& target, Cell& cell);
  static bool convert_number(const Scalar& value, const Target& target, Cell& cell);

  const MessageSchema& schema_;
  bool is_usable_ = true;
  std::vector<format::FieldUse> uses_;  // By field.
  std::vector<Scalar> values_;          // Likewise.
  std::vector<Target> targets_;         // By column.
  std::vector<Cell> record_;            // Likewise.
};

}  // namespace millrace::kafka
