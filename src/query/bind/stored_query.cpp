#include "query/bind/stored_query.h"

#include "query/bind/level.h"

namespace millrace::query {

Plan bind_uncommitted_view(Binder& binder, const catalog::ViewDef& view, Schema columns) {
  const Statement create = Statement::parse(view.sql).at(0);
  Plan rows =
      bind_select(binder, nullptr, *create.tree().create_table_as_stmt->query->select_stmt).close().plan;
  Project shown{rows.columns()};
  shown.values.push_back(expr::text("provisional"));
  shown.values.push_back(expr::null(expr::kText));
  rows.add(std::move(shown));
  return {Append{{std::move(rows)}}, std::move(columns)};
}

}  // namespace millrace::query
