// Plain views that earlier releases defined.
#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;

class FormerColumnsTest : public StatementTest {
 protected:
  // Defines `v` as a release did in which `*` stood for `columns`.
  void define(std::string_view columns, std::string_view rest) {
    run({"DROP VIEW IF EXISTS v", fmt::format("CREATE VIEW v AS SELECT {}{}", columns, rest)});
    catalog::PlainView view = *cluster[0].catalog.state()->plain_views.at("v");
    view.sql = fmt::format("CREATE VIEW v AS SELECT *{}", rest);
    view.layout = 0;
    or_throw(cluster.world.run(cluster[0].catalog.change(catalog::PutPlainView{view})));
  }
};

TEST_F(FormerColumnsTest, ColumnsAfterThoseOfRecordsSetAsideKeepTheirValues) {
  run({"CREATE TABLE t (ts timestamptz PRIMARY KEY, kw int) WITH (event_time = ts, partitions = 1)"});
  for (const int kw : {1, 2}) cluster.sql(fmt::format("INSERT INTO t VALUES ('2026-01-01Z', {})", kw));
  for (const char* columns : {"ts, kw, aside_reason, aside_feed, aside_at, aside_raw", "*"}) {
    define(columns, ", 'north' AS site FROM t_aside");
    EXPECT_THAT(cluster.sql("SELECT kw FROM v WHERE site = 'north'"), ElementsAre("2")) << columns;
  }
}

TEST_F(FormerColumnsTest, SoDoThoseOfSystemViews) {
  define("node, zone, state, sql_address, http_address", ", 1 AS one FROM millrace.nodes");
  EXPECT_THAT(cluster.sql("SELECT DISTINCT one FROM v"), ElementsAre("1"));
  define("node, zone, state, sql_address, http_address",
         " FROM millrace.nodes UNION SELECT 'a', 'b', 'c', 'd', 'e'");
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM v"), ElementsAre("4"));
}

}  // namespace
}  // namespace millrace::query
