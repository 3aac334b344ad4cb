// Turns at work on a table that takes much memory, however small its request is.
#pragma once

#include <list>

#include "base/async.h"
#include "partition/table/table.h"

namespace millrace::partition {

// Turns are given in order while there is room. Each table can always have one, and so never waits for
// another. A turn is slow after a second. Its table can then have another, and it takes up room only while
// the node is short of memory, so that slow queries, idle clients and lost majorities hold up nobody for
// long. Use it only on the loop. It must outlive its turns.
class MemoryTurns {
 public:
  using Turn = std::shared_ptr<void>;

  MemoryTurns(Runtime& runtime, size_t bytes_max) : runtime_(runtime), bytes_max_(bytes_max) {}

  Task<Turn> take(TableId table, size_t bytes);

 private:
  struct Taker {
    TableId table;
    size_t bytes;
    Future<> has_turn;
    Timer lapse;
    bool is_slow = false;
  };

  void give_turns();

  Runtime& runtime_;
  size_t bytes_max_;
  std::list<Taker> takers_;
};

}  // namespace millrace::partition
