// Answers from summaries, against the same answers from the records.
#include <gmock/gmock.h>

#include <random>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using Texts = std::vector<std::string_view>;
using testing::Contains, testing::HasSubstr, testing::Not;

// True for every record, but only the record itself can say so.
constexpr std::string_view kFromRecords = "ts::text <> ''";

struct Payload {
  std::string_view name;
  std::string_view type;
  Texts values;  // The later ones are rare.
};

const std::vector<Payload> kPayload{
    {"site", "text", {"north", "south", "east"}},
    {"k", "int", {"0", "1", "7", "-4", "2147483647", "-2147483648"}},
    {"big", "bigint", {"3", "-99", "400000000000000000", "9223372036854775807", "-9223372036854775808"}},
    {"n", "numeric(9,3)", {"1.5", "0.001", "-2", "999999.999"}},
    {"wide", "numeric(30,2)", {"1", "2.25", "1e27"}},
    {"free", "numeric", {"1", "1.0", "2.50", "1e40"}},
    {"f",
     "float8",
     {"230.1", "229.7", "0.30000000000000004", "-0", "0", "1e-30", "1e30", "1e300", "NaN", "-Infinity"}},
    {"r", "real", {"0.1", "16777216", "3", "1e-20"}},
    {"s", "text", {"ok", "", "outage"}},
    {"b", "bool", {"t", "f"}},
    {"d", "date", {"2025-01-01", "1960-02-29"}},
    {"j", "jsonb", {R"({"x": 1})", R"({"x": 1.0})", "[]"}},
};

const Texts kAggregates{"count(*)",
                        "count(k)",
                        "count(s)",
                        "count(k % 2)",
                        "sum(k)",
                        "avg(k)",
                        "sum(big)",
                        "avg(n)",
                        "sum(wide)",
                        "sum(free)",
                        "sum(f)",
                        "avg(f)",
                        "sum(r)",
                        "avg(r)",
                        "sum(id)",
                        "sum(n * 1.25)",
                        "sum(k::bigint)",
                        "sum(k * k)",
                        "sum(CASE WHEN site = 'north' THEN 2 END)",
                        "min(k)",
                        "max(big)",
                        "min(n)",
                        "max(wide)",
                        "max(free)",
                        "min(f)",
                        "max(f)",
                        "max(r)",
                        "min(s)",
                        "max(d)",
                        "min(ts)",
                        "max(ts)",
                        "max(ts::date)",
                        "bool_and(b)",
                        "first(k)",
                        "last(big)",
                        "first(f)",
                        "last(s)",
                        "last(j)",
                        "last(free)",
                        "first(ts)",
                        "last(n * n)",
                        "last(n) - first(n)",
                        "count(DISTINCT id)",
                        "count(DISTINCT site)",
                        "sum(DISTINCT k)",
                        "approx_count_distinct(id)",
                        "stddev(n)",
                        "count(*) FILTER (WHERE b)",
                        "sum(f) FILTER (WHERE id > 2)",
                        "min(n) FILTER (WHERE site = 'south')",
                        "last(k) FILTER (WHERE id < 3)"};
const Texts kKeys{"id", "id", "site", "id % 2", "s", "b", "free", "f", "j"};
// Clocks go back in Adelaide at 16:30 UTC, and by half an hour on Lord Howe Island at 15:00.
const Texts kTimeKeys{"date_trunc('hour', ts)",
                      "date_trunc('day', ts)",
                      "date_trunc('minute', ts)",
                      "ts::date",
                      "date_trunc('day', ts, 'Asia/Kolkata')",
                      "extract(hour FROM ts)",
                      "extract(minute FROM ts)",
                      "date_trunc('hour', ts AT TIME ZONE 'Australia/Adelaide')",
                      "date_bin('3 hours', ts, '2025-01-01 00:00Z')",
                      "date_bin('1 hour', ts - interval '20 minutes', '2025-01-01 00:00Z')",
                      "ts AT TIME ZONE 'Australia/Adelaide' < '2025-04-06 02:15'",
                      "extract(dow FROM ts + interval '5 hours')"};
const Texts kConditions{"true",  "true", "site = 'north'",     "id IN (1, 4)", "id = 2",
                        "k > 0", "b",    "s IS NULL OR id > 3"};
