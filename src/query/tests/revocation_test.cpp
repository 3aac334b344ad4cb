// Once a right is gone, nothing new is read or changed by it.
#include "catalog/access/fence.h"
#include "catalog/replication/client.h"
#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;

constexpr const char* kCounts = " AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '1 minute') GROUP BY 1";

class RevocationTest : public StatementTest {
 protected:
  explicit RevocationTest(size_t nodes = 3) : StatementTest(nodes) {
    run({"CREATE USER root PASSWORD 'a'", "CREATE USER ann PASSWORD 'b'", "CREATE USER bob PASSWORD 'c'",
         "CREATE TABLE pay (amount int)", "INSERT INTO pay VALUES (1)",
         "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)"});
    ann.emplace(cluster[1].queries, cluster.login("ann"));
    bob.emplace(cluster[2].queries, cluster.login("bob"));
  }

  std::optional<Session> ann;
  std::optional<Session> bob;
};

TEST_F(RevocationTest, AViewWhoseOwnerIsDroppedPassesNothingOnUntilItIsReplaced) {
  run({"GRANT SELECT ON pay TO ann"});
  run(*ann, {"CREATE VIEW hers AS TABLE pay"});
  run({"GRANT SELECT ON hers TO bob", "DROP USER ann", "CREATE USER ann PASSWORD 'b' SUPERUSER"});
  EXPECT_EQ(code_of(*bob, "TABLE hers"), "42501");
  run({"CREATE OR REPLACE VIEW hers AS TABLE pay"});
  EXPECT_EQ(code_of(*bob, "TABLE hers"), "ok");
}

TEST_F(RevocationTest, ARestoredViewKeepsAnOwnerWhoExistedAlready) {
  run({"CREATE VIEW hers AS TABLE pay", "GRANT SELECT ON hers TO bob"});
  const auto state = cluster[0].catalog.state();
  catalog::User restored = *state->users.at("ann");
  restored.rights[*state->id_of("hers")] = catalog::bit(Right::kOwn);
  ASSERT_TRUE(cluster.world.run(cluster[0].catalog.change(catalog::AddUsers{{restored}})));
  EXPECT_EQ(code_of(*bob, "TABLE hers"), "42501");
  run({"GRANT SELECT ON pay TO ann"});
  EXPECT_EQ(code_of(*bob, "TABLE hers"), "ok");
}

// Such a statement waits until no node goes by the earlier rights.
TEST_F(RevocationTest, AChangeThatEndsAGrantTakesARightWhateverItsKind) {
  run({"CREATE USER eve PASSWORD 'd'", "CREATE VIEW below AS TABLE pay", "CREATE VIEW above AS TABLE below",
       "CREATE VIEW other AS TABLE pay", "GRANT SELECT ON above, other TO bob"});
  for (const std::string view : {"above", "other"}) {
    const auto before = cluster[0].catalog.state();
    ASSERT_EQ(code_of(*bob, "TABLE " + view), "ok");
    run({view == "above" ? "ALTER VIEW below OWNER TO ann" : "ALTER VIEW other OWNER TO ann"});
    EXPECT_EQ(code_of(*bob, "TABLE " + view), "42501");
    EXPECT_TRUE(catalog::may_take_a_right(*before, *cluster[0].catalog.state()));
  }

  // No user changes when a restore notes an author who is gone.
  run({"CREATE VIEW restored AS TABLE pay", "GRANT SELECT ON restored TO bob"});
  const auto before = cluster[0].catalog.state();
  catalog::User namesake = *before->users.at("eve");
  namesake.rights[*before->id_of("restored")] = catalog::bit(Right::kOwn);
  ASSERT_TRUE(cluster.world.run(cluster[0].catalog.change(catalog::AddUsers{{namesake}})));
  EXPECT_EQ(code_of(*bob, "TABLE restored"), "42501");
  EXPECT_TRUE(catalog::may_take_a_right(*before, *cluster[0].catalog.state()));
}

