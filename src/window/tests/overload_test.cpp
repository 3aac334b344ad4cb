// What is given up when views need more processors than there are.
#include "partition/clock/client.h"
#include "window/merging/protocol.h"
#include "window/overload/need.h"
#include "window/overload/triage.h"
#include "window/sharing/sharing.h"
#include "window/subscribe/outbox.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timestamp kStart = sim::World::kStart;

Triage::Key key(size_t set) { return {1, PaneSetId{set}}; }

// A node whose sets share one scan, and so are behind together.
class Overloads : public testing::Test {
 protected:
  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1s) {
      double needed = triage.drops_revisions(1) ? 0 : for_revisions;
      const double revising = needed;
      for (size_t set = 0; set < needs.size(); ++set)
        needed += triage.held().contains(key(set)) ? 0 : needs[set];
      const double used = std::min(processors, needed + backlog);
      backlog += needed - used;
      std::vector<Triage::Load> loads;
      for (size_t set = 0; set < needs.size(); ++set) {
        const bool is_held = triage.held().contains(key(set));
        const double own_revising = set == 0 ? revising : 0;
        loads.push_back({key(set), needs[set],
                         is_held || needed == 0 ? 0 : (needs[set] + own_revising) / needed * used,
                         own_revising, backlog > 2 * processors, is_held, 1, may_hand_on});
      }
      for (const Triage::Key& set : triage.judge(now, loads)) {
        triage.hold(set);
        ++suspensions;
      }
    }
  }

  Triage triage{2};
  Instant now;
  double processors = 2;
  std::vector<double> needs;
  double for_revisions = 0;
  double backlog = 0;
  bool may_hand_on = false;
  int suspensions = 0;
};

TEST_F(Overloads, JustTheDearestAreSuspendedAndStaySo) {
  needs = {0.1, 3, 0.5, 1.5, 0.6};
  run_for(1h);
  EXPECT_THAT(triage.held(), ElementsAre(key(1), key(3)));
  EXPECT_EQ(suspensions, 2);
  EXPECT_LT(backlog, 0.001);
  EXPECT_FALSE(triage.drops_revisions(1));
}

TEST_F(Overloads, RevisionsGoFirst) {
  needs = {0.5, 0.7};
  for_revisions = 2;
  run_for(10s);
  EXPECT_TRUE(triage.drops_revisions(1));
  run_for(1h);
  EXPECT_EQ(suspensions, 0);
}

TEST_F(Overloads, SetsResumeOnceTheyFit) {
  needs = {0.5, 2, 8};
  run_for(1min);
  needs = {0.2, 0.8, 3.2};
  run_for(5s);
  EXPECT_THAT(triage.held(), ElementsAre(key(2)));
  needs = {0, 0, 0};
  run_for(5s);
  EXPECT_THAT(triage.held(), IsEmpty());
  EXPECT_EQ(suspensions, 2);
}

TEST_F(Overloads, ABacklogThatShrinksIsNone) {
  needs = {0.5, 1.1};
  backlog = 100;
  run_for(10s);
  EXPECT_FALSE(triage.drops_revisions(1));
  run_for(1h);
  EXPECT_EQ(suspensions, 0);
}

TEST_F(Overloads, AShortageThatPassesSuspendsNothing) {
  needs = {0.3, 0.4};
  processors = 0.2;
  run_for(25s);
  EXPECT_TRUE(triage.drops_revisions(1));
  processors = 2;
  run_for(1h);
  EXPECT_EQ(suspensions, 0);
}

TEST_F(Overloads, AnHeirHasTimeToHandOnPartitions) {
  needs = {1, 2};
  may_hand_on = true;
  run_for(85s);
  EXPECT_EQ(suspensions, 0);
  run_for(15s);
  EXPECT_THAT(triage.held(), ElementsAre(key(1)));
}

TEST_F(Overloads, CheapSetsOnABusyMachineAreLeftAlone) {
  needs = {0.05, 0.15};
  processors = 0.12;
  run_for(1h);
  EXPECT_EQ(suspensions, 0);
}

