#include "feed/cut_links.h"

#include "consensus/protocol.h"

namespace millrace::feed {
namespace {

constexpr size_t kWitnessesMax = 3;
constexpr Duration kWaitForWitness = 250ms;

}  // namespace

Task<bool> is_cut_off_from_clock(partition::Router& router, partition::TablePtr table) {
  Rpc& rpc = router.rpc();
  if (rpc.self().empty()) co_return false;
  std::set<Address> witnesses;
  for (const Address& node : std::views::join(table->partitions)) {
    if (witnesses.size() < kWitnessesMax && node != rpc.self() && !rpc.suspects(node)) witnesses.insert(node);
  }
  bool is_reached = false;
  const auto ask = [&](Address witness, Address replica) -> Task<> {
    if ((co_await rpc.call(witness, consensus::Reaches{replica}, kWaitForWitness)).value_or(false))
      is_reached = true;
  };
  std::vector<Task<>> questions;
  for (const Address& replica : table->clock) {
    if (replica == rpc.self() || !rpc.suspects(replica)) continue;
    for (const Address& witness : witnesses) questions.push_back(ask(witness, replica));
  }
  co_await when_all(router.runtime(), std::move(questions));
  co_return is_reached;
}

}  // namespace millrace::feed
