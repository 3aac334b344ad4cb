// time_bucket, as in TimescaleDB. Where it can, it becomes a call of date_bin, which summaries understand.
#include "base/finalized.h"
#include "expr/edges.h"
#include "expr/functions/calendar.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

using Args = std::vector<Expr>;

// Monday, 3 January 2000. Buckets of months are counted from the start of that January.
constexpr int64_t kUsualOrigin = (absl::CivilDay(2000, 1, 3) - kEpochDay) * kMicrosPerDay;

template <class T>
T start_of_bucket(T width, T value, T origin) {
  if (width <= 0) throw Error(sqlstate::kInvalidParameter, "period must be greater than 0");
  return value - floor_modulo(value - origin, width);
}

// Since the epoch's.
int64_t month_of(LocalTimestamp time) {
  return absl::CivilMonth(civil(date_of(time))) - absl::CivilMonth(1970);
}

Duration time_of_month(LocalTimestamp time) {
  return Duration((civil(date_of(time)).day() - 1) * kMicrosPerDay + time_of_day(time));
}

// Buckets of months go by the origin's month alone. See offset_in_month() for the rest of it.
LocalTimestamp bucket(Interval width, LocalTimestamp time, LocalTimestamp origin) {
  if (width.months == 0)
    return checked_local(start_of_bucket<Int128>(interval_span(width), micros(time), micros(origin)));
  if (width.days != 0 || width.micros != 0)
    throw Error(sqlstate::kUnsupported, "month intervals cannot have day or time component");
  const auto start = start_of_bucket<int64_t>(width.months, month_of(time), month_of(origin));
  return midnight(date_of(absl::CivilDay(absl::CivilMonth(1970) + start)));
}

// How long after the start of a month a bucket begins.
Interval offset_in_month(Interval width, LocalTimestamp origin) {
  constexpr int kDaysInEveryMonth = 28;
  if (width.months == 0) return {};
  if (civil(date_of(origin)).day() > kDaysInEveryMonth)
    throw Error(sqlstate::kUnsupported, "buckets of months cannot begin on a day that some months lack");
  return {.micros = time_of_month(origin).count()};
}

Interval whole_days(Interval width) {
  if (interval_span(width) % kMicrosPerDay != 0 && width.months == 0)
    throw Error(sqlstate::kUnsupported, "the buckets of dates must be whole days long");
  return width;
}

bool is_fixed(const Expr& width) {
  return width.is_constant() && width.value && width.as<Interval>().months == 0 &&
         interval_span(width.as<Interval>()) > 0;
}

// Of instants or of local times. Instants go by UTC.
Expr buckets_of(Expr width, Expr time, Expr origin) {
  if (is_fixed(width)) return call("date_bin", moved(width, time, origin));
  const Type type = time.type;
  return cast(call("bucket of", moved(width, cast(std::move(time), kLocalTimestamp),
                                      cast(std::move(origin), kLocalTimestamp))),
              type);
}

Expr buckets_of(Expr width, Expr time, Expr origin, Expr offset) {
  Expr earlier = call("-", moved(time, duplicate(offset)));
  return call("+", moved(buckets_of(std::move(width), std::move(earlier), std::move(origin)), offset));
}

Expr buckets_from(Expr width, Expr time, Expr origin) {
  if (is_fixed(width)) return buckets_of(std::move(width), std::move(time), std::move(origin));
  Expr offset = call("offset in month", moved(duplicate(width), cast(duplicate(origin), kLocalTimestamp)));
  if (!offset.is_constant()) {
    refuse_until_finalized("time_bucket of months with such an origin");
  } else if (offset.value && offset.as<Interval>().micros == 0) {
    return buckets_of(std::move(width), std::move(time), std::move(origin));
  }
  return buckets_of(std::move(width), std::move(time), std::move(origin), std::move(offset));
}

// `more` is an origin, an offset or nothing.
Expr time_bucket(Expr width, Expr time, std::span<const Expr> more) {
  if (time.type == kDate) {
    Args local(more.begin(), more.end());
    if (!local.empty() && local[0].type == kDate) local[0] = cast(local[0], kLocalTimestamp);
    return cast(time_bucket(call("whole days", moved(width)), cast(std::move(time), kLocalTimestamp), local),
                kDate);
  }
  if (!more.empty() && more[0].type != kInterval)
    return buckets_from(std::move(width), std::move(time), more[0]);
  Expr origin = constant(time.type, kUsualOrigin);
  if (more.empty()) return buckets_of(std::move(width), std::move(time), std::move(origin));
  return buckets_of(std::move(width), std::move(time), std::move(origin), more[0]);
}

// When the bucket that holds `time` began, given the start that it would have if the clocks never changed.
Timestamp start_in_zone(const Zone& zone, LocalTimestamp start, Timestamp time, Interval width) {
  if (!zone.may_have_changed(time)) return zone.first_instant(start);
  constexpr Int128 kStepMax = INT64_MAX / 2;  // Longer than the range of times.
  const Edges edges{Duration(static_cast<int64_t>(std::min<Int128>(interval_span(width), kStepMax))),
                    width.months == 0 ? start.time_since_epoch() : time_of_month(start), width.months,
                    month_of(start), zone.rules()};
  return edges.last_by(time);
}

Expr in_zone(Args args, const Context&) {
  refuse_before_layout_8("time_bucket");
  const auto converted = [&](Expr time) { return call("timezone", moved(duplicate(args[2]), time)); };
  if (args.size() > 3 && args[3].type == kTimestamp) args[3] = converted(std::move(args[3]));
  Expr start = time_bucket(duplicate(args[0]), converted(duplicate(args[1])), std::span(args).subspan(3));
  return call("bucket start", moved(args[2], start, args[1], args[0]));
}

template <class T>
void define_for_integers(Registry& registry) {
  const auto refine = [](Expr call, const Context&) {
    refuse_before_layout_8("time_bucket");
    return call;
  };
  define(registry, "time_bucket", [](T width, T value) {
    return checked_narrow<T>(start_of_bucket<Int128>(width, value, 0));
  }).refine = refine;
  define(registry, "time_bucket", [](T width, T value, T offset) {
    return checked_narrow<T>(start_of_bucket<Int128>(width, value, offset));
  }).refine = refine;
}

}  // namespace

void add_time_buckets(Registry& registry) {
  using enum TypeId;
  define(registry, "bucket of", bucket);
  define(registry, "offset in month", offset_in_month);
  define(registry, "whole days", whole_days);
  take_zone_argument(define(registry, "bucket start", start_in_zone), 0);
  const auto plain = [](Args args, const Context&) {
    refuse_before_layout_8("time_bucket");
    return time_bucket(std::move(args[0]), std::move(args[1]), std::span(args).subspan(2));
  };
  for (const TypeId id : {kTimestamp, kLocalTimestamp, kDate}) {
    define_rewrite(registry, "time_bucket", {kInterval, id}, plain);
    define_rewrite(registry, "time_bucket", {kInterval, id, id}, plain);
    define_rewrite(registry, "time_bucket", {kInterval, id, kInterval}, plain);
  }
  define_rewrite(registry, "time_bucket", {kInterval, kTimestamp, kText}, in_zone);
  define_rewrite(registry, "time_bucket", {kInterval, kTimestamp, kText, kTimestamp}, in_zone);
  define_for_integers<int16_t>(registry);
  define_for_integers<int32_t>(registry);
  define_for_integers<int64_t>(registry);
}

}  // namespace millrace::expr
