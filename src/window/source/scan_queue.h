// The one way to scan for pane sets on a node. It joins scans of the same records, and orders the rest.
#pragma once

#include <list>

#include "window/definition/turns.h"
#include "window/source/pass.h"

namespace millrace::window {

class ScanQueue {
 public:
  enum class Urgency : uint8_t {
    kFinals,  // Or a reader of the mergers' panes.
    // Of time that is still open. A table's run one at a time, in the order in which they came: on half of
    // the background workers while there is time to spare, and otherwise as finals do, but giving way to
    // those.
    kBases,
    kRevisions,
    // A few run at a time, on the background workers. The system gives those a quarter of a busy processor.
    kHistory,
  };

  struct Order {
    partition::TableId table;
    Urgency urgency;
    bool is_apart = false;  // As in PullTerms.
    std::vector<partition::Snapshot> views;
    std::vector<std::shared_ptr<Pass>> passes;
  };

  explicit ScanQueue(const Context& context);

  // Throws kBusy if too much history waits. A scan ends early once all who wait for it have given up.
  Task<> read(Order order);

 private:
  // Orders that run as one.
  struct Batch {
    Order order;
    std::shared_ptr<partition::ClockFollower> clock;
    Instant since;
    Signal ended;
    std::optional<Result<>> outcome;
    TaskScope task;
  };

  std::shared_ptr<Batch> join(const Order& order);
  Task<> run(Batch& batch);
  bool has_time_to_spare(const Batch& batch);

  const Context& context_;
  Growth growth_;
  Turns history_;
  Turns history_apart_;
  std::map<partition::TableId, Turns> bases_;
  Instant hurries_until_;                 // Bases have lately been too slow at leisure.
  std::list<std::weak_ptr<Batch>> open_;  // Those that others may still join.
  size_t finals_running_ = 0;
  size_t running_apart_ = 0;
};

}  // namespace millrace::window
