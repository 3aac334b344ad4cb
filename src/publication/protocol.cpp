#include "publication/protocol.h"

#include "base/async.h"

namespace millrace::publication {

Task<ListSenders::Reply> list_senders(Rpc& rpc, const catalog::State& state) {
  constexpr Duration kPatience = 1500ms;  // It is asked most when things are broken.
  ListSenders::Reply senders;
  for (const auto& [name, def] : state.publications)
    senders[def->id].state = def->is_enabled ? "down" : "disabled";
  if (senders.empty()) co_return senders;
  const std::vector<catalog::NodeDef>& nodes = state.nodes;
  co_await for_each_index(rpc.runtime(), nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    const Result<ListSenders::Reply> reply = co_await rpc.call(nodes[i].address, ListSenders{}, kPatience);
    if (!reply) co_return;
    for (const auto& [id, status] : *reply) {
      if (senders.contains(id) && status.claim >= senders[id].claim) senders[id] = status;
    }
  });
  co_return senders;
}

}  // namespace millrace::publication
