// Views on views: what may be created, and that random stacks equal a recomputation from the records.
#include "query/tests/statement_test.h"
#include "window/service.h"

namespace millrace::query {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kColumns =
    "(meter int, ts timestamptz, kw int, PRIMARY KEY (meter, ts)) WITH (event_time = ts, partitions = 3";

std::string sum_of(std::string_view windows) {
  return fmt::format("SELECT window_start, window_end, meter, sum(kw) AS kw FROM {} GROUP BY 1, 2, 3",
                     windows);
}

std::string create(std::string_view name, std::string_view windows) {
  return fmt::format("CREATE OR REPLACE MATERIALIZED VIEW {} AS {}", name, sum_of(windows));
}

class StackedViews : public StatementTest {
 protected:
  StackedViews() {
    run({fmt::format("CREATE TABLE t {})", kColumns),
         "INSERT INTO t VALUES (1, '2020-03-28 23:00Z', 1), (1, '2020-03-29 21:30Z', 2), "
         "(1, '2020-03-29 22:00Z', 4), (2, '2020-03-29 05:00Z', 8)",
         create("hourly", "TUMBLE(t, ts, '1 hour')")});
  }
};

TEST_F(StackedViews, WindowsMustNest) {
  run({create("sliding", "HOP(t, ts, '1 hour', '2 hours')"), create("weekly", "TUMBLE(t, ts, '7 days')"),
       create("utc_days", "TUMBLE(t, ts, '1 day')")});
  const std::map<std::string, std::string> codes = {
      {"TUMBLE(hourly, window_start, '1 hour')", "ok"},
      {"TUMBLE(hourly, window_start, '1 month', zone => 'Europe/Berlin')", "ok"},
      {"HOP(hourly, window_start, '5 hours', '2 hours')", "ok"},
      {"TUMBLE(hourly, window_end, '1 day', closed => 'right')", "ok"},
      {"TUMBLE(hourly, window_start, '90 minutes')", "22023"},
      {"TUMBLE(hourly, window_start, '1 day', INTERVAL '1 minute')", "22023"},
      {"TUMBLE(hourly, window_start, '1 day', zone => 'Asia/Kolkata')", "22023"},
      {"TUMBLE(hourly, window_start, '1 day', zone => 'Australia/Lord_Howe')", "22023"},
      {"HOP(hourly, window_start, '30 minutes', '2 hours')", "22023"},
      {"HOP(hourly, window_start, '1 hour', '150 minutes')", "22023"},
      {"TUMBLE(weekly, window_start, '1 month')", "22023"},
      {"TUMBLE(utc_days, window_start, '1 month', zone => 'Europe/London')", "22023"},
      {"TUMBLE(sliding, window_start, '1 day')", "0A000"},
      {"TUMBLE(hourly, window_end, '1 day')", "0A000"},
      {"TUMBLE(hourly, window_start, '1 day', closed => 'right')", "0A000"},
      {"TUMBLE(hourly, window_start, '1 day') WHERE window_status = 'final'", "0A000"},
      {"hourly", "0A000"}};
  for (int number = 0; const auto& [windows, code] : codes)
    EXPECT_EQ(code_of(create(fmt::format("v{}", ++number), windows)), code) << windows;
}

TEST_F(StackedViews, DaysFollowTheirZoneAndInheritTheirClosedSide) {
  run({create("ending", "TUMBLE(t, ts, '1 hour', closed => 'right')"),
       create("a", "TUMBLE(hourly, window_start, '1 day', zone => 'Europe/Berlin')"),
       create("b", "TUMBLE(ending, window_start, '1 day', zone => 'Europe/Berlin')")});
  const auto days = [&](const std::string& view) {
    return cluster.sql("SELECT window_end, kw FROM " + view + " WHERE meter = 1 ORDER BY 1");
  };
  EXPECT_THAT(days("a"), ElementsAre("2020-03-29 22:00:00+00 | 3", "2020-03-30 22:00:00+00 | 4"));
  EXPECT_THAT(days("b"), ElementsAre("2020-03-28 23:00:00+00 | 1", "2020-03-29 22:00:00+00 | 6"));
}

TEST_F(StackedViews, FirstAndLastGoByTheSourcesWindows) {
  run(
      {"CREATE MATERIALIZED VIEW v AS SELECT first(kw), last(kw) FROM TUMBLE(hourly, window_start, '1 "
       "month') "
       "GROUP BY window_end"});
  EXPECT_THAT(cluster.sql("SELECT first, last FROM v"), ElementsAre("1 | 4"));
}

TEST_F(StackedViews, ATrendIsAnAggregateLikeAnyOther) {
  run(
      {"CREATE MATERIALIZED VIEW hours AS SELECT window_start AS hour, sum(kw) AS kw FROM TUMBLE(t, ts, '1 "
       "hour') WHERE kw IN (2, 4) GROUP BY 1",
       "CREATE MATERIALIZED VIEW v AS SELECT regr_slope(kw, extract(epoch FROM hour) / 3600) FROM "
       "TUMBLE(hours, hour, '1 month') GROUP BY window_end"});
  EXPECT_THAT(cluster.sql("SELECT regr_slope FROM v"), ElementsAre("2"));
}

TEST_F(StackedViews, ASourceStaysAsItIsWhileAViewIsOnIt) {
  run({create("daily", "TUMBLE(hourly, window_start, '1 day')"),
       create("monthly WITH (retention = 'forever')", "TUMBLE(daily, window_start, '1 month')"),
       create("hourly", "TUMBLE(t, ts, '1 hour')")});
  EXPECT_EQ(code_of(create("hourly", "TUMBLE(t, ts, '1 hour') WHERE kw > 1")), "2BP01");
  EXPECT_EQ(code_of("DROP MATERIALIZED VIEW hourly"), "2BP01");
  run({"ALTER MATERIALIZED VIEW hourly SET (retention = 'forever')",
       "ALTER MATERIALIZED VIEW hourly RENAME TO h"});
  EXPECT_EQ(code_of("ALTER MATERIALIZED VIEW h RESET (retention)"), "2BP01");
  EXPECT_THAT(cluster.sql("SELECT sum(kw) FROM monthly"), ElementsAre("15"));
  EXPECT_THAT(cluster.sql("SELECT view_name, source_view, table_name FROM millrace.views"),
              ElementsAre("daily | h | t", "h | NULL | t", "monthly | daily | t"));
  EXPECT_THAT(cluster.sql("EXPLAIN TABLE monthly"), Contains("    Source: roll-up h"));
  run({"DROP MATERIALIZED VIEW h CASCADE"});
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM millrace.views"), ElementsAre("0"));
  EXPECT_THAT(cluster.sql("SELECT table_name FROM millrace.tables"), ElementsAre("t"));
}

TEST_F(StackedViews, AStackIsEightDeepAndHasNoLoop) {
  run({create("v1", "TUMBLE(t, ts, '1 hour')")});
  EXPECT_THAT(cluster.sql(create("v1", "TUMBLE(v1, window_start, '1 hour')")),
              ElementsAre(HasSubstr("itself")));
  for (int depth = 2; depth <= 9; ++depth) {
    const std::string windows = fmt::format("TUMBLE(v{}, window_start, '1 hour')", depth - 1);
    EXPECT_EQ(code_of(create(fmt::format("v{}", depth), windows)), depth <= 8 ? "ok" : "54000");
  }
  EXPECT_THAT(cluster.sql("SELECT sum(kw) FROM v8"), ElementsAre("15"));
}

TEST_F(StackedViews, ATransactionCanCreateAndReadAStack) {
  run({"BEGIN", create("daily WITH (retention = 'forever')", "TUMBLE(hourly, window_start, '1 day')"),
       create("monthly", "TUMBLE(daily, window_end, '1 month', closed => 'right')")});
  EXPECT_THAT(cluster.sql("SELECT kw FROM monthly ORDER BY 1"), ElementsAre("7", "8"));
  run({"COMMIT"});
  EXPECT_THAT(cluster.sql("SELECT kw FROM monthly ORDER BY 1", 1), ElementsAre("7", "8"));
}

TEST_F(StackedViews, AViewIsNotCommittedOnASourceThatWasReplacedMeanwhile) {
  run({"BEGIN", create("daily", "TUMBLE(hourly, window_start, '1 day')")});
  run(cluster[1].session, {create("hourly", "TUMBLE(t, ts, '1 hour') WHERE kw > 1")});
  EXPECT_EQ(code_of("COMMIT"), "40001");
}

TEST_F(StackedViews, ARightOnTheSourceSufficesAndDeletesNoSavedWindows) {
  run({"CREATE USER ann PASSWORD 'a'"});
  cluster.world.run_for(1s);
  Session ann(cluster[0].queries, cluster.login("ann"));
  run(ann, {"CREATE USER bob PASSWORD 'b'"});
  Session bob(cluster[0].queries, cluster.login("bob"));
  const std::string daily = create("daily", "TUMBLE(hourly, window_start, '1 day')");
  EXPECT_EQ(code_of(bob, daily), "42501");
  run(ann, {"GRANT SELECT ON hourly TO bob"});
  run(bob, {daily});
  EXPECT_THAT(cluster.sql(bob, "SELECT sum(kw) FROM daily"), ElementsAre("15"));
  run(ann, {create("monthly WITH (retention = 'forever')", "TUMBLE(daily, window_start, '1 month')")});
  EXPECT_EQ(code_of(bob, "TABLE monthly"), "ok");
  EXPECT_EQ(code_of(bob, "DROP MATERIALIZED VIEW daily CASCADE"), "42501");
  run(ann, {"REVOKE SELECT ON hourly FROM bob"});
  EXPECT_EQ(code_of(bob, "TABLE daily"), "42501");
}

class StackedCosts : public StatementTest {
 protected:
  // 24 hours of 100 meters, and the watermark at the start of the last.
  StackedCosts() {
    run({fmt::format("CREATE TABLE t {})", kColumns),
         create("hourly WITH (retention = 'forever')", "TUMBLE(t, ts, '1 hour')"),
         create("daily WITH (retention = 'forever')", "TUMBLE(hourly, window_start, '1 day')")});
    run(
        {"INSERT INTO t SELECT n % 100, '2020-01-01 00:30Z'::timestamptz + n / 100 * interval '1 hour', 1 "
         "FROM generate_series(0, 2399) n"});
    run({"CALL seal('t', '2020-01-01 23:00Z')"});
    cluster.world.run_for(30s);
  }

