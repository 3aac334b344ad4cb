// What GRANT gives and REVOKE takes, also on nodes that have not heard of it.
#include <gmock/gmock.h>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class RightsTest : public testing::Test {
 protected:
  explicit RightsTest(size_t nodes = 3) : cluster(nodes) {
    run({"CREATE USER root PASSWORD 'a'", "CREATE USER ann PASSWORD 'b'", "CREATE TABLE pay (amount int)"});
    create_stream("t");
    ann.emplace(cluster[nodes - 1].queries, cluster.login("ann"));
  }

  void run(const Lines& statements) {
    for (const std::string& sql : statements)
      ASSERT_THAT(cluster.sql(sql).front(), testing::Not(StartsWith("ERROR"))) << sql;
  }

  void create_stream(std::string_view name) {
    run({fmt::format("CREATE TABLE {} (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)",
                     name),
         fmt::format(
             "CREATE MATERIALIZED VIEW {0}_v AS SELECT window_end FROM TUMBLE({0}, ts, '1 s') GROUP BY 1",
             name)});
  }

  // A SQLSTATE, or "ok".
  std::string code_of(Session& session, std::string sql) {
    const std::string outcome = cluster.sql(session, std::move(sql)).front();
    return outcome.starts_with("ERROR") ? outcome.substr(6, 5) : "ok";
  }
  std::string as_ann(std::string sql) { return code_of(*ann, std::move(sql)); }
  std::string as_root(std::string sql) { return code_of(cluster[0].session, std::move(sql)); }

  SqlCluster cluster;
  std::optional<Session> ann;
};

TEST_F(RightsTest, EachPrivilegeAllowsOneKindOfWrite) {
  const Lines writes{"INSERT INTO pay VALUES (1)", "UPDATE pay SET amount = 2", "DELETE FROM pay",
                     "TRUNCATE pay"};
  for (const std::string& granted : writes) {
    run({"REVOKE ALL ON pay FROM ann",
         fmt::format("GRANT SELECT, {} ON pay TO ann", granted.substr(0, granted.find(' ')))});
    for (const std::string& tried : writes)
      EXPECT_EQ(as_ann(tried), tried == granted ? "ok" : "42501") << tried;
  }
  run({"GRANT UPDATE, DELETE ON t TO ann"});
  EXPECT_EQ(as_ann("INSERT INTO t VALUES (now())"), "42501");
}

TEST_F(RightsTest, AllTablesMeansThoseThatExist) {
  run({"GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann", "CREATE TABLE later (a int)"});
  EXPECT_EQ(as_ann("SELECT * FROM pay, t, t_v"), "ok");
  EXPECT_EQ(as_ann("TABLE later"), "42501");
  run({"REVOKE SELECT ON pay FROM ann"});
  EXPECT_EQ(as_ann("TABLE pay"), "42501");
  EXPECT_EQ(as_root("GRANT ALL ON DATABASE millrace TO ann"), "0A000");
}

TEST_F(RightsTest, RevokingAllLeavesNothing) {
  run({"GRANT admin ON pay TO ann", "REVOKE ALL ON pay FROM ann"});
  EXPECT_EQ(as_ann("TABLE pay"), "42501");
  run({"GRANT admin ON pay TO ann", "GRANT SELECT ON t_v TO ann", "GRANT read TO ann",
       "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ann"});
  for (const char* sql : {"TABLE pay", "TABLE t", "TABLE t_v"}) EXPECT_EQ(as_ann(sql), "42501") << sql;
}

TEST_F(RightsTest, ARevokeThatWouldLeaveTheRightFails) {
  for (const auto& [grant, revoke] : std::map<std::string, std::string>{
           {"GRANT read TO ann", "REVOKE SELECT ON pay FROM ann"},
           {"GRANT admin ON pay TO ann", "REVOKE INSERT ON ALL TABLES IN SCHEMA public FROM ann"},
           {"GRANT SELECT ON t TO ann", "REVOKE ALL ON t_v FROM ann"},
           {"GRANT admin TO ann", "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ann"}}) {
    run({"BEGIN", grant});
    EXPECT_EQ(as_root(revoke), "0LP01") << grant;
    run({"ROLLBACK"});
  }
}

