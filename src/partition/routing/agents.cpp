#include "partition/routing/agents.h"

namespace millrace::partition {

Task<std::vector<PartitionId>> scatter_to_agents(Router& router, TableId table,
                                                 std::vector<PartitionId> partitions, uint64_t seed,
                                                 Duration patience, Attempt attempt) {
  std::map<PartitionId, std::vector<PartitionId>> left_by_agent;
  const Branches& branches = router.branches(*router.table(table));
  for (const PartitionId id : partitions)
    left_by_agent[branches.agent(branches.of_partition(id), seed)].push_back(id);

  const Instant deadline = router.runtime().now() + patience;
  const auto ask = [&](PartitionId first_choice, std::vector<PartitionId>& left) -> Task<> {
    const auto choose = [&] {
      const TablePtr definition = router.table(table);
      const auto is_reached = [&](PartitionId id) { return router.reaches(*definition, id); };
      if (is_reached(first_choice)) return first_choice;
      const auto stand_in = std::ranges::find_if(left, is_reached);
      return stand_in == left.end() ? first_choice : *stand_in;
    };
    PartitionId agent = choose();
    const auto ask_once = [&](Address node, std::vector<PartitionId> asked) -> Task<Result<Redirects>> {
      const Result<Redirects> unserved = co_await attempt(node, left);
      if (!unserved && unserved.error().is(sqlstate::kUnavailable)) agent = choose();
      if (!unserved) co_return agent == asked.front() ? unserved : Redirects{};
      left.clear();
      for (const Redirect& redirect : *unserved) left.push_back(redirect.partition);
      co_return left.empty() ? Redirects{} : Redirects{{agent, node}};
    };
    for (PartitionId asked = agent;; asked = agent) {
      co_await scatter(router, table, {asked}, deadline - router.runtime().now(), std::cref(ask_once));
      if (agent == asked || router.runtime().now() >= deadline) break;
    }
  };
  std::vector<Task<>> calls;
  calls.reserve(left_by_agent.size());
  for (auto& [agent, left] : left_by_agent) calls.push_back(ask(agent, left));
  co_await when_all(router.runtime(), std::move(calls));

  partitions.clear();
  for (const auto& [agent, left] : left_by_agent)
    partitions.insert(partitions.end(), left.begin(), left.end());
  std::ranges::sort(partitions);
  co_return partitions;
}

}  // namespace millrace::partition
