// What must hold of the catalog holds whatever else is committed meanwhile, and on every node.
#include "query/bind/stored_query.h"
#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kVolts =
    " v AS SELECT window_end, sum((extra->>'volts')::int) FROM TUMBLE(t, ts, '1 hour') GROUP BY 1";
constexpr const char* kAddVolts = "ALTER TABLE t ADD COLUMN volts int";

class DefinitionTest : public StatementTest {
 protected:
  DefinitionTest() {
    run(
        {"CREATE TABLE t (id int, ts timestamptz, extra jsonb, PRIMARY KEY (id, ts)) WITH (event_time = ts, "
         "open_column = extra, partitions = 2)"});
  }

  static std::string create_empty(std::string_view table) {
    return fmt::format("CREATE TABLE {} (a text)", table);
  }
  // Of 30 MB.
  static std::string fill(std::string_view table) {
    return fmt::format("INSERT INTO {} SELECT rpad(i::text, 100000, 'x') FROM generate_series(1, 300) i",
                       table);
  }

  Session& other = cluster[1].session;
};

TEST_F(DefinitionTest, AStoredViewWhoseTextNoLongerParsesIsStillRead) {
  run({std::string("CREATE MATERIALIZED VIEW") + kVolts});
  catalog::ViewDef old = *cluster[0].catalog.state()->views.at("v");
  old.name = "old";
  old.sql = "CREATE MATERIALIZED VIEW old AS SELECT retention FROM";
  or_throw(cluster.world.run(cluster[0].catalog.change(catalog::CreateView{old})));
  cluster.world.run_for(5s);
  cluster.machine(2).kill();
  cluster.restart(2);
  cluster.world.run_for(5s);
  EXPECT_EQ(code_of(cluster[2].session, "SELECT * FROM old"), "ok");
}

TEST_F(DefinitionTest, AViewAndAColumnThatTakesItsFieldNeverBothCommit) {
  for (const std::string kind : {"CREATE MATERIALIZED VIEW", "CREATE VIEW"}) {
    run({"BEGIN", kAddVolts});
    run(other, {kind + kVolts});
    EXPECT_EQ(code_of("COMMIT"), "40001") << kind;
    EXPECT_EQ(code_of(kAddVolts), "2BP01") << kind;
    run({"DROP VIEW v"});
  }
  Session third(cluster[2].queries, "tester");
  run({"BEGIN", std::string("CREATE MATERIALIZED VIEW") + kVolts});
  run(third, {"BEGIN", std::string("CREATE VIEW") + kVolts});
  run(other, {kAddVolts});
  EXPECT_EQ(code_of("COMMIT"), "40001");
  EXPECT_EQ(code_of(third, "COMMIT"), "40001");
}

TEST_F(DefinitionTest, NothingThatReadsAColumnCommitsBesideItsDrop) {
  run({"CREATE TABLE r (id int)"});
  for (const auto& [table, create, drop] : std::vector<std::array<std::string, 3>>{
           {"t", "CREATE MATERIALIZED VIEW v AS SELECT id, ts, volts FROM t", "DROP VIEW v"},
           {"t", "CREATE VIEW v AS SELECT volts FROM t", "DROP VIEW v"},
           {"r", "CREATE VIEW v AS SELECT volts FROM r", "DROP VIEW v"},
           {"t", "CREATE POLICY p ON t USING (volts > 0)", "DROP POLICY p ON t"},
           {"r", "CREATE POLICY p ON r USING (volts > 0)", "DROP POLICY p ON r"}}) {
    const std::string drop_column = fmt::format("ALTER TABLE {} DROP COLUMN volts", table);
    run({fmt::format("ALTER TABLE {} ADD COLUMN volts int", table), "BEGIN", drop_column});
    run(other, {create});
    EXPECT_EQ(code_of("COMMIT"), "40001") << create;
    run({drop, "BEGIN", create});
    run(other, {drop_column});
    EXPECT_EQ(code_of("COMMIT"), "40001") << create;
  }
}

