#include "window/source/scan_queue.h"

#include "base/handle.h"
#include "window/scan/scan.h"
#include "window/source/deltas.h"

namespace millrace::window {
namespace {

using Order = ScanQueue::Order;
using Urgency = ScanQueue::Urgency;
using partition::Snapshot;

constexpr size_t kHistoryScansMax = 2;
constexpr size_t kHistoryScansApartMax = 8;
constexpr size_t kHistoryWaitingMax = 256;
// Mergers start their rounds together, so this brings the pulls for different sets into one scan.
constexpr Duration kGatherFor = 2ms;
// A longer scan may need only summaries, until a set joins it that needs the records.
constexpr Duration kSharedSpanMax = 1h;
constexpr size_t kSharedPassesMax = 1024;
// Others should not wait for a set whose scans give more.
constexpr size_t kLargeCells = 500'000;

TimeRange time_of(const Order& order) {
  TimeRange time = order.passes.at(0)->range;
  for (const auto& pass : order.passes) time = hull(time, pass->range);
  return time;
}

// Whether `later` are the same partitions, each as far in the same log or further.
bool follow(std::span<const Snapshot> later, std::span<const Snapshot> earlier) {
  return std::ranges::equal(later, earlier, [](const Snapshot& one, const Snapshot& other) {
    return one.partition == other.partition && one.position >= other.position &&
           one.last_loss == other.last_loss && one.header.last_loss == other.header.last_loss;
  });
}

bool can_read(const Order& order, std::span<const Snapshot> views) {
  return follow(views, order.views) && (order.takes_later_views || follow(order.views, views)) &&
         has_dimensions(order.joined, views);
}

Priority priority_of(Urgency urgency) {
  return urgency == Urgency::kHistory     ? Priority::kScan
         : urgency == Urgency::kRevisions ? Priority::kRevision
                                          : Priority::kPane;
}

std::shared_ptr<void> count_in(size_t& count) {
  ++count;
  return on_release([&count] { --count; });
}

}  // namespace

ScanQueue::ScanQueue(const Context& context)
    : context_(context),
      growth_(context),
      history_(context.runtime, kHistoryScansMax),
      history_apart_(context.runtime, kHistoryScansApartMax) {}

bool ScanQueue::is_shareable(const Order& order) const {
  if (order.is_apart) return false;
  const auto is_large = [](const auto& pass) {
    return pass->compiled_set->recent_cells > kLargeCells || pass->compiled_set->only.count > 1;
  };
  if (std::ranges::any_of(order.passes, is_large)) return false;
  if (order.urgency != Urgency::kHistory) return true;
  const TimeRange time = time_of(order);
  if (time.begin == kBeginningOfTime || time.end > time.begin + kSharedSpanMax) return false;
  // By itself, a set that wants few keys reads only their blocks.
  const partition::TablePtr table = context_.router.table(order.table);
  return order.passes.size() > 1 ||
         std::ranges::none_of(bounds_for(*order.passes[0]->compiled_set), [&](const lsm::Bound& bound) {
           return std::ranges::count(table->key, bound.column) > 0;
         });
}

// Null if it fits no batch.
std::shared_ptr<ScanQueue::Batch> ScanQueue::join(Order& order) {
  const TimeRange time = time_of(order);
  for (const std::weak_ptr<Batch>& open : open_) {
    std::shared_ptr<Batch> batch = open.lock();
    Order& all = batch->order;
    if (all.table != order.table || all.urgency != order.urgency || !batch->time.overlaps(time) ||
        all.passes.size() + order.passes.size() > kSharedPassesMax)
      continue;
    // Those who came first must not wait much longer for it.
    if (order.urgency == Urgency::kHistory && time.end - time.begin > 2 * (batch->time.end - batch->time.begin))
      continue;
    if (!can_read(order, all.views)) {
      if (!can_read(all, order.views)) continue;
      all.views = std::move(order.views);
    }
    all.joined.merge(order.joined);
    all.takes_later_views &= order.takes_later_views;
    all.passes.insert(all.passes.end(), order.passes.begin(), order.passes.end());
    return batch;
  }
  return nullptr;
}

Task<std::vector<Snapshot>> ScanQueue::read(Order order) {
  if (order.passes.empty()) co_return std::move(order.views);
  const std::vector<std::shared_ptr<Pass>> own = order.passes;
  std::erase_if(open_, std::mem_fn(&std::weak_ptr<Batch>::expired));
  const bool shares = is_shareable(order);
  std::shared_ptr<Batch> batch = shares ? join(order) : nullptr;
  if (!batch) {
    if (order.urgency == Urgency::kHistory && order.takes_later_views &&
        (order.is_apart ? history_apart_ : history_).waiting() >= kHistoryWaitingMax)
      throw Error(sqlstate::kBusy, "too many scans are waiting");
    const TimeRange time = time_of(order);
    batch = std::make_shared<Batch>(std::move(order), time, Signal(context_.runtime));
    if (shares) open_.push_back(batch);
    batch->task.spawn(run(*batch));
  }
  const auto leave = on_release([&] {
    for (const auto& pass : own) pass->is_too_much |= !batch->outcome;
  });
  while (!batch->outcome) co_await batch->ended.wait();
  or_throw(*batch->outcome);
  co_return batch->order.views;
}

Task<> ScanQueue::run(Batch& batch) {
  const Order& order = batch.order;
  const auto is_this = [&](const std::weak_ptr<Batch>& open) { return open.lock().get() == &batch; };
  Turns::Turn turn;
  if (order.urgency == Urgency::kHistory) {
    turn = co_await (order.is_apart ? history_apart_ : history_).take();
  } else if (std::ranges::any_of(open_, is_this)) {
    co_await sleep(context_.runtime, kGatherFor);
  }
  std::erase_if(open_, is_this);

  // Slow sets share the workers.
  const std::shared_ptr<void> counted = order.is_apart                     ? count_in(running_apart_)
                                        : order.urgency == Urgency::kFinals ? count_in(finals_running_)
                                                                            : nullptr;
  const size_t workers = context_.runtime.worker_count() / (order.is_apart ? running_apart_ : 1);
  Pace pace{priority_of(order.urgency), std::max<size_t>(workers, 1), order.is_apart, growth_};
  if (order.urgency == Urgency::kBases) pace.gives_way = [this] { return finals_running_ > 0; };
  std::vector<Pass*> passes;
  for (const auto& pass : order.passes) {
    if (!pass->is_too_much) passes.push_back(pass.get());
  }
  try {
    co_await run_passes(context_, order.table, std::move(passes), order.views, std::move(pace));
    batch.outcome.emplace();
  } catch (const Error& error) {
    batch.outcome = std::unexpected(for_caller(error));
  }
  batch.ended.notify();
}

}  // namespace millrace::window
