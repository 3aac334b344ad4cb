// Random transactions of definitions, side by side. What they leave must be what some serial order leaves.
#include <numeric>

#include "catalog/model/rollups.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

// In statements, @ stands for the schema of the round.
constexpr const char* kTable =
    " (id int, ts timestamptz, kw int, site int, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = "
    "1)";
constexpr const char* kDimension = " (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = since)";

std::string view_of(std::string_view head, std::string_view value, std::string_view from,
                    std::string_view keys = "") {
  return fmt::format(
      "CREATE OR REPLACE MATERIALIZED VIEW {} AS SELECT window_start, {} FROM {} GROUP BY 1, 2{}", head,
      value, from, keys);
}

std::string records(std::string_view table, std::string_view dimension) {
  return fmt::format("TUMBLE({}, ts, '1 hour') CROSS JOIN AS_OF({}, ts)", table, dimension);
}

const Lines kFirst{std::string("CREATE TABLE t") + kTable, std::string("CREATE TABLE p") + kDimension,
                   std::string("CREATE TABLE q") + kDimension,
                   view_of("v", "id, sum(kw * cents)::numeric(12,3) AS x", records("t", "p"))};

constexpr const char* kWithoutKey =
    "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT window_start, max(id) AS id, sum(kw)::numeric(12,3) AS "
    "x "
    "FROM TUMBLE(t, ts, '1 hour') GROUP BY 1";

const std::string kOtherDimension =
    view_of("v", "id, sum(kw * cents)::numeric(12,3) AS x", records("t", "q"));
const std::string kOtherStates = view_of("v", "id, max(kw * cents)::numeric(12,3) AS x", records("t", "p"));
const std::string kStacked = view_of("above", "id, sum(x) AS x", "TUMBLE(v, window_start, '1 day')");
const std::string kRetention = "ALTER MATERIALIZED VIEW v SET (retention = '1 year')";

const Lines kChanges{
    kOtherDimension,
    view_of("v", "id, avg(kw * cents)::numeric(12,3) AS x", records("t", "p")),
    kOtherStates,
    view_of("v", "id, sum(kw * cents)::numeric(12,3) AS x", records("t", "p"), ", site"),
    kWithoutKey,
    view_of("v WITH (revise_every = '7 seconds')", "id, sum(kw * cents)::numeric(12,3) AS x",
            records("t", "p")),
    kStacked,
    view_of("above WITH (retention = '1 year')", "id, sum(x) AS x", "TUMBLE(v, window_start, '1 day')"),
    view_of("paired", "r.id, max(b.site) AS x",
            "TUMBLE(t, ts, '1 hour') r JOIN PREVIOUS(t, r.ts, within => '1 hour') b USING (id)"),
    "CREATE MATERIALIZED VIEW of_rows AS SELECT id, ts, site FROM t",
    "CREATE VIEW plain AS SELECT site FROM t",
    kRetention,
    "ALTER MATERIALIZED VIEW v SET (retention = '2 years')",
    "ALTER MATERIALIZED VIEW v RESET (retention)",
    "ALTER MATERIALIZED VIEW v SET (restate_within = '3 hours')",
    "CREATE PUBLICATION @ FOR TABLE v WITH (enabled = false)",
    "CREATE POLICY own ON v USING (id = 1)",
    "CREATE POLICY near ON t USING (site = 1)",
    "ALTER TABLE t DROP COLUMN site",
    "ALTER TABLE p ADD COLUMN tax int",
    "ALTER TABLE p ADD COLUMN zone text",
    "DROP VIEW v",
    "DROP TABLE q",
};

// Every other round keeps to these, which mostly meet each other.
const Lines kOfOneView{kOtherDimension, kOtherStates, kStacked, kRetention};

// What may come before the write to a new table, which saves a part of the transaction.
const Lines kMigration{
    "ALTER TABLE p ADD COLUMN tax int",
    "ALTER TABLE q ADD COLUMN tax int",
    view_of("bills", "id, sum(kw * (cents + tax)) AS x", records("fresh", "p")),
    view_of("bills WITH (retention = '1 year')", "tax, count(*) AS x", records("fresh", "q")),
    view_of("costs", "id, sum(kw * cents) AS x", records("fresh", "p")),
    "ALTER TABLE fresh DROP COLUMN site CASCADE",
    "CREATE POLICY near ON fresh USING (site = 1)",
    "CREATE TEMPORARY TABLE @ (a int)",
};

class SerialOrder : public StatementTest, public testing::WithParamInterface<uint64_t> {
 protected:
  SerialOrder() {
    for (size_t node = 0; node < 3; ++node)
      cluster[node].queries.set_destinations_with([](auto&, const auto&) {});
  }

  Lines some_of(const Lines& all, size_t count) {
    Lines some;
    while (some.size() < count) some.push_back(random.pick(all));
    return some;
  }

  std::string in_schema(std::string sql) const {
    if (const size_t place = sql.find('@'); place != std::string::npos) sql.replace(place, 1, schema);
    return sql;
  }

  void start_anew() {
    if (!schema.empty()) run({"DROP SCHEMA " + schema + " CASCADE"});
    schema = fmt::format("s{}", ++schemas);
    run({"CREATE SCHEMA " + schema});
    for (Session* session : sessions) run(*session, {"SET search_path = " + schema});
    run({"BEGIN"});
    run(kFirst);
    run({"COMMIT"});
  }

  // Begins a transaction with those of the statements that succeed, and returns them.
  Lines draft(Session& session, const Lines& statements) {
    Lines made;
    run(session, {"BEGIN"});
    for (const std::string& sql : statements) {
      run(session, {"SAVEPOINT a"});
      if (code_of(session, in_schema(sql)) == "ok" && random.below(10) > 0) {
        made.push_back(sql);
      } else {
        run(session, {"ROLLBACK TO a"});
      }
    }
    return made;
  }

