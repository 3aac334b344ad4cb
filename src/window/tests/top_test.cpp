// Views that keep the top groups of each window.
#include "partition/clock/client.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kStart = sim::World::kStart;

class TopViews : public ClusterTest {
 protected:
  void create_random(int count) {
    for (int i = 0; i < count; ++i) {
      ModelView view = random_view(world->random());
      view.top = {1 + world->random().below(4), i % 2 == 0 ? Top::Ties::kByKeys : Top::Ties::kShareRank};
      create(view);
    }
  }
};

TEST_F(TopViews, SubscribersHaveJustTheTopOfAllShardsThoughAMergerDies) {
  form(6);
  create_random(30);
  or_throw(world->run(catalog->change(catalog::AddShards{table->id, 4})));
  world->run_for(5s);
  const size_t merger = merger_of(views[0].def);
  subscribe((merger + 1) % nodes.size(), all_views());
  feed_for(40s);
  nodes[merger].machine->kill();
  feed_for(40s);
  world->run_for(25s);

  const Timestamp event_time = *world->run(partition::read_clock(*router, table->id)).event_time;
  size_t removed = 0;
  for (const TestView& view : views) {
    expect_finals(view);
    const TimeRange open{watermark() + 1us, event_time + view.model.window.slide + 1us};
    EXPECT_EQ(told[view.def->id].open(), view.model.results(records, open)) << view.def->name;
    for (const EventPtr& event : told[view.def->id].events) removed += event->removed.rows;
  }
  EXPECT_GT(removed, 0);
}

TEST_F(TopViews, HistoryHasTheSameTop) {
  form();
  std::vector<Record> old;
  old.reserve(3000);
  for (int i = 0; i < 3000; ++i) old.push_back(random_record(world->random(), kStart - 2h + i * 700ms));
  write(old, kStart);
  create_random(20);
  for (const TestView& view : views) {
    std::map<Timestamp, Lines> found;
    for (const WindowResult& result : read(0, {.view = view.def}))
      found[result.window.end] = lines_of(result.rows);
    EXPECT_EQ(found, view.model.results(records, {})) << view.def->name;
  }
}

TEST_F(TopViews, NomineesThatComeInPagesAreRankedTogether) {
  form(4, 1, {}, size_t{128} << 20);
  const TestView& view =
      create({.window = {10s, 10s}, .keys = {"meter"}, .top = {{1, Top::Ties::kShareRank}}});
  write({}, kStart - 20s);
  world->run_for(2s);
  subscribe(0, all_views());
  // In every shard but one, all meters tie for the first place.
  write(std::vector<Record>{{0, kStart - 15s}}, {});
  std::vector<Record> many(200'000, {.time = kStart - 20s});
  for (int64_t meter = 0; Record& record : many) record.meter = meter++;
  write(many, {});
  write({}, kStart - 10s);
  expect_finals(view);
  EXPECT_EQ(read(1, {.view = view.def, .in_parts = true}).size(), 1);
}

TEST_F(TopViews, ASubscriberGetsMoreTiesThanFitInMemory) {
  form(3, 1, {}, size_t{8} << 20);
  const TestView& view =
      create({.window = {10s, 10s}, .keys = {"meter"}, .top = {{1, Top::Ties::kShareRank}}});
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kBeginningOfTime});
  std::vector<Record> some(2000, {.time = kStart - 15s});
  for (int64_t meter = 0; meter < 96'000; write(some, {})) {
    for (Record& record : some) record.meter = meter++;
  }
  write({}, kStart);
  world->run_for(10s);
  expect_finals(view);
  EXPECT_GT(metric("query_spilled_bytes_total"), 0);
}

TEST_F(TopViews, OneThatALateRecordChangesBetweenItsPartsIsNotReadOn) {
  form(3, 1, {.allowed_lateness = std::nullopt}, size_t{8} << 20);
  const TestView& view =
      create({.window = {10s, 10s}, .keys = {"meter"}, .top = {{1, Top::Ties::kShareRank}}});
  std::vector<Record> some(2000, {.time = kStart - 15s});
  for (int64_t meter = 0; meter < 96'000; write(some, {})) {
    for (Record& record : some) record.meter = meter++;
  }
  write({}, kStart);
  const std::unique_ptr<Reading> reading = nodes[0].windows->read({.view = view.def, .in_parts = true});
  ASSERT_LT(world->run(reading->next())->rows.rows, 96'000);
  write(std::vector<Record>{{95'999, kStart - 14s}}, {});
  EXPECT_THAT([&] { world->run(reading->next()); },
              testing::Throws<Error>(testing::Property(&Error::code, sqlstate::kUnavailable)));
}

}  // namespace
}  // namespace millrace::window
