#include "node/secret.h"

#include <spdlog/spdlog.h>

namespace millrace::node {
namespace {

constexpr Duration kPatience = 3s;
constexpr Duration kRetryPause = 1s;

bool has_been_finalized(const catalog::State& state) { return state.layout > kOldestLayout; }

// Why such a secret will not do once the cluster is finalized, if it will not.
std::optional<std::string> objection_to(SecretKind kind, const catalog::State& state) {
  if (kind == SecretKind::kChosen) return "it was not made by `millrace secret`, so it could be guessed";
  // That command is younger than any such cluster, so one that has its secret has changed its authority too.
  if (kind == SecretKind::kHexadecimal && state.authority_salt.empty()) {
    return "the cluster's authority is unsalted, as before 0.5.0, so its certificates confirm guesses at any "
           "secret that `millrace secret` has not made";
  }
  return std::nullopt;
}

Task<std::vector<InspectSecret::Reply>> secrets_of_nodes(Rpc& rpc, const catalog::State& state) {
  std::vector<InspectSecret::Reply> secrets(state.nodes.size());
  co_await for_each_index(rpc.runtime(), secrets.size(), secrets.size(), [&](size_t i) -> Task<> {
    secrets[i] = or_throw(co_await rpc.call(state.nodes[i].address, InspectSecret{}, kPatience));
  });
  co_return secrets;
}

Task<> check_secrets(Rpc& rpc, const catalog::State& state) {
  const std::vector<InspectSecret::Reply> secrets = co_await secrets_of_nodes(rpc, state);
  for (size_t i = 0; i < secrets.size(); ++i) {
    if (const std::optional<std::string> objection = objection_to(secrets[i].kind, state)) {
      throw Error(sqlstate::kInvalidParameter,
                  "the secret of node {} must be changed first: {}. Make one with `millrace secret NEW`, and "
                  "restart one node at a time with `--secret-file NEW --old-secret-file OLD`",
                  state.nodes[i].address, *objection);
    }
  }
  for (size_t i = 0; i < secrets.size(); ++i) {
    if (secrets[i].fingerprint == secrets[0].fingerprint) continue;
    throw Error(sqlstate::kInvalidParameter, "nodes {} and {} must first have the same --secret-file",
                state.nodes[0].address, state.nodes[i].address);
  }
}

Task<> finalize_if_allowed(Storage& node, uint32_t layout, Task<> change) {
  or_throw(co_await node.catalog.sync());  // Or it might not yet know of the last node's upgrade.
  const auto state = node.catalog.state();
  // The catalog itself refuses while a node has not been upgraded.
  if (state->layout < layout && state->common_layout() >= layout) co_await check_secrets(node.rpc, *state);
  co_await change;
}

}  // namespace

Task<std::optional<std::string>> consequence_of_new_secret(Rpc& rpc, catalog::State state) {
  const std::vector<InspectSecret::Reply> secrets = co_await secrets_of_nodes(rpc, state);
  if (has_been_finalized(state) || std::ranges::none_of(secrets, &InspectSecret::Reply::has_old_secret))
    co_return std::nullopt;
  co_return "The old secret stops working, and the nodes show certificates of the new secret's authority. "
            "Clients must trust the one that `millrace init --if-empty --secret-file NEW` writes.";
}

SecretKeeper::SecretKeeper(Storage& node, InspectSecret::Reply secret, Renew renew)
    : node_(node), secret_(std::move(secret)), renew_(std::move(renew)) {
  check_own();
  if (secret_.kind == SecretKind::kChosen) {
    secret_.fingerprint.clear();
    spdlog::warn(
        "this node's secret was not made by `millrace secret`, so it can neither form a cluster nor "
        "finalize an upgrade");
  }
  serving_ = node.rpc.serve<InspectSecret>(
      [this](Caller /*caller*/, InspectSecret /*request*/) -> Task<InspectSecret::Reply> {
        co_return secret_;
      });
  node.catalog.wrap_commands(
      [&node](const Caller& /*caller*/, const catalog::Administer& request, Task<> change) {
        const auto* finalize = std::get_if<catalog::FinalizeUpgrade>(&request.change);
        return finalize != nullptr ? finalize_if_allowed(node, finalize->layout, std::move(change))
                                   : std::move(change);
      });
  if (secret_.kind != SecretKind::kNone) tasks_.spawn(follow_catalog());
}

void SecretKeeper::check_own() const {
  const auto state = node_.catalog.state();
  const std::optional<std::string> objection = objection_to(secret_.kind, *state);
  if (!objection || !has_been_finalized(*state)) return;
  throw Error(
      sqlstate::kInvalidParameter,
      "this cluster does not take the --secret-file: {}. Start all nodes with one from `millrace secret`",
      *objection);
}

Task<> SecretKeeper::follow_catalog() {
  Runtime& runtime = node_.rpc.runtime();
  while (!has_been_finalized(*node_.catalog.state())) co_await node_.catalog.changes().wait();
  try {
    check_own();
  } catch (const Error& error) {
    runtime.halt(error.message());
  }
  // A restore can bring such passwords at any time.
  while (secret_.has_old_secret) {
    catalog::RenewPasswords renewal = renew_(*node_.catalog.state());
    if (renewal.encrypted.empty()) {
      co_await node_.catalog.changes().wait();
    } else if (co_await node_.catalog.change(std::move(renewal))) {
      spdlog::info("the stored passwords are now encrypted under the new secret");
    } else {
      co_await sleep(runtime, kRetryPause);
    }
  }
}

}  // namespace millrace::node
