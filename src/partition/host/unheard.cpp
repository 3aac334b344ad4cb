#include "partition/host/unheard.h"

namespace millrace::partition {

void take_unheard(HostedTable& table, Leader& leader, UnheardWrite write) {
  const Timestamp watermark = table.clock()->reading().marks.watermark.value_or(kBeginningOfTime);
  leader.amend([&](PartitionState& header) {
    write.taken_at = std::max(watermark, header.seal);
    add_unheard(header.unheard, write);
  });
}

Task<Redirects> log_unheard(Runtime& runtime, std::shared_ptr<HostedTable> table, TellOfWrites request) {
  constexpr Duration kLookEvery = 5ms;
  constexpr Duration kPatience = 1s;
  const auto leader_of = [&](PartitionId partition) {
    const auto replica = table->replicas().find(partition);
    return replica == table->replicas().end() ? nullptr : replica->second->leader();
  };
  const auto has_all = [&](const PartitionState& header) {
    return std::ranges::all_of(request.writes, [&](const UnheardWrite& write) {
      const auto known = std::ranges::find(header.unheard, write.sender, &UnheardWrite::sender);
      return known != header.unheard.end() && known->senders_age >= write.senders_age;
    });
  };
  table->note_use();
  // All that it leads take them, since some may lack their majority.
  std::map<PartitionId, uint64_t> told_before;
  for (const PartitionId partition : request.partitions) {
    Leader* leader = leader_of(partition);
    if (leader == nullptr) continue;
    for (const UnheardWrite& write : request.writes) take_unheard(*table, *leader, write);
    told_before[partition] = leader->header().unheard_told_in;
  }
  // They leave the header again once the clock knows of them.
  const auto is_safe = [&](const std::pair<const PartitionId, uint64_t>& taken) {
    const Leader* leader = leader_of(taken.first);
    return leader != nullptr &&
           (has_all(table->replicas().at(taken.first)->store().header()) ||
            (!has_all(leader->header()) && leader->header().unheard_told_in > taken.second));
  };
  for (const Instant deadline = runtime.now() + kPatience;
       !told_before.empty() && runtime.now() < deadline;) {
    co_await sleep(runtime, kLookEvery);
    if (std::ranges::any_of(told_before, is_safe)) co_return Redirects();
  }
  Redirects left;
  for (const PartitionId partition : request.partitions) left.push_back(table->redirect(partition));
  co_return left;
}

}  // namespace millrace::partition
