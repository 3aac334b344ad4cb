// No change makes anything in the catalog invalid, and what an earlier release has left invalid fails alone.
#include "catalog/model/rollups.h"
#include "query/tests/statement_test.h"
#include "window/read/records.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kColumns =
    " (id int, ts timestamptz, kw int, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 2)";
constexpr const char* kRetention = "ALTER MATERIALIZED VIEW v SET (retention = '10 years')";
constexpr const char* kPublication = "CREATE PUBLICATION out FOR TABLE v WITH (enabled = false)";

std::string view_with(std::string_view value, std::string_view dimension = "p", std::string_view keys = "") {
  return fmt::format(
      "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT window_start, id, ({})::numeric(12,3) AS x "
      "FROM TUMBLE(t, ts, '1 hour') CROSS JOIN AS_OF({}, ts) GROUP BY 1, 2{}",
      value, dimension, keys);
}

class ValidityTest : public StatementTest {
 protected:
  ValidityTest() {
    for (size_t node = 0; node < 3; ++node)
      cluster[node].queries.set_destinations_with([](auto&, const auto&) {});
    for (const char* name : {"p", "q"}) {
      run({fmt::format("CREATE TABLE {} (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = since)",
                       name),
           fmt::format("INSERT INTO {} VALUES ('2020-01-01Z', 10)", name)});
    }
    run({std::string("CREATE TABLE t") + kColumns, view_with("avg(kw * cents)"),
         "INSERT INTO t VALUES (1, now() - interval '3 hours', 2)", "CALL seal('t', now())"});
  }

  // Both are proposed before either is applied. Returns their codes, in order.
  Lines commit_at_once(const std::string& first, const std::string& second) {
    run({"BEGIN", first});
    run(other, {"BEGIN", second});
    Lines replies[2];
    begin(cluster[0].session, "COMMIT", replies[0]);
    begin(other, "COMMIT", replies[1]);
    cluster.world.run_until([&] { return running.size() == 0; });
    Lines codes{code_in(replies[0]), code_in(replies[1])};
    std::ranges::sort(codes);
    return codes;
  }

  const catalog::State& state() { return *cluster[0].catalog.state(); }
  // As a restore does, whose changes are not checked.
  void plant(catalog::Change change) {
    or_throw(cluster.world.run(cluster[0].catalog.change(std::move(change))));
  }

  // A view `bad` whose query reads this column of p, which p does not have.
  void plant_view_of(const std::string& column, std::string_view value) {
    run({"ALTER TABLE q ADD COLUMN " + column, view_with(value, "q")});
    catalog::ViewDef bad = *state().views.at("v");
    run({view_with("avg(kw * cents)")});
    bad.name = "bad";
    bad.sql = view_with(value, "p");
    bad.dimensions = {state().tables.at("p")->id};
    plant(catalog::CreateView{bad});
  }

  Session& other = cluster[1].session;
};

const Lines kOneFails{"40001", "ok"};

TEST_F(ValidityTest, ARetentionAndAReplacementNeverBothCommit) {
  EXPECT_EQ(commit_at_once(view_with("max(kw * cents)"), kRetention), kOneFails);
  run({"ALTER MATERIALIZED VIEW v RESET (retention)", view_with("avg(kw * cents)"), "BEGIN", kRetention});
  run(other, {view_with("max(kw * cents)")});
  EXPECT_EQ(code_of("COMMIT"), "40001");
}

TEST_F(ValidityTest, AViewOnAViewFailsIfThatJoinsAnotherDimensionMeanwhile) {
  run({"BEGIN",
       "CREATE MATERIALIZED VIEW w AS SELECT window_start, sum(x) FROM TUMBLE(v, window_start, '1 day') "
       "GROUP BY 1"});
  run(other, {view_with("avg(kw * cents)", "q")});
  EXPECT_EQ(code_of("COMMIT"), "40001");
}

TEST_F(ValidityTest, APublishedViewKeepsShowingItsKeys) {
  const std::string hiding = view_with("avg(kw * cents)", "p", ", kw");
  EXPECT_EQ(commit_at_once(kPublication, hiding), kOneFails);
  run({"DROP PUBLICATION IF EXISTS out", view_with("avg(kw * cents)"), "BEGIN", hiding});
  run(other, {kPublication});
  EXPECT_EQ(code_of("COMMIT"), "40001");
  EXPECT_EQ(code_of(hiding), "22023");
}