TEST_F(Overloads, ProcessorsThatOthersHadAreTriedAgain) {
  needs = {0.1, 0.4};
  processors = 0.3;
  run_for(1min);
  EXPECT_THAT(triage.held(), ElementsAre(key(1)));
  processors = 2;
  run_for(6min);
  EXPECT_THAT(triage.held(), IsEmpty());
}

TEST_F(Overloads, AllThatRanBeforeAShortageResumesAfterIt) {
  needs.assign(100, 0.017);
  processors = 0.2;
  run_for(1min);
  EXPECT_GT(triage.held().size(), 90);
  processors = 2;
  run_for(2min);
  EXPECT_THAT(triage.held(), IsEmpty());
}

TEST_F(Overloads, TrialsThatFailAreShortAndEverRarer) {
  needs = {0.2, 1.2};
  processors = 1;
  run_for(2min);
  suspensions = 0;
  double worst_backlog = 0;
  for (int second = 0; second < 3600; ++second) {
    run_for(1s);
    worst_backlog = std::max(worst_backlog, backlog);
    ASSERT_FALSE(triage.held().contains(key(0)));
  }
  EXPECT_THAT(suspensions, testing::AllOf(testing::Ge(1), testing::Le(10)));
  EXPECT_LT(worst_backlog, 5 * processors);
  processors = 2;
  run_for(10min);
  EXPECT_THAT(triage.held(), IsEmpty());
}

TEST(PaceMeter, CountsOnlyWhatCannotBeSlowed) {
  PaceMeter meter;
  Instant now;
  Timestamp event_time = kStart;
  const auto records_at = [&](Duration step) {
    for (int second = 0; second < 20; ++second) meter.note(now += 1s, event_time += step, 1000);
    return meter.pace().records;
  };
  EXPECT_EQ(records_at(0s), 0);
  EXPECT_EQ(records_at(1s), 1000);
  EXPECT_EQ(records_at(20s), 100);
  EXPECT_EQ(records_at(0s), 0);
}

using Crowds = ClusterTest;

TEST_F(Crowds, OfSubscribersLetOthersUseTheLoopAndResultsGoFirst) {
  form();
  Runtime& runtime = router->runtime();
  Pacer pacer(runtime);
  std::vector<Pacer::For> served;
  const auto subscriber = [&](Pacer::For what) -> Task<> {
    co_await pacer.wait(what);
    served.push_back(what);
  };
  TaskScope tasks;
  for (int i = 0; i < 2000; ++i)
    tasks.spawn(subscriber(i < 1000 ? Pacer::For::kNotices : Pacer::For::kResults));
  size_t before_timer = 0;
  const Timer timer = runtime.after(0s, [&] { before_timer = served.size(); });
  world->run_for(1s);
  EXPECT_LT(before_timer, 100);
  ASSERT_EQ(served.size(), 2000);
  EXPECT_EQ(std::count(served.begin(), served.begin() + 1300, Pacer::For::kResults), 1000);
}

TEST_F(Crowds, ThatShareALargeResultWriteItInManyTurns) {
  form();
  Runtime& runtime = router->runtime();
  Backlog backlog(runtime);
  const auto event =
      std::make_shared<Event>(Event{.json = Bytes::copy_of(std::string(size_t{1} << 20, ' '))});
  std::deque<Outbox> outboxes;
  size_t written = 0;
  const auto subscriber = [&](Outbox& outbox) -> Task<> { written += (co_await outbox.take()).size(); };
  TaskScope tasks;
  for (int i = 0; i < 100; ++i)
    tasks.spawn(subscriber(outboxes.emplace_back(runtime, backlog, [] { return true; })));
  for (Outbox& outbox : outboxes) outbox.add(event);
  size_t most_in_a_turn = 0;
  const auto watch = [&]() -> Task<> {
    while (written < outboxes.size()) {
      const size_t before = written;
      const Future<> turned(runtime);
      const Timer timer = runtime.after(0s, [turned] { turned.set(); });
      co_await turned;
      most_in_a_turn = std::max(most_in_a_turn, written - before);
    }
  };
  tasks.spawn(watch());
  world->run_for(1s);
  EXPECT_EQ(written, outboxes.size());
  EXPECT_LT(most_in_a_turn, 10);
}

