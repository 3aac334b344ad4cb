// However late a final is on its way to a subscriber, it comes from the mergers and not from the table.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

class LateDelivery : public ClusterTest {
 protected:
  static constexpr Duration kSlide = 5s;

  // Every meter reports once in each slide.
  void feed_meters(Duration duration, int64_t meters) {
    for (const Timestamp end = fed_through + duration; fed_through < end; fed_through += kSlide) {
      world->run_for(std::max<Duration>(fed_through + kSlide - world->wall_time(), 0us));
      std::vector<Record> some;
      some.reserve(meters);
      for (int64_t meter = 0; meter < meters; ++meter) {
        some.push_back({meter,
                        fed_through + meter * 200us,
                        0,
                        {},
                        static_cast<int64_t>(world->random().below(uint64_t{1} << 40))});
      }
      write(some, fed_through + kSlide);
    }
  }

  std::vector<ShardStatus> shards() { return world->run(nodes[0].windows->shards()); }
  int64_t metric_of(const Address& node, std::string_view name) {
    return world->machine(node).runtime().metrics()[name];
  }

  Timestamp fed_through = sim::World::kStart;
};

// Whether the node that has the most finals waiting fails meanwhile.
class LaggingShard : public LateDelivery, public testing::WithParamInterface<bool> {};

