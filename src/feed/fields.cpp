#include "feed/fields.h"

#include "format/readers/moved_fields.h"

namespace millrace::feed {

Batch match_fields_again(Batch rows, const format::Spellings& spellings,
                         const partition::TableDef& read_under, const partition::TableDef& now,
                         const format::FieldReading& reading, bool leaves_misfits) {
  const std::optional<uint32_t> open = read_under.options.open_column;
  if (!open) return rows;
  if (open != now.options.open_column) throw columns_changed(now);
  if (now.schema.size() == read_under.schema.size() || rows.rows == 0) return rows;

  format::MovedFields::Moved moved = format::MovedFields(now.schema, *open).move(rows, [&](size_t row) {
    return format::Matching{read_under.schema.size(), reading, spellings[row]};
  });
  // The reader will then say which line is at fault, or set it aside.
  if (moved.has_left && !leaves_misfits) throw columns_changed(now);
  return std::move(moved.records);
}

Error columns_changed(const partition::TableDef& table) {
  return {sqlstate::kUnavailable, "the columns of \"{}\" changed while this input was read; send it again",
          table.name};
}

}  // namespace millrace::feed
