#include "catalog/replication/remote_table.h"
#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

using partition::Outcome;

TEST(CatalogTest, NodesNeverFormAClusterByThemselvesAndInitWorksOnce) {
  SimulatedCluster cluster(3);
  cluster.world.run_for(30s);
  EXPECT_FALSE(cluster[0].ready());
  EXPECT_FALSE(cluster.world.run(catalog::found_cluster(cluster.client, {{"n0:1", "n1:1"}})));
  EXPECT_FALSE(cluster.world.run(catalog::found_cluster(cluster.client, {{"n0:1", "n1:1", "n1:1"}})));
  EXPECT_EQ(cluster.found().value().nodes.size(), 3);
  EXPECT_TRUE(cluster[2].ready());
  EXPECT_TRUE(cluster.found().error().is(sqlstate::kDuplicateObject));
}

TEST(CatalogTest, OneOfSeveralInitsAtOnceWins) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedCluster cluster(3, seed);
    size_t winners = 0;
    const auto init = [&](size_t first) -> Task<> {
      std::vector<Address> nodes = cluster.addresses();
      std::ranges::rotate(nodes, nodes.begin() + first);
      sim::Machine& machine = cluster.world.add_client();
      const Result<catalog::State> formed =
          co_await catalog::found_cluster(machine.emplace<Rpc>(machine.runtime()), {nodes});
      winners += formed.has_value();
      EXPECT_TRUE(formed || formed.error().is(sqlstate::kDuplicateObject)) << formed.error().message();
    };
    cluster.world.run(for_each_index(cluster.laptop.runtime(), 3, 3, init));
    ASSERT_EQ(winners, 1) << seed;
    ASSERT_TRUE(cluster.settle()) << seed;
  }
}

TEST(CatalogTest, InitWaitsForANodeThatStartsLate) {
  SimulatedCluster cluster(3);
  cluster.machine(2).kill();
  cluster.world.schedule(20s, [&] { cluster.restart(2); });
  EXPECT_TRUE(cluster.found());
  EXPECT_TRUE(cluster.settle());
}

TEST(CatalogTest, AChangeMadeThroughOneNodeIsSeenThroughAnotherAfterSync) {
  SimulatedCluster cluster(5);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(3, cluster.table("t", 4)));
  EXPECT_TRUE(cluster[3].catalog.state()->has_relation("t"));
  ASSERT_TRUE(cluster.world.run(cluster[4].catalog.sync()));
  EXPECT_TRUE(cluster[4].catalog.state()->has_relation("t"));
  EXPECT_TRUE(cluster.change(4, cluster.table("t", 4)).error().is(sqlstate::kDuplicateTable));
}

TEST(CatalogTest, LargeChangesAreMadeWholeThoughTheLeaderCrashesBetweenTheirPieces) {
  std::vector<int64_t> noise(400'000);  // Seven pieces.
  std::ranges::generate(noise, [number = uint64_t{1}] mutable { return number *= 0x9e3779b97f4a7c15; });
  BatchBuilder numbers(std::vector<Type>{{TypeId::kBigint}});
  for (const int64_t number : noise) numbers[0].add(number);
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedCluster cluster(4, seed);
    ASSERT_TRUE(cluster.found() && cluster.settle());
    size_t leader = 0;
    while (!cluster[leader].catalog.group() || !cluster[leader].catalog.group()->leading()) ++leader;
    const consensus::LogIndex crash_at = cluster[leader].catalog.group()->status().commit_index + 1 + seed;
    const auto act = [&](size_t task) -> Task<> {
      if (task < 2) {
        const catalog::CreateReferenceTable create{
            {.name = std::to_string(task), .columns = {{"n", {TypeId::kBigint}}}, .rows = numbers.view()}};
        EXPECT_TRUE(co_await cluster[(leader + 1) % 4].catalog.change(create)) << seed;
        co_return;
      }
      while (cluster[leader].catalog.group()->status().commit_index < crash_at)
        co_await sleep(cluster.laptop.runtime(), 100us);
      cluster.world.schedule(0s, [&] { cluster.machine(leader).kill(); });
    };
    cluster.world.run(for_each_index(cluster.laptop.runtime(), 3, 3, act));
    cluster.restart(leader);
    ASSERT_TRUE(cluster.settle()) << seed;
    for (size_t node = 0; node < 4; ++node) {
      for (const char* name : {"0", "1"}) {
        const Batch& rows = cluster[node].catalog.state()->reference_tables.at(name)->rows;
        EXPECT_TRUE(std::ranges::equal(rows.columns[0].as<int64_t>(), noise));
      }
    }
  }
}

