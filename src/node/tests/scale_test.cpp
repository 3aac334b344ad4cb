// Large clusters. Set MILLRACE_NODES and MILLRACE_FEEDS for larger ones than the tests have time for.
#include "feed/delivery.h"
#include "node/tests/simulated_cluster.h"
#include "partition/clock/client.h"
#include "partition/replica/aside.h"

namespace millrace::node {
namespace {

size_t setting(const char* name, size_t by_default) {
  const char* asked = std::getenv(name);
  return asked != nullptr ? std::stoul(asked) : by_default;
}

// Messages sent a second.
struct Rates {
  double median;
  double busiest;
};

Rates rates_of(std::span<sim::Machine* const> machines, Duration period) {
  std::vector<double> rates;
  for (sim::Machine* machine : machines) {
    const int64_t sent = machine->runtime().metrics()["network_sent_messages_total"].exchange(0);
    rates.push_back(static_cast<double>(sent) / (period / 1.0s));
  }
  std::ranges::sort(rates);
  return {rates[rates.size() / 2], rates.back()};
}

// A machine that sends a request every 100 ms. One row of each is late, and has the feed's number as its id.
class Feed {
 public:
  Feed(Runtime& runtime, partition::TablePtr table, int64_t number, size_t rows)
      : rpc_(runtime), table_(std::move(table)), number_(number), rows_(rows) {
    tasks_.spawn(run());
  }

  bool is_idle() const { return tasks_.size() == 0; }

  bool sends = true;
  feed::Tally tally;
  int64_t requests = 0;
  Duration slowest{};

 private:
  Task<> run() {
    co_await sleep(rpc_.runtime(), Duration(rpc_.runtime().random() % Duration(100ms).count()));
    for (; sends; co_await sleep(rpc_.runtime(), 100ms)) tasks_.spawn(send(++requests));
  }

  Task<> send(int64_t request_number) {
    Runtime& runtime = rpc_.runtime();
    BatchBuilder rows(types_of(table_->schema));
    for (size_t row = 0; row < rows_; ++row) {
      rows[0].add<int64_t>(row == 0 ? number_ : (number_ << 48) + (request_number << 24) + row);
      rows[1].add(micros(row == 0 ? runtime.wall_time() - 1h : runtime.wall_time()));
    }
    const Instant began = runtime.now();
    feed::Request request = client_.begin(table_, std::to_string(number_));
    tally.add(co_await request.write(rows.view(), 30s));
    slowest = std::max(slowest, runtime.now() - began);
    co_await request.finish();
  }

  Rpc rpc_;
  partition::TablePtr table_;
  partition::Router router_{rpc_, [this](partition::TableId /*id*/) { return table_; }};
  feed::Client client_{router_};
  int64_t number_;
  size_t rows_;
  TaskScope tasks_;
};

// A partition for each node, and feeds that have about two rows for each in a request.
class LoadedCluster : public SimulatedCluster {
 public:
  explicit LoadedCluster(size_t size) : SimulatedCluster(size, 1, {}), rows(2 * size) {
    or_throw(found());
    catalog::CreateTable create = SimulatedCluster::table("t", size);
    create.table.options.lateness = 10s;
    or_throw(change(0, create));
    EXPECT_TRUE(settle());
    table = catalog::find((*this)[0].catalog.state()->tables, "t");
    for (size_t node = 0; node < size; ++node) nodes.push_back(&machine(node));
    world.run(partition::seal((*this)[0].router, table->id, world.wall_time() - 1min));
  }

  void start_feeds(size_t count) {
    for (size_t number = 0; number < count; ++number) {
      sim::Machine& sender = *senders.emplace_back(&world.add_client());
      feeds.push_back(&sender.emplace<Feed>(sender.runtime(), table, number, rows));
    }
    world.run_for(2s);
  }