TEST_F(DefinitionTest, NorDoesAStarThatHasComeToTakeIt) {
  const std::string create = "CREATE OR REPLACE VIEW v AS SELECT * FROM t";
  run({"ALTER TABLE t RESET (open_column)", "ALTER TABLE t DROP COLUMN extra", create, kAddVolts, "BEGIN",
       "ALTER TABLE t DROP COLUMN volts"});
  run(other, {create});
  EXPECT_EQ(code_of("COMMIT"), "40001");
}

TEST_F(DefinitionTest, RowsThatATransactionAddsOutlastAnothersDrop) {
  run({"CREATE TABLE r (gone int, kept int)", "BEGIN", "INSERT INTO r VALUES (1, 2)"});
  run(other, {"ALTER TABLE r DROP COLUMN gone"});
  run({"COMMIT"});
  EXPECT_THAT(cluster.sql("TABLE r"), ElementsAre("2"));
  EXPECT_TRUE(cluster[0].catalog.state()->reference_tables.at("r")->rows.columns[0].is_null(0));
}

TEST_F(DefinitionTest, ATransactionsOwnColumnDoesNotFailItsView) {
  run({"BEGIN", std::string("CREATE MATERIALIZED VIEW") + kVolts, "ALTER TABLE t ADD COLUMN amps int",
       "INSERT INTO t VALUES (1, now())", "COMMIT"});
}

TEST_F(DefinitionTest, APlainViewHoldsJustTheFieldsThatItReads) {
  run({"CREATE TABLE r (id int, extra jsonb)"});
  for (const auto& [query, code] : std::map<std::string, std::string>{
           {"SELECT id FROM (TABLE t) s", "ok"},
           {"SELECT r.extra->'volts' AS a, t.extra->'amps' AS b FROM r JOIN t USING (id)", "ok"},
           {"SELECT t.extra->'volts' FROM r JOIN t USING (id)", "2BP01"},
           {"SELECT id FROM r WHERE EXISTS (SELECT FROM t WHERE t.extra->>'volts' = r.id::text)", "2BP01"},
           {"WITH w AS (TABLE t) SELECT a.id FROM w a, w b WHERE b.extra ? 'volts'", "2BP01"},
           {"SELECT extra FROM r UNION ALL SELECT extra FROM t", "2BP01"},
           {"TABLE t", "2BP01"}}) {
    run({"BEGIN", "CREATE VIEW v AS " + query});
    EXPECT_EQ(code_of(kAddVolts), code) << query;
    run({"ROLLBACK"});
  }
}

TEST_F(DefinitionTest, NoAdviceDeletesARollup) {
  run({std::string("CREATE MATERIALIZED VIEW") + kVolts,
       "ALTER MATERIALIZED VIEW v SET (retention = '1 year')"});
  EXPECT_THAT(cluster.sql(kAddVolts),
              ElementsAre(AllOf(HasSubstr("delete its saved windows"), Not(HasSubstr("drop the view")))));
}

TEST_F(DefinitionTest, ARollupsStatementCanBeRunAgainAfterANewColumn) {
  const auto create = [](int id) {
    return fmt::format(
        "CREATE OR REPLACE MATERIALIZED VIEW v WITH (retention = '1 year') AS SELECT window_end, count(*) "
        "FROM "
        "TUMBLE(t, ts, '1 hour') WHERE ts > window_start AND id = {} GROUP BY 1",
        id);
  };
  run({create(1), kAddVolts, create(1)});
  EXPECT_EQ(code_of(create(2)), "42P16");
}

TEST_F(DefinitionTest, ANodeThatWasCutOffDoesNotAnswerByAReplacedQuery) {
  const auto create = [](int count) {
    return fmt::format(
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) FROM TUMBLE(t, ts, '1 hour') WHERE id <= "
        "{} GROUP BY "
        "window_end",
        count);
  };
  run({create(1), "INSERT INTO t SELECT i, now() - interval '1 day' FROM generate_series(1, 20) i",
       "CALL seal('t', now())"});
  for (const int count : {10, 20}) {
    cluster.world.run_for(10s);
    cluster.world.isolate(SqlCluster::address(2));
    if (count == 20) run({"DROP VIEW v"});
    run({create(count)});
    cluster.world.schedule(3s, [&] { cluster.world.heal(); });
    EXPECT_THAT(cluster.sql("SELECT count FROM v", 2), ElementsAre(std::to_string(count)));
  }
}

