// Parsing SQL without holding up the event loop.
#pragma once

#include "base/async.h"
#include "query/statement.h"

namespace millrace::server {

inline Task<std::vector<query::Statement>> parse_sql(Runtime& runtime, std::string sql) {
  constexpr size_t kBytesOnLoopMax = size_t{16} << 10;
  if (sql.size() <= kBytesOnLoopMax) co_return query::Statement::parse(sql);
  co_return co_await offload(runtime, Priority::kScan,
                             [sql = std::move(sql)] { return query::Statement::parse(sql); });
}

}  // namespace millrace::server
