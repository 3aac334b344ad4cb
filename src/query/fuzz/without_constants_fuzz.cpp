// Any text is taken without a fault. If the parser's own scanner takes it too, that finds no constant and no
// comment in what is left.

#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <span>
#include <vector>

#include "query/parse/without_constants.h"

namespace millrace::query {
namespace {

// Nothing if the text has an error.
std::optional<std::vector<int>> tokens_of(const std::string& sql) {
  const PgQueryScanResult scan = pg_query_scan(sql.c_str());
  std::optional<std::vector<int>> tokens;
  if (scan.error == nullptr) {
    PgQuery__ScanResult* const scanned = pg_query__scan_result__unpack(
        nullptr, scan.pbuf.len, reinterpret_cast<const uint8_t*>(scan.pbuf.data));
    tokens.emplace();
    for (const auto* token : std::span(scanned->tokens, scanned->n_tokens)) tokens->push_back(token->token);
    pg_query__scan_result__free_unpacked(scanned, nullptr);
  }
  pg_query_free_scan_result(scan);
  return tokens;
}

bool is_name(int token) { return token == PG_QUERY__TOKEN__IDENT || token == PG_QUERY__TOKEN__UIDENT; }

bool may_hold_a_value(int token) {
  constexpr PgQuery__Token kKinds[] = {PG_QUERY__TOKEN__SCONST,    PG_QUERY__TOKEN__USCONST,
                                       PG_QUERY__TOKEN__BCONST,    PG_QUERY__TOKEN__XCONST,
                                       PG_QUERY__TOKEN__ICONST,    PG_QUERY__TOKEN__FCONST,
                                       PG_QUERY__TOKEN__C_COMMENT, PG_QUERY__TOKEN__SQL_COMMENT};
  return std::ranges::count(kKinds, token) > 0;
}

void check(const std::string& sql) {
  without_constants(sql, 8);
  const std::string text = without_constants(sql, 8 * sql.size());
  const auto before = tokens_of(sql);
  const auto after = tokens_of(text);
  if (!before || !after || sql.contains('\0')) return;
  // A string that was taken for something else would leave its words as names.
  if (std::ranges::any_of(*after, may_hold_a_value) ||
      std::ranges::count_if(*after, is_name) > std::ranges::count_if(*before, is_name))
    std::abort();
}

}  // namespace
}  // namespace millrace::query

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  millrace::query::check({data, data + size});
  return 0;
}