TEST_F(RightsTest, ASessionBelongsToTheUserAndNotToTheName) {
  Session nobody(cluster[1].queries, "root");
  EXPECT_EQ(code_of(nobody, "TABLE pay"), "28000");
  run({"GRANT ALL ON pay TO ann"});
  EXPECT_EQ(as_ann("BEGIN"), "ok");
  EXPECT_EQ(as_ann("INSERT INTO pay VALUES (1)"), "ok");
  run({"BEGIN", "DROP USER ann", "CREATE USER ann PASSWORD 'b' SUPERUSER", "COMMIT"});
  for (const char* sql : {"COMMIT", "TABLE pay", "ALTER USER ann PASSWORD 'mine'"})
    EXPECT_EQ(as_ann(sql), "28000") << sql;
}

TEST_F(RightsTest, AReaderOwnsTheViewsThatTheyCreate) {
  const auto create = [](std::string_view size) {
    return fmt::format(
        "CREATE MATERIALIZED VIEW mine AS SELECT window_end FROM TUMBLE(t, ts, '{}') GROUP BY 1", size);
  };
  EXPECT_EQ(as_ann(create("1 hour")), "42501");
  run({"GRANT SELECT ON t TO ann", "CREATE USER bob PASSWORD 'c'", "GRANT read TO bob",
       "ALTER TABLE t SET (retention = '1 day')"});
  EXPECT_EQ(as_ann(create("2 days")), "42501");
  EXPECT_EQ(as_ann(create("1 hour")), "ok");
  EXPECT_EQ(as_ann("CREATE VIEW plain AS TABLE mine"), "ok");
  EXPECT_EQ(as_ann("DROP MATERIALIZED VIEW t_v"), "42501");
  Session bob(cluster[1].queries, cluster.login("bob"));
  EXPECT_EQ(code_of(bob, "TABLE plain"), "ok");
  for (const char* sql : {"DROP MATERIALIZED VIEW mine CASCADE", "ALTER MATERIALIZED VIEW mine RENAME TO his",
                          "DROP VIEW plain", "CREATE OR REPLACE VIEW plain AS TABLE mine"})
    EXPECT_EQ(code_of(bob, sql), "42501") << sql;

  run({"REVOKE SELECT ON t FROM ann"});
  for (const char* sql : {"TABLE mine", "TABLE plain"}) EXPECT_EQ(as_ann(sql), "42501") << sql;
  EXPECT_EQ(as_ann("DROP MATERIALIZED VIEW mine CASCADE"), "ok");
}

TEST_F(RightsTest, OnlyItsOwnerReplacesAViewWhichKeepsItsGrants) {
  const std::string replace =
      "CREATE OR REPLACE MATERIALIZED VIEW t_v AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '1 s') "
      "GROUP BY 1";
  run({"GRANT SELECT ON t_v TO ann", replace});
  EXPECT_EQ(as_ann("TABLE t_v"), "ok");
  run({"GRANT SELECT ON t TO ann"});
  EXPECT_EQ(as_ann(replace), "42501");
}

TEST_F(RightsTest, GrantsFollowATableThatOnlyItsAdministratorRenames) {
  run({"GRANT SELECT, INSERT ON t, pay TO ann"});
  for (const char* sql : {"ALTER TABLE t RENAME TO u", "ALTER TABLE pay RENAME TO u",
                          "ALTER TABLE pay RENAME amount TO u", "CREATE TABLE u AS TABLE pay"})
    EXPECT_EQ(as_ann(sql), "42501") << sql;
  run({"ALTER TABLE t RENAME TO u", "ALTER TABLE pay RENAME TO wages", "CREATE TABLE pay AS TABLE wages"});
  EXPECT_EQ(as_ann("SELECT * FROM u, wages"), "ok");
  EXPECT_EQ(as_ann("TABLE pay"), "42501");
}

TEST_F(RightsTest, AGrantOnAPlainViewPassesOnWhatItsOwnerHas) {
  run({"INSERT INTO pay VALUES (1), (100)", "CREATE VIEW low AS SELECT * FROM pay WHERE amount < 10",
       "CREATE USER bob PASSWORD 'c'"});
  EXPECT_EQ(as_ann("TABLE low"), "42501");
  run({"GRANT SELECT ON low TO ann"});
  EXPECT_THAT(cluster.sql(*ann, "TABLE low"), ElementsAre("1"));
  for (const char* sql : {"SELECT * FROM low, pay", "CREATE VIEW hers AS TABLE pay"})
    EXPECT_EQ(as_ann(sql), "42501") << sql;

  EXPECT_EQ(as_ann("CREATE VIEW hers AS TABLE low"), "ok");
  run({"CREATE VIEW above AS TABLE hers", "GRANT SELECT ON hers, above TO ann, bob"});
  Session bob(cluster[1].queries, cluster.login("bob"));
  EXPECT_EQ(code_of(bob, "TABLE above"), "ok");
  run({"REVOKE SELECT ON low FROM ann"});
  for (const char* sql : {"TABLE hers", "TABLE above"}) {
    EXPECT_EQ(as_ann(sql), "42501") << sql;
    EXPECT_EQ(code_of(bob, sql), "42501") << sql;
  }
}

