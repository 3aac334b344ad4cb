// A roll-up's windows lose their records while its saver is computing them again.
#include "catalog/model/rollups.h"
#include "cluster_sim/tests/script.h"
#include "partition/clock/client.h"
#include "partition/clock/protocol.h"

namespace millrace::simulation {
namespace {

using FrozenWindows = Script;

// The records stay on disk for the subscribers, so a saver that is at work can still read them.
TEST_F(FrozenWindows, GetNoChangeThatWasMadeAfterTheirRecordsExpired) {
  constexpr int kWindows = 100;
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE TABLE d (meter int, since timestamptz, x bigint, PRIMARY KEY (meter, since)) "
      "WITH (valid_from = 'since')");
  sql("INSERT INTO d VALUES (1, {}, 0)", at(0));
  sql("INSERT INTO r SELECT 1, {} + g * interval '1 hour' FROM generate_series(1, {}) g", at(0), kWindows);
  sql("CREATE MATERIALIZED VIEW v WITH (retention = '5 years') AS SELECT window_start, max(x) AS x "
      "FROM TUMBLE(r, ts, '1 second') r JOIN AS_OF(d, r.ts) d USING (meter) GROUP BY 1");
  sql("CALL seal('r', {})", at(2 * kWindows * 3600));
  world.run_for(30s);

  // The records are due, but wait for a hold that nobody renews. Changes cannot hold them any longer then.
  world.run(partition::hold_records(nodes.node(0)->router, Scenario::kTable, 1, "a test", kEndOfTime));
  sql("ALTER TABLE r SET (retention = '1 minute')");
  world.run_for(partition::ClockCommand::HoldRecords::kLease - 10s);
  const auto recomputations = [&] { return nodes.counters()["window_recomputations_total"]; };
  const int64_t before = recomputations();
  world.conditions.job_delay_max = 50ms;
  sql("UPDATE d SET x = 1");
  for (; recomputations() == before; world.run_for(20ms)) ASSERT_LT(world.elapsed(), 5min);
  world.conditions.job_delay_max = 500ms;
  const auto marks = [&] { return nodes.node(0)->partitions.clock(Scenario::kTable)->reading().marks; };
  ASSERT_TRUE(world.run_until([&] { return marks().cutoff > kBeginningOfTime; }, 1min));
  ASSERT_EQ(marks().rollups.all()[0].saved.restated, 0) << "the saver was to be at work still";
  sql("UPDATE d SET x = 2");

  world.conditions = {};
  world.run_for(30s);
  EXPECT_EQ(sql("SELECT count(*) FROM r"), Numbers{0});
  EXPECT_EQ(sql("SELECT count(*) FROM v WHERE x < 2"), Numbers{kWindows});
  EXPECT_EQ(marks().rollups.all()[0].saved.restated, marks().restatements_done());
}

// A reader computes outdated windows for itself, and may be slower than both the saver and retention.
TEST_F(FrozenWindows, AreReadWithNoChangeThatWasMadeAfterTheirRecordsExpired) {
  constexpr int kWindows = 100;
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE TABLE d (meter int, since timestamptz, x bigint, PRIMARY KEY (meter, since)) "
      "WITH (valid_from = 'since')");
  sql("INSERT INTO d VALUES (1, {}, 0)", at(0));
  sql("INSERT INTO r SELECT 1, {} + g * interval '1 hour' FROM generate_series(1, {}) g", at(0), kWindows);
  sql("CREATE MATERIALIZED VIEW v WITH (retention = '5 years') AS SELECT max(x) AS x, window_start "
      "FROM TUMBLE(r, ts, '1 second') r JOIN AS_OF(d, r.ts) d USING (meter) GROUP BY 2");
  sql("CALL seal('r', {})", at(2 * kWindows * 3600));
  world.run_for(30s);

