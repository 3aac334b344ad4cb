#include "feed/fields.h"

#include "format/readers/moved_fields.h"

namespace millrace::feed {

Batch match_fields_again(Batch rows, const partition::TableDef& read_under, const partition::TableDef& now,
                         format::ReadOptions options) {
  const std::optional<uint32_t> open = read_under.options.open_column;
  if (!open) return rows;
  if (open != now.options.open_column) throw columns_changed(now);
  if (now.schema.size() == read_under.schema.size() || rows.rows == 0) return rows;

  options.open_column = 0;
  options.conventions.sources.clear();  // Their columns are all older.
  options.schema = {now.schema[*open]};
  options.schema.insert(options.schema.end(), now.schema.begin() + std::ssize(read_under.schema),
                        now.schema.end());
  Batch read;
  try {
    read = format::read_moved_fields(rows.columns[*open], options);
  } catch (const Error&) {
    throw columns_changed(now);  // The reader will then say which line is at fault, or set it aside.
  }
  rows.columns[*open] = read.columns.front();
  rows.columns.insert(rows.columns.end(), read.columns.begin() + 1, read.columns.end());
  return rows;
}

Error columns_changed(const partition::TableDef& table) {
  return {sqlstate::kUnavailable, "the columns of \"{}\" changed while this input was read; send it again",
          table.name};
}

}  // namespace millrace::feed
