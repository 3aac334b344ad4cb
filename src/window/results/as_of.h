// Tells whether the shards' pieces of a window may be put together.
//
// A *move* is a change that replaces or deletes a record, or joins it to another row. It may take the record
// from a group of one shard to a group of another. Pieces of which only one has it would then count the
// record twice, or not at all. Pieces must also join the same rows, even if no record can change its shard.
#pragma once

#include "base/codec.h"

namespace millrace::window {

// The moves that some panes have. If no record can change its shard, its digests are only of the dimensions'
// changes, and if the panes join none either, all its numbers are zeros.
struct AsOf {
  bool agrees_with(const AsOf& other) const {
    return !is_torn && !other.is_torn && open_series == other.open_series &&
           is_by_value == other.is_by_value &&
           (counts == other.counts || (last_move <= other.restated && other.last_move <= restated));
  }
  bool operator==(const AsOf&) const = default;

  uint64_t counts = 0;     // A digest of each partition's count of changes.
  uint32_t restated = 0;   // They have every change through this restatement,
  uint32_t last_move = 0;  // and no move of any after this one.
  uint64_t open_series =
      0;  // A digest of the open panes' corrections, or by value of their cuts. See OpenStatus.
  bool is_torn = false;  // They may have half of a move, or several states of a dimension.
  Since<9> since_9;
  bool is_by_value = false;  // The piece has a share of each group's distinct values. See value_shares.h.
};

}  // namespace millrace::window