  int64_t metric(std::string_view name) {
    int64_t total = 0;
    for (size_t node = 0; node < 3; ++node) total += cluster.machine(node).runtime().metrics()[name];
    return total;
  }

  // How many of the source's rows are aggregated for it, and how many rows are saved.
  std::pair<int64_t, int64_t> cost_of(const std::function<void()>& work) {
    const std::pair before(metric("window_source_rows_total"), metric("window_rows_saved_total"));
    work();
    cluster.world.run_for(30s);
    return {metric("window_source_rows_total") - before.first,
            metric("window_rows_saved_total") - before.second};
  }
};

TEST_F(StackedCosts, AFinalReadsOnlyTheLastWindowOfItsSource) {
  EXPECT_THAT(cost_of([&] { run({"CALL seal('t', '2020-01-02Z')"}); }), testing::Pair(100, 200));
  EXPECT_THAT(cluster.sql("SELECT count(*), min(kw), max(kw) FROM daily"), ElementsAre("100 | 24 | 24"));
}

TEST_F(StackedCosts, ALateRecordCostsAReaderAndTheSaverItsGroup) {
  cost_of([&] { run({"CALL seal('t', '2020-01-02Z')"}); });
  const auto change_and_read = [&] {
    run({"INSERT INTO t VALUES (7, '2020-01-01 03:00Z', 5)"});
    EXPECT_THAT(cluster.sql("SELECT sum(kw), max(window_status) FROM daily"), ElementsAre("2405 | restated"));
  };
  EXPECT_THAT(cost_of(change_and_read), testing::Pair(2 * 24, 2));
}

TEST_F(StackedCosts, NoSubtotalBringsBackAnErasedKey) {
  run({"ALTER TABLE t SET (retention = '1 minute')"});
  cluster.world.run_for(3min);
  EXPECT_THAT(cluster.sql("SELECT count(*) < 500 FROM t"), ElementsAre("t"));
  cost_of([&] {
    run({R"(CALL erase('t', '{"meter": 7}', before => '2020-01-01 10:00Z'))",
         "CALL seal('t', '2020-01-02Z')"});
  });
  EXPECT_THAT(cluster.sql("SELECT kw FROM daily WHERE meter IN (7, 8)"), ElementsAre("14", "24"));
}

// Table `t` has the views. Table `kept` gets the same changes, and has neither views nor a retention.
class RandomStacks : public testing::TestWithParam<int> {
 protected:
  static constexpr int kMeters = 6;