TEST_F(RightsTest, ARevokeOutlastsTheLeaseOfANodeThatIsCutOff) {
  run({"GRANT SELECT ON t_v TO ann"});
  catalog::Service& cut_off = cluster[2].catalog;
  ASSERT_TRUE(cluster.world.run(cut_off.sync()));
  cluster.world.isolate(SqlCluster::address(2));
  const std::array view{*cut_off.state()->id_of("t_v")};
  EXPECT_TRUE(cluster.world.run(cut_off.confirm_rights(view)));
  run({"REVOKE SELECT ON t_v FROM ann"});
  EXPECT_FALSE(cluster.world.run(cut_off.confirm_rights(view)));
}

class RightsWithoutCatalog : public RightsTest {
 protected:
  RightsWithoutCatalog() : RightsTest(6) {}

  // The name of a table that has no replica on the catalog's nodes.
  std::string create_stream_elsewhere() {
    for (std::string name = "u";; name += "u") {
      create_stream(name);
      const auto state = cluster[0].catalog.state();
      if (std::ranges::none_of(state->tables.at(name)->partitions[0],
                               [&](const Address& node) { return state->is_keeper(node); }))
        return name;
      run({"CREATE TABLE spacer_" + name + " (a int)"});
    }
  }

  void stop_catalog() {
    for (const Address& keeper : partition::Replicas(cluster[0].catalog.state()->keepers))
      cluster.world.machine(keeper).pause();
  }
};

TEST_F(RightsWithoutCatalog, APartitionVouchesForThem) {
  const std::string table = create_stream_elsewhere();
  run({fmt::format("GRANT ALL ON {} TO ann", table)});
  stop_catalog();
  cluster.world.run_for(10s);
  EXPECT_EQ(as_ann(fmt::format("INSERT INTO {} VALUES (now() - interval '1 minute')", table)), "ok");
  EXPECT_THAT(cluster.sql(*ann, fmt::format("SELECT count(*) FROM {0}, {0}_v", table)), ElementsAre("1"));
}

// Half of the partitions are on the catalog's nodes.
TEST_F(RightsWithoutCatalog, ALoginDoesNotWaitForPartitionsThatAreKnownToBeDown) {
  run({"CREATE TABLE wide (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 12)",
       "GRANT ALL ON wide TO ann"});
  stop_catalog();
  for (int login = 0; login < 20; ++login) {
    cluster.world.run_for(3s);
    const Duration began = cluster.world.elapsed();
    ASSERT_TRUE(cluster.world.run(cluster[5].catalog.confirm_login("ann")));
    EXPECT_LT(cluster.world.elapsed() - began, 100ms) << login;
  }
}

TEST_F(RightsWithoutCatalog, ButNotOnceOneHasBeenRevoked) {
  const std::string table = create_stream_elsewhere();
  run({fmt::format("GRANT SELECT ON {} TO ann", table)});
  EXPECT_EQ(as_ann("TABLE " + table), "ok");
  cluster.machine(5).pause();
  run({fmt::format("REVOKE SELECT ON {} FROM ann", table)});
  stop_catalog();
  cluster.machine(5).resume();
  EXPECT_EQ(as_ann("TABLE " + table), "57P03");
}

TEST(StoredRights, AWriteOfLayoutOneIsEveryKindOfWrite) {
  const Bytes old_user = to_bytes(std::pair(std::pair(std::string("ann"), catalog::Verifier()),
                                            std::map<uint32_t, uint8_t>{{7, 2}, {8, 1}}));
  const auto user = from_stored<catalog::User>(old_user);
  EXPECT_EQ(user.granted(7), catalog::kAllWrites);
  EXPECT_EQ(user.granted(8), catalog::bit(Right::kRead));
  const Bytes old_grant =
      to_bytes(std::pair(std::pair(std::string("ann"), uint32_t{7}), std::pair(uint8_t{2}, false)));
  EXPECT_EQ(from_stored<catalog::Grant>(old_grant).rights, catalog::kAllWrites);
  EXPECT_THAT(from_stored<catalog::Grant>(old_grant).relations, ElementsAre(7));
  const catalog::Grant grant{"ann", {7}, catalog::bit(Right::kWrite)};
  EXPECT_EQ(from_stored<catalog::Grant>(to_stored(grant)).rights, grant.rights);
}

}  // namespace
}  // namespace millrace::query
