#include "feed/fields.h"

#include "column/dropped.h"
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

Batch match_dropped_fields(Batch rows, const partition::TableDef& read_under, const partition::TableDef& now,
                           bool lacks_dropped_fields) {
  if (count_dropped(now.schema) == 0 || rows.rows == 0) return rows;
  const format::FieldNames names(now.schema);
  for (uint32_t old = 0; old < read_under.schema.size(); ++old) {
    if (!is_dropped(now.schema[old])) continue;
    const std::optional<size_t> heir = names.column_of(declared_name(now.schema[old]));
    if (!heir || *heir < read_under.schema.size()) continue;
    if (is_dropped(read_under.schema[old])) {
      if (lacks_dropped_fields) continue;
      throw columns_changed(now);
    }
    const Column values = rows.columns[old];
    if (!values.nulls.empty() && !values.nulls.view().contains('\0')) continue;
    // Another type may read the text differently, and a default may stand for a field that was absent.
    const std::optional<uint32_t> length = rule_of(now.rules, *heir).length_max;
    if (values.type != now.schema[*heir].type || rule_of(read_under.rules, old).default_value ||
        (length && !is_within_length(values, *length)))
      throw columns_changed(now);
    while (rows.columns.size() < now.schema.size())
      rows.columns.push_back(Column::all_null(now.schema[rows.columns.size()].type, rows.rows));
    rows.columns[*heir] = values;
  }
  return without_dropped_values(std::move(rows), now.schema);
}

Error columns_changed(const partition::TableDef& table) {
  return {sqlstate::kUnavailable, "the columns of \"{}\" changed while this input was read; send it again",
          table.name};
}

}  // namespace millrace::feed
