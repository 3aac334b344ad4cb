// Which windows HOP and TUMBLE make, for standing and ad-hoc queries alike.
#pragma once

#include <algorithm>
#include <string>

#include "base/codec.h"
#include "base/time.h"
#include "expr/edges.h"

namespace millrace::window {

// Windows are [start, start + size), starting at multiples of the slide since the Unix epoch, plus the
// offset. Those that are closed on the right are shown as (start, start + size]. Since time counts
// microseconds, that is the range a microsecond later, and all but what users see and write goes by that
// range.
struct WindowSpec {
  static constexpr Duration kSizeMax = std::chrono::days(3660);
  static constexpr int64_t kOverlapMax = 100'000;  // Windows that hold any one record.

  // Whether all windows have exactly the size, and are exactly a slide apart. Otherwise the size is a
  // multiple of the slide, and a window ends where the one that many slides later starts.
  bool is_even() const { return zone.empty() && !first_month; }
  // No window is longer.
  Duration longest() const;
  // Edges are shown at multiples of this in local time.
  Duration grain() const;
  // How much later an edge is than it is shown.
  Duration lag() const { return is_closed_right ? 1us : 0us; }
  TimeRange shown(TimeRange window) const { return {window.begin - lag(), window.end - lag()}; }

  Duration size{};
  Duration slide{};  // TUMBLE's is its size. If it is longer, some records are in no window.
  // Starts go by this zone's local time, so that a day runs from midnight to midnight even when it has 23 or
  // 25 hours.
  std::string zone;
  Since<2> since_2;
  Duration offset{};
  // If given, the size and slide are whole std::chrono::months, which stand for the calendar's. One window
  // starts this many months after the epoch.
  std::optional<int32_t> first_month;
  Since<6> since_6;
  bool is_closed_right = false;

  auto operator<=>(const WindowSpec&) const = default;
};

// May come out empty, with `begin` not before `end`.
inline TimeRange intersection(TimeRange a, TimeRange b) {
  return {std::max(a.begin, b.begin), std::min(a.end, b.end)};
}

inline TimeRange hull(TimeRange a, TimeRange b) {
  return {std::min(a.begin, b.begin), std::max(a.end, b.end)};
}
inline bool is_empty(TimeRange range) { return range.begin >= range.end; }

// The windows of one spec, in the order of their ends. Immutable, and safe on any thread.
//
// Those that hold a time t are:  for (auto w = windows.first_ending_after(t); w.begin <= t; w =
// windows.next(w))
class Windows {
 public:
  // Throws kInvalidParameter if the spec is not valid.
  explicit Windows(WindowSpec spec);

  const WindowSpec& spec() const { return spec_; }

  TimeRange first_ending_after(Timestamp time) const;
  TimeRange last_ending_by(Timestamp time) const;
  TimeRange first_starting_from(Timestamp time) const;
  TimeRange last_starting_by(Timestamp time) const;
  TimeRange next(TimeRange window) const;
  TimeRange previous(TimeRange window) const { return last_ending_by(window.end - 1us); }

  // For a range of window ends: the least range with the same windows, and the time that those cover.
  TimeRange trimmed(TimeRange ends) const {
    return {first_ending_after(ends.begin - 1us).end, last_ending_by(ends.end - 1us).end + 1us};
  }
  TimeRange covered_by(TimeRange ends) const {
    return {first_ending_after(ends.begin - 1us).begin, last_ending_by(ends.end - 1us).end};
  }

  // The longest stretch around `time` inside which no window starts or ends.
  TimeRange between_edges(Timestamp time) const;

 private:
  TimeRange ending_at(Timestamp edge) const;
  Timestamp edge_away(Timestamp edge, int64_t edges) const;
  Timestamp start_by(Timestamp time) const { return starts_.last_by(time - spec_.lag()) + spec_.lag(); }
  Timestamp start_after(Timestamp time) const {
    return starts_.first_after(time - spec_.lag()) + spec_.lag();
  }

  WindowSpec spec_;
  expr::Edges starts_;  // As they are shown.
};

}  // namespace millrace::window
