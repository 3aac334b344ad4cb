#include "format/readers/field_names.h"

#include <simdjson.h>
#include <stringprep.h>

#include <algorithm>

#include "column/dropped.h"
#include "format/printable.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr size_t kIdentifierBytesMax = 63;
constexpr FieldUse kOfDroppedColumn{.ignored = true, .is_of_dropped_column = true};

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

FieldNames::FieldNames(const Schema& schema, const Conventions& conventions)
    : schema_(schema), has_dropped_(count_dropped(schema) > 0) {
  folded_.reserve(schema.size());
  for (const Field& column : schema) folded_.push_back(fold(declared_name(column)));
  for (const Conventions::Source& source : conventions.sources) {
    std::optional<size_t> column = column_of(source.column);
    if (!column) column = find(source.column, true);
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
    const FieldUse use = alone ? FieldUse{.column = column} : FieldUse{.part = index};
    state(conventions.sources[index].field, is_dropped(schema[column]) ? kOfDroppedColumn : use);
    ++index;
  }
  for (const std::string& field : conventions.ignored_fields) state(field, {.ignored = true});
}

FieldUse FieldNames::use_of(std::string_view field) const {
  if (const auto stated = stated_.empty() ? stated_.end() : stated_.find(fold(field));
      stated != stated_.end())
    return stated->second;
  const std::optional<size_t> column = column_of(field);
  if (!column && has_dropped_ && find(field, true)) return kOfDroppedColumn;
  return std::ranges::count(source_columns_, column) > 0 ? FieldUse{} : FieldUse{.column = column};
}

std::optional<size_t> FieldNames::column_of(std::string_view field) const {
  if (const auto exact = is_dropped(field) ? std::nullopt : find_field(schema_, field)) return exact;
  // What a dropped column took must not go to another that is only spelt alike.
  if (has_dropped_ && find_field(schema_, as_dropped({std::string(field)}).name)) return std::nullopt;
  return find(field, false);
}

std::optional<size_t> FieldNames::find(std::string_view field, bool among_dropped) const {
  const auto first_of = [&](std::initializer_list<std::string_view> names) -> std::optional<size_t> {
    for (size_t column = 0; column < folded_.size(); ++column) {
      if (std::ranges::count(names, folded_[column]) > 0 && is_dropped(schema_[column]) == among_dropped)
        return column;
    }
    return std::nullopt;
  };
  const std::string folded = fold(field);
  if (const auto found = first_of({folded}); found || field.size() <= kIdentifierBytesMax) return found;
  // Folding may change a name's length, and the column may have been declared in either spelling.
  return first_of({fold(cut_as_identifier(trim(field))), cut_as_identifier(folded)});
}

}  // namespace millrace::format
