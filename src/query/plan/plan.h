// A query plan: one source of rows, then a line of operators.
#pragma once

#include <set>

#include "catalog/model/state.h"
#include "column/field_pick.h"
#include "query/plan/op.h"

namespace millrace::query {

class Stream;
struct Run;

struct TableScan {
  partition::TablePtr table;
  std::vector<uint32_t> columns;
  bool aside = false;                    // Reads the records that were set aside instead.
  std::map<uint32_t, FieldPick> fields;  // As in lsm::ScanSpec.
};

struct ViewScan {
  std::shared_ptr<const catalog::ViewDef> view;
};

// Rows of expressions that use no column.
struct Values {
  std::vector<std::vector<Expr>> rows;
};

// generate_series. `step` is an integer like the bounds, or an interval between timestamps.
struct Series {
  Expr start;
  Expr stop;
  Expr step;
  std::string zone;
};

// UNION ALL.
struct Append {
  std::vector<Subplan> inputs;
};

// A WITH query that runs once for all its mentions. Its plan needs nothing from the plans around it.
struct Shared {
  uint32_t number;  // Within the statement.
  std::string name;
  std::shared_ptr<const Plan> plan;
  size_t depth;  // Of the plans inside one another there.
};

// WITH RECURSIVE: the rows of `start`, and then those that `step` makes of the latest ones, until it makes
// none.
struct Recursion {
  uint32_t number;  // Within the statement.
  std::string name;
  Subplan start;
  Subplan step;
  bool drops_repeats;
};

// Inside that step: those latest rows.
struct LatestRows {
  uint32_t number;
  std::string name;
};

// Rows that the planner knows nothing about, such as a system view's.
struct Opaque {
  std::string label;
  std::function<std::unique_ptr<Stream>(Run&)> open;
  bool endless = false;
  std::shared_ptr<const catalog::ReferenceTable> reference_table;  // If the rows are such a table's.
  // If given, it replaces `open` with one that may leave out the values of the other columns.
  std::function<decltype(open)(const std::set<uint32_t>& needed)> open_for;
};

using Source =
    std::variant<TableScan, ViewScan, Values, Series, Append, Shared, Recursion, LatestRows, Opaque>;

struct Plan {
  // A subquery that is run first. Its one value replaces a parameter throughout the plan.
  struct Scalar {
    uint32_t parameter;
    Subplan plan;
  };

  Plan(Source source, Schema columns);

  void add(Op op);
  uint32_t width() const { return static_cast<uint32_t>(types.size()); }
  Expr column(uint32_t index) const { return expr::column(index, types[index]); }
  std::vector<Expr> columns() const;

  Source source;
  Schema source_columns;
  std::vector<Op> ops;
  std::vector<Scalar> scalars;
  std::vector<Type> types;  // Of its result.
};

// Visits the plans directly inside `plan`.
void for_each_subplan(Plan& plan, const std::function<void(Plan&)>& visit);
// Visits `plan` and then all the plans inside it, but for shared WITH queries.
void for_each_plan(Plan& plan, const std::function<void(Plan&)>& visit);
// Visits `plan` and all the plans inside it, each after those inside it, and each shared WITH query once. The
// visitor may replace a plan's source.
void for_each_source(Plan& plan, const std::function<void(Plan&)>& visit);
// Visits every expression of `plan` and of the plans inside it.
void for_each_expr(Plan& plan, const ExprVisitor& visit);

// Each stream table, as often as the plan reads its records, or those set aside, or one of its views.
std::multiset<partition::TableId> tables_read(Plan& plan);

// Whether a plan may give more rows than should be held in memory.
bool is_large(const Plan& plan);

// The table in whose partitions a lookup can find its rows, or zero. Only for the coordinator, as is the
// next.
partition::TableId colocated_with(const Lookup& lookup);
// Whether all of the dimension is read before the input, and goes wherever the lookup runs.
bool reads_dimension_first(const Lookup& lookup);

Expr substitute(const Expr& value, uint32_t parameter, const Expr& replacement);
void substitute(Plan& plan, uint32_t parameter, const Expr& replacement);

// Whether all columns that `value` uses are in [begin, end).
bool uses_only(const Expr& value, uint32_t begin, uint32_t end);
size_t node_count(const Expr& value);
// Whether values of its type can be equal and yet be written differently, as 1.0 and 1.00 are.
bool has_spellings(const Expr& value);

// `value` where `guard` is true, and never an error elsewhere.
Expr guarded(const Expr& guard, Expr value);

// The left and the right side of a term that could be a key of a join whose input has `width` columns.
std::optional<std::pair<Expr, Expr>> as_join_key(const Expr& term, uint32_t width);

// Adds `distance` to the number of every column.
Expr shift_columns(const Expr& value, int64_t distance);

}  // namespace millrace::query