TEST_F(ValidityTest, APolicyNamesOnlyKeysWhateverCommitsBesideIt) {
  EXPECT_EQ(commit_at_once("CREATE POLICY own ON v USING (id = 1)",
                           "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT window_start, max(id) AS id, "
                           "1::numeric(12,3) AS x FROM TUMBLE(t, ts, '1 hour') GROUP BY 1"),
            kOneFails);
}

TEST_F(ValidityTest, AWindowThatIsClosedOnTheRightNeverComesToMeetAnUnsidedJoin) {
  const std::string plain = "CREATE OR REPLACE VIEW priced AS SELECT ts, kw AS cents FROM t";
  const std::string joining =
      "CREATE OR REPLACE VIEW priced AS SELECT ts, cents FROM t CROSS JOIN AS_OF(p, ts)";
  const std::string above =
      "CREATE VIEW hours AS SELECT window_end, sum(cents) FROM TUMBLE(priced, ts, '1 hour', closed => "
      "'right') GROUP BY 1";
  for (const auto& [first, second] : {std::pair(joining, above), {above, joining}}) {
    run({"DROP VIEW IF EXISTS hours", plain, "BEGIN", first});
    run(other, {second});
    EXPECT_EQ(code_of("COMMIT"), "40001") << first;
    EXPECT_EQ(code_of(first), "22023") << first;
    run({"DROP VIEW IF EXISTS hours", plain});
    EXPECT_EQ(commit_at_once(first, second), kOneFails);
  }
  run({"DROP VIEW IF EXISTS hours", plain});
  EXPECT_THAT(commit_at_once(plain + " WHERE kw > 0", above), ElementsAre("ok", "ok"));
}

TEST_F(ValidityTest, ATransactionDoesNotConflictWithItself) {
  run({"BEGIN", view_with("max(kw * cents)"), "ALTER MATERIALIZED VIEW v SET (restate_within = '3 hours')",
       "COMMIT"});
  EXPECT_EQ(window::parse_plan(state().views.at("v")->plan).restate_within, 3h);
}

TEST_F(ValidityTest, AChangeOfOneOptionDoesNotUndoThatOfAnother) {
  std::string revised = view_with("avg(kw * cents)");
  revised.insert(revised.find(" AS SELECT"), " WITH (revise_every = '7 seconds')");
  run({kRetention, "BEGIN", "ALTER MATERIALIZED VIEW v SET (restate_within = '3 hours')"});
  run(other, {revised});
  EXPECT_EQ(code_of("COMMIT"), "40001");
}

// The audit log is given its rows before the commit is proposed. With some delays the view comes in between.
TEST_F(ValidityTest, ACascadeFailsRatherThanDropWhatItHasNotTold) {
  std::set<std::string> codes;
  for (Duration delay{}; delay < 5ms; delay += 100us) {
    run({"DROP TABLE IF EXISTS gone CASCADE", "CREATE TABLE gone (a int)", "BEGIN",
         "DROP TABLE gone CASCADE"});
    run(other, {"BEGIN", "CREATE VIEW on_gone AS TABLE gone"});
    Lines replies[2];
    begin(other, "COMMIT", replies[0]);
    cluster.world.run_for(delay);
    begin(cluster[0].session, "COMMIT", replies[1]);
    cluster.world.run_until([&] { return running.size() == 0; });
    codes.insert(code_in(replies[1]));
  }
  EXPECT_THAT(codes, ElementsAre("40001", "ok"));
}

TEST_F(ValidityTest, AWriteIsRefusedIfItsViewReadsAColumnThatWouldBeUndone) {
  run({"BEGIN", "ALTER TABLE p ADD COLUMN tax int", std::string("CREATE TABLE u") + kColumns,
       "CREATE MATERIALIZED VIEW bills AS SELECT window_start, sum(tax) FROM TUMBLE(u, ts, '1 day') CROSS "
       "JOIN AS_OF(p, ts) GROUP BY 1"});
  EXPECT_EQ(code_of("INSERT INTO u VALUES (1, now(), 1)"), "0A000");
  run({"ROLLBACK"});
  EXPECT_EQ(code_of("TABLE bills"), "42P01");
}

