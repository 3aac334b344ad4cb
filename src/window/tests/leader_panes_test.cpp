// A leader's bases, deltas and tails, as mergers that go at different paces get them.
#include <sstream>

#include "lsm/rows/keys.h"
#include "partition/clock/client.h"
#include "partition/host/hosted_table.h"
#include "partition/routing/erasure.h"
#include "window/sharing/sharing.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using Purpose = PullTerms::Purpose;

constexpr Timestamp kBegin = sim::World::kStart - 2h;
constexpr Duration kPane = 5s;
constexpr Duration kLateness = 30s;

// By the pane's start and the district: the count of records, and the sum of their loads.
using Totals = std::map<std::pair<Timestamp, int32_t>, std::pair<int64_t, int64_t>>;

void drop_within(TimeRange time, Totals& totals) {
  std::erase_if(totals, [&](const auto& cell) { return time.contains(cell.first.first); });
}

class LeaderPanes : public ClusterTest {
 protected:
  // One shard of it.
  struct Merger {
    Timestamp read_through() const { return open.empty() ? sealed_through : open.back().range.end; }

    Shard shard;
    Timestamp sealed_through = kBegin;
    ChangePositions positions;
    std::vector<OpenPanes> open;
    Totals totals;
    Cut tail_at;
    Totals tail;
  };

  struct Found : PanesFound {
    Cut cut;
  };

  void form_with_set(size_t count = 3, uint64_t seed = 1) {
    form(count, seed, {.lateness = kLateness, .allowed_lateness = std::nullopt});
    // Only a table with a view is sealed. This one has no panes, so no real merger pulls.
    const expr::Expr varies = expr::call("<=", {col("window_start"), col("ts")});
    create({.window = {1h, 1h}, .terms = {{varies, [](auto&&...) { return true; }}}});
    using enum expr::State::Kind;
    set = std::make_shared<PaneSet>(PaneSetDef{.table = table->id,
                                               .windows = {{kPane, kPane}},
                                               .keys = {col("district")},
                                               .states = {{kCount}, {kSum, {col("load")}}}});
  }

  std::vector<Record> some_within(TimeRange time, size_t count) {
    std::vector<Record> some;
    while (some.size() < count) {
      const Timestamp at = time.begin + world->random().between(0s, time.end - time.begin - 1us);
      some.emplace_back(random_record(world->random(), at)).meter = ++meters;
    }
    return some;
  }

  void write_within(TimeRange time, size_t count) { write(some_within(time, count), {}); }

  // The read mark follows, as far ahead as the lateness.
  void move_seal_to(Timestamp time) {
    write(some_within({time + kLateness + 2s, time + kLateness + 3s}, 20), time);
    world->run_for(1500ms);
    marks = world->run(partition::read_clock(*router, table->id)).marks;
    ASSERT_EQ(marks.seal(), time);
  }

  void correct_one_within(TimeRange time) {
    const auto is_within = [&](const Record& record) { return time.contains(record.time); };
    std::ranges::rotate(records, records.begin() + static_cast<int>(world->random().below(records.size())));
    const auto record = std::ranges::find_if(records, is_within);
    if (record == records.end()) return;
    Record other = random_record(world->random(), record->time);
    other.meter = record->meter;
    edit(record - records.begin(), world->random().below(3) > 0 ? std::optional(other) : std::nullopt);
  }

  void for_each_store(const std::function<void(partition::Store&)>& visit) {
    for (const Node& node : nodes) {
      for (const auto& [id, replica] : node.partitions->find(table->id)->replicas())
        visit(const_cast<partition::Store&>(replica->store()));
    }
  }

  PullPanes request_of(const Merger& merger, PanesWanted wanted) const {
    wanted.set = set->id;
    wanted.def = set->encoded;
    const partition::ReadLevel level{.sealed_through = std::max(merger.sealed_through, wanted.range.end),
                                     .read_through = wanted.open && !is_empty(wanted.open->slice)
                                                         ? wanted.open->slice.end
                                                         : kBeginningOfTime};
    return {{table->id, Purpose::kSeal, merger.shard, level}, table->partition_ids(), {std::move(wanted)}};
  }

