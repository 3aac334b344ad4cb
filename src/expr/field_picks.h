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

// Nothing unless `value` just picks a field of a column by constant names.
std::optional<PickedField> picked_field(const Expr& value);

// The number of the column that will hold this field of `column`. Nothing if there can be none.
using FieldPlacer = std::function<std::optional<uint32_t>(uint32_t column, const FieldPick& pick)>;

// An expression with the same values and errors, which uses those columns.
Expr with_fields_apart(const Expr& value, const FieldPlacer& place);

}  // namespace millrace::expr
