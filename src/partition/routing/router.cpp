#include "partition/routing/router.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <list>

#include "base/unexpected.h"
#include "consensus/protocol.h"
#include "partition/routing/inquiry.h"

namespace millrace::partition {
namespace {

// A call is slow after the first of these, and is then looked at again at the second.
constexpr Duration kSlowCall = 100ms;
constexpr Duration kLookAgainEvery = 200ms;
// Each costs a link for as long as a group is down.
constexpr size_t kStrangersAskedMax = 6;

// Another node may name a shard before this node's catalog has it.
bool lacks(const TableDef& table, PartitionId group) {
  return is_shard_group(group) && shard_index(group) >= table.shards.size();
}

}  // namespace

WriteId Router::take_write_id() {
  if (free_lanes_.empty()) return {runtime().random(), 1};
  const WriteId last = free_lanes_.back();
  free_lanes_.pop_back();
  return {last.lane, last.sequence + 1};
}

TablePtr Router::table(TableId id) const {
  TablePtr table = lookup_(id);
  if (!table) throw Error(sqlstate::kUndefinedTable, "the table has been dropped");
  return table;
}

const Branches& Router::branches(const TableDef& table) {
  Branches& branches = branches_.try_emplace(table.id, table, flat_nodes_max_).first->second;
  if (branches.table_version() < table.version) branches = Branches(table, flat_nodes_max_);
  return branches;
}

Router::Guess& Router::guess(const TableDef& table, PartitionId partition) {
  if (lacks(table, partition))
    throw Error(sqlstate::kUnavailable, "this node has yet to hear of {} of table \"{}\"",
                name_of_group(partition), table.name);
  std::vector<Guess>& guesses = guesses_[table.id];
  guesses.resize(std::max(guesses.size(), table.partitions.size() + 1 + table.shards.size()));
  const size_t after_partitions = partition == kClock ? 0 : 1 + shard_index(partition);
  Guess& guess =
      guesses[partition < kFirstShardGroup ? partition : table.partitions.size() + after_partitions];
  if (guess.leader.empty()) guess.leader = table.replicas(partition).front();
  return guess;
}

const Address& Router::leader(const TableDef& table, PartitionId partition) {
  Guess& current = guess(table, partition);
  if (!rpc_.can_reach(current.leader)) try_next_replica(current, table, partition);
  return current.leader;
}

void Router::redirect(const TableDef& table, const Address& asked, const Redirect& redirect) {
  Guess& current = guess(table, redirect.partition);
  const Whereabouts& told = redirect.whereabouts;
  if (told.table_version > current.told.table_version && !told.holders.empty()) current.told = told;
  if (current.leader != asked) return;  // Another request has learned something since.

  // A follower names a dead leader until it elects another, and asking that one would cost a timeout.
  if (!redirect.leader.empty()) rpc_.detour(redirect.leader, asked);
  if (!redirect.leader.empty() && rpc_.can_reach(redirect.leader)) {
    current.leader = redirect.leader;
  } else {
    try_next_replica(current, table, redirect.partition);
  }
}

void Router::inquire_after(const TableDef& table, const Address& asked, PartitionId partition) {
  if (inquired_after_.contains(asked) || !rpc_.doubts(asked)) return;
  const Replicas& replicas = table.replicas(partition);
  const auto witness = std::ranges::find_if(
      replicas, [&](const Address& node) { return node != asked && rpc_.can_reach(node); });
  if (witness == replicas.end()) return;
  inquired_after_.insert(asked);
  inquiries_.spawn(inquire(asked, *witness));
}

Task<> Router::inquire(Address node, Address witness) {
  co_await give_up_if_lost(rpc_, node, std::move(witness), consensus::HasLost{node});
  inquired_after_.erase(node);
}

// If all the others are suspected and have no detour, the one that was just tried is asked again, unless it
// is suspected too. It may be as cut off from them as this node is, or be this node.
void Router::try_next_replica(Guess& guess, const TableDef& table, PartitionId partition) {
  const Replicas replicas =
      guess.told.table_version > table.version ? guess.told.holders : table.holders(partition);
  const auto next = [&]() -> const Address& { return replicas[++guess.turn % replicas.size()]; };
  const auto turn_to = [&](auto is_fit) {
    for (size_t step = 0; step < replicas.size(); ++step) {
      if (const Address& replica = next(); replica != guess.leader && is_fit(replica)) {
        guess.leader = replica;
        return true;
      }
    }
    return false;
  };
  if (turn_to([&](const Address& replica) { return !rpc_.suspects(replica); })) return;
  if (!turn_to([&](const Address& replica) { return rpc_.can_reach(replica); }) &&
      (std::ranges::count(replicas, guess.leader) == 0 || rpc_.suspects(guess.leader)))
    guess.leader = next();
  seek_detours(table, replicas);
}

// No replica names a leader, so some node of the table is asked to lead the way, or else any. That one may
// itself be reached by a detour.
void Router::seek_detours(const TableDef& table, const Replicas& replicas) {
  const auto is_wanted = [&](const Address& node) {
    return !rpc_.can_reach(node) && !sought_.contains(node);
  };
  if (rpc_.self().empty() || std::ranges::none_of(replicas, is_wanted)) return;
  std::vector<Address> others;
  const auto is_in_reach = [&](const Address& node) { return node != rpc_.self() && rpc_.can_reach(node); };
  const auto may_lead_the_way = [&](const Address& node) {
    return is_in_reach(node) && std::ranges::count(replicas, node) == 0;
  };
  for (const PartitionId partition : table.partition_ids())
    std::ranges::copy_if(table.replicas(partition), std::back_inserter(others), may_lead_the_way);
  if (others.empty() && nodes_) {
    std::vector<Address> nodes = nodes_();
    std::ranges::rotate(nodes, std::ranges::find(nodes, rpc_.self()));
    std::ranges::copy_if(nodes, std::back_inserter(others), may_lead_the_way);
    others.resize(std::min(others.size(), kStrangersAskedMax));
  }
  std::ranges::copy_if(replicas, std::back_inserter(others), is_in_reach);
  if (others.empty()) return;
  // The way to them may lead through another node that is out of reach.
  const Replicas& some = table.partitions[runtime().random() % table.partitions.size()];
  Replicas wanted = replicas;
  wanted.push_back(some[runtime().random() % some.size()]);
  for (const Address& node : wanted) {
    if (!is_wanted(node)) continue;
    sought_.insert(node);
    inquiries_.spawn(seek_detour(node, others[runtime().random() % others.size()]));
  }
}

Task<> Router::seek_detour(Address node, Address via) {
  if ((co_await rpc_.call(via, consensus::Reaches{node}, 2 * Rpc::kSilenceMax)).value_or(false))
    rpc_.detour(node, via);
  co_await sleep(runtime(), kLookAgainEvery);
  sought_.erase(node);
}

Instant Router::note_failure(TableId table, PartitionId partition) {
  // While nobody asks, nothing is known.
  constexpr Duration kGapMax = 2s;
  const Instant now = runtime().now();
  const auto is_over = [&](const auto& outage) { return now - outage.second.last_seen > kGapMax; };
  if (now - outages_swept_at_ > kGapMax) {
    outages_swept_at_ = now;
    std::erase_if(outages_, is_over);
  }
  const auto outage = outages_.try_emplace({table, partition}, now, now).first;
  outage->second = {is_over(*outage) ? now : outage->second.began, now};
  return outage->second.began;
}

namespace {

class Scatter {
 public:
  Scatter(Router& router, TableId table, Duration patience, Attempt attempt, Instant waiting_since)
      : router_(router),
        table_(table),
        patience_(patience),
        waiting_since_(waiting_since),
        deadline_(router.runtime().now() + patience),
        attempt_(std::move(attempt)),
        ended_(router.runtime()) {}

