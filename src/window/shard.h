// One of the parts into which a table's views divide their groups, by hash.
#pragma once

#include <compare>
#include <cstdint>

namespace millrace::window {

struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;  // A power of two.

  auto operator<=>(const Shard&) const = default;
};

// These choose among a branch's agents. The first is left to the table clock.
inline constexpr uint64_t kJoinerSeed = 1;
constexpr uint64_t gatherer_seed(Shard shard) { return 2 + shard.index; }

}  // namespace millrace::window
