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

// A window's pieces name their shards, and may come before the catalog that has added those.
TEST(RouterTest, AShardThatTheCatalogLacksIsAskedOnceTheCatalogHasIt) {
  sim::World world;
  sim::Machine& machine = world.add_client();
  auto table = std::make_shared<TableDef>();
  table->partitions = {{"a:1"}};
  table->shards = {{{"a:1"}}};
  bool has_majority = false;
  const auto refresh = [&] -> Task<bool> {
    if (has_majority) table->shards.push_back({{"b:1"}});
    co_return has_majority;
  };
  Router router(machine.emplace<Rpc>(machine.runtime()), [&](TableId) { return table; }, refresh);
  std::vector<Address> asked;
  const Attempt attempt = [&](Address node, std::vector<PartitionId>) -> Task<Result<Redirects>> {
    asked.push_back(std::move(node));
    co_return Redirects();
  };
  const auto ask = [&] { return world.run(scatter(router, table->id, {shard_group(1)}, 1s, attempt)); };

  try {
    ask();
    ADD_FAILURE() << "a shard that nobody knows was served";
  } catch (const Error& error) {
    EXPECT_TRUE(error.is(sqlstate::kUnavailable)) << error.message();
  }
  has_majority = true;
  EXPECT_TRUE(ask().empty());
  EXPECT_EQ(asked, std::vector<Address>{"b:1"});
}

}  // namespace
}  // namespace millrace::partition
