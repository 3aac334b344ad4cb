// date_trunc, extract and date_part.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "expr/functions/calendar.h"
#include "expr/functions/time_steps.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

// Those up to kMillennium are units, from the smallest.
enum class Part : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
  kEpoch,
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
  kIsoYear,
  kZone,
  kZoneHour,
  kZoneMinute,
};
using enum Part;

// Each part's names, between spaces.
constexpr std::string_view kPartNames[] = {" microsecond microseconds us usec usecs ",
                                           " millisecond milliseconds ms msec msecs ",
                                           " second seconds s sec secs ",
                                           " minute minutes m min mins ",
                                           " hour hours h hr hrs ",
                                           " day days d ",
                                           " week weeks w ",
                                           " month months mon mons ",
                                           " quarter qtr ",
                                           " year years y yr yrs ",
                                           " decade decades dec decs ",
                                           " century centuries c cent ",
                                           " millennium millennia mil mils ",
                                           " epoch ",
                                           " dow ",
                                           " isodow ",
                                           " doy ",
                                           " isoyear ",
                                           " timezone ",
                                           " timezone_hour ",
                                           " timezone_minute "};

constexpr int64_t kUnitMicros[] = {
    1, 1000, kMicrosPerSecond, kMicrosPerMinute, kMicrosPerHour, kMicrosPerDay};

struct Field {
  Part part;

  explicit Field(std::string_view name) {
    const std::string spaced = " " + absl::AsciiStrToLower({name.data(), name.size()}) + " ";
    const auto* found =
        std::ranges::find_if(kPartNames, [&](std::string_view names) { return names.contains(spaced); });
    if (found == std::end(kPartNames) || name.contains(' ')) {
      throw Error(name == "julian" ? sqlstate::kUnsupported : sqlstate::kInvalidParameter,
                  "unit \"{}\" not recognized", name);
    }
    part = static_cast<Part>(found - kPartNames);
  }

  int64_t unit_micros() const { return kUnitMicros[static_cast<size_t>(part)]; }
  // Of the numeric that extract() gives.
  int scale() const { return part == kSecond || part == kEpoch ? 6 : part == kMillisecond ? 3 : 0; }

  [[noreturn]] void refuse(Type type) const {
    const std::string_view names = kPartNames[static_cast<size_t>(part)];
    throw Error(sqlstate::kUnsupported, "unit \"{}\" not supported for type {}",
                names.substr(1, names.find(' ', 1) - 1), type.name());
  }
};

// Centuries and millennia start with year 1, and there is no year 0: 1 BC has that number here.
int64_t first_year_of(int64_t year, int64_t length) { return floor_divide(year - 1, length) * length + 1; }
int64_t ordinal_of(int64_t year, int64_t length) {
  return floor_divide(year - 1, length) + (year > 0 ? 1 : 0);
}

LocalTimestamp truncate_local(Field field, LocalTimestamp time) {
  if (field.part <= kDay) return time - Duration(floor_modulo(micros(time), field.unit_micros()));
  const Date date = date_of(time);
  const absl::CivilDay day = civil(date);
  const auto start = [](int64_t year, int month = 1) {
    return midnight(date_of(absl::CivilDay(year, month, 1)));
  };
  switch (field.part) {
    case kWeek:
      return midnight({date.days + 1 - iso_weekday(date)});
    case kMonth:
      return start(day.year(), day.month());
    case kQuarter:
      return start(day.year(), (day.month() - 1) / 3 * 3 + 1);
    case kYear:
      return start(day.year());
    case kDecade:
      return start(floor_divide<int64_t>(day.year(), 10) * 10);
    case kCentury:
      return start(first_year_of(day.year(), 100));
    case kMillennium:
      return start(first_year_of(day.year(), 1000));
    default:
      field.refuse(kTimestamp);
  }
}

// Below a day the offset is kept, so each of two repeated hours stays itself.
Timestamp truncate_zoned(Field field, Timestamp time, const Zone& zone) {
  const LocalTimestamp local = zone.local(time);
  const LocalTimestamp start = truncate_local(field, local);
  return field.part < kDay ? time - (local - start) : zone.instant(start);
}

Kernel prepare_truncate_zoned(const Expr& call) {
  Kernel by_row = row_kernel(call, truncate_zoned);
  if (!call.args[0].value || !call.args[2].value) return by_row;
  const Field field(*call.args[0].value);
  if (field.part > kDay) return by_row;
  return stepping(
      std::move(by_row), [field, zone = Zone(*call.args[2].value)](Timestamp first, Timestamp last) {
        return zone.is_steady(first - 48h, last + 48h) ? std::optional(field.unit_micros()) : std::nullopt;
      });
}

Interval truncate_interval(Field field, Interval value) {
  if (field.part < kDay) return {value.micros - value.micros % field.unit_micros(), value.days, value.months};
  if (field.part == kDay) return {0, value.days, value.months};
  if (field.part == kWeek || field.part > kMillennium) field.refuse(kInterval);
  constexpr int kUnitMonths[] = {1, 3, 12, 120, 1200, 12000};
  return {0, 0,
          value.months - value.months % kUnitMonths[static_cast<int>(field.part) - static_cast<int>(kMonth)]};
}

// These give the field times 10^scale.
int64_t clock_field(Field field, int64_t time) {
  if (field.part == kHour) return time / kMicrosPerHour;
  return field.part == kMinute ? time / kMicrosPerMinute % 60 : time % kMicrosPerMinute;
}

