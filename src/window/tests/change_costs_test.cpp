// A change costs what it touches, or is paid for before it is acknowledged.
#include "feed/edit.h"
#include "window/merging/protocol.h"
#include "window/sharing/sharing.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr size_t kSmallNodeBytes = size_t{32} << 20;  // Its change logs keep 1 MiB.

// A busy table with five minutes of records, whose watermark is 30 s behind them.
class ChangeCosts : public ClusterTest {
 protected:
  void SetUp() override { view_tuning.busy_slice_records /= 1000; }

  void TearDown() override {
    tasks.reset();
    ClusterTest::TearDown();
  }

  void load_history() {
    world->run_for(5s);
    write({}, fed_through - 30s);
    world->run_for(5s);
    SubscribeRequest request = all_views();
    request.emit = Emit::kFinal;
    subscribe(0, request);
    while (fed_through < world->wall_time()) feed_through(fed_through + 10s), world->run_for(500ms);
    feed_live(30s);
    slowest_final.clear();
  }

  void feed_through(Timestamp end) {
    std::vector<Record> some;
    for (; fed_through < end; fed_through += 8ms)
      some.emplace_back(random_record(world->random(), fed_through)).meter = ++meters % 2000;
    write(some, fed_through - 30s);
    passed.emplace(fed_through - 30s, world->wall_time());
  }

  void feed_live(Duration duration) {
    for (const Timestamp end = fed_through + duration; fed_through < end; world->run_for(500ms)) {
      feed_through(world->wall_time());
      for (const TestView& view : views) {
        const Timestamp due =
            Windows(view.model.window).first_ending_after(told[view.def->id].final_through).end;
        const auto since = passed.lower_bound(due);
        Duration& slowest = slowest_final[&view];
        if (since != passed.end()) slowest = std::max(slowest, world->wall_time() - since->second);
      }
    }
  }

  int64_t scanned() { return metric("window_records_scanned_total"); }

  // The windows that have closed since the change are right.
  void expect_finals_after(Timestamp time) {
    for (const TestView& view : views) {
      std::erase_if(told[view.def->id].windows, [time](const auto& window) { return window.first <= time; });
      expect_finals(view, time);
    }
  }

  Timestamp fed_through = sim::World::kStart - 5min;
  int64_t meters = 0;
  std::map<Timestamp, Timestamp> passed;  // When the watermark came to each time.
  std::map<const TestView*, Duration> slowest_final;
  std::optional<TaskScope> tasks{std::in_place};
};

// The batch is many times what the change logs keep.
class LateBatch : public ChangeCosts {
 protected:
  static constexpr int64_t kRecords = 400'000;

  void SetUp() override {
    ChangeCosts::SetUp();
    costs = {.cores = 2, .counted = {{"window_changes_scanned_total", 20us}}};
    form(3, 1, {.allowed_lateness = std::nullopt}, kSmallNodeBytes);
    create({.window = {4min, 10s}, .keys = {"district"}, .restate_within = 0s});
    create({.window = {3min, 10s}, .keys = {"tariff"}, .restate_within = 0s});
    load_history();
  }

  Task<> send() {
    const Timestamp began = world->wall_time();
    for (int64_t sent = 0; sent < kRecords;) {
      std::vector<Record> some(5000);
      for (Record& record : some) {
        record = random_record(world->random(), began - world->random().between(40s, 2min));
        record.meter = 2000 + sent++;
      }
      feed::Request request = client->begin(table, "");
      EXPECT_THAT(co_await request.write(batch_of(some), 50s),
                  testing::Each(testing::AnyOf(feed::Outcome::kSaved, feed::Outcome::kDuplicate)));
      co_await request.finish({feed::Progress::Kind::kUnchanged});
      records.insert(records.end(), some.begin(), some.end());
    }
    taken = world->wall_time() - began;
  }

  // Returns the watermark by then.
  Timestamp send_beside_the_feed() {
    tasks->spawn(send());
    for (int seconds = 0; !taken && seconds < 120; ++seconds) feed_live(1s);
    EXPECT_TRUE(taken);
    const Timestamp time = watermark();
    feed_live(25s);
    return time;
  }

  std::optional<Duration> taken;
};

TEST_F(LateBatch, IsTakenInByDeltasAndDelaysNoFinal) {
  const auto before = std::pair(scanned(), meters);
  expect_finals_after(send_beside_the_feed());
  EXPECT_EQ(metric("window_stale_rereads_total"), 0);
  EXPECT_LT(scanned() - before.first, (meters - before.second) * 3 / 2);
  EXPECT_LT(metric("window_changes_scanned_total"), kRecords * 2);
  EXPECT_LT(taken, 15s);
  for (const TestView& view : views) EXPECT_LT(slowest_final[&view], 2s);
}

// The control.
TEST_F(LateBatch, OverflowsTheChangeLogsIfNobodyCallsTheMergers) {
  for (const Node& node : nodes) node.partitions->change_log_pool().call_mergers = nullptr;
  const int64_t before = scanned();
  expect_finals_after(send_beside_the_feed());
  EXPECT_GT(metric("window_stale_rereads_total"), 0);
  EXPECT_GT(scanned() - before, kRecords);
}

TEST_F(LateBatch, WaitsForNoSuspendedSet) {
  const auto count = static_cast<uint32_t>(router->table(table->id)->shards.size());
  const std::set sets{unshared(compile(views[0].def, *table))->id};
  const auto suspend = [&](uint32_t shard) -> Task<> {
    for (;; co_await sleep(router->runtime(), 1s)) {
      std::ignore = co_await partition::ask_role(
          *router, table->id, partition::shard_group(shard), 1s, 2s,
          [&] { return ShedLoad{{table->id, Shard{shard, count}}, false, sets}; });
    }
  };
  for (uint32_t shard = 0; shard < count; ++shard) tasks->spawn(suspend(shard));
  feed_live(3s);
  send_beside_the_feed();
  EXPECT_LT(taken, 10s);
  EXPECT_GT(slowest_final[&views[0]], 10s);
  EXPECT_LT(slowest_final[&views[1]], 2s);
  tasks.emplace();
  feed_live(30s);
  expect_finals_after(watermark() - 20s);
}