TEST_F(RevocationTest, OnlyAnAdministratorsViewKeepsRecordsBeyondANewRetention) {
  run({"GRANT SELECT ON t TO ann", std::string("CREATE MATERIALIZED VIEW m") + kCounts});
  run(*ann, {"CREATE MATERIALIZED VIEW hers AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '7 days') "
             "GROUP BY 1"});
  run({"CREATE MATERIALIZED VIEW own AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '30 days') GROUP BY 1",
       "ALTER TABLE t SET (retention = '7 days')"});
  EXPECT_EQ(code_of("ALTER TABLE t SET (retention = '6 days')"), "2BP01");
  run({"ALTER MATERIALIZED VIEW hers OWNER TO root", "ALTER TABLE t SET (retention = '6 days')"});
}

TEST_F(RevocationTest, WhoeverReplacesAViewMustGoOnBeingAbleToReadItsTable) {
  run({"CREATE VIEW plain AS SELECT 1 AS amount", std::string("CREATE MATERIALIZED VIEW m") + kCounts,
       "GRANT admin ON plain, m TO ann", "GRANT SELECT ON pay, t TO ann"});
  run(*ann, {"CREATE OR REPLACE VIEW plain AS TABLE pay",
             std::string("CREATE OR REPLACE MATERIALIZED VIEW m") + kCounts});
  run({"REVOKE ALL ON pay, t FROM ann"});
  for (const char* sql : {"TABLE plain", "TABLE m"}) EXPECT_EQ(code_of(*ann, sql), "42501") << sql;
}

// Or a partition would vouch for a node that is cut off from the catalog, and still shows the old rows.
TEST_F(RevocationTest, WhateverCanHideRowsRaisesTheEpochOfTheirTable) {
  run({"CREATE ROLE north", "CREATE ROLE south USER bob",
       std::string("CREATE MATERIALIZED VIEW m") + kCounts});
  const auto epoch = [&] { return cluster[0].catalog.state()->tables.at("t")->epoch; };
  for (const char* change :
       {"ALTER MATERIALIZED VIEW m ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY p ON m USING (pg_has_role('south', 'member'))", "ALTER POLICY p ON m TO north",
        "GRANT north TO ann", "ALTER USER ann NOBYPASSRLS", "DROP ROLE south", "DROP POLICY p ON m",
        "DROP POLICY IF EXISTS p ON m"}) {
    const auto before = epoch();
    run({change});
    EXPECT_GT(epoch(), before) << change;
  }
}

TEST_F(RevocationTest, ACursorReadsNothingAfterARevoke) {
  run({"GRANT SELECT ON t, pay TO ann"});
  run(*ann, {"DECLARE direct CURSOR WITH HOLD FOR TABLE t", "CREATE VIEW hers AS TABLE t",
             "DECLARE replaced CURSOR WITH HOLD FOR TABLE hers",
             "CREATE OR REPLACE VIEW hers AS SELECT now() AS ts FROM pay", "BEGIN",
             "CREATE VIEW draft AS TABLE t", "DECLARE drafted CURSOR WITH HOLD FOR TABLE draft", "COMMIT",
             "DECLARE kept CURSOR WITH HOLD FOR TABLE pay"});
  run({"REVOKE SELECT ON t FROM ann", "INSERT INTO t VALUES (now())"});
  EXPECT_EQ(code_of(*ann, "FETCH direct"), "42501");
  EXPECT_EQ(code_of(*ann, "FETCH replaced"), "40001");
  EXPECT_EQ(code_of(*ann, "FETCH drafted"), "42P01");
  EXPECT_THAT(cluster.sql(*ann, "FETCH kept"), ElementsAre("1"));
}

