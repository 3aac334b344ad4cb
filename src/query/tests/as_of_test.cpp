// Views, roll-ups and queries that join, against a model that looks each record up by itself.
#include <random>

#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

using Number = std::optional<int>;

constexpr int kMeters = 12;
constexpr int kFeeders = 5;
constexpr int kSlide = 10;

std::string at(int second) { return fmt::format("timestamptz '2025-12-01Z' + interval '{} s'", second); }
std::string text_of(Number number) { return number ? std::to_string(*number) : "NULL"; }

// Each table has a key, a time and two numbers.
struct Row {
  int key = 0;
  int time = 0;
  Number a;
  Number b;
};

struct Table {
  std::optional<Row> as_of(Number key, int time) const {
    std::optional<Row> found;
    for (const auto& [place, row] : rows) {
      if (row.key == key && row.time <= time) found = row;
    }
    return found;
  }

  std::string name;
  std::array<std::string, 4> columns;
  int keys;
  std::map<std::pair<int, int>, Row> rows;
};

struct Model {
  Table readings{"readings", {"meter", "ts", "kw", "phase"}, kMeters};
  Table topology{"topology", {"meter", "since", "feeder", "factor"}, kMeters};
  Table feeders{"feeders", {"feeder", "since", "district", "rating"}, kFeeders};
};

// What a record adds to a group.
struct Part {
  Number key;
  Number value;
};
using Share = std::optional<Part>;

struct Case {
  std::string key;
  std::string value;
  std::string rest;  // Of FROM, and WHERE.
  Share (*share_of)(const Model& model, const Row& reading);
};

const std::vector<Case>& cases() {
  static const std::vector<Case> all{
      {"phase", "kw", "", [](const Model&, const Row& r) { return Share({r.b, r.a}); }},
      {"feeder", "kw", "JOIN AS_OF(topology, ts) t USING (meter)",
       [](const Model& m, const Row& r) {
         const auto t = m.topology.as_of(r.key, r.time);
         return t ? Share({t->a, r.a}) : Share();
       }},
      {"feeder", "kw", "JOIN AS_OF(topology, ts) t USING (meter) WHERE factor = 2",
       [](const Model& m, const Row& r) {
         const auto t = m.topology.as_of(r.key, r.time);
         return t && t->b == 2 ? Share({t->a, r.a}) : Share();
       }},
      {"feeder", "factor", "LEFT JOIN AS_OF(topology, ts) t USING (meter)",
       [](const Model& m, const Row& r) {
         const Row t = m.topology.as_of(r.key, r.time).value_or(Row());
         return Share({t.a, t.b});
       }},
      {"r.meter", "kw", "LEFT JOIN AS_OF(topology, ts) t ON t.meter = r.meter WHERE t.meter IS NULL",
       [](const Model& m, const Row& r) {
         return m.topology.as_of(r.key, r.time) ? Share() : Share({r.key, r.a});
       }},
      {"t.meter", "kw * factor", "JOIN AS_OF(topology, ts) t ON r.meter = t.meter AND factor > phase",
       [](const Model& m, const Row& r) {
         const auto t = m.topology.as_of(r.key, r.time);
         return t && t->b && r.b && t->b > r.b ? Share({r.key, r.a ? *r.a * *t->b : Number()}) : Share();
       }},
      {"district", "kw", "JOIN AS_OF(topology, ts) t USING (meter) JOIN AS_OF(feeders, ts) f USING (feeder)",
       [](const Model& m, const Row& r) {
         const auto f = m.feeders.as_of(m.topology.as_of(r.key, r.time).value_or(Row()).a, r.time);
         return f ? Share({f->a, r.a}) : Share();
       }},
      {"district", "rating",
       "LEFT JOIN AS_OF(topology, ts) t ON t.meter = r.meter AND factor <> 1 "
       "LEFT JOIN AS_OF(feeders, ts) f ON f.feeder = t.feeder AND rating >= kw",
       [](const Model& m, const Row& r) {
         const auto t = m.topology.as_of(r.key, r.time);
         const auto f = m.feeders.as_of(t && t->b && t->b != 1 ? t->a : Number(), r.time);
         return Share(f && r.a && f->b >= r.a ? Part{f->a, f->b} : Part());
       }},
      {"district", "kw", "JOIN AS_OF(feeders, ts) f ON feeder = meter / phase WHERE phase <> 0",
       [](const Model& m, const Row& r) {
         const auto f = m.feeders.as_of(r.b > 0 ? r.key / *r.b : Number(), r.time);
         return f ? Share({f->a, r.a}) : Share();
       }},
  };
  return all;
}

