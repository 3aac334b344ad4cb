#include "format/readers/moved_fields.h"

#include <simdjson.h>

#include "column/builder.h"
#include "column/dropped.h"
#include "column/kernels.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/readers/spellings.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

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

// Nothing if the column rejects it, or its value is unclear.
std::optional<Column> read_as_matched(OpenField field, Type type, const Matching& matching) {
  if (!matching.reading) {
    const bool may_be_respelt = type.id == TypeId::kText && may_be_spelling_of(field.json, field);
    return may_be_respelt ? std::nullopt : read_in_any_load(field, type);
  }
  const std::optional<std::string_view> spelling = find_spelling(matching.spellings, field.name);
  if (spelling && may_be_spelling_of(*spelling, field)) field.json = *spelling;
  return matching.reading->read(field, type);
}

}  // namespace

struct MovedFields::Row {
  const Batch& batch;
  size_t number;

  bool is_null(size_t column) const {
    return column >= batch.columns.size() || batch.columns[column].is_null(number);
  }
  // Whether the field would give this row's `column`. A record may be sent again in another format.
  bool has(size_t column, Type type, const OpenField& field, FieldReading reading) const {
    const auto is = [&](const std::optional<Column>& value) {
      return value &&
             (is_null(column) ? value->is_null(0) : equal_values(*value, 0, batch.columns[column], number));
    };
    if (is(reading.read(field, type)) || (is_null(column) && reading.may_be_null_word(field))) return true;
    if (type.id == TypeId::kTimestamp && !is_null(column)) {
      // Either pass of an hour that comes twice, or the end of the first.
      const absl::Time time = absl::FromUnixMicros(batch.columns[column].as<int64_t>()[number]);
      for (const absl::Time near : {time, time - absl::Seconds(1)}) {
        FieldReading fixed = reading;
        fixed.values.zone = absl::FixedTimeZone(reading.values.zone.At(near).offset);
        if (is(fixed.read(field, type))) return true;
      }
    }
    reading.is_csv = !reading.is_csv;
    if (!reading.decimal_comma && is(reading.read(field, type))) return true;
    if (type.id != TypeId::kText || is_null(column) || field.string) return is(read_in_any_load(field, type));
    return may_be_spelling_of(batch.columns[column].string(number), field);
  }
};

std::optional<size_t> MovedFields::empty_column_for(const OpenField& field, Row row) const {
  const std::optional<size_t> column = names_.column_of(field.name);
  return column && column != open_column_ && row.is_null(*column) ? column : std::nullopt;
}

MovedFields::Moved MovedFields::move(const Batch& records,
                                     absl::FunctionRef<Matching(size_t)> matching_of) const {
  Moved result;
  BatchBuilder out(types_of(schema_));
  for (uint32_t number = 0; number < records.rows; ++number) {
    const Row row{records, number};
    std::map<size_t, Column> moved;
    std::string unmoved;
    const Matching matching = row.is_null(open_column_) ? Matching{schema_.size()} : matching_of(number);
    const auto take = [&](const OpenField& field) {
      const size_t column = empty_column_for(field, row).value_or(open_column_);
      if (column != open_column_ && column >= matching.columns) {
        const std::optional<Column> value = read_as_matched(field, schema_[column].type, matching);
        if (value && moved.emplace(column, *value).second) return;
        result.has_left = true;
      }
      unmoved += fmt::format("{}{}:{}", unmoved.empty() ? '{' : ',', to_json_string(field.name), field.json);
    };
    if (matching.columns < schema_.size()) for_each_field(records.columns[open_column_].string(number), take);
    if (moved.empty()) continue;
    out.append(records, out.size(), number);
    result.changed.push_back(number);
    for (size_t column = 0; column < schema_.size(); ++column) {
      if (const auto value = moved.find(column); value != moved.end()) {
        out[column].append(value->second, 0, 1);
      } else if (row.is_null(column) || (column == open_column_ && unmoved.empty())) {
        out[column].add_null();
      } else if (column == open_column_) {
        out[column].add_string(normalize_jsonb(Bytes::copy_of(unmoved + '}').view()));
      } else {
        out[column].append(records.columns[column], number, number + 1);
      }
    }
  }
  out.append(records, out.size(), records.rows);
  result.records = out.view();
  return result;
}

// The open column of `row`, without the fields that `other` has in columns. Those leave `unexplained`.
std::string MovedFields::unmoved_fields(Row row, Row other, const std::optional<FieldReading>& reading,
                                        std::vector<size_t>& unexplained, bool& has_moved) const {
  if (row.is_null(open_column_)) return "{";
  const std::string_view text = row.batch.columns[open_column_].string(row.number);
  std::string unmoved = "{";
  const bool is_object = for_each_field(text, [&](const OpenField& field) {
    const std::optional<size_t> column = empty_column_for(field, row);
    if (reading && !column && names_.use_of(field.name).is_of_dropped_column) {
      has_moved = true;  // It came before its column did, and a load now ignores it.
    } else if (column && other.has(*column, schema_[*column].type, field, reading.value_or(FieldReading()))) {
      std::erase(unexplained, *column);
      has_moved = true;
    } else {
      unmoved += fmt::format("{}:{},", to_json_string(field.name), field.json);
    }
  });
  return is_object ? unmoved : std::string(text);
}

bool MovedFields::same_record(const Batch& a, size_t a_row, const Batch& b, size_t b_row,
                              std::string_view reading) const {
  const Row first{a, a_row};
  const Row second{b, b_row};
  std::vector<size_t> unexplained;  // The columns that only one has.
  for (size_t column = 0; column < std::max(a.columns.size(), b.columns.size()); ++column) {
    if (column == open_column_ || (column < schema_.size() && is_dropped(schema_[column]))) continue;
    if (first.is_null(column) != second.is_null(column)) {
      unexplained.push_back(column);
    } else if (!first.is_null(column) && !equal_values(a.columns[column], a_row, b.columns[column], b_row)) {
      return false;
    }
  }
  const std::optional<FieldReading> load = FieldReading::unpack(reading);
  bool has_moved = false;
  const std::string of_first = unmoved_fields(first, second, load, unexplained, has_moved);
  const std::string of_second = unmoved_fields(second, first, load, unexplained, has_moved);
  // NULL is the same as an object only if that has been emptied.
  if (!has_moved && first.is_null(open_column_) != second.is_null(open_column_)) return false;
  return unexplained.empty() && equal_json(of_first, of_second);
}

}  // namespace millrace::format