const Texts kTimeConditions{"true",
                            "true",
                            "ts >= '2025-04-05 15:00Z'",
                            "ts < '2025-04-05 17:20Z'",
                            "ts BETWEEN '2025-04-05 14:10Z' AND '2025-04-05 19:00Z'",
                            "ts < '2025-04-05 16:00Z' OR ts > '2025-04-05 18:40Z'"};
const Texts kWindows{"TUMBLE(t, ts, '1 hour')", "HOP(t, ts, '1 hour', '3 hours')",
                     "TUMBLE(t, ts, '90 minutes')", "TUMBLE(t, ts, '2 hours', closed => 'right')",
                     "TUMBLE(t, ts, '1 day', zone => 'Asia/Tokyo')"};
const Texts kSources{"t",
                     "t",
                     "t",
                     "t JOIN sites USING (site)",
                     "t LEFT JOIN sites USING (site)",
                     "(SELECT *, id * 2 AS price FROM t WHERE site IN (SELECT site FROM sites)) t"};
const Texts kJoins{
    "JOIN AS_OF(feeds, ts, 'left') USING (id) JOIN AS_OF(rates, ts, 'left') USING (feeder)",
    "JOIN AS_OF(feeds, ts, 'right') USING (id) JOIN AS_OF(rates, ts, 'right') USING (feeder)",
    "LEFT JOIN AS_OF(feeds, ts, 'left') USING (id) LEFT JOIN AS_OF(rates, ts, 'right') USING (feeder)"};
const Texts kJoinedAggregates{"sum(n * rate)", "count(rate)", "last(rate)", "min(rate)"};
const Texts kZones{"UTC", "UTC", "Australia/Adelaide", "Australia/Lord_Howe", "Asia/Tokyo"};

class Meters : public SqlCluster {
 public:
  explicit Meters(uint64_t seed) : SqlCluster(3, seed), random_(seed) {
    std::string columns;
    for (const Payload& column : kPayload) columns += fmt::format("{} {}, ", column.name, column.type);
    run("CREATE TABLE t (id int, ts timestamptz, {} PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions "
        "= {})",
        columns, 1 + seed % 2);
    run("CREATE TABLE sites (site text, price numeric(4,2))");
    run("INSERT INTO sites VALUES ('north', 0.25), ('north', 0.5), ('south', NULL)");
    run("CREATE TABLE feeds (id int, since timestamptz, feeder int, PRIMARY KEY (id, since)) "
        "WITH (valid_from = 'since', colocate_with = 't')");
    run("INSERT INTO feeds SELECT id, timestamptz '2025-04-05 11:00Z' + (id * 20 + n * 240) * interval '1 "
        "minute', "
        "(id + n) % 3 FROM generate_series(0, 4) id, generate_series(0, 1) n");
    run("CREATE TABLE rates (feeder int, since timestamptz, rate numeric(4,2), PRIMARY KEY (feeder, since)) "
        "WITH (valid_from = 'since')");
    run("INSERT INTO rates VALUES (0, '2025-01-01Z', 1), (1, '2025-01-01Z', 2), (1, '2025-04-05 14:00Z', "
        "NULL), "
        "(0, '2025-04-05 19:10Z', 3), (0, '2025-04-05 19:30Z', 1)");
    for (int hour = 12; hour < 21; ++hour) load(hour);
    run("CALL seal('t', '2025-04-08Z')");
    settle();
  }

  template <class... Args>
  Lines run(fmt::format_string<Args...> format, Args&&... args) {
    const Lines lines = sql(fmt::format(format, std::forward<Args>(args)...));
    EXPECT_THAT(lines.front(), Not(testing::StartsWith("ERROR")));
    return lines;
  }

  void settle() { world.run_for(150s); }

  int64_t metric(std::string_view name) {
    int64_t total = 0;
    for (size_t node = 0; node < 3; ++node) total += machine(node).runtime().metrics()[name];
    return total;
  }

  void change() {
    const std::string some = fmt::format("id = {} AND ts BETWEEN '2025-04-05 {}:10Z' AND '2025-04-05 {}:40Z'",
                                         below(kMeters), 13 + below(2), 14 + below(4));
    run("UPDATE t SET n = 77, f = 0.7, site = '{}' WHERE {}", any(kPayload[0].values), some);
    run(R"(CALL erase('t', '{{"id": {}}}', before => '2025-04-05 13:{:02}Z'))", below(kMeters), below(60));
    run("DELETE FROM t WHERE id = {} AND extract(minute FROM ts) = {}", below(kMeters), below(60));
    run("INSERT INTO t (id, ts, k) VALUES ({}, '2025-04-05 20:59:59.{}Z', 5)", below(kMeters),
        1 + below(999));
  }

