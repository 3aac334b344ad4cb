// Restores at the limits of a cluster, and from a slow store.
#include <gmock/gmock.h>

#include "backup/command/commands.h"
#include "backup/store/memory_store.h"
#include "partition/clock/client.h"
#include "query/tests/sql_cluster.h"

namespace millrace::node {
namespace {

using query::SqlCluster;
using testing::ElementsAre;

struct RestoreLimitsTest : testing::Test {
  RestoreLimitsTest() {
    cluster.sql(
        "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1, idle_advance = "
        "'1 hour')");
    cluster.sql("INSERT INTO t VALUES ('2026-01-01Z')");
  }

  partition::TableId id() { return cluster[0].catalog.state()->id_of("t").value(); }
  void save() { cluster.world.run(backup::save(session, {{}, store})); }
  void restore() {
    cluster.world.run(backup::restore(session, {{}, store}, {.table = "t", .new_name = "u"}), 24h);
    EXPECT_EQ(cluster.sql("SELECT count(*) FROM u"), cluster.sql("SELECT count(*) FROM t"));
  }
  query::Lines open_feeds() {
    return cluster.sql("SELECT feed FROM millrace.feeds WHERE table_name = 'u' AND state = 'open'");
  }

  SqlCluster cluster;
  sim::Machine& laptop = cluster.world.add_client();
  backup::Session session{
      laptop.emplace<Rpc>(laptop.runtime()), {SqlCluster::address(0)}, [](const std::string& /*line*/) {}};
  backup::MemoryStore::Objects objects{[this] { return cluster.world.wall_time(); }};
  backup::MemoryStore store{laptop.runtime(), objects};
};

TEST_F(RestoreLimitsTest, AFetchMayTakeLongerThanItsReplicasMay) {
  // So many that the other replicas need a moment.
  cluster.sql("INSERT INTO t SELECT to_timestamp(1700000000 + g) FROM generate_series(1, 50000) g");
  save();
  objects.latency = 2min;
  restore();
}

TEST_F(RestoreLimitsTest, ItsOwnFeedIsClosedBeforeThoseOfTheBackupOpen) {
  cluster.sql("CALL open_feed('t', 'restore')");
  save();
  restore();
  EXPECT_THAT(open_feeds(), ElementsAre("restore"));
}

TEST_F(RestoreLimitsTest, AnAlterationMayBeRepeatedOnATableThatAllowsNoLateness) {
  const auto administer = [&](catalog::Administer request) {
    cluster.world.run(catalog::administer(session.rpc, session.seeds, std::move(request)));
  };
  partition::TableDef table = *cluster.world.run(session.state()).stream_table("t");
  table.name = "u";
  table.is_restoring = true;
  table.options.allowed_lateness = 0s;
  administer({catalog::CreateTable{table, 1}});
  table = *cluster.world.run(session.state()).stream_table("u");
  EXPECT_NO_THROW(administer({catalog::AlterTable{table}}));
}

TEST_F(RestoreLimitsTest, TheFeedOfAnUnnamedLoadIsNotRestored) {
  cluster.world.run(partition::lease_feed(cluster[0].router, id(), "load"));
  cluster.sql("CALL open_feed('t', 'named')");
  save();
  restore();
  EXPECT_THAT(open_feeds(), ElementsAre("named"));
}

}  // namespace
}  // namespace millrace::node
