#include "catalog/replication/identity.h"

#include <spdlog/spdlog.h>

#include "catalog/replication/copy.h"

namespace millrace::catalog {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr Duration kJoinPatience = 5s;
constexpr Duration kRetryPause = 200ms;

// The other replicas of the groups that `node` is in.
std::vector<Address> peers_of(const Address& node, const State& state) {
  std::set<Address> peers;
  const auto add = [&](const partition::Replicas& replicas) {
    if (std::ranges::count(replicas, node) > 0) peers.insert(replicas.begin(), replicas.end());
  };
  add(state.keepers);
  for (const auto& [name, table] : state.tables) {
    for (const partition::PartitionId id : table->group_ids()) add(table->replicas(id));
  }
  peers.erase(node);
  return {peers.begin(), peers.end()};
}

// Up to 0.3.0 a directory did not record its name, so it may be that of any of these.
std::vector<Address> all_holders(const State& state) {
  std::vector<Address> holders;
  for (const NodeDef& node : state.nodes) {
    if (state.replicas_on(node.address) > 0) holders.push_back(node.address);
  }
  return holders;
}

// Those of `nodes` that do not run in the cluster.
Task<std::vector<Address>> missing_of(Rpc& rpc, Rpc::ClusterTag cluster, std::vector<Address> nodes) {
  std::set<Address> missing;
  co_await for_each_index(rpc.runtime(), nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    if (co_await rpc.cluster_of(nodes[i]) != cluster) missing.insert(nodes[i]);
  });
  co_return {missing.begin(), missing.end()};
}

}  // namespace

std::optional<Identity> Identity::read(Disk& disk) {
  try {
    return recover_document(disk, kPath, kFormatVersion).transform(from_stored<Identity>);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kDamaged)) throw;
    spdlog::error("{}; it will be written again", error.message());
    return std::nullopt;
  }
}

void Identity::write(Disk& disk) const {
  write_document(disk, kPath, kFormatVersion, to_stored(*this).view());
}

Task<> check_name(Runtime& runtime, std::vector<Address> join) {
  const Address& self = runtime.network().self();
  const std::optional<Identity> identity = Identity::read(runtime.disk());
  if (identity && identity->node == self) co_return;
  const State state = Copy::read(runtime.disk()).value_or(State{});
  const Rpc::ClusterTag cluster =
      identity ? tag_of(identity->cluster, identity->incarnations) : tag_of(state);
  if (identity && state.find_node(self)) {
    throw Error(sqlstate::kInvalidParameter,
                "the data directory is that of node {}, and {} is another node of its cluster. Start each "
                "with its own "
                "directory, or with an empty one",
                identity->node, self);
  }
  if (cluster == 0 || state.find_node(self)) co_return;

  Rpc rpc(runtime);  // It names no cluster, so copies cannot vouch for each other.
  bool is_named = false;
  // Under a new name it gives up its replicas, so their groups must be able to do without them.
  const std::vector<Address> peers = identity ? peers_of(identity->node, state) : all_holders(state);
  std::vector<Address> missing;
  for (const Instant deadline = runtime.now() + kJoinPatience; !join.empty() && runtime.now() < deadline;) {
    is_named = (co_await missing_of(rpc, cluster, join)).size() < std::set(join.begin(), join.end()).size();
    if (is_named) missing = co_await missing_of(rpc, cluster, peers);
    if (is_named && missing.size() <= (identity ? 0 : 1)) co_return;
    co_await sleep(runtime, kRetryPause);
  }
  const std::string owner = identity ? "node " + identity->node : "another node";
  if (is_named) {
    throw Error(sqlstate::kInvalidParameter,
                "the data directory is that of {}. Under another name it gives up its replicas, which it "
                "cannot while {} is down. Start it under its own name, and move one node at a time",
                owner, fmt::join(missing, " or "));
  }
  throw Error(
      sqlstate::kInvalidParameter,
      "the data directory is that of {}, not of {}. Start it under its own name; or, to move it, name a "
      "running node of its cluster in --join. To try a copy beside the original, restore a backup",
      owner, self);
}

}  // namespace millrace::catalog