  world.run(partition::hold_records(nodes.node(0)->router, Scenario::kTable, 1, "a test", kEndOfTime));
  sql("ALTER TABLE r SET (retention = '1 minute')");
  world.run_for(partition::ClockCommand::HoldRecords::kLease - 10s);
  sql("UPDATE d SET x = 1");
  const auto reading =
      nodes.node(0)->windows.read({.view = catalog::find(nodes.newest_catalog()->views, "v")});
  ASSERT_TRUE(world.run(reading->next()));
  const auto marks = [&] { return nodes.node(0)->partitions.clock(Scenario::kTable)->reading().marks; };
  ASSERT_TRUE(world.run_until([&] { return marks().cutoff > kBeginningOfTime; }, 1min));
  sql("UPDATE d SET x = 2");

  Numbers rest;
  while (const std::optional<window::WindowResult> window = world.run(reading->next()))
    rest.push_back(window->rows.columns[0].as<int64_t>()[0]);
  EXPECT_EQ(rest, Numbers(kWindows - 1, 1));
}

// The saver finds that a window still has its records, and its head then waits behind a cut link while they
// expire. The parameter is how many milliseconds before that the window changes.
class DelayedHead : public Script, public testing::WithParamInterface<int> {};

TEST_P(DelayedHead, IsHeardBySubscribers) {
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE TABLE d (meter int, since timestamptz, x bigint, PRIMARY KEY (meter, since)) "
      "WITH (valid_from = 'since')");
  sql("INSERT INTO d VALUES (1, {}, 0)", at(0));
  sql("INSERT INTO r VALUES (1, {})", at(10));
  sql("CREATE MATERIALIZED VIEW v WITH (retention = '5 years', restate_within = '5 years') AS "
      "SELECT max(x) AS x, window_start "
      "FROM TUMBLE(r, ts, '1 second') r JOIN AS_OF(d, r.ts) d USING (meter) GROUP BY 2");
  sql("CALL seal('r', {})", at(100));
  world.run_for(30s);
  const auto rows_saved = [&](size_t node) -> int64_t {
    return nodes.machine(node).runtime().metrics()["window_rows_saved_total"];
  };
  const size_t saver = std::ranges::max(std::views::iota(size_t{0}, nodes.size()), {}, rows_saved);
  const size_t other = (saver + 1) % nodes.size();
  subscribe("v", window::Emit::kChanges, (saver + 2) % nodes.size());

  world.run(partition::hold_records(nodes.node(0)->router, Scenario::kTable, 1, "a test", kEndOfTime));
  sql("ALTER TABLE r SET (retention = '1 minute')");
  world.run_for(partition::ClockCommand::HoldRecords::kLease - 1ms * GetParam());
  const auto catalog = nodes.newest_catalog();
  const auto saved_in = catalog::saved_windows_of(*catalog, catalog::find(catalog->views, "v")->id);
  ASSERT_TRUE(
      nodes.node(saver)->groups.find({saved_in->id, 0})->transfer_leadership(nodes.machine(other).address()));
  const int64_t before = rows_saved(saver);
  sql("UPDATE d SET x = 1");
  world.conditions.latency_min = world.conditions.latency_max = 20ms;
  ASSERT_TRUE(world.run_until([&] { return rows_saved(saver) > before; }, 5s));
  world.run_for(120ms);  // About when the clock has answered it.
  world.cut(nodes.machine(saver).address(), nodes.machine(other).address());
  world.conditions = {};
  const auto marks = [&] { return nodes.node(other)->partitions.clock(Scenario::kTable)->reading().marks; };
  ASSERT_TRUE(world.run_until([&] { return marks().cutoff > kBeginningOfTime; }, 10s));
  world.run_for(3s);
  world.heal();
  world.run_for(70s);

  Numbers heard;
  for (const window::EventPtr& event : events) {
    ASSERT_NE(event->type, window::Event::Type::kChanged);
    if (event->rows.rows > 0) heard.push_back(event->rows.columns[0].as<int64_t>()[0]);
  }
  ASSERT_FALSE(heard.empty());
  EXPECT_EQ(sql("SELECT x FROM v"), Numbers{heard.back()});
}

INSTANTIATE_TEST_SUITE_P(FrozenWindows, DelayedHead, testing::Range(1000, 2500, 150));

}  // namespace
}  // namespace millrace::simulation
