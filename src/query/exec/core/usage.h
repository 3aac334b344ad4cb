// What a statement costs, for the query log.
#pragma once

#include <atomic>

#include "base/network.h"

namespace millrace::query {

// Any thread may add to it.
struct Usage {
  std::atomic<int64_t> processor_micros = 0;
  std::atomic<uint64_t> rows_read = 0;
};

struct StatementId {
  Address node;  // That the client talks to. Empty for work that is no statement's.
  uint64_t number = 0;

  auto operator<=>(const StatementId&) const = default;
};

}  // namespace millrace::query