int64_t date_field(Field field, Date date) {
  switch (field.part) {
    case kDay:
      return civil(date).day();
    case kWeek:
      return iso_week(date);
    case kMonth:
      return civil(date).month();
    case kQuarter:
      return (civil(date).month() - 1) / 3 + 1;
    case kYear:
      return ordinal_of(civil(date).year(), 1);
    case kDecade:
      return floor_divide<int64_t>(civil(date).year(), 10);
    case kCentury:
      return ordinal_of(civil(date).year(), 100);
    case kMillennium:
      return ordinal_of(civil(date).year(), 1000);
    case kEpoch:
      return int64_t{date.days} * 86400;
    case kDayOfWeek:
      return iso_weekday(date) % 7;
    case kIsoDayOfWeek:
      return iso_weekday(date);
    case kDayOfYear:
      return absl::GetYearDay(civil(date));
    case kIsoYear:
      return ordinal_of(thursday_of_week(date).year(), 1);
    default:
      field.refuse(kDate);
  }
}

// Epochs are held in 18 digits, which reach 31,000 years.
int64_t checked_epoch(Int128 micros) {
  if (micros >= kPowersOfTen[18] || micros <= -kPowersOfTen[18]) {
    throw Error(sqlstate::kUnsupported, "an epoch of 10^12 seconds or more is not supported");
  }
  return static_cast<int64_t>(micros);
}

int64_t local_field(Field field, LocalTimestamp time) {
  if (field.part >= kZone) field.refuse(kLocalTimestamp);
  if (field.part == kEpoch) return checked_epoch(micros(time));
  return field.part < kDay ? clock_field(field, time_of_day(time)) : date_field(field, date_of(time));
}

int64_t time_field(Field field, TimeOfDay time) {
  if (field.part == kEpoch) return time.micros;
  if (field.part >= kDay) field.refuse(kTimeOfDay);
  return clock_field(field, time.micros);
}

int64_t zoned_field(Field field, Timestamp time, const SessionZone& zone) {
  switch (field.part) {
    case kEpoch:
      return checked_epoch(micros(time));
    case kZone:
      return zone.offset_micros(time) / kMicrosPerSecond;
    case kZoneHour:
      return zone.offset_micros(time) / kMicrosPerHour;
    case kZoneMinute:
      return zone.offset_micros(time) / kMicrosPerMinute % 60;
    default:
      return local_field(field, zone.local(time));
  }
}

int64_t interval_field(Field field, Interval value) {
  if (field.part < kDay) return clock_field(field, value.micros);
  const int years = value.months / 12;
  switch (field.part) {
    case kDay:
      return value.days;
    case kMonth:
      return value.months % 12;
    case kQuarter:
      return value.months % 12 / 3 + 1;
    case kYear:
      return years;
    case kDecade:
      return years / 10;
    case kCentury:
      return years / 100;
    case kMillennium:
      return years / 1000;
    // A year is 365.25 days here, which is 5.25 more than its months.
    case kEpoch:
      return checked_epoch(interval_span(value) + Int128{years} * (kMicrosPerDay * 21 / 4));
    default:
      field.refuse(kInterval);
  }
}

// These two round at the same steps as PostgreSQL's date_part, so that last digits agree.
double as_double(Field field, int64_t scaled) {
  const auto one = static_cast<double>(kPowersOfTen[field.scale()]);
  const int64_t fraction = field.part == kEpoch ? 0 : scaled % kMicrosPerSecond;
  return static_cast<double>(scaled - fraction) / one + static_cast<double>(fraction) / one;
}

double seconds_in(Interval value) {
  const int years = value.months / 12;
  return static_cast<double>(value.micros) / 1e6 + 365.25 * 86400 * years +
         30.0 * 86400 * (value.months % 12) + 86400.0 * value.days;
}

Expr refine_extract(Expr call, const Context&) {
  if (!call.args[0].is_constant())
    throw Error(sqlstate::kUnsupported, "the field to extract must be a constant");
  const bool is_whole = call.args[0].is_null() || call.args[1].type == kDate;
  const int scale = is_whole ? 0 : Field(*call.args[0].value).scale();
  call.type = scale == 0 ? numeric_type(15, 0) : numeric_type(18 - scale, scale);
  return call;
}

}  // namespace

void add_time_fields(Registry& registry) {
  define(registry, "date_trunc", truncate_local);
  define(registry, "date_trunc", truncate_interval);
  define(registry, "date_trunc", [](Field field, Timestamp time, const SessionZone& zone) {
    return truncate_zoned(field, time, zone);
  }).prepare = prepare_truncate_zoned;
  Overload& in_named_zone = define(registry, "date_trunc", truncate_zoned);
  in_named_zone.prepare = prepare_truncate_zoned;
  take_zone_argument(in_named_zone, 2);

  define(registry, "extract", date_field).refine = refine_extract;
  define(registry, "extract", local_field).refine = refine_extract;
  define(registry, "extract", time_field).refine = refine_extract;
  define(registry, "extract", zoned_field).refine = refine_extract;
  define(registry, "extract", interval_field).refine = refine_extract;

  define(registry, "date_part",
         [](Field field, LocalTimestamp time) { return as_double(field, local_field(field, time)); });
  define(registry, "date_part", [](Field field, Timestamp time, const SessionZone& zone) {
    return as_double(field, zoned_field(field, time, zone));
  });
  define(registry, "date_part",
         [](Field field, TimeOfDay time) { return as_double(field, time_field(field, time)); });
  define(registry, "date_part", [](Field field, Interval value) {
    return field.part == kEpoch ? seconds_in(value) : as_double(field, interval_field(field, value));
  });
  define_rewrite(registry, "date_part", {TypeId::kText, TypeId::kDate},
                 [](std::vector<Expr> args, const Context&) {
                   return call("date_part", moved(args[0], cast(std::move(args[1]), kLocalTimestamp)));
                 });
}

}  // namespace millrace::expr
