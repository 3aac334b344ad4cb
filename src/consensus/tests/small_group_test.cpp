#include "consensus/small_group.h"

#include <gtest/gtest.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

struct Adder : SmallMachine {
  Bytes apply(LogIndex /*index*/, Bytes command) override {
    return to_bytes(sum += from_bytes<int>(command));
  }
  Bytes save() const override { return to_bytes(sum); }
  void load(Bytes saved) override { sum = from_bytes<int>(saved); }

  int sum = 0;
};

class SmallGroupTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t node = 0; node < 3; ++node) open(node);
    ASSERT_TRUE(cluster.world.run_until([&] { return groups[0]->group().leading(); }));
  }

  void open(size_t node) {
    adders[node] = &cluster.machine(node).emplace<Adder>();
    const GroupOptions options{.first_members = {"n0:1", "n1:1", "n2:1"}, .prompt_commits = true};
    groups[node] = &cluster.machine(node).emplace<SmallGroup>(cluster.host(node), GroupId{}, options, "sum",
                                                              *adders[node]);
  }

  Result<Bytes> add(size_t node, int amount) {
    return cluster.world.run(groups[node]->propose(to_bytes(amount)));
  }

  Cluster cluster{{.groups = 0}};
  std::array<Adder*, 3> adders{};
  std::array<SmallGroup*, 3> groups{};
};

TEST_F(SmallGroupTest, TheProposerGetsTheResultAndFollowersApplyPromptly) {
  EXPECT_EQ(add(0, 2).value(), to_bytes(2));
  EXPECT_EQ(add(0, 3).value(), to_bytes(5));
  EXPECT_TRUE(add(1, 1).error().is(sqlstate::kUnavailable));
  cluster.world.run_for(2ms);
  EXPECT_EQ(adders[2]->sum, 5);
}

TEST_F(SmallGroupTest, ADamagedStateIsFetchedFromAPeer) {
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(add(0, 1));
  cluster.world.run_for(15s);
  ASSERT_TRUE(cluster.machine(1).flip_bit("sum"));
  cluster.start(1);
  open(1);
  EXPECT_TRUE(cluster.world.run_until([&] { return adders[1]->sum == 200; }));
  EXPECT_EQ(cluster.metric(1, "raft_snapshots_installed_total"), 1);
}

TEST_F(SmallGroupTest, ADroppedGroupStaysDropped) {
  ASSERT_TRUE(add(0, 1));
  cluster.start(1);
  EXPECT_EQ(cluster.host(1).groups().size(), 1);
  cluster.host(1).drop({});
  cluster.world.run_for(10ms);
  cluster.start(1);
  EXPECT_TRUE(cluster.host(1).groups().empty());
}

}  // namespace
}  // namespace millrace::consensus
