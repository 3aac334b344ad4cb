#include "column/rules.h"

#include "column/builder.h"

namespace millrace {
namespace {

// The bytes of its first characters, or of all if it has no more.
size_t bytes_of_first(std::string_view text, uint32_t characters) {
  if (text.size() <= characters) return text.size();
  for (size_t at = 0; at < text.size(); ++at) {
    const bool starts_one = (static_cast<uint8_t>(text[at]) & 0xC0U) != 0x80U;
    if (starts_one && characters-- == 0) return at;
  }
  return text.size();
}

}  // namespace

const ColumnRule& rule_of(const ColumnRules& rules, uint32_t column) {
  static const ColumnRule kNone;
  const auto found = rules.find(column);
  return found == rules.end() ? kNone : found->second;
}

Error too_long_for_varchar(uint32_t length) {
  return {"22001", "value too long for type character varying({})", length};
}

std::string_view fit_length(std::string_view text, uint32_t length) {
  const size_t kept = bytes_of_first(text, length);
  if (text.find_first_not_of(' ', kept) != std::string_view::npos) throw too_long_for_varchar(length);
  return text.substr(0, kept);
}

Batch fit_lengths(Batch rows, const ColumnRules& rules) {
  for (const auto& [column, rule] : rules) {
    if (!rule.length_max || column >= rows.columns.size()) continue;
    Column& texts = rows.columns[column];
    if (is_within_length(texts, *rule.length_max)) continue;
    ColumnBuilder fitted(texts.type);
    for (size_t row = 0; row < rows.rows; ++row)
      texts.is_null(row) ? fitted.add_null()
                         : fitted.add_string(fit_length(texts.string(row), *rule.length_max));
    texts = fitted.view();
  }
  return rows;
}

bool is_within_length(const Column& texts, uint32_t length) {
  for (size_t row = 0; row < texts.size(); ++row) {
    if (!texts.is_null(row) && bytes_of_first(texts.string(row), length) < texts.string(row).size())
      return false;
  }
  return true;
}

}  // namespace millrace
