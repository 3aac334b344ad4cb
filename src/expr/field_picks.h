// Storage keeps the frequent fields of a jsonb column apart, and can read one alone. So a scan should ask for
// each field that its expressions pick, as a column of its own.
#pragma once

#include <functional>

#include "column/field_pick.h"
#include "expr/expr.h"

namespace millrace::expr {

struct PickedField {
  uint32_t column;
  std::string path;  // As in FieldPick.

  auto operator<=>(const PickedField&) const = default;
};

// The steps of a path such as {a,0,b}. Nothing unless each is a plain name or a whole number.
std::optional<std::vector<std::string>> plain_steps(const std::string& list);
// For one of those. A number names an object's member too.
bool may_be_subscript(const std::string& step);

// Nothing unless `value` just picks a field of a column by constant names.
std::optional<PickedField> picked_field(const Expr& value);

// The number of the column that will hold this field of `column`. Nothing if there can be none.
using FieldPlacer = std::function<std::optional<uint32_t>(uint32_t column, const FieldPick& pick)>;

// An expression with the same values and errors, which uses those columns.
Expr with_fields_apart(const Expr& value, const FieldPlacer& place);

}  // namespace millrace::expr
