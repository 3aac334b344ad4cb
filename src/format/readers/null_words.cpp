#include "format/readers/null_words.h"

#include "column/kernels.h"
#include "format/print.h"
#include "format/readers/cells.h"

namespace millrace::format {
namespace {

bool is_exact_number(Type type) { return is_integer(type) || type.id == TypeId::kNumeric; }

bool has_dates(Type type) {
  return type.id == TypeId::kDate || type.id == TypeId::kTimestamp || type.id == TypeId::kLocalTimestamp;
}

// Nothing if no value of the type is that word. An exact number is not rounded to become one.
std::optional<Column> value_of(std::string word, Type type, const Options& options) try {
  if (is_exact_number(type)) word = std::string(without_trailing_zeros(normalize_numeric(word)));
  ColumnBuilder value(type);
  ValueParser(type, options).append(Bytes::copy_of(word).view(), value);
  if (is_exact_number(type) && without_trailing_zeros(to_text(value.view(), 0)) != word) return std::nullopt;
  return value.view();
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

NullWords::NullWords(Type field, const ReadOptions& options) {
  ColumnBuilder values(field);
  for (const std::string& word : options.conventions.null_words) {
    if (!is_number(field)) texts_.push_back(word);
    if (!is_number(field) && !has_dates(field)) continue;
    if (const std::optional<Column> value = value_of(word, field, options.values))
      values.append(*value, 0, 1);
  }
  values_ = values.view();
}

Column NullWords::without_them(const Column& values,
                               absl::FunctionRef<std::string_view(size_t row)> text_of) const {
  if (texts_.empty() && values_.size() == 0) return values;
  const bool are_long_decimals = values.type.layout() == Layout::kString;
  const auto is_word = [&](size_t row) {
    for (size_t word = 0; word < values_.size(); ++word) {
      if (are_long_decimals ? without_trailing_zeros(values.string(row)) == values_.string(word)
                            : equal_values(values, row, values_, word))
        return true;
    }
    return !texts_.empty() && std::ranges::count(texts_, trim(text_of(row))) > 0;
  };
  ColumnBuilder kept(values.type);
  for (size_t row = 0; row < values.size(); ++row) {
    if (values.is_null(row) || !is_word(row)) continue;
    kept.append(values, kept.size(), row);
    kept.add_null();
  }
  if (kept.size() == 0) return values;
  kept.append(values, kept.size(), values.size());
  return kept.view();
}

std::string_view without_trailing_zeros(std::string_view number) {
  if (!number.contains('.')) return number;
  number = number.substr(0, number.find_last_not_of('0') + 1);
  return number.substr(0, number.size() - (number.ends_with('.') ? 1 : 0));
}

}  // namespace millrace::format
