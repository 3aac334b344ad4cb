// Keeps the parts of one input in order wherever they share a key, so that its first values are the ones
// saved.
//
// Parts travel side by side, and each is retried by itself, so a later one can reach a leader first. Here a
// part is not sent while an earlier one that has one of its keys lacks an outcome.
#pragma once

#include <list>

#include "base/async.h"
#include "partition/table/table.h"

namespace millrace::feed {

// On the event loop. Parts that are not under way together cost nothing, and neither do those whose keys lie
// in separate ranges, as in sorted input.
class KeyOrder {
 public:
  // Sends a part, which has been kept waiting for this long, and gives its rows' outcomes.
  using Send = std::function<Task<std::vector<partition::Outcome>>(Duration waited)>;

  KeyOrder(Runtime& runtime, const partition::TableDef& table)
      : runtime_(runtime), key_(table.key), ended_(runtime) {}

  // Calls `send` when it is the turn of `rows`, which have all of the table's columns. Parts count in the
  // order in which these tasks start. If one that it waits for has unacknowledged rows, throws or is
  // cancelled, it is not sent, and all its rows are unacknowledged.
  Task<std::vector<partition::Outcome>> write(Batch rows, Send send);

 private:
  struct Part {
    uint16_t number = 0;
    Batch keys;
    std::vector<std::pair<int64_t, int64_t>> ranges;  // Of each column of `keys`, once needed.
    bool is_listed = false;                           // In slots_.
    bool has_failed = false;
  };
  using Numbers = std::vector<uint16_t>;

  static bool may_overlap(Part& a, Part& b);
  // The earlier parts that share a key with it.
  Numbers find_earlier(Part& part);
  Numbers list(Part& part);
  void rebuild(size_t rows);
  const Part* find(uint16_t number) const;

  Runtime& runtime_;
  std::vector<uint32_t> key_;
  std::list<Part> parts_;  // Those under way, and those that have failed.
  uint16_t last_number_ = 0;
  // A hash table with linear probing. A slot has most of a key's hash, and then the number of the last part
  // with that key. Those of ended parts stay until it is rebuilt.
  std::vector<uint64_t> slots_;
  size_t slots_used_ = 0;
  Signal ended_;
};

}  // namespace millrace::feed
