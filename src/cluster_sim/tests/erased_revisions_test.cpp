// How soon provisional rows lose an erased key.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

using ErasedRevisions = Script;

TEST_F(ErasedRevisions, AnErasureThatComesAloneIsRevisedAtOnce) {
  sql("CREATE TABLE r (meter bigint, ts timestamptz, g bigint, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 3)");
  sql("CREATE MATERIALIZED VIEW v WITH (revise_every = '15 minutes') AS SELECT g, count(*), window_end "
      "FROM TUMBLE(r, ts, '1000 days') GROUP BY 1, 3");
  sql("CALL seal('r', {})", at(10));
  sql("INSERT INTO r SELECT m, {} + s * interval '1 second', m FROM generate_series(1, 9) m, "
      "generate_series(0, 40, 4) s",
      at(0));
  subscribe("v", window::Emit::kAll);
  for (int64_t meter = 1; meter <= 3; ++meter) {
    world.run_for(10s);
    sql("INSERT INTO r VALUES (9, {}, 9)", at(static_cast<int>(4 * meter - 100)));  // For a restatement.
    world.run_for(10s);
    sql("SELECT g FROM v");  // The leaders then have snapshots from just before the erasure.
    events.clear();
    sql(R"(CALL erase('r', '{{"meter": {}}}'))", meter);
    const auto removes_it = [meter](const window::EventPtr& event) {
      return event->removed.rows > 0 && event->removed.columns[0].as<int64_t>()[0] == meter;
    };
    EXPECT_TRUE(world.run_until([&] { return std::ranges::any_of(events, removes_it); }, 2s)) << meter;
  }
}

}  // namespace
}  // namespace millrace::simulation