TEST_F(ValidityTest, AWriteDoesNotGiveItsTableToAFormerUserOfTheSameName) {
  run({"CREATE USER tester PASSWORD 'a'", "CREATE USER bob PASSWORD 'b'", "BEGIN", "DROP USER bob",
       "CREATE USER bob PASSWORD 'c'", std::string("CREATE TABLE u") + kColumns,
       "ALTER TABLE u OWNER TO bob"});
  EXPECT_EQ(code_of("INSERT INTO u VALUES (1, now(), 1)"), "0A000");
}

TEST_F(ValidityTest, ANewOwnerTakesAViewOverWhole) {
  run({"CREATE USER tester PASSWORD 'a'", "CREATE USER tom PASSWORD 'b'", "CREATE USER bob PASSWORD 'c'",
       "CREATE USER fin PASSWORD 'd'", "GRANT SELECT ON t, p TO tom, bob", "ALTER VIEW v OWNER TO tom"});
  Session tom(cluster[1].queries, cluster.login("tom"));
  Session fin(cluster[2].queries, cluster.login("fin"));
  run(tom, {"CREATE VIEW kept AS TABLE t", "CREATE VIEW replaced AS TABLE t",
            "CREATE OR REPLACE VIEW replaced AS TABLE t", view_with("max(kw * cents)")});
  run({"GRANT SELECT ON kept, replaced, v TO fin", "BEGIN", "ALTER VIEW kept OWNER TO bob",
       "ALTER VIEW replaced OWNER TO bob", "ALTER VIEW v OWNER TO bob", "DROP USER tom", "COMMIT"});
  for (const std::string view : {"kept", "replaced", "v"})
    EXPECT_EQ(code_of(fin, "TABLE " + view), "ok") << view;
  run({"REVOKE SELECT ON t FROM bob"});
  for (const std::string view : {"kept", "replaced", "v"})
    EXPECT_EQ(code_of(fin, "TABLE " + view), "42501") << view;
}

TEST_F(ValidityTest, NoViewIsCommittedByAUserWhomAPolicyHasComeToRestrict) {
  run({"CREATE USER tester PASSWORD 'a'", "CREATE USER ann PASSWORD 'b'", "GRANT read TO ann",
       "ALTER VIEW v OWNER TO ann"});
  Session ann(cluster[1].queries, cluster.login("ann"));
  const std::string of_rows = "CREATE MATERIALIZED VIEW mine AS SELECT id, ts FROM t";
  for (const auto& [statement, table] : {std::pair(of_rows, "t"), {view_with("max(cents)", "q"), "q"}}) {
    run(ann, {"BEGIN", statement});
    run({fmt::format("ALTER TABLE {} ENABLE ROW LEVEL SECURITY", table)});
    EXPECT_EQ(code_of(ann, "COMMIT"), "42501") << statement;
    run({fmt::format("ALTER TABLE {} DISABLE ROW LEVEL SECURITY", table)});
  }
}

TEST_F(ValidityTest, APreparedInsertGoesByTheTableThatHasItsNameNow) {
  run({"CREATE TABLE c (id int, ts timestamptz, PRIMARY KEY (id, ts))",
       "PREPARE put AS INSERT INTO c VALUES ($1, $2)"});
  const Prepared by_driver = cluster.world.run(cluster[0].session.load_prepared("put"));
  run(other, {"DROP TABLE c",
              "CREATE TABLE c (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, zone = "
              "'Europe/Berlin', partitions = 1)"});
  run({"EXECUTE put(1, '2020-01-05 10:00')"});
  EXPECT_THAT(cluster.sql("SELECT ts FROM c"), ElementsAre("2020-01-05 09:00:00+00"));
  EXPECT_THAT(cluster.sql("EXECUTE put(2, '2020-10-25 02:30')").front(), HasSubstr("ERROR 22"));
  EXPECT_FALSE(by_driver.takes_table_zone);
  EXPECT_TRUE(cluster.world.run(cluster[0].session.load_prepared("put")).takes_table_zone);
}

TEST_F(ValidityTest, AReadSaysWhatWasDroppedAndNotThatAPartitionIsDown) {
  run({"BEGIN", "DECLARE c CURSOR FOR TABLE v"});
  run(other, {"DROP VIEW v"});
  cluster.world.run_for(1s);
  EXPECT_EQ(code_of("FETCH ALL FROM c"), "42P01");
  run({"ROLLBACK",
       "CREATE TABLE m (id int, since timestamptz, site int, PRIMARY KEY (id, since)) WITH (valid_from = "
       "since, colocate_with = t)",
       "BEGIN", "DECLARE c CURSOR FOR SELECT site FROM t JOIN AS_OF(m, ts) USING (id)"});
  run(other, {"DROP TABLE m"});
  cluster.world.run_for(1s);
  EXPECT_EQ(code_of("FETCH ALL FROM c"), "42P01");
}

