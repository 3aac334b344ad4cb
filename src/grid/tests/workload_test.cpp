#include <gtest/gtest.h>

#include <map>
#include <set>

#include "grid/load/pace.h"
#include "grid/workload/query.h"

namespace millrace::grid {
namespace {

constexpr int64_t kBegin = 500'000 * kHour + 7 * kSecond;

TEST(Fleet, HasTheUtilitysShape) {
  const Fleet fleet(1, 30'000'000, false);
  EXPECT_EQ(fleet.feeders(), 21'000);
  constexpr int64_t kSampled = 3'000'000;
  std::vector<int> meters_of_feeder(fleet.feeders());
  std::set<int64_t> districts;
  for (int64_t meter = 0; meter < kSampled; ++meter) {
    const Record record = fleet.reading(meter, fleet.traits(meter), kBegin);
    ++meters_of_feeder.at(record[kFeeder]);
    districts.insert(record[kDistrict]);
  }
  EXPECT_NEAR(std::ranges::max(meters_of_feeder) * 21'000.0 / kSampled, 10, 1);
  EXPECT_EQ(districts.size(), 60);
}

TEST(Delivery, HasItsSharesOfDisorderResendsAndWrongClocks) {
  const Workload workload({.meters = 100'000, .begin = kBegin, .end = kBegin + 100 * kSecond});
  constexpr int64_t kTick = 100 * kMillisecond;
  std::set<std::pair<int64_t, int64_t>> keys;
  std::map<std::string, double> counts;
  for (int feed = 0; feed < 40; ++feed) {
    for (FeedQueue queue(workload, feed, kTick); !queue.done();) {
      std::vector<Delivery> deliveries;
      queue.take_tick(deliveries);
      for (const auto& [id, resent, corrects] : deliveries) {
        if (id.due >= kBegin + kMinute) continue;
        const Record record = workload.record(id);
        const bool clock_is_right = workload.fleet().clock(id.meter) == Fleet::Clock::kRight;
        ++counts[resent ? "resent" : id.due < queue.position() - kTick ? "delayed" : "prompt"];
        if (resent) continue;
        ASSERT_TRUE(keys.emplace(record[kMeter], record[kTs]).second);
        ASSERT_TRUE(!clock_is_right || record[kTs] >= queue.position() - kTick - 30 * kSecond);
        counts["wrong clock"] += clock_is_right ? 0 : 1;
      }
    }
  }
  EXPECT_EQ(keys.size(), 300'000);
  EXPECT_NEAR(counts["delayed"], 15'000, 500);
  EXPECT_NEAR(counts["resent"], 3000, 200);
  EXPECT_NEAR(counts["wrong clock"], 300, 100);
}

TEST(Delivery, AFewHotKeysHaveAGoodPartOfTheReadings) {
  const Workload workload({.meters = 3'000'000, .hot_keys = true, .begin = kBegin, .end = kBegin + kSecond});
  std::map<int64_t, std::set<int64_t>> times;
  size_t readings = 0;
  for (int feed = 0; feed < 40; ++feed) {
    for (const ReadingId id : workload.due_between(feed, kBegin, kBegin + kSecond)) {
      const Record record = workload.record(id);
      ASSERT_TRUE(times[record[kMeter]].insert(time_of(time_text(record[kTs]))).second);
      ++readings;
    }
  }
  EXPECT_NEAR(readings, 150'000, 40);
  EXPECT_EQ(std::ranges::count_if(times, [](const auto& meter) { return meter.second.size() > 1000; }), 5);
}

TEST(Queries, NoTwoAreIdentical) {
  const Workload workload({.meters = 1000});
  for (const std::vector<Query>& queries :
       {grid_queries(600), grid_queries(6000), hard_queries(600, workload), mixed_queries(600, workload)}) {
    std::set<std::string> texts;
    for (const Query& query : queries)
      EXPECT_TRUE(texts.insert(select_sql(query, "t", {})).second) << select_sql(query, "t", {});
  }
}

TEST(Queries, TheGridHasItsMix) {
  const std::vector<Query> queries = grid_queries(600);
  EXPECT_EQ(std::ranges::count(queries, kHour, &Query::size), 60);
  EXPECT_EQ(std::ranges::count(queries, kMinute, &Query::slide), 30);
  EXPECT_EQ(select_sql(queries[0], "readings", {}),
            "SELECT window_start, window_end, feeder_id, sum(load_kw) AS v1, count(*) AS v2 "
            "FROM HOP(readings, ts, INTERVAL '10 seconds', INTERVAL '300 seconds') "
            "GROUP BY window_start, window_end, feeder_id");
}

TEST(Queries, MixedOnesOverlapButVary) {
  std::set<std::vector<Term>> groupings;
  std::set<std::pair<int64_t, int64_t>> windows;
  std::map<std::string, int> uses = {{"DISTINCT", 0}, {"FILTER", 0}, {"LIKE", 0}, {"abs(", 0}, {"HAVING", 0}};
  for (const Query& query : mixed_queries(600, Workload({.meters = 1000}))) {
    groupings.insert(query.keys);
    windows.emplace(query.slide, query.size);
    for (auto& [word, count] : uses) count += select_sql(query, "t", {}).contains(word) ? 1 : 0;
  }
  EXPECT_NEAR(groupings.size(), 50, 5);
  EXPECT_GT(windows.size(), 30);
  for (const auto& [word, count] : uses) EXPECT_GT(count, 10) << word;
}

TEST(Pace, RunsFasterInABurst) {
  const PaceOptions pace{.speed = 2, .burst_at_seconds = 10, .burst_seconds = 5};
  EXPECT_EQ(pace.event_seconds(20), 130);
  for (const double elapsed : {3, 12, 20})
    EXPECT_DOUBLE_EQ(pace.elapsed_seconds(pace.event_seconds(elapsed)), elapsed);
}

}  // namespace
}  // namespace millrace::grid