using BusyTable = ClusterTest;

TEST_F(BusyTable, IsRevisedLessOftenWhileANodeIsShortOfProcessorsAndScansNoMore) {
  view_tuning.busy_slice_records = 10;
  form(3);
  const TestView& view = create({.window = {1min, 5s}, .keys = {"district"}});
  subscribe(0, all_views());
  const auto count = static_cast<uint32_t>(router->table(table->id)->shards.size());
  const auto tell = [&](uint32_t shard) -> Task<> {
    for (;; co_await sleep(router->runtime(), 1s)) {
      std::ignore =
          co_await partition::ask_role(*router, table->id, partition::shard_group(shard), 1s, 2s,
                                       [&] { return ShedLoad{{table->id, Shard{shard, count}}, true}; });
    }
  };
  const auto is_revision = [](const EventPtr& event) {
    return event->type == Event::Type::kWindow && event->status == Status::kProvisional;
  };
  const auto revised_seconds_of = [&](int seconds) {
    std::vector<int> revised;
    for (int second = 0; second < seconds; ++second) {
      told[view.def->id].events.clear();
      std::vector<Record> some;
      while (some.size() < 40)
        some.push_back(random_record(world->random(), world->wall_time() - 1ms * some.size()));
      write(some, world->wall_time() - 30s);
      world->run_for(1s);
      if (std::ranges::any_of(told[view.def->id].events, is_revision)) revised.push_back(second);
    }
    return revised;
  };
  revised_seconds_of(40);
  EXPECT_GE(revised_seconds_of(30).size(), 5);

  TaskScope tasks;
  for (uint32_t shard = 0; shard < count; ++shard) tasks.spawn(tell(shard));
  revised_seconds_of(10);
  const int64_t scanned = metric("window_records_scanned_total");
  const std::vector<int> revised = revised_seconds_of(90);
  ASSERT_GE(revised.size(), 5);
  for (size_t i = 1; i < revised.size(); ++i)
    EXPECT_THAT(revised[i] - revised[i - 1], testing::AllOf(testing::Ge(10), testing::Le(20)));
  EXPECT_LE(metric("window_records_scanned_total") - scanned, 40 * 100);
  expect_finals(view);
}

class SuspendedViews : public ClusterTest {
 protected:
  void SetUp() override {
    form(3, 1, {.allowed_lateness = std::nullopt});
    create({.window = {20s, 10s}, .keys = {"district"}});
    create({.window = {30s, 10s}});
    world->run_for(1s);
    merger = merger_of(views[1].def);
    other = (merger + 1) % nodes.size();
    subscribe(other, all_views());
    feed_for(25s);
  }

  // As a node that cannot afford the second view.
  void feed_without_it_for(Duration duration) {
    const PaneSetId set = unshared(compile(views[1].def, *table))->id;
    const auto count = static_cast<uint32_t>(router->table(table->id)->shards.size());
    TaskScope tasks;
    const auto tell = [&](uint32_t shard) -> Task<> {
      for (;; co_await sleep(router->runtime(), 1s)) {
        std::ignore = co_await partition::ask_role(
            *router, table->id, partition::shard_group(shard), 1s, 2s,
            [&] { return ShedLoad{{table->id, Shard{shard, count}}, true, {set}}; });
      }
    };
    for (uint32_t shard = 0; shard < count; ++shard) tasks.spawn(tell(shard));
    feed_for(duration);
  }

  std::vector<std::string> waiting_for(const TestView& view) {
    for (const EventPtr& event : std::views::reverse(told[view.def->id].events)) {
      if (event->type == Event::Type::kProgress) return event->waiting_for;
    }
    return {};
  }

  size_t merger = 0;
  size_t other = 0;
};

