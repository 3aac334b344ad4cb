// Taking expressions apart, and making new ones from them.
#pragma once

#include <functional>
#include <set>

#include "expr/expr.h"

namespace millrace::expr {

// Offers each node to `replace`, parents first. What it returns must have the node's type, and is not
// searched further. Calls whose arguments become constants are folded.
Expr rewrite(const Expr& expr, const std::function<std::optional<Expr>(const Expr&)>& replace);

// Calls `visit` on each node, parents first.
void for_each_node(const Expr& expr, const std::function<void(const Expr&)>& visit);

void add_columns_used(const Expr& expr, std::set<uint32_t>& columns);
std::set<uint32_t> columns_used(const Expr& expr);
Expr remap_columns(const Expr& expr, const std::function<uint32_t(uint32_t)>& new_index);

// Records the type that each parameter took, growing `types` as needed.
void parameter_types(const Expr& expr, std::vector<std::optional<Type>>& types);

// The terms of a condition's outermost ANDs; none for TRUE. conjunction() is the inverse.
std::vector<Expr> conjuncts(const Expr& condition);
Expr conjunction(std::vector<Expr> terms);

// False only if no row can make the expression throw, so that it may run on rows that SQL would skip.
bool can_fail(const Expr& expr);

// A weaker condition that cannot fail: where `term` fails on some rows of a batch, it is true for them all.
// So it can thin out rows ahead of the conditions that guard `term`, which must still be applied after them.
inline constexpr std::string_view kUnlessFailing = "unless failing";
Expr unless_failing(Expr term);

// A call that has no implementation: a column of a dimension's row. It cannot fail, and must be replaced
// before it is evaluated. See window/definition/attribute.h.
inline constexpr std::string_view kAsOf = "as of";

// A term that compares a column with constants, none of them NULL, all of exactly the column's type.
struct Bound {
  enum class Relation : uint8_t { kEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual };

  uint32_t column;
  Relation relation;
  // One value; or, for IN, any number with kEqual.
  std::vector<Expr> values;
};

// The bound that is true for exactly the rows for which `term` is, if it has that form.
std::optional<Bound> as_bound(const Expr& term);

// As SQL, for EXPLAIN. A column that has no name in `names` prints as #index.
std::string to_sql(const Expr& expr, std::span<const std::string> names = {});

}  // namespace millrace::expr
