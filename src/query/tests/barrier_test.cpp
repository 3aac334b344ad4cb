// No condition of a reader's fails on a row that a plain view hides, since the error would quote it.
#include <gmock/gmock.h>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;

TEST(Barrier, AViewShowsNoHiddenRowInAnError) {
  SqlCluster cluster;
  const auto run = [&](const std::string& sql) {
    ASSERT_THAT(cluster.sql(sql).front(), testing::Not(testing::StartsWith("ERROR"))) << sql;
  };
  run("CREATE USER root PASSWORD 'a'");
  run("CREATE USER bob PASSWORD 'b'");
  run("CREATE TABLE t (id int, ts timestamptz, site int, name text, PRIMARY KEY (id, ts)) WITH (event_time = "
      "ts, partitions = 2)");
  run("INSERT INTO t VALUES (0, '2026-01-01Z', 1, '7'), (1, '2026-01-01Z', 2, 'hidden')");
  run("CREATE TABLE sites (site int, who text, code int)");
  run("INSERT INTO sites VALUES (1, 'bob', 7), (2, 'ann', 7)");
  Session bob(cluster[1].queries, cluster.login("bob"));

  const Lines views{
      "SELECT id, name, code FROM t JOIN sites USING (site) WHERE who = current_user",
      "SELECT id, name, code FROM sites, t WHERE who = 'bob' AND t.site <= sites.site",
      "SELECT id, name, code FROM t RIGHT JOIN sites ON t.site = sites.site AND who = 'bob' WHERE id >= 0",
      "SELECT id, name, 7 FROM t WHERE site IN (SELECT site FROM sites WHERE who = 'bob')",
      "SELECT id, name, 7 FROM t WHERE NOT EXISTS (SELECT FROM sites WHERE site = t.site AND who = 'ann')",
      "SELECT id, name, 7 FROM t GROUP BY id, name HAVING min(site) = 1",
      "SELECT id, name, 7 FROM (SELECT *, min(site) OVER (PARTITION BY id, name) m FROM t) s WHERE m = 1",
      "SELECT id, name, code FROM t JOIN sites USING (site) WHERE who = 'bob' UNION SELECT 0, '7', 7",
      // The view's own cast comes with a condition that cannot fail by itself.
      "SELECT id, name::int::text, code FROM t JOIN sites USING (site) WHERE who = 'bob'",
  };
  const Lines reads{
      "SELECT id FROM v WHERE name::int = 7",
      "SELECT id FROM v WHERE name = '7'",
      "SELECT id FROM v WHERE name::int = code",
      "SELECT id FROM generate_series(7, 7) g JOIN v ON name::int > 0 AND name::int = g",
      "SELECT id FROM (TABLE v UNION TABLE v) u WHERE name::int = 7",
      "SELECT 0 FROM generate_series(7, 7) g WHERE EXISTS (SELECT FROM v WHERE code = g AND name::int = 7)",
      "SELECT id FROM mine",
  };
  for (const std::string& view : views) {
    run("CREATE VIEW v (id, name, code) AS " + view);
    run("GRANT SELECT ON v TO bob");
    EXPECT_THAT(cluster.sql(bob, "CREATE VIEW mine AS SELECT * FROM v WHERE name::int = 7"),
                ElementsAre("CREATE VIEW"));
    for (const std::string& read : reads)
      EXPECT_THAT(cluster.sql(bob, read), ElementsAre("0")) << view << '\n' << read;
    run("DROP VIEW v CASCADE");
  }
}

}  // namespace
}  // namespace millrace::query
