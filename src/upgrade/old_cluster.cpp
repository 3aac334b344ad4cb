#include "upgrade/old_cluster.h"

#include "catalog/protocol.h"
#include "catalog/replication/copy.h"

namespace millrace::upgrade {
namespace {

constexpr Duration kPatience = 2s;

// This is ListTags, which no node takes a layout from. Its reply comes in the layout that the node writes.
struct ReadLayout {
  struct Reply {
    static Reply decode(Reader& in) {
      return {in.layout(), !millrace::decode<catalog::ListTags::Reply>(in).empty()};
    }

    uint32_t layout;
    bool has_cluster;
  };

  static constexpr auto kName = catalog::ListTags::kName;
  static constexpr bool kBetweenClusters = true;
};

// Nothing if the peer is down, or belongs to no cluster.
Task<std::optional<bool>> writes_old_layout(Rpc& rpc, Address peer) {
  // The first call to a node may meet its link to this one's last process.
  for (int tries = 0; tries < 2; ++tries) {
    const Result<ReadLayout::Reply> reply = co_await rpc.call(peer, ReadLayout{}, kPatience);
    if (reply) co_return reply->has_cluster ? std::optional(reply->layout < kOldestLayout) : std::nullopt;
    if (reply.error().is(sqlstate::kUnsupported)) co_return true;  // 0.5.0 cannot even read the request.
  }
  co_return std::nullopt;
}

// One peer with a later layout settles the question, since the others may only be behind.
Task<> refuse_old_cluster(Rpc& rpc, std::set<Address> peers, std::string_view advice) {
  std::optional<Address> old_peer;
  bool has_later_layout = false;
  size_t unanswered = peers.size();
  Signal answered(rpc.runtime());
  const auto ask = [&](Address peer) -> Task<> {
    const std::optional<bool> is_old = co_await writes_old_layout(rpc, peer);
    if (is_old == true) old_peer = peer;
    if (is_old == false) has_later_layout = true;
    --unanswered;
    answered.notify();
  };
  TaskScope asking;
  for (const Address& peer : peers) asking.spawn(ask(peer));
  while (unanswered > 0 && !has_later_layout) co_await answered.wait();
  if (has_later_layout || !old_peer) co_return;
  throw Error(
      sqlstate::kUnsupported,
      "node {} runs 0.5.0, or 0.5.1 before `millrace upgrade --finalize`, and release {} does not work "
      "with that. Nothing has been changed. {}",
      *old_peer, release(), advice);
}

}  // namespace

Task<> check_node_may_start(Runtime& runtime, std::vector<Address> join) {
  std::set<Address> peers(join.begin(), join.end());
  if (const std::optional<catalog::State> stored = catalog::Copy::read(runtime.disk())) {
    if (stored->layout >= kOldestLayout) co_return;
    for (const catalog::NodeDef& node : stored->nodes) peers.insert(node.address);
  }
  Rpc rpc(runtime);
  peers.erase(rpc.self());
  co_await refuse_old_cluster(rpc, std::move(peers),
                              "Start this node with its old program, upgrade all nodes to 0.5.1, and "
                              "finalize that. Or stop all nodes "
                              "and any connection pooler, and then start them with this program");
}

Task<> check_command_may_run(Rpc& rpc, std::vector<Address> seeds) {
  return refuse_old_cluster(rpc, {seeds.begin(), seeds.end()}, "Use the program that the nodes run");
}

}  // namespace millrace::upgrade