  Task<std::vector<PartitionId>> run(std::vector<PartitionId> partitions) {
    left_ = partitions.size();
    if (left_ == 0) co_return partitions;
    const auto is_unknown = [this](PartitionId id) {
      return is_shard_group(id) && lacks(*router_.table(table_), id);
    };
    if (std::ranges::any_of(partitions, is_unknown)) co_await router_.refresh();
    start(partitions, 0);
    look_after(kSlowCall);
    if (const std::exception_ptr failure = co_await ended_) std::rethrow_exception(failure);
    std::ranges::sort(unserved_);
    co_return std::move(unserved_);
  }

 private:
  static constexpr int kTriesMin = 4;

  void start(std::span<const PartitionId> partitions, int failures) {
    const TablePtr table = router_.table(table_);
    std::map<Address, std::vector<PartitionId>> by_node;
    for (const PartitionId partition : partitions)
      by_node[router_.leader(*table, partition)].push_back(partition);
    for (auto& [node, share] : by_node) tasks_.spawn(ask(node, std::move(share), failures));
  }

  void look_after(Duration delay) {
    timer_ = router_.runtime().after(delay, [this] {
      try {
        const TablePtr table = router_.table(table_);
        for (const auto& [node, partition] : waiting_) router_.inquire_after(*table, node, partition);
      } catch (const Error& error) {
        note_if_unexpected(router_.runtime().metrics(), error, {sqlstate::kUndefinedTable});
        return;  // The table has been dropped, which the attempts will find too.
      }
      // Many calls wait for news all the time. They are looked at together, for which the loop wakes once.
      look_after(kLookAgainEvery - router_.runtime().now().time_since_epoch() % kLookAgainEvery);
    });
  }

