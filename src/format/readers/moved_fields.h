// A field goes into the open column until a column is declared for it. So one input can give two records.
#pragma once

#include <absl/functional/function_ref.h>

#include "format/readers/field_names.h"
#include "format/readers/field_reading.h"

namespace millrace::format {

// How a record's fields were matched to columns, as far as that is known.
struct Matching {
  size_t columns = 0;  // That the table had.
  std::optional<FieldReading> reading;
  std::string_view spellings;  // The record's own. They are known if `reading` is.
};

// Immutable, and safe on any thread.
class MovedFields {
 public:
  MovedFields(Schema schema, size_t open_column) : schema_(std::move(schema)), open_column_(open_column) {}
  MovedFields(const MovedFields&) = delete;

  size_t open_column() const { return open_column_; }

  // Whether two rows are equal but for dropped columns, and for fields that one has in the open column and
  // the other in their own. A column that a batch lacks is NULL there. `reading` is packed, and is of the
  // load that sent one of them.
  bool same_record(const Batch& a, size_t a_row, const Batch& b, size_t b_row,
                   std::string_view reading) const;

  struct Moved {
    Batch records;          // With every column.
    Rows changed;           // Those of which a field has moved.
    bool has_left = false;  // Whether one has not, since its column rejects it or its value is unclear.
  };
  // Gives the columns that were added since each record was read their fields.
  Moved move(const Batch& records, absl::FunctionRef<Matching(size_t)> matching_of) const;

 private:
  struct Row;

  std::optional<size_t> empty_column_for(const OpenField& field, Row row) const;
  std::string unmoved_fields(Row row, Row other, const std::optional<FieldReading>& reading,
                             std::vector<size_t>& unexplained, bool& has_moved) const;

  Schema schema_;
  size_t open_column_;
  FieldNames names_{schema_};
};

}  // namespace millrace::format
