#include "catalog/client.h"

#include "catalog/placement.h"

namespace millrace::catalog {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryPause = 50ms;
constexpr Duration kReportEvery = 3s;

// Calls until the node answers or refuses.
template <class Request>
Task<typename Request::Reply> insist(Rpc& rpc, Address node, Request request, Instant deadline,
                                     std::function<void(const Address&)> on_waiting) {
  Runtime& runtime = rpc.runtime();
  for (Instant report_at = runtime.now() + kReportEvery;;) {
    auto reply = co_await rpc.call(node, request, kCallTimeout);
    if (reply || !reply.error().is(sqlstate::kUnavailable) || runtime.now() >= deadline) {
      co_return or_throw(std::move(reply));
    }
    if (runtime.now() >= report_at) {
      on_waiting(node);
      report_at += kReportEvery;
    }
    co_await sleep(runtime, kRetryPause);
  }
}

Task<Result<State>> ask_in_turn(Rpc& rpc, const std::vector<Address>& seeds, Duration timeout,
                                Describe request, Address& asked) {
  if (seeds.empty()) co_return fail(sqlstate::kInvalidParameter, "no address of the cluster was given");
  const Instant deadline = rpc.runtime().now() + timeout;
  for (size_t tries = 1;; ++tries) {
    asked = seeds[(tries - 1) % seeds.size()];
    Result<State> state = co_await rpc.call(asked, request, kCallTimeout);
    if (state || !state.error().is(sqlstate::kUnavailable)) co_return state;
    if (tries % seeds.size() > 0) continue;
    if (rpc.runtime().now() >= deadline) co_return state;
    co_await sleep(rpc.runtime(), kRetryPause);
  }
}

State first_state(const std::vector<Inquire::Reply>& founders, const std::optional<User>& admin,
                  uint64_t id) {
  State state{.cluster = id | 1, .version = 1};
  for (const Inquire::Reply& founder : founders) {
    if (state.find_node(founder.node.address)) {
      throw Error(sqlstate::kInvalidParameter, "node {} is named twice", founder.node.address);
    }
    state.nodes.push_back(founder.node);
  }
  state.keeper_history.founders = state.keepers = place_groups(state.nodes, 1, 0).front();
  state.first_lineages = state.lineages();
  return admin ? or_throw(changed(state, CreateUser{*admin})) : state;
}

Task<State> found(Rpc& rpc, const Founding& founding) {
  Runtime& runtime = rpc.runtime();
  const Instant deadline = runtime.now() + founding.timeout;
  const std::vector<Address>& nodes = founding.nodes;
  if (nodes.size() < kReplicas) throw Error(sqlstate::kInvalidParameter, "a cluster needs at least 3 nodes");

  // The first round may be long. The second is quick, so that every node is still expecting the next step.
  std::vector<Inquire::Reply> founders(nodes.size());
  for (int round = 0; round < 2; ++round) {
    co_await for_each_index(runtime, nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
      founders[i] = co_await insist(rpc, nodes[i], Inquire{}, deadline, founding.on_waiting);
      if (founders[i].empty) co_return;
      throw Error(sqlstate::kDuplicateObject, "node {} holds data, so it already belongs to a cluster",
                  nodes[i]);
    });
  }

  const auto state = std::make_shared<const State>(first_state(founders, founding.admin, runtime.random()));
  founding.on_committing();
  co_await for_each_index(runtime, nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    co_await insist(rpc, nodes[i], Found{founders[i].run, state}, deadline, founding.on_waiting);
  });
  // A node answers this only after it has tried to reach the catalog's leader.
  co_return co_await insist(rpc, nodes.front(), Describe{}, deadline, founding.on_waiting);
}

}  // namespace

Task<Result<State>> fetch_state(Rpc& rpc, std::vector<Address> seeds, Duration timeout, Describe request) {
  Address answering;
  co_return co_await ask_in_turn(rpc, seeds, timeout, request, answering);
}

Task<> administer(Rpc& rpc, std::vector<Address> seeds, Administer request) {
  // The change itself is sent only once, since a second node could not tell it from a new one.
  Address answering;
  or_throw(co_await ask_in_turn(rpc, seeds, kCallTimeout, {}, answering));
  or_throw(co_await rpc.call(answering, request, 3 * kCallTimeout));
}

Task<Result<State>> found_cluster(Rpc& rpc, Founding founding) {
  try {
    co_return co_await found(rpc, founding);
  } catch (const Error& error) {
    // Only a node that knows of users has this answer for a stranger.
    if (error.is(sqlstate::kNotAllowed))
      co_return fail(sqlstate::kDuplicateObject, "a node already belongs to a cluster");
    co_return std::unexpected(error);
  }
}

}  // namespace millrace::catalog
