#include "window/definition/spec.h"

#include <numeric>

#include "base/error.h"
#include "format/options.h"

namespace millrace::window {
namespace {

// No zone has changed its offset and changed it back within this.
constexpr Duration kLeapMax = std::chrono::days(3);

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
  starts_ = {spec_.slide, spec_.offset, spec_.first_month ? spec_.slide / std::chrono::months(1) : 0,
             spec_.first_month.value_or(0)};
  if (!spec_.zone.empty()) starts_.zone = format::find_zone(spec_.zone);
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
    return starts_.offset_at(target) == starts_.offset_at(edge) && starts_.is_edge(target - spec_.lag());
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

}  // namespace millrace::window
