// The part of Faults that adds, drains and removes nodes, and lays plots around replicas that move.
#include <numeric>

#include "base/handle.h"
#include "catalog/model/placement.h"
#include "cluster_sim/faults.h"

namespace millrace::simulation {
namespace {

using catalog::NodeState;

constexpr size_t kNodesMax = 7;
constexpr Duration kStep = 50ms;
constexpr Duration kMovePatience = 8s;

bool has(const auto& range, const auto& value) { return std::ranges::count(range, value) > 0; }

}  // namespace

void Faults::grow(size_t /*node*/) {
  if (stage_.nodes.size() == kNodesMax) return;
  spdlog::warn("n{} joins", stage_.nodes.size());
  stage_.nodes.add_node();
  stage_.sound_since.emplace_back(stage_.world.elapsed());
  afflictions_.push_back(0);
  ++stage_.counters["nodes_added"];
}

void Faults::drain(size_t node) { errands_.spawn(drain_for_a_while(node)); }

Task<bool> Faults::set_state(size_t node, NodeState state) {
  const Address address = stage_.nodes.addresses()[node];
  spdlog::warn("n{} is to be {}", node, name_of(state));
  co_return co_await stage_.operators.administer({catalog::SetNodeState{address, state}});
}

// The drain is undone before, during or after its moves, or never.
Task<> Faults::drain_for_a_while(size_t node) {
  stage_.counters["drains"] += co_await set_state(node, NodeState::kDraining) ? 1 : 0;
  if (stage_.random.chance(0.15)) co_return;
  co_await stage_.operators.wait(stage_.random.between(0s, stage_.random.chance(0.5) ? 2s : 10s));
  stage_.counters["drains_undone"] += co_await set_state(node, NodeState::kActive) ? 1 : 0;
}

void Faults::remove(size_t node) { errands_.spawn(remove_and_start_again(node)); }

// It runs on for a while, and joins again when it is restarted.
Task<> Faults::remove_and_start_again(size_t node) {
  const Address address = stage_.nodes.addresses()[node];
  co_await set_state(node, NodeState::kDraining);
  if (!co_await await([&] { return stage_.nodes.newest_catalog()->replicas_on(address) == 0; })) co_return;
  const auto restart = on_release([this, node] { kill(node); });
  stage_.counters["nodes_removed"] +=
      co_await stage_.operators.administer({catalog::RemoveNode{address}}) ? 1 : 0;
  co_await stage_.operators.wait(stage_.random.between(0s, 3s));
}

Task<bool> Faults::await(std::function<bool()> done) {
  for (Duration waited{}; !done(); waited += kStep) {
    if (waited > kMovePatience) co_return false;
    co_await stage_.operators.wait(kStep);
  }
  co_return true;
}

std::vector<size_t> Faults::holders_of(partition::PartitionId partition) const {
  std::vector<size_t> nodes;
  for (const Address& address : stage_.nodes.table()->replicas(partition))
    nodes.push_back(*stage_.nodes.index_of(address));
  return nodes;
}

// It stands for a choice that the steward could make in a larger cluster, where the catalog is out of the
// way.
Task<bool> Faults::move_replica(partition::PartitionId partition, size_t from, size_t to) {
  const std::vector<Address> addresses = stage_.nodes.addresses();
  partition::Replicas replicas = stage_.nodes.table()->replicas(partition);
  const std::optional<size_t> via = stage_.nodes.leader_of({catalog::kKeepers, 0});
  if (!via || !has(replicas, addresses[from]) || has(replicas, addresses[to])) co_return false;
  spdlog::warn("partition {} moves from n{} to n{}", partition, from, to);
  std::ranges::replace(replicas, addresses[from], addresses[to]);
  catalog::Relocate move{Scenario::kTable, {{partition, replicas}}};
  if (partition == 0) move.placements[partition::kClock] = replicas;
  const auto change = [](node::Node& node, catalog::Relocate move) -> Task<> {
    std::ignore = co_await node.catalog.change(std::move(move));
  };
  stage_.nodes.spawn(*via, std::bind_front(change, std::ref(*stage_.nodes.node(*via)), move));
  co_return co_await await([&] { return has(holders_of(partition), to); });
}

void Faults::move_there_and_back(size_t /*node*/) { begin_plot(plot_move_there_and_back()); }

// One or two replicas move away, perhaps unknown to another. Then the nodes that took them are gone, the last
// that knows may forget, and the partition is placed where it was.
Task<> Faults::plot_move_there_and_back() {
  sim::Random& random = stage_.random;
  const size_t leaving = 1 + random.below(2);
  while (stage_.nodes.size() < catalog::kReplicas + leaving) grow(0);
  co_await stage_.operators.wait(random.between(0s, 2s));
  if (!co_await await_repair()) co_return;

  const auto partition = static_cast<partition::PartitionId>(random.below(stage_.scenario.partitions));
  std::vector<size_t> former = holders_of(partition);
  std::vector<size_t> later(stage_.nodes.size());
  std::iota(later.begin(), later.end(), 0);
  std::erase_if(later, [&](size_t node) { return has(former, node); });
  shuffle(former);
  shuffle(later);
  later.resize(leaving);
  const size_t sleeper = former.back();
  make_bad_disk(random.chance(0.8) ? former[leaving] : random.pick(former));

  // The sleeper still answers the newcomers, as one does that crashes during a long copy.
  const bool sleeps = random.chance(0.6);
  if (sleeps) cut({{former[0], sleeper}, {former[1], sleeper}}, sleeper, 1s);
  for (size_t i = 0; i < leaving; ++i) {
    if (!co_await move_replica(partition, former[i], later[i])) co_return;
  }
  co_await stage_.operators.wait(random.between(0s, 100ms));
  std::shared_ptr<void> asleep = sleeps ? keep_away(sleeper) : nullptr;
  if (!co_await await([&] { return stage_.nodes.table()->relocations.at(partition).leaving.empty(); }))
    co_return;
  co_await stage_.operators.wait(random.between(100ms, 1s));

  std::vector<std::shared_ptr<void>> gone;
  gone.reserve(later.size());
  for (const size_t node : later) gone.push_back(keep_away(node));
  if (random.chance(0.7)) forget(bad_disk_);
  asleep.reset();
  co_await await([&] { return stage_.nodes.leader_of({catalog::kKeepers, 0}).has_value(); });
  for (size_t i = 0; i < leaving; ++i) co_await move_replica(partition, later[i], former[i]);
  if (std::ranges::is_permutation(holders_of(partition), former))
    ++stage_.counters["moves_back_to_former_nodes"];
  co_await stage_.operators.wait(random.between(1s, 6s));
}

void Faults::outlive_newcomers(size_t /*node*/) { begin_plot(plot_outlive_newcomers()); }

// The cluster grows. Then the new nodes are gone until they are replaced, and an older one may forget.
Task<> Faults::plot_outlive_newcomers() {
  sim::Random& random = stage_.random;
  while (stage_.nodes.size() < catalog::kReplicas + 2) grow(0);
  co_await stage_.operators.wait(random.between(2s, 4s));
  if (!co_await await_repair()) co_return;
  make_bad_disk(random.below(catalog::kReplicas));

  std::vector<std::shared_ptr<void>> gone;
  for (size_t node = catalog::kReplicas; node < stage_.nodes.size(); ++node) gone.push_back(keep_away(node));
  if (random.chance(0.8)) forget(bad_disk_);
  for (size_t node = catalog::kReplicas; node < stage_.nodes.size(); ++node) {
    if (stage_.scenario.replace_after > kMovePatience) errands_.spawn(drain_for_a_while(node));
  }
  co_await stage_.operators.wait(random.between(4s, 10s));
  ++stage_.counters["newcomers_outlived"];
}

}  // namespace millrace::simulation
