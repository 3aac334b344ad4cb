// The identity of a write whose sender must learn which rows it changed, such as an edit. Its partition's log
// remembers those, so it can be sent again after an election, and is answered as it was the first time.
#pragma once

#include <map>

#include "base/time.h"
#include "column/column.h"

namespace millrace::partition {

// A lane has one write under way at a time, so a partition need remember only the last of each.
struct WriteId {
  // A partition remembers it for twice as long.
  static constexpr Duration kRepeatableFor = 3min;

  uint64_t lane = 0;
  uint64_t sequence = 0;
};

struct RowIds {
  WriteId write;
  Rows numbers;  // Of each row among the write's rows for its partition. A repeat may have only some of them.
};

// A part of a partition's state.
struct AppliedWrites {
  // The rows of a lane's last write that have taken effect, as a bitmap of their numbers.
  struct Last {
    uint64_t sequence = 0;
    uint32_t full_words = 0;  // They come before `words`.
    std::vector<uint64_t> words;

    bool operator==(const Last&) const = default;
  };

  std::map<uint64_t, Last> of_lane;
  bool lacks_some = false;  // One that may yet be repeated was dropped for room.

  bool operator==(const AppliedWrites&) const = default;
};

}  // namespace millrace::partition
