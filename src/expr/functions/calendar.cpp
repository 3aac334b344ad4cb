#include "expr/functions/calendar.h"

#include "format/zone.h"

namespace millrace::expr {
namespace {

// From 4714 BC, as in PostgreSQL, to the year 294235, which leaves room to add any zone's offset.
constexpr int64_t kMicrosMin = -kEpochJulianDay * kMicrosPerDay;
constexpr int64_t kMicrosMax = 9'223'000'000'000'000'000;
constexpr Int128 kPostgresMicrosEnd = Int128{absl::CivilDay(294'277) - kEpochDay} * kMicrosPerDay;
constexpr int64_t kJulianDayMax = 2'147'483'493;

[[noreturn]] void overflow(std::string_view type) {
  throw Error(errors::kDatetimeOverflow, "{} out of range", type);
}

int64_t offset_at(const absl::TimeZone& rules, int64_t seconds) {
  return rules.At(absl::FromUnixSeconds(seconds)).offset * kMicrosPerSecond;
}

}  // namespace

int64_t checked_micros(Int128 micros) {
  if (micros < kMicrosMin || micros >= kPostgresMicrosEnd) overflow("timestamp");
  if (micros > kMicrosMax)
    throw Error(sqlstate::kUnsupported, "a timestamp after the year 294235 is not supported");
  return static_cast<int64_t>(micros);
}

Date checked_date(int64_t days) {
  if (days < -kEpochJulianDay || days > kJulianDayMax - kEpochJulianDay) overflow("date");
  return {static_cast<int32_t>(days)};
}

Interval checked_interval(int64_t months, int64_t days, Int128 micros) {
  const Interval value{static_cast<int64_t>(micros), static_cast<int32_t>(days),
                       static_cast<int32_t>(months)};
  if (value.months != months || value.days != days || value.micros != micros) overflow("interval");
  return value;
}

int days_in_month(absl::CivilMonth month) {
  constexpr std::array kDays{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
  const bool is_leap = month.year() % 4 == 0 && (month.year() % 100 != 0 || month.year() % 400 == 0);
  return month.month() == 2 && is_leap ? 29 : kDays[month.month() - 1];
}

Zone::Zone(std::string_view name) : rules_(format::find_zone(name)) {
  absl::TimeZone::CivilTransition first;
  is_fixed_ = !rules_.NextTransition(absl::InfinitePast(), &first);
  if (is_fixed_) known_offset_ = offset_at(rules_, 0);
}

std::optional<int64_t> Zone::steady_offset(int64_t micros) const {
  if (is_fixed_) return known_offset_;
  const int64_t day = floor_divide(micros, kMicrosPerDay);
  if (day != known_day_) {
    const int64_t before = offset_at(rules_, (day - 1) * 86400);
    known_day_ = day;
    known_offset_ = before == offset_at(rules_, (day + 2) * 86400) ? std::optional(before) : std::nullopt;
  }
  return known_offset_;
}

int64_t Zone::offset_micros(Timestamp time) const {
  if (const auto offset = steady_offset(micros(time))) return *offset;
  return offset_at(rules_, floor_divide(micros(time), kMicrosPerSecond));
}

bool Zone::may_have_changed(Timestamp time) const {
  const int64_t day = floor_divide(micros(time), kMicrosPerDay);
  if (day != quiet_day_ && steady_offset(micros(time))) quiet_day_ = day;
  return day != quiet_day_;
}

bool Zone::is_steady(Timestamp first, Timestamp last) const {
  // No zone changes its offset and changes it back within three days, as steady_offset() also assumes.
  constexpr int64_t kStrideSeconds = 3 * 86400;
  constexpr int64_t kStridesMax = 16;
  if (is_fixed_) return true;
  const int64_t begin = floor_divide(micros(first), kMicrosPerSecond);
  const int64_t strides = (floor_divide(micros(last), kMicrosPerSecond) - begin) / kStrideSeconds + 1;
  const int64_t offset = offset_at(rules_, begin);
  for (int64_t i = 1; i <= strides; ++i) {
    if (strides > kStridesMax || offset_at(rules_, begin + i * kStrideSeconds) != offset) return false;
  }
  return true;
}

Timestamp Zone::instant(LocalTimestamp time) const {
  if (const auto offset = steady_offset(micros(time)))
    return timestamp(checked_micros(Int128{micros(time)} - *offset));
  const auto found = rules_.At(absl::CivilSecond(kEpochDay) + floor_divide(micros(time), kMicrosPerSecond));
  const absl::Time second = found.kind == absl::TimeZone::TimeInfo::REPEATED ? found.post : found.pre;
  return timestamp(
      checked_micros(Int128{absl::ToUnixMicros(second)} + floor_modulo(micros(time), kMicrosPerSecond)));
}

Timestamp Zone::first_instant(LocalTimestamp time) const {
  if (steady_offset(micros(time))) return instant(time);
  const auto found = rules_.At(absl::CivilSecond(kEpochDay) + floor_divide(micros(time), kMicrosPerSecond));
  if (found.kind == absl::TimeZone::TimeInfo::SKIPPED) return timestamp(absl::ToUnixMicros(found.trans));
  return timestamp(
      checked_micros(Int128{absl::ToUnixMicros(found.pre)} + floor_modulo(micros(time), kMicrosPerSecond)));
}

SessionZone::SessionZone(std::string_view name)
    : Zone(name), label_(format::fixed_zone_label(name, rules())) {}

std::string SessionZone::abbreviation(Timestamp time) const {
  return label_ ? *label_ : rules().At(absl::FromUnixMicros(micros(time))).zone_abbr;
}

void take_zone_argument(Overload& overload, size_t position) {
  overload.refine = [position](Expr resolved, const Context&) {
    resolved.args[position] = call("zone of", {resolved.args[position]});
    return resolved;
  };
}

}  // namespace millrace::expr
