// Pane sets that live on some of their table's shards, and are widened as they grow.
#include "partition/clock/client.h"
#include "window/merging/protocol.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kStart = sim::World::kStart;

class Widths : public ClusterTest {
 protected:
  // With four shards, on which sets begin narrow.
  void form_narrow(partition::TableOptions options = {}) {
    view_tuning.few_shards = 1;
    form(8, 1, options);
  }

  std::vector<uint64_t> shards_memory() {
    std::vector<uint64_t> bytes;
    for (const ShardStatus& shard : world->run(nodes[0].windows->shards()))
      bytes.push_back(shard.memory_bytes);
    return bytes;
  }
  size_t shards_in_use() { return 4 - std::ranges::count(shards_memory(), 0); }

  // Every 500 ms, of meters below `meters`.
  void feed_meters(Duration duration, int64_t meters, int32_t districts = 3, Duration lag = 8s) {
    for (const Duration until = world->elapsed() + duration; world->elapsed() < until;
         world->run_for(500ms)) {
      std::vector<Record> some;
      for (int i = 0; i < 20; ++i) {
        Record& record = some.emplace_back(random_record(world->random(), world->wall_time() - 1ms * i));
        record.meter = static_cast<int64_t>(world->random().below(meters));
        record.district = static_cast<int32_t>(world->random().below(districts));
      }
      write(some, world->wall_time() - lag);
    }
  }

  // SELECT district, count(*), count(DISTINCT meter) ... HAVING count(DISTINCT meter) % 3 <> 0.
  ViewPtr create_distinct() {
    const expr::Expr meters = expr::column(ViewPlan::kFirstKey + 2, expr::kBigint);
    ViewPlan plan = ModelView{.window = kDistinctWindow, .keys = {"district"}}.plan();
    plan.states = {{}, {.kind = expr::State::Kind::kCount, .inputs = {col("meter")}, .distinct = true}};
    plan.having = expr::call("<>", {expr::call("%", {meters, expr::number("3")}), expr::number("0")});
    plan.outputs = {expr::column(ViewPlan::kFirstKey, expr::kInteger),
                    expr::column(ViewPlan::kFirstKey + 1, expr::kBigint), meters};
    return create(catalog::ViewDef{
        .name = "meters",
        .table = table->id,
        .columns = {{"district", expr::kInteger}, {"n", expr::kBigint}, {"meters", expr::kBigint}},
        .plan = to_bytes(plan)});
  }

  void expect_distinct(const ViewPtr& view) {
    const Windows windows(kDistinctWindow);
    const Timestamp closed = windows.last_ending_by(watermark()).end;
    std::map<std::pair<Timestamp, int32_t>, std::pair<int, std::set<int64_t>>> groups;
    for (const Record& record : records) {
      for (TimeRange window = windows.first_ending_after(record.time);
           window.begin <= record.time && window.end <= closed; window = windows.next(window)) {
        auto& [count, meters] = groups[{window.end, record.district}];
        ++count;
        meters.insert(record.meter);
      }
    }
    std::map<Timestamp, Lines> expected;
    for (const auto& [key, group] : groups) {
      if (group.second.size() % 3 != 0)
        expected[key.first].push_back(fmt::format("{}|{}|{}|", key.second, group.first, group.second.size()));
    }
    for (Lines& lines : std::views::values(expected)) std::ranges::sort(lines);
    world->run_until([&] { return told[view->id].closed() == expected; }, 40s);
    EXPECT_EQ(told[view->id].closed(), expected);
    const auto& [end, rows] = *expected.rbegin();
    EXPECT_EQ(lines_of(read(1, {.view = view, .ends = {end, end + 1us}}).at(0).rows), rows);
  }

  static inline const WindowSpec kDistinctWindow{2min, 10s};
};

