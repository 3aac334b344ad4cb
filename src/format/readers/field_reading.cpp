#include "format/readers/field_reading.h"

#include "base/foreign_bytes.h"
#include "column/kernels.h"
#include "format/readers/cells.h"
#include "format/readers/json_object.h"

namespace millrace::format {
namespace {

struct Packed {
  bool is_csv = false;
  bool decimal_comma = false;
  std::string zone;
  EpochUnit epoch{};
  DateOrder date_order{};
  std::vector<std::string> null_words;
};

// Enough to show every way in which loads can differ on a value of `type`.
std::vector<FieldReading> readings_for(Type type) {
  std::vector<FieldReading> all = {{}, {.is_csv = true}};
  if (is_number(type)) all.push_back({.is_csv = true, .decimal_comma = true});
  if (type.id != TypeId::kTimestamp && type.id != TypeId::kDate) return all;
  for (const EpochUnit epoch : {EpochUnit::kSeconds, EpochUnit::kMillis, EpochUnit::kMicros})
    all.push_back({.values = {.epoch = epoch}});
  for (const DateOrder order : {DateOrder::kMdy, DateOrder::kDmy, DateOrder::kYmd}) {
    for (const int offset : {0, 3600})
      all.push_back({.values = {.zone = absl::FixedTimeZone(offset), .date_order = order}});
  }
  return all;
}

// Nothing if no load could read it, or if `is_disputed` is set.
std::optional<Column> agreed_value(const OpenField& field, Type type, bool& is_disputed) {
  std::optional<Column> agreed;
  for (const FieldReading& reading : readings_for(type)) {
    const std::optional<Column> value = reading.read(field, type);
    is_disputed |= value && agreed && !equal_values(*value, 0, *agreed, 0);
    if (value) agreed = value;
  }
  return is_disputed ? std::nullopt : agreed;
}

}  // namespace

Bytes FieldReading::pack() const {
  const Bytes packed = to_stored(
      Packed{is_csv, decimal_comma, zone_name(values.zone), values.epoch, values.date_order, null_words});
  return packed.size() <= kPackedBytesMax ? packed : Bytes();
}

std::optional<FieldReading> FieldReading::unpack(std::string_view packed) try {
  if (packed.empty()) return std::nullopt;
  auto said = from_foreign<Packed>(Bytes::copy_of(packed));
  return FieldReading{said.is_csv,
                      said.decimal_comma,
                      {find_zone(said.zone), said.epoch, said.date_order},
                      std::move(said.null_words)};
} catch (const Error&) {
  return std::nullopt;
}

std::optional<Column> FieldReading::read(const OpenField& field, Type type) const try {
  const bool is_cell = is_csv && field.string;
  const bool takes_json = type.id == TypeId::kJsonb && !is_cell;
  std::string text(takes_json ? field.json : field.string.value_or(field.json));
  const bool is_blank = is_cell && !takes_blanks(type) && trim(text).empty();
  if (is_blank || field.json == "null" || std::ranges::count(null_words, trim(text)) > 0)
    return Column::all_null(type, 1);
  if (may_be_null_word(field)) return std::nullopt;
  if (!takes_json && (field.json.starts_with('{') || field.json.starts_with('['))) return std::nullopt;
  if (is_cell && decimal_comma && is_number(type)) {
    const std::optional<std::string> number = with_decimal_point(text);
    if (!number) return std::nullopt;
    text = *number;
  }
  if (is_integer(type) && text.ends_with(".0")) text.resize(text.size() - 2);
  if (type.id == TypeId::kTimestamp) {
    const Bytes time = Bytes::copy_of(text);
    refuse_span_of_time(time.view(), values);
    if (parse_earliest(time.view(), values) < parse_loaded_timestamp(time.view(), values))
      return std::nullopt;
  }
  if (type.id == TypeId::kTimeOfDay) parse_loaded_time_of_day(Bytes::copy_of(text).view(), values.date_order);
  ColumnBuilder value(type);
  ValueParser(type, values).append(Bytes::copy_of(text).view(), value);
  return value.view();
} catch (const Error&) {
  return std::nullopt;
}

bool FieldReading::may_be_null_word(const OpenField& field) const {
  return !field.string && std::ranges::any_of(null_words, [&](const std::string& word) {
    return may_be_spelling_of(word, field);
  });
}

bool may_be_spelling_of(std::string_view text, const OpenField& field) try {
  return is_json_number(text) && normalize_jsonb(Bytes::copy_of(text).view()) == field.json;
} catch (const Error&) {
  return false;
}

std::optional<Column> read_in_any_load(const OpenField& field, Type type) {
  bool is_disputed = false;
  // That only 1250 fits an integer does not show that "1.250" meant it.
  if (is_number(type)) agreed_value(field, {TypeId::kNumeric}, is_disputed);
  return agreed_value(field, type, is_disputed);
}

}  // namespace millrace::format
