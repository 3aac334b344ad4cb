// Results while nodes fail.
#include "window/merging/pane_files.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr Timestamp kStart = sim::World::kStart;

using Faults = ClusterTest;

TEST_F(Faults, AFollowerFinishesALongWindowWithoutScanningItAgain) {
  form(4);
  const TestView& view = create({.window = {5min, 5min}, .keys = {"district"}});
  world->run_for(1s);
  const size_t merger = merger_of(view.def);
  subscribe((merger + 1) % 4, all_views());
  feed_for(200s);
  const auto scanned = [&] {
    return metric("window_records_scanned_total") -
           nodes[merger].machine->runtime().metrics()["window_records_scanned_total"];
  };
  int64_t before = scanned();
  nodes[merger].machine->kill();
  feed_for(20s);
  EXPECT_LT(scanned() - before, records.size() / 4);

  before = scanned();
  start(merger);
  feed_for(20s);
  EXPECT_LT(metric("window_records_scanned_total") - before, records.size() / 4);
  feed_for(80s);
  expect_finals(view);
  EXPECT_EQ(merger_of(view.def), merger);
}

class Restarts : public ClusterTest {
 protected:
  // Returns how many records were read to catch up. `while_down` may tamper with each disk.
  int64_t restart_all(const std::function<void(Disk&)>& while_down = [](Disk&) {}) {
    for (const Node& node : nodes) {
      while_down(node.machine->runtime().disk());
      node.machine->kill();
    }
    for (size_t node = 0; node < nodes.size(); ++node) start(node);
    const int64_t before = metric("window_records_scanned_total");
    SubscribeRequest request = all_views();
    for (const auto& [id, subscriber] : told) {
      if (!subscriber.cursor.empty()) request.after.push_back(subscriber.cursor);
    }
    subscribe(0, request);
    feed_for(10s);
    return metric("window_records_scanned_total") - before;
  }
};

TEST_F(Restarts, LongWindowsGoOnFromPanesOnDisk) {
  form();
  // Created apart, so that the family's sets are not those that a fresh plan would make.
  create({.window = {10min, 10s}, .keys = {"district"}});
  create({.window = {10min, 10min}, .keys = {"tariff"}});
  subscribe(0, all_views());
  feed_for(20s);
  create({.window = {8min, 20s}, .keys = {"district"}});
  feed_for(400s);
  EXPECT_LT(restart_all(), records.size() / 2);
  EXPECT_GE(metric("window_pane_sets_loaded_total"), 2);
  feed_for(400s);
  EXPECT_LT(restart_all(), records.size() / 4);
  for (size_t view = 0; view < 2; ++view) expect_finals(views[view]);
}