  struct Stacked {
    std::string name;
    std::string query;  // Which reads the table as `t`.
    int slide;          // In seconds.
    int overlap;
    bool outlives_records;
    std::map<Timestamp, std::map<std::string, std::string>> told;  // By end and meter.
    Timestamp changed_through = kBeginningOfTime;  // It was told that these changed, without their rows.
  };

  Lines sql(const std::string& text) {
    for (int tries = 0;; ++tries, cluster.world.run_for(500ms)) {
      Lines lines = cluster.sql(text);
      if (!lines.front().starts_with("ERROR")) return lines == Lines{"SELECT 0"} ? Lines() : lines;
      if (tries < 20 &&
          (lines.front().starts_with("ERROR 57P03") || lines.front().starts_with("ERROR 40003")))
        continue;
      ADD_FAILURE() << text << ": " << lines.front();
      return lines;
    }
  }

  void change(const std::string& before_table, const std::string& after_table) {
    for (const char* table : {"t", "kept"}) sql(fmt::format("{} {} {}", before_table, table, after_table));
  }

  void add_view(const Stacked* source) {
    static const Lines kKeys = {"meter", "meter", "meter % 3", "(kw % 2)::int"};
    static const Lines kTotals = {"sum(kw)",
                                  "sum(kw)",
                                  "max(kw)",
                                  "count(*)",
                                  "count(DISTINCT kw)",
                                  "floor(avg(kw))",
                                  "percentile_disc(0.5) WITHIN GROUP (ORDER BY kw)"};
    static const Lines kFilters = {"", "", "", "WHERE kw % 5 <> 0",
                                   "WHERE extract(second FROM window_end) <> meter * 4"};
    static const Lines kEndings = {"", "", "", "HAVING sum(kw) % 3 <> 0", "ORDER BY 3 DESC LIMIT 2"};
    const int slide = (source ? source->slide : 2) * static_cast<int>(1 + random.below(3));
    const bool hops = source && random.chance(0.2);
    const bool is_rollup = random.chance(0.6);
    const std::string select = fmt::format(
        "SELECT window_start, {} AS meter, ({})::bigint AS kw FROM HOP({}, {}, '{} s', '{} s') {} GROUP BY "
        "1, 2 ",
        random.pick(kKeys), random.pick(kTotals), source ? source->name : "t", source ? "window_start" : "ts",
        slide, hops ? 3 * slide : slide, random.pick(kFilters));
    const std::string ending = random.pick(kEndings);
    Stacked view{fmt::format("v{}", views.size()), select + ending, slide, hops ? 3 : 1,
                 is_rollup || (source && source->outlives_records)};
    sql(fmt::format("CREATE MATERIALIZED VIEW {} {} AS {}", view.name,
                    is_rollup ? "WITH (retention = '1 day')" : "", view.query));
    if (ending.starts_with("ORDER")) {
      view.query =
          "SELECT window_start, meter, kw FROM (SELECT *, row_number() OVER (PARTITION BY window_start "
          "ORDER BY kw DESC, meter) AS place FROM (" +
          select + ") a) b WHERE place <= 2";
    }
    tasks.spawn(follow(views.emplace_back(std::move(view))));
  }

