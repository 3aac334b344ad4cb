#include "partition/clock/sample.h"

#include <algorithm>

namespace millrace::partition {
namespace {

constexpr size_t kPointsPerWriteMax = 256;
constexpr size_t kPointsMax = 2048;
constexpr size_t kPointsShrunk = 31;  // Odd, so that the middle one is the median.

// `count` points of equal weight, each from the middle of its share of the records.
std::vector<TimeSample::Point> quantiles(std::vector<TimeSample::Point>& points, double records,
                                         size_t count) {
  std::ranges::sort(points, {}, &TimeSample::Point::time);
  const double share = records / static_cast<double>(count);
  std::vector<TimeSample::Point> chosen;
  double passed = 0;
  for (const TimeSample::Point& point : points) {
    passed += point.records;
    // The tolerance keeps rounding from tipping an even split to the upper median.
    while (chosen.size() < count &&
           passed * (1 + 1e-9) >= share * (static_cast<double>(chosen.size()) + 0.5)) {
      chosen.push_back({point.time, share});
    }
  }
  return chosen;
}

}  // namespace

double TimeSample::records() const {
  double records = 0;
  for (const Point& point : points) records += point.records;
  return records;
}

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
  latest.insert(latest.end(), later.latest.begin(), later.latest.end());
  if (latest.size() > kRecordsMin) latest.erase(latest.begin(), latest.end() - kRecordsMin);
}

void TimeSample::shrink() {
  if (points.size() > kPointsShrunk) points = quantiles(points, records(), kPointsShrunk);
}

Timestamp TimeSample::median() { return quantiles(points, records(), 1).front().time; }

}  // namespace millrace::partition