TEST_F(RevocationTest, AQueryThatNamesASubscriptionIsCheckedToo) {
  run({std::string("CREATE MATERIALIZED VIEW m") + kCounts, "GRANT SELECT ON t TO ann"});
  const auto query =
      cluster.world.run(ann->execute(parse_one("WITH s AS (SELECT * FROM subscribe('m') LIMIT 1) TABLE t")));
  run({"REVOKE SELECT ON t FROM ann", "INSERT INTO t VALUES (now())"});
  EXPECT_THROW(cluster.world.run(query->next()), Error);
}

TEST_F(RevocationTest, RowsThatWereReadAheadAreWithheldAfterARevoke) {
  run({"INSERT INTO pay VALUES (2), (3)", "GRANT SELECT ON pay TO ann"});
  run(*ann, {"DECLARE c CURSOR WITH HOLD FOR TABLE pay", "FETCH c"});
  const auto portal = cluster.world.run(ann->execute(parse_one("TABLE pay")));
  ASSERT_EQ(cluster.world.run(portal->next())->rows, 3);
  run({"REVOKE SELECT ON pay FROM ann"});
  EXPECT_EQ(code_of(*ann, "FETCH c"), "42501");
  EXPECT_THROW(cluster.world.run(portal->resume()), Error);
}

TEST_F(RevocationTest, ASubscriptionsCursorOutlastsAnOutageOfTheCatalog) {
  run({std::string("CREATE MATERIALIZED VIEW m") + kCounts, "GRANT SELECT ON m, pay TO ann",
       "INSERT INTO pay VALUES (1)", "INSERT INTO t VALUES ('2020-01-01Z')",
       "CALL seal('t', '2020-01-02Z')"});
  run(*ann, {"DECLARE c CURSOR FOR SELECT amount FROM subscribe('m', since => '2020-01-01') CROSS JOIN pay",
             "FETCH c"});
  for (const size_t node : {0, 2}) cluster.machine(node).pause();
  cluster.world.run_for(3s);
  EXPECT_THAT(cluster.sql(*ann, "FETCH c"), ElementsAre("1"));
}

TEST_F(RevocationTest, AViewThatTakesADroppedOnesNameGivesNoRightToIt) {
  run({std::string("CREATE MATERIALIZED VIEW m") + kCounts, "CREATE VIEW shown AS TABLE pay",
       "GRANT SELECT ON m, shown TO ann"});
  run(*ann,
      {"DECLARE c CURSOR FOR SELECT amount FROM subscribe('m', since => '2020-01-01') CROSS JOIN shown"});
  run({"DROP VIEW shown", "INSERT INTO t VALUES (now() - interval '1 hour')", "CALL seal('t', now())"});
  run(*ann, {"CREATE VIEW shown AS TABLE m"});
  EXPECT_EQ(code_of(*ann, "FETCH c"), "42P01");
}

TEST_F(RevocationTest, APlainViewIsNoWayToAMaterializedOne) {
  run({std::string("CREATE VIEW counts") + kCounts, "GRANT SELECT ON counts TO ann"});
  EXPECT_EQ(code_of(*ann, "CREATE MATERIALIZED VIEW mine AS TABLE counts"), "0A000");
}

TEST_F(RevocationTest, ATransactionNeedsTheRightsThatItUsedUntilItCommits) {
  run({"GRANT admin TO ann", "GRANT INSERT ON pay TO bob"});
  run(*ann, {"BEGIN", "GRANT admin TO ann"});
  run(*bob, {"BEGIN", "INSERT INTO pay VALUES (2)"});
  run({"REVOKE admin FROM ann", "REVOKE INSERT ON pay FROM bob"});
  EXPECT_EQ(code_of(*ann, "TABLE pay"), "42501");
  EXPECT_EQ(code_of(*bob, "COMMIT"), "42501");
  EXPECT_THAT(cluster.sql("TABLE pay"), ElementsAre("1"));
}

