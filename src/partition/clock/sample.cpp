#include "partition/clock/sample.h"

#include <algorithm>

namespace millrace::partition {
namespace {

constexpr size_t kPointsPerWriteMax = 256;
constexpr size_t kPointsMax = 2048;
constexpr size_t kPointsShrunk = 31;  // Odd, so that the middle one is the median.

double records_in(std::span<const TimeSample::Point> points) {
  double records = 0;
  for (const TimeSample::Point& point : points) records += point.records;
  return records;
}

// The tolerance keeps rounding from tipping an even split to the upper median.
bool reaches(double passed, double wanted) { return passed * (1 + 1e-9) >= wanted; }

// `count` points of equal weight, each from the middle of its share of the records.
std::vector<TimeSample::Point> quantiles(std::vector<TimeSample::Point>& points, double records,
                                         size_t count) {
  std::ranges::sort(points, {}, &TimeSample::Point::time);
  const double share = records / static_cast<double>(count);
  std::vector<TimeSample::Point> chosen;
  double passed = 0;
  for (const TimeSample::Point& point : points) {
    passed += point.records;
    while (chosen.size() < count && reaches(passed, share * (static_cast<double>(chosen.size()) + 0.5))) {
      chosen.push_back({point.time, share});
    }
  }
  return chosen;
}

}  // namespace

double TimeSample::records() const { return records_in(points); }

void TimeSample::add(std::span<const int64_t> micros) {
  TimeSample later;
  const size_t count = std::min(micros.size(), kPointsPerWriteMax);
  for (size_t i = 0; i < count; ++i) {
    const size_t row = (2 * i + 1) * micros.size() / (2 * count);
    later.points.push_back({timestamp(micros[row]), static_cast<double>(micros.size()) / count});
  }
  for (const int64_t time : micros.last(std::min(micros.size(), kRecordsMin))) {
    later.latest.push_back(timestamp(time));
  }
  add(later);
}

void TimeSample::add(const TimeSample& later) {
  points.insert(points.end(), later.points.begin(), later.points.end());
  if (points.size() > kPointsMax) points = quantiles(points, records(), (kPointsMax / 4) + 1);
  has_cluster_times |= later.has_cluster_times;
  latest.insert(latest.end(), later.latest.begin(), later.latest.end());
  if (latest.size() > kRecordsMin) latest.erase(latest.begin(), latest.end() - kRecordsMin);
}

void TimeSample::shrink() {
  if (points.size() > kPointsShrunk) points = quantiles(points, records(), kPointsShrunk);
}

// As quantiles() would have it, without the sort: the clock takes every feed's several times a second.
Timestamp TimeSample::median() {
  const double half = records() / 2;
  double passed = 0;
  std::span<Point> rest = points;
  while (rest.size() > 1) {
    const std::span<Point> lower = rest.first(rest.size() / 2);
    std::ranges::nth_element(rest, rest.begin() + std::ssize(lower), {}, &Point::time);
    const double through_lower = passed + records_in(lower);
    if (reaches(through_lower, half)) {
      rest = lower;
    } else {
      rest = rest.subspan(lower.size());
      passed = through_lower;
    }
  }
  return rest.front().time;
}

}  // namespace millrace::partition
