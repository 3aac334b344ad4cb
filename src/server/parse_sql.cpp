#include "server/parse_sql.h"

#include "base/async.h"
#include "format/scan.h"

namespace millrace::server {
namespace {

constexpr size_t kTokensMax = 1'000'000;
// Measured on long lists of constants, and on long strings.
constexpr size_t kBytesPerToken = 450;
constexpr size_t kCopiesOfText = 10;

}  // namespace

size_t estimate_tokens(std::string_view sql) {
  size_t tokens = 0;
  // After a comment, a dollar quote or a backslash, only the real scanner knows what is quoted.
  bool trusts_quotes = true;
  for (size_t at = 0; at < sql.size(); ++at) {
    const char c = sql[at];
    const char next = at + 1 < sql.size() ? sql[at + 1] : '\0';
    if ((c == '-' && next == '-') || (c == '/' && next == '*') || (c == '$' && !format::is_digit(next))) {
      trusts_quotes = false;
    } else if (trusts_quotes && (c == '\'' || c == '"')) {
      const std::string_view inside = sql.substr(at + 1, sql.find(c, at + 1) - at - 1);
      trusts_quotes = !inside.ends_with('\\');
      if (trusts_quotes) at += inside.size() + 1;
    }
    const bool continues =
        (format::is_digit(c) && format::is_digit(next)) || (format::is_letter(c) && format::is_letter(next));
    if (!continues && !format::is_space(c)) ++tokens;
  }
  return tokens;
}

Task<std::vector<query::Statement>> parse_sql(Runtime& runtime, std::string sql, InputCharge& charge) {
  if (sql.size() <= query::Statement::kBytesOnLoopMax) co_return query::Statement::parse(sql);
  const auto text = std::make_shared<const std::string>(std::move(sql));
  const size_t tokens =
      co_await offload(runtime, Priority::kIntake, [text] { return estimate_tokens(*text); });
  const size_t bytes = tokens * kBytesPerToken + text->size() * kCopiesOfText;
  if (tokens > kTokensMax || bytes > runtime.memory().queries_bytes_max()) {
    throw Error(
        sqlstate::kLimitExceeded,
        "SQL text of {} bytes and about {} tokens is too large to plan; split it, or load data with COPY",
        text->size(), tokens);
  }
  charge.set(bytes);
  co_return co_await offload(runtime, Priority::kScan, [text] { return query::Statement::parse(*text); });
}

}  // namespace millrace::server
