#include "window/read/readers.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "base/finalized.h"
#include "partition/host/shard_group.h"

namespace millrace::window {
namespace {

// So many may always have memory, as much as any other user of it.
constexpr size_t kHoldersMin = 2;
// Those who have the memory may be waiting for a slow subscriber.
constexpr Duration kRoomPatience = 10s;
constexpr Duration kReportEvery = 1s;
constexpr Duration kReportCountsFor = 3 * kReportEvery;

template <class Request>
auto ask_first_merger(partition::Router& router, Request request) {
  return partition::ask_role(router, request.table, partition::shard_group(0), kReportEvery, kReportCountsFor,
                             [request] { return request; });
}

// The node's partitions and its views may hear of a drop at different moments.
Timestamp seal_of(const Context& context, partition::TableId table) {
  try {
    return context.partitions.clock(table)->reading().marks.seal();
  } catch (const Error&) {
    return kBeginningOfTime;
  }
}

}  // namespace

Readers::Seat::Seat(const Context& context, const SharedView& view)
    : readers_(of(context)), use_(readers_.use_of(view)), charge_(context) {}

Readers::Seat::~Seat() {
  use_->memory_bytes -= bytes_;
  change([this] { is_in_crowd_ = false; });
}

void Readers::Seat::change(const std::function<void()>& apply) {
  const size_t before = counted();
  const size_t was_in_crowd = is_in_crowd_ ? 1 : 0;
  apply();
  readers_.crowd_size_ += (is_in_crowd_ ? 1 : 0) - was_in_crowd;
  readers_.crowd_bytes_ += counted() - before;
  readers_.crowd_holders_ += std::min<size_t>(counted(), 1) - std::min<size_t>(before, 1);
  if (counted() < before) readers_.freed_.notify();
}

void Readers::Seat::join_crowd() {
  change([this] { is_in_crowd_ = true; });
}

void Readers::Seat::set(size_t bytes) {
  use_->memory_bytes += bytes - bytes_;
  change([&] { bytes_ = bytes; });
  charge_.set(bytes);
}

bool Readers::Seat::is_crowding() const {
  return is_in_crowd_ && readers_.crowd_bytes_ > readers_.budget_bytes() &&
         readers_.crowd_holders_ > kHoldersMin && bytes_ > std::max(granted_, readers_.share_bytes());
}

Task<> Readers::Seat::await_room(size_t wanted) {
  change([this] { granted_ = 0; });
  const Turns::Turn turn = co_await readers_.awaiting_room_.take();
  const Instant deadline = readers_.context_.runtime.now() + kRoomPatience;
  while (readers_.crowd_bytes_ + wanted > readers_.budget_bytes() && readers_.crowd_holders_ >= kHoldersMin &&
         co_await readers_.freed_.wait_until(deadline))
    continue;
  change([&] { granted_ = wanted; });
}

Readers::Readers(const Context& context)
    : context_(context), awaiting_room_(context.runtime, 1), freed_(context.runtime) {
  const auto handler = [this]<class Request>(Caller caller,
                                             Request request) -> Task<typename Request::Reply> {
    co_return answer(caller.address, std::move(request));
  };
  handlers_ = {context.rpc.serve<NoteReadingCosts>(handler), context.rpc.serve<ListReadingCosts>(handler)};
}

Readers& Readers::of(const Context& context) {
  if (!context.readers) context.readers = std::make_shared<Readers>(context);
  return *context.readers;
}

std::shared_ptr<Readers::Use> Readers::use_of(const SharedView& view) {
  std::shared_ptr<Use>& use = uses_[view->id()];
  if (!use) use = std::make_shared<Use>(view);
  if (reporting_.size() == 0)
    reporting_.spawn(keep_running(context_.runtime, [this] { return keep_reporting(); }));
  return use;
}

Task<> Readers::keep_reporting() {
  while (!uses_.empty()) {
    co_await sleep(context_.runtime, kReportEvery);
    std::map<partition::TableId, ReadingCosts> by_table;
    for (const auto& [id, use] : uses_) {
      ReadingCost cost{use->cost->take_unreported(), use->memory_bytes};
      const partition::TableId table = use->view->table();
      if (!context_.views.exists(id)) continue;
      if (use->awaiting_finals > 0 && use->final_through > kBeginningOfTime) {
        const Timestamp seal = seal_of(context_, table);
        const Timestamp next_end = use->view->windows.first_ending_after(use->final_through).end;
        if (seal >= next_end)
          std::tie(cost.final_through, cost.finals_behind) = std::pair(use->final_through, seal - next_end);
      }
      cost.finals_behind = std::max(cost.finals_behind, use->sending_behind);
      if (cost.processor_time > 0us || cost.memory_bytes > 0 || cost.final_through < kEndOfTime ||
          cost.finals_behind > 0us)
        by_table[table][id] = cost;
    }
    std::erase_if(uses_, [](const auto& use) { return use.second.use_count() == 1; });
    if (!has_layout_8()) continue;
    for (auto& [table, costs] : by_table) {
      try {
        co_await ask_first_merger(context_.router, NoteReadingCosts{table, std::move(costs)});
      } catch (const Error& error) {
        spdlog::debug("the costs of reading views cannot be reported: {}", error.message());
      }
    }
  }
}

Duration Readers::finals_behind() const {
  Duration most{};
  for (const std::shared_ptr<Use>& use : std::views::values(uses_))
    most = std::max(most, use->sending_behind);
  return most;
}

Task<std::optional<ReadingCosts>> Readers::list_costs(partition::Router& router, partition::TableId table) {
  if (!has_layout_8()) co_return std::nullopt;
  try {
    co_return co_await ask_first_merger(router, ListReadingCosts{table});
  } catch (const Error& error) {
    spdlog::debug("the costs of reading views cannot be listed: {}", error.message());
  }
  co_return std::nullopt;
}

std::optional<Address> Readers::merger_elsewhere(partition::TableId table) const {
  const auto group = context_.partitions.shard_group(table, 0);
  if (group && group->leading_in()) return std::nullopt;
  return group ? group->leader() : Address();
}

NoteReadingCosts::Reply Readers::answer(const Address& node, NoteReadingCosts request) {
  std::erase_if(told_, [this](const auto& table) { return merger_elsewhere(table.first).has_value(); });
  if (const std::optional<Address> merger = merger_elsewhere(request.table)) return {.ask_instead = *merger};
  Told& told = told_[request.table];
  for (const auto& [view, cost] : request.costs) told.processor_times[view] += cost.processor_time;
  std::erase_if(told.processor_times,
                [this](const auto& view) { return !context_.views.exists(view.first); });
  told.latest[node] = {context_.runtime.now(), std::move(request.costs)};
  return {true};
}

ListReadingCosts::Reply Readers::answer(const Address& /*node*/, ListReadingCosts request) {
  if (const std::optional<Address> merger = merger_elsewhere(request.table)) return {.ask_instead = *merger};
  Told& told = told_[request.table];
  std::erase_if(told.latest, [this](const auto& node) {
    return context_.runtime.now() - node.second.first > kReportCountsFor;
  });
  ReadingCosts all;
  for (const auto& [view, time] : told.processor_times) all[view].processor_time = time;
  for (const auto& [heard_at, costs] : std::views::values(told.latest)) {
    for (const auto& [view, cost] : costs) {
      ReadingCost& sum = all[view];
      sum.memory_bytes += cost.memory_bytes;
      sum.final_through = std::min(sum.final_through, cost.final_through);
      sum.finals_behind = std::max(sum.finals_behind, cost.finals_behind);
    }
  }
  return {std::move(all)};
}

}  // namespace millrace::window
