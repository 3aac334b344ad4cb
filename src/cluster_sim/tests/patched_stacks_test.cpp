// Changes that reach many saved windows of a roll-up on another view.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

using PatchedStacks = Script;

TEST_F(PatchedStacks, WindowsThatLoseTheirMaximumAreReadAgainTogether) {
  sql("CREATE TABLE r (meter int, ts timestamptz, load bigint, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE MATERIALIZED VIEW fine AS SELECT window_start, window_end, meter % 2 AS g, max(load) AS top "
      "FROM TUMBLE(r, ts, INTERVAL '1 second') GROUP BY 1, 2, 3");
  sql("CREATE MATERIALIZED VIEW coarse WITH (retention = '5 years') AS "
      "SELECT window_start, window_end, g, max(top) AS top "
      "FROM HOP(fine, window_start, INTERVAL '2 seconds', INTERVAL '4 seconds') GROUP BY 1, 2, 3");
  sql("INSERT INTO r SELECT m, {} + s * INTERVAL '1 second', 1000 * m + s "
      "FROM generate_series(0, 3) m, generate_series(0, 199) s",
      at(0));
  sql("CALL seal('r', {})", at(400));
  world.run_for(60s);

  const int64_t steps_before = nodes.counters()["window_read_steps_total"];
  // One group changes in the first 40 windows, and the other in the last 40.
  sql("DELETE FROM r WHERE (meter = 2 AND ts < {}) OR (meter = 3 AND ts >= {})", at(80), at(120));
  const auto expect_right = [this] {
    EXPECT_EQ(sql("SELECT top FROM coarse ORDER BY window_end, g"),
              sql("SELECT max(load) FROM HOP(r, ts, INTERVAL '2 seconds', INTERVAL '4 seconds') "
                  "GROUP BY window_end, meter % 2 ORDER BY window_end, meter % 2"));
  };
  expect_right();
  world.run_for(60s);
  expect_right();
  EXPECT_GT(nodes.counters()["window_groups_read_again_total"], 80);
  EXPECT_LT(nodes.counters()["window_read_steps_total"] - steps_before, 60);
}

}  // namespace
}  // namespace millrace::simulation
