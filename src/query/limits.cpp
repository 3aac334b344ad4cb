#include "query/limits.h"

#include "catalog/model/roles.h"

namespace millrace::query {

Limits Limits::of(const catalog::State& state, std::string_view user) {
  Limits limits{.settings = catalog::limits_of_user(state, user)};
  const auto amount = [&](const char* name) -> std::optional<uint64_t> {
    const auto found = limits.settings.find(name);
    return found == limits.settings.end() ? std::nullopt : std::optional(std::stoull(found->second));
  };
  if (const auto millis = amount("millrace.max_statement_time")) limits.statement_time = *millis * 1ms;
  if (const auto kilobytes = amount("millrace.max_query_memory"))
    limits.query_memory_bytes = *kilobytes << 10;
  limits.queries = amount("millrace.max_queries");
  return limits;
}

}  // namespace millrace::query
