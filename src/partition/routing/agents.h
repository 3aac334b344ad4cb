// The one way to reach many nodes, or to be reached by many: through an agent for each branch.
//
// An agent is a role, named by a partition of the branch. Any of that partition's three replicas can play it,
// and a caller keeps to one until that fails. So a failure moves an agent's work to one of two known nodes in
// other zones, and nobody ever falls back to dialling everyone.
#pragma once

#include "partition/routing/router.h"

namespace millrace::partition {

// The reply of a node that is asked to play a role.
template <class Answer>
struct FromRole {
  std::optional<Answer> answer;
  Address ask_instead;  // If there is no answer. Empty if it knows of nobody.
  Whereabouts whereabouts;
};

// Has what `make_request` returns, afresh for each try, answered by the replica of `group` that plays a role:
// its leader, or any if it names an agent. One that is busy is asked again for as long as it takes. Gives
// nothing if the role is gone for `patience`, and throws if the request is refused.
template <class MakeRequest, class Request = std::invoke_result_t<MakeRequest&>>
Task<decltype(Request::Reply::answer)> ask_role(Router& router, TableId table, PartitionId group,
                                                Duration patience, Duration timeout,
                                                MakeRequest make_request) {
  decltype(Request::Reply::answer) answer;
  const auto attempt = [&](Address node, std::vector<PartitionId> /*group*/) -> Task<Result<Redirects>> {
    auto reply = co_await router.rpc().call(std::move(node), make_request(), timeout);
    if (!reply) co_return std::unexpected(reply.error());
    answer = std::move(reply->answer);
    co_return answer ? Redirects{} : Redirects{{group, reply->ask_instead, reply->whereabouts}};
  };
  while (true) {
    try {
      co_await scatter(router, table, {group}, patience, std::cref(attempt));
      co_return answer;
    } catch (const Error& error) {
      if (!error.is(sqlstate::kBusy)) throw;
    }
    co_await sleep(router.runtime(), jittered(router.runtime(), 100ms));
  }
}

// As scatter(), for a table that has branches. Each attempt goes to the agent of one branch, which is to ask
// the leaders in turn. Different seeds choose different agents. While all three replicas of one are out of
// reach, a partition that is wanted names the agent instead.
Task<std::vector<PartitionId>> scatter_to_agents(Router& router, TableId table,
                                                 std::vector<PartitionId> partitions, uint64_t seed,
                                                 Duration patience, Attempt attempt);

}  // namespace millrace::partition
