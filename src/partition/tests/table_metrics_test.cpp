#include "partition/host/table_metrics.h"

#include <gtest/gtest.h>

namespace millrace::partition {
namespace {

TEST(Histogram, ABoundBelongsToItsBucket) {
  Histogram histogram;
  histogram.add(2500us);
  histogram.add(2501us, 2);
  histogram.add(1h);
  EXPECT_EQ(histogram.counts[0], 1);
  EXPECT_EQ(histogram.counts[1], 2);
  EXPECT_EQ(histogram.counts.back(), 1);
  EXPECT_DOUBLE_EQ(histogram.sum_seconds, 3600.007502);
}

TEST(Sampler, TimesFewOfAFloodAndAllOfATrickle) {
  Sampler sampler;
  Instant now = Instant() + 1h;
  uint32_t counted = 0;
  const auto samples_of = [&](int requests, Duration gap) {
    int samples = 0;
    for (int i = 0; i < requests; ++i, now += gap) {
      const uint32_t weight = sampler.next_weight();
      if (weight == 0) continue;
      sampler.note_sample(now);
      counted += weight;
      ++samples;
    }
    return samples;
  };
  EXPECT_EQ(samples_of(1602, 1ms), 102);
  EXPECT_EQ(samples_of(116, 1s), 101);
  EXPECT_EQ(counted, 1602 + 116);
}

}  // namespace
}  // namespace millrace::partition
