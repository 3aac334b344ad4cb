// A condition that comes by itself, as a subscriber's filter does.
#include "expr/rewrite.h"
#include "query/bind/level.h"
#include "query/parse/errors.h"

namespace millrace::query {

constexpr size_t kFilterBytesMax = size_t{64} << 10;

Statement parse_row_filter(std::string_view condition) {
  if (condition.size() > kFilterBytesMax)
    throw Error(sqlstate::kLimitExceeded, "a filter or a policy can have at most {} KiB of SQL",
                kFilterBytesMax >> 10);
  // Text that is valid both with brackets and without is one expression, and no more.
  Statement::parse(fmt::format("SELECT WHERE {}", condition));
  return Statement::parse(fmt::format("SELECT WHERE ({}\n)", condition)).front();
}

Expr bind_row_filter(Binder& binder, const Statement& filter, const std::string& relation,
                     const Schema& columns, std::string_view what) {
  binder.environment.parameters.emplace();
  binder.binds_lone_expression = true;
  Level level{.binder = binder};
  for (uint32_t index = 0; const Field& field : columns)
    level.scope.names.push_back({relation, field.name, expr::column(index++, field.type)});
  Expr condition = bind_condition(level, *filter.tree().select_stmt->where_clause, {what});
  refuse_if(!level.subqueries.empty() || !level.scalars.empty(), "a subquery in a filter");
  return condition;
}

// AND evaluates a term that can fail only for the rows that those before it leave, but NULL leaves a row.
void add_subscribers_filter(std::map<uint32_t, Expr>& filters, uint32_t view, Expr condition) {
  const auto [filter, is_first] = filters.try_emplace(view, condition);
  if (is_first) return;
  filter->second = expr::conjunction({filter->second, guarded(filter->second, std::move(condition))});
}

}  // namespace millrace::query