TEST(CatalogTest, EachChangeIsMadeOnceThoughLinksBreakAndKeepersCrash) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedCluster cluster(4, seed);
    ASSERT_TRUE(cluster.found());
    ASSERT_TRUE(cluster.change(3, cluster.table("t", 1)));
    cluster.world.conditions.break_chance = 0.01;
    for (size_t view = 0; view < 40; ++view) {
      if (view % 5 == 0) {
        cluster.world.schedule(cluster.world.random().between(0ms, 5ms),
                               [&, view] { cluster.restart(view % 3); });
      }
      const Result<> made =
          cluster.change(3, catalog::CreateView{{.name = std::to_string(view), .table = 1}});
      ASSERT_TRUE(made) << "seed " << seed << ": " << made.error().message();
    }
    cluster.world.conditions.break_chance = 0;
    ASSERT_TRUE(cluster.settle());
    for (size_t node = 0; node < 4; ++node) EXPECT_EQ(cluster[node].catalog.state()->views.size(), 40);
  }
}

TEST(CatalogTest, AChangeIsLoggedOnceHoweverOftenItsSendersLinkBreaks) {
  SimulatedCluster cluster(4);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.settle());
  const consensus::Group& keepers = *cluster[0].groups.find(catalog::CatalogReplica::kGroup);
  for (const size_t keeper : {0, 1, 2}) cluster.machine(keeper).disk_faults.latency = 500ms;
  for (const bool is_refused : {false, true}) {
    const consensus::LogIndex before = keepers.applied();
    for (Duration delay = 50ms; delay < 3s; delay += 50ms) {
      cluster.world.schedule(delay, [&] {
        for (const char* keeper : {"n0:1", "n1:1", "n2:1"}) cluster.world.break_link("n3:1", keeper);
      });
    }
    const Result<> made = cluster.change(3, catalog::CreateReferenceTable{{.name = "r"}});
    EXPECT_EQ(made ? "" : made.error().code(), is_refused ? sqlstate::kDuplicateTable : "");
    cluster.world.run_for(10s);
    EXPECT_EQ(keepers.applied(), before + 1);
  }
}

TEST(CatalogTest, WritesGoOnAndNodesRestartWhileTheCatalogHasNoMajority) {
  SimulatedCluster cluster(6);
  ASSERT_EQ(cluster.found().value().keepers, (partition::Replicas{"n0:1", "n1:1", "n2:1"}));
  ASSERT_TRUE(cluster.change(3, cluster.table("t", 1)));
  ASSERT_TRUE(cluster.settle());
  for (const size_t keeper : {0, 1, 2}) cluster.machine(keeper).kill();
  for (const size_t other : {3, 4, 5}) cluster.restart(other);
  EXPECT_EQ(cluster.write(4, "t", 0, 100)[Outcome::kSaved], 100);
  EXPECT_TRUE(cluster.world.run(cluster[4].catalog.sync()).error().is(sqlstate::kUnavailable));
  EXPECT_TRUE(cluster.change(4, cluster.table("u", 1)).error().is(sqlstate::kUnavailable));
}

TEST(CatalogTest, ANodeThatIsCutOffFromAllItKnowsReachesTheCatalogThroughANewPeer) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, cluster.table("t", 12)));
  for (const char* other : {"n0:1", "n2:1"}) {
    cluster.world.cut("n1:1", other);
    cluster.world.cut(other, "n1:1");
  }
  cluster.add_node();
  cluster.world.run_for(10s);
  ASSERT_TRUE(cluster.change(0, cluster.table("u", 1)));
  EXPECT_TRUE(cluster.world.run(cluster[1].catalog.sync()));
  EXPECT_TRUE(cluster[1].catalog.state()->tables.contains("u"));
}

TEST(CatalogTest, AClientIsNotHeldToTheCatalogOfASeedThatIsCutOff) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  for (const char* other : {"n1:1", "n2:1"}) {
    cluster.world.cut("n0:1", other);
    cluster.world.cut(other, "n0:1");
  }
  cluster.world.run_for(5s);
  ASSERT_TRUE(cluster.change(1, cluster.table("t", 4)));
  auto& remote = cluster.laptop.emplace<catalog::RemoteTable>(cluster.client, cluster.addresses());
  ASSERT_NO_THROW(cluster.world.run(remote.open("t")));

  partition::TableDef wider = *cluster[1].catalog.state()->tables.at("t");
  wider.schema.push_back({"volts", {TypeId::kBigint}});
  ASSERT_TRUE(cluster.change(1, catalog::AlterTable{wider}));
  for (int tries = 0; tries < 2; ++tries) cluster.world.run(remote.router().refresh());
  EXPECT_EQ(remote.router().table(wider.id)->schema.size(), 3);
}

