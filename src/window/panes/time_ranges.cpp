#include "window/panes/time_ranges.h"

namespace millrace::window {

TimeRanges TimeRanges::within(TimeRange range) const {
  TimeRanges some;
  for (const TimeRange one : list) {
    if (const TimeRange both = intersection(one, range); !is_empty(both)) some.list.push_back(both);
  }
  return some;
}

void TimeRanges::add(TimeRange range) {
  if (is_empty(range)) return;
  const auto first = std::ranges::lower_bound(list, range.begin, {}, &TimeRange::end);
  const auto last = std::ranges::upper_bound(list, range.end, {}, &TimeRange::begin);
  if (first != last) range = hull(range, {first->begin, std::prev(last)->end});
  list.insert(list.erase(first, last), range);
}

void TimeRanges::add(const TimeRanges& others) {
  for (const TimeRange range : others.list) add(range);
}

void TimeRanges::remove(TimeRange range) {
  if (is_empty(range)) return;
  const TimeRanges later = within({.begin = range.end});
  *this = within({.end = range.begin});
  list.insert(list.end(), later.list.begin(), later.list.end());
}

void TimeRanges::remove(const TimeRanges& others) {
  for (const TimeRange range : others.list) remove(range);
}

Duration length_of(const TimeRanges& times) {
  Duration length{};
  for (const TimeRange range : times.list) length += range.end - range.begin;
  return length;
}

}  // namespace millrace::window
