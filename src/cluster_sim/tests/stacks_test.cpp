// Roll-ups on roll-ups, whose records have expired.
#include "backup/command/commands.h"
#include "cluster_sim/tests/script.h"
#include "partition/host/hosted_table.h"

namespace millrace::simulation {
namespace {

constexpr int64_t kWindows = 200;

class Stacks : public Script {
 protected:
  // Each window has one record, of meter 1. They are corrected from 1 to 2, and expire before the upper
  // roll-up has saved that.
  void expire_before_totals_are_saved(std::string_view keys) {
    sql("CREATE TABLE r (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 1)");
    sql("CREATE MATERIALIZED VIEW fine WITH (retention = '5 years') AS SELECT {0}, sum(kwh) AS kwh "
        "FROM TUMBLE(r, ts, '1 second') GROUP BY {0}",
        keys);
    sql("CREATE MATERIALIZED VIEW coarse WITH (retention = '5 years') AS SELECT window_start, "
        "sum(kwh) AS kwh FROM TUMBLE(fine, window_start, '2 seconds') GROUP BY 1");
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
  }

  Numbers total() { return sql("SELECT coalesce(sum(kwh), 0)::bigint FROM coarse"); }
};

TEST_F(Stacks, AnErasureLowersATotalThatStillLacksAChange) {
  expire_before_totals_are_saved("window_start, meter");
  world.conditions = {};
  sql(R"(CALL erase('r', '{{"meter": 1}}'))");
  EXPECT_EQ(sql("SELECT count(*) FROM fine"), Numbers{0});
  EXPECT_EQ(total(), Numbers{0});
  world.run_for(1min);
  EXPECT_EQ(total(), Numbers{0});
}

TEST_F(Stacks, ASourceKeepsItsWindowsUntilTheTotalHasSavedAnErasure) {
  expire_before_totals_are_saved("window_start, meter");
  const sim::Conditions slow = std::exchange(world.conditions, {});
  world.run_for(1min);
  world.conditions = slow;
  sql(R"(CALL erase('r', '{{"meter": 1}}'))");
  sql("ALTER MATERIALIZED VIEW fine SET (retention = '1 minute')");
  world.run_for(5min);
  EXPECT_EQ(total(), Numbers{0});
}

TEST_F(Stacks, ASourcesLastWindowExpiresThoughTheTotalEndsWithIt) {
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE MATERIALIZED VIEW fine WITH (retention = '5 years') AS SELECT window_start, meter, "
      "count(*) AS kwh FROM TUMBLE(r, ts, '10 seconds') GROUP BY 1, 2");
  sql("CREATE MATERIALIZED VIEW coarse WITH (retention = '5 years') AS SELECT window_start, "
      "sum(kwh) AS kwh FROM TUMBLE(fine, window_start, '1 minute') GROUP BY 1");
  sql("INSERT INTO r SELECT 1, date_trunc('minute', {}::timestamptz) + g * interval '1 second' "
      "FROM generate_series(0, 59) g",
      at(0));
  sql("CALL seal('r', {})", at(200));
  sql("ALTER TABLE r SET (retention = '1 minute')");
  sql("ALTER MATERIALIZED VIEW fine SET (retention = '1 minute')");
  world.run_for(5min);
  EXPECT_EQ(sql("SELECT count(*) FROM fine"), Numbers{0});
  EXPECT_EQ(total(), Numbers{60});
}

TEST_F(Stacks, ASourceThatWasKeptForEverWaitsForThatToo) {
  expire_before_totals_are_saved("window_start, meter");
  const sim::Conditions slow = std::exchange(world.conditions, {});
  sql("ALTER MATERIALIZED VIEW fine SET (retention = 'forever')");
  world.run_for(1min);
  world.conditions = slow;
  sql(R"(CALL erase('r', '{{"meter": 1}}'))");
  sql("ALTER MATERIALIZED VIEW fine SET (retention = '1 minute')");
  world.run_for(5min);
  EXPECT_EQ(total(), Numbers{0});
}

TEST_F(Stacks, ALoweredTotalStaysSoThoughItsSourceWasAboutToExpire) {
  expire_before_totals_are_saved("window_start, meter");
  const sim::Conditions slow = std::exchange(world.conditions, {});
  const Duration age = world.wall_time() - Scenario::kFirstEventTime;
  sql("ALTER MATERIALIZED VIEW fine SET (retention = '{} seconds')", (age + 2min) / 1s);
  world.run_for(1min);
  world.conditions = slow;
  sql(R"(CALL erase('r', '{{"meter": 1}}'))");
  // Its windows are due within ten minutes anyway. This has them go sooner than the slow saver gets to them.
  sql("ALTER MATERIALIZED VIEW fine SET (retention = '{} seconds')", (age - 6min) / 1s);
  world.run_for(5min);
  EXPECT_EQ(sql("SELECT count(*) FROM fine"), Numbers{0});
  EXPECT_EQ(total(), Numbers{0});
}

TEST_F(Stacks, AnErasureThatIsPausedUntilItsSourceHasExpiredDoesNotSayThatItLoweredTheTotal) {
  expire_before_totals_are_saved("window_start, meter");
  world.conditions = {};
  world.run_for(1min);
  std::optional<Result<Answer>> outcome;
  const std::string erase = R"(CALL erase('r', '{"meter": 1}'))";
  const auto call = [&]() -> Task<> {
    try {
      outcome = co_await run_sql(*nodes.node(2), erase);
    } catch (const Error& error) {
      outcome = std::unexpected(error);
    }
  };
  nodes.spawn(2, [&] { return call(); });
  const auto table = nodes.node(0)->partitions.find(nodes.newest_catalog()->stream_table("r")->id);
  ASSERT_TRUE(
      world.run_until([&] { return table->replicas().at(0)->store().header().erasures.last_rule > 0; }));
  nodes.machine(2).pause();
  world.run_for(10s);
  sql("ALTER MATERIALIZED VIEW fine SET (retention = '1 minute')");
  world.run_for(5min);
  ASSERT_EQ(sql("SELECT count(*) FROM fine"), Numbers{0});
  nodes.machine(2).resume();
  ASSERT_TRUE(world.run_until([&] { return outcome.has_value(); }));
  EXPECT_EQ(total(), Numbers{2 * kWindows});
  ASSERT_FALSE(outcome->has_value()) << (*outcome)->warnings;
  EXPECT_TRUE(outcome->error().is(sqlstate::kUnavailable));
  EXPECT_THAT(world.run(run_sql(*nodes.node(0), erase)).warnings,
              testing::HasSubstr("stay as they are, in: coarse"));
}

TEST_F(Stacks, ARestoredTotalHasTheChangesThatOnlyItsSourceHadSaved) {
  sim::Machine& client = world.add_client();
  backup::MemoryStore store(client.runtime(), nodes.objects);
  const backup::Session session{client.emplace<Rpc>(client.runtime()), nodes.addresses(),
                                [](const std::string&) {}};
  expire_before_totals_are_saved("window_start, meter");
  world.conditions = {};
  world.run(backup::save(session, {{}, store}));
  sql("DROP TABLE r CASCADE");
  world.run(backup::restore(session, {{}, store}, {}));
  EXPECT_EQ(total(), Numbers{2 * kWindows});

  sql(R"(CALL erase('r', '{{"meter": 1}}'))");
  sql("DROP TABLE r CASCADE");
  world.run(backup::restore(session, {{}, store}, {}));
  EXPECT_EQ(sql("SELECT count(*) FROM fine"), Numbers{0});
  EXPECT_EQ(total(), Numbers{0});
  world.run_for(10s);
  EXPECT_EQ(total(), Numbers{0});
}

TEST_F(Stacks, ALossKeepsTheChangesThatOnlyTheSourceHasSaved) {
  expire_before_totals_are_saved("window_start");
  for (const size_t lost : {1, 2}) {
    nodes.machine(lost).wipe_disk();
    nodes.start(lost);
  }
  world.conditions = {};
  world.run_for(5s);
  ASSERT_EQ(world.run(operators.accept_loss({})), "");
  await_health();
  world.run_for(30s);
  ASSERT_EQ(sql("SELECT sum(kwh)::bigint FROM fine"), Numbers{2 * kWindows});
  EXPECT_EQ(total(), Numbers{2 * kWindows});
}

}  // namespace
}  // namespace millrace::simulation
