#include "catalog/replication/client.h"

#include <fmt/ranges.h>

#include "catalog/model/names.h"
#include "catalog/model/placement.h"
#include "catalog/replication/presence.h"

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

// How many of `nodes` belong to each cluster. It waits no longer once most of them belong to one.
Task<std::map<Rpc::ClusterTag, size_t>> count_clusters(Rpc& rpc, std::set<Address> nodes) {
  std::map<Rpc::ClusterTag, size_t> counts;
  const Future<> ended(rpc.runtime());
  size_t left = nodes.size();
  const auto ask = [&](Address node) -> Task<> {
    const Rpc::ClusterTag tag = co_await rpc.cluster_of(std::move(node));
    if ((tag != 0 && 2 * ++counts[tag] > nodes.size()) || --left == 0) ended.set();
  };
  TaskScope asking;
  for (const Address& node : nodes) asking.spawn(ask(node));
  co_await ended;
  co_return counts;
}

// One address may have gone to another cluster, so the first to answer does not decide.
Task<Result<>> choose_cluster(Rpc& rpc, std::set<Address> seeds) {
  const auto counts = co_await count_clusters(rpc, seeds);
  for (const auto [tag, count] : counts) {
    if (counts.size() == 1 || 2 * count > seeds.size()) rpc.set_cluster(tag);
  }
  if (counts.empty() || rpc.cluster() != 0) co_return {};
  co_return fail(sqlstate::kInvalidParameter, "the addresses {} belong to different clusters",
                 fmt::join(seeds, ", "));
}

// Returns whether one of `nodes` has been recovered from the client's cluster.
Task<bool> follow_successor(Rpc& rpc, std::set<Address> nodes) {
  for (const Address& node : nodes) {
    const Result<ListTags::Reply> tags = co_await rpc.call(node, ListTags{}, kCallTimeout);
    if (!tags || std::ranges::count(*tags, rpc.cluster()) == 0) continue;
    rpc.set_cluster(tags->back());
    co_return true;
  }
  co_return false;
}

Task<Result<State>> ask_in_turn(Rpc& rpc, const std::vector<Address>& seeds, Duration timeout,
                                Describe request, Address& asked) {
  if (seeds.empty()) co_return fail(sqlstate::kInvalidParameter, "no address of the cluster was given");
  const Instant deadline = rpc.runtime().now() + timeout;
  std::optional<Error> refusal;
  for (size_t tries = 1;; ++tries) {
    if (rpc.cluster() == 0 && seeds.size() > 1 && tries % seeds.size() == 1) {
      const Result<> chosen = co_await choose_cluster(rpc, {seeds.begin(), seeds.end()});
      if (!chosen) co_return std::unexpected(chosen.error());
    }
    asked = seeds[(tries - 1) % seeds.size()];
    Result<State> state = co_await rpc.call(asked, request, kCallTimeout);
    if (state) rpc.set_cluster(tag_of(*state));
    // A node that is cut off may go by an old password.
    if (!state && state.error().is(sqlstate::kWrongPassword)) refusal = state.error();
    if (state || !(state.error().is(sqlstate::kUnavailable) || state.error().is(sqlstate::kWrongPassword)))
      co_return state;
    if (tries % seeds.size() > 0) continue;
    if (refusal) co_return std::unexpected(*refusal);
    if (const Result<> same = co_await check_same_cluster(rpc, seeds); !same)
      co_return std::unexpected(same.error());
    if (rpc.runtime().now() >= deadline) co_return state;
    co_await sleep(rpc.runtime(), kRetryPause);
  }
}

