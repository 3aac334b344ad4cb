// How nodes add up and list what statements have cost.
#pragma once

#include "base/rpc.h"
#include "catalog/model/state.h"

namespace millrace::query {

// From a node that has worked for some statements, to the node that logs them.
struct ReportUsage {
  static constexpr std::string_view kName = "query.report_usage";
  using Reply = std::monostate;

  // Since the last report.
  struct Spent {
    uint64_t statement = 0;
    Duration processor_time{};
    uint64_t rows_read = 0;
  };

  std::vector<Spent> spent;
};

// Has a node make those reports now.
struct FlushUsage {
  static constexpr std::string_view kName = "query.flush_usage";
  using Reply = std::monostate;
};

struct ListStatements {
  static constexpr std::string_view kName = "query.list_statements";
  using Reply = Batch;  // With QueryLog::columns().

  std::optional<catalog::Author> asker;  // None for an administrator.
};

}  // namespace millrace::query
