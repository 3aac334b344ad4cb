// Single values as text, exactly as PostgreSQL 15 prints them. Each function appends to `out`.
#pragma once

#include "column/column.h"
#include "format/options.h"

namespace millrace::format {

void print_integer(Buffer& out, int64_t value);
// `value` is the number times 10^scale.
void print_numeric(Buffer& out, Int128 value, int scale);
// The shortest digits that read back as the same value.
void print_double(Buffer& out, double value);
void print_real(Buffer& out, float value);
void print_uuid(Buffer& out, Int128 value);
// "2027-01-05 14:30:00.25+01"
void print_timestamp(Buffer& out, int64_t micros, const absl::TimeZone& zone = absl::UTCTimeZone());
// "2027-01-05 14:30:00.25", or with a T.
void print_local_timestamp(Buffer& out, int64_t micros, char separator = ' ');
// "2027-01-05T13:30:00.25Z"
void print_rfc3339(Buffer& out, int64_t micros);
void print_date(Buffer& out, int32_t days);
// "14:30:00.25"
void print_time_of_day(Buffer& out, int64_t micros);
void print_interval(Buffer& out, Interval value);

// With its quotes.
void print_json_string(Buffer& out, std::string_view text);
// Quoted if it is empty or holds the delimiter, a quote or a line break.
void print_csv_field(Buffer& out, std::string_view text, char delimiter = ',');

// Conveniences for messages, away from hot paths. The value is not NULL.
std::string to_text(const Column& column, size_t row, const Options& options = {});
std::string to_rfc3339(int64_t micros);
std::string to_json_string(std::string_view text);

}  // namespace millrace::format