  Task<> ask(Address node, std::vector<PartitionId> partitions, int failures) {
    try {
      const auto place = waiting_.emplace(waiting_.end(), node, partitions.front());
      Result<Redirects> answer = co_await attempt_(node, partitions);
      waiting_.erase(place);
      if (!answer && !answer.error().is(sqlstate::kUnavailable)) throw Error(answer.error());
      if (!answer) {
        if (answer.error().message() == disk_hangs().message() && !std::exchange(has_met_hung_disk_, true))
          deadline_ = router_.runtime().now() + patience_;
        answer.emplace();
        for (const PartitionId partition : partitions) answer->push_back({partition, {}});
      }
      for (const PartitionId partition : partitions) {
        if (std::ranges::count(*answer, partition, &Redirect::partition) == 0)
          router_.note_success(table_, partition);
      }
      settle(partitions.size() - answer->size());
      if (!answer->empty()) co_await retry(node, std::move(*answer), failures);
    } catch (...) {
      ended_.set(std::current_exception());
    }
  }

  Task<> retry(const Address& node, Redirects redirects, int failures) {
    const TablePtr table = router_.table(table_);
    std::vector<PartitionId> partitions;
    Instant failing_since = waiting_since_;
    for (const Redirect& redirect : redirects) {
      router_.redirect(*table, node, redirect);
      partitions.push_back(redirect.partition);
      failing_since = std::max(failing_since, router_.note_failure(table_, redirect.partition));
    }
    const Duration pause = failures == 0 ? 0ms : std::min<Duration>(2ms * (1 << std::min(failures, 6)), 80ms);
    const Instant next_try = router_.runtime().now() + pause;
    // The outage may have just ended, so each replica is still asked.
    const bool has_waited_enough = failures >= kTriesMin && next_try - patience_ >= failing_since;
    if (next_try >= deadline_ || has_waited_enough) {
      unserved_.insert(unserved_.end(), partitions.begin(), partitions.end());
      settle(partitions.size());
      co_return;
    }
    co_await sleep(router_.runtime(), jittered(router_.runtime(), pause));
    start(partitions, failures + 1);
  }

  void settle(size_t partitions) {
    left_ -= partitions;
    if (left_ == 0) ended_.set(nullptr);
  }

  Router& router_;
  TableId table_;
  Duration patience_;
  Instant waiting_since_;
  Instant deadline_;
  bool has_met_hung_disk_ = false;
  Attempt attempt_;
  size_t left_ = 0;
  std::vector<PartitionId> unserved_;
  Future<std::exception_ptr> ended_;
  std::list<std::pair<Address, PartitionId>> waiting_;  // One partition of each attempt under way.
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace

Task<std::vector<PartitionId>> scatter(Router& router, TableId table, std::vector<PartitionId> partitions,
                                       Duration patience, Attempt attempt, Instant waiting_since) {
  Scatter scatter(router, table, patience, std::move(attempt), waiting_since);
  co_return co_await scatter.run(std::move(partitions));
}

Error disk_hangs() { return {sqlstate::kUnavailable, "{}", consensus::GroupStatus::kDiskHangs}; }

Error unreachable(const TableDef& table, std::span<const PartitionId> partitions) {
  if (partitions.front() == kClock) {
    return {sqlstate::kUnavailable, "the clock of table \"{}\" has no majority", table.name};
  }
  constexpr size_t kNamedMax = 16;
  std::vector<std::string> names;
  for (const PartitionId partition : partitions.first(std::min(partitions.size(), kNamedMax))) {
    names.push_back(name_of_group(partition));
  }
  if (partitions.size() > kNamedMax) names.push_back(fmt::format("{} more", partitions.size() - kNamedMax));
  return {sqlstate::kUnavailable, "table \"{}\" has no majority for {}", table.name, fmt::join(names, ", ")};
}

}  // namespace millrace::partition
