// How a view's plan names the columns of the dimensions that it joins.
//
// A record matches at most one row of a dimension, so each column of that row is a function of the record.
// A plan has it as an expression, called an attribute, and has no joins: an inner join is a term of the
// filter. Views that join alike so have equal expressions, and share their work as others do.
//
// A column of the previous record is an attribute too. Its join has a reach in place of a dimension.
#pragma once

#include <span>

#include "expr/rewrite.h"

namespace millrace::window {

// AS_OF(..., time, closed => 'right') takes the row that is in force a microsecond before `time`.
inline constexpr std::string_view kJustBefore = "just before";
inline bool is_just_before(const expr::Expr& time) { return time.is_call(kJustBefore); }
// The time of an AS_OF as it was written.
inline expr::Expr as_written(const expr::Expr& time) { return is_just_before(time) ? time.args[0] : time; }

// Finds the row of a dimension that is in force for a record.
struct DimensionJoin {
  // In a stored plan, a place in catalog::ViewDef::dimensions. In a View or a pane set, the table's id.
  uint32_t dimension = 0;
  expr::Expr time;
  std::vector<expr::Expr> keys;  // Of exactly the key's types. They may use other joins' attributes.
  // Unless it is zero, the row is the previous record, and the time and the keys are the record's own.
  Duration reach{};

  bool operator==(const DimensionJoin&) const = default;
};

// A column of that row, or NULL if there is none.
struct Attribute {
  // `call` passes is_attribute().
  static Attribute of(const expr::Expr& call);
  expr::Expr expr() const;

  DimensionJoin join;
  uint32_t column = 0;
  Type type;
};

inline bool is_attribute(const expr::Expr& value) { return value.is_call(expr::kAsOf); }
bool has_attributes(const expr::Expr& value);
bool is_of_previous(const expr::Expr& value);
inline bool is_of_dimension(const expr::Expr& value) { return is_attribute(value) && !is_of_previous(value); }
// That of the previous record in it, or zero.
Duration reach_of(const expr::Expr& value);

// As expr::for_each_node(), but for what is inside attributes.
void for_each_outer_node(const expr::Expr& value, const std::function<void(const expr::Expr&)>& visit);

// Gives the attributes of a stored plan their dimensions' ids.
void name_dimensions(expr::Expr& value, std::span<const uint32_t> ids);

}  // namespace millrace::window
