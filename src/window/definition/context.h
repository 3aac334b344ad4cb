// What the parts of this layer share on one node.
#pragma once

#include <set>

#include "base/shared_calls.h"
#include "base/spill_space.h"
#include "partition/clock/client.h"
#include "partition/host/host.h"
#include "window/definition/compiled_views.h"
#include "window/definition/costs.h"
#include "window/definition/slow_work.h"
#include "window/definition/tuning.h"

namespace millrace::window {

// This layer's part of the node's memory budget.
struct ViewMemory {
  // Its own part, and some of what the rest of the node is not using.
  size_t room_bytes() const {
    const size_t others = node.used_bytes() - used_bytes;
    const size_t shared = node.limit_bytes() / 100 * 70;
    return std::clamp(shared - std::min(others, shared), limit_bytes, limit_bytes / 5 * 8);
  }
  // Whether what is kept only in case it is wanted should go.
  bool is_short() const { return used_bytes > room_bytes() / 4 * 3; }

  // For a step that needs so much more while it runs. A small one never has to do without.
  bool has_room_for(size_t bytes) const {
    return bytes <= room_bytes() / 8 || used_bytes + bytes <= room_bytes();
  }

  // For each pane set's history. It shrinks as panes fill half of the limit, so the largest go first. Work in
  // progress counts only once it fills the room: it may be recomputing windows whose history was dropped.
  size_t history_bytes_max() const {
    const size_t free_bytes = limit_bytes / 2 - std::min(pane_bytes, limit_bytes / 2);
    return used_bytes > room_bytes() ? 0 : std::min(limit_bytes / 16, free_bytes / 2);
  }

  const MemoryBudget& node;
  size_t limit_bytes = node.windows_bytes_max();
  size_t used_bytes = 0;
  size_t pane_bytes = 0;  // The part of that which mergers and their followers hold.
  std::multiset<size_t> charges;
};

// A damaged replica steps aside to be repaired, and another leader will answer.
inline Error for_caller(const Error& error) {
  const bool is_storage = error.is(sqlstate::kDamaged) || error.is(sqlstate::kIo);
  return is_storage ? Error(sqlstate::kUnavailable, "{}", error.message()) : error;
}

class Readers;
struct Survey;

struct Context {
  using ClockReads = SharedCalls<partition::TableId, partition::ClockReading>;
  using Surveys = SharedCalls<std::string, std::shared_ptr<const Survey>>;

  Context(catalog::Service& catalog, CompiledViews& views, partition::Host& partitions,
          partition::Router& router, Tuning tuning)
      : tuning(tuning),
        rpc(router.rpc()),
        runtime(router.runtime()),
        catalog(catalog),
        views(views),
        partitions(partitions),
        router(router),
        memory(std::make_shared<ViewMemory>(runtime.memory())),
        spill(std::make_shared<SpillSpace>(runtime.disk(), runtime.metrics())),
        slow_work(std::make_shared<SlowWork>(runtime)),
        clock_reads(std::make_unique<ClockReads>(
            runtime, [&router](partition::TableId table) { return partition::read_clock(router, table); })) {}

  const Tuning tuning;
  Rpc& rpc;
  Runtime& runtime;
  catalog::Service& catalog;
  CompiledViews& views;
  partition::Host& partitions;
  partition::Router& router;
  std::shared_ptr<ViewMemory> memory;
  std::shared_ptr<SpillSpace> spill;
  std::shared_ptr<SlowWork> slow_work;
  std::unique_ptr<ClockReads> clock_reads;
  std::unique_ptr<Costs> costs = std::make_unique<Costs>();
  mutable std::unique_ptr<Surveys> surveys;  // Made by the first shared_survey().
  mutable std::shared_ptr<Readers> readers;  // Likewise by Readers::of().
};

// Bytes counted against both the layer's budget and the node's. Use it only on the event loop.
class Charge {
 public:
  enum class For : uint8_t { kWork, kPanes };

  explicit Charge(const Context& context, For use = For::kWork)
      : use_(use),
        view_memory_(context.memory),
        entry_(view_memory_->charges.insert(0)),
        node_(context.runtime.memory()) {}
  Charge(const Charge&) = delete;
  ~Charge() {
    view_memory_->used_bytes -= *entry_;
    if (use_ == For::kPanes) view_memory_->pane_bytes -= *entry_;
    view_memory_->charges.erase(entry_);
  }

  void set(size_t bytes) {
    view_memory_->used_bytes += bytes - *entry_;
    if (use_ == For::kPanes) view_memory_->pane_bytes += bytes - *entry_;
    view_memory_->charges.erase(std::exchange(entry_, view_memory_->charges.insert(bytes)));
    node_.set(bytes);
  }

  // One user may have half the room. When that is spent the largest must give way, and if that one is slow
  // to notice, so must any that is large.
  bool is_excessive() const {
    const size_t limit = view_memory_->room_bytes();
    const size_t used = view_memory_->used_bytes;
    return *entry_ > limit / 2 || (used > limit && *entry_ == *view_memory_->charges.rbegin()) ||
           (used > limit + limit / 4 && *entry_ > limit / 16);
  }

 private:
  For use_;
  std::shared_ptr<ViewMemory> view_memory_;
  std::multiset<size_t>::iterator entry_;
  MemoryCharge node_;
};

}  // namespace millrace::window
