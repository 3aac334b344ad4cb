#include "window/source/scan_queue.h"

#include "base/bugs.h"
#include "base/handle.h"
#include "window/source/protocol.h"

namespace millrace::window {
namespace {

using Order = ScanQueue::Order;
using Urgency = ScanQueue::Urgency;
using partition::Snapshot;

constexpr size_t kOverdueScansMax = 2;
constexpr size_t kHistoryScansMax = 2;
constexpr size_t kHistoryScansApartMax = 8;
constexpr size_t kHistoryWaitingMax = 256;
// Mergers start their rounds together, so this brings the pulls for different sets into one scan.
constexpr Duration kGatherFor = 2ms;
// They ask for a long one each after work of their own, and it would be dear to miss.
constexpr Duration kLongGatherFor = 150ms;
// A base is at leisure only while it is this far ahead of the seal, and for so long: the next comes after 5
// s.
constexpr Duration kSpareTimeMin = 10s;
constexpr Duration kLeisureMax = 3500ms;
constexpr Duration kHurryFor = 1min;
// With no more workers, history takes its processor from the slices however low its priority is. So while
// slices wait for each other, it pauses before each step, and gets about a twentieth of a processor.
constexpr size_t kFewWorkers = 3;
constexpr Duration kHistoryRest = 300ms;

bool are_same(std::span<const Snapshot> some, std::span<const Snapshot> others) {
  return std::ranges::equal(some, others, [](const Snapshot& one, const Snapshot& other) {
    return one.partition == other.partition && cut_of(one) == cut_of(other) &&
           one.last_loss == other.last_loss && one.dimensions == other.dimensions;
  });
}

// Readers' pulls have been joined before they come here.
bool is_shareable(const Order& order, const Tuning& tuning) {
  return !order.is_apart && (order.urgency != Urgency::kHistory || order.is_for_mergers) &&
         std::ranges::none_of(order.passes, [&](const auto& pass) {
           return tuning.is_large(pass->compiled_set->recent_cells) || pass->compiled_set->reach > 0us;
         });
}

Priority priority_of(Urgency urgency) {
  if (urgency == Urgency::kFinals || urgency == Urgency::kBases) return Priority::kPane;
  return urgency == Urgency::kHistory ? Priority::kScan : Priority::kRevision;
}

std::shared_ptr<void> count_in(size_t& count) {
  ++count;
  return on_release([&count] { --count; });
}

}  // namespace

ScanQueue::ScanQueue(const Context& context)
    : context_(context),
      growth_(context),
      overdue_(context.runtime, kOverdueScansMax),
      long_overdue_(context.runtime, kOverdueScansMax),
      history_(context.runtime, kHistoryScansMax),
      history_apart_(context.runtime, kHistoryScansApartMax) {}

// Null if it fits no batch.
std::shared_ptr<ScanQueue::Batch> ScanQueue::join(const Order& order) {
  for (const std::weak_ptr<Batch>& open : open_) {
    std::shared_ptr<Batch> batch = open.lock();
    Order& all = batch->order;
    if (all.table != order.table || all.urgency != order.urgency || !are_same(all.views, order.views))
      continue;
    // An earlier slice must not wait for a later one.
    if (order.urgency == Urgency::kBases && all.passes[0]->range != order.passes[0]->range) continue;
    all.passes.insert(all.passes.end(), order.passes.begin(), order.passes.end());
    return batch;
  }
  return nullptr;
}

Task<> ScanQueue::read(Order order) {
  if (order.passes.empty()) co_return;
  const std::vector<std::shared_ptr<Pass>> own = order.passes;
  std::erase_if(open_, std::mem_fn(&std::weak_ptr<Batch>::expired));
  const bool shares = is_shareable(order, context_.tuning);
  std::shared_ptr<Batch> batch = shares ? join(order) : nullptr;
  if (!batch) {
    if (order.urgency == Urgency::kHistory &&
        (order.is_apart ? history_apart_ : history_).waiting() >= kHistoryWaitingMax)
      throw Error(sqlstate::kBusy, "too many scans are waiting");
    const auto clock = context_.partitions.clock(order.table);
    batch =
        std::make_shared<Batch>(std::move(order), clock, context_.runtime.now(), Signal(context_.runtime));
    if (shares) open_.push_back(batch);
    batch->task.spawn(run(*batch));
  }
  const auto leave = on_release([&] {
    for (const auto& pass : own) pass->is_too_much |= !batch->outcome;
  });
  while (!batch->outcome) co_await batch->ended.wait();
  or_throw(*batch->outcome);
}

bool ScanQueue::has_time_to_spare(const Batch& batch) {
  const Instant now = context_.runtime.now();
  if (now >= hurries_until_ && now - batch.since > kLeisureMax) hurries_until_ = now + kHurryFor;
  const Timestamp seal = batch.clock->reading().marks.seal();
  return now >= hurries_until_ && batch.order.passes[0]->range.begin >= seal + kSpareTimeMin;
}

bool ScanQueue::are_slices_waiting() const {
  return std::ranges::any_of(std::views::values(bases_),
                             [](const Turns& turns) { return turns.waiting() > 0; });
}

Task<> ScanQueue::run(Batch& batch) {
  const Order& order = batch.order;
  const auto is_this = [&](const std::weak_ptr<Batch>& open) { return open.lock().get() == &batch; };
  const auto is_open = [&] { return std::ranges::any_of(open_, is_this); };
  if (is_open())
    co_await sleep(context_.runtime, order.urgency == Urgency::kLongOverdue ? kLongGatherFor : kGatherFor);
  const bool is_overdue = order.urgency == Urgency::kOverdue || order.urgency == Urgency::kLongOverdue;
  Turns::Turn turn;
  if (order.urgency == Urgency::kHistory) {
    turn = co_await (order.is_apart ? history_apart_ : history_).take();
  } else if (!order.is_apart && is_overdue) {
    turn = co_await (order.urgency == Urgency::kOverdue ? overdue_ : long_overdue_).take();
  } else if (!order.is_apart && order.urgency == Urgency::kBases) {
    Turns& turns = bases_.try_emplace({order.table, is_open()}, context_.runtime, 1).first->second;
    turn = co_await turns.take(micros(order.passes[0]->range.begin));
  } else if (order.urgency == Urgency::kRevisions && is_open()) {
    turn = co_await revisions_.try_emplace(order.table, context_.runtime, 1).first->second.take();
  }
  bool is_at_leisure = !order.is_apart && order.urgency == Urgency::kBases && has_time_to_spare(batch);
  std::erase_if(open_, is_this);

  // Slow sets share the workers.
  const std::shared_ptr<void> counted = order.is_apart                      ? count_in(running_apart_)
                                        : order.urgency == Urgency::kFinals ? count_in(finals_running_)
                                                                            : nullptr;
  const size_t sharers = order.is_apart ? running_apart_ : is_at_leisure ? 2 : 1;
  Pace pace{priority_of(order.urgency), std::max<size_t>(context_.runtime.worker_count() / sharers, 1),
            order.is_apart, growth_, last_records_};
  pace.is_long = order.urgency == Urgency::kHistory || order.urgency == Urgency::kLongOverdue;
  if (order.urgency == Urgency::kBases) {
    pace.step_priority = [&] {
      is_at_leisure = is_at_leisure && has_time_to_spare(batch);
      return is_at_leisure ? Priority::kScan : finals_running_ > 0 ? Priority::kRevision : Priority::kPane;
    };
  }
  if (order.urgency == Urgency::kHistory && context_.runtime.worker_count() <= kFewWorkers)
    pace.rest = [this] { return are_slices_waiting() ? kHistoryRest : 0us; };
  std::vector<Pass*> passes;
  for (const auto& pass : order.passes) {
    if (!pass->is_too_much) passes.push_back(pass.get());
  }
  try {
    co_await run_passes(context_, order.table, std::move(passes), order.views, std::move(pace));
    batch.outcome.emplace();
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    batch.outcome = std::unexpected(for_caller(error));
  }
  batch.ended.notify();
}

}  // namespace millrace::window