// One of the cases, with a window.
struct Question {
  std::string sql() const {
    return fmt::format(
        "SELECT window_end, {} AS k, count(*), sum({}), max({}) FROM HOP(readings, ts, '{} s', '{} s') r {} "
        "GROUP BY 1, 2",
        asked->key, asked->value, asked->value, kSlide, size, asked->rest);
  }

  Lines answer(const Model& model, int through) const {
    std::map<std::pair<int, Number>, std::tuple<int, Number, Number>> groups;
    for (const auto& [place, reading] : model.readings.rows) {
      const Share share = asked->share_of(model, reading);
      const int last = std::min(through, reading.time + size);
      for (int end = (reading.time / kSlide + 1) * kSlide; share && end <= last; end += kSlide) {
        auto& [count, sum, max] = groups[{end, share->key}];
        ++count;
        if (share->value) sum = sum.value_or(0) + *share->value;
        max = std::max(max, share->value);
      }
    }
    Lines lines;
    for (const auto& [group, totals] : groups) {
      const auto& [count, sum, max] = totals;
      lines.push_back(fmt::format("{} | {} | {} | {} | {}", group.first, text_of(group.second), count,
                                  text_of(sum), text_of(max)));
    }
    return lines.empty() ? Lines{"SELECT 0"} : lines;
  }

  std::string view;
  const Case* asked;
  int size;
};

class RandomChanges : public testing::TestWithParam<uint64_t> {
 protected:
  int below(int end) { return static_cast<int>(random_() % end); }
  Number number() { return below(8) == 0 ? Number() : below(kFeeders); }

  void run(const std::string& sql) {
    script_ += sql + ";\n";
    ASSERT_THAT(cluster_.sql(sql, below(3)).front(), testing::Not(testing::StartsWith("ERROR"))) << script_;
  }

  void create_view(const Case& asked) {
    const Question& question =
        questions_.emplace_back(fmt::format("v{}", questions_.size()), &asked, kSlide * (1 + below(3)));
    run(fmt::format("CREATE MATERIALIZED VIEW {} {} AS {}", question.view,
                    below(3) == 0 ? "WITH (retention = 'forever')" : "", question.sql()));
  }

  void save(Table& table, std::span<const Row> rows) {
    std::map<std::pair<int, int>, std::string> values;
    for (const Row& row : rows) {
      table.rows[{row.key, row.time}] = row;
      values[{row.key, row.time}] =
          fmt::format("({}, {}, {}, {})", row.key, at(row.time), text_of(row.a), text_of(row.b));
    }
    const auto& [key, time, a, b] = table.columns;
    run(
        fmt::format("INSERT INTO {0} ({2}, {3}, {4}, {5}) VALUES {1} ON CONFLICT ({2}, {3}) DO UPDATE SET "
                    "{4} = excluded.{4}, {5} "
                    "= excluded.{5}",
                    table.name, fmt::join(std::views::values(values), ", "), key, time, a, b));
  }

  void add(Table& table, size_t count, int begin, int end) {
    std::vector<Row> rows(count);
    for (Row& row : rows) row = {below(table.keys), begin + below(end - begin), number(), number()};
    save(table, rows);
  }

