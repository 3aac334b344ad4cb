#include "partition/routing/branches.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

namespace millrace::partition {
namespace {

// Disjoint sets of three, in which each node leads one partition.
TableDef table_on(size_t nodes) {
  TableDef table{.id = 7};
  for (size_t node = 0; node < nodes; ++node) {
    Replicas& replicas = table.partitions.emplace_back();
    for (size_t step = 0; step < 3; ++step)
      replicas.push_back(fmt::format("n{}:1", node / 3 * 3 + (node + step) % 3));
  }
  table.clock = table.partitions[0];
  return table;
}

TEST(BranchesTest, AreOfOneSizeAndHoldWholeSetsOfReplicas) {
  const TableDef table = table_on(960);
  const Branches branches(table);
  std::vector<size_t> sizes(branches.size());
  for (const PartitionId id : table.partition_ids()) {
    ++sizes[branches.of_partition(id)];
    for (const Address& node : table.partitions[id])
      EXPECT_EQ(branches.of_node(node), branches.of_partition(id));
  }
  EXPECT_EQ(sizes, std::vector<size_t>(32, 30));
}

TEST(BranchesTest, NoNodeHasTwoBusyRolesEvenAfterAFailure) {
  const TableDef table = table_on(321);
  const Branches branches(table);
  std::set<Address> busy(table.clock.begin(), table.clock.end());
  for (size_t branch = 0; branch < branches.size(); ++branch) {
    for (const uint64_t seed : {branches.relay_seed(0), kHeadSeed, kCombinerSeed}) {
      for (const Address& node : table.partitions[branches.agent(branch, seed)])
        EXPECT_TRUE(busy.insert(node).second);
    }
    const Address& second = table.partitions[branches.agent(branch, branches.relay_seed(1))].front();
    EXPECT_TRUE(table.is_held_by(second, branches.agent(branch, branches.relay_seed(0))));
  }
}

TEST(BranchesTest, GrowthMovesFewRoles) {
  const Branches before(table_on(321));
  const Branches after(table_on(324));
  size_t moved = 0;
  for (size_t branch = 0; branch < before.size(); ++branch) {
    for (uint64_t seed = 0; seed <= kCombinerSeed; ++seed)
      moved += before.agent(branch, seed) != after.agent(branch, seed) ? 1 : 0;
  }
  EXPECT_LT(moved, before.size() * (kCombinerSeed + 1) / 4);
}

}  // namespace
}  // namespace millrace::partition
