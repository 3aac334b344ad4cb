// The part of ShardReplica that copies sealed panes: from the merger to its followers, to a new merger from
// its peers, and to the shards among which a part has been divided.
#include <spdlog/spdlog.h>

#include "window/merging/shard_replica.h"

namespace millrace::window {
namespace {

constexpr Duration kClockRetryDelay = 100ms;

}  // namespace

bool ShardReplica::is_held(const SharedSet& set) const {
  const auto found = sets_.find(set->id());
  return found != sets_.end() && found->second == set;
}

// Nothing unless this node merges it, and has panes of it.
std::optional<PaneSnapshot> ShardReplica::holding_of(PaneSetId id) const {
  if (!shard_leader_ || shard_leader_->holding(id).sealed.end == kBeginningOfTime) return std::nullopt;
  return shard_leader_->holding(id);
}

// The smallest first, so that a large set holds up no other.
Task<CopyPanes::Reply> ShardReplica::answer(CopyPanes request) const {
  std::vector<std::pair<PaneSetId, PaneCopy>> copies;
  std::vector<std::pair<PaneSetId, PaneSnapshot>> holdings;
  // It may have held the same part several times. A large copy takes many answers, which must all be of one.
  std::set<PaneSetId> offered;
  const auto offer = [&](const Set& set, const std::function<std::optional<PaneSnapshot>()>& merged) {
    const auto asked = request.sets.find(key_of(set.id(), set.part, request.shard));
    if (asked == request.sets.end() || !set.sealed_set.is_ahead_of(asked->second) ||
        set.sealed_set.reach().through == kBeginningOfTime || !offered.insert(asked->first).second)
      return;
    if (std::optional<PaneSnapshot> holding = request.is_for_heirs ? merged() : std::nullopt) {
      holdings.emplace_back(asked->first, std::move(*holding));
    } else {
      copies.emplace_back(asked->first,
                          set.sealed_set.copy_without(asked->second.ids, context_.tuning.copy_bytes_max));
    }
  };
  for (const auto& [id, set] : sets_) offer(*set, [&] { return holding_of(id); });
  for (const FormerPart& part : std::views::reverse(former_parts_))
    offer(*part.set, [&] { return part.holding; });
  for (const auto& [key, holding] : holdings) {
    const auto make_copy = [holding, had = request.sets.at(key).ids,
                            bytes_max = context_.tuning.copy_bytes_max] {
      PaneCopy copy = holding.copy_without(had, true);
      size_t count = 0;
      for (size_t bytes = 0; count < copy.panes.size() && bytes <= bytes_max; ++count)
        bytes += copy.panes[count].memory_bytes();
      copy.panes.resize(count);
      return copy;
    };
    copies.emplace_back(
        key,
        co_await offload(context_.runtime, holding.is_large ? Priority::kScan : Priority::kPane, make_copy));
  }
  std::multimap<size_t, std::pair<PaneSetId, PaneCopy>> by_size;
  for (auto& copy : copies) {
    if (!request.sets.at(copy.first).is_behind(copy.second.state.reach(), copy.second.pieces)) continue;
    const size_t bytes = copy.second.bytes();
    by_size.emplace(bytes, std::move(copy));
  }
  CopyPanes::Reply reply;
  // A follower gives up the panes of a set that is suspended, or that the merger has left, since no purge or
  // seal would ever reach them. A former part is spared, for the shards that inherit from it.
  if (!request.is_for_heirs && shard_leader_ && request.shard == shard_ && knows_its_sets()) {
    std::set<PaneSetId> kept;
    for (const auto& [id, set] : sets_) {
      if (!shard_leader_->is_suspended(id)) kept.insert(set->sealed_set.key());
    }
    for (const FormerPart& part : former_parts_) kept.insert(part.set->sealed_set.key());
    for (const auto& [key, had] : request.sets) {
      if (!had.ids.empty() && !kept.contains(key)) reply[key] = {};
    }
  }
  size_t total = 0;
  for (auto& [bytes, copy] : by_size) {
    total += bytes;
    if (total > context_.tuning.copy_bytes_max && !reply.empty()) break;
    reply.insert(std::move(copy));
  }
  co_return reply;
}

// False if that node has nothing more.
Task<bool> ShardReplica::copy_from(Address node, std::vector<SharedSet> sets) {
  std::erase_if(sets, [this](const SharedSet& set) { return set->is_loading || !is_held(set); });
  if (sets.empty()) co_return false;
  CopyPanes request{table_, shard_};
  for (const SharedSet& set : sets) request.sets[set->sealed_set.key()] = set->sealed_set.had();
  Result<CopyPanes::Reply> reply = co_await context_.rpc.call(std::move(node), request, kAnswerTimeMax);
  if (!reply) co_return false;
  bool has_moved = false;
  for (const SharedSet& set : sets) {
    const PaneSetId key = set->sealed_set.key();
    const auto copy = reply->find(key);
    // A merger's sealed set follows its own panes alone.
    const bool is_merged_here = shard_leader_ && !shard_leader_->is_restoring(set->id());
    if (copy == reply->end() || !is_held(set) || is_merged_here ||
        set->sealed_set.reach() != request.sets.at(key).reach)
      continue;
    ++context_.runtime.metrics()["window_pane_copies_total"];
    context_.runtime.metrics()["window_bytes_copied_total"] += copy->second.bytes();
    // Or a pane that is kept for long would keep the whole answer in memory.
    for (PackedPane& pane : copy->second.panes) pane.cells = Bytes::copy_of(pane.cells.view());
    absorb(*set, std::move(copy->second));
    has_moved = true;
  }
  co_return has_moved;
}

Task<> ShardReplica::restore_sets() {
  // Whether a sealed set is recent enough depends on the watermark.
  while (clock_->reading().version == 0) co_await clock_->changed().wait();
  while (true) {
    std::vector<SharedSet> sets;
    for (const auto& [id, set] : sets_) {
      if (!set->is_loading && shard_leader_->is_restoring(id)) sets.push_back(set);
    }
    if (sets.empty()) {
      co_await sets_changed_.wait();
    } else {
      co_await restore(std::move(sets));
    }
  }
}

// A peer's panes, if it has any, spare reading whole windows of records again.
Task<> ShardReplica::restore(std::vector<SharedSet> sets) {
  restore_those(sets, true);
  try {
    for (const Address& peer : context_.router.table(table_)->holders(partition::shard_group(shard_.index))) {
      if (peer == context_.rpc.self() || !context_.rpc.can_reach(peer)) continue;
      while (co_await copy_from(peer, sets)) restore_those(sets, true);
    }
    co_await inherit(sets);
  } catch (const Error& error) {
    spdlog::debug("could not copy panes: {}", error.message());
  }
  restore_those(sets, false);
  co_await await_names(std::move(sets));
}

// Panes that this node did not pull itself may be ahead of its reading of the clock, which would then leave a
// write out of their finals' missing_feeds.
bool ShardReplica::has_names_for(const Set& set) const {
  return set.sealed_set.state().changes.clock_version <= clock_->reading().version;
}

// It gives up after a while, so that it holds up no other set.
Task<> ShardReplica::await_names(std::vector<SharedSet> sets) {
  try {
    for (const SharedSet& set : sets) {
      co_await await_reading(context_, table_, set->sealed_set.state().changes.clock_version);
      // The clock has gone back since these panes were sealed, and its versions now mean something else.
      if (!has_names_for(*set)) absorb(*set, {});
    }
    restore_those(sets, false);  // Or a peer would give it the same panes again.
    co_return;
  } catch (const Error& error) {
    spdlog::debug("copied panes wait for the clock: {}", error.message());
  }
  co_await sleep(context_.runtime, kClockRetryDelay);
}

// Leaves in `sets` those that are still to be restored.
void ShardReplica::restore_those(std::vector<SharedSet>& sets, bool only_warm) {
  std::erase_if(sets, [&](const SharedSet& set) {
    const SealedPanes& sealed_set = set->sealed_set;
    if (!is_held(set) || !shard_leader_->is_restoring(set->id())) return true;
    if (!has_names_for(*set)) return false;
    if (only_warm && !is_warm(*sealed_set.set(), sealed_set.reach().through, clock_->reading().marks.seal()))
      return false;
    shard_leader_->restore(sealed_set);
    return true;
  });
}

// The groups of a part were all on one shard when its set was narrower, or the table had fewer shards.
// That may have lasted only a moment, so it asks for each former spread, from the widest down.
Task<> ShardReplica::inherit(std::vector<SharedSet> sets) {
  const uint32_t former_count = context_.router.table(table_)->former_shard_count;
  for (uint32_t width = shard_.count; width > 0; width /= 2) {
    for (const uint32_t count : {shard_.count, former_count}) {
      restore_those(sets, true);
      std::map<Shard, std::vector<SharedSet>> by_shard;
      for (const SharedSet& set : sets) {
        const bool is_narrower = width < set->part.count && (set->site.former_widths & width) != 0;
        const bool has_moved = count < shard_.count && width == std::min(set->part.count, count);
        if (width > count || (!is_narrower && !has_moved)) continue;
        const uint32_t first = Site{set->site.id, width}.spread_among(count).first;
        by_shard[{first + set->part.index % width, count}].push_back(set);
      }
      std::vector<Task<>> tasks;
      tasks.reserve(by_shard.size());
      for (auto& [former, some] : by_shard) tasks.push_back(inherit_from(former, width, std::move(some)));
      co_await when_all(context_.runtime, std::move(tasks));
    }
  }
}

Task<> ShardReplica::inherit_from(Shard former, uint32_t width, std::vector<SharedSet> sets) {
  const auto key_there = [&](const Set& set) {
    return key_of(
        set.id(),
        {.index = set.part.index % width, .count = width, .is_by_value = set.part.is_by_value && width > 1},
        former);
  };
  const partition::TablePtr table = context_.router.table(table_);
  const partition::PartitionId group = partition::shard_group(former.index);
  partition::Replicas holders = table->holders(group);
  if (const auto merger = std::ranges::find(holders, context_.router.leader(*table, group));
      merger != holders.end())
    std::iter_swap(holders.begin(), merger);
  for (const Address& node : holders) {
    for (bool has_more = context_.rpc.can_reach(node); has_more && !sets.empty(); restore_those(sets, true)) {
      CopyPanes request{.table = table_, .shard = former, .is_for_heirs = true};
      for (const SharedSet& set : sets) request.sets[key_there(*set)] = set->sealed_set.had();
      CopyPanes::Reply reply =
          (co_await context_.rpc.call(node, request, kAnswerTimeMax)).value_or(CopyPanes::Reply());
      has_more = !reply.empty();
      for (const SharedSet& set : sets) {
        const auto copy = reply.find(key_there(*set));
        if (copy == reply.end()) continue;
        const Priority priority =
            copy->second.bytes() > context_.tuning.copy_bytes_max ? Priority::kScan : Priority::kPane;
        const auto narrow = [def = set->sealed_set.set(), copy = copy->second, part = set->part] mutable {
          for (PackedPane& pane : copy.panes) pane = part_of(def->def, std::move(pane), part);
          return std::move(copy);
        };
        absorb(*set, co_await offload(context_.runtime, priority, narrow));
      }
    }
  }
}

}  // namespace millrace::window