  void amend_or_delete(Table& table) {
    if (table.rows.empty()) return;
    const Row row = std::next(table.rows.begin(), below(static_cast<int>(table.rows.size())))->second;
    if (below(2) == 0) return save(table, std::array{Row{row.key, row.time, number(), row.b}});
    table.rows.erase({row.key, row.time});
    run(fmt::format("DELETE FROM {} WHERE {} = {} AND {} = {}", table.name, table.columns[0], row.key,
                    table.columns[1], at(row.time)));
  }

  void change_something() {
    Table& dimension = below(3) == 0 ? model_.feeders : model_.topology;
    switch (below(9)) {
      case 0:
      case 1:
        return add(model_.readings, 1 + below(20), seal_, seal_ + 2 * kSlide);
      case 2:
        return add(model_.readings, 1 + below(3), 0, seal_ + 1);
      case 3:
        return amend_or_delete(model_.readings);
      case 4:
        return add(dimension, 1 + below(3), below(2) == 0 ? -kSlide : seal_, seal_ + 4 * kSlide);
      case 5:
        return amend_or_delete(dimension);
      case 6:
        return run(fmt::format("CALL seal('readings', {})", at(seal_ += below(2 * kSlide))));
      case 7:
        return cluster_.world.run_for(below(4) == 0 ? 70s : 3s);
      default:
        if (below(3) > 0) return create_view(cases()[below(static_cast<int>(cases().size()))]);
        restart(below(3));
    }
  }

  void restart(size_t node) {
    script_ += fmt::format("-- node {} restarts\n", node);
    cluster_.machine(node).kill();
    cluster_.restart(node);
    cluster_.world.run_for(10s);
  }

  void check(const Question& question) {
    // A view shows open windows only as far as the newest record.
    int through = seal_;
    for (const auto& [place, reading] : model_.readings.rows) through = std::max(through, reading.time);
    const Lines expected = question.answer(model_, through);
    for (const std::string& rows : {question.view, "(" + question.sql() + ") q"}) {
      const std::string sql = fmt::format(
          "SELECT extract(epoch FROM window_end - ({}))::int, k, count, sum, max FROM {} WHERE window_end <= "
          "{} ORDER BY 1, 2 NULLS FIRST",
          at(0), rows, at(through));
      ASSERT_EQ(cluster_.sql(sql, below(3)), expected) << script_ << sql;
    }
  }

  SqlCluster cluster_{3, GetParam()};
  std::mt19937_64 random_{GetParam()};
  Model model_;
  std::vector<Question> questions_;
  int seal_ = 0;
  std::string script_;
};

TEST_P(RandomChanges, EveryReadEqualsTheModel) {
  run("CREATE TABLE readings (kw int, ts timestamptz, meter bigint, phase int, PRIMARY KEY (meter, ts)) WITH "
      "(event_time = ts, partitions = 3)");
  run("CREATE TABLE topology (feeder int, since timestamptz, meter bigint, factor int, PRIMARY KEY (meter, "
      "since)) WITH (valid_from = since, colocate_with = readings)");
  run("CREATE TABLE feeders (district text, since timestamptz, feeder int, rating int, PRIMARY KEY (feeder, "
      "since)) WITH (valid_from = since)");
  add(model_.topology, kMeters, -kSlide, kSlide);
  add(model_.feeders, kFeeders, -kSlide, kSlide);
  for (const Case& asked : cases()) create_view(asked);
  for (int step = 0; step < 80 && !HasFailure(); ++step) {
    change_something();
    if (below(2) == 0) check(questions_[below(static_cast<int>(questions_.size()))]);
  }
  cluster_.world.run_for(30s);
  for (const Question& question : questions_) {
    if (!HasFailure()) check(question);
  }
}

uint64_t seed_count() {
  const char* const count = std::getenv("MILLRACE_SEEDS");
  return count != nullptr ? std::stoull(count) : 4;
}

INSTANTIATE_TEST_SUITE_P(AsOf, RandomChanges, testing::Range(uint64_t{0}, seed_count()));

