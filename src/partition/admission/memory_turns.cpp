#include "partition/admission/memory_turns.h"

#include <set>

#include "base/handle.h"

namespace millrace::partition {

Task<MemoryTurns::Turn> MemoryTurns::take(TableId table, size_t bytes) {
  const Future<> has_turn(runtime_);
  const auto taker = takers_.insert(takers_.end(), {table, bytes, has_turn});
  Turn turn = on_release([this, taker] {
    takers_.erase(taker);
    give_turns();
  });
  give_turns();
  co_await has_turn;
  co_return turn;
}

void MemoryTurns::give_turns() {
  const MemoryBudget& memory = runtime_.memory();
  // The budget is charged for all that a process uses beyond another 15%, so this is three quarters.
  const bool is_short = memory.used_bytes() >= memory.limit_bytes() / 100 * 60;
  size_t bytes = 0;
  for (const Taker& taker : takers_)
    bytes += taker.has_turn.ready() && (is_short || !taker.is_slow) ? taker.bytes : 0;
  std::set<TableId> served;
  for (Taker& taker : takers_) {
    if (taker.is_slow) continue;
    const bool is_first = served.insert(taker.table).second;
    if (taker.has_turn.ready() || (!is_first && bytes >= bytes_max_)) continue;
    bytes += taker.bytes;
    taker.has_turn.set();
    taker.lapse = runtime_.after(1s, [this, &taker] {
      taker.is_slow = true;
      give_turns();
    });
  }
}

}  // namespace millrace::partition