TEST_F(SuspendedViews, AreNotComputedFromTheTableForANewSubscriber) {
  const TestView& view = views[1];
  const Timestamp from = floor_to(watermark(), 10s) + 10s;
  feed_without_it_for(45s);
  const std::unique_ptr<Subscription> later =
      nodes[merger].windows->subscribe({.views = {view.def}, .emit = Emit::kChanges, .from = from});
  Told subscriber;
  const auto listen = [&]() -> Task<> {
    while (true) {
      for (const EventPtr& event : co_await later->next()) subscriber.take(*event, view.model.keys.size());
    }
  };
  TaskScope listening;
  listening.spawn(listen());
  const int64_t recomputations = metric("window_recomputations_total");
  feed_without_it_for(40s);
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);
  write(std::array{Record{1, from + 5s + 1us, 1, "day", 7}}, {});
  feed_without_it_for(5s);
  feed_for(40s);
  world->run_for(5s);
  ASSERT_GE(subscriber.final_through, watermark() - 10s);
  EXPECT_EQ(subscriber.closed(), view.model.results(records, {from + 1us, subscriber.final_through + 1us}));
}

TEST_F(SuspendedViews, CostNothingAndThenGoOnWhereTheyWere) {
  feed_without_it_for(5s);
  const int64_t recomputations = metric("window_recomputations_total");
  const Timestamp through = told[views[1].def->id].final_through;
  feed_without_it_for(90s);
  expect_finals(views[0]);
  EXPECT_EQ(told[views[1].def->id].final_through, through);
  EXPECT_THAT(waiting_for(views[1]), testing::Contains("processors"));
  EXPECT_THAT(told[views[0].def->id].open(), IsEmpty());

  feed_for(30s);
  world->run_for(12s);
  for (const TestView& view : views) {
    expect_finals(view);
    EXPECT_THAT(told[view.def->id].open(), testing::Not(IsEmpty()));
    EXPECT_THAT(waiting_for(view), testing::Not(testing::Contains("processors")));
  }
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);
}

TEST_F(SuspendedViews, KeepTheRecordsOfFinalsThatSubscribersWaitFor) {
  partition::TableDef shorter = *catalog::find(catalog->state()->tables, table->id);
  shorter.options.retention = 30s;
  or_throw(world->run(catalog->change(catalog::AlterTable{shorter})));
  feed_without_it_for(3min);
  const Timestamp resumed_at = world->wall_time();
  feed_for(90s);
  expect_finals(views[1]);
  EXPECT_GT(world->run(partition::read_clock(*router, table->id)).marks.cutoff, resumed_at);
}

TEST_F(SuspendedViews, KeepThoseRecordsWhileASubscriberMovesToAnotherNode) {
  partition::TableDef shorter = *catalog::find(catalog->state()->tables, table->id);
  shorter.options.retention = 30s;
  or_throw(world->run(catalog->change(catalog::AlterTable{shorter})));
  feed_without_it_for(2min);
  nodes[other].machine->kill();
  feed_without_it_for(15s);
  SubscribeRequest again{.views = {views[1].def}};
  again.after = {told[views[1].def->id].cursor};
  subscribe(merger, again);
  feed_without_it_for(1min);
  feed_for(90s);
  expect_finals(views[1]);
}

TEST_F(SuspendedViews, AreRightAfterLateRecordsAndAFailover) {
  feed_without_it_for(20s);
  std::vector<Record> late(records.begin(), records.begin() + 600);
  for (Record& record : late) record.time += 1us;
  write(late, std::nullopt);
  nodes[merger].machine->kill();
  feed_without_it_for(20s);
  std::map<Timestamp, Lines> found;
  const TimeRange ends{kStart - 1h, watermark()};
  for (const WindowResult& result : read(other, {views[1].def, ends}))
    found[result.window.end] = lines_of(result.rows);
  EXPECT_EQ(found, views[1].model.results(records, ends));

  feed_for(20s);
  world->run_for(70s);
  for (const TestView& view : views) expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