  void stop_feeds() {
    for (Feed* feed : feeds) feed->sends = false;
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(feeds, &Feed::is_idle); }));
  }

  // Of the nodes, and of the feeds if there are any.
  std::pair<Rates, Rates> measure(Duration period) {
    const auto take = [&] {
      return std::pair(rates_of(nodes, period), senders.empty() ? Rates{} : rates_of(senders, period));
    };
    take();
    world.run_for(period);
    return take();
  }

  Duration slowest_write() const { return std::ranges::max(feeds, {}, &Feed::slowest)->slowest; }

  // The furthest that the watermark of a running node is behind where the feeds would have it.
  Duration worst_lag() {
    Timestamp oldest = kEndOfTime;
    for (size_t node = 0; node < size(); ++node) {
      if (nodes[node]->running())
        oldest = std::min(oldest, (*this)[node].partitions.clock(table->id)->reading().marks.seal());
    }
    return world.wall_time() - table->options.lateness - oldest;
  }

  std::vector<partition::Snapshot> views() {
    std::vector<partition::Snapshot> all;
    for (size_t node = 0; node < size(); ++node) {
      if (!nodes[node]->running()) continue;
      std::vector<partition::PartitionId> held = table->partition_ids();
      std::erase_if(held, [&](partition::PartitionId id) { return !table->is_held_by(address(node), id); });
      partition::Views some = world.run((*this)[node].partitions.read(table->id, held, {.confirmed = true}));
      std::ranges::move(some.served, std::back_inserter(all));
    }
    return all;
  }

  size_t rows;
  partition::TablePtr table;
  std::vector<sim::Machine*> nodes;
  std::vector<sim::Machine*> senders;
  std::vector<Feed*> feeds;
};

TEST(ScaleTest, NoProcessSendsToEveryNodeOfALargeCluster) {
  const size_t large = setting("MILLRACE_NODES", 150);
  std::vector<Rates> idle;
  std::vector<std::pair<Rates, Rates>> loaded;
  for (const size_t size : {size_t{9}, large}) {
    LoadedCluster cluster(size);
    idle.push_back(cluster.measure(5s).first);
    cluster.start_feeds(setting("MILLRACE_FEEDS", 4));
    const auto [nodes, feeds] = loaded.emplace_back(cluster.measure(2s));
    fmt::print(
        "{} nodes, median and most messages a second: idle {:.0f} and {:.0f}; loaded {:.0f} and {:.0f}; a "
        "feed "
        "{:.0f}\n",
        size, idle.back().median, idle.back().busiest, nodes.median, nodes.busiest, feeds.median);
  }
  EXPECT_LT(idle[1].median, 1.5 * idle[0].median);
  EXPECT_LT(loaded[1].first.median, 1.5 * loaded[0].first.median);
  // To reach every node, the clock would send 4 messages a second for each, and a feed 10. The catalog's
  // leader sends about 250 at any size.
  EXPECT_LT(idle[1].busiest, 400);
  EXPECT_LT(loaded[1].second.busiest, 2 * large);
}

// The smaller has relays and no other agents, like a default table on 80 nodes.
class AmongDozensOfLeaders : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(ScaleTest, AmongDozensOfLeaders, testing::Values(27, 36));

TEST_P(AmongDozensOfLeaders, FeedsShareOneMessageAndOneBeatOfEachLeader) {
  LoadedCluster cluster(GetParam());
  cluster.rows = 200;
  cluster.start_feeds(40);
  for (Feed* feed : cluster.feeds) feed->slowest = {};
  // It would answer 400 requests. A beat takes one answer, and two envelopes to each of two peers.
  EXPECT_LT(cluster.measure(1s).first.median, 200);
  EXPECT_LT(cluster.slowest_write(), 50ms);
}

// The senders must notice, and then its stand-in, for which it is a leader.
TEST_P(AmongDozensOfLeaders, TheLossOfARelayIsNoticedOnlyOnce) {
  LoadedCluster cluster(GetParam());
  cluster.rows = 400;
  cluster.start_feeds(4);
  const partition::Branches branches(*cluster.table);
  const partition::PartitionId relay = branches.agent(0, branches.relay_seed(0));
  cluster.world.machine(cluster.table->partitions[relay].front()).lose_power();
  cluster.world.run_for(3s);
  cluster.stop_feeds();
  EXPECT_LT(cluster.slowest_write(), 2s);
}

