// A field goes into the open column until a column is declared for it. So one input can give two records.
#pragma once

#include "format/readers/field_names.h"
#include "format/readers/record_reader.h"

namespace millrace::format {

// What reading some records would have given for their open column and for columns that were added since,
// from what it gave for the open column. `options` has those columns, the open one first, and the syntax and
// conventions of the load. Throws if a field does not suit its column.
Batch read_moved_fields(const Column& open, const ReadOptions& options);

// Immutable, and safe on any thread.
class MovedFields {
 public:
  MovedFields(Schema schema, size_t open_column) : schema_(std::move(schema)), open_column_(open_column) {}
  MovedFields(const MovedFields&) = delete;

  // Whether two rows are equal but for fields that one has in the open column and the other in their own. A
  // column that a batch lacks is NULL there.
  bool same_record(const Batch& a, size_t a_row, const Batch& b, size_t b_row) const;

 private:
  struct Row;

  std::string unmoved_fields(Row row, Row other, std::vector<size_t>& unexplained) const;

  Schema schema_;
  size_t open_column_;
  FieldNames names_{schema_};
};

}  // namespace millrace::format
