#include "format/readers/field_names.h"

#include <simdjson.h>
#include <stringprep.h>

#include <algorithm>

#include "format/printable.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr size_t kIdentifierBytesMax = 63;

// The first three steps of RFC 3491: invisible characters go, case is folded, and the rest is put in normal
// form KC. The later ones only refuse text.
// NOLINTBEGIN(bugprone-invalid-enum-default-initialization): libidn gives zero no name.
std::string fold_unicode(std::string_view name) {
  const Stringprep_profile steps[] = {
      stringprep_nameprep[0], stringprep_nameprep[1], stringprep_nameprep[2], {}};
  constexpr size_t kRoomBytes = 1024;
  if (name.size() >= kRoomBytes || name.contains('\0') || !simdjson::validate_utf8(name))
    return std::string(name);
  std::array<char, kRoomBytes> text{};
  std::ranges::copy(name, text.begin());
  const bool done = stringprep(text.data(), text.size(), {}, steps) == STRINGPREP_OK;
  return std::string(done ? text.data() : name);
}
// NOLINTEND(bugprone-invalid-enum-default-initialization)

std::string fold(std::string_view name) {
  std::string folded(trim(std::ranges::all_of(name, absl::ascii_isascii) ? lower(name) : fold_unicode(name)));
  std::ranges::replace_if(folded, [](char c) { return c == ' ' || c == '-'; }, '_');
  return folded;
}

std::string_view cut_as_identifier(std::string_view name) {
  return whole_characters(name, kIdentifierBytesMax);
}

}  // namespace

FieldNames::FieldNames(const Schema& schema, const Conventions& conventions) : schema_(schema) {
  folded_.reserve(schema.size());
  for (const Field& column : schema) folded_.push_back(fold(column.name));
  for (const Conventions::Source& source : conventions.sources) {
    const std::optional<size_t> column = column_of(source.column);
    if (!column)
      throw Error(sqlstate::kInvalidParameter, "there is no column \"{}\"", excerpt(source.column));
    source_columns_.push_back(*column);
  }
  const auto state = [&](std::string_view field, FieldUse use) {
    if (!stated_.emplace(fold(field), use).second)
      throw Error(sqlstate::kInvalidParameter, "field \"{}\" is given two uses", excerpt(field));
  };
  for (size_t index = 0; const size_t column : source_columns_) {
    const bool alone = std::ranges::count(source_columns_, column) == 1;
    state(conventions.sources[index].field, alone ? FieldUse{.column = column} : FieldUse{.part = index});
    ++index;
  }
  for (const std::string& field : conventions.ignored_fields) state(field, {.ignored = true});
}

FieldUse FieldNames::use_of(std::string_view field) const {
  if (const auto stated = stated_.empty() ? stated_.end() : stated_.find(fold(field));
      stated != stated_.end())
    return stated->second;
  const std::optional<size_t> column = column_of(field);
  return std::ranges::count(source_columns_, column) > 0 ? FieldUse{} : FieldUse{.column = column};
}

std::optional<size_t> FieldNames::column_of(std::string_view field) const {
  if (const auto exact = find_field(schema_, field)) return exact;
  const std::string folded = fold(field);
  auto found = std::ranges::find(folded_, folded);
  if (found == folded_.end() && field.size() > kIdentifierBytesMax) {
    // Folding may change a name's length, and the column may have been declared in either spelling.
    const std::array<std::string, 2> cut = {fold(cut_as_identifier(trim(field))),
                                            std::string(cut_as_identifier(folded))};
    found = std::ranges::find_first_of(folded_, cut);
  }
  return found == folded_.end() ? std::nullopt : std::optional<size_t>(found - folded_.begin());
}

}  // namespace millrace::format
