#include "window/definition/end_set.h"

namespace millrace::window {

TimeRange ends_altered_by(const partition::Change& change, const Windows& windows) {
  const TimeRange times = intersection(change.times, kUsableTime);
  if (is_empty(times) || change.seal <= times.begin) return {kEndOfTime, kEndOfTime};
  const Timestamp last = std::min(windows.last_starting_by(times.end - 1us).end, change.seal);
  return windows.trimmed({times.begin + 1us, last + 1us});
}

void EndSet::add(TimeRange ends) {
  if (is_empty(ends)) return;
  const auto first = std::ranges::lower_bound(ranges_, ends.begin, {}, &TimeRange::end);
  const auto last = std::ranges::upper_bound(ranges_, ends.end, {}, &TimeRange::begin);
  if (first != last) ends = window::hull(ends, {first->begin, std::prev(last)->end});
  ranges_.insert(ranges_.erase(first, last), ends);
}

void EndSet::add_windows(TimeRange ends, const Windows& windows) {
  if (is_empty(ends)) return;
  ends = windows.trimmed(ends);
  if (!is_empty(ends)) add({windows.last_ending_by(ends.begin - 1us).end + 1us, ends.end});
}

bool EndSet::overlaps(TimeRange ends) const {
  const auto next = std::ranges::upper_bound(ranges_, ends.begin, {}, &TimeRange::end);
  return next != ranges_.end() && !is_empty(intersection(*next, ends));
}

EndSet EndSet::within(TimeRange ends) const {
  EndSet some;
  for (const TimeRange range : ranges_) some.add(intersection(range, ends));
  return some;
}

EndSet EndSet::without(const EndSet& others) const {
  EndSet rest;
  for (TimeRange ends : ranges_) {
    while (!is_empty(ends)) {
      const TimeRange some = intersection(ends, others.stretch_around(ends.begin));
      if (!others.contains(some.begin)) rest.add(some);
      ends.begin = some.end;
    }
  }
  return rest;
}

TimeRange EndSet::stretch_around(Timestamp end) const {
  const auto next = std::ranges::upper_bound(ranges_, end, {}, &TimeRange::end);
  if (next != ranges_.end() && next->contains(end)) return *next;
  return {next == ranges_.begin() ? kBeginningOfTime : std::prev(next)->end,
          next == ranges_.end() ? kEndOfTime : next->begin};
}

}  // namespace millrace::window