  // Nothing if one of the statements fails.
  std::optional<Lines> outcome_of_serial(const std::vector<Lines>& transactions) {
    start_anew();
    for (const std::string& sql : std::views::join(transactions)) {
      if (code_of(in_schema(sql)) != "ok") return std::nullopt;
    }
    return definitions();
  }

  // All that says what the round's relations compute, by their names within the schema.
  Lines definitions() {
    EXPECT_TRUE(cluster.world.run(cluster[0].catalog.sync()));
    const catalog::State& state = *cluster[0].catalog.state();
    const auto name_of = [&](uint32_t id) {
      return id == 0 ? "" : parts_of(state, state.name_of(id).value()).name;
    };
    const auto types_in = [](const Schema& columns) {
      std::string text;
      for (const Field& column : columns) text += fmt::format(" {:?} {}", column.name, column.type.name());
      return text;
    };
    Lines lines;
    for (const uint32_t id : std::views::keys(relations_in(state, schema))) {
      std::string& line = lines.emplace_back(name_of(id));
      if (catalog::find(state.plain_views, id)) continue;
      line += types_in(catalog::columns_of(state, id));
      for (const auto& [name, policy] : catalog::row_security_of(state, id).policies)
        line += " policy " + name;
      const catalog::Views::Ptr view = state.views.find(id);
      if (!view) continue;
      line += fmt::format(" plan {:x} on {}", std::hash<std::string_view>()(view->plan.view()),
                          name_of(view->source));
      for (const uint32_t dimension : view->dimensions) line += " joins " + name_of(dimension);
      if (const partition::TablePtr saved = catalog::saved_windows_of(state, id))
        line +=
            fmt::format(" keeps {} h of{}", saved->rollup->retention.value() / 1h, types_in(saved->schema));
      if (state.publications.contains(schema) && state.publications.at(schema)->view == id)
        line += " is published";
    }
    std::ranges::sort(lines);
    return lines;
  }

  sim::Random random{GetParam()};
  Session neighbour{cluster[0].queries, "tester"};
  const std::array<Session*, 4> sessions{&cluster[0].session, &cluster[1].session, &cluster[2].session,
                                         &neighbour};
  std::string schema;
  int schemas = 0;
};

TEST_P(SerialOrder, TransactionsSideBySideLeaveWhatTheyWouldInSomeOrder) {
  int conflicts = 0;
  for (int round = 0; round < 40; ++round) {
    start_anew();
    std::vector<Lines> drafts;
    drafts.reserve(sessions.size());
    for (Session* session : sessions)
      drafts.push_back(draft(*session, some_of(round % 2 == 0 ? kChanges : kOfOneView, 1 + random.below(2))));
    // Some commits are on their way at once, so that only the catalog's replicas see both.
    std::vector<Lines> replies(sessions.size());
    for (size_t i = 0; i < sessions.size(); ++i) {
      begin(*sessions[i], random.below(6) == 0 ? "ROLLBACK" : "COMMIT", replies[i]);
      if (random.below(2) == 0) cluster.world.run_until([&] { return !replies[i].empty(); });
    }
    cluster.world.run_until([&] { return running.size() == 0; });
    std::vector<Lines> committed;
    for (size_t i = 0; i < sessions.size(); ++i) {
      if (replies[i].front() == "COMMIT") committed.push_back(drafts[i]);
      ASSERT_THAT(code_in(replies[i]), testing::AnyOf("ok", "40001")) << replies[i].front();
      conflicts += code_in(replies[i]) == "40001" ? 1 : 0;
    }
    const Lines outcome = definitions();
    std::vector<size_t> order(committed.size());
    std::iota(order.begin(), order.end(), 0);
    bool is_serial = false;
    do {
      std::vector<Lines> serial;
      serial.reserve(order.size());
      for (const size_t i : order) serial.push_back(committed[i]);
      is_serial = outcome_of_serial(serial) == outcome;
    } while (!is_serial && std::ranges::next_permutation(order).found);
    EXPECT_TRUE(is_serial) << testing::PrintToString(committed) << "\nleft "
                           << testing::PrintToString(outcome);
  }
  EXPECT_GT(conflicts, 0);
}

TEST_P(SerialOrder, AWriteSavesOnlyWhatStandsByItself) {
  std::set<std::string> answers;
  for (int round = 0; round < 25; ++round) {
    start_anew();
    Lines statements = some_of(kMigration, 1 + random.below(5));
    statements.insert(statements.begin() + static_cast<ptrdiff_t>(random.below(2)),
                      std::string("CREATE TABLE fresh") + kTable);
    const Lines made = draft(cluster[0].session, statements);
    const std::string written = code_of("INSERT INTO fresh VALUES (1, now())");
    answers.insert(written);
    ASSERT_THAT(written, testing::AnyOf("ok", "0A000", "42P01")) << testing::PrintToString(made);
    const bool commits = written == "ok" && random.below(2) == 0;
    EXPECT_EQ(code_of(commits ? "COMMIT" : "ROLLBACK"), commits || written != "ok" ? "ok" : "0A000");
    const Lines outcome = definitions();
    // The others are undone, and none of them may be needed.
    Lines saved;
    for (const std::string& sql : made) {
      if (commits || (written == "ok" && sql.contains("fresh") && !sql.contains("POLICY")))
        saved.push_back(sql);
    }
    EXPECT_EQ(outcome_of_serial({saved}), outcome) << testing::PrintToString(made);
  }
  EXPECT_TRUE(answers.contains("ok"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SerialOrder, testing::Range(uint64_t{1}, uint64_t{5}));

}  // namespace
}  // namespace millrace::query
