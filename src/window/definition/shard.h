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

}  // namespace millrace::window
