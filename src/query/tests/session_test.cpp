// What scripts cannot reach: parameters, COPY's input, several users, and oversized statements.
#include <gmock/gmock.h>

#include "expr/expr.h"
#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

std::string repeated(std::string_view text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    cluster.sql(
        "CREATE TABLE t (id bigint, ts timestamptz, kw numeric(9,3), PRIMARY KEY (id, ts)) WITH (event_time "
        "= ts, partitions = 3)");
  }

  Prepared prepare(std::string_view sql) { return cluster.world.run(session.prepare(parse_one(sql))); }

  Lines parameter_types(std::string_view sql) {
    Lines names;
    for (const Type type : prepare(sql).parameter_types) names.push_back(type.name());
    return names;
  }

  SqlCluster cluster;
  Session& session = cluster[0].session;
};

TEST_F(SessionTest, ParametersTakeTheirTypesFromTheirUse) {
  EXPECT_THAT(parameter_types("SELECT $1, $1 FROM t WHERE id = $2 AND kw > $3 LIMIT $4"),
              ElementsAre("text", "bigint", "numeric", "bigint"));
  EXPECT_THAT(parameter_types("INSERT INTO t (ts, id) VALUES ($1, $2)"),
              ElementsAre("timestamp with time zone", "bigint"));
  EXPECT_THAT(parameter_types("SELECT count(*) FROM TUMBLE(t, ts, $1) WHERE id IN (SELECT $2::int)"),
              ElementsAre("interval", "integer"));
  EXPECT_THAT(parameter_types("CALL seal($1, $2)"), ElementsAre("text", "timestamp with time zone"));
}

TEST_F(SessionTest, APreparedStatementFailsIfItsColumnsChange) {
  const Prepared all = prepare("SELECT * FROM t");
  cluster.sql("ALTER TABLE t ADD COLUMN note text");
  EXPECT_THROW(cluster.world.run(session.execute(all, {})), Error);
}

TEST_F(SessionTest, CopyFillsTheColumnsThatItDoesNotListWithNull) {
  const auto copy =
      cluster.world.run(session.execute(parse_one("COPY t (ts, id) FROM STDIN (FORMAT csv, DELIMITER ';')")));
  EXPECT_EQ(copy->copy_options().delimiter, ';');
  const Column time = expr::repeat(expr::constant(expr::kTimestamp, micros(sim::World::kStart)));
  for (int64_t id = 1; id <= 20; ++id) {
    cluster.world.run(copy->write({{time, expr::repeat(expr::constant(expr::kBigint, id))}, 1}));
  }
  cluster.world.run(copy->finish());
  EXPECT_EQ(copy->tag(), "COPY 20");
  EXPECT_THAT(cluster.sql("SELECT sum(id), count(kw) FROM t"), ElementsAre("210 | 0"));
}

TEST_F(SessionTest, AUserMayDoOnlyWhatWasGranted) {
  cluster.sql("CREATE USER root PASSWORD 'a'");
  EXPECT_THAT(cluster.sql("CREATE USER ann PASSWORD 'b'"), ElementsAre("CREATE ROLE"));
  Session ann(cluster[1].queries, cluster.login("ann"));
  const auto denied = ElementsAre(StartsWith("ERROR 42501"));
  for (const char* sql :
       {"TABLE t", "TABLE t_aside", "SELECT (SELECT 1 FROM TUMBLE(t, ts, '1 s'))", "COPY t TO STDOUT"}) {
    EXPECT_THAT(cluster.sql(ann, sql), denied) << sql;
  }
  EXPECT_THAT(cluster.sql(ann, "SELECT count(*) FROM millrace.tables"), ElementsAre("0"));

  cluster.sql("GRANT SELECT ON t TO ann");
  EXPECT_THAT(cluster.sql(ann, "SELECT count(*) FROM t_aside"), ElementsAre("0"));
  for (const char* sql :
       {"INSERT INTO t VALUES (1, now())", "COPY t FROM STDIN", "CALL seal('t', now())", "DROP TABLE t",
        "ALTER TABLE t SET (retention = '1 s')", "CREATE TABLE u (a int)", "GRANT admin TO ann",
        "ALTER USER ann SUPERUSER", "ALTER USER root PASSWORD 'c'", "DROP USER root"}) {
    EXPECT_THAT(cluster.sql(ann, sql), denied) << sql;
  }
  EXPECT_THAT(cluster.sql(ann, "ALTER USER ann PASSWORD 'c'"), ElementsAre("ALTER ROLE"));

  cluster.sql("GRANT write TO ann");
  EXPECT_THAT(cluster.sql(ann, "INSERT INTO t VALUES (1, now())"), ElementsAre("INSERT 0 1"));
  cluster.sql("REVOKE SELECT ON t FROM ann");
  EXPECT_THAT(cluster.sql(ann, "TABLE t"), denied);
}

// A nested loop would not end here. That is why these are in no script, whose statements are also garbled.
TEST_F(SessionTest, AGuardedEqualityMakesNoNestedLoop) {
  const std::string pairs = "SELECT count(*) FROM generate_series(1, 300000) a, generate_series(1, 300000) b";
  EXPECT_THAT(cluster.sql(pairs + " WHERE a % 2 = b % 2 AND a + 2 = b"), ElementsAre("299998"));
  EXPECT_THAT(cluster.sql(pairs + ", generate_series(1, 300000) c WHERE b = c AND a + 2 = b"),
              ElementsAre("299998"));
}

TEST_F(SessionTest, DeepStatementsAreRefusedAndLongFlatOnesRun) {
  std::string doubling = "WITH q0 AS (SELECT 1 AS a)";
  for (int i = 1; i < 40; ++i)
    doubling += fmt::format(", q{} AS NOT MATERIALIZED (TABLE q{} UNION ALL TABLE q{})", i, i - 1, i - 1);
  for (const std::string& sql :
       {"SELECT 1" + repeated("+1", 30000), "SELECT " + repeated("(", 5000) + "1" + repeated(")", 5000),
        "SELECT 1" + repeated(" UNION SELECT 1, 2", 5000), "SELECT 1" + repeated("::int", 30000),
        "SELECT " + repeated("NOT ", 5000) + "true", doubling + " TABLE q39",
        "SELECT 1" + repeated(" + t.or", 30000), "SELECT 1" + repeated(" + t./**/and", 30000),
        "SELECT " + repeated("(SELECT 1 AS end, ", 2000) + "1" + repeated(")", 2000),
        "SELECT 1" + repeated(", repeat('long', 4000000)", 500),
        "SELECT " + repeated("(", 40) + "(id > 0)" + repeated(" BETWEEN false AND true)", 40) + " FROM t"}) {
    EXPECT_THAT(cluster.sql(sql), ElementsAre(StartsWith("ERROR 54001"))) << sql.substr(0, 40);
  }
  EXPECT_THAT(cluster.sql("SELECT id" + repeated("+1", 550) + " FROM generate_series(1, 1) id"),
              ElementsAre("551"));
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t WHERE id IN (0" + repeated(", -1", 20000) + ")"),
              ElementsAre("0"));
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t WHERE id = 0" + repeated(" OR kw = 1", 5000)),
              ElementsAre("0"));
}

}  // namespace
}  // namespace millrace::query