  void add_stacked_view() {
    const Stacked* source = &views[random.below(views.size())];
    while (source->overlap > 1 || source->slide > 20) source = &views[random.below(views.size())];
    add_view(source);
  }

  Task<> follow(Stacked& view) {
    using enum window::Emit;
    static constexpr std::array kEmits = {kAll, kFinal, kChanges};
    const auto subscription =
        cluster[0].windows.subscribe({.views = {cluster[0].catalog.state()->views.at(view.name)},
                                      .emit = random.pick(kEmits),
                                      .from = kBeginningOfTime});
    while (true) {
      for (const window::EventPtr& event : co_await subscription->next()) {
        if (event->type == window::Event::Type::kChanged)
          view.changed_through = std::max(view.changed_through, event->window.end);
        if (event->type != window::Event::Type::kWindow) continue;
        auto& rows = view.told[event->window.end];
        if (event->whole) rows.clear();
        for (size_t row = 0; row < event->removed.rows; ++row)
          rows.erase(format::to_text(event->removed.columns[1], row));
        Lines lines;
        print_rows(event->rows, format_options("UTC", "ISO, MDY"), lines);
        for (size_t row = 0; row < lines.size(); ++row)
          rows[format::to_text(event->rows.columns[1], row)] = lines[row];
      }
    }
  }

