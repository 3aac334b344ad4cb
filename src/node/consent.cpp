#include "node/consent.h"

#include "node/early_erasures.h"
#include "node/secret.h"
#include "upgrade/consequences.h"

namespace millrace::node {

Task<std::vector<std::string>> consequences_of_finalizing(Rpc& rpc, catalog::State state) {
  std::vector<std::string> sentences = upgrade::consequences_of_finalizing(state);
  if (auto for_clients = co_await consequence_of_new_secret(rpc, state))
    sentences.push_back(std::move(*for_clients));
  co_return sentences;
}

ConsentKeeper::ConsentKeeper(Storage& node) : node_(node) {
  serving_ =
      node.rpc.serve<GiveConsent>([this](Caller caller, GiveConsent /*request*/) -> Task<std::monostate> {
        consenting_ = std::move(caller.address);
        co_return {};
      });
  node.catalog.wrap_commands([this](const Caller& caller, const catalog::Administer& request, Task<> change) {
    const auto* finalize = std::get_if<catalog::FinalizeUpgrade>(&request.change);
    return finalize != nullptr ? finalize_if_agreed(caller.address, finalize->layout, std::move(change))
                               : std::move(change);
  });
}

Task<> ConsentKeeper::finalize_if_agreed(Address caller, uint32_t layout, Task<> change) {
  or_throw(co_await node_.catalog.sync());
  const auto state = node_.catalog.state();
  // The catalog itself refuses while a node has not been upgraded.
  const bool would_finalize = state->layout < layout && state->common_layout() >= layout;
  if (would_finalize && caller != consenting_ &&
      !(co_await consequences_of_finalizing(node_.rpc, *state)).empty()) {
    throw Error(
        sqlstate::kInvalidParameter,
        "finalizing has consequences that need your consent. Run `millrace upgrade --finalize` with the "
        "program of release {}, which lists them",
        release());
  }
  if (would_finalize && state->layout < 8)
    change = with_early_erasures_held(node_.router, state, std::move(change));
  co_await change;
}

}  // namespace millrace::node
