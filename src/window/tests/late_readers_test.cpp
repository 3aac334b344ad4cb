// What reads of views and roll-ups show of late records.
#include "partition/clock/client.h"
#include "window/definition/demands.h"
#include "window/read/records.h"
#include "window/read/sources.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timestamp kHour = sim::World::kStart - 3h;

TimeRange range(int64_t begin, int64_t end) { return {timestamp(begin), timestamp(end)}; }

TEST(EndSets, AChangeAltersTheWindowsThatHeldItsTimeAndHadClosed) {
  const Windows windows({30s, 10s});
  const auto altered = [&](Duration time, Duration seal) {
    return ends_altered_by({{kHour + time, kHour + time + 1us}, kHour + seal}, windows);
  };
  EXPECT_EQ(altered(10s, 1h), (TimeRange{kHour + 20s, kHour + 40s + 1us}));
  EXPECT_EQ(altered(10s, 39s), (TimeRange{kHour + 20s, kHour + 30s + 1us}));
  EXPECT_TRUE(is_empty(altered(10s, 19s)));
  EXPECT_TRUE(is_empty(ends_altered_by({{kHour + 5s, kHour + 6s}, kHour + 1h}, Windows({1s, 10s}))));
}

TEST(EndSets, RangesThatTouchAreJoined) {
  EndSet set;
  for (const TimeRange ends : {range(50, 60), range(10, 20), range(30, 40), range(20, 30), range(7, 7)})
    set.add(ends);
  EXPECT_THAT(set.ranges(), ElementsAre(range(10, 40), range(50, 60)));
  EXPECT_EQ(set.stretch_around(timestamp(40)), range(40, 50));
  EXPECT_FALSE(set.overlaps(range(40, 50)));
  EXPECT_THAT(set.within(range(39, 51)).ranges(), ElementsAre(range(39, 40), range(50, 51)));
}

TEST(Sources, SavedWindowsAreDistrustedOnlyWhereTheyChangedAndHaveTheirRecords) {
  Sources sources{.whole = {.begin = timestamp(20)}, .saved = range(0, 60), .unheld = {.end = timestamp(80)}};
  sources.outdated.add(range(10, 25));
  sources.outdated.add(range(40, 45));
  const std::vector<SourceChoice> expected = {
      {Source::kSaved, range(0, 20)},  {Source::kRecords, range(20, 25)},
      {Source::kSaved, range(25, 40)}, {Source::kRecords, range(40, 45)},
      {Source::kSaved, range(45, 60)}, {Source::kRecords, range(60, 80)}};
  for (const SourceChoice& choice : expected) {
    EXPECT_EQ(choose_source(sources, {choice.ends.begin, timestamp(100)}, false), choice);
    EXPECT_EQ(choose_source(sources, {timestamp(0), choice.ends.end}, true), choice);
  }
  EXPECT_EQ(choose_source(sources, range(0, 100), true), (SourceChoice{Source::kMergers, range(20, 100)}));
}

class LateReaders : public ClusterTest {
 protected:
  // A meter in each window of ten seconds, for ten minutes, before any view is created.
  void form_with_history(size_t count = 3, std::optional<Duration> retention = {}) {
    form(count, 1, {.retention = retention, .allowed_lateness = std::nullopt});
    std::vector<Record> some;
    for (Timestamp time = kHour; time < kHour + 10min; time += 10s) some.push_back({1, time, 1, "day", 1});
    write(some, kHour + 10min);
  }

  const TestView& create_rollup(ModelView model) {
    const TestView& view = create(std::move(model));
    or_throw(world->run(catalog->change(
        catalog::CreateTable{define_saved_windows(*table, *view.def, {view.def->id, std::nullopt}, 0)})));
    world->run(announce_views(*router, *catalog->state(), table->id));
    world->run_for(15s);
    return view;
  }

  // Returns the ends of those that are restated.
  std::vector<Timestamp> expect_right(size_t node, const TestView& view, bool descending = false) {
    std::map<Timestamp, Lines> found;
    std::vector<Timestamp> restated;
    for (const WindowResult& result :
         read(node, {.view = view.def, .descending = descending, .finals_only = true})) {
      found[result.window.end] = lines_of(result.rows);
      if (result.status == Status::kRestated) restated.push_back(result.window.end);
    }
    EXPECT_EQ(found, view.model.results(records, {.end = watermark() + 1us}));
    std::ranges::sort(restated);
    return restated;
  }

  // A late record every 20 ms, at a time in `times`, until the result is destroyed.
  std::unique_ptr<TaskScope> keep_writing_late(TimeRange times) {
    const auto write_on = [](LateReaders& test, TimeRange times) -> Task<> {
      for (int64_t meter = 1000;; ++meter) {
        const Record late{
            meter, times.begin + Duration(test.world->random().below((times.end - times.begin) / 1us))};
        feed::Request request = test.client->begin(test.table, "");
        co_await request.write(batch_of({&late, 1}), 50s);
        co_await request.finish({feed::Progress::Kind::kUnchanged});
        co_await sleep(test.router->runtime(), 20ms);
      }
    };
    auto tasks = std::make_unique<TaskScope>();
    tasks->spawn(write_on(*this, times));
    return tasks;
  }
};

