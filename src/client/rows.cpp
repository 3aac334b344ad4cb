#include "client/rows.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "column/dropped.h"
#include "format/bytea.h"
#include "format/print.h"
#include "format/readers/local_times.h"
#include "format/readers/record_reader.h"

namespace millrace::client {
namespace {

constexpr size_t kBatchRows = 16384;
constexpr size_t kBatchTextBytes = size_t{2} << 20;

// Within the years 1 to 9999. Others are left for the parser to judge.
constexpr TimeRange kUsualTimes{timestamp(-62'135'596'800'000'000), timestamp(253'402'300'800'000'000)};

std::string text_of(std::nullptr_t) { return {}; }
std::string text_of(Time time) {
  return absl::FormatTime(absl::FromUnixMicros(micros(time)), absl::UTCTimeZone());
}
std::string text_of(TimeOfDay time) {
  Buffer text;
  format::print_time_of_day(text, time.since_midnight.count());
  return std::string(text.view());
}
std::string text_of(Binary value) { return format::print_bytea(value.bytes); }
std::string text_of(auto value) { return fmt::to_string(value); }

size_t text_bytes_of(std::span<const Value> record) {
  size_t bytes = 0;
  for (const Value& value : record) {
    if (const auto* text = std::get_if<std::string_view>(&value)) bytes += text->size();
    if (const auto* binary = std::get_if<Binary>(&value)) bytes += binary->bytes.size();
  }
  return bytes;
}

// The usual pairs of a value and a column, which need not pass through text.
bool append_directly(const Value& value, ColumnBuilder& out) {
  const TypeId type = out.type().id;
  const auto* integer = std::get_if<int64_t>(&value);
  const auto* real = std::get_if<double>(&value);
  const auto* time = std::get_if<Time>(&value);
  const auto* time_of_day = std::get_if<TimeOfDay>(&value);
  const auto* binary = std::get_if<Binary>(&value);
  if (integer != nullptr && type == TypeId::kBigint) {
    out.add(*integer);
  } else if (integer != nullptr && type == TypeId::kInteger && std::in_range<int32_t>(*integer)) {
    out.add(static_cast<int32_t>(*integer));
  } else if (real != nullptr && type == TypeId::kDouble) {
    out.add(*real);
  } else if (time != nullptr && type == TypeId::kTimestamp && kUsualTimes.contains(*time)) {
    out.add(micros(*time));
  } else if (time_of_day != nullptr && type == TypeId::kTimeOfDay) {
    if (time_of_day->since_midnight < 0h || time_of_day->since_midnight > 24h)
      throw Error("22008", "time out of range: \"{}\"", text_of(*time_of_day));
    out.add<int64_t>(time_of_day->since_midnight.count());
  } else if (binary != nullptr && type == TypeId::kBytes) {
    out.add_string(binary->bytes);
  } else {
    return false;
  }
  return true;
}

}  // namespace

Rows::Rows(const partition::TableDef& table, std::string_view zone, std::string_view repeated_hour)
    : schema_(table.schema),
      width_(schema_.size() - count_dropped(schema_)),
      rules_(table.rules),
      batch_(types_of(schema_)) {
  if (!repeated_hour.empty()) pass_ = format::parse_hour_pass_of_stream(repeated_hour);
  if (!zone.empty()) {
    values_.zone = format::parse_load_zone(zone);
  } else if (table.options.zone) {
    values_.zone = format::find_zone(*table.options.zone);
  } else {
    needs_offset_ = table.event_time;
  }
  for (const uint32_t column : table.key) schema_[column].not_null = true;
  for (const Type type : types_of(schema_)) parsers_.emplace_back(type);
}

void Rows::add(std::span<const Value> record) {
  if (record.size() > width_)
    throw Error(sqlstate::kInvalidParameter, "{} values for {} columns", record.size(), width_);
  const size_t text_bytes = text_bytes_of(record);
  if (text_bytes > format::kRecordBytesMax) throw Error(sqlstate::kLimitExceeded, "the record is over 1 MiB");
  for (size_t column = 0, taken = 0; column < schema_.size(); ++column) {
    try {
      if (taken < record.size() && !is_dropped(schema_[column])) {
        append(column, record[taken++], batch_[column]);
      } else if (const std::optional<Column>& value = rule_of(rules_, column).default_value) {
        batch_[column].append(*value, 0, 1);
      } else {
        append(column, Value(), batch_[column]);
      }
    } catch (const Error& error) {
      for (size_t done = 0; done < column; ++done) batch_[done].truncate(batch_[done].size() - 1);
      throw Error(error.code(), "column \"{}\": {}", schema_[column].name, error.message());
    }
  }
  text_bytes_ += text_bytes;
}

bool Rows::full() const { return batch_.size() >= kBatchRows || text_bytes_ >= kBatchTextBytes; }

Batch Rows::take() {
  text_bytes_ = 0;
  return std::exchange(batch_, BatchBuilder(types_of(schema_))).view();
}

void Rows::parse(size_t column, std::string_view text, ColumnBuilder& out) {
  if (out.type().id == TypeId::kTimeOfDay)
    return out.add(format::parse_loaded_time_of_day(text, values_.date_order));
  const std::optional<uint32_t> length = rules_.empty() ? std::nullopt : rule_of(rules_, column).length_max;
  parsers_[column].append(length ? fit_length(text, *length) : text, out);
}

void Rows::append(size_t column, const Value& value, ColumnBuilder& out) {
  if (std::holds_alternative<std::nullptr_t>(value)) {
    if (schema_[column].not_null) throw Error("23502", "it cannot be NULL");
    out.add_null();
  } else if (const auto* text = std::get_if<std::string_view>(&value)) {
    if (const auto cut = format::kept_in_its_second(*text, out.type(), values_.epoch))
      return append(column, std::string_view(*cut), out);
    if (out.type().id != TypeId::kTimestamp) return parse(column, *text, out);
    const int64_t time = format::parse_in_pass(*text, values_, pass_);
    if (needs_offset_ && format::needs_stated_zone(column == needs_offset_) &&
        format::needs_zone(*text, values_))
      throw format::MissingZone(*text);
    out.add(time);
  } else if (!append_directly(value, out)) {
    parse(column, std::visit([](auto held) { return text_of(held); }, value), out);
  }
}

}  // namespace millrace::client
