#include "grid/workload/record.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/error.h"

namespace millrace::grid {
namespace {

void append_number(std::string& out, int64_t value) {
  const fmt::format_int digits(value);
  out.append(digits.data(), digits.size());
}

// `value` is not negative, and `unit` is a power of ten.
void append_fraction(std::string& out, int64_t value, int64_t unit) {
  const size_t point = out.size();
  append_number(out, unit + value % unit);
  out[point] = '.';
}

void append_time(std::string& out, int64_t micros) {
  // Neighbouring records mostly share their minute.
  thread_local int64_t minute = -1;
  thread_local std::string up_to_minute;
  if (minute != micros / kMinute) {
    minute = micros / kMinute;
    up_to_minute = absl::FormatTime("%Y-%m-%dT%H:%M:", absl::FromUnixMicros(micros), absl::UTCTimeZone());
  }
  const int64_t second = micros / kSecond % 60;
  out += up_to_minute;
  if (second < 10) out += '0';
  append_number(out, second);
  if (micros % kMillisecond != 0) {
    append_fraction(out, micros, kSecond);
  } else if (micros % kSecond != 0) {
    append_fraction(out, micros / kMillisecond, 1000);
  }
  out += 'Z';
}

}  // namespace

std::string time_text(int64_t micros) {
  std::string text;
  append_time(text, micros);
  return text;
}

int64_t time_of(std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr)) {
    throw Error(sqlstate::kInternal, "\"{}\" is not an RFC 3339 time", text);
  }
  return absl::ToUnixMicros(time);
}

void append_value(std::string& out, Col column, int64_t value) {
  if (column == kTs) return append_time(out, value);
  if (column == kTariff || column == kStatus) {
    out += column == kTariff ? kTariffs[value] : kStatuses[value];
  } else if (unit_of(column) == 1) {
    append_number(out, value);
  } else {
    append_number(out, value / unit_of(column));
    append_fraction(out, value, unit_of(column));
  }
}

std::string header_line(TextFormat format, const Shape& shape) {
  if (format == TextFormat::kNdjson) return {};
  std::string line = fmt::format("{}", fmt::join(kColumnNames, ","));
  for (int n = 1; n <= shape.extra_columns; ++n) line += fmt::format(",extra_{}", n);
  return line + '\n';
}

void append_line(std::string& out, const Record& record, TextFormat format, const Shape& shape) {
  const bool json = format == TextFormat::kNdjson;
  for (uint8_t i = 0; i < kColumnCount; ++i) {
    const Col column{i};
    if (json) {
      out.append(i == 0 ? "{\"" : ",\"").append(kColumnNames[i]).append("\":");
    } else if (i > 0) {
      out += ',';
    }
    if (record[i] == kNull) {
      if (json) out += "null";
      continue;
    }
    const bool prefixed = column == kMeter && shape.text_key;
    const bool quoted = json && (prefixed || column == kTs || column == kTariff || column == kStatus);
    if (quoted) out += '"';
    if (prefixed) out += kMeterPrefix;
    append_value(out, column, record[i]);
    if (quoted) out += '"';
  }
  for (int n = 1; n <= shape.extra_columns; ++n) {
    out += ',';
    if (json) out += fmt::format("\"extra_{}\":", n);
    append_number(out, extra_value(record, n));
  }
  out += json ? "}\n" : "\n";
}

}  // namespace millrace::grid
