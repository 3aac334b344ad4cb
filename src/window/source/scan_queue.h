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
    kBases,   // Of time that is still open. Their steps give way to those of finals.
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
    Signal ended;
    std::optional<Result<>> outcome;
    TaskScope task;
  };

  std::shared_ptr<Batch> join(const Order& order);
  Task<> run(Batch& batch);

  const Context& context_;
  Growth growth_;
  Turns history_;
  Turns history_apart_;
  std::list<std::weak_ptr<Batch>> open_;  // Those that others may still join.
  size_t finals_running_ = 0;
  size_t running_apart_ = 0;
};

}  // namespace millrace::window