class AsOfTest : public StatementTest {
 protected:
  AsOfTest() {
    run(
        {"CREATE TABLE r (meter int, ts timestamptz, kw int, PRIMARY KEY (meter, ts)) WITH (event_time = ts, "
         "partitions = 2)",
         "CREATE TABLE owners (meter int, since timestamptz, name text, PRIMARY KEY (meter, since)) WITH "
         "(valid_from = since, colocate_with = r)",
         "INSERT INTO owners SELECT m, '2000-01-01Z', 'owner ' || m % 100 FROM generate_series(1, 1000) m",
         fmt::format("INSERT INTO r SELECT m, {}, m FROM generate_series(1, 1000) m", at(0))});
  }

  static std::string view(std::string_view name, std::string_view key) {
    return fmt::format(
        "CREATE MATERIALIZED VIEW {} AS SELECT window_end, {}, count(*) FROM TUMBLE(r, ts, '10 s') JOIN "
        "AS_OF(owners, ts) USING (meter) GROUP BY 1, 2",
        name, key);
  }

  int64_t metric(std::string_view name) {
    int64_t sum = 0;
    for (size_t node = 0; node < 3; ++node) sum += cluster.machine(node).runtime().metrics()[name];
    return sum;
  }
};

TEST_F(AsOfTest, AFilterOnADimensionSparesLookupsAndChangesNoAnswer) {
  run({"CREATE TABLE towns (name text, t timestamptz, town int, PRIMARY KEY (name, t)) WITH (valid_from = t)",
       "INSERT INTO towns SELECT 'owner ' || m, '2000-01-01Z', m % 20 FROM generate_series(0, 90) m",
       fmt::format("INSERT INTO towns VALUES ('owner 8', {0}, 7), ('owner 7', {0}, 8)", at(2)),
       fmt::format("INSERT INTO owners SELECT m, {}, 'owner ' || m % 9 FROM generate_series(1, 300) m",
                   at(3)),
       fmt::format("INSERT INTO r SELECT m, {} + s * interval '1 s', m FROM generate_series(1, 1100) m, "
                   "generate_series(1, 5) s",
                   at(0)),
       view("indexed", "name")});
  cluster.world.run_for(10s);
  // These lie in layers above the index's base.
  run({fmt::format("INSERT INTO owners VALUES (1050, {0}, 'owner 7'), (500, {0}, 'owner 27')", at(4)),
       fmt::format("DELETE FROM owners WHERE meter = 107 AND since = {}", at(3))});
  cluster.world.run_for(1s);

  const std::string joined =
      "SELECT r.meter, ts, name, town, kw FROM r LEFT JOIN AS_OF(owners, ts) o ON o.meter = r.meter LEFT "
      "JOIN "
      "AS_OF(towns, ts) t USING (name)";
  for (const auto& [condition, spares] : std::map<std::string, bool>{{"name = 'owner 7'", true},
                                                                     {"town = 7", true},
                                                                     {"town = 7 AND name < 'owner 5'", true},
                                                                     {"town = 7 OR town IS NULL", false},
                                                                     {"name IS NULL", false},
                                                                     {"town = 7 OR kw = 3", false},
                                                                     {"town <> 7", false}}) {
    const auto ask = [&](std::string_view fence) {
      return cluster.sql(
          fmt::format("SELECT * FROM ({} {}) q WHERE {} ORDER BY 1, 2", joined, fence, condition));
    };
    const int64_t before = metric("query_lookups_spared_total");
    const Lines expected = ask("LIMIT 1000000");
    ASSERT_EQ(metric("query_lookups_spared_total"), before);
    ASSERT_GT(expected.size(), 10) << expected.front();
    EXPECT_EQ(ask(""), expected) << condition;
    EXPECT_EQ(metric("query_lookups_spared_total") > before + 3000, spares) << condition;
  }
}

