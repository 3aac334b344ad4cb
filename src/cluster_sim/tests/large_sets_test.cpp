// Pane sets whose windows come in pages, or that outgrow their memory.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

using testing::ElementsAre;

Scenario with_small_limits() {
  Scenario scenario;
  scenario.view_tuning.merged_bytes_max = 20'000;
  scenario.view_tuning.window_bytes_max = 0;
  scenario.view_tuning.page_rows = 1;
  return scenario;
}

class LargeSets : public Script {
 protected:
  LargeSets() : Script(with_small_limits()) {}
};

TEST_F(LargeSets, TheKeptPagesOfAnOpenWindowFollowAPredecessorThatComesInAnEarlierOne) {
  sql("CREATE TABLE r (meter bigint, ts timestamptz, total bigint, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE MATERIALIZED VIEW v AS SELECT window_end, r.meter, sum(r.total - p.total)::bigint AS used "
      "FROM TUMBLE(r, ts, '10 seconds') r JOIN PREVIOUS(r, r.ts, within => '1 minute') p ON p.meter = "
      "r.meter "
      "GROUP BY 1, 2");
  sql("CALL seal('r', {})", at(0));
  sql("INSERT INTO r VALUES (1, {0}, 0), (2, {0}, 0), (1, {1}, 100), (2, {1}, 200)", at(1), at(11));
  const auto used = [this] { return sql("SELECT used FROM v WHERE window_end = {} ORDER BY meter", at(20)); };
  world.run_for(2s);
  ASSERT_THAT(used(), ElementsAre(100, 200));
  sql("INSERT INTO r VALUES (1, {}, 70)", at(5));
  EXPECT_THAT(used(), ElementsAre(30, 200));
}

TEST_F(LargeSets, VacuumDoesNotWaitForTheCopiesOfASuspendedSet) {
  sql("CREATE TABLE r (meter bigint, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE MATERIALIZED VIEW v AS SELECT window_end, meter, count(*) "
      "FROM HOP(r, ts, '10 seconds', '10 minutes') GROUP BY 1, 2");
  // Or it would gain a shard when the set is suspended, and all copies would begin anew.
  or_throw(world.run(nodes.node(0)->catalog.change(catalog::AddShards{Scenario::kTable, 2})));
  sql("CALL seal('r', {})", at(0));
  sql("INSERT INTO r VALUES (1, {})", at(1));
  sql("CALL seal('r', {})", at(10));
  world.run_for(5s);
  sql("INSERT INTO r SELECT m, {} FROM generate_series(2, 3000) m", at(11));
  sql("CALL seal('r', {})", at(20));
  ASSERT_TRUE(world.run_until([&] { return nodes.counters()["window_pane_sets_suspended_total"] > 0; }, 5s));
  sql(R"(CALL erase('r', '{{"meter": 1}}'))");
  const Duration began = world.elapsed();
  sql("VACUUM r");
  EXPECT_LT(world.elapsed() - began, 45s);
}

TEST_F(LargeSets, VacuumDoesNotWaitForTheCopyOfASetThatASuspendedOneHasReplaced) {
  sql("CREATE TABLE r (meter bigint, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  const auto create_view = [this](std::string_view name, std::string_view aggregate) {
    sql("CREATE MATERIALIZED VIEW {} AS SELECT window_end, meter, {} "
        "FROM HOP(r, ts, '10 seconds', '10 minutes') GROUP BY 1, 2",
        name, aggregate);
  };
  create_view("v", "count(*)");
  or_throw(world.run(nodes.node(0)->catalog.change(catalog::AddShards{Scenario::kTable, 2})));
  sql("CALL seal('r', {})", at(0));
  sql("INSERT INTO r VALUES (1, {})", at(1));
  sql("CALL seal('r', {})", at(10));
  world.run_for(5s);
  // It misses the first set's suspension, after which the merger leaves that set at once.
  nodes.pause(2);
  world.run_for(5s);
  sql("INSERT INTO r SELECT m, {} FROM generate_series(2, 3000) m", at(11));
  sql("CALL seal('r', {})", at(20));
  ASSERT_TRUE(world.run_until([&] { return nodes.counters()["window_pane_sets_suspended_total"] > 0; }, 5s));
  create_view("w", "count(*), max(ts)");
  world.run_for(10s);
  nodes.resume(2);
  await_health();
  sql(R"(CALL erase('r', '{{"meter": 1}}'))");
  bool is_done = false;
  const auto vacuum = [&] -> Task<> {
    co_await run_sql(*nodes.node(0), "VACUUM r");
    is_done = true;
  };
  nodes.spawn(0, [&] { return vacuum(); });
  EXPECT_TRUE(world.run_until([&] { return is_done; }, 45s));
}

}  // namespace
}  // namespace millrace::simulation
