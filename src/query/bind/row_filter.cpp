// A condition that comes by itself, as a subscriber's filter does.
#include "query/bind/level.h"
#include "query/parse/errors.h"

namespace millrace::query {

constexpr size_t kFilterBytesMax = size_t{64} << 10;

Statement parse_row_filter(std::string_view condition) {
  if (condition.size() > kFilterBytesMax)
    throw Error(sqlstate::kLimitExceeded, "a filter can have at most {} KiB of SQL", kFilterBytesMax >> 10);
  // Text that is valid both with brackets and without is one expression, and no more.
  Statement::parse(fmt::format("SELECT WHERE {}", condition));
  return Statement::parse(fmt::format("SELECT WHERE ({}\n)", condition)).front();
}

Expr bind_row_filter(Binder& binder, const Statement& filter, const catalog::ViewDef& view) {
  binder.environment.parameters.emplace();
  Level level{.binder = binder};
  for (uint32_t index = 0; const Field& field : view.columns)
    level.scope.names.push_back({view.name, field.name, expr::column(index++, field.type)});
  Expr condition = bind_condition(level, *filter.tree().select_stmt->where_clause, {"a filter"});
  refuse_if(!level.subqueries.empty() || !level.scalars.empty(), "a subquery in a filter");
  return condition;
}

}  // namespace millrace::query
