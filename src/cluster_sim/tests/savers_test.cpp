// The savers of several roll-ups, which share a node.
#include "catalog/model/rollups.h"
#include "cluster_sim/tests/script.h"
#include "window/export/compaction.h"

namespace millrace::simulation {
namespace {

constexpr int kDay = 86'400;
constexpr int kSeconds = 200;
constexpr sim::Conditions kSlow{.latency_max = 50ms, .job_delay_max = 100ms};

class Savers : public Script {
 protected:
  // Meter 1 has a few records, and a day later meter 2 has many.
  Savers() {
    sql("CREATE TABLE r (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 1)");
    sql("INSERT INTO r SELECT 1, {} + g * interval '1 second', 1 FROM generate_series(0, 3) g", at(0));
    sql("INSERT INTO r SELECT 2, {} + g * interval '1 second', 1 FROM generate_series(1, {}) g", at(kDay),
        kSeconds);
    sql("CALL seal('r', {})", at(kDay + 2 * kSeconds));
  }

  void create_rollup(std::string_view name, std::string_view windows) {
    sql("CREATE MATERIALIZED VIEW {} WITH (retention = '5 years') AS SELECT window_start, meter, "
        "sum(kwh)::bigint AS kwh FROM TUMBLE({}) GROUP BY 1, 2",
        name, windows);
  }

  partition::ClockState marks() { return nodes.node(0)->partitions.clock(Scenario::kTable)->reading().marks; }

  partition::RollupMark mark_of(const std::string& view) {
    return *marks().rollups.of_view(catalog::find(nodes.newest_catalog()->views, view)->plan_id());
  }
};

TEST_F(Savers, ANewRollupJoinsADimensionThatNoViewJoinedWhenALateRecordCame) {
  sql("CREATE TABLE d (meter int, since timestamptz, x int, PRIMARY KEY (meter, since)) "
      "WITH (valid_from = 'since', colocate_with = 'r')");
  sql("INSERT INTO d VALUES (3, {}, 7)", at(0));
  create_rollup("plain", "r, ts, '10 seconds'");
  world.run_for(5s);
  // A restatement comes at most every two seconds, so the second record waits for its number.
  for (const int second : {1, 2}) {
    sql("INSERT INTO r VALUES (3, {}, 1)", at(second));
    world.run_for(300ms);
  }
  sql("CREATE MATERIALIZED VIEW joining WITH (retention = '5 years') AS SELECT window_start, sum(x) AS x "
      "FROM TUMBLE(r, ts, '10 seconds') r JOIN AS_OF(d, r.ts) d USING (meter) GROUP BY 1");
  world.run_for(10s);
  EXPECT_EQ(nodes.counters()["window_saves_failed_total"], 0);
  EXPECT_EQ(mark_of("joining").saved.restated, marks().restatements_done());
  EXPECT_EQ(sql("SELECT x FROM joining"), Numbers{14});
}

class BusySavers : public Savers {
 protected:
  static constexpr size_t kSavers = 4;

  // The order in which four roll-ups end their batches, while such statements keep changing the records.
  std::string order_of_batches(std::function<std::string()> change) {
    std::map<std::string, uint32_t> saved{{"a", 0}, {"b", 0}, {"c", 0}, {"d", 0}};
    for (const std::string& view : std::views::keys(saved)) create_rollup(view, "r, ts, '10 seconds'");
    world.run_for(5s);
    world.conditions = kSlow;
    keep_running(std::move(change));
    // As for one VACUUM after another.
    for (auto& [view, restated] : saved) {
      restated = mark_of(view).saved.restated;
      nodes.spawn(0, [node = nodes.node(0), saved_in = mark_of(view).saved_in] {
        return window::await_rewriting(node->router, node->catalog, saved_in, {.saved = UINT32_MAX});
      });
    }
    std::string order;
    for (; order.size() < 3 * kSavers && world.elapsed() < 10min; world.run_for(100ms)) {
      for (auto& [view, restated] : saved) {
        if (const uint32_t now = mark_of(view).saved.restated; std::exchange(restated, now) < now)
          order += view;
      }
    }
    EXPECT_GE(order.size(), 3 * kSavers);
    return order;
  }
};

// A batch that patches one window takes one turn. One that waits for a scan would give up its place.
TEST_F(BusySavers, NoneHasTwoTurnsWhileAnotherWaits) {
  const std::string turns = order_of_batches(
      [meter = 2]() mutable { return fmt::format("INSERT INTO r VALUES ({}, {}, 1)", ++meter, at(1)); });
  for (size_t first = 0; first + kSavers <= turns.size(); ++first) {
    const std::string round = turns.substr(first, kSavers);
    ASSERT_EQ(std::set(round.begin(), round.end()).size(), kSavers) << turns;
  }
}

// These take several turns and a scan, so within a round they may end in any order.
TEST_F(BusySavers, NoneGetsTwoBatchesAheadOfAnother) {
  const std::string order = order_of_batches([] { return "UPDATE r SET kwh = kwh + 1"; });
  std::map<char, int> batches{{'a', 0}, {'b', 0}, {'c', 0}, {'d', 0}};
  for (const char view : order) {
    const int count = ++batches[view];
    ASSERT_LE(count, std::ranges::min(std::views::values(batches)) + 1) << order;
  }
}

TEST_F(Savers, TheyDoNotRestWhileAnErasureWaitsForThem) {
  create_rollup("fine", "r, ts, '1 second'");
  create_rollup("coarse", "fine, window_start, '4 seconds'");
  sql("ALTER TABLE r SET (retention = '{} seconds')", Scenario::kHeadStart / 1s - kDay / 2);
  for (; sql("SELECT count(*) FROM r WHERE meter = 1") != Numbers{0}; world.run_for(1s))
    ASSERT_LT(world.elapsed(), 10min);
  world.conditions = kSlow;
  const auto time_after_update = [&](const std::function<void()>& wait) {
    sql("UPDATE r SET kwh = kwh + 1");
    const Duration began = world.elapsed();
    wait();
    return (world.elapsed() - began) / 1ms;
  };
  const int64_t with_rests = time_after_update([&, before = mark_of("coarse").saved.restated] {
    ASSERT_TRUE(world.run_until([&] { return mark_of("coarse").saved.restated > before; }, 10min));
  });
  world.run_for(10s);
  EXPECT_LT(time_after_update([&] { sql(R"(CALL erase('r', '{{"meter": 1}}', before => {}))", at(2)); }),
            with_rests / 2);
  EXPECT_EQ(sql("SELECT kwh FROM coarse WHERE meter = 1"), Numbers{2});
}

}  // namespace
}  // namespace millrace::simulation