TEST_F(RevocationTest, AReaderCannotDropTheirViewOnceItIsARollup) {
  run(
      {"CREATE MATERIALIZED VIEW first AS SELECT count(*) FROM TUMBLE(t, ts, '1 minute') GROUP BY "
       "window_end"});
  run({"GRANT SELECT ON t TO ann"});
  run(*ann, {std::string("CREATE MATERIALIZED VIEW mine") + kCounts, "BEGIN", "DROP VIEW mine"});
  run({"ALTER MATERIALIZED VIEW mine SET (retention = '1 year')"});
  EXPECT_EQ(code_of(*ann, "COMMIT"), "42501");
  EXPECT_EQ(code_of(*ann, "DROP VIEW mine"), "42501");
}

TEST_F(RevocationTest, ANodeThatIsCutOffConfirmsNoPassword) {
  catalog::Service& cut_off = cluster[2].catalog;
  ASSERT_TRUE(cluster.world.run(cut_off.sync()));
  cluster.world.isolate(SqlCluster::address(2));
  run({"ALTER USER bob PASSWORD 'new'"});
  EXPECT_FALSE(cluster.world.run(cut_off.confirm_login("bob")));
}

TEST_F(RevocationTest, ACommandGetsPastANodeThatMissedItsNewPassword) {
  const std::vector<Address> seeds{SqlCluster::address(2), SqlCluster::address(0)};
  for (const size_t node : {0, 1}) cluster.world.cut(SqlCluster::address(node), seeds[0]);
  run({"ALTER USER bob PASSWORD 'new'"});
  const auto fetch_with = [&](std::string password) {
    sim::Machine& laptop = cluster.world.add_client({"bob", std::move(password)});
    return cluster.world.run(catalog::fetch_state(laptop.emplace<Rpc>(laptop.runtime()), seeds));
  };
  EXPECT_TRUE(fetch_with("new"));
  EXPECT_EQ(fetch_with("neither").error().code(), sqlstate::kWrongPassword);
}

TEST_F(RevocationTest, ACommandIsShownOnlyTheDefinitionsOfViewsThatItsUserMayRead) {
  run(
      {"CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM TUMBLE(t, ts, '1 minute') GROUP BY "
       "window_end",
       "CREATE VIEW plain AS SELECT 42 FROM t", "CREATE USER eve PASSWORD 'hers'"});
  const auto shown_bytes = [&] {
    or_throw(cluster.world.run(cluster[1].catalog.sync()));
    sim::Machine& laptop = cluster.world.add_client({"eve", "hers"});
    const catalog::State state = or_throw(cluster.world.run(
        catalog::fetch_state(laptop.emplace<Rpc>(laptop.runtime()), {SqlCluster::address(1)})));
    const catalog::ViewDef& counted = *state.views.at("counted");
    const catalog::PlainView& plain = *state.plain_views.at("plain");
    return std::array{counted.sql.size(), counted.plan.size(), counted.columns.size(), plain.sql.size()};
  };
  EXPECT_THAT(shown_bytes(), testing::Each(0));
  run({"GRANT SELECT ON counted, plain TO eve"});
  EXPECT_THAT(shown_bytes(), testing::Each(testing::Gt(0)));
}

class LoginWithoutCatalog : public RevocationTest {
 protected:
  LoginWithoutCatalog() : RevocationTest(6) {}
};

TEST_F(LoginWithoutCatalog, APartitionOfAnyOfTheUsersTablesVouchesForIt) {
  run({"GRANT SELECT ON pay, t, " + create_stream_elsewhere("u") + " TO ann"});
  cluster.world.run_for(2s);
  for (const size_t node : {0, 1, 2}) cluster.machine(node).pause();
  cluster.world.run_for(10s);
  for (const char* user : {"ann", "root"})
    EXPECT_TRUE(cluster.world.run(cluster[5].catalog.confirm_login(user)));
  EXPECT_FALSE(cluster.world.run(cluster[5].catalog.confirm_login("bob")));
}

}  // namespace
}  // namespace millrace::query
