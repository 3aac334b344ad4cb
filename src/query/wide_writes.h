// Turns at writing to tables with many columns.
#pragma once

#include "partition/admission/memory_turns.h"

namespace millrace::query {

// A crowded node gives each write smaller batches. But a batch takes some memory for each column, however few
// its rows, so only so many wide ones are under way at once.
class WideWrites {
 public:
  using Turn = partition::MemoryTurns::Turn;

  explicit WideWrites(Runtime& runtime) : turns_(runtime, runtime.memory().limit_bytes() / 10) {}

  static bool is_wide(const partition::TableDef& table) { return table.schema.size() > 32; }

  // `waiting` lives for as long as the wait.
  Task<Turn> take_turn(partition::TablePtr table, std::shared_ptr<void> waiting) {
    constexpr size_t kBytesPerColumn = 4 << 10;
    Turn turn = co_await turns_.take(table->id, table->schema.size() * kBytesPerColumn);
    waiting.reset();
    co_return turn;
  }

 private:
  partition::MemoryTurns turns_;
};

}  // namespace millrace::query
