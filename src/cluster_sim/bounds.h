// The rows that one group of a window may have, when some of its records are in doubt.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <vector>

namespace millrace::simulation {

struct Totals {
  Totals with(int32_t load) const { return {count + 1, total + load, std::max(top, load)}; }
  std::string show() const;
  bool operator==(const Totals&) const = default;

  int64_t count = 0;
  int64_t total = 0;
  int32_t top = 0;
};

// What a row may have been when it was read: it had one of these values, or perhaps was not there.
struct Choice {
  void add(int32_t value);
  bool is_sure() const { return values.size() == 1 && !may_lack; }

  absl::InlinedVector<int32_t, 4> values;
  bool may_lack = false;
};

struct Bounds {
  // Whether `row` is an aggregate of all that is required, and of one choice for each other record.
  bool admits(const Totals& row, bool has_top) const;
  // Whether a HAVING that asks for so many records, and for a multiple of that, may leave the group out.
  bool admits_no_row(int64_t count_min, int64_t total_divisor) const;
  std::string show() const;

  Totals required;
  std::vector<Choice> doubtful;
  std::vector<int32_t> expiring;  // Oldest first. If it counts one of these, it must count the later ones.
};

}  // namespace millrace::simulation
