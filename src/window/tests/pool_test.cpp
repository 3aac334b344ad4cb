#include "window/panes/pool.h"

#include <gtest/gtest.h>

#include "window/tests/model.h"

namespace millrace::window {
namespace {

constexpr size_t kEventTime = 1;

TEST(Pool, GivesEachRecordOnceInFewBatchesThatKeepToTheirExtents) {
  sim::Random random(1);
  Lines given;
  size_t batches = 0;
  const Pool::Sink sink = [&](const Batch& batch, TimeRange extent) {
    ++batches;
    std::ranges::move(lines_of(batch), std::back_inserter(given));
    for (const int64_t time : batch.columns[kEventTime].as<int64_t>())
      ASSERT_TRUE(extent.contains(timestamp(time)));
  };
  Pool pool(5s, kEventTime, 2);
  std::vector<Record> all;
  const auto add = [&](size_t rows, TimeRange extent) {
    std::vector<Record> some(rows);
    for (Record& record : some)
      record =
          random_record(random, extent.begin + Duration(random.below((extent.end - extent.begin).count())));
    pool.add(batch_of(some), extent, sink);
    std::ranges::move(some, std::back_inserter(all));
  };
  const Timestamp epoch = timestamp(0);
  for (int i = 0; i < 300; ++i) add(100, {epoch - 7s, epoch + 12s});
  add(3000, {epoch, epoch + 5s});
  add(10, {epoch, epoch + 24h});
  while (pool.drain_one(sink)) continue;

  Lines expected = lines_of(batch_of(all));
  std::ranges::sort(expected);
  std::ranges::sort(given);
  EXPECT_EQ(given, expected);
  EXPECT_LE(batches, 12);
  EXPECT_EQ(pool.memory_bytes(), 0);
}

}  // namespace
}  // namespace millrace::window
