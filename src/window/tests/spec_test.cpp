#include "window/definition/spec.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace millrace::window {
namespace {

Timestamp at(const std::string& text) {
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime(absl::RFC3339_full, text, &time, nullptr));
  return timestamp(absl::ToUnixMicros(time));
}

TimeRange between(const std::string& begin, const std::string& end) { return {at(begin), at(end)}; }

Duration length_around(Duration size, const std::string& zone, const std::string& time) {
  const TimeRange window = Windows({size, size, zone}).first_ending_after(at(time));
  EXPECT_TRUE(window.contains(at(time)));
  return window.end - window.begin;
}

TEST(Windows, StartAtMultiplesOfTheSlideOnBothSidesOfTheEpoch) {
  const Windows windows({.size = 25us, .slide = 10us});
  EXPECT_EQ(windows.first_ending_after(timestamp(4)), (TimeRange{timestamp(-20), timestamp(5)}));
  EXPECT_EQ(windows.first_ending_after(timestamp(5)), (TimeRange{timestamp(-10), timestamp(15)}));
  EXPECT_EQ(windows.last_ending_by(timestamp(5)).begin, timestamp(-20));
  EXPECT_EQ(windows.last_ending_by(timestamp(4)).begin, timestamp(-30));
  EXPECT_EQ(windows.first_starting_from(timestamp(-10)).begin, timestamp(-10));
  EXPECT_EQ(windows.between_edges(timestamp(-3)), (TimeRange{timestamp(-5), timestamp(0)}));
}

TEST(Windows, LocalDaysFollowTheClocks) {
  EXPECT_EQ(length_around(24h, "Europe/Berlin", "2026-03-29T12:00:00Z"), 23h);
  EXPECT_EQ(length_around(24h, "Europe/Berlin", "2026-10-25T12:00:00Z"), 25h);
  EXPECT_EQ(length_around(1h, "Europe/Berlin", "2026-10-25T01:30:00Z"), 1h);
  EXPECT_EQ(length_around(24h, "America/Havana", "2025-11-02T12:00:00Z"), 25h);     // Two midnights.
  EXPECT_EQ(length_around(24h, "America/Sao_Paulo", "2017-10-15T12:00:00Z"), 23h);  // No midnight.
  EXPECT_EQ(Windows({1h, 1h, "Asia/Kolkata"}).last_starting_by(at("2026-01-01T00:00:00Z")).begin,
            at("2025-12-31T23:30:00Z"));
}

TEST(Windows, LocalWindowsTileTimeInBothDirections) {
  for (const char* zone : {"Europe/Berlin", "Australia/Lord_Howe", "America/Havana", "Pacific/Apia"}) {
    for (const Duration size : std::initializer_list<Duration>{45min, 1h, 2h, 24h, 7 * 24h, 200 * 24h}) {
      const Windows windows({size, size, zone});
      TimeRange window = windows.first_ending_after(at("2011-01-01T00:00:00Z"));
      for (; window.end < at("2012-06-01T00:00:00Z"); window = windows.next(window)) {
        ASSERT_EQ(windows.next(window).begin, window.end) << zone;
        ASSERT_EQ(windows.previous(windows.next(window)), window) << zone;
      }
    }
  }
}

TEST(Windows, AnOffsetGoesByLocalTime) {
  const auto day_from = [](Duration offset, const std::string& time) {
    return Windows({.size = 24h, .slide = 24h, .zone = "Europe/Berlin", .offset = offset})
        .last_starting_by(at(time));
  };
  EXPECT_EQ(day_from(6h, "2026-03-29T00:00:00Z"), between("2026-03-28T05:00:00Z", "2026-03-29T04:00:00Z"));
  EXPECT_EQ(day_from(6h, "2026-10-25T04:59:00Z"), between("2026-10-24T04:00:00Z", "2026-10-25T05:00:00Z"));
  // 02:30 is skipped in March, and comes twice in October.
  EXPECT_EQ(day_from(150min, "2026-03-29T01:00:00Z"),
            between("2026-03-29T01:00:00Z", "2026-03-30T00:30:00Z"));
  EXPECT_EQ(day_from(150min, "2026-10-25T01:45:00Z"),
            between("2026-10-25T00:30:00Z", "2026-10-26T01:30:00Z"));
}

TEST(Windows, MonthsAreTheCalendars) {
  using std::chrono::months;
  const Windows london({.size = months(1), .slide = months(1), .zone = "Europe/London", .first_month = 0});
  EXPECT_EQ(london.last_starting_by(at("2024-03-31T22:59:59Z")),
            between("2024-03-01T00:00:00Z", "2024-03-31T23:00:00Z"));
  const Windows fiscal({.size = months(24), .slide = months(12), .offset = 5 * 24h, .first_month = 3});
  EXPECT_EQ(fiscal.first_ending_after(at("1969-04-05T23:00:00Z")),
            between("1967-04-06T00:00:00Z", "1969-04-06T00:00:00Z"));
  EXPECT_TRUE(london.last_starting_by(kEndOfTime).contains(kEndOfTime));
  EXPECT_TRUE(london.first_ending_after(kBeginningOfTime).contains(kBeginningOfTime));
}

// Each window must end where a walk of single slides from its start does, and be found from any time in it.
void check_against_single_slides(const WindowSpec& spec) {
  SCOPED_TRACE(fmt::format("{}: {} s every {} s", spec.zone, spec.size / 1s, spec.slide / 1s));
  WindowSpec tumbling = spec;
  tumbling.size = spec.slide;
  const Windows slides(tumbling);
  std::vector<Timestamp> edges;
  for (TimeRange slide = slides.last_starting_by(at("2011-01-01T00:00:00Z") - spec.size);
       slide.begin < at("2012-06-01T00:00:00Z") + spec.size; slide = slides.next(slide))
    edges.push_back(slide.begin);

  const Windows windows(spec);
  for (size_t first = 0, last = spec.size / spec.slide; last + 1 < edges.size(); ++first, ++last) {
    const TimeRange window{edges[first], edges[last]};
    ASSERT_EQ(windows.last_starting_by(edges[first + 1] - 1us), window);
    ASSERT_EQ(windows.first_ending_after(edges[last - 1]), window);
    ASSERT_EQ(windows.last_ending_by(edges[last + 1] - 1us), window);
    ASSERT_EQ(windows.next(window), (TimeRange{edges[first + 1], edges[last + 1]}));
    ASSERT_LE(window.end - window.begin, spec.longest());
  }
}

TEST(Windows, ALocalHopSpansAWholeNumberOfSlides) {
  using std::chrono::months;
  for (const char* zone : {"Europe/Berlin", "Australia/Lord_Howe", "America/Havana", "Pacific/Apia"}) {
    for (const Duration offset : std::initializer_list<Duration>{0h, 150min}) {
      for (const Duration slide : std::initializer_list<Duration>{45min, 1h, 2h, 24h, 7 * 24h})
        check_against_single_slides({.size = 7 * slide, .slide = slide, .zone = zone, .offset = offset});
      for (const int size : {1, 2, 7})
        check_against_single_slides(
            {.size = months(size), .slide = months(1), .zone = zone, .offset = offset, .first_month = 0});
    }
  }
}

TEST(Windows, RefuseBadSpecs) {
  EXPECT_THROW(Windows({0s, 1s}), Error);
  EXPECT_THROW(Windows({24h, 1ms}), Error);
  EXPECT_THROW(Windows({90min, 1h, "UTC"}), Error);
  EXPECT_THROW(Windows({1h, 1h, "Nowhere/Land"}), Error);
}

}  // namespace
}  // namespace millrace::window
