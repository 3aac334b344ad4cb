// Time zones, calendar fields, and the ranges of the time types.
#pragma once

#include <absl/time/time.h>

#include "expr/functions/define.h"

namespace millrace::expr {

inline constexpr absl::CivilDay kEpochDay(1970, 1, 1);
inline constexpr int64_t kEpochJulianDay = 2'440'588;

inline constexpr int64_t micros(LocalTimestamp time) { return time.time_since_epoch().count(); }
using millrace::micros;

// These throw PostgreSQL's errors for a value outside the type's range.
int64_t checked_micros(Int128 micros);
Date checked_date(int64_t days);
Interval checked_interval(int64_t months, int64_t days, Int128 micros);

inline LocalTimestamp checked_local(Int128 micros) {
  return LocalTimestamp(Duration(checked_micros(micros)));
}
inline LocalTimestamp midnight(Date date) { return checked_local(Int128{date.days} * kMicrosPerDay); }
inline Date date_of(LocalTimestamp time) {
  return {static_cast<int32_t>(floor_divide(micros(time), kMicrosPerDay))};
}
inline int64_t time_of_day(LocalTimestamp time) { return floor_modulo(micros(time), kMicrosPerDay); }
// As kEpochDay + date.days, which counts the years and months off one by one.
inline absl::CivilDay civil(Date date) {
  // The calendar repeats every 400 years. Within those, years are counted from March, so a leap day comes
  // last.
  constexpr int64_t kCycleDays = 146'097;
  const int64_t since_year_0 = int64_t{date.days} + 719'468;
  const auto in_cycle = static_cast<uint32_t>(floor_modulo(since_year_0, kCycleDays));
  const uint32_t year = (in_cycle - in_cycle / 1460 + in_cycle / 36'524 - in_cycle / 146'096) / 365;
  const uint32_t in_year = in_cycle - (365 * year + year / 4 - year / 100);
  const uint32_t month = (5 * in_year + 2) / 153;
  return absl::CivilDay(floor_divide(since_year_0, kCycleDays) * 400 + year + (month >= 10 ? 1 : 0),
                        (month + 2) % 12 + 1, in_year - (153 * month + 2) / 5 + 1);
}
inline Date date_of(absl::CivilDay day) { return checked_date(day - kEpochDay); }

// 1 for Monday to 7 for Sunday.
inline int iso_weekday(Date date) { return floor_modulo(date.days + 3, 7) + 1; }
// The day that decides which year an ISO week is in.
inline absl::CivilDay thursday_of_week(Date date) { return civil({date.days + 4 - iso_weekday(date)}); }
inline int iso_week(Date date) { return (absl::GetYearDay(thursday_of_week(date)) - 1) / 7 + 1; }
int days_in_month(absl::CivilMonth month);

// Converts between instants and local times. It remembers the offset of the last day asked about, so each
// thread needs its own copy.
class Zone {
 public:
  explicit Zone(std::string_view name);

  const absl::TimeZone& rules() const { return rules_; }
  int64_t offset_micros(Timestamp time) const;
  // True only if the offset is the same from `first` to `last`. Safe on any thread.
  bool is_steady(Timestamp first, Timestamp last) const;
  // False only if the offset has been the same for a day.
  bool may_have_changed(Timestamp time) const;
  LocalTimestamp local(Timestamp time) const {
    return LocalTimestamp(Duration(micros(time) + offset_micros(time)));
  }
  // A skipped time takes the offset before the change, and a repeated one the offset after it.
  Timestamp instant(LocalTimestamp time) const;
  // When the clocks first show that time, or jump past it.
  Timestamp first_instant(LocalTimestamp time) const;

 private:
  // The offset, if it does not change within a day of the day that holds `micros`.
  std::optional<int64_t> steady_offset(int64_t micros) const;

  absl::TimeZone rules_;
  bool is_fixed_;  // Its offset never changes.
  mutable int64_t known_day_ = INT64_MIN;
  mutable std::optional<int64_t> known_offset_;
  mutable int64_t quiet_day_ = INT64_MIN;  // The last for which may_have_changed() was false.
};

// As a function's last parameter, the session's zone.
struct SessionZone : Zone {
  static constexpr bool kFromSession = true;
  explicit SessionZone(std::string_view name);

  // As to_char prints it.
  std::string abbreviation(Timestamp time) const;

 private:
  std::optional<std::string> label_;
};

// Has a function read the zone at this position as PostgreSQL's do, an abbreviation before a name. The call
// is stored with the name that the argument stands for.
void take_zone_argument(Overload& overload, size_t position);

}  // namespace millrace::expr
