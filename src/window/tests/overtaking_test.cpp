// A leader's seal may run beside its scan of the same records.
#include "partition/clock/client.h"
#include "window/sharing/sharing.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using Purpose = PullTerms::Purpose;

class Overtaking : public ClusterTest {
 protected:
  void write_minute_from(Timestamp time) {
    std::vector<Record> some;
    while (some.size() < 100) some.push_back({++meters, time + world->random().between(0s, 59s)});
    write(some, {});
  }

  // How many records the leader of the first partition has in the panes that it gives.
  Task<> count(Purpose purpose, TimeRange range, std::optional<uint64_t>& records) {
    const PullPanes request{{table->id, purpose}, table->partition_ids(), {{set->id, set->encoded, range}}};
    const PullPanes::Reply reply =
        or_throw(co_await router->rpc().call(router->leader(*table, 0), request, 5s));
    records = 0;
    for (const PackedPane& pane : reply.sets.at(0).panes) *records += pane.records;
  }

  uint64_t count_now(Purpose purpose, TimeRange range) {
    std::optional<uint64_t> records;
    world->run(count(purpose, range, records));
    return records.value();
  }

  SharedPaneSet set;
  int64_t meters = 0;
};

TEST_F(Overtaking, ASealCountsEachRecordOnceWheneverItComes) {
  costs = {.cores = 4, .job = 30ms};
  form();
  const ModelView model{.window = {5s, 5s}, .keys = {"district"}};
  set = unshared(compile(std::make_shared<catalog::ViewDef>(model.def("v", table->id)), *table));
  Timestamp sealed = sim::World::kStart - 1h;
  for (int round = 0; round < 30; ++round) {
    // A long one needs the filler.
    const TimeRange range{sealed, sealed + (round % 5 == 4 ? 45s : 5s)};
    write_minute_from(sealed);
    count_now(Purpose::kRefresh, {.begin = sealed});
    write_minute_from(sealed);
    world->run_for(8s);  // The leader fills unasked.
    write_minute_from(sealed);
    world->run(partition::seal(*router, table->id, range.end));

    std::optional<uint64_t> open;
    TaskScope refreshing;
    refreshing.spawn(count(Purpose::kRefresh, {.begin = sealed}, open));
    world->run_for(round * 2ms);
    const uint64_t first = count_now(Purpose::kSeal, range);
    ASSERT_TRUE(world->run_until([&] { return open.has_value(); }));

    const uint64_t stored = count_now(Purpose::kOnce, range);
    EXPECT_EQ(first, stored) << round;
    EXPECT_EQ(count_now(Purpose::kSeal, range), stored) << round;  // As for another shard.
    EXPECT_EQ(open, count_now(Purpose::kOnce, {sealed, sealed + 1min})) << round;
    EXPECT_GT(open, 0);
    sealed = range.end;
  }
}

TEST_F(Overtaking, ARefreshThatIsAheadOfAnotherShardsSealMakesItReadNothingAgain) {
  form();
  const ModelView model{.window = {5s, 5s}, .keys = {"district"}};
  set = unshared(compile(std::make_shared<catalog::ViewDef>(model.def("v", table->id)), *table));
  const Timestamp begin = sim::World::kStart - 1h;
  const TimeRange range{begin, begin + 35s};
  write_minute_from(begin);
  count_now(Purpose::kRefresh, {.begin = begin});
  world->run(partition::seal(*router, table->id, range.end));
  const int64_t scanned = metric("window_records_scanned_total");
  count_now(Purpose::kRefresh, {.begin = range.end});
  const uint64_t sealed = count_now(Purpose::kSeal, range);
  EXPECT_EQ(metric("window_records_scanned_total"), scanned);
  EXPECT_EQ(sealed, count_now(Purpose::kOnce, range));
}

}  // namespace
}  // namespace millrace::window
