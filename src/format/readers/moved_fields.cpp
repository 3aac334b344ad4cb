#include "format/readers/moved_fields.h"

#include <simdjson.h>

#include "column/kernels.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/readers/cells.h"

namespace millrace::format {
namespace {

// A field in the open column.
struct OpenField {
  std::string_view name;
  std::string_view json;
  std::optional<std::string_view> string;  // If it is one, as every field of CSV is.
};

// False if the value is not an object.
bool for_each_field(std::string_view open, absl::FunctionRef<void(const OpenField&)> visit) {
  if (!open.starts_with('{')) return false;
  const simdjson::padded_string text(open);
  thread_local simdjson::ondemand::parser parser;
  simdjson::ondemand::document document = parser.iterate(text);
  for (simdjson::ondemand::field field : document.get_object()) {
    const std::string_view name = field.unescaped_key();
    const bool is_string = field.value().type() == simdjson::ondemand::json_type::string;
    const std::string_view json =
        trim(is_string ? field.value().raw_json_token() : simdjson::to_json_string(field.value()).value());
    visit({name, json, is_string ? std::optional(field.value().get_string().value()) : std::nullopt});
  }
  return true;
}

// The text that the reader would have had for a column of `type`. Nothing for NULL.
std::optional<std::string_view> cell_of(const OpenField& field, Type type, bool from_csv) {
  if (field.string && from_csv)
    return type.id != TypeId::kText && trim(*field.string).empty() ? std::nullopt : field.string;
  if (field.json == "null") return std::nullopt;
  if (type.id == TypeId::kJsonb) return field.json;
  if (field.json.starts_with('{') || field.json.starts_with('['))
    throw Error(kBadRecord, "field \"{}\" is an object or array", field.name);
  return field.string.value_or(field.json);
}

// How the input was to be read is not stored. But a number is a likely time in only one unit.
bool reads_as(std::string_view text, const Column& column, size_t row) {
  if (is_integer(column.type) && text.ends_with(".0")) text.remove_suffix(2);
  for (const EpochUnit epoch : {EpochUnit::kSeconds, EpochUnit::kMillis, EpochUnit::kMicros}) {
    ColumnBuilder value(column.type);
    try {
      ValueParser(column.type, {.epoch = epoch}).append(text, value);
      return equal_values(value.borrow(), 0, column, row);
    } catch (const Error&) {
      if (column.type.id != TypeId::kTimestamp) break;
    }
  }
  return false;
}

}  // namespace

Batch read_moved_fields(const Column& open, const ReadOptions& options) {
  Cells cells(options);
  for (size_t row = 0; row < open.size(); ++row) {
    const std::span<std::string_view> record = cells.begin_record();
    const std::string_view text = open.is_null(row) ? "" : open.string(row);
    const bool is_object = for_each_field(text, [&](const OpenField& field) {
      const size_t column = cells.names().column_of(field.name).value_or(0);
      if (column == 0) return cells.add_undeclared(field.name, field.json);
      if (record[column].data() != nullptr) throw Error(kRepeatedField, "\"{}\" is given twice", field.name);
      if (const auto cell = cell_of(field, options.schema[column].type, options.syntax == Syntax::kCsv))
        record[column] = cells.keep(*cell);
    });
    if (is_object ? text == "{}" : !text.empty()) record[0] = cells.keep(text);
    cells.end_record(row + 1, "");
  }
  return cells.take().batch;
}

struct MovedFields::Row {
  const Batch& batch;
  size_t number;

  bool is_null(size_t column) const {
    return column >= batch.columns.size() || batch.columns[column].is_null(number);
  }
  // Whether a field that was a JSON value, or a string if it came from CSV, would give this row's `column`.
  bool has(size_t column, std::string_view json, std::optional<std::string_view> string) const {
    if (is_null(column)) return json == "null" || (string && trim(*string).empty());
    const Column& values = batch.columns[column];
    return (string && reads_as(*string, values, number)) ||
           ((!string || values.type.id == TypeId::kJsonb) && reads_as(json, values, number));
  }
};

// The open column of `row`, without the fields that `other` has in columns. Those leave `unexplained`.
std::string MovedFields::unmoved_fields(Row row, Row other, std::vector<size_t>& unexplained) const {
  if (row.is_null(open_column_)) return "{";
  const std::string_view text = row.batch.columns[open_column_].string(row.number);
  std::string unmoved = "{";
  const bool is_object = for_each_field(text, [&](const OpenField& field) {
    const auto& [name, json, string] = field;
    const std::optional<size_t> column = names_.column_of(name);
    if (column && column != open_column_ && row.is_null(*column) && other.has(*column, json, string)) {
      std::erase(unexplained, *column);
    } else {
      unmoved += fmt::format("{}:{},", to_json_string(name), json);
    }
  });
  return is_object ? unmoved : std::string(text);
}

bool MovedFields::same_record(const Batch& a, size_t a_row, const Batch& b, size_t b_row) const {
  const Row first{a, a_row};
  const Row second{b, b_row};
  std::vector<size_t> unexplained;  // The columns that only one has.
  for (size_t column = 0; column < std::max(a.columns.size(), b.columns.size()); ++column) {
    if (column == open_column_) continue;
    if (first.is_null(column) != second.is_null(column)) {
      unexplained.push_back(column);
    } else if (!first.is_null(column) && !equal_values(a.columns[column], a_row, b.columns[column], b_row)) {
      return false;
    }
  }
  const std::string of_first = unmoved_fields(first, second, unexplained);
  const std::string of_second = unmoved_fields(second, first, unexplained);
  return unexplained.empty() && equal_json(of_first, of_second);
}

}  // namespace millrace::format
