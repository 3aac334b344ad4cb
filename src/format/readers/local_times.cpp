#include "format/readers/local_times.h"

#include "base/finalized.h"
#include "base/time.h"
#include "format/parse.h"
#include "format/readers/json_object.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

// What the clock on the wall showed. Nothing if the text has an offset, names another zone, or is only a
// date.
std::optional<absl::Time> wall_time(std::string_view text, Options values) {
  const bool names_the_zone =
      values.zone != absl::UTCTimeZone() && zone_named_in(text, values.date_order) == values.zone;
  values.zone = absl::UTCTimeZone();
  const int64_t micros =
      names_the_zone ? parse_local_timestamp(text, values.date_order) : parse_timestamp(text, values);
  values.zone = absl::FixedTimeZone(3600);
  if (!names_the_zone && parse_timestamp(text, values) == micros) return std::nullopt;
  if (micros % kMicrosPerDay == 0 && !has_time_of_day(text, values.date_order)) return std::nullopt;
  return absl::FromUnixMicros(micros);
}

constexpr std::string_view kWaysToGiveZone =
    "by the load (--zone, or the option zone), the session (SET TimeZone = 'UTC') or the table (ALTER TABLE "
    "... SET (zone = 'UTC'))";

using Kind = absl::TimeZone::TimeInfo::CivilKind;

// How often the clocks show a valid timestamp. One with an offset is unique.
Kind kind_of(std::string_view text, Options values) {
  values.zone = zone_named_in(text, values.date_order).value_or(values.zone);
  const std::optional<absl::Time> wall = wall_time(text, values);
  return wall ? values.zone.At(absl::UTCTimeZone().At(*wall).cs).kind : Kind::UNIQUE;
}

// How long the repeated hour is that ends just at `wall`, or zero. No clock shows that time twice, but a
// meter that stamps the ends of intervals writes it as the clocks go back, and again an hour later.
absl::Duration hour_ending_at(absl::Time wall, const absl::TimeZone& zone) {
  const absl::TimeZone::CivilInfo time = absl::UTCTimeZone().At(wall);
  if (time.subsecond != absl::ZeroDuration() || time.cs.second() != 0) return absl::ZeroDuration();
  const absl::TimeZone::TimeInfo before = zone.At(time.cs - 1);
  const bool is_end = before.kind == Kind::REPEATED && zone.At(time.cs).kind == Kind::UNIQUE;
  return is_end ? before.post - before.pre : absl::ZeroDuration();
}

// The same for a valid timestamp, in microseconds.
int64_t hour_ending_at(std::string_view text, Options values) {
  values.zone = zone_named_in(text, values.date_order).value_or(values.zone);
  const std::optional<absl::Time> wall = wall_time(text, values);
  return wall ? absl::ToInt64Microseconds(hour_ending_at(*wall, values.zone)) : 0;
}

}  // namespace

bool is_local_time(std::string_view text, const Options& values) {
  return wall_time(text, values).has_value();
}

MissingZone::MissingZone(std::string_view time)
    : Error(kInvalidDatetime, "the time \"{}\" has no offset, so its zone must be given: {}", excerpt(time),
            kWaysToGiveZone) {}

MissingZone MissingZone::for_instants(std::string_view field, std::string_view column_type) {
  return MissingZone(Error(kInvalidDatetime,
                           "field \"{}\" has instants, but its column is a {}, so the zone must be given: {}",
                           field, column_type, kWaysToGiveZone));
}

bool needs_stated_zone(bool is_event_time) { return is_event_time || is_finalized(); }

void refuse_unclear_time(absl::Time wall, const absl::TimeZone& zone) {
  const absl::CivilSecond time = absl::ToCivilSecond(wall, absl::UTCTimeZone());
  const auto kind = zone.At(time).kind;
  if (hour_ending_at(wall, zone) != absl::ZeroDuration()) {
    throw Error(
        kInvalidDatetime,
        "{} may be the end of either pass of an hour that comes twice in {}, so write it with its offset",
        absl::FormatCivilTime(time), zone_name(zone));
  }
  if (kind == absl::TimeZone::TimeInfo::UNIQUE) return;
  throw Error(kInvalidDatetime, "{} {} in {}, so write it with its offset", absl::FormatCivilTime(time),
              kind == absl::TimeZone::TimeInfo::REPEATED ? "comes twice" : "is skipped", zone_name(zone));
}

void refuse_unclear_time(std::string_view text, Options values) {
  if (text.size() > 1 && text.back() == 'Z' && is_digit(text[text.size() - 2])) return;
  values.zone = zone_named_in(text, values.date_order).value_or(values.zone);
  if (values.zone == absl::UTCTimeZone()) return;
  if (const std::optional<absl::Time> wall = wall_time(text, values)) refuse_unclear_time(*wall, values.zone);
}