State first_state(const std::vector<Inquire::Reply>& founders, const Founding& founding, uint64_t id) {
  State state{.cluster = id | 1, .version = 1, .zone_rules = ZoneRules::of_this_program()};
  for (const Inquire::Reply& founder : founders) {
    if (state.find_node(founder.node.address)) {
      throw Error(sqlstate::kInvalidParameter, "node {} is named twice", founder.node.address);
    }
    state.nodes.push_back(founder.node);
  }
  state.keeper_history.founders = state.keepers = place_groups(state.nodes, 1, 0).front();
  state.layout = state.common_layout();
  state.first_lineages = state.lineages();
  state.authority_salt = founding.authority_salt;
  return founding.admin ? or_throw(changed(state, CreateUser{*founding.admin})) : state;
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

  const auto state = std::make_shared<const State>(first_state(founders, founding, runtime.random()));
  founding.on_committing();
  const auto enrol = [&](size_t i) -> Task<> {
    co_await insist(rpc, nodes[i], Found{founders[i].run, state}, deadline, founding.on_waiting);
  };
  // Of several commands at once, the one that gets the node with the least name wins.
  const auto name_of = [](const Inquire::Reply& founder) { return founder.node.address; };
  const size_t first = std::ranges::min_element(founders, {}, name_of) - founders.begin();
  co_await enrol(first);
  co_await for_each_index(runtime, nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    if (i != first) co_await enrol(i);
  });
  // A node answers this only after it has tried to reach the catalog's leader.
  co_return co_await insist(rpc, nodes.front(), Describe{}, deadline, founding.on_waiting);
}

}  // namespace

Task<Result<State>> fetch_state(Rpc& rpc, std::vector<Address> seeds, Duration timeout, Describe request) {
  Address answering;
  co_return co_await ask_in_turn(rpc, seeds, timeout, request, answering);
}

Task<std::optional<State>> fetch_state_from_most(Rpc& rpc, std::vector<Address> nodes) {
  std::optional<State> newest;
  size_t ended = 0;
  size_t answered = 0;
  Signal ended_one(rpc.runtime());
  const auto ask = [&](Address node) -> Task<> {
    if (Result<State> state = co_await fetch_state(rpc, {node}, 0s)) {
      if (!newest || state->version >= newest->version) newest = std::move(*state);
      ++answered;
    }
    ++ended;
    ended_one.notify();
  };
  TaskScope asking;
  for (const Address& node : nodes) asking.spawn(ask(node));
  while (ended < nodes.size() && 2 * answered <= nodes.size()) co_await ended_one.wait();
  co_return newest;
}

Task<State> fetch_state_for_name(Rpc& rpc, std::vector<Address> seeds, std::string name) {
  State state = or_throw(co_await fetch_state(rpc, seeds));
  std::optional<State> kept = co_await fetch_state_from_most(rpc, state.keepers);
  if (kept && kept->version > state.version) state = std::move(*kept);
  if (state.schemas.size() < 2 || !parse_name(state, name).schema.empty()) co_return state;
  std::ranges::copy(state.keepers, std::back_inserter(seeds));
  Result<std::monostate> checked;
  for (const Address& node : seeds) {
    checked = co_await rpc.call(node, CheckBareName{name}, kCallTimeout);
    if (checked || !checked.error().is(sqlstate::kUnavailable)) break;
  }
  // A node of an earlier release does not know the request.
  if (!checked && (state.layout >= 9 || !checked.error().is(sqlstate::kUnavailable)))
    throw Error(checked.error());
  co_return state;
}

Task<Result<>> check_same_cluster(Rpc& rpc, std::vector<Address> nodes) {
  if (rpc.cluster() == 0) co_return {};
  const std::set<Address> distinct(nodes.begin(), nodes.end());
  const auto counts = co_await count_clusters(rpc, distinct);
  const auto has_taken_over = [&](size_t count) { return count >= kReplicas || 2 * count > distinct.size(); };
  if (counts.empty() || counts.contains(rpc.cluster()) || co_await follow_successor(rpc, distinct) ||
      std::ranges::none_of(std::views::values(counts), has_taken_over))
    co_return {};
  co_return fail(sqlstate::kOtherCluster, "another cluster has been formed at {}, so start again",
                 fmt::join(distinct, ", "));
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
