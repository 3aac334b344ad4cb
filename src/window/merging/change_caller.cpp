#include "window/merging/change_caller.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "base/finalized.h"
#include "partition/host/hosted_table.h"

namespace millrace::window {
namespace {

// Every leader may be asking every merger, so they ask less often in a large cluster.
constexpr Duration kAskedEvery = 50ms;
constexpr Duration kAskedEveryPerNode = 3ms;
// About an election. A shard that has no merger for longer is done without.
constexpr Duration kSearchPatience = 2s;
// A set that has not taken a change by then is stuck, as when a partition or a dimension is out of reach.
constexpr Duration kSetPatience = 10s;
// A table that has less than this part of what may be untaken is left to its usual rounds.
constexpr size_t kUrgentPart = 16;

// Returns their bytes.
size_t find_untaken(const partition::HostedTable& table, std::vector<TakeChanges::Untaken>& untaken) {
  size_t bytes = 0;
  for (const auto& [id, replica] : table.replicas()) {
    const partition::ChangeLog& log = replica->store().change_log();
    if (log.untaken_bytes() == 0) continue;
    untaken.push_back({id, log.taken_through(), replica->store().header().change_count});
    bytes += log.untaken_bytes();
  }
  return bytes;
}

void note_taken(const partition::HostedTable& table, partition::PartitionId partition, uint64_t through) {
  if (const auto replica = table.replicas().find(partition); replica != table.replicas().end())
    replica->second->note_changes_taken(through);
}

}  // namespace

ChangeCaller::ChangeCaller(const Context& context)
    : context_(context), pool_(context.partitions.change_log_pool()), wanted_(context.runtime) {
  pool_.call_mergers = [this] { wanted_.notify(); };
  tasks_.spawn(keep_running(context_.runtime, [this] { return run(); }));
}

ChangeCaller::~ChangeCaller() { pool_.call_mergers = nullptr; }

Task<> ChangeCaller::run() {
  for (;; co_await sleep(context_.runtime, kAskedEvery)) {
    std::erase_if(calls_, [](const auto& entry) { return entry.second.size() == 0; });
    while (!pool_.wants_mergers()) co_await wanted_.wait();
    for (const auto& [name, table] : context_.catalog.state()->tables) {
      if (TaskScope& scope = calls_[table->id]; scope.size() == 0 && table->colocate_with == 0)
        scope.spawn(guarded(context_.runtime, call(table->id)));
    }
  }
}

Task<> ChangeCaller::call(partition::TableId table) {
  std::shared_ptr<partition::HostedTable> hosted;
  try {
    hosted = context_.partitions.find(table);
  } catch (const Error&) {
    co_return;  // It has no changes here yet.
  }
  std::deque<std::pair<Instant, std::vector<TakeChanges::Untaken>>> asked;
  for (bool is_first = true; pool_.wants_mergers(); is_first = false) {
    TakeChanges request{{table}};
    const size_t bytes = find_untaken(*hosted, request.untaken);
    if (bytes == 0) break;
    request.is_urgent = !is_first && bytes >= pool_.untaken_bytes_max() / kUrgentPart;
    if (request.is_urgent) ++context_.runtime.metrics()["window_calls_for_changes_total"];
    asked.emplace_back(context_.runtime.now(), request.untaken);

    const std::vector<uint64_t> taken = co_await ask_mergers(request);
    for (size_t i = 0; i < taken.size(); ++i) note_taken(*hosted, request.untaken[i].partition, taken[i]);
    for (; !asked.empty() && context_.runtime.now() - asked.front().first >= kSetPatience;
         asked.pop_front()) {
      for (const auto& [partition, after, through] : asked.front().second)
        note_taken(*hosted, partition, through);
    }
    const auto nodes = std::ssize(context_.catalog.state()->nodes);
    if (!is_first) co_await sleep(context_.runtime, std::max(kAskedEvery, nodes * kAskedEveryPerNode));
  }
}

// The least of their answers.
Task<std::vector<uint64_t>> ChangeCaller::ask_mergers(TakeChanges request) const {
  std::vector<uint64_t> least = request.all();
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, request.role.table);
  // Mergers of earlier releases do not know the question.
  const auto count = static_cast<uint32_t>(table && is_finalized() ? table->shards.size() : 0);
  co_await for_each_index(context_.runtime, count, std::max(count, 1U), [&](size_t index) -> Task<> {
    TakeChanges own = request;
    own.role.shard = {static_cast<uint32_t>(index), count};
    try {
      const std::optional<std::vector<uint64_t>> taken = co_await partition::ask_role(
          context_.router, table->id, partition::shard_group(own.role.shard->index), kSearchPatience,
          kSearchPatience, [&own] { return own; });
      for (size_t i = 0; taken && i < least.size(); ++i) least[i] = std::min(least[i], taken->at(i));
    } catch (const Error& error) {
      spdlog::debug("a merger could not be asked to take changes: {}", error.message());
    }
  });
  co_return least;
}

}  // namespace millrace::window
