#include "partition/routing/router.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::partition {
namespace {

// As after a move: `a` has been removed and still names `b`, which has been deposed and knows of no leader.
TEST(RouterTest, AWrongHintDoesNotKeepTheThirdReplicaFromBeingAsked) {
  sim::World world;
  sim::Machine& machine = world.add_client();
  auto table = std::make_shared<TableDef>();
  table->partitions = {{"b:1", "a:1", "c:1"}};
  Router router(machine.emplace<Rpc>(machine.runtime()), [&](TableId) { return table; });

  std::vector<Address> asked;
  while (asked.size() < 4) {
    const Address& node = asked.emplace_back(router.leader(*table, 0));
    router.redirect(*table, node, {0, node == "a:1" ? "b:1" : ""});
  }
  EXPECT_EQ(asked, (std::vector<Address>{"b:1", "a:1", "b:1", "c:1"}));
}

// The one that is leaving is still a voter, and its successor may not know the leader yet.
TEST(RouterTest, AReplicaThatIsLeavingIsAskedToo) {
  sim::World world;
  sim::Machine& machine = world.add_client();
  auto table = std::make_shared<TableDef>();
  table->partitions = {{"a:1", "b:1", "c:1"}};
  table->relocations[0].leaving = {"d:1"};
  Router router(machine.emplace<Rpc>(machine.runtime()), [&](TableId) { return table; });

  for (const char* node : {"a:1", "b:1", "c:1"}) router.redirect(*table, node, {0, ""});
  EXPECT_EQ(router.leader(*table, 0), "d:1");
}

TEST(RouterTest, ANewerPlacementFromAnyNodeTakesThePlaceOfTheTables) {
  sim::World world;
  sim::Machine& machine = world.add_client();
  auto table = std::make_shared<TableDef>();
  table->partitions = {{"a:1", "b:1", "c:1"}};
  Router router(machine.emplace<Rpc>(machine.runtime()), [&](TableId) { return table; });

  router.redirect(*table, "a:1", {0, "", {table->version + 2, {"d:1", "e:1", "f:1"}}});
  std::vector<Address> asked;
  while (asked.size() < 3) {
    const Address& node = asked.emplace_back(router.leader(*table, 0));
    router.redirect(*table, node, {0, "", {table->version + 1, {"a:1", "b:1", "d:1"}}});
  }
  EXPECT_EQ(asked, (std::vector<Address>{"e:1", "f:1", "d:1"}));
}

}  // namespace
}  // namespace millrace::partition