TEST_P(LaggingShard, CostsNoScan) {
  costs = {.cores = 2, .counted = {{"stolen_seconds", 1s}}};
  partition_count = 1;         // So that a merger can be slow while no leader is.
  view_tuning.few_shards = 8;  // So that the views are on all.
  form(9, 1, {}, size_t{24} << 20);
  for (int n = 0; n < 4; ++n) create({.window = {10s, kSlide}, .keys = {"meter"}});
  or_throw(world->run(catalog->change(catalog::AddShards{table->id, 8})));
  write({}, fed_through);
  world->run_for(3s);
  std::vector<Address> mergers;
  for (const ShardStatus& shard : shards()) {
    if (!table->is_held_by(shard.merger, 0)) mergers.push_back(shard.merger);
  }
  ASSERT_GE(mergers.size(), 2);
  const auto home = std::ranges::find_if(nodes, [&](const Node& node) {
    return std::ranges::count(shards(), node.machine->address(), &ShardStatus::merger) == 0;
  });
  SubscribeRequest request = all_views();
  request.emit = Emit::kFinal;
  subscribe(home - nodes.begin(), request);
  feed_meters(15s, 100);

  world->machine(mergers[0]).runtime().metrics()["stolen_seconds"] += 100;
  feed_meters(80s, 20'000);
  EXPECT_LT(told[views[0].def->id].final_through, fed_through - 1min);
  if (GetParam()) world->machine(mergers[1]).kill();
  feed_meters(35s, 100);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
  EXPECT_EQ(metric("window_history_reads_total"), 0);
  for (const TestView& view : {views.front(), views.back()}) expect_finals(view);
}

INSTANTIATE_TEST_SUITE_P(AndAnotherMergerDies, LaggingShard, testing::Bool());

// Records of a busy table keep moving between districts, before and behind the watermark.
class LaggingShardAmidMoves : public LateDelivery {
 protected:
  static constexpr int kMeters = 200;
  static constexpr Duration kLateness = 20s;

  void SetUp() override {
    costs = {.cores = 2, .counted = {{"stolen_seconds", 1s}}};
    partition_count = 1;  // So that a merger can be slow while no leader is.
    view_tuning.busy_slice_records = kMeters;
    view_tuning.snapshots_kept_for = 100ms;  // So that only what is pinned lasts.
    form(6, 1, {.allowed_lateness = std::nullopt});
    create({.window = {30s, kSlide}, .keys = {"district"}});
    or_throw(world->run(catalog->change(catalog::AddShards{table->id, 4})));
    write({}, fed_through - kLateness);
    world->run_for(3s);
    for (const ShardStatus& shard : shards()) {
      if (!table->is_held_by(shard.merger, 0)) slow = shard.merger;
    }
    ASSERT_FALSE(slow.empty());
    const bool is_first = nodes[0].machine->address() == slow;
    subscribe(is_first ? 1 : 0, {.views = {views[0].def}, .emit = Emit::kFinal});
    feed_and_move(40s);
  }

  void feed_and_move(Duration duration) {
    for (const Timestamp end = fed_through + duration; fed_through < end; fed_through += 1s) {
      world->run_for(std::max<Duration>(fed_through + 1s - world->wall_time(), 0us));
      std::vector<Record> some;
      some.reserve(kMeters);
      for (int32_t meter = 0; meter < kMeters; ++meter)
        some.push_back({meter, fed_through + meter * 1ms, meter % 16});
      write(some, fed_through + 1s - kLateness);
      for (int moves = 0; moves < 4; ++moves) {
        const size_t place =
            records.size() - 1 - world->random().below(std::min<size_t>(records.size(), 30 * kMeters));
        Record moved = records[place];
        moved.district = (moved.district + 1) % 16;
        edit(place, moved);
      }
    }
  }

  Address slow;
};

TEST_F(LaggingShardAmidMoves, TakesTheSlicesAndCutsOfTheOthers) {
  const int64_t scanned = metric("window_records_scanned_total");
  const size_t saved = records.size();
  world->machine(slow).runtime().metrics()["stolen_seconds"] += 48;
  feed_and_move(45s);
  EXPECT_LT(told[views[0].def->id].final_through, watermark() - 40s);
  feed_and_move(30s);
  EXPECT_GE(told[views[0].def->id].final_through, watermark() - 2 * kSlide);
  EXPECT_LT(metric("window_records_scanned_total") - scanned, (records.size() - saved) * 11 / 10);
  EXPECT_EQ(metric("window_finals_disputed_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
  world->run_for(40s);
  expect_finals(views[0]);
}

// The next leader has none of those cuts.
TEST_F(LaggingShardAmidMoves, AgreesAtALaterCutOnceTheLeaderHasChanged) {
  world->machine(slow).runtime().metrics()["stolen_seconds"] += 20;
  feed_and_move(12s);
  sim::Machine& leader = world->machine(router->leader(*table, 0));
  leader.pause();
  world->schedule(4s, [&leader] { leader.resume(); });
  feed_and_move(25s);
  EXPECT_GE(told[views[0].def->id].final_through, watermark() - 2 * kSlide);
  EXPECT_GT(metric("window_finals_disputed_total"), 0);
  EXPECT_EQ(metric("window_shard_disagreements_total"), 0);
  EXPECT_EQ(metric("window_disputes_recomputed_total"), 0);
  world->run_for(40s);
  expect_finals(views[0]);
}

// Its own node has no room for the finals that it is behind by.
TEST_F(LateDelivery, ASubscriberThatReadsSlowlyCostsNoScan) {
  form(4, 1, {}, size_t{24} << 20);
  for (int n = 0; n < 2; ++n) create({.window = {10s, kSlide}, .keys = {"meter"}});
  write({}, fed_through);
  SubscribeRequest request = all_views();
  request.emit = Emit::kFinal;
  request.is_reading = [] { return true; };
  subscribe(0, request);
  feed_meters(15s, 4000);
  is_reading = false;
  feed_meters(200s, 4000);
  is_reading = true;
  world->run_for(10s);
  EXPECT_GT(metric("window_history_reads_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
  expect_finals(views.front());
}

TEST_F(LateDelivery, ASubscriberThatResumesWaitsForAMissingPartitionWithTheMergers) {
  view_tuning.few_shards = 1;
  form(12);
  const TestView& view = create({.window = {10s, kSlide}, .keys = {"meter"}});
  write({}, fed_through);
  feed_meters(20s, 100);
  const Timestamp had = fed_through;
  const size_t merger = merger_of(view.def);
  const auto has_no_role = [&](const partition::Replicas& replicas) {
    return std::ranges::none_of(replicas, [&](const Address& node) {
      return node == table->clock.front() || node == table->shards[0].replicas.front() ||
             node == nodes[merger].machine->address();
    });
  };
  const partition::Replicas lost = *std::ranges::find_if(table->partitions, has_no_role);
  const auto home = std::ranges::find_if(nodes, [&](const Node& node) {
    return &node != &nodes[merger] && std::ranges::count(lost, node.machine->address()) == 0;
  });
  // The merger's followers have no time to copy these windows' panes.
  world->run_for(15s);
  write(std::array{Record{1, had + 1s}, Record{2, had + 6s}}, had + 15s);
  world->run_for(100ms);
  nodes[merger].machine->kill();
  for (const Address& node : lost) world->isolate(node);
  world->run_for(10s);

  const std::unique_ptr<Subscription> other = home->windows->subscribe({.views = {view.def}});
  world->run_for(10s);
  subscribe(home - nodes.begin(), {.views = {view.def}, .emit = Emit::kFinal, .from = had});
  world->run_for(10s);
  world->heal();
  world->run_for(10s);
  expect_finals(view, had);
  EXPECT_GT(metric("window_history_reads_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

TEST_F(LateDelivery, LargeResultsCrossTheNetworkOnceAndACombinersLossCostsUnderTwoSeconds) {
  form(36, 1, {}, size_t{32} << 20);
  const TestView& small = create({.window = {10s, kSlide}, .keys = {"district"}});
  write({}, fed_through);
  size_t home = nodes.size();
  Address combiner;
  const auto choose_home = [&] {
    const partition::Branches& branches = router->branches(*table);
    const size_t branch = branches.of_node(nodes[--home].machine->address());
    combiner = table->partitions[branches.agent(branch, partition::kCombinerSeed)].front();
  };
  for (choose_home(); combiner == nodes[home].machine->address();) choose_home();
  const TestView& large = create({.window = {10s, kSlide}, .keys = {"meter"}});
  subscribe(home, {.views = {small.def, large.def}, .emit = Emit::kFinal});
  feed_meters(25s, 3000);

  constexpr std::string_view kReceived = "window_result_bytes_received_total";
  const int64_t passed_on = metric_of(combiner, kReceived);
  const int64_t delivered = metric_of(nodes[home].machine->address(), kReceived);
  feed_meters(10s, 3000);
  world->run_for(kSlide);
  EXPECT_LT(10 * (metric_of(combiner, kReceived) - passed_on),
            metric_of(nodes[home].machine->address(), kReceived) - delivered);

  // Only this link, since the combiner is a leader too.
  world->cut(combiner, nodes[home].machine->address());
  write(std::array{Record{0, fed_through}}, fed_through + kSlide);
  EXPECT_TRUE(world->run_until([&] { return told[small.def->id].final_through > fed_through; }, 2s));
  EXPECT_EQ(metric("window_history_reads_total"), 0);
  for (const TestView& view : views) expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
