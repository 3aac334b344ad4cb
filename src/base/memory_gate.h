// The first half of the backstop behind the pools of memory: near its limit, a node lets bulk work in one at
// a time. It goes by what the allocator has in use, so it also sees what no pool counts. See also
// refusable.h.
#pragma once

#include "base/runtime.h"
#include "base/task.h"

namespace millrace {

// The gauge that the program keeps for this. In a simulation it stays at zero.
inline constexpr std::string_view kMemoryInUse = "memory_in_use_bytes";

// What lies above these is left to live feeds, replication and finals.
struct MemoryMarks {
  explicit MemoryMarks(size_t limit_bytes)
      : near_bytes(limit_bytes - std::min(limit_bytes / 8, size_t{256} << 20)),
        full_bytes(limit_bytes - std::min(limit_bytes / 12, size_t{128} << 20)),
        brink_bytes(limit_bytes - std::min(limit_bytes / 16, size_t{96} << 20)) {}

  size_t near_bytes;   // From here on, bulk work takes turns.
  size_t full_bytes;   // From here on, the largest request fails.
  size_t brink_bytes;  // From here on, so does any query that grows.
};

// Each kind has a turn of its own, so none waits for another.
enum class BulkWork : uint8_t { kLoad, kQuery, kPages };

bool is_near_memory_limit(Runtime& runtime);

// Waits for the kind's turn, which lasts as long as the result, or until the node is no longer near its
// limit. Another may begin after a second, so that an idle client holds up nobody for long. But not while the
// node is full: a load or query that has waited for 30 s then throws kOutOfMemory. Pages are of finals, and
// always get their turn. Destroy the result on the loop.
Task<std::shared_ptr<void>> wait_for_memory(Runtime& runtime, BulkWork kind);

}  // namespace millrace
