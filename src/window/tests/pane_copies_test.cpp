// Sealed panes on their way from one of a shard's replicas to another.
#include "window/merging/protocol.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kLongAgo = sim::World::kStart - 1h;

class PaneCopies : public ClusterTest {
 protected:
  size_t node_at(const Address& address) const {
    return std::ranges::find(nodes, address, [](const Node& node) { return node.machine->address(); }) -
           nodes.begin();
  }

  // The node then does nothing but offer the first shard old panes, one in each answer, as a replica does
  // that has been away.
  void replace_by_stale_replica(size_t node) {
    sim::Machine& machine = *nodes[node].machine;
    machine.kill();
    machine.start();
    Rpc& rpc = machine.emplace<Rpc>(machine.runtime());
    machine.emplace<std::shared_ptr<void>>(rpc.serve<CopyPanes>(
        [this](const Caller&, CopyPanes request) { return stale_copies(std::move(request)); }));
  }

  Task<CopyPanes::Reply> stale_copies(CopyPanes request) {
    CopyPanes::Reply reply;
    for (const auto& [key, had] : request.sets) {
      if (request.shard.index != 0 || had.reach.through >= kLongAgo) continue;
      PaneCopy& copy = reply[key] = {.state = {{kLongAgo - 5s, kLongAgo}}, .ids = {1, 2, 3, 4, 5}};
      const auto lacked =
          std::ranges::find_if(copy.ids, [&](PaneId id) { return std::ranges::count(had.ids, id) == 0; });
      copy.panes.push_back(
          {.range = {kLongAgo - 1s * *lacked, kLongAgo - 1s * (*lacked - 1)}, .id = *lacked});
      panes_had.push_back(had.ids.size());
    }
    co_return reply;
  }

  std::vector<size_t> panes_had;  // By the one that asked, at each of those answers.
};

// Each answer from one replica discards what has so far arrived from another.
TEST_F(PaneCopies, AFollowerThatTakesOverAmidACopyGoesOnFromOneReplicaAtATime) {
  view_tuning.copy_bytes_max = 1;
  form();
  const TestView& view = create({.window = {5min, 1s}, .keys = {"district"}});
  partition::Replicas replicas = table->shards.at(0).replicas;
  const size_t merger = node_at(replicas[0]);
  const size_t asked_first = node_at(replicas[1]);
  const size_t successor = node_at(replicas[2]);
  world->run_for(5s);
  nodes[successor].machine->kill();
  feed_for(300s, 2);

  // So copying the merger's panes takes many seconds.
  world->conditions.latency_min = world->conditions.latency_max = 20ms;
  start(successor);
  world->run_for(1s);
  replace_by_stale_replica(asked_first);
  world->run_for(5s);
  std::ranges::reverse(replicas);
  or_throw(
      world->run(catalog->change(catalog::Relocate{table->id, {{partition::shard_group(0), replicas}}})));
  ASSERT_TRUE(world->run_until([&] { return !panes_had.empty(); }));
  ASSERT_GT(panes_had.front(), 0);
  const Timestamp began = watermark();
  subscribe(merger, {.views = {view.def}, .from = began});
  feed_for(40s, 2);
  EXPECT_LT(panes_had.size(), 10);
  expect_finals(view, began);
}

}  // namespace
}  // namespace millrace::window
