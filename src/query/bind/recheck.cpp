#include "query/bind/recheck.h"

#include "column/kernels.h"
#include "expr/rewrite.h"
#include "query/exec/core/stage.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

using Columns = std::set<uint32_t>;

// Without those that it only passes on.
Columns columns_read(Op& op) {
  Columns used;
  const bool projects = std::holds_alternative<Project>(op);
  uint32_t place = 0;
  for_each_expr(op, [&](const Expr& value) {
    if (!projects || !value.is_column() || value.index != place) expr::add_columns_used(value, used);
    ++place;
  });
  return used;
}

bool reads_table(const Op& op, partition::TableId table) {
  if (const auto* lookup = std::get_if<Lookup>(&op)) return lookup->dimension == table;
  const auto* join = std::get_if<Join>(&op);
  return join != nullptr && tables_read(*join->right).contains(table);
}

Error changed_meanwhile(const partition::TableDef& table) {
  return {
      sqlstate::kChangedMeanwhile,
      "a record of \"{}\" was changed during the statement, and what it was joined with cannot be read again",
      table.name};
}

// Builds the new plan, a step of the old one at a time. Columns keep their numbers.
class Rechecker {
 public:
  Rechecker(const RecordChanges& changes, const partition::TableDef& table, const Batch& stale,
            const Batch& records)
      : joined_(changes.joined), table_(table), stale_(stale), plan_(plan_of(records)) {
    for (uint32_t column = 0; column < plan_.width(); ++column) {
      if (std::ranges::count(table.key, column) == 0) may_differ_.insert(column);
    }
  }

  // An operator, with the projections that finish the columns which it adds.
  void add_step(std::span<Op> ops) {
    const uint32_t width = plan_.width();
    std::vector<Type> types = plan_.types;
    Columns inputs;
    for (Op& op : ops) {
      types = types_after(op, std::move(types));
      inputs.merge(columns_read(op));
    }
    std::erase_if(inputs, [&](uint32_t column) { return !may_differ_.contains(column); });
    if (types.size() > width && (inputs.empty() || reads_table(ops.front(), table_.id)))
      return add_earlier_answer(types, inputs);
    for (Op& op : ops) plan_.add(std::move(op));
    for (uint32_t column = width; column < plan_.width() && !inputs.empty(); ++column)
      may_differ_.insert(column);
  }

  Plan take() { return std::move(plan_); }

 private:
  static Plan plan_of(const Batch& rows) {
    Schema columns;
    for (const Column& column : rows.columns) columns.push_back({"", column.type});
    return {Opaque{"changed records", [rows](Run& /*run*/) { return open_rows(rows); }}, columns};
  }

  // It holds only if the `inputs` are as they were.
  void add_earlier_answer(const std::vector<Type>& types, const Columns& inputs) {
    const uint32_t width = plan_.width();
    const auto earlier = [&](uint32_t column) {
      if (column < table_.schema.size()) return expr::column(width + column, types[column]);
      const size_t from_end = joined_.end() - std::ranges::find(joined_, column);
      return from_end == 0 ? expr::null(types[column])
                           : expr::column(width + stale_.columns.size() - from_end, types[column]);
    };
    const auto all_compare = [&](std::string_view comparison, const auto& columns) {
      std::vector<Expr> terms;
      terms.reserve(columns.size());
      for (const uint32_t column : columns)
        terms.push_back(expr::call(comparison, {plan_.column(column), earlier(column)}));
      return expr::conjunction(std::move(terms));
    };
    Project extended{plan_.columns()};
    while (extended.values.size() < types.size()) extended.values.push_back(earlier(extended.values.size()));
    plan_.add(Join{.right = plan_of(stale_),
                   .right_types = types_of(stale_),
                   .condition = all_compare("=", table_.key)});
    plan_.add(Filter{expr::call("case", {all_compare("is not distinct from", inputs), expr::boolean(true),
                                         expr::failure(expr::kBoolean, changed_meanwhile(table_))})});
    plan_.add(
        Filter{expr::boolean(true), true});  // No condition drops a record by an answer that is out of date.
    plan_.add(std::move(extended));
  }

  const Rows& joined_;
  const partition::TableDef& table_;
  const Batch& stale_;
  Plan plan_;
  Columns may_differ_;  // From their values in the earlier run.
};

}  // namespace

Rows joined_columns(Plan& plan, Op result, uint32_t table_width) {
  Columns used;
  for_each_expr(result, [&](const Expr& value) { expr::add_columns_used(value, used); });
  for (Op& op : plan.ops) used.merge(columns_read(op));
  return {used.lower_bound(table_width), used.lower_bound(plan.width())};
}

Plan recheck(RecordChanges changes, const partition::TableDef& table, const Batch& stale,
             const std::map<uint32_t, Expr>& scalars, const Batch& records) {
  // A small dimension is held, and a large table that it is joined with streams past it.
  const auto* scan = std::get_if<TableScan>(&changes.plan.source);
  if (scan == nullptr || scan->table->id != table.id) throw changed_meanwhile(table);
  for (const Plan::Scalar& scalar : std::exchange(changes.plan.scalars, {}))
    substitute(changes.plan, scalar.parameter, scalars.at(scalar.parameter));

  const std::span ops = changes.plan.ops;
  Rechecker rechecker(changes, table, stale, records);
  for (size_t begin = 0, end = 1; end <= changes.joining_ops; ++end) {
    if (end < changes.joining_ops && makes_new_columns(ops[end])) continue;
    rechecker.add_step(ops.subspan(begin, end - begin));
    begin = end;
  }
  Plan plan = rechecker.take();
  for (Op& op : ops.subspan(changes.joining_ops)) plan.add(std::move(op));
  return plan;
}

}  // namespace millrace::query
