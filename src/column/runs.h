// Finding runs of identical rows, which records have when they are stored in the order of their keys.
#pragma once

#include <optional>

#include "column/column.h"

namespace millrace {

// Sets the flag of each row whose slot or NULL differs from the next row's. There are fewer flags than rows.
void flag_changes(const Column& column, std::span<uint8_t> flags);

// The last row of each run in which no column's slot changes; or nothing if a sample shows that runs are too
// short to be worth using. Equal strings with different codes are in different runs. There is at least one
// row.
std::optional<Rows> long_run_ends(std::span<const Column> columns);

// A number for each row, such as its group, given once for each run of rows.
struct Runs {
  Rows values;
  Rows ends;  // The last row of each.

  // Calls `visit(value, begin, end)` for each run. Inlined, so that it takes the instruction set of
  // vectorized().
  template <class Visit>
  [[gnu::always_inline]] void for_each(Visit visit) const {
    for (size_t run = 0, begin = 0; run < ends.size(); begin = ends[run++] + 1)
      visit(values[run], begin, ends[run] + size_t{1});
  }

  void expand(Rows& out) const;
};

}  // namespace millrace