TEST_F(Restarts, DamagedPanesOnDiskAreComputedAgainAndUnusedOnesRemoved) {
  form();
  const TestView& view = create({.window = {3min, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  for (const size_t damaged : {0, 2, 4}) {
    feed_for(200s);
    restart_all([damaged](Disk& disk) {
      for (const std::string& pane_files : disk.list("panes")) {
        const std::string name = disk.list("panes/" + pane_files).at(damaged);
        disk.open(fmt::format("panes/{}/{}", pane_files, name), OpenMode::kWrite)->write(40, "damage");
      }
    });
    expect_finals(view);
  }
  or_throw(world->run(catalog->change(catalog::DropView{view.def->name})));
  world->run_for(3min);
  for (const Node& node : nodes)
    EXPECT_THAT(node.machine->runtime().disk().list("panes"), testing::IsEmpty());
}

// Their finals could lack the names of writes. Every follower has such panes too.
TEST_F(Restarts, PanesThatAreAheadOfAClockWhichHasGoneBackAreComputedAgain) {
  form();
  const TestView& view = create({.window = {3min, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(200s);
  int planted = 0;
  restart_all([&](Disk& disk) {
    for (const std::string& directory : disk.list("panes")) {
      const PaneFiles files(disk, "panes/" + directory);
      std::vector<SealedPanes> sets;
      for (const PaneSetId id : files.sets()) {
        PaneCopy copy = files.load(id).value();
        copy.state.changes.clock_version = UINT64_MAX;
        sets.emplace_back(nullptr, id).absorb(std::move(copy));
        ++planted;
      }
      std::ignore = files.save(sets, {});
    }
  });
  ASSERT_GT(planted, 1);
  EXPECT_LT(metric("window_pane_copies_total"), 100);
  expect_finals(view);
}

TEST_F(Faults, WithoutAMajorityResultsAreIncompleteAndReadsFail) {
  form(6);
  const TestView& view = create({.window = {10s, 10s}});
  // Two replicas of a partition, of which the clock can spare both or one.
  const auto is_safe = [&](const partition::Replicas& replicas) {
    return std::ranges::count(table->clock, replicas[0]) + std::ranges::count(table->clock, replicas[1]) < 2;
  };
  const partition::Replicas& replicas = *std::ranges::find_if(table->partitions, is_safe);
  const size_t first = replicas[0][1] - '0';
  const size_t second = replicas[1][1] - '0';
  const size_t survivor = replicas[2][1] - '0';
  subscribe(survivor, all_views());
  feed_for(35s);
  nodes[first].machine->kill();
  nodes[second].machine->kill();
  world->run_for(10s);

  Told& subscriber = told[view.def->id];
  EXPECT_EQ(subscriber.windows.rbegin()->second.status, Status::kIncomplete);
  EXPECT_THAT(subscriber.events.back()->waiting_for, Contains(HasSubstr("partition")));
  const Duration began = world->elapsed();
  EXPECT_THROW(read(survivor, {.view = view.def}), Error);
  EXPECT_LT(world->elapsed() - began, 10s);
  EXPECT_EQ(read(survivor, {.view = view.def, .descending = true, .allow_incomplete = true}, 1).at(0).status,
            Status::kIncomplete);

  start(first);
  world->run_for(10s);
  EXPECT_EQ(subscriber.windows.rbegin()->second.status, Status::kProvisional);
  feed_for(20s);
  expect_finals(view);
}

TEST_F(Faults, AResumedSubscriberGetsNoRevisionOfAWindowThatProgressHasPassed) {
  view_tuning.few_shards = 1;
  form(12);
  const TestView& view = create({.window = {10s, 10s}, .skipped = 0});
  world->run_for(3s);
  // A partition that has nothing to do with the clock, the layout or the view's merger.
  const size_t merger = merger_of(view.def);
  partition::Replicas needed = table->clock;
  std::ranges::copy(table->shards[0].replicas, std::back_inserter(needed));
  needed.push_back(nodes[merger].machine->address());
  const auto lost = std::ranges::find_if(table->partitions, [&](const partition::Replicas& replicas) {
    return std::ranges::find_first_of(replicas, needed) == replicas.end();
  });
  ASSERT_NE(lost, table->partitions.end());
  const auto is_lost = [&](const Address& node) { return std::ranges::count(*lost, node) > 0; };
  subscribe(merger, all_views());

  // HAVING leaves the second window empty, but would not if it lacked its one record in that partition.
  std::vector<Record> some{{0, kStart - 25s}};
  for (int64_t meter = 0; some.size() < 4; ++meter) {
    const Record record{meter, kStart - 15s};
    const partition::Replicas& holders =
        table->partitions[partition::partitions_of(*table, batch_of({&record, 1}), false)[0]];
    if (some.size() == 1 ? holders == *lost : std::ranges::none_of(holders, is_lost)) some.push_back(record);
  }
  write(some, kStart - 20s);
  world->run_for(3s);
  Told& subscriber = told[view.def->id];
  const std::string cursor = subscriber.cursor;
  ASSERT_EQ(subscriber.final_through, kStart - 20s);
  // The followers miss the second seal, and cannot repeat it once they have taken over.
  write({}, kStart - 10s);
  ASSERT_TRUE(world->run_until([&] { return subscriber.final_through == kStart - 10s; }, 3s));
  nodes[merger].machine->kill();
  for (const Address& node : *lost) world->machine(node).kill();
  subscriber.events.clear();
  const auto is_up = [](const Node& node) { return node.machine->running(); };
  subscribe(std::ranges::find_if(nodes, is_up) - nodes.begin(), {.views = {view.def}, .after = {cursor}});
  world->run_for(20s);
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (!nodes[node].machine->running()) start(node);
  }
  world->run_for(10s);
  ASSERT_FALSE(subscriber.events.empty());
  for (const EventPtr& event : subscriber.events) EXPECT_EQ(event->type, Event::Type::kProgress);
  EXPECT_EQ(subscriber.events.back()->final_through, kStart - 10s);
}

TEST_F(Faults, ALoneSurvivorMarksWindowsIncompleteWhateverItsPart) {
  form();
  const TestView& view = create({.window = {1h, 1h}});
  feed_for(15s);
  for (size_t survivor = 0; survivor < nodes.size(); ++survivor) {
    SCOPED_TRACE(survivor);
    const std::unique_ptr<Subscription> subscription = nodes[survivor].windows->subscribe(all_views());
    Told subscriber;
    std::vector<std::string> waiting_for;
    const auto listen_for = [&](Duration duration) {
      for (const Duration until = world->elapsed() + duration; world->elapsed() < until;) {
        for (const EventPtr& event : world->run(subscription->next())) {
          subscriber.take(*event, 0);
          if (event->type == Event::Type::kProgress) waiting_for = event->waiting_for;
        }
      }
      return subscriber.windows[kStart + 1h].status;
    };
    EXPECT_EQ(listen_for(3s), Status::kProvisional);
    for (const size_t step : {1, 2}) nodes[(survivor + step) % 3].machine->pause();
    EXPECT_EQ(listen_for(15s), Status::kIncomplete);
    EXPECT_THAT(waiting_for, Contains(HasSubstr("partition")));
    const Duration began = world->elapsed();
    read(survivor, {.view = view.def, .allow_incomplete = true});
    EXPECT_LT(world->elapsed() - began, 8s);

    for (const size_t step : {1, 2}) nodes[(survivor + step) % 3].machine->resume();
    EXPECT_EQ(listen_for(30s), Status::kProvisional);
    EXPECT_EQ(subscriber.open()[kStart + 1h], view.model.results(records, {})[kStart + 1h]);
  }
}

TEST_F(Faults, AReadFailsInTimeOnANodeThatNobodyHears) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  feed_for(25s);
  for (size_t node = 0; node < nodes.size(); ++node) {
    for (const Node& other : nodes) {
      if (&other != &nodes[node]) world->cut(nodes[node].machine->address(), other.machine->address());
    }
    const Duration began = world->elapsed();
    EXPECT_THROW(read(node, {.view = view.def}), Error);
    EXPECT_LT(world->elapsed() - began, 9s);
    world->heal();
    feed_for(10s);
  }
}

TEST_F(Faults, AReadOutlastsALeaderThatFailsLateInALongScan) {
  costs = {.cores = 2, .counted = {{"stolen_seconds", 1s}}};
  form();
  std::vector<Record> old(300);
  for (Record& record : old) record = random_record(world->random(), kStart - 1h + 1s);
  write(old, kStart);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  world->run_for(5s);
  const TimeRange ends{kStart - 1h + 10s, kStart - 1h + 11s};
  nodes[1].machine->runtime().metrics()["stolen_seconds"] += 20;  // From its workers.
  world->schedule(6s, [&] { nodes[1].machine->kill(); });
  EXPECT_EQ(lines_of(read(0, {view.def, ends}).at(0).rows), view.model.results(records, ends)[ends.begin]);
  EXPECT_FALSE(nodes[1].machine->running());
}

TEST_F(Faults, HistoryHasRecordsThatALeaderTookBeforeItHeardOfTheWatermark) {
  form(4);
  write({}, kStart - 1h);
  world->run_for(3s);
  std::vector<size_t> others;
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node].machine->address() != table->clock.front()) others.push_back(node);
  }
  world->cut(table->clock.front(), nodes[others[0]].machine->address());
  write({}, kStart);
  world->run_for(100ms);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  SubscribeRequest request = all_views();
  request.from = kStart - 2h;
  subscribe(others[1], request);
  world->run_for(400ms);

  std::vector<Record> old(100);
  for (Record& record : old) record = random_record(world->random(), kStart - 30min);
  write(old, std::nullopt);
  ASSERT_FALSE(records.empty());
  world->heal();
  expect_finals(view);
}

TEST_F(Faults, FinalsGetAroundACutBetweenTheMergerAndAnyOtherNode) {
  form(6);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  world->run_for(1s);
  const size_t merger = merger_of(view.def);
  subscribe((merger + 1) % 6, all_views());
  feed_for(20s);
  for (size_t other = 0; other < 6; ++other) {
    if (other == merger) continue;
    SCOPED_TRACE(other);
    world->cut(nodes[merger].machine->address(), nodes[other].machine->address());
    feed_for(20s);
    expect_finals(view);
    world->heal();
    feed_for(15s);
  }
}

TEST_F(Faults, FinalsGetAroundACutBetweenOneNodeAndAllReplicasOfAGroup) {
  form(6);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  const auto same_set = [&](const Node& a, const Node& b) {
    return table->is_held_by(a.machine->address(), 0) == table->is_held_by(b.machine->address(), 0);
  };
  subscribe(0, all_views());
  feed_for(20s);
  for (const Node& node : nodes) {
    SCOPED_TRACE(node.machine->address());
    for (const Node& other : nodes) {
      if (same_set(node, other)) continue;
      world->cut(node.machine->address(), other.machine->address());
      world->cut(other.machine->address(), node.machine->address());
    }
    feed_for(20s);
    expect_finals(view);
    world->heal();
    feed_for(15s);
  }
}

TEST_F(Faults, FinalsGetAroundACutBetweenAReplicaOfTheClockAndItsPeers) {
  form(5);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(20s);
  for (const Address& node : table->clock) {
    SCOPED_TRACE(node);
    for (const Address& other : table->clock) {
      if (other == node) continue;
      world->cut(node, other);
      world->cut(other, node);
    }
    feed_for(20s);
    expect_finals(view);
    world->heal();
    feed_for(15s);
  }
}

TEST_F(Faults, ANodeThatWasCutOffWithItsSubscribersDoesNotScanAWindowAgain) {
  form(6);
  const TestView& view = create({.window = {5min, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(300s);
  for (const Node& node : nodes) {
    SCOPED_TRACE(node.machine->address());
    const std::unique_ptr<Subscription> subscription = node.windows->subscribe(all_views());
    world->run(subscription->next());
    const int64_t before = metric("window_records_scanned_total");
    world->isolate(node.machine->address());
    feed_for(12s);
    world->heal();
    feed_for(20s);
    expect_finals(view);
    // A window has 6,000 records, and 640 are new.
    EXPECT_LT(metric("window_records_scanned_total") - before, 3000);
  }
}

TEST_F(Faults, EachSetThatFallsBehindReadsARecordAboutOnce) {
  form(4);
  for (const std::vector<std::string>& keys : std::vector<std::vector<std::string>>{
           {}, {"meter"}, {"district"}, {"tariff"}, {"district", "tariff"}, {"meter", "tariff"}}) {
    create({.window = {1min, 10s}, .keys = keys});
    create({.window = {15s, 15s}, .keys = keys});
  }
  SubscribeRequest request = all_views();
  request.from = kStart - 2h;
  subscribe(0, request);
  Timestamp time = kStart - 1h;
  const auto write_for = [&](Duration span) {
    std::vector<Record> some;
    for (const Timestamp end = time + span; time < end; time += 500ms)
      some.push_back(random_record(world->random(), time));
    write(some, time);
  };
  for (int i = 0; i < 10; ++i, world->run_for(1s)) write_for(10s);

  // Workers are slow, and event time runs away from them.
  const int64_t scanned = metric("window_records_scanned_total");
  const int64_t recomputations = metric("window_recomputations_total");
  const int64_t shard_leaders = metric("window_tenures_total");
  const size_t saved = records.size();
  const Duration usual = std::exchange(world->conditions.job_delay_max, 600ms);
  for (int i = 0; i < 25; ++i) write_for(2min);
  world->conditions.job_delay_max = usual;
  world->run_for(20s);

  for (const TestView& view : views) expect_finals(view);
  // There are twelve sets.
  EXPECT_LT(metric("window_records_scanned_total") - scanned, 13 * (records.size() - saved));
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);
  EXPECT_EQ(metric("window_tenures_total"), shard_leaders);
}

TEST_F(Faults, AWatermarkThatWasHeldUpSealsOpenPanesWithoutScanningThemAgain) {
  form(3);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(20s);
  for (int i = 0; i < 200; ++i, world->run_for(1s)) {
    const Record record = random_record(world->random(), world->wall_time());
    write({&record, 1}, std::nullopt);
  }
  const int64_t before = metric("window_records_scanned_total");
  write({}, world->wall_time());
  world->run_for(2s);
  expect_finals(view);
  EXPECT_GT(told[view.def->id].final_through, kStart + 200s);
  EXPECT_LT(metric("window_records_scanned_total") - before, 30);
}

TEST_F(Faults, ALargeClusterCombinesPanesOnTheWay) {
  form(140);
  const TestView& view = create({.window = {20s, 10s}, .keys = {"district"}});
  SubscribeRequest request = all_views();
  request.emit = Emit::kFinal;
  subscribe(0, request);
  feed_for(30s, 400);
  expect_finals(view);
  // Only the leaders of twenty meters have cells, about 850 in all. Gatherers must combine a good part of
  // them.
  EXPECT_LT(metric("window_cells_merged_total"), 720);
  EXPECT_LT(metric("window_cells_merged_total"), metric("window_cells_gathered_total") * 2 / 3);
  nodes[7].machine->kill();
  feed_for(20s, 400);
  expect_finals(view);
}

// Every triple of replicas loses one, silently, so that each dead node must be found out by a timeout.
// New links are slow to open.
TEST_F(Faults, FinalsAreOnTimeWhenAThirdOfALargeClusterIsCutOff) {
  costs = {.opening = 300ms};
  form(45);
  const TestView& view = create({.window = {20s, 10s}, .keys = {"district"}});
  world->run_for(10s);
  subscribe(1, all_views());
  feed_for(30s, 200);
  Duration worst{};
  for (const Duration before_due : {3s, 0s}) {
    const Timestamp end = floor_to(world->wall_time() - 4s, 10s) + 10s;
    const Duration cut_in = end + 8s - before_due - world->wall_time();
    world->schedule(cut_in, [&] {
      for (size_t node = 0; node < nodes.size(); node += 3) world->isolate(nodes[node].machine->address());
    });
    while (world->wall_time() < end + 8s) feed_for(1us, 200);
    write({}, end);
    ASSERT_TRUE(world->run_until([&] { return told[view.def->id].final_through >= end; }, 20s));
    worst = std::max(worst, world->wall_time() - end - 8s);
    world->heal();
    feed_for(40s, 200);
  }
  EXPECT_LT(worst, 5s);
  expect_finals(view);
}

TEST_F(Faults, ALeaderThatKeepsPartitionsWhichItGainedReadsThemOnce) {
  view_tuning.busy_slice_records = 1;  // As on a busy table, revisions read no tail.
  form(4);
  const TestView& view = create({.window = {30s, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(30s);
  nodes[3].machine->kill();
  feed_for(20s);
  const int64_t before = metric("window_records_scanned_total");
  const size_t saved = records.size();
  feed_for(100s);
  expect_finals(view);
  EXPECT_LE(metric("window_records_scanned_total") - before, records.size() - saved + 40);
}

class RandomFaults : public ClusterTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(RandomFaults, EveryFinalComesOnceInOrderAndRight) {
  form(4, GetParam());
  sim::Random& random = world->random();
  for (int i = 0; i < 12; ++i) create(random_view(random));
  SubscribeRequest request = all_views();
  request.from = kStart - 1h;
  size_t home = 0;
  subscribe(home, request);

  for (int round = 0; round < 10; ++round) {
    const size_t victim = random.below(nodes.size());
    sim::Machine& machine = *nodes[victim].machine;
    const uint64_t fault = random.below(3);
    if (fault == 0) machine.kill();
    if (fault == 1) machine.pause();
    if (fault == 2) world->isolate(machine.address());
    if (fault == 0 && victim == home) {
      request.after.clear();
      for (auto& [id, subscriber] : told) {
        if (!subscriber.cursor.empty()) request.after.push_back(subscriber.cursor);
      }
      subscribe(home = (home + 1) % nodes.size(), request);
    }
    feed_for(Duration(random.below(15'000'000)));
    if (victim != home) {
      for (const TestView& view : views) expect_finals(view);
    }
    if (fault == 0) start(victim);
    if (fault == 1) machine.resume();
    world->heal();
    feed_for(3s + Duration(random.below(8'000'000)));
  }
  for (const TestView& view : views) expect_finals(view);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace millrace::window
