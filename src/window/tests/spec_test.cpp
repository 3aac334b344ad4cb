#include "window/spec.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace millrace::window {
namespace {

Timestamp at(const std::string& text) {
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime(absl::RFC3339_full, text, &time, nullptr));
  return timestamp(absl::ToUnixMicros(time));
}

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

TEST(Windows, RefuseBadSpecs) {
  EXPECT_THROW(Windows({0s, 1s}), Error);
  EXPECT_THROW(Windows({24h, 1ms}), Error);
  EXPECT_THROW(Windows({2h, 1h, "UTC"}), Error);
  EXPECT_THROW(Windows({1h, 1h, "Nowhere/Land"}), Error);
}

}  // namespace
}  // namespace millrace::window
