#include "client/rows.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "column/kernels.h"
#include "format/readers/record_reader.h"

namespace millrace::client {
namespace {

constexpr size_t kBatchRows = 16384;
constexpr size_t kBatchTextBytes = size_t{2} << 20;
constexpr size_t kUnzonedKeysMax = 900'000;

// Within the years 1 to 9999. Others are left for the parser to judge.
constexpr TimeRange kUsualTimes{timestamp(-62'135'596'800'000'000), timestamp(253'402'300'800'000'000)};

std::string text_of(std::nullptr_t) { return {}; }
std::string text_of(Time time) {
  return absl::FormatTime(absl::FromUnixMicros(micros(time)), absl::UTCTimeZone());
}
std::string text_of(auto value) { return fmt::to_string(value); }

size_t text_bytes_of(std::span<const Value> record) {
  size_t bytes = 0;
  for (const Value& value : record) {
    if (const auto* text = std::get_if<std::string_view>(&value)) bytes += text->size();
  }
  return bytes;
}

// The usual pairs of a value and a column, which need not pass through text.
bool append_directly(const Value& value, ColumnBuilder& out) {
  const TypeId type = out.type().id;
  const auto* integer = std::get_if<int64_t>(&value);
  const auto* real = std::get_if<double>(&value);
  const auto* time = std::get_if<Time>(&value);
  if (integer != nullptr && type == TypeId::kBigint) {
    out.add(*integer);
  } else if (integer != nullptr && type == TypeId::kInteger && std::in_range<int32_t>(*integer)) {
    out.add(static_cast<int32_t>(*integer));
  } else if (real != nullptr && type == TypeId::kDouble) {
    out.add(*real);
  } else if (time != nullptr && type == TypeId::kTimestamp && kUsualTimes.contains(*time)) {
    out.add(micros(*time));
  } else {
    return false;
  }
  return true;
}

}  // namespace

Rows::Rows(const partition::TableDef& table)
    : schema_(table.schema),
      key_(table.key.begin(), table.key.end()),
      event_time_(table.event_time),
      batch_(types_of(schema_)) {
  for (const uint32_t column : table.key) schema_[column].not_null = true;
  for (const Type type : types_of(schema_)) parsers_.emplace_back(type);
}

void Rows::add(std::span<const Value> record) {
  if (record.size() > schema_.size())
    throw Error(sqlstate::kInvalidParameter, "{} values for {} columns", record.size(), schema_.size());
  const size_t text_bytes = text_bytes_of(record);
  if (text_bytes > format::kRecordBytesMax) throw Error(sqlstate::kLimitExceeded, "the record is over 1 MiB");
  for (size_t column = 0; column < schema_.size(); ++column) {
    try {
      append(column, column < record.size() ? record[column] : Value(), batch_[column]);
    } catch (const Error& error) {
      for (size_t done = 0; done < column; ++done) batch_[done].truncate(batch_[done].size() - 1);
      throw Error(error.code(), "column \"{}\": {}", schema_[column].name, error.message());
    }
  }
  try {
    check_unzoned_key(record);
  } catch (const Error&) {
    for (size_t column = 0; column < schema_.size(); ++column)
      batch_[column].truncate(batch_[column].size() - 1);
    throw;
  }
  text_bytes_ += text_bytes;
}

void Rows::check_unzoned_key(std::span<const Value> record) {
  const auto* text =
      event_time_ < record.size() ? std::get_if<std::string_view>(&record[event_time_]) : nullptr;
  if (text == nullptr ||
      !format::UnzonedTimes::is_watched(*text, format::parse_timestamp(*text, values_), values_))
    return;
  BatchBuilder row(types_of(schema_));
  for (size_t column = 0; column < schema_.size(); ++column)
    append(column, column < record.size() ? record[column] : Value(), row[column]);
  if (!unzoned_keys_) unzoned_keys_.emplace(kUnzonedKeysMax);
  if (!unzoned_keys_->add(hash_rows(row.view(), key_).front()))
    throw format::UnzonedTimes::repeated_key(*text, "; write the times with their offsets");
}

bool Rows::full() const { return batch_.size() >= kBatchRows || text_bytes_ >= kBatchTextBytes; }

Batch Rows::take() {
  text_bytes_ = 0;
  return std::exchange(batch_, BatchBuilder(types_of(schema_))).view();
}

void Rows::append(size_t column, const Value& value, ColumnBuilder& out) {
  if (std::holds_alternative<std::nullptr_t>(value)) {
    if (schema_[column].not_null) throw Error("23502", "it cannot be NULL");
    out.add_null();
  } else if (const auto* text = std::get_if<std::string_view>(&value)) {
    if (out.type().id != TypeId::kTimestamp) return parsers_[column].append(*text, out);
    const int64_t time = format::parse_timestamp(*text, values_);
    format::refuse_unclear_time(*text, values_);
    out.add(time);
  } else if (!append_directly(value, out)) {
    parsers_[column].append(std::visit([](auto held) { return text_of(held); }, value), out);
  }
}

}  // namespace millrace::client