TEST_F(AsOfTest, ABackdatedChangeCostsOnlyItsRecordsAndGroups) {
  run({view("v", "name"),
       "CREATE MATERIALIZED VIEW peak AS SELECT window_end, max(kw) FROM TUMBLE(r, ts, '10 s') GROUP BY 1",
       fmt::format("CALL seal('r', {})", at(0))});
  cluster.world.run_for(15s);
  run({fmt::format("CALL seal('r', {})", at(10))});
  cluster.world.run_for(5s);
  const int64_t scanned = metric("window_records_scanned_total");
  run({"INSERT INTO owners VALUES (1000, '2001-01-01Z', 'new')"});
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.sql("SELECT name, count FROM v WHERE count <> 10 ORDER BY 1"),
            (Lines{"new | 1", "owner 0 | 9"}));
  EXPECT_EQ(cluster.sql("SELECT max FROM peak"), Lines{"1000"});
  EXPECT_EQ(metric("window_records_scanned_total"), scanned);
}

TEST_F(AsOfTest, ErasureReachesARollupThatIsGroupedByTheDimensionsKey) {
  for (const std::string_view join : {"inner", "left"}) {
    run({fmt::format(
        "CREATE MATERIALIZED VIEW by_{0} WITH (retention = 'forever') AS SELECT window_end, o.meter, sum(kw) "
        "FROM TUMBLE(r, ts, '10 s') {0} JOIN AS_OF(owners, ts) o ON o.meter = r.meter AND name <> 'owner 3' "
        "GROUP BY 1, 2",
        join)});
  }
  run({fmt::format("CALL seal('r', {})", at(3600)), "ALTER TABLE r SET (retention = '1 hour')"});
  cluster.world.run_for(2min);
  ASSERT_EQ(cluster.sql("SELECT count(*) FROM r"), Lines{"0"});
  run({R"(CALL erase('r', '{"meter": 2}'))"});
  for (const std::string view : {"by_inner", "by_left"})
    EXPECT_EQ(cluster.sql("SELECT meter FROM " + view + " WHERE meter < 5"), (Lines{"1", "4"})) << view;
}

TEST_F(AsOfTest, ManyRowsFromElsewhereAreSoughtInBatches) {
  EXPECT_EQ(cluster.sql("SELECT count(*), count(name), count(*) FILTER (WHERE name = 'owner ' || i % 100) "
                        "FROM generate_series(1, 100000) i "
                        "LEFT JOIN AS_OF(owners, now()) ON meter = i % 2000"),
            Lines{"100000 | 50000 | 50000"});
}

TEST_F(AsOfTest, AViewShowsNothingOfADimensionWithoutARight) {
  run({view("v", "name"), view("failing", "name::int"), "CREATE USER root PASSWORD 'a'",
       "CREATE USER ann PASSWORD 'b'", "GRANT SELECT ON r TO ann"});
  Session ann(cluster[1].queries, cluster.login("ann"));
  const Lines uses{"SELECT * FROM v", "SELECT * FROM r JOIN AS_OF(owners, ts) USING (meter)",
                   view("own", "name")};
  for (const std::string& sql : uses) EXPECT_EQ(code_of(ann, sql), "42501") << sql;

  run({"GRANT SELECT ON v, failing TO ann"});
  EXPECT_EQ(code_of(ann, "SELECT * FROM v"), "ok");
  const auto quotes_a_name = testing::HasSubstr("owner ");
  EXPECT_THAT(cluster.sql(ann, "SELECT * FROM failing").front(),
              testing::AllOf(testing::StartsWith("ERROR 22P02"), testing::Not(quotes_a_name)));

  run({"GRANT SELECT ON owners TO ann"});
  for (const std::string& sql : uses) EXPECT_EQ(code_of(ann, sql), "ok") << sql;
  EXPECT_THAT(cluster.sql(ann, "SELECT * FROM failing").front(), quotes_a_name);
}

}  // namespace
}  // namespace millrace::query
