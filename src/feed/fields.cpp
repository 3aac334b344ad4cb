#include "feed/fields.h"

#include "column/builder.h"
#include "format/print.h"
#include "format/readers/record_reader.h"

namespace millrace::feed {
namespace {

// Reads each value of `objects` as a record.
Batch read_objects(const Column& objects, format::ReadOptions options) {
  Buffer lines;
  for (size_t row = 0; row < objects.size(); ++row) {
    lines.append(objects.is_null(row) ? "{}" : format::to_text(objects, row));
    lines.append("\n");
  }
  BatchBuilder rows(types_of(options.schema));
  format::RecordReader reader(std::move(options));
  reader.push(lines.share());
  reader.finish();
  while (const std::optional<format::Records> records = reader.next()) rows.append(records->batch);
  return rows.view();
}

}  // namespace

Batch match_fields_again(Batch rows, const partition::TableDef& read_under, const partition::TableDef& now,
                         const format::Options& values) {
  const std::optional<uint32_t> open = read_under.options.open_column;
  if (!open) return rows;
  if (open != now.options.open_column) throw columns_changed(now);
  if (now.schema.size() == read_under.schema.size()) return rows;

  format::ReadOptions options{.syntax = format::Syntax::kNdjson, .open_column = 0, .values = values};
  options.schema = {now.schema[*open]};
  options.schema.insert(options.schema.end(), now.schema.begin() + std::ssize(read_under.schema),
                        now.schema.end());
  Batch read;
  try {
    read = read_objects(rows.columns[*open], std::move(options));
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
