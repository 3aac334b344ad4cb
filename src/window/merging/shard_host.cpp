#include "window/merging/shard_host.h"

#include "base/bugs.h"

#include <spdlog/spdlog.h>

namespace millrace::window {
namespace {

// Long enough for a node that has restarted to take up its pane sets again.
constexpr Duration kShelvesClearedEvery = 2min;
constexpr Duration kRoomCheckedEvery = 5s;
// A replica also goes when its group's floor is known, which need not change the catalog.
constexpr Duration kReviewEvery = 5s;

}  // namespace

ShardHost::ShardHost(const Context& context, std::function<Duration()> subscribers_behind)
    : context_(context), subscribers_behind_(std::move(subscribers_behind)) {
  const auto to_merger = [this](const Caller& caller, auto request) {
    return answer(caller.address, std::move(request));
  };
  handlers_ = {
      context.rpc.serve<ReadPage>(to_merger),
      context.rpc.serve<DescribeShard>(to_merger),
      context.rpc.serve<ShedLoad>(to_merger),
      context.rpc.serve<TakeChanges>(to_merger),
      context.rpc.serve<PurgePanes>([this](const Caller&, PurgePanes request) { return purge(request); }),
      context.rpc.serve<GetLayout>(
          [this](const Caller&, GetLayout request) { return answer_layout(request); }),
      context.rpc.listen<LayoutChanged>([this](const Address&, LayoutChanged message) {
        for (const auto& [key, replica] : replicas_) {
          if (key.first == message.table) replica->ask_for_layout();
        }
      }),
      context.rpc.serve<CopyPanes>(
          [this](const Caller&, CopyPanes request) { return answer_copy(std::move(request)); })};
  tasks_.spawn(keep_running(context_.runtime, [this] { return run(); }));
  tasks_.spawn(keep_running(context_.runtime, [this] { return clear_shelves(); }));
  tasks_.spawn(keep_running(context_.runtime, [this] { return report_progress(); }));
}

ShardHost::~ShardHost() {
  for (const auto& [key, replica] : replicas_) replica->stop();
}

Task<> ShardHost::run() {
  while (true) {
    follow_catalog();
    co_await context_.catalog.changes().wait_for(replicas_.empty() ? Duration(1h) : kReviewEvery);
  }
}

void ShardHost::follow_catalog() {
  auto before = std::exchange(replicas_, {});
  for (const auto& [name, table] : context_.catalog.state()->tables) {
    const auto count = static_cast<uint32_t>(table->shards.size());
    for (uint32_t index = 0; index < count; ++index) {
      std::shared_ptr<partition::ShardGroup> group = context_.partitions.shard_group(table->id, index);
      if (!group) continue;
      const auto known = before.find({table->id, index});
      if (known != before.end() && known->second->group() == group && !known->second->is_broken()) {
        replicas_.insert(before.extract(known)).position->second->follow_catalog(count);
      } else {
        if (known != before.end()) known->second->stop();
        replicas_[{table->id, index}] =
            std::make_shared<ShardReplica>(context_, table->id, Shard{index, count}, std::move(group));
      }
    }
  }
  for (const auto& [key, replica] : before) replica->stop();
}

Task<> ShardHost::report_progress() {
  for (;; co_await sleep(context_.runtime, 1s)) {
    Duration most = subscribers_behind_();
    for (const auto& [key, replica] : replicas_) {
      const std::shared_ptr<ShardLeader> shard_leader =
          replica->shard_leader({key.second, replica->shard_count()});
      replica->group()->merged_through = shard_leader ? shard_leader->merged_through() : std::nullopt;
      replica->group()->finals_behind =
          shard_leader ? std::optional(shard_leader->finals_behind()) : std::nullopt;
      most = std::max(most, replica->group()->finals_behind.value_or(0s));
    }
    context_.runtime.metrics()["finals_behind_seconds"] = most / 1s;
  }
}

bool ShardHost::finals_are_late(partition::TableId table) const {
  for (auto next = replicas_.lower_bound({table, 0}); next != replicas_.end() && next->first.first == table;
       ++next) {
    const auto& [key, replica] = *next;
    const std::shared_ptr<ShardLeader> shard_leader =
        replica->shard_leader({key.second, replica->shard_count()});
    if (shard_leader && shard_leader->finals_are_late()) return true;
  }
  return false;
}

Task<bool> ShardHost::remove_unused_files() {
  // A replica that has yet to learn its sets may need any of them.
  if (!std::ranges::all_of(std::views::values(replicas_), &ShardReplica::knows_its_sets)) co_return false;
  std::set<std::string> in_use;
  for (const auto& [key, replica] : replicas_) replica->add_pane_files_directories(in_use);
  co_await offload(context_.runtime, Priority::kMerge,
                   [disk = &context_.runtime.disk(), in_use] { PaneFiles::remove_all_but(*disk, in_use); });
  co_return true;
}

Task<bool> ShardHost::purge(PurgePanes request) {
  bool is_done = true;
  for (const auto& [key, replica] : replicas_) {
    if (key.first == request.table) is_done &= replica->purge_through(request.restated);
  }
  co_return is_done&& co_await remove_unused_files();
}

Task<> ShardHost::clear_shelves() {
  for (uint64_t round = 1;; ++round) {
    co_await sleep(context_.runtime, kRoomCheckedEvery);
    try {
      co_await offload(context_.runtime, Priority::kMerge,
                       [disk = &context_.runtime.disk()] { PaneFiles::remove_all_if_short_of_room(*disk); });
      if (round % (kShelvesClearedEvery / kRoomCheckedEvery) == 0) co_await remove_unused_files();
    } catch (const Error& error) {
      spdlog::warn("could not remove cached panes: {}", error.message());
    }
  }
}

std::shared_ptr<ShardReplica> ShardHost::find(partition::TableId table, uint32_t index) const {
  const auto found = replicas_.find({table, index});
  return found == replicas_.end() ? nullptr : found->second;
}

std::shared_ptr<ShardLeader> ShardHost::find_shard_leader(const Role& role) const {
  if (!role.shard) throw Error(sqlstate::kProtocolViolation, "a request to a merger names no shard");
  const std::shared_ptr<ShardReplica> replica = find(role.table, role.shard->index);
  if (replica && replica->shard_count() > role.shard->count)
    throw Error(kClockMoved, "the table has gained shards");
  return replica ? replica->shard_leader(*role.shard) : nullptr;
}

void ShardHost::nudge(const Address& node, const Role& role) const {
  const std::shared_ptr<ShardReplica> replica = find(role.table, role.shard->index);
  if (const std::shared_ptr<ShardLeader> shard_leader =
          replica ? replica->shard_leader(*role.shard) : nullptr)
    shard_leader->nudge(node);
}

Address ShardHost::leader_of(partition::TableId table, uint32_t index) const {
  const std::shared_ptr<ShardReplica> replica = find(table, index);
  return replica ? replica->group()->leader() : "";
}

Task<GetLayout::Reply> ShardHost::answer_layout(GetLayout request) const {
  GetLayout::Reply reply;
  if (const std::shared_ptr<ShardReplica> replica = find(request.table, 0))
    reply.answer = co_await replica->answer(request);
  if (!reply.answer) reply.ask_instead = leader_of(request.table, 0);
  co_return reply;
}

Task<CopyPanes::Reply> ShardHost::answer_copy(CopyPanes request) const {
  const std::shared_ptr<ShardReplica> replica = find(request.table, request.shard.index);
  co_return replica ? co_await replica->answer(std::move(request)) : CopyPanes::Reply();
}

}  // namespace millrace::window
