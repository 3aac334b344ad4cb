// What administrators allow a user's statements. The user cannot lift it.
#pragma once

#include "query/settings.h"

namespace millrace::catalog {
struct State;
}

namespace millrace::query {

struct Limits {
  // The strictest of the user's own and of all their roles'.
  static Limits of(const catalog::State& state, std::string_view user);

  std::optional<Duration> statement_time;
  std::optional<uint64_t> query_memory_bytes;   // On each node.
  std::optional<size_t> queries;                // That one node coordinates at a time.
  std::map<std::string, std::string> settings;  // The same, as the catalog stores them.
};

}  // namespace millrace::query
