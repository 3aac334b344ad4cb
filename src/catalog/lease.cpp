#include "catalog/lease.h"

#include "catalog/protocol.h"
#include "partition/epoch.h"

namespace millrace::catalog {
namespace {

constexpr Duration kPatience = 5s;  // Enough for a failover.
constexpr Duration kPartitionPatience = 500ms;
constexpr Duration kRetryPause = 100ms;
// Machines' clocks run at slightly different rates.
constexpr Duration kOutlasted = Lease::kLength * 11 / 10;

uint32_t scope_of(const State& state, uint32_t relation) {
  if (const auto view = find(state.views, relation)) return view->table;
  return find(state.tables, relation) ? relation : kEveryRelation;
}

}  // namespace

void Lease::renew(Instant asked_at) {
  ends_ = {{kEveryRelation, asked_at + kLength}};
  answered_.notify();
}

bool Lease::covers(uint32_t scope) const {
  const auto end = ends_.find(scope);
  return end != ends_.end() && router_.runtime().now() < end->second;
}

Task<Result<>> Lease::hold(std::span<const uint32_t> relations) {
  if (covers(kEveryRelation) || !catalog_.state()->requires_login()) co_return {};
  const Instant deadline = router_.runtime().now() + kPatience;
  std::set<uint32_t> scopes;
  for (const uint32_t relation : relations) scopes.insert(scope_of(*catalog_.state(), relation));
  const auto ask = [&](uint32_t scope) {
    if (!covers(scope) && asking_.insert(scope).second) tasks_.spawn(ask_about(scope));
  };
  while (!covers(kEveryRelation) && !std::ranges::all_of(scopes, std::bind_front(&Lease::covers, this))) {
    ask(kEveryRelation);
    std::ranges::for_each(scopes, ask);
    if (!co_await answered_.wait_until(deadline)) {
      co_return fail(sqlstate::kUnavailable,
                     "this node cannot confirm the user's rights: it reaches no majority of the catalog");
    }
  }
  co_return {};
}

Task<> Lease::ask_about(uint32_t scope) {
  const Instant asked_at = router_.runtime().now();
  if (scope == kEveryRelation) {
    std::ignore = co_await catalog_.sync();
  } else if (co_await is_confirmed_by_partition(find(catalog_.state()->tables, scope))) {
    ends_[scope] = asked_at + kLength;
  }
  if (!covers(scope)) co_await sleep(router_.runtime(), kRetryPause);
  asking_.erase(scope);
  answered_.notify();
}

Task<bool> Lease::is_confirmed_by_partition(partition::TablePtr table) {
  if (!table) co_return false;
  const partition::PartitionId partition = router_.runtime().random() % table->partitions.size();
  try {
    const auto logged = co_await partition::read_epoch(router_, table->id, partition, kPartitionPatience);
    co_return logged && *logged <= table->epoch;
  } catch (const Error&) {
    co_return false;  // It has been dropped.
  }
}

Task<> Lease::outlast_others(std::shared_ptr<const State> state) {
  Runtime& runtime = router_.runtime();
  const Instant all_ended = runtime.now() + kOutlasted;
  const auto tell = [&](size_t node) -> Task<> {
    if (co_await router_.rpc().call(state->nodes[node].address, AwaitVersion{state->version}, kOutlasted))
      co_return;
    co_await sleep(runtime, all_ended - runtime.now());
  };
  co_await for_each_index(runtime, state->nodes.size(), state->nodes.size(), tell);
}

}  // namespace millrace::catalog
