// Lets the backlog pulls of a table's shards go on together, so that they share snapshots and one scan.
//
// Sets that live on different shards would otherwise each have the same history read for them. Pulls that
// come while others are being answered wait for those, and then go as one. Each priority has a gate of
// its own, so that no final waits for history.
#pragma once

#include "window/source/protocol.h"

namespace millrace::window {

// Whether a merger's pull reads more than the sets need that have kept up.
inline bool is_for_backlog(const PullTerms& terms) {
  return terms.priority == Priority::kScan || terms.is_overdue;
}

class BacklogGate {
 public:
  explicit BacklogGate(Runtime& runtime) : runtime_(runtime) {}

  // Call it before the snapshots are taken, and hold the result until the pull is answered. It raises the
  // request's level to the others'. Any other pull passes at once.
  Task<std::shared_ptr<void>> pass(PullPanes& request);

 private:
  // The pulls that go together.
  struct Party {
    Signal let_in;
    Instant latest;
    Timer timer;
    Timestamp sealed_through = kBeginningOfTime;
    Timestamp read_through = kBeginningOfTime;
  };

  using Key = std::pair<partition::TableId, Priority>;

  struct Table {
    std::shared_ptr<Party> waiting;
    size_t running = 0;
  };

  void let_in_after(Key id, Duration wait);

  Runtime& runtime_;
  std::map<Key, Table> tables_;
};

}  // namespace millrace::window
