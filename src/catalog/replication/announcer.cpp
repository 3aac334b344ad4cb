#include "catalog/replication/announcer.h"

#include <algorithm>
#include <cmath>

namespace millrace::catalog {
namespace {

constexpr size_t kDirectNodesMax = 32;
// A change may be large. If the node is down, its silence ends the call long before this.
constexpr Duration kHandOverTimeout = 30s;

}  // namespace

Announcer::Announcer(Rpc& rpc, Listener listener, Fetch fetch)
    : rpc_(rpc),
      listener_(std::move(listener)),
      fetch_(std::move(fetch)),
      listening_(rpc.listen<Announcement>([this](const Address& from, const Announcement& announcement) {
        announcement.update.is_notice() ? tasks_.spawn(hear_notice(from, announcement))
                                        : listener_(announcement);
      })),
      serving_(rpc.serve<PassOn>([this](Caller caller, PassOn request) -> Task<std::monostate> {
        if (const Update& update = request.announcement.update; update.is_notice())
          co_await fetch_(caller.address, update.after);
        send(request);
        co_return {};
      })) {}

Task<> Announcer::hear_notice(Address from, Announcement announcement) {
  co_await fetch_(std::move(from), announcement.update.after);
  listener_(announcement);
}

void Announcer::announce(const std::vector<NodeDef>& nodes, Update update) {
  const size_t count = nodes.size() <= kDirectNodesMax ? 1 : static_cast<size_t>(std::sqrt(nodes.size()));
  std::vector<PassOn> shares(count, {{rpc_.self(), std::move(update)}});
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (nodes[i].address != rpc_.self()) shares[i * count / nodes.size()].to.push_back(nodes[i].address);
  }
  if (count == 1) return send(shares.front());
  for (PassOn& share : shares) tasks_.spawn(hand_over(std::move(share)));
}

Task<> Announcer::hand_over(PassOn request) {
  const auto helper = std::ranges::find_if(request.to, [&](const Address& to) { return rpc_.can_reach(to); });
  if (helper == request.to.end() || !co_await rpc_.call(*helper, request, kHandOverTimeout)) send(request);
}

void Announcer::send(const PassOn& request) {
  for (const Address& node : request.to) rpc_.send(node, request.announcement);
}

}  // namespace millrace::catalog