TEST(ScaleTest, FollowersHearOfEachWholeSecondAtOnceButNotOfEveryMoveWithinIt) {
  SimulatedCluster cluster(6, 1, {});
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, SimulatedCluster::table("t", 160)));
  ASSERT_TRUE(cluster.settle());
  const partition::TableId table = catalog::find(cluster[0].catalog.state()->tables, "t")->id;
  const std::shared_ptr<partition::ClockFollower> follower = cluster[5].partitions.clock(table);
  const Timestamp start = floor_to(cluster.world.wall_time() - 1min, 1s);
  std::set<Timestamp> heard;
  for (Timestamp time = start; time <= start + 4s; time += 20ms) {
    const Duration began = cluster.world.elapsed();
    TaskScope sealing;
    const auto seal = [&] -> Task<> {
      co_await partition::command_clock(cluster[0].router, table, partition::ClockCommand::Seal{time});
    };
    sealing.spawn(seal());
    ASSERT_TRUE(cluster.world.run_until([&] { return sealing.size() == 0; }));
    cluster.world.run_for(std::max<Duration>(began + 20ms - cluster.world.elapsed(), 10ms));
    heard.insert(follower->reading().marks.seal());
    EXPECT_GE(follower->reading().marks.seal(), floor_to(time, 1s));
    EXPECT_GE(follower->reading().marks.seal(), time - 200ms);
  }
  EXPECT_LT(heard.size(), 50);
}

TEST(ScaleTest, ASealThatIsAwaitedDoesNotWaitForTheBeat) {
  LoadedCluster cluster(3);
  cluster.rows = 500;
  cluster.start_feeds(40);
  partition::Router& router = cluster[0].router;
  std::vector<Duration> waits;
  for (int seal = 0; seal < 21; ++seal) {
    cluster.world.run_for(101ms + 3ms * seal);
    const Duration began = cluster.world.elapsed();
    // Ahead of where the feeds take the watermark.
    const Timestamp time = floor_to(cluster.world.wall_time(), 1s) - 6s + 1s * (seal / 5) + 1ms * seal;
    cluster.world.run(partition::seal(router, cluster.table->id, time));
    waits.push_back(cluster.world.elapsed() - began);
  }
  std::ranges::sort(waits);
  EXPECT_LT(waits[waits.size() / 2], 18ms);  // Two commits. Half a beat more would be 27 ms.
}

// Each set in turn, so that some have a branch's relay or head and share it with a set that is sound.
TEST(ScaleTest, AmongDozensOfNodesTheLossOfASetStopsNoOtherWritesOrReadingsOfTheClock) {
  LoadedCluster cluster(36);
  const partition::TableDef& table = *cluster.table;
  BatchBuilder rows(types_of(table.schema));
  for (int64_t row = 0; row < 1000; ++row) {
    rows[0].add(row);
    rows[1].add(micros(cluster.world.wall_time()));
  }
  std::set<std::set<Address>> sets;
  for (const partition::Replicas& replicas : table.partitions) sets.emplace(replicas.begin(), replicas.end());
  for (const std::set<Address>& set : sets) {
    if (set.contains(cluster.address(0)) || set.contains(table.clock.front())) continue;
    for (const Address& node : set) cluster.world.machine(node).pause();
    const feed::Delivery delivery = cluster.world.run(
        feed::deliver(cluster[0].router, cluster.table, {.rows = rows.view(), .epoch = table.epoch},
                      cluster.machine(0).runtime().now() + 8s, feed::Route::kCheapest));
    // The set has a twelfth of them.
    EXPECT_LT(std::ranges::count(delivery.outcomes, partition::Outcome::kUnacknowledged), 130);
    for (size_t node = 0; node < cluster.size(); ++node) {
      if (set.contains(cluster.address(node))) continue;
      EXPECT_TRUE(cluster[node].partitions.clock(table.id)->in_touch()) << node;
    }
    for (const Address& node : set) cluster.world.machine(node).resume();
    cluster.world.run_for(3s);
  }
}

