// A leader's panes, as mergers that go at different paces get them.
#include "partition/clock/client.h"
#include "partition/host/hosted_table.h"
#include "window/panes/sweep.h"
#include "window/sharing/sharing.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using Purpose = PullTerms::Purpose;

constexpr Timestamp kBegin = sim::World::kStart - 2h;
constexpr Duration kOpenSpan = 1min;

class LeaderPanes : public ClusterTest {
 protected:
  // What a merger has of one leader.
  struct OpenPanes {
    std::vector<PackedPane> panes;
    std::vector<Receipt> receipts;
  };

  struct Merger {
    Timestamp sealed_through = kBegin;
    std::map<Address, OpenPanes> open;
  };

  void form_with_set(size_t count = 3, uint64_t seed = 1) {
    form(count, seed);
    view = compile(std::make_shared<catalog::ViewDef>(model.def("v", table->id)), *table);
    set = unshared(view);
  }

  void write_within(TimeRange time, size_t count) {
    std::vector<Record> some;
    while (some.size() < count) {
      const Timestamp at = time.begin + world->random().between(0s, time.end - time.begin - 1us);
      some.emplace_back(random_record(world->random(), at)).meter = ++meters;
    }
    write(some, {});
  }

  void move_seal_to(Timestamp time) { world->run(partition::seal(*router, table->id, sealed = time)); }

  PullPanes request_for(TimeRange range, Shard shard = {}) const {
    const bool is_seal = range.end != kEndOfTime;
    return {{table->id,
             is_seal ? Purpose::kSeal : Purpose::kRefresh,
             shard,
             {.sealed_through = is_seal ? range.end : kBeginningOfTime}},
            table->partition_ids(),
            {{set->id, set->encoded, range}}};
  }

  PanesFound ask(const Address& node, PullPanes request, std::vector<Receipt> receipts = {}) {
    request.sets[0].receipts = std::move(receipts);
    const PullPanes::Reply reply = or_throw(world->run(router->rpc().call(node, request, 1min)));
    return reply.sets.empty() ? PanesFound() : reply.sets[0];
  }

  void ask_all(const PullPanes& request) {
    for (const Node& node : nodes) ask(node.machine->address(), request);
  }

  // Checks that the merger then has just the records of `range`.
  void pull(Merger& merger, TimeRange range) {
    PaneStore store(set);
    for (const Node& node : nodes) {
      const Address& address = node.machine->address();
      OpenPanes& open = merger.open[address];
      PanesFound found = ask(address, request_for(range), open.receipts);
      if (found.receipts_honoured < open.receipts.size()) {
        open = {};
        if (found.receipts_honoured > 0) found = ask(address, request_for(range));
      }
      std::ranges::move(found.panes, std::back_inserter(open.panes));
      if (range.end == kEndOfTime) open.receipts = found.receipts;
      store.add(open.panes);
      if (range.end != kEndOfTime)
        std::erase_if(open.panes, [&](const PackedPane& pane) { return pane.range.begin < range.end; });
    }
    const TimeRange ends{range.begin + 1us, std::min(range.end, sealed + 2 * kOpenSpan) + 1us};
    std::map<Timestamp, Lines> found;
    Sweeper sweeper(*set, window::bind(view, *set));
    for (const WindowResult& result : sweeper.sweep(*store.snapshot(), {ends, false, 1000}).results)
      found[result.window.end] = lines_of(result.rows);
    EXPECT_TRUE(found == model.results(records, ends));
  }