int64_t parse_in_pass(std::string_view text, const Options& values, HourPass pass) {
  const int64_t later = parse_timestamp(text, values);
  if (pass != HourPass::kUnstated && pass != HourPass::kInOrder) {
    if (kind_of(text, values) == Kind::REPEATED)
      return pass == HourPass::kSecond ? later : parse_earliest(text, values);
    if (const int64_t hour = hour_ending_at(text, values); hour != 0)
      return pass == HourPass::kFirstEnds ? later - hour : later;
  }
  refuse_unclear_time(text, values);
  return later;
}

int64_t parse_earliest(std::string_view text, Options values) {
  values.zone = zone_named_in(text, values.date_order).value_or(values.zone);
  const int64_t micros = parse_timestamp(text, values);
  const std::optional<absl::Time> wall = wall_time(text, values);
  if (!wall) return micros;
  const absl::TimeZone::TimeInfo times = values.zone.At(absl::UTCTimeZone().At(*wall).cs);
  if (times.kind == absl::TimeZone::TimeInfo::SKIPPED) return absl::ToUnixMicros(times.trans);
  return micros - absl::ToInt64Microseconds(times.post - times.pre);
}

std::optional<std::string> kept_in_its_second(std::string_view text, Type type, EpochUnit epoch) {
  const bool is_time =
      type.id == TypeId::kTimestamp || type.id == TypeId::kLocalTimestamp || type.id == TypeId::kTimeOfDay;
  if (!is_time || !text.contains("999")) return std::nullopt;
  const bool is_count = epoch != EpochUnit::kNone && is_json_number(trim(text));
  std::string cut = is_count ? normalize_numeric(text) : std::string(text);
  // The digits of the last microsecond, as the unit has them.
  const std::string_view last = !is_count || epoch == EpochUnit::kSeconds ? ".999999"
                                : epoch == EpochUnit::kMillis             ? "999.999"
                                                                          : "999999.";
  const size_t found = cut.find(last);
  if (found == std::string::npos) return std::nullopt;
  const size_t beyond = found + last.size();
  if (beyond == cut.size() || cut[beyond] < '5' || cut[beyond] > '9') return std::nullopt;
  return cut.erase(beyond, cut.find_first_not_of("0123456789", beyond) - beyond);
}

const std::optional<ClockChange>& ClockChanges::near(int64_t micros) {
  const int64_t day = micros / kMicrosPerDay;
  if (std::exchange(day_, day) == day) return change_;
  change_.reset();
  const auto start_of = [](int64_t number) { return absl::FromUnixMicros(number * kMicrosPerDay); };
  for (absl::Time from = start_of(day - 2); !change_;) {
    absl::TimeZone::CivilTransition next;
    if (!zone_.NextTransition(from, &next)) break;
    from = zone_.At(next.to).trans;
    if (from > start_of(day + 2)) break;
    if (next.from != next.to) change_ = {absl::ToUnixMicros(from), (next.from - next.to) * kMicrosPerSecond};
  }
  return change_;
}

// Only a time that names another zone, or is close to a change of the clocks, needs a second look.
int64_t LocalTimes::place(std::string_view text, int64_t micros, bool may_be_end) {
  if (zone_named_in(text, values_.date_order).value_or(values_.zone) != values_.zone)
    return place_unclear(text);
  if (values_.zone == absl::UTCTimeZone()) return micros;
  const std::optional<ClockChange>& change = changes_.near(micros);
  if (!change || micros < change->at || micros > change->at + std::abs(change->back_by)) return micros;
  if (change->back_by > 0)
    return conventions_.repeated_hour == HourPass::kInOrder ? micros : place_unclear(text);
  if ((may_be_end && micros == change->at) || kind_of(text, values_) != Kind::SKIPPED) return micros;
  throw Error(kDatetimeOverflow, "there is no \"{}\" in {}, since the clocks went forward{}", excerpt(text),
              zone_name(values_.zone), conventions_.advise("if the meter's did not", "zone", "+HH:MM"));
}

int64_t LocalTimes::place_unclear(std::string_view text) const try {
  return parse_in_pass(text, values_, conventions_.repeated_hour);
} catch (const Error& error) {
  if (kind_of(text, values_) != Kind::REPEATED && hour_ending_at(text, values_) == 0) throw;
  throw Error(error.code(), "{}{}", error.message(),
              remedies(zone_named_in(text, values_.date_order).value_or(values_.zone)));
}

// Besides an offset, for a time that comes twice in `zone`.
std::string LocalTimes::remedies(const absl::TimeZone& zone) const {
  if (conventions_.repeated_hour == HourPass::kInOrder)
    return conventions_.advise("to have it placed by the rows around it", "zone", zone_name(zone));
  const std::string ends = ". If the times are the ends of intervals, the first pass is first_ends";
  if (is_copy_)
    return "; or to state its pass, give the option repeated_hour first, second or in_order" + ends;
  if (conventions_.spelling == Conventions::Spelling::kHasNoOptions)
    return "; or to state its pass, give a transform that adds the offset, or repeated_hour first or second" +
           ends;
  return conventions_.advise("or to state its pass", "repeated_hour", "first, second or in_order") + ends;
}

}  // namespace millrace::format
