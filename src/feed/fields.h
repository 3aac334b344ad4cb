// Rows that were matched to columns by the names of their fields, when the table's columns have changed
// since.
#pragma once

#include "format/readers/field_reading.h"
#include "format/readers/spellings.h"
#include "partition/table/table.h"

namespace millrace::feed {

// What readers say of a field that is no column.
inline constexpr std::string_view kUnknownField = "42703";

// The rows that reading the same input under `now` would have given: a column that has been added takes its
// field out of the open column. Throws columns_changed() if only the input itself could tell. With
// `leaves_misfits`, a value that does not fit its new column stays in the open column, as in a stored row.
Batch match_fields_again(Batch rows, const format::Spellings& spellings,
                         const partition::TableDef& read_under, const partition::TableDef& now,
                         const format::FieldReading& reading, bool leaves_misfits);

// The same for columns that have been dropped. Their values go, or move to a new column that has the name.
// With `lacks_dropped_fields`, the input had no field of a column that was dropped already.
Batch match_dropped_fields(Batch rows, const partition::TableDef& read_under, const partition::TableDef& now,
                           bool lacks_dropped_fields);

// Asks a sender to send its input again.
Error columns_changed(const partition::TableDef& table);

}  // namespace millrace::feed
