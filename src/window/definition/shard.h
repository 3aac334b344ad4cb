// One of the parts into which a table's views divide their groups, by hash.
#pragma once

#include "base/codec.h"

namespace millrace::window {

struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;  // A power of two.
  Since<9> since_9;
  bool is_by_value = false;  // Only of a set's part. See Spread.

  auto operator<=>(const Shard&) const = default;
};

// The shards that hold a pane set, and so its views. Each has one *part* of its groups.
struct Spread {
  // `width` of a table's `count` shards, among them the one numbered `home`.
  static Spread around(uint32_t home, uint32_t width, uint32_t count) {
    return width >= count ? Spread() : Spread{home & (count - width), width};
  }

  bool has(uint32_t shard) const { return width == 0 || shard - first < width; }
  uint32_t width_among(uint32_t count) const { return width == 0 ? count : width; }
  // Of a shard that it has: the groups that this would hold if the table had only `width` shards.
  Shard part_of(Shard shard) const {
    return {.index = shard.index - first, .count = width_among(shard.count), .is_by_value = is_by_value};
  }

  auto operator<=>(const Spread&) const = default;

  uint32_t first = 0;  // A multiple of the width.
  uint32_t width = 0;  // A power of two, or zero for all the table's shards.
  // Each part has all the groups instead, but counts only its share of their distinct values. That suits a
  // few groups with very many.
  bool is_by_value = false;
};

}  // namespace millrace::window