  // A view shows its open windows up to the first that has the newest record.
  static std::string select_from(const Stacked& view) {
    return fmt::format(
        "SELECT window_start, meter, kw FROM {} WHERE window_start + interval '{} s' <= "
        "(SELECT max(ts) FROM kept) ORDER BY 1, 2",
        view.name, (view.overlap - 1) * view.slide);
  }

  Lines recomputed(const Stacked& wanted) {
    std::string with = "WITH t AS (TABLE kept)";
    for (const Stacked& view : views) with += fmt::format(", {} AS ({})", view.name, view.query);
    return sql(with + select_from(wanted));
  }

  // Without a roll-up, retention takes its oldest windows, each one whole.
  void expect_read_is_right(const Stacked& view) {
    Lines expected = recomputed(view);
    const Lines found = sql(select_from(view));
    const auto start_of = [](const std::string& line) { return line.substr(0, line.find('|')); };
    if (expires && !view.outlives_records)
      std::erase_if(expected, [&](const std::string& line) {
        return found.empty() || start_of(line) < start_of(found[0]);
      });
    EXPECT_EQ(found, expected) << view.name << " AS " << view.query;
  }

  void make_a_change() {
    const auto time = [&](Duration ago) {
      return fmt::format("'{}'", format::to_rfc3339(micros(cluster.world.wall_time() - ago)));
    };
    const uint64_t meter = random.below(kMeters);
    const Duration ago = random.between(0s, 20s);
    const std::string where =
        fmt::format("WHERE meter = {} AND ts BETWEEN {} AND {}", meter, time(ago + 5s), time(ago));
    const uint64_t kind = random.below(10);
    if (kind == 0) return change("DELETE FROM", where);
    if (kind == 1) return change("UPDATE", fmt::format("SET kw = {} {}", random.below(50), where));
    change("INSERT INTO",
           fmt::format("VALUES ({}, {}, {})", meter, time(kind < 5 ? ago : 0s), random.below(50)));
  }

  SqlCluster cluster{3, static_cast<uint64_t>(GetParam())};
  sim::Random& random = cluster.world.random();
  bool expires = GetParam() % 2 == 0;
  std::deque<Stacked> views;
  TaskScope tasks;
};

TEST_P(RandomStacks, ReadersAndSubscribersGetWhatTheRecordsGive) {
  sql(fmt::format("CREATE TABLE t {}, lateness = '1 s'{})", kColumns, expires ? ", retention = '50 s'" : ""));
  sql(fmt::format("CREATE TABLE kept {})", kColumns));
  add_view(nullptr);
  while (views.size() < 5) add_stacked_view();
  for (int step = 0; step < 240 && !HasFailure(); ++step, cluster.world.run_for(500ms)) {
    make_a_change();
    if (random.chance(0.1)) expect_read_is_right(views[random.below(views.size())]);
    if (step % 60 != 30) continue;
    const size_t victim = 1 + random.below(2);
    cluster.machine(victim).kill();
    cluster.restart(victim);
  }
  sql("CALL seal('t', now())");
  cluster.world.run_for(expires ? 4min : 70s);
  for (const Stacked& view : views) {
    expect_read_is_right(view);
    const Lines through =
        sql(fmt::format("SELECT final_through FROM millrace.views WHERE view_name = '{}'", view.name));
    EXPECT_NE(through, Lines{"NULL"});
    Lines told;
    for (const auto& [end, rows] : view.told)
      std::ranges::copy(std::views::values(rows), std::back_inserter(told));
    // It may lack the open window, or have later ones.
    Lines expected = recomputed(view);
    if (expires && !view.outlives_records && view.changed_through > kBeginningOfTime) {
      const Timestamp start = view.changed_through - 1s * view.slide * (view.overlap - 1);
      const std::string first =
          sql(fmt::format("SELECT '{}'::timestamptz", format::to_rfc3339(micros(start)))).front();
      for (Lines* lines : {&told, &expected})
        std::erase_if(*lines, [&](const std::string& line) { return line < first; });
    }
    EXPECT_LE(expected.size(), told.size() + kMeters);
    if (view.overlap > 1) told.resize(std::min(told.size(), expected.size()));
    expected.resize(told.size());
    EXPECT_EQ(told, expected) << view.name << " AS " << view.query;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomStacks, testing::Range(1, 9));

}  // namespace
}  // namespace millrace::query
