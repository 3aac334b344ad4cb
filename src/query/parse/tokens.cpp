#include "query/parse/tokens.h"

#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <algorithm>
#include <span>

namespace millrace::query {

Tokens::Tokens(const std::string& text) {
  const PgQueryScanResult scan = pg_query_scan(text.c_str());
  PgQuery__ScanResult* const scanned =
      pg_query__scan_result__unpack(nullptr, scan.pbuf.len, reinterpret_cast<const uint8_t*>(scan.pbuf.data));
  for (const PgQuery__ScanToken* token : std::span(scanned->tokens, scanned->n_tokens)) {
    if (token->token != PG_QUERY__TOKEN__SQL_COMMENT && token->token != PG_QUERY__TOKEN__C_COMMENT)
      tokens_.push_back({token->token, {static_cast<size_t>(token->start), static_cast<size_t>(token->end)}});
  }
  pg_query__scan_result__free_unpacked(scanned, nullptr);
  pg_query_free_scan_result(scan);
}

TextSpan Tokens::query() const {
  size_t place = 0;
  while (tokens_.at(place).kind != PG_QUERY__TOKEN__AS || (place > 0 && tokens_[place - 1].kind == '.'))
    place = end_of_item(place) + 1;
  return {tokens_.at(place + 1).span.begin, tokens_.back().span.end};
}

TextSpan Tokens::name_at(size_t location, size_t parts) const {
  size_t last = place_of(location);
  while (--parts > 0 && last + 2 < tokens_.size() && tokens_[last + 1].kind == '.') last += 2;
  return {location, tokens_[last].span.end};
}

TextSpan Tokens::call_at(size_t location) const {
  size_t open = place_of(location);
  while (tokens_.at(open).kind != '(') ++open;
  return {location, tokens_[end_of_item(open)].span.end};
}

std::optional<TextSpan> Tokens::table_before(size_t location) const {
  const Token& before = tokens_.at(place_of(location) - 1);
  return before.kind == PG_QUERY__TOKEN__TABLE ? std::optional(before.span) : std::nullopt;
}

TextSpan Tokens::using_from(size_t location) const {
  size_t open = place_of(location) + 1;
  while (tokens_.at(open).kind != '(' || tokens_[open - 1].kind != PG_QUERY__TOKEN__USING) ++open;
  return {tokens_[open].span.end, tokens_[end_of_item(open)].span.begin};
}

size_t Tokens::place_of(size_t location) const {
  return std::ranges::lower_bound(tokens_, location, {},
                                  [](const Token& token) { return token.span.begin; }) -
         tokens_.begin();
}

size_t Tokens::end_of_item(size_t place) const {
  for (int depth = 0;; ++place) {
    depth += int{tokens_.at(place).kind == '('} - int{tokens_[place].kind == ')'};
    if (depth == 0) return place;
  }
}

}  // namespace millrace::query
