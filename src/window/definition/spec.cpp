#include "window/definition/spec.h"

#include <numeric>

#include "base/error.h"
#include "format/options.h"

namespace millrace::window {
namespace {

constexpr absl::CivilMonth kEpochMonth(1970, 1);
// No zone has changed its offset and changed it back within this.
constexpr Duration kLeapMax = std::chrono::days(3);

absl::Time to_absl(Timestamp time) { return absl::FromUnixMicros(micros(time)); }

int64_t floor_mod(int64_t number, int64_t divisor) { return (number % divisor + divisor) % divisor; }

void check(const WindowSpec& spec) {
  if (spec.size <= 0us || spec.slide <= 0us) {
    throw Error(sqlstate::kInvalidParameter, "a window's size and slide must be positive");
  }
  if (std::max({spec.size, spec.slide, abs(spec.offset)}) > WindowSpec::kSizeMax) {
    throw Error(sqlstate::kInvalidParameter, "a window's size, slide and offset are limited to {} days",
                WindowSpec::kSizeMax / 24h);
  }
  if (spec.size / spec.slide > WindowSpec::kOverlapMax) {
    throw Error(sqlstate::kInvalidParameter, "a window's size is limited to {} times its slide",
                WindowSpec::kOverlapMax);
  }
  if (!spec.is_even() && spec.size % spec.slide != 0us) {
    throw Error(sqlstate::kInvalidParameter,
                "in a time zone or in months, a window's size must be a multiple of its slide");
  }
}

}  // namespace

Duration WindowSpec::longest() const {
  if (is_even()) return size;
  // Months stray from their mean by less than three days in all, and clocks have gone back by a day at most.
  return size + (first_month ? 96h : std::min<Duration>(size, 25h));
}

Duration WindowSpec::grain() const {
  const Duration step = first_month ? 24h : Duration(std::gcd(size.count(), slide.count()));
  return Duration(std::gcd(step.count(), offset.count()));
}

Windows::Windows(WindowSpec spec) : spec_(std::move(spec)) {
  check(spec_);
  if (!spec_.zone.empty()) zone_ = format::find_zone(spec_.zone);
}

TimeRange Windows::last_starting_by(Timestamp time) const {
  const Timestamp start = start_by(time);
  return {start, spec_.is_even() ? start + spec_.size : edge_away(start, spec_.size / spec_.slide)};
}

TimeRange Windows::first_starting_from(Timestamp time) const {
  return last_starting_by(start_after(time - 1us));
}

TimeRange Windows::first_ending_after(Timestamp time) const {
  return spec_.is_even() ? first_starting_from(time - spec_.size + 1us) : ending_at(start_after(time));
}

TimeRange Windows::last_ending_by(Timestamp time) const {
  return spec_.is_even() ? last_starting_by(time - spec_.size) : ending_at(start_by(time));
}

TimeRange Windows::next(TimeRange window) const {
  return spec_.is_even() ? first_ending_after(window.end)
                         : TimeRange{start_after(window.begin), start_after(window.end)};
}

TimeRange Windows::between_edges(Timestamp time) const {
  const TimeRange starts{start_by(time), start_after(time)};
  if (!spec_.is_even()) return starts;
  return intersection(starts, {last_ending_by(time).end, first_ending_after(time).end});
}

TimeRange Windows::ending_at(Timestamp edge) const {
  return {edge_away(edge, -(spec_.size / spec_.slide)), edge};
}

// While the zone's offset stays the same, edges are evenly spaced, and many can be leapt at once.
Timestamp Windows::edge_away(Timestamp edge, int64_t edges) const {
  const int64_t direction = edges < 0 ? -1 : 1;
  const auto can_leap_to = [&](Timestamp target) {
    return offset_at(target) == offset_at(edge) && is_local_edge(target - spec_.lag());
  };
  for (int64_t left = std::abs(edges); left > 0;) {
    int64_t leap = std::min(left, kLeapMax / spec_.slide);
    while (leap > 1 && !can_leap_to(edge + direction * leap * spec_.slide)) leap /= 2;
    edge = leap > 1        ? edge + direction * leap * spec_.slide
           : direction > 0 ? start_after(edge)
                           : start_by(edge - 1us);
    left -= std::max<int64_t>(leap, 1);
  }
  return edge;
}

// From one start to the next, on a clock that is never changed.
TimeRange Windows::slide_around(Timestamp local) const {
  if (!spec_.first_month) {
    const Timestamp start = floor_to(local - spec_.offset, spec_.slide) + spec_.offset;
    return {start, start + spec_.slide};
  }
  const int64_t months = spec_.slide / std::chrono::months(1);
  absl::CivilMonth first = absl::ToCivilMonth(to_absl(local - spec_.offset), absl::UTCTimeZone());
  first -= floor_mod(first - kEpochMonth - *spec_.first_month, months);
  const auto start_of = [&](absl::CivilMonth month) {
    return timestamp(absl::ToUnixMicros(absl::FromCivil(month, absl::UTCTimeZone()))) + spec_.offset;
  };
  return {start_of(first), start_of(first + months)};
}

Timestamp Windows::shown_start_by(Timestamp time) const {
  if (spec_.zone.empty()) return slide_around(time).begin;
  while (true) {
    const Duration offset = offset_at(time);
    Timestamp edge = slide_around(time + offset).begin - offset;
    if (offset_at(edge) != offset) edge = offset_change(edge, time);
    if (is_local_edge(edge)) return edge;
    time = edge - 1us;
  }
}

Timestamp Windows::shown_start_after(Timestamp time) const {
  if (spec_.zone.empty()) return slide_around(time).end;
  while (true) {
    const Duration offset = offset_at(time);
    Timestamp edge = slide_around(time + offset).end - offset;
    if (offset_at(edge) != offset) edge = offset_change(time, edge);
    if (is_local_edge(edge)) return edge;
    time = edge;
  }
}

// Local time reaches a start here, or jumps over one. An hour that the clocks repeat is a window of its own,
// as with date_trunc, but a time that comes again does not start another day.
bool Windows::is_local_edge(Timestamp time) const {
  const Timestamp local = time + offset_at(time);
  const Timestamp start = slide_around(local).begin;
  if (start == local && spec_.slide <= 1h) return true;
  return start > time - 1us + offset_at(time - 1us) && !(spec_.slide >= 24h && is_repeated(time));
}

bool Windows::is_repeated(Timestamp time) const {
  const absl::TimeZone::TimeInfo times = zone_.At(zone_.At(to_absl(time)).cs);
  return times.kind == absl::TimeZone::TimeInfo::REPEATED && to_absl(time) >= times.trans;
}

Duration Windows::offset_at(Timestamp time) const {
  return std::chrono::seconds(zone_.At(to_absl(time)).offset);
}

// A time in (before, after] at which the zone's offset changes. It differs at those two.
Timestamp Windows::offset_change(Timestamp before, Timestamp after) const {
  const Duration old_offset = offset_at(before);
  while (after - before > 1us) {
    const Timestamp middle = before + (after - before) / 2;
    (offset_at(middle) == old_offset ? before : after) = middle;
  }
  return after;
}

}  // namespace millrace::window