TEST_F(LateBatch, OutlastsAMerger) {
  const size_t victim = std::max<size_t>(merger_of(views[0].def), 1);
  world->schedule(1s, [&] { nodes[victim].machine->kill(); });
  expect_finals_after(send_beside_the_feed());
  EXPECT_LT(taken, 20s);
}

// A meter has had the greatest load of its groups in every pane. Each set has a shard of its own.
class FaultyMeter : public ChangeCosts {
 protected:
  // Returns how many stored records are scanned beyond the usual, in parts of all.
  double delete_its_readings(Duration window) {
    form(16, 1, {.allowed_lateness = std::nullopt});
    for (const char* key : {"district", "tariff", "meter"}) {
      create({.window = {window, 10s}, .keys = {key}, .restate_within = 0s});
      create({.window = {window, 10s},
              .keys = {key, key[0] == 'd' ? "tariff" : "district"},
              .restate_within = 0s});
    }
    load_history();
    std::vector<Record> peaks;
    for (Timestamp time = sim::World::kStart - 5min + 1ms; time < watermark() - 10s; time += 5s)
      peaks.push_back({1, time, 1, "day", 1'000'000});
    write(peaks, {});
    records.resize(records.size() - peaks.size());
    feed_live(20s);

    const auto before = std::pair(scanned(), meters);
    world->run(feed::edit(*router, table, {batch_of(peaks)}, router->runtime().now() + 50s));
    const Timestamp deleted_at = watermark();
    feed_live(30s);
    const int64_t more = scanned() - before.first - (meters - before.second);
    expect_finals_after(deleted_at);
    EXPECT_GT(metric("window_cells_read_again_total"), 0);
    EXPECT_EQ(metric("window_stale_rereads_total"), 0);
    return static_cast<double>(more) / static_cast<double>(before.second);
  }
};

TEST_F(FaultyMeter, CostsOneScanForAllSetsAndShards) { EXPECT_LT(delete_its_readings(10min), 1.1); }

TEST_F(FaultyMeter, CostsShortWindowsNoSearchOfTheirHistory) { EXPECT_LT(delete_its_readings(1min), 0.25); }

// Late records of any age trickle in, so a leader that lacked a few would have whole windows read again.
TEST_F(ChangeCosts, AnEmptiedNodeThatLeadsAgainHasNothingReadAgain) {
  form(3, 1, {.allowed_lateness = std::nullopt});
  create({.window = {4min, 10s}, .keys = {"district"}, .restate_within = 0s});
  load_history();
  int64_t meter = 2000;
  // So that the Raft log loses its first segment, and the node needs a snapshot.
  for (int request = 0; request < 40; ++request, feed_live(500ms)) {
    std::vector<Record> some(20);
    for (Record& record : some) {
      record = {meter++, fed_through, 1, std::string(60'000, 'a'), 1};
      for (char& letter : *record.tariff) letter = static_cast<char>('0' + world->random().below(64));
    }
    write(some, {});
  }
  feed_live(1min);
  const auto trickle_for = [&](Duration duration) {
    for (; duration > 0s; duration -= 500ms, feed_live(500ms)) {
      std::vector<Record> some(30);
      for (Record& record : some)
        record = {meter++, fed_through - world->random().between(1min, 3min), 1, "day", 1};
      write(some, {});
    }
  };
  for (const size_t node : {1, 2, 1}) {
    nodes[node].machine->kill();
    trickle_for(21s);
    nodes[node].machine->wipe_disk();
    start(node);
    trickle_for(40s);
    EXPECT_GT(std::ranges::count(nodes[node].partitions->status(), "leader", &partition::ReplicaStatus::role),
              0);
  }
  EXPECT_GT(metric("raft_snapshots_installed_total"), 0);
  EXPECT_EQ(metric("window_stale_rereads_total"), 0);
}

// After an outage it sends three times as fast as time passes, behind the slices that have been read.
TEST_F(ChangeCosts, AFeedThatCatchesUpHasEachRecordScannedAtMostThreeTimes) {
  form(3, 1, {.lateness = 30s}, kSmallNodeBytes);
  create({.window = {1min, 10s}, .keys = {"district"}});
  load_history();
  Timestamp sent_through = fed_through;
  int64_t sent = 0;
  const auto send_through = [&](Timestamp end) {
    std::vector<Record> some;
    for (; sent_through < end; sent_through += 250us)
      some.emplace_back(random_record(world->random(), sent_through)).meter = 2000 + sent++ % 3;
    feed::Request request = client->begin(table, "south");
    EXPECT_THAT(world->run(request.write(batch_of(some), 50s)), testing::Each(feed::Outcome::kSaved));
    world->run(request.finish({feed::Progress::Kind::kStated, sent_through - 30s}));
    records.insert(records.end(), some.begin(), some.end());
  };
  const auto all_scanned = [this] { return scanned() + metric("window_changes_scanned_total"); };
  const auto before = std::pair(all_scanned(), records.size());
  send_through(sent_through + 1s);
  feed_live(50s);
  for (; sent_through < fed_through; feed_live(2s)) send_through(sent_through + 6s);
  feed_live(15s);
  EXPECT_LT(all_scanned() - before.first, 3 * (records.size() - before.second));
  expect_finals(views[0]);
}

}  // namespace
}  // namespace millrace::window