TEST(ScaleTest, AChangeToTheCatalogReachesAllThoughThoseThatPassItOnAreDown) {
  SimulatedCluster cluster(100);
  ASSERT_TRUE(cluster.found());
  cluster.world.run_for(5s);
  for (size_t node = 10; node < 100; node += 20) cluster.machine(node).lose_power();
  ASSERT_TRUE(cluster.change(0, cluster.table("t", 1)));
  cluster.world.run_for(1300ms);  // Nodes consult the leader only every 2 s.
  for (size_t node = 0; node < 100; ++node) {
    if (cluster.machine(node).running()) EXPECT_EQ(cluster[node].catalog.state()->tables.size(), 1) << node;
  }
}

TEST(ScaleTest, WritesAndTheWatermarkOutliveRelaysAndHeads) {
  LoadedCluster cluster(setting("MILLRACE_NODES", 150));
  cluster.start_feeds(setting("MILLRACE_FEEDS", 4));
  const partition::Branches branches(*cluster.table);
  const auto machine = [&](const Address& node) -> sim::Machine& { return cluster.world.machine(node); };

  // No two of them may share a partition, or it would lose its majority.
  std::set<Address> spared;
  const auto pick = [&](auto victim_in) {
    for (size_t branch = 0;; ++branch) {
      Address victim = victim_in(branch);
      if (spared.contains(victim)) continue;
      for (const partition::Replicas& replicas : cluster.table->partitions) {
        if (std::ranges::count(replicas, victim) > 0) spared.insert(replicas.begin(), replicas.end());
      }
      return victim;
    }
  };
  const auto agent = [&](uint64_t seed) {
    return
        [&, seed](size_t branch) { return cluster.table->partitions[branches.agent(branch, seed)].front(); };
  };
  const auto head = agent(partition::kHeadSeed);
  const auto relay = agent(branches.relay_seed(checksum("0")));  // The first feed's.
  const auto clock = [&](size_t /*branch*/) { return cluster.table->clock.front(); };
  const std::vector<std::vector<Address>> rounds = {{pick(clock)}, {pick(head), pick(relay)}};
  Duration worst_lag{};
  for (const std::vector<Address>& victims : rounds) {
    for (const Address& victim : victims) machine(victim).lose_power();
    for (int step = 0; step < 50; ++step) {
      cluster.world.run_for(100ms);
      worst_lag = std::max(worst_lag, cluster.worst_lag());
    }
  }
  EXPECT_LT(worst_lag, 4500ms);
  cluster.stop_feeds();

  size_t expected = 0;
  for (const Feed* feed : cluster.feeds) {
    using enum partition::Outcome;
    EXPECT_EQ(feed->tally[kSaved] + feed->tally[kDuplicate], feed->requests * (cluster.rows - 1));
    EXPECT_EQ(feed->tally[kLate], feed->requests);
    expected += feed->requests * (cluster.rows - 1);
  }
  fmt::print("The slowest write took {} ms, and the watermark lagged by {} ms\n",
             cluster.slowest_write() / 1ms, worst_lag / 1ms);

  size_t stored = 0;
  std::set<std::pair<int64_t, std::string>> set_aside;
  for (const partition::Snapshot& view : cluster.views()) {
    for (const auto& cursor : view.records.scan({})) {
      while (const auto batch = cursor->next()) stored += batch->rows;
    }
    for (partition::AsideReader reader(*cluster.table, view); const auto batch = reader.next();) {
      for (size_t row = 0; row < batch->rows; ++row)
        set_aside.emplace(batch->columns[0].as<int64_t>()[row], batch->columns[3].string(row));
    }
  }
  EXPECT_EQ(stored, expected);
  EXPECT_EQ(set_aside.size(), cluster.feeds.size());
  for (const auto& [id, feed] : set_aside) EXPECT_EQ(feed, std::to_string(id));
}

}  // namespace
}  // namespace millrace::node
