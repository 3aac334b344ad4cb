// This node's replicas of shards, for all tables, and the requests that reach them.
#pragma once

#include "window/merging/purge.h"
#include "window/merging/shard_replica.h"

namespace millrace::window {

class ShardHost {
 public:
  // `subscribers_behind` is for the node's metric of late finals.
  ShardHost(const Context& context, std::function<Duration()> subscribers_behind);
  ~ShardHost();

  // For a request to a merger. Any node that is not the one says whom to ask instead.
  template <class Request>
  Task<typename Request::Reply> answer(Address node, Request request) {
    const Role role = request.role;
    typename Request::Reply reply;
    if (const std::shared_ptr<ShardLeader> shard_leader = find_shard_leader(role)) {
      if constexpr (std::is_same_v<Request, Follow>)
        find(role.table, role.shard->index)->compare_spreads(node, request.interest.views);
      reply.answer = co_await shard_leader->answer(std::move(node), std::move(request));
    }
    if (!reply.answer) reply.ask_instead = leader_of(role.table, role.shard->index);
    co_return reply;
  }

  void nudge(const Address& node, const Role& role) const;
  // Of any shard that this node merges.
  bool finals_are_late(partition::TableId table) const;

 private:
  std::shared_ptr<ShardLeader> find_shard_leader(const Role& role) const;
  Task<> run();
  void follow_catalog();
  Task<> clear_shelves();
  // False if it cannot tell yet which those are.
  Task<bool> remove_unused_files();
  Task<bool> purge(PurgePanes request);
  Task<> report_progress();
  std::shared_ptr<ShardReplica> find(partition::TableId table, uint32_t index) const;
  Address leader_of(partition::TableId table, uint32_t index) const;
  Task<GetLayout::Reply> answer_layout(GetLayout request) const;
  Task<CopyPanes::Reply> answer_copy(CopyPanes request) const;

  const Context& context_;
  std::function<Duration()> subscribers_behind_;
  std::map<std::pair<partition::TableId, uint32_t>, std::shared_ptr<ShardReplica>> replicas_;
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::window
