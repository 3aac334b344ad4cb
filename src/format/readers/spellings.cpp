#include "format/readers/spellings.h"

#include "base/error.h"
#include "format/print.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

// Each field has a line, which starts with this.
std::string label_of(std::string_view name) { return '\n' + to_json_string(name); }

}  // namespace

void note_spelling(std::string& spellings, std::string_view name, std::string_view json) {
  if (json.empty() || (json.front() != '-' && !is_digit(json.front()))) return;
  const bool is_minus_zero = json.front() == '-' && json.find_first_not_of("-0.") == std::string_view::npos;
  if (is_minus_zero || json.contains('e') || json.contains('E'))
    spellings.append(label_of(name)).append(json);
}

std::optional<std::string_view> find_spelling(std::string_view spellings, std::string_view name) {
  if (spellings.empty()) return std::nullopt;
  const std::string label = label_of(name);
  const size_t at = spellings.find(label);
  if (at == std::string_view::npos) return std::nullopt;
  spellings.remove_prefix(at + label.size());
  return spellings.substr(0, spellings.find('\n'));
}

std::string_view Spellings::operator[](uint32_t row) const {
  const auto found = of_row.find(row);
  return found == of_row.end() ? std::string_view() : found->second;
}

void Spellings::check(size_t rows) const {
  for (const auto& [row, spellings] : of_row) {
    if (row >= rows || !spellings.starts_with('\n'))
      throw Error(sqlstate::kProtocolViolation, "the spellings of a row are malformed");
  }
}

Spellings Spellings::take(RowSpan rows) const {
  Spellings taken;
  for (uint32_t place = 0; !of_row.empty() && place < rows.size(); ++place) {
    if (const auto found = of_row.find(rows[place]); found != of_row.end())
      taken.of_row[place] = found->second;
  }
  return taken;
}

Spellings Spellings::slice(size_t begin, size_t end) const {
  Spellings part;
  for (auto next = of_row.lower_bound(begin); next != of_row.end() && next->first < end; ++next)
    part.of_row[next->first - begin] = next->second;
  return part;
}

void Spellings::append(const Spellings& more, size_t rows_before) {
  for (const auto& [row, spellings] : more.of_row) of_row[rows_before + row] = spellings;
}

}  // namespace millrace::format
