// A window has too many groups for a node's memory, and its records move between them while it is read.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

constexpr int64_t kGroups = 100'000;

Scenario with_little_memory() {
  Scenario scenario;
  scenario.memory_bytes = 32 << 20;
  return scenario;
}

class SlicedWindows : public Script {
 protected:
  SlicedWindows() : Script(with_little_memory()) {
    sql("CREATE TABLE r (meter int, ts timestamptz, feeder bigint, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 1)");
    for (int first = 0; first < kGroups; first += 2000)
      sql("INSERT INTO r SELECT g, {}, g FROM generate_series({}, {}) g", at(1), first, first + 1999);
  }

  // Only the groups of these meters pass the view's HAVING.
  static constexpr std::string_view kMove = "UPDATE r SET feeder = feeder + 100000 WHERE meter < 40";
  static constexpr std::string_view kGrouped =
      "SELECT window_start, feeder, min(meter) AS meter, count(*), sum(feeder), max(feeder) FROM TUMBLE({}, "
      "'10 seconds') "
      "GROUP BY 1, 2 HAVING min(meter) < 40";
};

TEST_F(SlicedWindows, AViewOnAViewCountsEachRecordOnce) {
  sql("CREATE MATERIALIZED VIEW fine AS SELECT window_start AS t, meter, max(feeder) AS feeder "
      "FROM TUMBLE(r, ts, '5 seconds') GROUP BY 1, 2");
  sql("CREATE MATERIALIZED VIEW v AS {}", fmt::format(kGrouped, "fine, t"));
  sql("CALL seal('r', {})", at(3600));
  world.conditions = {.latency_max = 5ms, .job_delay_max = 5ms};
  keep_running([] { return std::string(kMove); });
  EXPECT_EQ(sql("SELECT count(*) FROM v GROUP BY meter"), Numbers(40, 1));
}

TEST_F(SlicedWindows, AViewOnATopHasOneWinnerOfEachPlace) {
  sql("CREATE MATERIALIZED VIEW fine AS SELECT * FROM (SELECT window_start, meter / 2 AS pair, meter, "
      "row_number() OVER (PARTITION BY window_start, meter / 2 ORDER BY max(feeder)) AS place "
      "FROM TUMBLE(r, ts, '5 seconds') WHERE meter < 10000 GROUP BY 1, 2, 3) ranked WHERE place <= 1");
  // Only this one is too large, by its long keys.
  sql("CREATE MATERIALIZED VIEW v AS SELECT window_start, repeat(meter::text, 400), min(pair) AS pair "
      "FROM TUMBLE(fine, window_start, '10 seconds') GROUP BY 1, 2 HAVING min(pair) < 40");
  sql("CALL seal('r', {})", at(3600));
  world.conditions = {.latency_max = 5ms, .job_delay_max = 5ms};
  keep_running(
      [] { return std::string("UPDATE r SET feeder = -feeder WHERE meter < 80 AND meter % 2 = 1"); });
  for (int read = 0; read < 3; ++read) EXPECT_EQ(sql("SELECT count(*) FROM v GROUP BY pair"), Numbers(40, 1));
}

}  // namespace
}  // namespace millrace::simulation