  void check_query() {
    const std::string_view source = any(below(4) == 0 ? kWindows : kSources);
    Texts keys = some(kKeys, below(3));
    if (source.contains("(t, ts")) keys.emplace_back("window_start");
    if (below(2) == 0) keys.push_back(any(kTimeKeys));
    Texts values = some(kAggregates, 1 + below(3));
    if (source.contains("sites")) values.push_back(any({"sum(n * price)", "avg(price * n)", "max(price)"}));
    const std::string_view joins = below(4) == 0 ? any(kJoins) : "";
    if (!joins.empty()) {
      keys.emplace_back("feeder");
      values.push_back(any(kJoinedAggregates));
    }
    const std::string from = fmt::format("FROM {} {} WHERE ({}) AND ({}) AND {{}}", source, joins,
                                         any(kConditions), any(kTimeConditions));
    const std::string listed = fmt::format("{}", fmt::join(keys, ", "));
    std::string query = fmt::format("SELECT {} {}", fmt::join(values, ", "), from);
    if (!keys.empty()) query = fmt::format("SELECT {0}, {1} GROUP BY {0}", listed, query.substr(7));
    if (!keys.empty() && below(5) == 0) {
      query = fmt::format("SELECT DISTINCT ON ({0}) id, ts, big, f, j {1} ORDER BY {0}, ts {2}, id", listed,
                          from, any({"ASC", "DESC"}));
    }
    const std::string_view zone = any(kZones);
    run("SET TimeZone = '{}'", zone);
    EXPECT_EQ(answer(query, "true"), answer(query, kFromRecords)) << query << " in " << zone;
  }

  void check_views() {
    const bool joins = below(3) == 0;
    const std::string query = fmt::format(
        "SELECT window_end, {} AS key, {} AS one, {} AS other FROM {} {} WHERE {{}} GROUP BY 1, 2",
        joins ? "feeder" : any(kKeys), any(kAggregates), any(joins ? kJoinedAggregates : kAggregates),
        any(kWindows), joins ? any(kJoins) : "");
    for (const std::string_view condition : Texts{"true", any(kConditions)}) {
      run("CREATE MATERIALIZED VIEW v{} AS {}", ++views_, fmt::format(fmt::runtime(query), condition));
      const Lines expected = answer(query, fmt::format("({}) AND {}", condition, kFromRecords));
      const Lines found = answer("SELECT window_end, key, one, other FROM v{}", std::to_string(views_));
      run("DROP MATERIALIZED VIEW v{}", views_);
      if (expected.front().starts_with("ERROR")) {
        EXPECT_EQ(found.front().substr(0, 11), expected.front().substr(0, 11)) << query;
      } else {
        EXPECT_EQ(found, expected) << query << " with " << condition;
      }
    }
  }

  Lines answer(std::string_view query, std::string_view argument) {
    Lines lines = sql(fmt::format(fmt::runtime(query), argument));
    std::ranges::sort(lines);
    return lines;
  }

 private:
  static constexpr int kMeters = 6;

  size_t below(size_t limit) { return random_() % limit; }
  std::string_view any(const Texts& texts) { return texts[below(texts.size())]; }
  Texts some(const Texts& texts, size_t count) {
    Texts chosen;
    std::ranges::sample(texts, std::back_inserter(chosen), count, random_);
    return chosen;
  }

