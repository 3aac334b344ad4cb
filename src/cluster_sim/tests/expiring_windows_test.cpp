// Erasures of saved windows that are passing their roll-up's retention.
#include <simdjson.h>

#include "cluster_sim/tests/script.h"
#include "partition/routing/erasure.h"

namespace millrace::simulation {
namespace {

constexpr int64_t kMeters = 400;
constexpr int64_t kWindows = 40;

class ExpiringWindows : public Script {
 protected:
  // Each window of `fine` has a row for each meter, and no record is left.
  void save_and_expire_records(std::string_view follower) {
    nodes.destinations.is_faulty = false;
    nodes.destinations.on_request = std::bind_front(&ExpiringWindows::take_request, this);
    sql("CREATE TABLE r (meter bigint, ts timestamptz, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 1)");
    sql("CREATE MATERIALIZED VIEW fine WITH (retention = '{} seconds') AS SELECT window_start, meter, "
        "count(*) AS n FROM TUMBLE(r, ts, '1 second') GROUP BY 1, 2",
        (Scenario::kHeadStart + 8min) / 1s);
    sql("{}", follower);
    sql("INSERT INTO r SELECT m, {} + g * interval '1 second' FROM generate_series(1, {}) m, "
        "generate_series(0, {}) g",
        at(0), kMeters, kWindows - 1);
    sql("CALL seal('r', {})", at(kWindows + 100));
    sql("ALTER TABLE r SET (retention = '1 minute')");
    for (; sql("SELECT count(*) FROM r") != Numbers{0}; world.run_for(1s)) ASSERT_LT(world.elapsed(), 3min);
    world.run_for(15s);
    world.conditions = {.latency_max = 20ms, .job_delay_max = 100ms};
  }

  void save_total() {
    save_and_expire_records(
        "CREATE MATERIALIZED VIEW total WITH (retention = '5 years') AS SELECT window_start, "
        "sum(n)::bigint AS n FROM TUMBLE(fine, window_start, '1 second') GROUP BY 1");
  }

  void keep_erasing() {
    keep_running([this] { return fmt::format(R"(CALL erase('r', '{{"meter": {}}}'))", ++last_erased); });
  }

  // Calls `look` until no window of `fine` is left.
  void expire_windows(const std::function<void(const Numbers& meters_shown)>& look) {
    sql("ALTER MATERIALIZED VIEW fine SET (retention = '{} seconds')", (Scenario::kHeadStart - 5min) / 1s);
    for (const Duration deadline = world.elapsed() + 4min;; world.run_for(200ms)) {
      ASSERT_LT(world.elapsed(), deadline);
      const Numbers meters =
          sql("SELECT meter FROM fine WHERE window_start = {} ORDER BY 1", at(kWindows - 2));
      if (meters.empty()) return;
      look(meters);
    }
  }

  int64_t last_total() { return sql("SELECT n FROM total WHERE window_start = {}", at(kWindows - 2)).at(0); }

  void take_request(const HttpRequest& request) {
    simdjson::dom::parser parser;
    const simdjson::dom::element batch =
        parser.parse(request.body.value().data(), request.body.value().size());
    for (const simdjson::dom::element message : batch["messages"].get_array()) {
      std::set<int64_t>& meters = at_webhook[std::string(message["window_end"].get_string().value())];
      if (message["whole"].get_bool()) meters.clear();
      for (const simdjson::dom::element row : message["removed"].get_array())
        meters.erase(row["meter"].get_int64());
      for (const simdjson::dom::element row : message["rows"].get_array())
        meters.insert(row["meter"].get_int64());
    }
  }

  int64_t last_erased = 0;
  std::map<std::string, std::set<int64_t>> at_webhook;  // The meters, by window.
};

TEST_F(ExpiringWindows, ATotalNeverGoesBackUpAmidErasures) {
  save_total();
  for (int client = 0; client < 3; ++client) keep_erasing();
  world.run_for(5s);
  int64_t least = kMeters;
  expire_windows([&](const Numbers& meters) { least = std::ssize(meters); });
  world.run_for(20s);
  EXPECT_LT(least, kMeters);
  EXPECT_LE(last_total(), least);
}

TEST_F(ExpiringWindows, ATotalGetsAnErasureWhoseNodeDiedAfterBlankingRows) {
  save_total();
  world.conditions.latency_max = 200ms;
  const partition::TableId saved_in =
      nodes.node(0)->partitions.clock(Scenario::kTable)->reading().marks.rollups.all()[0].saved_in;
  const auto has_rule = [&]() -> Task<bool> {
    const partition::ErasureCommand ask{saved_in, 0, partition::ErasureCommand::Read{}};
    co_return (co_await send(nodes.node(0)->router, ask)).progress.last_rule > 0;
  };
  keep_erasing();
  while (!world.run(has_rule())) ASSERT_LT(world.elapsed(), 5min);
  nodes.machine(1).kill();
  world.conditions = {};
  nodes.start(1);
  await_health();
  ASSERT_EQ(last_total(), kMeters) << "the call was to fail before it was restated";
  expire_windows([](const Numbers& meters) { ASSERT_EQ(std::ssize(meters), kMeters - 1); });
  EXPECT_EQ(last_total(), kMeters - 1);
}

TEST_F(ExpiringWindows, ADestinationGetsEveryErasureThatItsViewHasShown) {
  save_and_expire_records(fmt::format(
      "CREATE PUBLICATION p FOR TABLE fine WITH (connector = 'webhook', url = 'http://receiver/', from = {})",
      "'2000-01-01Z'"));
  for (int client = 0; client < 3; ++client) keep_erasing();
  world.run_for(5s);
  Numbers last_shown;
  expire_windows([&](const Numbers& meters) { last_shown = meters; });
  world.run_for(20s);
  EXPECT_LT(std::ssize(last_shown), kMeters);
  ASSERT_EQ(std::ssize(at_webhook), kWindows);
  EXPECT_THAT(std::next(at_webhook.rbegin())->second, testing::IsSubsetOf(last_shown));
  EXPECT_EQ(sql("SELECT count(*) FROM millrace.publications WHERE state = 'running'"), Numbers{1});
}

}  // namespace
}  // namespace millrace::simulation