TEST(CatalogTest, EveryNodeInTurnComesBackFromAnEmptyDisk) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, cluster.table("t", 4)));
  ASSERT_EQ(cluster.write(0, "t", 0, 500)[Outcome::kSaved], 500);
  for (size_t node = 0; node < 3; ++node) {
    cluster.machine(node).wipe_disk();
    cluster.restart(node);
    ASSERT_TRUE(cluster.settle());
  }
  EXPECT_EQ(cluster.write(0, "t", 0, 500)[Outcome::kDuplicate], 500);
}

TEST(CatalogTest, ATableDroppedWhileANodeIsDownLeavesNothingOnIt) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, cluster.table("t", 4)));
  cluster.write(0, "t", 0, 500);
  cluster.machine(2).kill();
  ASSERT_TRUE(cluster.change(0, catalog::DropTable{"t"}));
  cluster.restart(2);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster[2].groups.groups().size(), 1);
  for (const auto& [path, file] : cluster.machine(2).volume().files())
    EXPECT_FALSE(path.starts_with("tables")) << path;
}

TEST(CatalogTest, ATableDroppedWhileTheDiskFailsLeavesNothingOnceItWorks) {
  for (const bool restarts : {false, true}) {
    SimulatedCluster cluster(3);
    ASSERT_TRUE(cluster.found());
    ASSERT_TRUE(cluster.change(0, cluster.table("t", 4)));
    cluster.write(0, "t", 0, 200'000);
    cluster.world.run_for(2min);
    cluster.machine(2).disk_faults.unwritable_prefix = "tables/";
    ASSERT_TRUE(cluster.change(0, catalog::DropTable{"t"}));
    cluster.world.run_for(5s);
    ASSERT_TRUE(cluster.machine(2).running());
    ASSERT_FALSE(cluster.machine(2).volume().list("tables/1").empty());
    if (restarts) cluster.restart(2);
    cluster.machine(2).disk_faults.unwritable_prefix.reset();
    cluster.world.run_for(5s);
    EXPECT_TRUE(cluster.machine(2).volume().list("tables/1").empty());
  }
}

TEST(CatalogTest, ANodeOfAnEarlierClusterAtTheSameAddressesIsIgnored) {
  SimulatedCluster cluster(4);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, cluster.table("old", 8)));
  cluster.world.run_for(1s);
  cluster.machine(3).pause();
  for (const size_t node : {0, 1, 2}) cluster.machine(node).wipe_disk();
  for (const size_t node : {0, 1, 2}) cluster.restart(node);
  ASSERT_TRUE(cluster.world.run(catalog::found_cluster(cluster.client, {{"n0:1", "n1:1", "n2:1"}})));
  cluster.machine(3).resume();
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster[0].catalog.state()->tables.empty());
  EXPECT_EQ(cluster[0].catalog.state()->nodes.size(), 3);
}

TEST(CatalogTest, OnceThereAreUsersClientsNeedAPasswordAndRights) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  for (const std::string name : {"admin", "ann"}) {
    ASSERT_TRUE(cluster.change(0, catalog::CreateUser{{name, catalog::Verifier::of(name + "'s", "salt")}}));
  }
  const auto outcome = [&](Credentials credentials, const auto& request) {
    sim::Machine& laptop = cluster.world.add_client(std::move(credentials));
    const auto reply = cluster.world.run(laptop.emplace<Rpc>(laptop.runtime()).call("n0:1", request, 5s));
    return reply ? "" : reply.error().code();
  };
  const catalog::Administer resume{catalog::SetNodeState{"n0:1", catalog::NodeState::kActive}};
  EXPECT_EQ(outcome({}, catalog::Describe{}), sqlstate::kWrongPassword);
  EXPECT_EQ(outcome({"ann", "ann's"}, catalog::Describe{}), "");
  EXPECT_EQ(outcome({"ann", "wrong"}, catalog::Describe{}), sqlstate::kWrongPassword);
  EXPECT_EQ(outcome({"ann", "ann's"}, resume), sqlstate::kNotAllowed);
  EXPECT_EQ(outcome({"admin", "admin's"}, resume), "");
  EXPECT_EQ(outcome({"admin", "admin's"}, catalog::Consult{}), sqlstate::kNotAllowed);
  ASSERT_TRUE(cluster.change(0, catalog::SetPassword{"ann", catalog::Verifier::of("new", "salt")}));
  EXPECT_EQ(outcome({"ann", "ann's"}, catalog::Describe{}), sqlstate::kWrongPassword);
  EXPECT_FALSE(cluster.change(0, catalog::DropUser{"admin"}));
}

}  // namespace
}  // namespace millrace::node