// Behind a split, that clock would go on deleting the records which the roll-up has yet to save.
TEST(RollupCreation, ItFailsUntilTheTablesClockHasHeardOfIt) {
  SqlCluster cluster(5);
  const std::array far{SqlCluster::address(3), SqlCluster::address(4)};
  for (int tries = 0;; ++tries) {
    ASSERT_LT(tries, 20);
    cluster.sql(
        fmt::format("CREATE TABLE t{} (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, "
                    "partitions = 1)",
                    tries));
    cluster.sql("DROP TABLE IF EXISTS t");
    cluster.sql(
        "CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = "
        "1, "
        "retention = '1 minute')");
    const partition::Replicas clock = cluster[0].catalog.state()->tables.at("t")->clock;
    if (std::ranges::all_of(far, [&](const Address& node) { return std::ranges::count(clock, node) > 0; }))
      break;
  }
  const std::string query = " AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '1 second') GROUP BY 1";
  const std::string create = "CREATE MATERIALIZED VIEW IF NOT EXISTS r WITH (retention = 'forever')" + query;
  const std::string alter = "ALTER MATERIALIZED VIEW v SET (retention = 'forever')";
  cluster.world.run_for(10s);
  for (const Address& node : far) cluster.world.isolate(node);
  cluster.world.run_for(10s);
  const std::string plain = "CREATE MATERIALIZED VIEW IF NOT EXISTS v" + query;
  for (const std::string& statement : {plain, plain, create, create, alter, alter})
    EXPECT_THAT(cluster.sql(statement).front(), HasSubstr("ERROR 57P03: the change is made")) << statement;

  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.sql(create).front(), "CREATE MATERIALIZED VIEW");
  EXPECT_EQ(cluster.sql(alter).front(), "ALTER MATERIALIZED VIEW");

  // A view needs no word with the clock while one that is as long stands.
  const auto tumbling = [&](std::string_view name, std::string_view size) {
    return cluster
        .sql(fmt::format(
            "CREATE MATERIALIZED VIEW {} AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '{}') GROUP BY 1",
            name, size))
        .front();
  };
  EXPECT_EQ(tumbling("told", "5 s"), "CREATE MATERIALIZED VIEW");
  for (const Address& node : far) cluster.world.isolate(node);
  cluster.world.run_for(10s);
  EXPECT_EQ(tumbling("shorter", "2 s"), "CREATE MATERIALIZED VIEW");
  EXPECT_THAT(tumbling("longer", "6 s"), HasSubstr("the change is made"));
  cluster.sql("DROP MATERIALIZED VIEW told");
  EXPECT_THAT(tumbling("uncovered", "2 s"), HasSubstr("the change is made"));
}

TEST_F(DefinitionTest, TransactionsTogetherStayWithinTheLimitOfReferenceTables) {
  for (const char* table : {"a", "b", "c", "d", "e"}) run({create_empty(table)});
  run({fill("a"), fill("b"), fill("c"), "BEGIN", fill("d")});
  run(other, {fill("e")});
  EXPECT_EQ(code_of("COMMIT"), "54000");

  // As a restore may.
  catalog::ReferenceTable copy = *cluster[0].catalog.state()->reference_tables.at("a");
  for (const char* name : {"f", "g"}) {
    copy.name = name;
    copy.bytes.reset();
    ASSERT_TRUE(cluster.world.run(cluster[0].catalog.change(catalog::CreateReferenceTable{copy})));
  }
  run({"TRUNCATE f"});
  EXPECT_EQ(code_of("INSERT INTO d VALUES ('x')"), "54000");
  run({"TRUNCATE g", "INSERT INTO d VALUES ('x')"});
}

TEST_F(DefinitionTest, ANewColumnCountsAgainstAReferenceTablesLimit) {
  run({"CREATE TABLE r (a bigint)", "INSERT INTO r SELECT generate_series FROM generate_series(1, 1000000)"});
  EXPECT_EQ(code_of("ALTER TABLE r ADD b numeric(30, 2), ADD c numeric(30, 2)"), "54000");
}