  // Each column is constant, changes now and then, or changes with every record.
  void load(int hour) {
    std::vector<size_t> changes(kPayload.size());
    for (size_t& one_in : changes) one_in = std::array{1, 1, 40, 100'000}[below(4)];
    changes[0] = 200;
    Lines rows;
    for (int id = 0; id < kMeters; ++id) {
      Lines values(kPayload.size());
      for (size_t minute = below(2); minute < 60; minute += 1 + below(4)) {
        for (size_t i = 0; i < values.size(); ++i) {
          if (!values[i].empty() && below(changes[i]) != 0) continue;
          const Texts& all = kPayload[i].values;
          const size_t choices = below(40) == 0 ? all.size() : (all.size() + 2) / 2;
          values[i] = below(8) == 0 ? "NULL" : fmt::format("'{}'", all[below(choices)]);
        }
        rows.push_back(
            fmt::format("({}, '2025-04-05 {}:{:02}Z', {})", id, hour, minute, fmt::join(values, ", ")));
      }
    }
    run("INSERT INTO t VALUES {}", fmt::format("{}", fmt::join(rows, ", ")));
  }

  std::mt19937_64 random_;
  int views_ = 0;
};

class Summaries : public testing::TestWithParam<int> {};

TEST_P(Summaries, GiveTheSameAnswersAsRecords) {
  Meters meters(GetParam());
  meters.world.conditions.job_delay_max = 5ms;  // Or the leader would be done before a follower could help.
  for (int round = 0; round < 4; ++round) {
    const int64_t before = meters.metric("query_summaries_scanned_total");
    for (int i = 0; i < 80; ++i) meters.check_query();
    EXPECT_GT(meters.metric("query_summaries_scanned_total"), before + 200);
    for (int i = 0; i < 8; ++i) meters.check_views();
    meters.change();
    if (round == 1) meters.settle();
  }
  EXPECT_GT(meters.metric("window_summaries_scanned_total"), 200);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Summaries, testing::Range(1, 5));

TEST(Summary, SparesTheRecordsExceptWhereTheyChanged) {
  Meters meters(2);
  const auto records_read = [&](std::string_view query) {
    const int64_t before = meters.metric("query_rows_scanned_total");
    const Lines found = meters.answer(query, "true");
    const int64_t read = meters.metric("query_rows_scanned_total") - before;
    EXPECT_EQ(found, meters.answer(query, kFromRecords)) << query;
    return read;
  };
  const int64_t all = records_read("SELECT stddev(n) FROM t WHERE {}");
  meters.run("ALTER TABLE t ADD COLUMN added int");
  meters.run(
      "UPDATE t SET added = 1 WHERE id = 3 AND ts BETWEEN '2025-04-05 14:10Z' AND '2025-04-05 14:20Z'");
  for (const std::string_view query :
       {"SELECT count(*), min(ts), max(ts) FROM t WHERE {}",
        "SELECT id, avg(n), last(s), sum(added) FROM t WHERE {} GROUP BY 1",
        "SELECT date_trunc('hour', ts), max(f) FROM t WHERE {} GROUP BY 1",
        "SELECT window_end, count(*) FROM HOP(t, ts, '1 hour', '1 day') WHERE {} GROUP BY 1",
        "SELECT DISTINCT ON (id) * FROM t WHERE {} ORDER BY id, ts DESC",
        "SELECT count(DISTINCT id) FROM t WHERE {}"})
    EXPECT_LT(records_read(query), all / 4) << query;
}

TEST(Summary, RulesOutOnlyBlocksThatLackTheValue) {
  Meters meters(3);
  meters.run(
      "UPDATE t SET site = 'west' WHERE id = 3 AND ts BETWEEN '2025-04-05 14:10Z' AND '2025-04-05 14:20Z'");
  for (const std::string_view values : {"'north'", "'south'", "'east', 'west'", "'none'"}) {
    const std::string query = fmt::format("SELECT id, ts FROM t WHERE {{}} IN ({})", values);
    EXPECT_EQ(meters.answer(query, "site"), meters.answer(query, "site || ''")) << values;
  }
}

TEST(Summary, ServesNoHourInWhichATimeKeyChanges) {
  Meters meters(1);
  for (const std::string_view zone : kZones) {
    meters.run("SET TimeZone = '{}'", zone);
    for (const std::string_view key : kTimeKeys) {
      const std::string query = fmt::format("SELECT {}, count(*) FROM t WHERE {{}} GROUP BY 1", key);
      EXPECT_EQ(meters.answer(query, "true"), meters.answer(query, kFromRecords)) << query << " in " << zone;
    }
  }
}

TEST(Summary, IsExplained) {
  Meters meters(1);
  EXPECT_THAT(meters.sql("EXPLAIN SELECT site, sum(n) FROM t WHERE b AND id > 1 GROUP BY 1"),
              Contains("  Use summaries where a key's hour has one value of: b, site"));
  EXPECT_THAT(meters.sql("EXPLAIN SELECT date_trunc('minute', ts), sum(n) FROM t GROUP BY 1"),
              Not(Contains(HasSubstr("summaries"))));
  EXPECT_THAT(meters.sql("EXPLAIN ANALYZE SELECT sum(n) FROM t"),
              Contains(testing::ContainsRegex("Summaries used: [1-9]")));
}

}  // namespace
}  // namespace millrace::query
