// Timestamps, dates and intervals as text.
#include <chrono>
#include <cstdlib>

#include "format/print.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

int64_t floor_divide(int64_t value, int64_t divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}

void put_pair(Buffer& out, uint64_t value) {
  char* at = out.extend(2);
  at[0] = static_cast<char>('0' + value / 10);
  at[1] = static_cast<char>('0' + value % 10);
}

// Returns whether the date is BC.
bool put_date(Buffer& out, int64_t days) {
  // The calendar repeats every 400 years, which takes std::chrono beyond its 16-bit years.
  constexpr int64_t kDaysPerCycle = 146'097;
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(days % kDaysPerCycle))};
  const int64_t year = static_cast<int>(date.year()) + days / kDaysPerCycle * 400;
  const int64_t shown = year > 0 ? year : 1 - year;
  if (shown > 9999) print_integer(out, shown / 10'000);
  put_pair(out, shown / 100 % 100);
  put_pair(out, shown % 100);
  out.put('-');
  put_pair(out, static_cast<unsigned>(date.month()));
  out.put('-');
  put_pair(out, static_cast<unsigned>(date.day()));
  return year <= 0;
}

// HH:MM:SS, then any fraction without trailing zeros.
void put_clock(Buffer& out, uint64_t micros) {
  const uint64_t seconds = micros / kMicrosPerSecond;
  if (seconds >= 100 * 3600) print_integer(out, static_cast<int64_t>(seconds / 3600 / 100));
  put_pair(out, seconds / 3600 % 100);
  out.put(':');
  put_pair(out, seconds / 60 % 60);
  out.put(':');
  put_pair(out, seconds % 60);
  const uint64_t fraction = micros % kMicrosPerSecond;
  if (fraction == 0) return;
  out.put('.');
  put_pair(out, fraction / 10'000);
  put_pair(out, fraction / 100 % 100);
  put_pair(out, fraction % 100);
  while (out.view().back() == '0') out.truncate(out.size() - 1);
}

// Returns whether the date is BC.
bool put_date_time(Buffer& out, int64_t micros, int offset_seconds, char separator) {
  const int64_t time = micros % kMicrosPerDay + offset_seconds * kMicrosPerSecond;
  const int64_t carry = floor_divide(time, kMicrosPerDay);
  const bool before_christ = put_date(out, micros / kMicrosPerDay + carry);
  out.put(separator);
  put_clock(out, time - carry * kMicrosPerDay);
  return before_christ;
}

}  // namespace

void print_timestamp(Buffer& out, int64_t micros, const absl::TimeZone& zone) {
  const int offset = zone == absl::UTCTimeZone() ? 0 : zone.At(absl::FromUnixMicros(micros)).offset;
  const bool before_christ = put_date_time(out, micros, offset, ' ');
  const int size = std::abs(offset);
  out.put(offset < 0 ? '-' : '+');
  put_pair(out, size / 3600);
  for (const int unit : {60, 1}) {
    if (size % (unit * 60) == 0) break;
    out.put(':');
    put_pair(out, size / unit % 60);
  }
  if (before_christ) out.append(" BC");
}

void print_local_timestamp(Buffer& out, int64_t micros, char separator) {
  if (put_date_time(out, micros, 0, separator)) out.append(" BC");
}

void print_rfc3339(Buffer& out, int64_t micros) {
  const bool before_christ = put_date_time(out, micros, 0, 'T');
  out.append(before_christ ? "Z BC" : "Z");
}

void print_date(Buffer& out, int32_t days) {
  if (put_date(out, days)) out.append(" BC");
}

// That of an interval, or in a Parquet file, may be negative or over 24 hours.
void print_time_of_day(Buffer& out, int64_t micros) {
  if (micros < 0) out.put('-');
  put_clock(out, micros < 0 ? 0 - static_cast<uint64_t>(micros) : static_cast<uint64_t>(micros));
}

void print_interval(Buffer& out, Interval value) {
  bool empty = true;
  bool after_negative = false;
  const auto begin_part = [&](bool negative) {
    if (!std::exchange(empty, false)) out.put(' ');
    if (std::exchange(after_negative, negative) && !negative) out.put('+');
  };
  const auto put_count = [&](int32_t count, std::string_view unit) {
    if (count == 0) return;
    begin_part(count < 0);
    print_integer(out, count);
    out.append(unit);
    if (count != 1) out.put('s');
  };
  put_count(value.months / 12, " year");
  put_count(value.months % 12, " mon");
  put_count(value.days, " day");
  if (value.micros == 0 && !empty) return;
  begin_part(value.micros < 0);
  print_time_of_day(out, value.micros);
}

std::string to_rfc3339(int64_t micros) {
  Buffer out;
  print_rfc3339(out, micros);
  return std::string(out.view());
}

}  // namespace millrace::format
