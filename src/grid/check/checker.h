// Compares what subscribers received with a recomputation from the generator's records.
#pragma once

#include "grid/check/ledger.h"
#include "grid/check/totals.h"

namespace millrace::grid {

// The finals of one view, as one subscriber received them.
struct Finals {
  std::string view;
  Query query;
  // The rows of one window in this many are kept and compared. The others only have to arrive.
  int64_t sample_every = 1;
  std::map<int64_t, Answer> by_end;

  bool sampled(int64_t end) const;
};

struct Verdict {
  int64_t windows_checked = 0;
  int64_t rows_checked = 0;
  std::string table_difference;
};

// Generates the saved records again, and checks every window that ends by the workload's end. Each wrong or
// missing one is added to `wrong`. `table`, if given, is the answer to `table_query`.
Verdict check_answers(const Workload& workload, const Ledger& ledger, std::span<const Finals* const> finals,
                      const Query& table_query, const std::optional<Answer>& table, Findings& wrong);

}  // namespace millrace::grid