TEST_F(ValidityTest, AStoredViewThatLacksAColumnFailsAloneAndTakesNoOther) {
  plant_view_of("tax int", "sum(tax)");
  EXPECT_THAT(cluster.sql("TABLE bad").front(), HasSubstr("42P16: view \"bad\" is invalid"));
  EXPECT_THAT(cluster.sql("SELECT view_name FROM millrace.views WHERE suspended_for = 'invalid'"),
              ElementsAre("bad"));
  EXPECT_THAT(cluster.sql("SELECT x FROM v"), ElementsAre("20.000"));
  EXPECT_EQ(code_of("ALTER TABLE p ADD COLUMN supplier int"), "2BP01");
  run({"ALTER VIEW bad RENAME TO mended", "ALTER TABLE p ADD COLUMN tax int", "UPDATE p SET tax = 3"});
  EXPECT_THAT(cluster.sql("SELECT x FROM mended"), ElementsAre("3.000"));
}

TEST_F(ValidityTest, AStoredViewFailsIfAnotherColumnOfItsTypeHasTakenThePlace) {
  run({"ALTER TABLE p ADD COLUMN supplier int", "UPDATE p SET supplier = 4711"});
  plant_view_of("tax int", "sum(tax)");
  EXPECT_THAT(cluster.sql("TABLE bad").front(), HasSubstr("\"supplier\" has taken its place"));
  run({"ALTER TABLE p ADD COLUMN tax int"});
  EXPECT_EQ(code_of("TABLE bad"), "42P16");
  // These read it without its name.
  run({"CREATE MATERIALIZED VIEW starred AS SELECT * FROM t CROSS JOIN AS_OF(p, ts)",
       "CREATE MATERIALIZED VIEW aliased AS SELECT window_start, max(c) FROM TUMBLE(t, ts, '1 hour') CROSS "
       "JOIN AS_OF(p, ts) d (a, b, c) GROUP BY 1",
       "ALTER TABLE p RENAME TO renamed"});
  EXPECT_THAT(cluster.sql("SELECT view_name FROM millrace.views WHERE suspended_for = 'invalid'"),
              ElementsAre("bad"));
  EXPECT_THAT(cluster.sql("SELECT max FROM aliased"), ElementsAre("4711"));
}

TEST_F(ValidityTest, AStoredViewThatReadsAnotherTypeFailsAloneAndCanBeDropped) {
  run({"ALTER TABLE p ADD COLUMN tax numeric(9,1)", "UPDATE p SET tax = 7.5"});
  plant_view_of("zone text", "max(length(zone))");
  run({"ALTER MATERIALIZED VIEW bad RESET (retention)"});
  cluster.world.run_for(30s);
  EXPECT_EQ(code_of("TABLE bad"), "42P16");
  EXPECT_THAT(cluster.sql("SELECT x FROM v"), ElementsAre("20.000"));
  run({"DROP VIEW bad"});
}

TEST_F(ValidityTest, AStoredRollupOfAnotherQuerySavesNothingAndHoldsItsRecords) {
  const catalog::ViewDef former = *state().views.at("v");
  run({view_with("max(kw * cents)"), "TABLE v"});
  plant(catalog::CreateTable{
      window::define_saved_windows(*state().tables.at("t"), former, {former.id, 24h}, 0)});
  run({"ALTER TABLE t SET (retention = '1 hour')"});
  cluster.world.run_for(3min);
  EXPECT_THAT(cluster.sql("TABLE v").front(), HasSubstr("RESET (retention)"));
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t"), ElementsAre("1"));
  run({"BEGIN", "ALTER MATERIALIZED VIEW v RESET (retention)", kRetention, "COMMIT"});
  cluster.world.run_for(3min);
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t"), ElementsAre("0"));
  EXPECT_THAT(cluster.sql("SELECT x FROM v"), ElementsAre("20.000"));
}

}  // namespace
}  // namespace millrace::query