TEST_F(DefinitionTest, ReadersViewsLeaveRoomForAnAdministrators) {
  run({"CREATE USER root PASSWORD 'a'", "CREATE USER ann PASSWORD 'b'", "GRANT SELECT ON t TO ann"});
  Session ann(cluster[0].queries, cluster.login("ann"));
  const auto create = [](int number) {
    return fmt::format("CREATE VIEW v{} AS SELECT /* {} */ id FROM t", number, std::string(250'000, 'x'));
  };
  run(ann, {"BEGIN"});
  for (int number = 0; number < 134; ++number) run(ann, {create(number)});
  run(ann, {"COMMIT"});
  EXPECT_EQ(code_of(ann, create(134)), "54000");
  run({create(134)});
}

TEST_F(DefinitionTest, AnotherDatabaseAndAFirstRoleWithoutLoginAreRefused) {
  for (const char* sql :
       {"DROP TABLE other.public.t", "TABLE other.public.t", "ALTER TABLE other.public.t ADD a int",
        "SELECT FROM TUMBLE(other.public.t, ts, '1 s')"})
    EXPECT_EQ(code_of(sql), "0A000") << sql;
  EXPECT_EQ(code_of("CREATE ROLE r PASSWORD 'a'"), "22023");
  run({"DROP TABLE millrace.public.t", "CREATE ROLE r LOGIN PASSWORD 'a'"});
}

TEST_F(DefinitionTest, ErrorsNameWhatIsNotSupported) {
  run({std::string("CREATE MATERIALIZED VIEW") + kVolts, "CREATE USER ann PASSWORD 'a'"});
  const std::map<std::string, std::string> errors = {
      {"ALTER USER ALL SET statement_timeout = 5", "ALTER ROLE ALL is not supported"},
      {"CREATE USER bob NOREPLICATION", "NOREPLICATION for a user is not supported"},
      {"CREATE USER bob NOINHERIT", "NOINHERIT for a user is not supported"}};
  Session ann(cluster[0].queries, cluster.login("ann"));
  for (const auto& [sql, error] : errors) EXPECT_THAT(cluster.sql(ann, sql), ElementsAre(HasSubstr(error)));
}

TEST_F(DefinitionTest, AViewThatAsksForEmptyGroupsIsWarnedOf) {
  const auto is_warned_of = [&](std::string_view having) {
    const Lines lines =
        cluster.sql(fmt::format("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT window_end, id FROM "
                                "TUMBLE(t, ts, '1 hour') GROUP BY 1, 2 HAVING {}",
                                having));
    EXPECT_EQ(lines.front(), "CREATE MATERIALIZED VIEW");
    return lines.back().contains("such a group has no row");
  };
  for (const char* having : {"count(*) = 0", "count(*) < 1", "0 >= count(DISTINCT ts)", "max(ts) IS NULL",
                             "id > 5 AND (count(id) = 0 OR count(*) > 9)"})
    EXPECT_TRUE(is_warned_of(having)) << having;
  for (const char* having :
       {"count(*) < 2", "count(*) > 0", "count(*) IN (0, 1)", "count(extra) = 0", "id = 0",
        "count(*) FILTER (WHERE id > 1) = 0", "NOT count(*) = 0", "sum(id) = 0"})
    EXPECT_FALSE(is_warned_of(having)) << having;
}

TEST_F(DefinitionTest, AZonesAbbreviationKeepsItsCase) {
  run({"SET TimeZone = 'Pacific/Guam'"});
  EXPECT_THAT(cluster.sql("SELECT to_char(timestamptz '2020-01-01Z', 'TZ tz')"), ElementsAre("ChST chst"));
}

TEST_F(DefinitionTest, AViewThatAnOlderReleaseStoredMayNameAnotherDatabase) {
  run({"CREATE VIEW p AS SELECT t.id FROM t, TUMBLE(t, ts, '1 s') w"});
  Binder binder{{.catalog = cluster[0].catalog.state()}};
  catalog::PlainView view = *binder.environment.catalog->plain_views.at("p");
  view.sql = "CREATE VIEW p AS SELECT t.id FROM grid.public.t, TUMBLE(grid.public.t, ts, '1 s') w";
  EXPECT_EQ(bind_plain_view(binder, view).plan.width(), 1);
}

}  // namespace
}  // namespace millrace::query
