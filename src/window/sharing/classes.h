// Turns many views' filters into one small grouping column.
//
// Two records are in the same class if no view's filter tells them apart. A pane set groups by class as well
// as by its keys, so a record is tested and aggregated once however many views want it, and each view later
// adds up the classes that it accepts.
#pragma once

#include "expr/expr.h"

namespace millrace::window {

using Terms = std::vector<expr::Expr>;

// One value that filters test: an expression that they compare with constants, or else a whole term.
//
// Its n constants cut its values into 2n + 2 places: 2i is below constant i and above the one before, 2i + 1
// is equal to it, and the last is NULL. So any number of thresholds share one search.
struct Dimension {
  expr::Expr operand;
  std::vector<expr::Expr> constants;  // Ascending.
  std::vector<uint32_t> codes;        // By place. Places that no filter tells apart have the same code.
  uint32_t code_count = 0;
};

// A flag for each class.
using ClassMask = std::vector<uint8_t>;

struct Classes {
  static constexpr int32_t kUnwanted = -1;

  std::vector<Dimension> dimensions;
  // By the dimensions' codes, read as the digits of one number with the first most significant.
  std::vector<int32_t> table = {0};
  uint32_t count = 1;
};

// What a term tests. Terms with equal operands share a dimension.
expr::Expr operand_of(const expr::Expr& term);

// The dimensions that classes_for() would use, which say what it would cost. No term may be able to fail.
std::vector<Dimension> dimensions_for(std::span<const Terms> filters);
Classes classes_for(std::span<const Terms> filters);

// The classes whose records satisfy `filter`, if they are exactly the records that do.
std::optional<ClassMask> accepted_classes(const Classes& classes, const Terms& filter);

// Orders two constants of a dimension.
bool is_less(const expr::Expr& a, const expr::Expr& b);

}  // namespace millrace::window
