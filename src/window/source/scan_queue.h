// The one way to scan for pane sets on a node. It joins scans of the same records, and orders the rest.
#pragma once

#include <list>

#include "window/definition/turns.h"
#include "window/source/paired_scans.h"

namespace millrace::window {

class ScanQueue {
 public:
  enum class Urgency : uint8_t {
    kFinals,  // Or a reader of the mergers' panes.
    // Of time that is still open. A table's run one at a time, the earliest first: on half of
    // the background workers while there is time to spare, and otherwise as finals do, but giving way to
    // those.
    kBases,
    // Tails, and deltas that no final waits for. A table's run one at a time too, so that the shards
    // which ask meanwhile share the next.
    kRevisions,
    // What some sets' finals wait for, beyond the usual: see PullTerms::is_overdue. A few of each kind run at
    // a time, so that a long one holds up no short one. They give way to other sets' finals.
    kOverdue,
    kLongOverdue,
    // A few run at a time, on the background workers. The system gives those a quarter of a busy processor.
    kHistory,
  };

  struct Order {
    partition::TableId table;
    Urgency urgency;
    bool is_apart = false;  // As in PullTerms.
    std::vector<partition::Snapshot> views;
    std::vector<std::shared_ptr<Pass>> passes;
    bool is_for_mergers = false;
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
  bool are_slices_waiting() const;

  const Context& context_;
  Growth growth_;
  LastRecordKeeper last_records_{context_};
  Turns overdue_;
  Turns long_overdue_;
  Turns history_;
  Turns history_apart_;
  std::map<std::pair<partition::TableId, bool>, Turns> bases_;  // Large sets have their own.
  std::map<partition::TableId, Turns> revisions_;
  Instant hurries_until_;                 // Bases have lately been too slow at leisure.
  std::list<std::weak_ptr<Batch>> open_;  // Those that others may still join.
  size_t finals_running_ = 0;
  size_t running_apart_ = 0;
};

}  // namespace millrace::window
