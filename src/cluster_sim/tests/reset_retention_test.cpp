// Reads of a roll-up whose retention is reset meanwhile, which drops the table of its saved windows.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

using ResetRetention = Script;

TEST_F(ResetRetention, AReadThatPatchesSavedWindowsGoesOnFromTheRecords) {
  constexpr int kWindows = 200;
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 2)");
  sql("INSERT INTO r SELECT 0, {} + g * interval '1 second' FROM generate_series(1, {}) g", at(0), kWindows);
  sql("CALL seal('r', {})", at(10 * kWindows));
  sql("CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) AS n FROM TUMBLE(r, ts, '1 second') "
      "GROUP BY 1");
  world.conditions = {.latency_max = 30ms, .job_delay_max = 50ms};
  int late = 0;
  keep_running([&] {
    ++late;
    return fmt::format("INSERT INTO r VALUES ({}, {})", late, at(late * 37 % kWindows));
  });
  int reads = 0;
  for (int reader = 0; reader < 4; ++reader) {
    keep_running([&] {
      ++reads;
      return "SELECT sum(n) FROM v";
    });
  }
  for (int round = 0; round < 4; ++round) {
    sql("ALTER MATERIALIZED VIEW v SET (retention = '10 years')");
    // The readers are then amid their patching, since each has several stretches to patch.
    const auto patched = [&] { return nodes.counters()["window_patched_reads_total"]; };
    for (const int64_t had = patched(); patched() == had; world.run_for(20ms))
      ASSERT_LT(world.elapsed(), 5min);
    sql("ALTER MATERIALIZED VIEW v RESET (retention)");
    const int before = reads;
    ASSERT_TRUE(world.run_until([&] { return reads >= before + 8; }, 60s));
  }
}

}  // namespace
}  // namespace millrace::simulation
