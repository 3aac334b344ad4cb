#include "format/readers/moved_fields.h"

#include <simdjson.h>

#include "column/kernels.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/readers/cells.h"

namespace millrace::format {
namespace {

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
  const simdjson::padded_string text(row.batch.columns[open_column_].string(row.number));
  if (*text.data() != '{') return {text.data(), text.size()};
  thread_local simdjson::ondemand::parser parser;
  std::string unmoved = "{";
  simdjson::ondemand::document document = parser.iterate(text);
  for (simdjson::ondemand::field field : document.get_object()) {
    const std::string_view name = field.unescaped_key();
    const bool is_string = field.value().type() == simdjson::ondemand::json_type::string;
    const std::string_view json =
        trim(is_string ? field.value().raw_json_token() : simdjson::to_json_string(field.value()).value());
    const auto string = is_string ? std::optional(field.value().get_string().value()) : std::nullopt;
    const std::optional<size_t> column = names_.column_of(name);
    if (column && column != open_column_ && row.is_null(*column) && other.has(*column, json, string)) {
      std::erase(unexplained, *column);
    } else {
      unmoved += fmt::format("{}:{},", to_json_string(name), json);
    }
  }
  return unmoved;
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
