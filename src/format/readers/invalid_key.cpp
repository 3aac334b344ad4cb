#include "format/readers/invalid_key.h"

#include "base/finalized.h"
#include "column/builder.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/record_size.h"

namespace millrace::format {
namespace {

// A longer value is not kept, and its record's text is searched instead.
constexpr size_t kValueBytesMax = 1024;
constexpr std::string_view kPartEnd = " of a long message)";

// Removes the part after the first zero byte from `rest`, and all before it.
std::optional<std::string_view> take_part(std::string_view& rest) {
  const size_t zero = rest.find('\0');
  if (zero == std::string_view::npos) return std::nullopt;
  rest.remove_prefix(zero + 1);
  const std::string_view part = rest.substr(0, rest.find('\0'));
  rest.remove_prefix(part.size());
  return part;
}

std::optional<std::string_view> value_of(std::string_view rest, std::string_view column) {
  while (const std::optional<std::string_view> name = take_part(rest)) {
    if (const std::optional<std::string_view> value = take_part(rest); name == column) return value;
  }
  return std::nullopt;
}

}  // namespace

std::string packed_key(const Schema& schema, std::span<const uint32_t> key, std::optional<size_t> event_time,
                       const Batch& records, size_t row) {
  std::string packed;
  for (const uint32_t column : key) {
    if (column == event_time || records.columns[column].is_null(row)) continue;
    if (const std::string text = to_text(records.columns[column], row); text.size() <= kValueBytesMax)
      packed.append(1, '\0').append(schema[column].name).append(1, '\0').append(text);
  }
  return packed;
}

std::string cause_with_key(std::string_view cause, std::string_view packed_key) {
  return std::string(cause_without_key(cause)).append(has_layout_8() ? packed_key : "");
}

std::string_view cause_without_key(std::string_view both) { return both.substr(0, both.find('\0')); }

bool may_be_cut(std::string_view raw) {
  constexpr size_t kCharacterBytesMax = 4;
  return raw.size() + kCharacterBytesMax > kRecordBytesMax;
}

std::string cause_of_part(std::string_view cause, size_t part, size_t parts) {
  return fmt::format("{} (part {} of {}{}", cause, part, parts, kPartEnd);
}

bool names_a_part(std::string_view cause) { return cause.ends_with(kPartEnd); }

std::optional<Batch> unpack_key(std::string_view both, const Schema& schema,
                                std::span<const uint32_t> wanted) {
  Batch key{.rows = 1};
  for (const uint32_t column : wanted) {
    const std::optional<std::string_view> text = value_of(both, schema[column].name);
    if (!text || text->size() > kValueBytesMax) return std::nullopt;
    ColumnBuilder value(schema[column].type);
    try {
      ValueParser(schema[column].type).append(Bytes::copy_of(*text).view(), value);
    } catch (const Error&) {
      return std::nullopt;
    }
    key.columns.push_back(value.view());
  }
  return key;
}

}  // namespace millrace::format
