#include "catalog/model/placement.h"
#include "catalog/replication/client.h"
#include "cli/client.h"
#include "cli/command.h"
#include "node/survey.h"

namespace millrace::cli {
namespace {

using catalog::NodeState;

struct Options {
  ClientOptions client;
  Address node;
  bool remove = false;
  bool undo = false;
};

// Returns whether the node is empty. Without three other nodes, it can only give up leading.
Task<bool> await_drained(Client& client, Address node) {
  for (size_t shown = 0;; co_await sleep(client.runtime, 250ms)) {
    const node::Survey survey = co_await node::survey(client.rpc, client.seeds);
    const catalog::NodeDef* def = survey.state.find_node(node);
    if (!def || def->state != NodeState::kDraining)
      throw Error(sqlstate::kCancelled, "the drain was called off");
    const size_t active =
        std::ranges::count(survey.state.nodes, NodeState::kActive, &catalog::NodeDef::state);
    if (active == 0) throw Error(sqlstate::kInvalidParameter, "no node is left to take over; use --undo");

    const bool can_empty = active >= catalog::kReplicas;
    const size_t left = can_empty ? survey.state.replicas_on(node)
                                  : std::ranges::count(survey.groups, node, &node::GroupHealth::leader);
    if (left == 0) co_return can_empty;
    if (std::exchange(shown, left) != left)
      fmt::print(stderr, "{} to move: {}\n", can_empty ? "Replicas" : "Leaders", left);
  }
}

Task<> drain(Client& client, const Options& options) {
  const Address& node = options.node;
  co_await catalog::administer(
      client.rpc, client.seeds,
      {catalog::SetNodeState{node, options.undo ? NodeState::kActive : NodeState::kDraining}});
  if (options.undo) co_return fmt::print("Node {} is active, and will take its share.\n", node);

  if (!co_await await_drained(client, node)) {
    fmt::print("Node {} leads nothing, but keeps its replicas, as fewer than three other nodes are active.\n",
               node);
  } else {
    fmt::print("Node {} is empty.\n", node);
  }
  if (!options.remove) co_return;
  co_await catalog::administer(client.rpc, client.seeds, {catalog::RemoveNode{node}});
  fmt::print("It has been removed. Stop it for good: if it is started again, it joins again.\n");
}

const Command kCommand(
    "drain", "Move everything off a node, to remove or restart it", [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      app.add_option("node", options->node, "As `millrace status` names it")->required();
      CLI::Option* remove = app.add_flag("--remove", options->remove, "Then take it out of the cluster");
      app.add_flag("--undo", options->undo, "Put a drained node back to work")->excludes(remove);
      options->client.add_to(app);
      app.footer("The cluster carries on draining if this command is interrupted.");
      return [options] {
        Client client(options->client);
        client.runtime.run(drain(client, *options));
        return EXIT_SUCCESS;
      };
    });

}  // namespace
}  // namespace millrace::cli
