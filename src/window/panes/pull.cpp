#include "window/panes/pull.h"

#include <cmath>

namespace millrace::window {
namespace {

using partition::PartitionId;

// Silence ends a call long before this. It bounds only a scan that makes progress.
constexpr Duration kScanTimeMax = 1h;
// With more leaders than this, some of them combine the others' panes on the way.
constexpr size_t kFanInMax = 16;
// A leader answers a survey within about a second, if only to refuse it.
constexpr Duration kSurveyTimeMax = 2500ms;

// Collects one answer for each partition of a request.
class Collector {
 public:
  Collector(const Context& context, PullPanes request)
      : context_(context),
        request_(std::move(request)),
        wanted_(std::move(request_.after)),
        charge_(context) {}

  // Asks the leaders, for as long as `patience` lasts.
  Task<> ask_leaders(Duration patience) {
    std::vector<PartitionId> partitions;
    partitions.reserve(wanted_.size());
    for (const auto& [id, position] : wanted_) partitions.push_back(id);
    const auto attempt = [&](Address node, std::vector<PartitionId> some) {
      return ask(std::move(node), std::move(some), {});
    };
    co_await partition::scatter(context_.router, request_.table, std::move(partitions), patience, attempt);
  }

  // In a large cluster, has about the square root of the leaders gather the rest. `seed` spreads that work.
  Task<> ask_gatherers(uint64_t seed, Duration patience) {
    const partition::TablePtr table = context_.router.table(request_.table);
    std::map<Address, std::vector<PartitionId>> by_leader;
    for (const auto& [id, position] : wanted_) by_leader[context_.router.leader(*table, id)].push_back(id);
    if (by_leader.size() <= kFanInMax) co_return;

    const auto count = static_cast<size_t>(std::sqrt(by_leader.size()));
    std::vector<std::vector<Address>> leaders(count);
    std::vector<std::vector<PartitionId>> partitions(count);
    size_t place = 0;
    for (const auto& [leader, led] : by_leader) {
      const size_t branch = place++ * count / by_leader.size();
      leaders[branch].push_back(leader);
      partitions[branch].insert(partitions[branch].end(), led.begin(), led.end());
    }
    std::vector<Task<>> calls;
    for (size_t branch = 0; branch < count; ++branch) {
      const std::vector<Address>& nodes = leaders[branch];
      size_t choice = seed % nodes.size();
      if (context_.rpc.suspects(nodes[choice])) choice = (choice + 1) % nodes.size();
      calls.push_back(ask_gatherer(nodes[choice], std::move(partitions[branch]), patience));
    }
    co_await when_all(context_.runtime, std::move(calls));
  }

  PullPanes::Reply finish() {
    for (const auto& [id, position] : wanted_) reply_.redirects.push_back({id, {}});
    return std::move(reply_);
  }

 private:
  Task<> ask_gatherer(Address node, std::vector<PartitionId> partitions, Duration patience) {
    const Result<partition::Redirects> left = co_await ask(std::move(node), std::move(partitions), patience);
    if (!left && !left.error().is(sqlstate::kUnavailable)) throw Error(left.error());
  }

  // With `patience`, the node is to gather.
  Task<Result<partition::Redirects>> ask(Address node, std::vector<PartitionId> partitions,
                                         std::optional<Duration> patience) {
    PullPanes message = request_;
    message.after.clear();
    for (const PartitionId id : partitions) message.after[id] = wanted_.at(id);
    Result<PullPanes::Reply> reply =
        co_await (patience ? context_.rpc.call(node, GatherPanes{message, *patience}, kScanTimeMax)
                           : context_.rpc.call(node, message, kScanTimeMax));
    if (!reply) co_return std::unexpected(reply.error());
    for (const PullPanes::Source& source : reply->sources) wanted_.erase(source.partition);
    std::ranges::move(reply->sources, std::back_inserter(reply_.sources));
    std::ranges::move(reply->panes, std::back_inserter(reply_.panes));
    reply_.records_read += reply->records_read;
    charge_.set(reply_.bytes());
    if (charge_.is_excessive()) co_return std::unexpected(too_much());
    co_return std::move(reply->redirects);
  }

  const Context& context_;
  PullPanes request_;
  std::map<PartitionId, uint64_t> wanted_;
  PullPanes::Reply reply_;
  Charge charge_;
};

void count_arrival(Metrics& metrics, const PullPanes::Reply& reply) {
  int64_t cells = 0;
  for (const PackedPane& pane : reply.panes) cells += pane.cell_count;
  metrics["window_cells_merged_total"] += cells;
  metrics["window_bytes_merged_total"] += reply.bytes();
}

}  // namespace

std::vector<PartitionId> partitions_except(const partition::TableDef& table,
                                           std::span<const PartitionId> left_out) {
  std::vector<PartitionId> partitions = table.partition_ids();
  std::erase_if(partitions, [&](PartitionId id) { return std::ranges::binary_search(left_out, id); });
  return partitions;
}

Task<PullPanes::Reply> pull_from_leaders(const Context& context, PullPanes request, Duration patience) {
  Collector collector(context, std::move(request));
  co_await collector.ask_leaders(patience);
  co_return collector.finish();
}

Task<Pulled> pull(const Context& context, Pull request) {
  const partition::TablePtr table = context.router.table(request.set->def.table);
  Pulled pulled{.positions = std::move(request.after), .missing = request.left_out};
  pulled.positions.resize(table->partitions.size());
  PullPanes message{table->id, request.set->encoded, request.range, request.live, request.level,
                    {},        request.priority,     request.groups};
  for (const PartitionId id : partitions_except(*table, request.left_out))
    message.after[id] = pulled.positions[id];

  Collector collector(context, std::move(message));
  co_await collector.ask_gatherers(request.set->id, request.patience / 4);
  co_await collector.ask_leaders(request.patience);
  PullPanes::Reply reply = collector.finish();
  count_arrival(context.runtime.metrics(), reply);

  pulled.panes = std::move(reply.panes);
  pulled.records_read = reply.records_read;
  for (const PullPanes::Source& source : reply.sources) {
    // A deposed leader may be behind, and then had nothing to add.
    pulled.positions[source.partition] = std::max(pulled.positions[source.partition], source.position);
    pulled.cutoff = std::max(pulled.cutoff, source.cutoff);
    pulled.is_consistent &= source.is_consistent;
  }
  for (const partition::Redirect& redirect : reply.redirects) pulled.missing.push_back(redirect.partition);
  std::ranges::sort(pulled.missing);
  co_return pulled;
}

Task<Survey> survey(const Context& context, partition::TableId table, std::vector<PartitionId> partitions,
                    TimeRange range, partition::ReadLevel level, Duration patience) {
  Survey found;
  const auto attempt = [&](Address node,
                           std::vector<PartitionId> some) -> Task<Result<partition::Redirects>> {
    const SurveyRecords message{table, std::move(some), range, level};
    Result<SurveyRecords::Reply> reply = co_await context.rpc.call(std::move(node), message, kSurveyTimeMax);
    if (!reply) co_return std::unexpected(reply.error());
    widen(found.extent, reply->extent);
    co_return std::move(reply->redirects);
  };
  found.missing =
      co_await partition::scatter(context.router, table, std::move(partitions), patience, attempt);
  co_return found;
}

}  // namespace millrace::window