  Found ask_all(const PullPanes& request) {
    Found all;
    for (const Node& node : nodes) {
      PullPanes::Reply reply =
          or_throw(world->run(router->rpc().call(node.machine->address(), request, 1min)));
      EXPECT_TRUE(reply.is_consistent);
      for (const auto& [partition, place] : reply.cut) {
        if (reply.omits_positions) all.changes.positions[partition] = place.changes;
      }
      if (!reply.sets.empty()) all.add(std::move(reply.sets[0]));
      all.cut.merge(reply.cut);
    }
    return all;
  }

  void add(std::span<const PackedPane> panes, Totals& totals, int sign = 1) const {
    for (const PackedPane& pane : panes) {
      if (pane.cell_count == 0) continue;
      std::vector<expr::Accumulator> states(set->def.states.begin(), set->def.states.end());
      const Batch keys = unpack_cells(pane, states);
      const Lines sums = lines_of({{keys.columns[0], states[0].finish(), states[1].finish()}, keys.rows});
      for (const std::string& line : sums) {
        std::istringstream fields(line);
        std::array<std::string, 3> values;
        for (std::string& value : values) std::getline(fields, value, '|');
        auto& [count, load] = totals[{floor_to(pane.range.begin, kPane), std::stoi(values[0])}];
        count += sign * std::stoll(values[1]);
        load += values[2].empty() ? 0 : sign * std::stoll(values[2]);
      }
    }
    std::erase_if(totals, [](const auto& cell) { return cell.second == std::pair<int64_t, int64_t>(); });
  }

  void read_slice(Merger& merger, Timestamp end) {
    const TimeRange slice{merger.read_through(), end};
    if (is_empty(slice)) return;
    const TimeRange none{merger.sealed_through, merger.sealed_through};
    const Found found =
        ask_all(request_of(merger, {.range = none, .held = {none}, .open = {{.slice = slice}}}));
    EXPECT_THAT(found.changes.removed, testing::IsEmpty());
    add(found.panes, merger.totals);
    merger.open.push_back({slice, found.cut});
    merger.tail_at.clear();
  }

  // Brings all its panes to one cut, seals them through `end`, and reads what they lack of that time.
  void follow(Merger& merger, Timestamp end, bool with_tail = false, TimeRanges stale = {}) {
    end = std::max(end, merger.sealed_through);
    const TimeRange base{std::min(merger.read_through(), end), end};
    const Timestamp through = std::max(merger.read_through(), end);
    if (!is_empty(base)) merger.tail_at.clear();
    if (merger.tail_at.empty()) merger.tail.clear();
    PullPanes request =
        request_of(merger, {.range = base,
                            .held = {{kBegin, merger.sealed_through}, merger.positions, stale},
                            .open = {{.held = merger.open}}});
    if (with_tail) request.sets[0].open->tail = {through, merger.tail_at};
    const Found found = ask_all(request);
    ASSERT_FALSE(found.is_too_much);
    ASSERT_EQ(found.open.partitions, table->partitions.size());

    for (const TimeRange time : stale.list) drop_within(time, merger.totals);
    add(found.panes, merger.totals);
    add(found.changes.deltas, merger.totals);
    add(found.changes.removed, merger.totals, -1);
    add(found.open.tail, merger.tail);
    if (with_tail) merger.tail_at = found.open.is_tail_refused ? Cut() : found.cut;
    merger.positions = found.changes.positions;
    merger.sealed_through = end;
    stale = found.changes.marked;
    const Timestamp known =
        found.open.unknown_from < through ? floor_to(found.open.unknown_from, kPane) : through;
    stale.add({known, end});
    merger.open.clear();
    if (known > end) merger.open.push_back({{end, known}, found.cut});
    if (known < through) merger.tail_at.clear();
    drop_within({.begin = merger.read_through()}, merger.totals);
    if (!stale.empty()) follow(merger, end, with_tail, stale);
    if (with_tail && merger.tail_at.empty()) follow(merger, end, true);
  }

  void expect_all_records(Merger& merger) {
    follow(merger, merger.sealed_through, true);
    Totals expected;
    const Rows shards = shards_of(set->def, lsm::project(batch_of(records), Rows{2}), merger.shard.count);
    for (size_t i = 0; const Record& record : records) {
      if (shards[i++] != merger.shard.index) continue;
      auto& [count, load] = expected[{floor_to(record.time, kPane), record.district}];
      ++count;
      load += record.load.value_or(0);
    }
    Totals found = merger.totals;
    found.insert(merger.tail.begin(), merger.tail.end());
    std::vector<Totals::value_type> differing;
    std::ranges::set_symmetric_difference(found, expected, std::back_inserter(differing));
    for (const auto& [cell, totals] : differing) {
      ADD_FAILURE() << fmt::format("{} {} records in district {} at {} s; sealed to {} s and read to {} s",
                                   expected[cell] == totals ? "expected" : "found", totals.first, cell.second,
                                   (cell.first - kBegin) / 1s, (merger.sealed_through - kBegin) / 1s,
                                   (merger.read_through() - kBegin) / 1s);
    }
  }

