// Roll-ups on roll-ups, whose records have expired.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

using Stacks = Script;

TEST_F(Stacks, ALossKeepsTheChangesThatOnlyTheSourceHasSaved) {
  constexpr int kWindows = 200;
  sql("CREATE TABLE r (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE MATERIALIZED VIEW fine WITH (retention = '5 years') AS SELECT window_start, sum(kwh) AS kwh "
      "FROM TUMBLE(r, ts, '1 second') GROUP BY 1");
  sql("CREATE MATERIALIZED VIEW coarse WITH (retention = '5 years') AS SELECT window_start, sum(kwh) AS kwh "
      "FROM TUMBLE(fine, window_start, '2 seconds') GROUP BY 1");
  sql("INSERT INTO r SELECT 1, {} + g * interval '2 seconds', 1 FROM generate_series(1, {}) g", at(0),
      kWindows);
  sql("CALL seal('r', {})", at(2 * kWindows + 10));
  world.run_for(5s);
  // The upper saver then takes longer than retention waits for subscribers.
  world.conditions = {.latency_max = 50ms, .job_delay_max = 100ms};
  sql("UPDATE r SET kwh = 2");
  sql("ALTER TABLE r SET (retention = '1 minute')");
  while (sql("SELECT count(*) FROM r") != Numbers{0}) {
    ASSERT_LT(world.elapsed(), 10min);
    world.run_for(1s);
  }
  const auto total = [&] { return sql("SELECT sum(kwh)::bigint FROM coarse"); };

  for (const size_t lost : {1, 2}) {
    nodes.machine(lost).wipe_disk();
    nodes.start(lost);
  }
  world.conditions = {};
  world.run_for(5s);
  ASSERT_EQ(world.run(operators.accept_loss({})), "");
  await_health();
  world.run_for(30s);
  ASSERT_EQ(sql("SELECT sum(kwh)::bigint FROM fine"), Numbers{int64_t{2} * kWindows});
  EXPECT_EQ(total(), Numbers{int64_t{2} * kWindows});
}

}  // namespace
}  // namespace millrace::simulation
