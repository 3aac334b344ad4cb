#include "catalog/access/lease.h"

#include "base/unexpected.h"
#include "catalog/protocol.h"
#include "partition/host/epoch.h"

namespace millrace::catalog {
namespace {

constexpr Duration kPatience = 5s;       // Enough for a failover.
constexpr Duration kLoginPatience = 4s;  // An upload must be refused within 5 s.
constexpr Duration kPartitionPatience = 500ms;
constexpr Duration kRetryPause = 100ms;
// Machines' clocks run at slightly different rates.
constexpr Duration kOutlasted = Lease::kLength * 11 / 10;

uint32_t scope_of(const State& state, uint32_t relation) {
  if (const auto view = find(state.views, relation)) return view->table;
  return find(state.tables, relation) ? relation : kEveryRelation;
}

Result<> unconfirmed(std::string_view what) {
  return fail(sqlstate::kUnavailable,
              "this node cannot confirm the user's {}: it reaches no majority of the catalog", what);
}

}  // namespace

void Lease::renew(Instant asked_at) {
  ends_ = {{kEveryRelation, asked_at + kLength}};
  answered_.notify();
}

Lease::Scopes Lease::scopes_of(std::span<const uint32_t> relations) const {
  Scopes scopes;
  for (const uint32_t relation : relations) scopes.insert(scope_of(*catalog_.state(), relation));
  return scopes;
}

bool Lease::covers(uint32_t scope, std::optional<Instant> until) const {
  const auto end = ends_.find(scope);
  return end != ends_.end() && until.value_or(router_.runtime().now()) <= end->second;
}

Task<bool> Lease::await_cover(const Scopes& scopes, size_t needed, Duration patience,
                              std::optional<Instant> until) {
  const Instant deadline = router_.runtime().now() + patience;
  const auto is_covered = [&](uint32_t scope) { return covers(scope, until); };
  const auto ask = [&](uint32_t scope) {
    if (!is_covered(scope) && asking_.insert(scope).second) tasks_.spawn(ask_about(scope));
  };
  while (!is_covered(kEveryRelation) && std::cmp_less(std::ranges::count_if(scopes, is_covered), needed)) {
    ask(kEveryRelation);
    std::ranges::for_each(scopes, ask);
    if (!co_await answered_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<Result<>> Lease::hold(std::span<const uint32_t> relations) {
  if (covers(kEveryRelation) || !catalog_.state()->requires_login()) co_return {};
  const Scopes scopes = scopes_of(relations);
  if (co_await await_cover(scopes, scopes.size(), kPatience)) co_return {};
  co_return unconfirmed("rights");
}

// A new password raises the epoch of every table on which its user has a right, so any of them can tell.
Task<Result<>> Lease::hold_for_login(std::string user) {
  if (covers(kEveryRelation)) co_return {};
  const std::shared_ptr<const State> state = catalog_.state();
  Scopes scopes;
  if (const auto known = find(state->users, user)) {
    for (const auto& [relation, rights] : known->rights) scopes.insert(scope_of(*state, relation));
    for (const auto& [name, table] : state->tables) {
      if (known->granted(kEveryRelation) != 0) scopes.insert(table->id);
    }
  }
  if (co_await await_cover(scopes, 1, kLoginPatience)) co_return {};
  co_return unconfirmed("password");
}

Task<Result<>> Lease::take_anew(std::span<const uint32_t> relations) {
  Scopes scopes = scopes_of(relations);
  scopes.erase(kEveryRelation);
  const Instant until = router_.runtime().now() + kLength;
  if (co_await await_cover(scopes, scopes.size(), kPatience, until)) co_return {};
  for (const uint32_t scope : scopes) {
    const partition::TablePtr table = find(catalog_.state()->tables, scope);
    if (!table || covers(scope, until)) continue;
    co_return fail(sqlstate::kUnavailable, "{}",
                   partition::unreachable(*table, table->partition_ids()).message());
  }
  co_return unconfirmed("tables");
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
  // What took the catalog's majority has often taken that of many partitions too.
  std::vector<partition::PartitionId> choices = table->partition_ids();
  std::erase_if(choices, [&](partition::PartitionId id) {
    const partition::Replicas& replicas = table->replicas(id);
    const size_t reached = std::ranges::count_if(replicas, std::bind_front(&Rpc::can_reach, &router_.rpc()));
    return 2 * reached <= replicas.size();
  });
  if (choices.empty()) choices = table->partition_ids();
  const partition::PartitionId partition = choices[router_.runtime().random() % choices.size()];
  try {
    const auto logged = co_await partition::read_epoch(router_, table->id, partition, kPartitionPatience);
    co_return logged && *logged <= table->epoch;
  } catch (const Error& error) {
    note_if_unexpected(router_.runtime().metrics(), error, {sqlstate::kUndefinedTable});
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
