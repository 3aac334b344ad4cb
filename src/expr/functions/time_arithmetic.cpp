// Adding, subtracting and making dates, times of day, timestamps and intervals.
#include "expr/functions/calendar.h"
#include "expr/functions/time_steps.h"
#include "expr/resolve.h"
#include "format/readers/local_times.h"
#include "format/scan.h"

namespace millrace::expr {
namespace {

constexpr int kDaysPerMonth = 30;

Interval negative(Interval value) {
  return checked_interval(-int64_t{value.months}, -int64_t{value.days}, -Int128{value.micros});
}

Interval sum(Interval a, Interval b) {
  return checked_interval(int64_t{a.months} + b.months, int64_t{a.days} + b.days,
                          Int128{a.micros} + b.micros);
}

// A day that the month lacks becomes its last.
LocalTimestamp add_months(LocalTimestamp time, int32_t months) {
  const absl::CivilDay day = civil(date_of(time));
  const absl::CivilMonth month = absl::CivilMonth(day) + months;
  const absl::CivilDay moved(month.year(), month.month(), std::min(day.day(), days_in_month(month)));
  return checked_local(Int128{moved - kEpochDay} * kMicrosPerDay + time_of_day(time));
}

LocalTimestamp add_days(LocalTimestamp time, int32_t days) {
  return checked_local(micros(time) + Int128{days} * kMicrosPerDay);
}

LocalTimestamp add_local(LocalTimestamp time, Interval span) {
  if (span.months != 0) time = add_months(time, span.months);
  return checked_local(Int128{micros(add_days(time, span.days))} + span.micros);
}

// Months and days move the local time, and the rest moves the instant.
Timestamp add_zoned(Timestamp time, Interval span, const SessionZone& zone) {
  if (span.months != 0) time = zone.instant(add_months(zone.local(time), span.months));
  if (span.days != 0) time = zone.instant(add_days(zone.local(time), span.days));
  return timestamp(checked_micros(Int128{micros(time)} + span.micros));
}

Interval justify_hours(Interval value) {
  int64_t days = value.days + value.micros / kMicrosPerDay;
  int64_t rest = value.micros % kMicrosPerDay;
  const int borrowed = days > 0 && rest < 0 ? 1 : days < 0 && rest > 0 ? -1 : 0;
  return checked_interval(value.months, days - borrowed, rest + borrowed * kMicrosPerDay);
}

Interval justify_days(Interval value) {
  const int64_t months = int64_t{value.months} + value.days / kDaysPerMonth;
  const int rest = value.days % kDaysPerMonth;
  const int borrowed = months > 0 && rest < 0 ? 1 : months < 0 && rest > 0 ? -1 : 0;
  return checked_interval(months - borrowed, rest + borrowed * kDaysPerMonth, value.micros);
}

Interval justify_interval(Interval value) {
  const Int128 span = interval_span(value);
  const auto days = static_cast<int64_t>(span / kMicrosPerDay);
  return checked_interval(days / kDaysPerMonth, days % kDaysPerMonth, span % kMicrosPerDay);
}

Interval difference(int64_t later_micros, int64_t earlier_micros) {
  return justify_hours(checked_interval(0, 0, Int128{later_micros} - earlier_micros));
}

int64_t whole(double value) {
  if (!(std::abs(value) < 0x1p63)) throw Error(errors::kDatetimeOverflow, "interval out of range");
  return static_cast<int64_t>(value);
}

// Fractions of months spill into days, and those of days into time, with PostgreSQL's roundings.
template <class Scale>
Interval scaled(Interval value, Scale scale) {
  const auto to_micro = [](double x) { return std::rint(x * 1e6) / 1e6; };
  const int64_t months = whole(scale(value.months));
  int64_t days = whole(scale(value.days));
  const double spilled_days = to_micro((scale(value.months) - months) * kDaysPerMonth);
  double seconds = to_micro((scale(value.days) - days + spilled_days - std::trunc(spilled_days)) * 86400);
  const int64_t whole_days = whole(seconds / 86400);
  seconds -= whole_days * 86400;
  days += whole_days + whole(spilled_days);
  return checked_interval(months, days, whole(std::rint(scale(value.micros) + seconds * 1e6)));
}

Interval multiplied(Interval value, double factor) {
  return scaled(value, [=](double part) { return part * factor; });
}

// Field by field, borrowing the length of the earlier time's month.
Interval age(LocalTimestamp a, LocalTimestamp b) {
  if (a < b) return negative(age(b, a));
  const absl::CivilDay later = civil(date_of(a));
  const absl::CivilDay earlier = civil(date_of(b));
  int64_t months = absl::CivilMonth(later) - absl::CivilMonth(earlier);
  const int64_t time = time_of_day(a) - time_of_day(b);
  int days = later.day() - earlier.day() - (time < 0 ? 1 : 0);
  for (; days < 0; --months) days += days_in_month(absl::CivilMonth(earlier));
  return checked_interval(months, days, floor_modulo(time, kMicrosPerDay));
}

Date make_date(int32_t year, int32_t month, int32_t day) {
  const absl::CivilDay made(year < 0 ? year + 1 : year, month, day);
  if (year == 0 || made.month() != month || made.day() != day) {
    throw Error(errors::kDatetimeOverflow, "date field value out of range: {}-{:02}-{:02}", year, month, day);
  }
  return date_of(made);
}

TimeOfDay make_time(int32_t hour, int32_t minute, double second) {
  const double time = (hour * 60.0 + minute) * kMicrosPerMinute + std::rint(second * 1e6);
  if (hour < 0 || minute < 0 || minute >= 60 || !(second >= 0 && second <= 60) || time > kMicrosPerDay) {
    throw Error(errors::kDatetimeOverflow, "time field value out of range: {}:{:02}:{:02}", hour, minute,
                second);
  }
  return {static_cast<int64_t>(time)};
}

LocalTimestamp on_date(Date date, TimeOfDay time) {
  return checked_local(Int128{micros(midnight(date))} + time.micros);
}

LocalTimestamp make_timestamp(int32_t year, int32_t month, int32_t day, int32_t hour, int32_t minute,
                              double second) {
  const TimeOfDay time = make_time(hour, minute, second);
  return on_date(make_date(year, month, day), time);
}

// It goes round the clock, so an interval's days and months change nothing.
template <int kSign>
TimeOfDay add_to_clock(TimeOfDay time, Interval span) {
  return {floor_modulo(time.micros + kSign * (span.micros % kMicrosPerDay), kMicrosPerDay)};
}

Timestamp from_epoch_seconds(double seconds) {
  // PostgreSQL rounds after moving to its own epoch, 2000.
  constexpr int64_t kEpochSeconds = 946'684'800;
  if (!(std::abs(seconds) < 1e13))
    throw Error(errors::kDatetimeOverflow, "timestamp out of range: \"{}\"", seconds);
  return timestamp(checked_micros(static_cast<Int128>(std::rint((seconds - kEpochSeconds) * 1e6)) +
                                  kEpochSeconds * kMicrosPerSecond));
}

template <class Time>
Time date_bin(Interval stride, Time time, Time origin) {
  if (stride.months != 0)
    throw Error(sqlstate::kUnsupported, "the stride of date_bin cannot contain months or years");
  const int64_t step = checked_interval(0, 0, interval_span(stride)).micros;
  if (step <= 0) throw Error(errors::kDatetimeOverflow, "stride must be greater than zero");
  const int64_t since = checked_interval(0, 0, Int128{micros(time)} - micros(origin)).micros;
  return Time(Duration(checked_micros(Int128{micros(time)} - floor_modulo(since, step))));
}

Kernel prepare_date_bin(const Expr& call) {
  Kernel by_row = row_kernel(call, date_bin<Timestamp>);
  if (!call.args[0].value || !call.args[2].value) return by_row;
  // A stride that is not valid fails in `by_row`.
  const auto step = static_cast<int64_t>(interval_span(call.args[0].as<Interval>()));
  return stepping(std::move(by_row), [step](Timestamp, Timestamp) { return step; });
}

template <class Function>
void define_commutative(Registry& registry, const std::string& name, Function function) {
  const auto parameters = define(registry, name, function).parameters;
  define_rewrite(registry, name, {parameters[1], parameters[0]},
                 [name](std::vector<Expr> args, const Context& context) {
                   return call(name, moved(args[1], args[0]), context);
                 });
}

void add_operators(Registry& registry) {
  define_commutative(registry, "+",
                     [](Date date, int32_t days) { return checked_date(int64_t{date.days} + days); });
  define(registry, "-", [](Date date, int32_t days) { return checked_date(int64_t{date.days} - days); });
  define(registry, "-", [](Date a, Date b) { return a.days - b.days; }).never_fails();
  define_commutative(registry, "+", [](Date date, Interval span) { return add_local(midnight(date), span); });
  define(registry, "-", [](Date date, Interval span) { return add_local(midnight(date), negative(span)); });

  define_commutative(registry, "+", on_date);
  define_commutative(registry, "+", add_to_clock<1>);
  define(registry, "-", add_to_clock<-1>).never_fails();
  define(registry, "-", [](TimeOfDay a, TimeOfDay b) { return Interval{a.micros - b.micros}; }).never_fails();

  define_commutative(registry, "+", add_local);
  define(registry, "-", [](LocalTimestamp time, Interval span) { return add_local(time, negative(span)); });
  define(registry, "-", [](LocalTimestamp a, LocalTimestamp b) { return difference(micros(a), micros(b)); });

  define_commutative(registry, "+", add_zoned);
  define(registry, "-", [](Timestamp time, Interval span, const SessionZone& zone) {
    return add_zoned(time, negative(span), zone);
  });
  define(registry, "-", [](Timestamp a, Timestamp b) { return difference(micros(a), micros(b)); });

  // For AS_OF(..., closed => 'right'). Infinite times stay as they are.
  define(registry, "just before", [](Timestamp time) {
    return time <= kBeginningOfTime || time >= kEndOfTime ? time : time - 1us;
  }).never_fails();

  define(registry, "+", sum);
  define(registry, "-", [](Interval a, Interval b) { return sum(a, negative(b)); });
  define(registry, "-", negative);
  define_commutative(registry, "*", multiplied);
  define(registry, "/", [](Interval value, double divisor) {
    if (divisor == 0) errors::division_by_zero();
    return scaled(value, [=](double part) { return part / divisor; });
  });
}

std::string zone_of(std::string_view text) {
  const format::Abbreviation* known = format::find_abbreviation(text);
  return known != nullptr ? known->zone : std::string(text);
}

// In make_timestamptz alone, a bare offset counts eastwards.
std::string zone_or_offset_of(std::string_view text) {
  if (!text.empty() && format::is_digit(text.front()))
    throw Error(sqlstate::kInvalidParameter, "the numeric time zone \"{}\" needs a sign",
                format::excerpt(text));
  try {
    return format::parse_utc_offset(text).transform(format::fixed_zone_name).value_or(zone_of(text));
  } catch (const Error&) {
    throw Error(sqlstate::kInvalidParameter, "numeric time zone \"{}\" out of range", format::excerpt(text));
  }
}

int64_t offset_micros(Interval offset) {
  if (offset.months != 0 || offset.days != 0)
    throw Error(sqlstate::kInvalidParameter, "a time zone cannot contain months or days");
  return offset.micros / kMicrosPerSecond * kMicrosPerSecond;
}

void add_zone_conversions(Registry& registry) {
  define(registry, "zone of", zone_of);
  define(registry, "zone or offset of", zone_or_offset_of);
  take_zone_argument(
      define(registry, "timezone", [](const Zone& zone, Timestamp time) { return zone.local(time); }), 0);
  take_zone_argument(
      define(registry, "timezone", [](const Zone& zone, LocalTimestamp time) { return zone.instant(time); }),
      0);
  for (const TypeId zone : {TypeId::kText, TypeId::kInterval})
    define_refusal(registry, "timezone", {zone, TypeId::kTimeOfDay},
                   "AT TIME ZONE of a time, which gives a timetz,");
  define(registry, "clear timezone", [](const Zone& zone, LocalTimestamp time) {
    format::refuse_unclear_time(absl::FromUnixMicros(micros(time)), zone.rules());
    return zone.instant(time);
  });
  define(registry, "timezone", [](Interval offset, Timestamp time) {
    return checked_local(Int128{micros(time)} + offset_micros(offset));
  });
  define(registry, "timezone", [](Interval offset, LocalTimestamp time) {
    return timestamp(checked_micros(Int128{micros(time)} - offset_micros(offset)));
  });
}

void add_constructors(Registry& registry) {
  define(registry, "to_timestamp", from_epoch_seconds);
  define(registry, "make_date", make_date);
  define(registry, "make_time", make_time);
  define(registry, "make_timestamp", make_timestamp);
  const std::vector fields =
      define(registry, "make_timestamptz",
             [](int32_t year, int32_t month, int32_t day, int32_t hour, int32_t minute, double second,
                const SessionZone& zone) {
               return zone.instant(make_timestamp(year, month, day, hour, minute, second));
             })
          .parameters;
  define_rewrite(registry, "make_timestamptz", fields, [](std::vector<Expr> args, const Context&) {
    args.back() = call("zone or offset of", {args.back()});
    return make_call("make_timestamptz", kTimestamp, std::move(args));
  });
  for (const TypeId id : {TypeId::kTimestamp, TypeId::kLocalTimestamp}) {
    define_rewrite(registry, "date", {id}, [](std::vector<Expr> args, const Context& context) {
      return cast(std::move(args[0]), kDate, context);
    });
  }
}

}  // namespace

void add_time_arithmetic(Registry& registry) {
  add_operators(registry);
  add_zone_conversions(registry);
  add_constructors(registry);
  define(registry, "date_bin", date_bin<Timestamp>).prepare = prepare_date_bin;
  define(registry, "date_bin", date_bin<LocalTimestamp>).prepare = prepare_date_bin;
  define(registry, "age", age);
  define(registry, "age",
         [](Timestamp a, Timestamp b, const SessionZone& zone) { return age(zone.local(a), zone.local(b)); });
  for (const TypeId id : {TypeId::kTimestamp, TypeId::kLocalTimestamp}) {
    define_rewrite(registry, "age", {id}, [id](std::vector<Expr> args, const Context& context) {
      return call("age", moved(cast(call("current_date", {}, context), Type{id}, context), args[0]), context);
    });
  }
  define(registry, "justify_hours", justify_hours);
  define(registry, "justify_days", justify_days);
  define(registry, "justify_interval", justify_interval);
}

}  // namespace millrace::expr
