// A query's rows, as the server sent them or as the checker works them out.
#pragma once

#include <simdjson.h>

#include <span>

#include "grid/workload/query.h"

namespace millrace::grid {

// A row's keys in one number.
using GroupKey = uint64_t;

// Adds the next key. Each but the first fits in 23 bits.
constexpr GroupKey extend_key(GroupKey key, int64_t value) {
  return key << 23 | (value == kNull ? 0 : static_cast<uint64_t>(value) + 1);
}

struct Answer {
  std::vector<GroupKey> keys;
  std::vector<double> values;  // Each row's aggregates, with NaN for NULL.

  // `cells` are a row's keys and then its aggregates. Throws if they are not.
  void add_row(const Query& query, std::span<const simdjson::dom::element> cells);
  // Takes the rows of `changed` in place of those with their keys.
  void patch(const Answer& changed, std::span<const GroupKey> removed, size_t values_per_row);
};

// `cells` begin with a row's keys.
GroupKey key_of(const Query& query, std::span<const simdjson::dom::element> cells);

// Empty if the answers have the same rows in any order, and otherwise the first difference. Values may differ
// by 1 part in 10^14, as averages do when they are rounded in two ways.
std::string difference(const Answer& received, const Answer& expected, size_t values_per_row);

// For a question asked while records arrive: how `received` falls outside the answers over the records that
// it had to see, and over all that it can have seen. Empty if it does not.
std::string excess(const Answer& received, const Question& question, const Answer& surely,
                   const Answer& possibly);

}  // namespace millrace::grid