TEST_F(Widths, ASmallSetLivesOnOneShard) {
  form_narrow();
  const TestView& view = create({.window = {1min, 5s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(20s);
  expect_finals(view);
  EXPECT_FALSE(told[view.def->id].open().empty());
  ASSERT_EQ(shards_in_use(), 1);
  for (const ShardStatus& shard : world->run(nodes[0].windows->shards())) {
    EXPECT_EQ(shard.merger == nodes[merger_of(view.def)].machine->address(), shard.memory_bytes > 0);
  }
  EXPECT_EQ(world->run(nodes[0].windows->status()).at(0).final_through, told[view.def->id].final_through);
}

TEST_F(Widths, ASetThatGrowsTakesItsPanesToMoreShardsAndItsFinalsGoOn) {
  view_tuning.part_groups_max = 100;
  form_narrow();
  const TestView& view = create({.window = {5min, 5s}, .keys = {"meter"}});
  subscribe(0, all_views());
  feed_meters(100s, 50);
  ASSERT_EQ(shards_in_use(), 1);
  const int64_t scanned = metric("window_records_scanned_total");
  const int64_t recomputations = metric("window_recomputations_total");
  for (int round = 0; round < 4; ++round) {
    feed_meters(5s, 1000);
    expect_finals(view);
  }
  EXPECT_EQ(shards_in_use(), 4);
  // The window has 4,000 records, and 800 are new.
  EXPECT_LT(metric("window_records_scanned_total") - scanned, 3000);
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);

  // The layout's next keeper knows the width too, and so does the view that takes the set's place.
  const Address keeper = world->run(nodes[0].windows->shards()).at(0).merger;
  const auto is_keeper = [&](const Node& node) { return node.machine->address() == keeper; };
  if (const auto node = std::ranges::find_if(nodes, is_keeper); node != nodes.begin()) node->machine->kill();
  const TestView& other = create({.window = {4min, 5s}, .keys = {"meter"}});
  subscribe(0, {.views = {other.def}, .from = kStart - 1h});
  feed_meters(15s, 1000);
  expect_finals(view);
  expect_finals(other);
  const std::vector<ViewStatus> statuses = world->run(nodes[0].windows->status());
  EXPECT_EQ(statuses.at(0).pane_set, statuses.at(1).pane_set);
  EXPECT_EQ(shards_in_use(), 4);
}

TEST_F(Widths, FinalsGoOnThoughAShardMissesTheNewsOfAWidening) {
  view_tuning.part_groups_max = 100;
  form_narrow();
  const TestView& view = create({.window = {5min, 1s}, .keys = {"meter"}});
  feed_meters(10s, 50);
  ASSERT_EQ(shards_in_use(), 1);
  const std::vector<ShardStatus> shards = world->run(nodes[0].windows->shards());
  const auto merges_none = [&](const Node& node) {
    return std::ranges::count(shards, node.machine->address(), &ShardStatus::merger) == 0;
  };
  subscribe(std::ranges::find_if(nodes, merges_none) - nodes.begin(), all_views());
  // Calls find a detour around this, and one-way messages do not.
  const Address& keeper = shards[0].merger;
  const auto other = std::ranges::find_if(shards, [&](const ShardStatus& shard) {
    return shard.memory_bytes == 0 && std::ranges::count(table->shards[0].replicas, shard.merger) == 0 &&
           std::ranges::count(table->shards[&shard - shards.data()].replicas, keeper) == 0;
  });
  ASSERT_NE(other, shards.end());
  world->cut(keeper, other->merger);
  world->cut(other->merger, keeper);
  feed_meters(15s, 50);

  Duration latest{};
  for (int step = 0; step < 40; ++step) {
    feed_meters(500ms, 1000);
    latest = std::max(latest, watermark() - told[view.def->id].final_through);
  }
  EXPECT_EQ(shards_in_use(), 4);
  EXPECT_LE(latest, 2s);
  expect_finals(view);
}

class Backlogs : public Widths {
 public:
  void TestBody() override {}

  double scans_of_a_record(uint64_t seed) {
    view_tuning.few_shards = 1;
    costs = {.cores = 4, .counted = {{"window_records_scanned_total", 8ms}}};
    form(16, seed);
    feed_meters(100s, 50);
    const int64_t history = std::ssize(records);
    const std::array<std::string, 3> columns{"meter", "district", "tariff"};
    for (size_t mask = 0; mask < 8; ++mask) {
      ModelView model{.window = {5min, 5s}};
      for (size_t i = 0; i < columns.size(); ++i) {
        if ((mask >> i) % 2 == 1) model.keys.push_back(columns[i]);
      }
      create(std::move(model));
      if (mask % 3 == 0) feed_meters(500ms, 50);
    }
    feed_meters(15s, 50);
    SubscribeRequest request = all_views();
    request.from = watermark();
    subscribe(0, request);
    feed_meters(15s, 50);
    for (const TestView& view : views) expect_finals(view, *request.from);
    const auto scanned = static_cast<double>(metric("window_records_scanned_total"));
    TearDown();
    return scanned / static_cast<double>(history);
  }
};

// A view that comes just after a scan has begun needs one more. Without sharing it takes 5 to 8.
TEST(SetsOnDifferentShards, ShareTheScansOfTheirBacklogs) {
  std::vector<double> scans;
  scans.reserve(9);
  for (uint64_t seed = 1; seed <= 9; ++seed) scans.push_back(Backlogs().scans_of_a_record(seed));
  std::ranges::sort(scans);
  EXPECT_LT(scans[scans.size() / 2], 4);
}

TEST_F(Widths, ABusyTablesSetTakesItsOpenPanesAlongAndAsksForNoSliceAgain) {
  view_tuning.part_groups_max = 100;
  view_tuning.busy_slice_records = 1;
  form_narrow();
  const TestView& view = create({.window = {1min, 5s}, .keys = {"meter"}});
  subscribe(0, all_views());
  feed_meters(60s, 50, 3, 30s);
  ASSERT_EQ(shards_in_use(), 1);
  const int64_t slices = metric("window_slices_merged_total");
  feed_meters(20s, 1000, 3, 30s);
  ASSERT_EQ(shards_in_use(), 4);
  // There have been four, and the first or second had it widened.
  EXPECT_LE(metric("window_slices_merged_total") - slices, 1 + 3 * 4);
  feed_meters(30s, 1000, 3, 30s);
  expect_finals(view);
}

TEST_F(Widths, HeirsAreOfferedOnlyTheLastOfTwoFormerParts) {
  view_tuning.part_groups_max = 100;
  form_narrow();
  for (const std::string other : {"district", "tariff"})
    create({.window = {5min, 5s}, .keys = {"meter", other}});
  create({.window = {5min, 5s}, .keys = {"meter"}});
  feed_meters(20s, 10);
  // A set is then held anew, and about half stay where they are.
  or_throw(world->run(catalog->change(catalog::AddShards{table->id, 8})));
  feed_meters(15s, 10);
  ASSERT_EQ(metric("window_pane_sets_widened_total"), 0);
  const Timestamp sealed = floor_to(watermark(), 5s);
  while (metric("window_pane_sets_widened_total") < 3) feed_meters(500ms, 1'000'000);
  world->run_for(1s);

  const auto layout = world->run(partition::ask_role(*router, table->id, partition::shard_group(0), 5s, 5s,
                                                     [this] { return GetLayout{table->id}; }));
  int stayed = 0;
  for (const auto& [id, set] : Layout::parse(layout.value().changes).sets) {
    const Shard former{Site{set.site.id, 1}.spread_among(8).first, 8};
    if (former.index >= 4) continue;
    ++stayed;
    const CopyPanes request{.table = table->id, .shard = former, .sets = {{key_of(id, {}, former), {}}}};
    const Address merger = router->leader(*table, partition::shard_group(former.index));
    const CopyPanes::Reply reply = or_throw(world->run(router->rpc().call(merger, request, 5s)));
    ASSERT_EQ(reply.size(), 1);
    EXPECT_GE(reply.begin()->second.state.range.end, sealed);
  }
  EXPECT_GT(stayed, 0);
}

TEST_F(Widths, AFewGroupsWithManyDistinctValuesAreDividedByThose) {
  view_tuning.part_bytes_max = 16 << 10;
  view_tuning.part_groups_max = 20;
  form_narrow({.allowed_lateness = std::nullopt});
  const ViewPtr view = create_distinct();
  subscribe(0, {.views = {view}});
  feed_meters(10s, 5, 1);
  const int64_t recomputations = metric("window_recomputations_total");
  feed_meters(60s, 1'000'000'000, 1);
  expect_distinct(view);
  const auto [least, most] = std::ranges::minmax(shards_memory());
  EXPECT_LT(most, 2 * least);
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);

  // A late record of a meter that is counted already, one of another, a correction and a deletion.
  const Timestamp earlier = watermark() - 25s;
  write(std::array{Record{records[0].meter, earlier}, Record{7, earlier}}, {});
  Record moved = records[100];
  moved.district = 1;
  edit(100, moved);
  edit(200, std::nullopt);
  world->run(partition::restate(*router, table->id, {kStart - 1min, watermark()}));
  expect_distinct(view);

  // With many groups, it goes back to dividing those.
  feed_meters(30s, 1'000'000'000, 100);
  expect_distinct(view);
  EXPECT_EQ(shards_in_use(), 4);
}

TEST_F(Widths, TheSharesOfAnOpenWindowsValuesAreOfTheSameRecords) {
  view_tuning.part_bytes_max = 16 << 10;
  view_tuning.snapshots_kept_for = 0s;
  form_narrow();
  const ViewPtr view = create_distinct();
  subscribe(0, {.views = {view}});
  feed_meters(30s, 1'000'000'000, 1);
  ASSERT_EQ(metric("window_pane_sets_divided_by_value_total"), 1);

  world->conditions.latency_max = 20ms;
  // Each record has a meter of its own, and they keep coming while the shards pull.
  feed::Request request = client->begin(table, "north");
  int64_t meter = 0;
  const auto keep_writing = [&]() -> Task<> {
    while (true) co_await request.write(batch_of(std::array{Record{--meter, world->wall_time()}}), 5s);
  };
  TaskScope writing;
  for (int writers = 0; writers < 4; ++writers) writing.spawn(keep_writing());
  size_t checked = 0;
  const auto expect_whole_records = [&](const Batch& rows) {
    checked += rows.rows;
    for (size_t row = 0; row < rows.rows; ++row)
      EXPECT_EQ(rows.columns[1].as<int64_t>()[row], rows.columns[2].as<int64_t>()[row]);
  };
  for (int reads = 0; reads < 20; ++reads) {
    for (const WindowResult& result : read(reads % 8, {.view = view, .ends = {.begin = watermark() + 1us}}))
      expect_whole_records(result.rows);
    world->run_for(100ms);
  }
  EXPECT_GT(checked, 5);
  for (const EventPtr& event : told[view->id].events) expect_whole_records(event->rows);
}

TEST_F(Widths, AFinalComesInPagesWhileItsSetIsWidened) {
  view_tuning.few_shards = 2;
  form(4, 1, {}, size_t{128} << 20);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  world->run_for(2s);
  or_throw(world->run(catalog->change(catalog::AddShards{table->id, 4})));
  write({}, kStart - 20s);
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal});
  for (int64_t meter = 0; meter < 100'000;) {
    std::vector<Record> some;
    while (some.size() < 2000) some.push_back({meter++, kStart - 15s});
    write(some, {});
  }
  write({}, kStart - 10s);
  expect_finals(view);
}

TEST_F(Widths, ATableGainsNoShardsWhileItsFinalsAreLate) {
  view_tuning.part_groups_max = 1;
  costs = {.cores = 2, .counted = {{"window_records_scanned_total", 4ms}}};
  form(8);
  create({.window = {1h, 5s}, .keys = {"meter"}});
  Timestamp time = kStart - 30min;
  write({}, time);
  world->run_for(3s);
  const auto shard_count = [this] {
    return catalog::find(catalog->state()->tables, table->id)->shards.size();
  };
  // Each seal takes so long that the watermark has passed further windows by then.
  for (int64_t meter = 0; time < kStart - 20min; world->run_for(50ms)) {
    std::vector<Record> some;
    while (some.size() < 200) some.push_back({meter++, time});
    write(some, time += 10s);
  }
  ASSERT_GT(metric("window_cells_merged_total"), 1000);
  EXPECT_EQ(shard_count(), 4);
  EXPECT_TRUE(world->run_until([&] { return shard_count() == 8; }, 30s));
}

}  // namespace
}  // namespace millrace::window