  void refresh(Merger& merger) { pull(merger, {.begin = merger.sealed_through}); }
  void seal(Merger& merger, Timestamp end) {
    if (end > merger.sealed_through) pull(merger, {std::exchange(merger.sealed_through, end), end});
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

  // As when memory is short.
  void flush_before(Timestamp time) {
    for (const Node& node : nodes) {
      for (const auto& [id, replica] : node.partitions->find(table->id)->replicas())
        const_cast<partition::Store&>(replica->store()).records().flush_before(time);
    }
    world->run_for(1500ms);
  }

  int64_t scanned() { return metric("window_records_scanned_total"); }

  const ModelView model{.window = {5s, 5s}, .keys = {"district"}};
  SharedView view;
  SharedPaneSet set;
  Timestamp sealed = kBegin;
  int64_t meters = 0;
};

class RandomLeaderPanes : public LeaderPanes, public testing::WithParamInterface<int> {};

TEST_P(RandomLeaderPanes, HaveJustTheirRecords) {
  tuning = lsm::Tuning::tiny();
  form_with_set(3, GetParam());
  sim::Random& random = world->random();
  const auto panes = [&](uint64_t most) { return 5s * static_cast<int64_t>(random.below(most + 1)); };
  std::vector<Merger> mergers(1 + GetParam() % 3);
  write_within({sealed, sealed + kOpenSpan}, 50);
  move_seal_to(kBegin);
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    Merger& merger = mergers[random.below(1 + random.below(mergers.size()))];
    const Timestamp time = sealed + panes(11);
    const uint64_t action = random.below(16);
    if (action < 3) {
      write_within({time, time + 5s + panes(6)}, 1 + random.below(action == 0 ? 400 : 20));
    } else if (action < 5) {
      correct_one_within({.begin = time});
    } else if (action < 9) {
      refresh(merger);
    } else if (action < 11) {
      seal(merger, sealed - panes(1));
    } else if (action < 12) {
      move_seal_to(sealed + 5s + panes(3));
    } else if (action < 14) {
      world->run_for(random.between(0s, action == 12 ? 2s : 20s));
    } else {
      write_within({time, time + 5s}, 100);
      correct_one_within({.begin = sealed});
      flush_before(time + 10s);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLeaderPanes, testing::Range(1, 31));

// By how many seconds one merger lags. Zero is the control.
class LaggingMerger : public LeaderPanes, public testing::WithParamInterface<int> {};

TEST_P(LaggingMerger, HasANewLeaderReadEachRecordOnce) {
  form_with_set();
  const Duration lag = GetParam() * 1s;
  Merger behind;
  Merger ahead{kBegin + lag};
  write_within({kBegin, kBegin + lag + kOpenSpan}, 600);
  move_seal_to(kBegin + lag);
  for (int round = 0; round < 12; ++round, world->run_for(1s)) {
    refresh(ahead);
    refresh(behind);
    write_within({sealed + kOpenSpan, sealed + kOpenSpan + 10s}, 100);
    move_seal_to(sealed + 10s);
    seal(ahead, sealed);
    seal(behind, sealed - lag);
  }
  refresh(ahead);
  EXPECT_EQ(scanned(), records.size());
}

INSTANTIATE_TEST_SUITE_P(Seconds, LaggingMerger, testing::Values(0, 10, 30));

TEST_F(LeaderPanes, ThatAreSealedWaitForASlowShard) {
  form_with_set();
  write_within({kBegin, kBegin + 10s}, 100);
  move_seal_to(kBegin + 10s);
  ask_all(request_for({kBegin, sealed}, {0, 2}));
  world->run_for(90s);
  ask_all(request_for({kBegin, sealed}, {1, 2}));
  EXPECT_EQ(scanned(), 100);
  world->run_for(20s);
  ask_all(request_for({kBegin, sealed}, {1, 2}));
  EXPECT_EQ(scanned(), 200) << "they go once all have them";
}

TEST_F(LeaderPanes, StayWhileASlowSealReadsTheRest) {
  costs = {.cores = 2, .counted = {{"stolen_seconds", 1s}}};
  form_with_set();
  write_within({kBegin, kBegin + 10s}, 10);
  write_within({kBegin + 10s, kBegin + 20s}, 250);
  move_seal_to(kBegin + 20s);
  for (const Node& node : nodes) {
    ask(node.machine->address(), request_for({kBegin, kBegin + 10s}));
    node.machine->runtime().metrics()["stolen_seconds"] += 20;
    ask(node.machine->address(), request_for({kBegin, sealed}));
  }
  EXPECT_EQ(scanned(), records.size());
}

TEST_F(LeaderPanes, AreSealedAmidRefreshesThatNeverPause) {
  form_with_set();
  write_within({kBegin, kBegin + 5min}, 100);
  move_seal_to(kBegin + 5min);
  const Address leader = router->leader(*table, 0);
  ask(leader, request_for({.begin = kBegin}));
  world->conditions.job_delay_max = 400ms;
  Timestamp reached = kBegin;
  const auto keep_writing = [&]() -> Task<> {
    for (feed::Request request = client->begin(table, "south");;) {
      std::vector<Record> some(30);
      for (Record& record : some) record = {++meters, sealed};
      co_await request.write(batch_of(some), 50s);
    }
  };
  const auto keep_refreshing = [&]() -> Task<> {
    while (true) std::ignore = co_await router->rpc().call(leader, request_for({.begin = reached}), 1min);
  };
  TaskScope others;
  for (int i = 0; i < 6; ++i, world->run_for(330ms)) {
    others.spawn(keep_writing());
    others.spawn(keep_refreshing());
  }
  Duration longest{};
  for (; reached < sealed; world->run_for(2s)) {
    const Duration began = world->elapsed();
    // With the gap, it cannot overtake a scan.
    ask(leader, request_for({reached + 5s, reached + 10s}));
    reached += 10s;
    longest = std::max(longest, world->elapsed() - began);
  }
  EXPECT_LT(longest, 4s);
}

TEST_F(LeaderPanes, AreNotReadAgainBecauseOnePartitionIsSlowToLogItsSeal) {
  form_with_set(5);
  write_within({kBegin, kBegin + 10s}, 300);
  move_seal_to(kBegin);
  world->run_for(5s);
  ask_all(request_for({.begin = kBegin}));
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
  const auto pull_now = [&]() -> Task<> {
    std::ignore = co_await router->rpc().call(slow->front(), request_for({kBegin, kBegin + 10s}), 1min);
  };
  for (int i = 0; i < 100; ++i, world->run_for(50ms)) sealing.spawn(pull_now());
  EXPECT_FALSE(ask(slow->front(), request_for({kBegin, kBegin + 10s})).panes.empty());
  EXPECT_EQ(scanned(), records.size());
}

}  // namespace
}  // namespace millrace::window
