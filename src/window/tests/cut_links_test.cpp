// Finals come for as long as the nodes hang together, and every group has a majority.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

class CutLinks : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  // Of two neighbours in `chain`.
  bool has_majorities(const std::vector<Address>& chain) const {
    std::vector<partition::Replicas> groups = table->partitions;
    groups.push_back(table->clock);
    for (const partition::ShardDef& shard : table->shards) groups.push_back(shard.replicas);
    return std::ranges::all_of(groups, [&](const partition::Replicas& group) {
      return std::ranges::adjacent_find(chain, [&](const Address& one, const Address& next) {
               return std::ranges::count(group, one) > 0 && std::ranges::count(group, next) > 0;
             }) != chain.end();
    });
  }
};

TEST_P(CutLinks, ThatLeaveOnlyAChainOfNodesStopNoFinals) {
  form(5, GetParam());
  const TestView& view = create({.window = {10s, 5s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(15s);
  std::vector<Address> chain;
  chain.reserve(nodes.size());
  for (const Node& node : nodes) chain.push_back(node.machine->address());
  std::vector<std::vector<Address>> chains;
  do {
    if (has_majorities(chain)) chains.push_back(chain);
  } while (std::ranges::next_permutation(chain).found);
  ASSERT_FALSE(chains.empty());
  chain = chains[world->random().below(chains.size())];
  for (size_t one = 0; one < chain.size(); ++one) {
    for (size_t other = one + 2; other < chain.size(); ++other) {
      world->cut(chain[one], chain[other]);
      world->cut(chain[other], chain[one]);
    }
  }
  feed_for(20s);
  EXPECT_GT(watermark(), world->wall_time() - 15s);
  expect_finals(view);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutLinks, testing::Range(1, 21));

}  // namespace
}  // namespace millrace::window