TEST_F(LateReaders, AReadCountsALateRecordAtOnceFromEverySource) {
  form_with_history();
  create({.window = {20s, 10s}, .keys = {"meter"}});
  create_rollup({.window = {10s, 10s}});
  std::vector<Timestamp> changed;
  for (const Duration time : {595s, 15s, 305s}) {
    write(std::vector<Record>{{2, kHour + time}}, {});
    changed.insert(std::ranges::upper_bound(changed, kHour + time), kHour + time + 5s);
    for (const bool descending : {false, true}) {
      expect_right(0, views[0], descending);
      EXPECT_EQ(expect_right(1, views[1], descending), changed);
    }
  }
}

TEST_F(LateReaders, ALateRecordOfAnOpenWindowLeavesItsFinalAFinal) {
  form_with_history();
  const TestView& view = create({.window = {1h, 1h}});
  write(std::vector<Record>{{2, kHour + 1s}}, {});
  write({}, kHour + 1h);
  EXPECT_THAT(expect_right(0, view), IsEmpty());
}

TEST_F(LateReaders, OnlyChangedWindowsOfARollupAreRecomputedAndOnlyUntilTheyAreSavedAgain) {
  form_with_history();
  const TestView& top = create_rollup({.window = {10s, 10s}, .top = {{1, Top::Ties::kByKeys}}});
  const TestView& sums = create_rollup({.window = {10s, 10s}});  // Its readers patch it, and scan nothing.
  const auto scanned_by_read = [&] {
    const int64_t before = metric("window_records_scanned_total");
    expect_right(0, sums);
    expect_right(0, top);
    return metric("window_records_scanned_total") - before;
  };
  EXPECT_EQ(scanned_by_read(), 0);
  const int64_t saved = metric("window_finals_saved_total");
  write(std::vector<Record>{{2, kHour + 15s}}, {});
  EXPECT_EQ(scanned_by_read(), 2);
  world->run_for(20s);
  EXPECT_EQ(metric("window_finals_saved_total"), saved + 2);
  EXPECT_EQ(scanned_by_read(), 0);
}

TEST_F(LateReaders, AWindowThatKeepsChangingIsSavedEverLessOften) {
  form_with_history();
  const TestView& view = create_rollup({.window = {10s, 10s}});
  const int64_t saved = metric("window_finals_saved_total");
  for (int64_t meter = 2; meter < 362; ++meter, world->run_for(5s))
    write(std::vector<Record>{{meter, kHour + 15s}}, {});
  EXPECT_LT(metric("window_finals_saved_total") - saved, 25);
  expect_right(0, view);
}

TEST_F(LateReaders, RecordsStayUntilTheirChangedWindowIsSavedAgain) {
  form(3, 1, {.retention = 1min, .allowed_lateness = std::nullopt});
  const TestView& view = create_rollup({.window = {10s, 10s}});
  for (int round = 0; round < 150; ++round) {
    feed_for(1s, 4);
    // Some are refused as expired, and the others are about to expire.
    write(std::vector<Record>{{100, world->wall_time() - 1min + (round % 4) * 100ms}}, {});
  }
  feed_for(3min, 2);
  ASSERT_GT(std::ranges::count(records, 100, &Record::meter), 50);
  EXPECT_GT(world->run(partition::read_clock(*router, table->id)).marks.cutoff, world->wall_time() - 2min);
  expect_right(0, view);
}

TEST_F(LateReaders, NoReadWaitsForARestatementUnderConstantLateRecords) {
  form_with_history();
  create({.window = {20s, 10s}});
  create_rollup({.window = {10s, 10s}});
  const auto writing = keep_writing_late({kHour, kHour + 10min});
  for (int round = 0; round < 10; ++round, world->run_for(700ms)) {
    for (const TestView& view : views) {
      const Duration began = world->elapsed();
      EXPECT_EQ(read(round % 3, {.view = view.def, .finals_only = true}).size(), 60);
      EXPECT_LT(world->elapsed() - began, 1s);
    }
  }
}

TEST_F(LateReaders, VerifyingBesideLateRecordsFindsNothingWrong) {
  form_with_history();
  const TestView& view = create_rollup({.window = {10s, 10s}});
  const auto writing = keep_writing_late({kHour + 8min, kHour + 10min});
  for (int round = 0; round < 10; ++round) {
    const Verification found = world->run(nodes[0].windows->verify(view.def, {}, 1000));
    EXPECT_THAT(found.wrong, IsEmpty());
    EXPECT_EQ(found.windows + found.changing, 60);
    EXPECT_GT(found.windows, 48);
  }
}

// It may have acknowledged a late record of which no other node has heard.
TEST_F(LateReaders, FinalsAreNotReadAsCompleteWithoutAPartition) {
  form_with_history();
  const TestView& view = create({.window = {10s, 10s}});
  world->run_for(5s);
  const size_t home = merger_of(view.def);
  world->isolate(nodes[home].machine->address());
  EXPECT_THROW(read(home, {.view = view.def, .descending = true, .finals_only = true}, 1), Error);
}

}  // namespace
}  // namespace millrace::window
