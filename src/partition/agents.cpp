#include "partition/agents.h"

namespace millrace::partition {

Task<std::vector<PartitionId>> scatter_to_agents(Router& router, TableId table,
                                                 std::vector<PartitionId> partitions, uint64_t seed,
                                                 Duration patience, Attempt attempt) {
  std::map<PartitionId, std::vector<PartitionId>> left_by_agent;
  const Branches& branches = router.branches(*router.table(table));
  for (const PartitionId id : partitions)
    left_by_agent[branches.agent(branches.of_partition(id), seed)].push_back(id);

  const auto ask = [&](PartitionId agent, std::vector<PartitionId>& left) -> Task<> {
    const auto ask_once = [&](Address node, std::vector<PartitionId> /*agent*/) -> Task<Result<Redirects>> {
      const Result<Redirects> unserved = co_await attempt(node, left);
      if (!unserved) co_return unserved;
      left.clear();
      for (const Redirect& redirect : *unserved) left.push_back(redirect.partition);
      co_return left.empty() ? Redirects{} : Redirects{{agent, node}};
    };
    co_await scatter(router, table, {agent}, patience, std::cref(ask_once));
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