  static std::vector<Merger> mergers_of(uint32_t count) {
    std::vector<Merger> mergers;
    mergers.reserve(count);
    for (uint32_t index = 0; index < count; ++index) mergers.push_back({{index, count}});
    return mergers;
  }

  int64_t scanned() { return metric("window_records_scanned_total"); }
  int64_t count_before(Timestamp end) const {
    return std::ranges::count_if(records, [&](const Record& record) { return record.time < end; });
  }

  SharedPaneSet set;
  Timestamp read_mark() const { return marks.seal() + kLateness - kPane; }

  partition::ClockState marks;
  int64_t meters = 0;
};

class RandomLeaderPanes : public LeaderPanes, public testing::WithParamInterface<int> {};

TEST_P(RandomLeaderPanes, AddUpToJustTheirRecords) {
  tuning = lsm::Tuning::tiny();
  form_with_set(3, GetParam());
  sim::Random& random = world->random();
  const auto panes = [&](uint64_t most) { return kPane * static_cast<int64_t>(random.below(most + 1)); };
  std::vector<Merger> mergers = mergers_of(1 << GetParam() % 3);
  write_within({kBegin, kBegin + 1min}, 50);
  move_seal_to(kBegin);
  for (int step = 0; step < 200 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    Merger& merger = mergers[random.below(1 + random.below(mergers.size()))];
    const Timestamp time = std::max(kBegin, marks.seal() - 15s + panes(11));
    const uint64_t action = random.below(24);
    if (action < 5) {
      write_within({time, time + kPane + panes(6)}, 1 + random.below(action == 0 ? 400 : 20));
    } else if (action < 8) {
      correct_one_within({time, time + 10s});
    } else if (action < 12) {
      read_slice(merger, read_mark() - panes(2));
    } else if (action < 15) {
      follow(merger, marks.seal() - panes(1));
    } else if (action < 18) {
      expect_all_records(merger);
    } else if (action < 20) {
      move_seal_to(marks.seal() + kPane + panes(2));
    } else if (action < 22) {
      world->run_for(random.between(0s, action == 20 ? 2s : 20s));
    } else if (action < 23) {
      for_each_store([&](partition::Store& store) { store.records().flush_before(time + 10s); });
      world->run_for(1500ms);
    } else {
      for_each_store([&](partition::Store& store) {
        if (random.chance(0.2)) store.clear_change_logs();
      });
    }
  }
  for (Merger& merger : mergers) expect_all_records(merger);
  EXPECT_GT(metric("window_changes_scanned_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLeaderPanes, testing::Range(1, 31));

TEST_F(LeaderPanes, AreScannedOnceForAllShardsAndASealReadsOnlyStragglers) {
  form_with_set();
  std::vector<Merger> mergers = mergers_of(4);
  write_within({kBegin, kBegin + kLateness}, 300);
  move_seal_to(kBegin);
  for (Merger& merger : mergers) read_slice(merger, read_mark());
  ASSERT_EQ(read_mark(), kBegin + 25s);
  EXPECT_EQ(scanned(), count_before(read_mark()));

  const int64_t before = scanned();
  write_within({kBegin, kBegin + 20s}, 40);
  move_seal_to(kBegin + 10s);
  for (Merger& merger : mergers) {
    follow(merger, marks.seal());
    write_within({kBegin + 1min, kBegin + 2min}, 10);  // The partitions go on meanwhile.
  }
  EXPECT_EQ(scanned(), before);
  EXPECT_EQ(metric("window_changes_scanned_total"), 40);
  for (Merger& merger : mergers) expect_all_records(merger);
}

TEST_F(LeaderPanes, TakeAShardThatComesLateThroughTheDeltasOfTheOthers) {
  form_with_set();
  std::vector<Merger> mergers = mergers_of(2);
  write_within({kBegin, kBegin + kLateness}, 100);
  move_seal_to(kBegin);
  for (Merger& merger : mergers) read_slice(merger, kBegin + 25s);
  for (int round = 1; round <= 3; ++round) {
    write_within({kBegin + 15s, kBegin + 25s}, 30);
    move_seal_to(kBegin + round * kPane);
    follow(mergers[0], marks.seal());
  }
  write_within({kBegin + 15s, kBegin + 25s}, 30);
  world->run_for(4s);
  for (int round = 1; round <= 3; ++round) follow(mergers[1], kBegin + round * kPane);
  EXPECT_EQ(metric("window_changes_scanned_total"), 90);
  expect_all_records(mergers[1]);
}

TEST_F(LeaderPanes, ShareNoDeltaThatWasMadeAfterAChangeLogHadForgottenItsRows) {
  form_with_set(1);
  Merger merger{{0, 1}};
  move_seal_to(kBegin);
  read_slice(merger, kBegin + 10s);
  write_within({kBegin + 5s, kBegin + 10s}, 40);
  read_slice(merger, kBegin + 20s);
  const auto deltas_for = [&](std::vector<OpenPanes> held) {
    const TimeRange none{kBegin, kBegin};
    PullPanes request =
        request_of(merger, {.range = none, .held = {none}, .open = {{.held = std::move(held)}}});
    request.terms.level.confirmed = true;  // Earlier snapshots would still have the cleared log.
    return ask_all(request);
  };
  // The leader looks up the changes since the first slice, but need not scan them yet.
  ASSERT_THAT(deltas_for({{{kBegin, kBegin + 5s}, merger.open[0].cut}}).changes.deltas, testing::IsEmpty());

  bool is_first = true;
  for_each_store([&](partition::Store& store) {
    if (std::exchange(is_first, false)) store.clear_change_logs();
  });
  const Found partial = deltas_for(merger.open);
  ASSERT_EQ(partial.open.unknown_from, kBegin);
  ASSERT_THAT(partial.changes.deltas, testing::Not(testing::IsEmpty()));

  const Found found = deltas_for({merger.open[0]});
  ASSERT_EQ(found.open.unknown_from, kEndOfTime);
  uint64_t count = 0;
  for (const PackedPane& delta : found.changes.deltas) count += delta.records;
  EXPECT_EQ(count, 40);
}

TEST_F(LeaderPanes, TakeAShardThroughTheSealOfTheFirstAlsoIfMostAreLate) {
  form_with_set();
  std::vector<Merger> mergers = mergers_of(8);
  write_within({kBegin, kBegin + kLateness}, 100);
  move_seal_to(kBegin);
  for (Merger& merger : mergers) read_slice(merger, kBegin + 25s);
  write_within({kBegin, kBegin + 25s}, 30);
  move_seal_to(kBegin + kPane);
  follow(mergers[0], marks.seal());
  write_within({kBegin + kPane, kBegin + 25s}, 30);
  world->run_for(4s);
  follow(mergers[1], marks.seal());
  EXPECT_EQ(metric("window_changes_scanned_total"), 30);
  EXPECT_EQ(mergers[1].open.at(0).cut, mergers[0].open.at(0).cut);
  expect_all_records(mergers[1]);
}

TEST_F(LeaderPanes, WaitForAShardThatLagsBehindTheSeal) {
  form_with_set();
  std::vector<Merger> mergers = mergers_of(2);
  for (Timestamp time = kBegin; time < kBegin + 50s; time += kPane, world->run_for(2s)) {
    write_within({time, time + kLateness}, 100);
    move_seal_to(time);
    read_slice(mergers[0], read_mark());
    follow(mergers[0], marks.seal());
    correct_one_within({kBegin, marks.seal()});
  }
  const int64_t before = scanned();
  follow(mergers[1], marks.seal());
  read_slice(mergers[1], read_mark());
  EXPECT_EQ(scanned(), before);
  expect_all_records(mergers[1]);

  world->run_for(15s);
  Merger successor{{1, 2}};
  follow(successor, marks.seal());
  EXPECT_LT(scanned() - before, count_before(marks.seal()) / 4) << "the recent ones stay for a successor";
  expect_all_records(successor);

  world->run_for(45s);
  const int64_t later = scanned();
  Merger last{{1, 2}};
  follow(last, marks.seal());
  EXPECT_EQ(scanned() - later, count_before(marks.seal())) << "they go in the end";
}

TEST_F(LeaderPanes, GiveAShardThatLagsNoErasedRecord) {
  form_with_set();
  std::vector<Merger> mergers = mergers_of(2);
  write_within({kBegin, kBegin + 10s}, 50);
  move_seal_to(kBegin + 10s);
  follow(mergers[0], marks.seal());
  const Timestamp now = world->wall_time();
  const partition::ErasureCommand::Erase erase{
      lsm::project(batch_of(std::span(records).first(10)), Rows{0}), now, now, {0}};
  for (const partition::PartitionId id : table->partition_ids())
    world->run(partition::send(*router, {table->id, id, erase}));
  records.erase(records.begin(), records.begin() + 10);
  world->run_for(20s);
  const Found found = ask_all(request_of(mergers[1], {.range = {kBegin, marks.seal()}}));
  EXPECT_THAT(found.changes.removed, testing::IsEmpty());
  expect_all_records(mergers[1]);
}

TEST_F(LeaderPanes, OfDifferentSetsShareAScanIfTheirPullsComeTogether) {
  form_with_set(1);
  write_within({kBegin, kBegin + 10s}, 200);
  move_seal_to(kBegin + 10s);
  TaskScope pulls;
  const auto pull = [&](PullPanes request) -> Task<> {
    or_throw(co_await router->rpc().call(nodes[0].machine->address(), request, 1min));
  };
  for (const char* key : {"meter", "tariff", "district"}) {
    set = std::make_shared<PaneSet>(
        PaneSetDef{.table = table->id, .windows = {{kPane, kPane}}, .keys = {col(key)}});
    const PullPanes request = request_of({}, {.range = {kBegin, kBegin + 10s}});
    pulls.spawn(pull(request));
  }
  world->run_for(1s);
  EXPECT_EQ(scanned(), 200);
}

// One leader, whose scans take time, and shards that each hold a set of their own.
class BusyLeader : public LeaderPanes {
 protected:
  void SetUp() override {
    costs = {.cores = 2,
             .job = 20ms,
             .counted = {{"window_records_scanned_total", 2ms}, {"window_changes_scanned_total", 2ms}}};
    partition_count = 8;
    form_with_set(1);
  }

  // Gives when the answer came.
  Future<Duration> start_pull(const PullTerms& terms, PanesWanted wanted, Duration size = kPane) {
    set = std::make_shared<PaneSet>(
        PaneSetDef{.table = table->id, .windows = {{size, kPane}}, .keys = {col("district")}});
    PullPanes request = request_of({terms.shard}, std::move(wanted));
    request.terms.purpose = terms.purpose;
    request.terms.priority = terms.priority;
    const Future<Duration> answered(router->runtime());
    pulls.spawn(pull(std::move(request), answered));
    return answered;
  }

  Task<> pull(PullPanes request, Future<Duration> answered) {
    EXPECT_FALSE(or_throw(co_await router->rpc().call(nodes[0].machine->address(), request, 1min))
                     .sets.at(0)
                     .is_too_much);
    answered.set(world->elapsed());
  }

  Duration await(Future<Duration> answered) {
    return world->run([](Future<Duration> time) -> Task<Duration> { co_return co_await time; }(answered));
  }

  static constexpr TimeRange kNone{kBegin, kBegin};
  TaskScope pulls;
};

TEST_F(BusyLeader, ReadsATailOnceForAllTheShardsThatAskDuringAScan) {
  write_within({kBegin, kBegin + 10s}, 100);
  move_seal_to(kBegin);
  world->run_for(5s);
  for (uint32_t shard = 0; shard < 8; ++shard, world->run_for(10ms)) {
    start_pull({.purpose = Purpose::kSeal, .shard = {shard, 8}, .priority = Priority::kRevision},
               {.range = kNone, .held = {kNone}, .open = {{.tail = {{kBegin}}}}}, (shard + 1) * kPane);
  }
  world->run_for(10s);
  EXPECT_EQ(scanned(), 2 * std::ssize(records));
}

TEST_F(BusyLeader, ReadsTheDeltasOfARefreshOnceForThemToo) {
  Merger merger;
  move_seal_to(kBegin);
  read_slice(merger, kBegin + 25s);
  write_within({kBegin, kBegin + 25s}, 100);
  world->run_for(5s);
  for (uint32_t shard = 0; shard < 8; ++shard, world->run_for(10ms)) {
    start_pull({.purpose = Purpose::kSeal, .shard = {shard, 8}, .priority = Priority::kRevision},
               {.range = kNone, .held = {kNone}, .open = {{.held = merger.open}}}, (shard + 1) * kPane);
  }
  world->run_for(10s);
  EXPECT_EQ(metric("window_changes_scanned_total"), 200);
}

TEST_F(BusyLeader, ReadsEachStepOfABacklogAlsoForAShardThatIsAStepBehind) {
  write_within({kBegin - 4min, kBegin}, 400);
  move_seal_to(kBegin);
  world->run_for(5s);
  const auto take_step = [&](uint32_t shard, int step) {
    const Timestamp from = kBegin - 4min + step * 1min;
    await(start_pull({.purpose = Purpose::kSeal, .shard = {shard, 8}, .priority = Priority::kScan},
                     {.range = {from, from + 1min}, .held = {{from, from}}, .part = Shard()},
                     (shard + 1) * kPane));
  };
  take_step(0, 0);
  take_step(0, 1);
  take_step(1, 0);
  take_step(0, 2);
  take_step(1, 1);
  take_step(0, 3);
  const int64_t before = scanned();
  take_step(1, 2);
  take_step(1, 3);
  EXPECT_EQ(scanned(), before);
}

TEST_F(BusyLeader, LetsHistoryRestWhileSlicesWait) {
  write_within({kBegin - 1h, kBegin}, 4000);
  write_within({kBegin, kBegin + 25s}, 250);
  move_seal_to(kBegin);
  world->run_for(5s);
  const Duration began = world->elapsed();
  const Future<Duration> history = start_pull({.purpose = Purpose::kOnce, .priority = Priority::kScan},
                                              {.range = {kBegin - 1h, kBegin}}, 1h);
  std::vector<Future<Duration>> slices;
  for (Timestamp from = kBegin; from < kBegin + 25s; from += kPane) {
    slices.push_back(
        start_pull({.purpose = Purpose::kSeal},
                   {.range = kNone, .held = {kNone}, .open = {{.slice = {from, from + kPane}}}}));
  }
  // The history takes 8 s, and the slices half a second.
  EXPECT_LT(await(slices[3]) - began, 1500ms);
  await(history);
  EXPECT_EQ(scanned(), 4250);
}

// Such a merger adds the panes of a refresh to those of its next seal, unless that honours a receipt.
TEST_F(LeaderPanes, AreRefusedToARefreshOfTheLastRelease) {
  form_with_set(1);
  write_within({kBegin, kBegin + 10s}, 20);
  PullPanes refresh{
      {table->id, Purpose::kRefresh}, table->partition_ids(), {{set->id, {}, {.begin = kBegin}}}};
  const Address node = nodes[0].machine->address();
  for (const PullPanes::Reply& reply :
       {or_throw(world->run(router->rpc().call(node, refresh, 5s))),
        or_throw(world->run(router->rpc().call(node, GatherPanes{refresh, 1s}, 5s)))}) {
    EXPECT_EQ(reply.served, table->partition_ids());
    EXPECT_TRUE(reply.sets.at(0).is_too_much);
  }
  EXPECT_EQ(scanned(), 0);
}

TEST_F(LeaderPanes, AreNotReadAgainBecauseOnePartitionIsSlowToLogItsSeal) {
  form_with_set(5);
  write_within({kBegin, kBegin + 10s}, 300);
  move_seal_to(kBegin);
  world->run_for(5s);
  const auto has_unlike_sibling = [&](const partition::Replicas& one) {
    return std::ranges::any_of(table->partitions, [&](const partition::Replicas& other) {
      return other[0] == one[0] && !std::ranges::is_permutation(one, other);
    });
  };
  const auto slow = std::ranges::find_if(table->partitions, has_unlike_sibling);
  ASSERT_NE(slow, table->partitions.end());
  for (const Address& follower : *slow | std::views::drop(1))
    world->machine(follower).disk_faults.latency = 400ms;
  const auto move_seal = [&]() -> Task<> { co_await partition::seal(*router, table->id, kBegin + 10s); };
  TaskScope sealing;
  sealing.spawn(move_seal());
  const PullPanes request = request_of({}, {.range = {kBegin, kBegin + 10s}});
  const auto pull_now = [&]() -> Task<> {
    std::ignore = co_await router->rpc().call(slow->front(), request, 1min);
  };
  for (int i = 0; i < 100; ++i, world->run_for(50ms)) sealing.spawn(pull_now());
  EXPECT_FALSE(ask_all(request).panes.empty());
  EXPECT_EQ(scanned(), 300);
}

}  // namespace
}  // namespace millrace::window
