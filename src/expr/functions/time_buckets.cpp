// time_bucket, as in TimescaleDB. Where it can, it becomes a call of date_bin, which summaries understand.
#include "base/finalized.h"
#include "expr/functions/calendar.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

using Args = std::vector<Expr>;

// Monday, 3 January 2000. Buckets of months go by their origin's month alone.
constexpr int64_t kUsualOrigin = (absl::CivilDay(2000, 1, 3) - kEpochDay) * kMicrosPerDay;

template <class T>
T start_of_bucket(T width, T value, T origin) {
  if (width <= 0) throw Error(sqlstate::kInvalidParameter, "period must be greater than 0");
  return value - floor_modulo(value - origin, width);
}

LocalTimestamp bucket(Interval width, LocalTimestamp time, LocalTimestamp origin) {
  if (width.months == 0)
    return checked_local(start_of_bucket<Int128>(interval_span(width), micros(time), micros(origin)));
  if (width.days != 0 || width.micros != 0)
    throw Error(sqlstate::kUnsupported, "month intervals cannot have day or time component");
  const auto months_of = [](LocalTimestamp moment) {
    const absl::CivilDay day = civil(date_of(moment));
    return day.year() * 12 + day.month() - 1;
  };
  const auto start = start_of_bucket<int64_t>(width.months, months_of(time), months_of(origin));
  return midnight(
      date_of(absl::CivilDay(floor_divide<int64_t>(start, 12), floor_modulo<int64_t>(start, 12) + 1, 1)));
}

Interval whole_days(Interval width) {
  if (interval_span(width) % kMicrosPerDay != 0 && width.months == 0)
    throw Error(sqlstate::kUnsupported, "the buckets of dates must be whole days long");
  return width;
}

// Of instants or of local times. Instants go by UTC.
Expr buckets_of(Expr width, Expr time, Expr origin) {
  const bool is_fixed = width.is_constant() && width.value && width.as<Interval>().months == 0 &&
                        interval_span(width.as<Interval>()) > 0;
  if (is_fixed) return call("date_bin", moved(width, time, origin));
  const Type type = time.type;
  return cast(call("bucket of", moved(width, cast(std::move(time), kLocalTimestamp),
                                      cast(std::move(origin), kLocalTimestamp))),
              type);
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
    return buckets_of(std::move(width), std::move(time), more[0]);
  Expr origin = constant(time.type, kUsualOrigin);
  if (more.empty()) return buckets_of(std::move(width), std::move(time), std::move(origin));
  Expr earlier = call("-", moved(time, duplicate(more[0])));
  return call("+", {buckets_of(std::move(width), std::move(earlier), std::move(origin)), more[0]});
}

// When the bucket that holds `time` began, given its local start. If the clocks show that twice, each pass
// has its own bucket, but a day stays whole.
Timestamp start_in_zone(const Zone& zone, LocalTimestamp start, Timestamp time, Interval width) {
  const Timestamp first = zone.first_instant(start);
  if (interval_span(width) >= kMicrosPerDay) return first;
  const Timestamp last = zone.instant(start);
  return last != first && last <= time && zone.local(last) == start ? last : first;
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
