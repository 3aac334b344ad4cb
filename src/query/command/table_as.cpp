// CREATE TABLE AS, which makes a reference table.
#include "column/builder.h"
#include "query/bind/level.h"
#include "query/command/reference_table.h"
#include "query/command/rowset.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

catalog::ReferenceTable empty_table(std::string key, const PgQuery__CreateTableAsStmt& create,
                                    const Query& query) {
  std::vector<std::string> names = query.names;
  refuse_if(names.empty(), "a table without columns");
  check_width(names.size());
  if (create.into->n_col_names > names.size())
    throw Error(code::kSyntax, "too many column names were specified");
  rename_columns(names, MILLRACE_LIST(*create.into, col_names));
  catalog::ReferenceTable table{.name = std::move(key)};
  for (uint32_t column = 0; column < names.size(); ++column) {
    const Modifier modifier = query.modifiers.at(column);
    const Type type = query.plan.types[column];
    table.columns.push_back({names[column], modifier.has_precision ? type : Type{type.id}});
    if (modifier.length && type == expr::kText) table.rules[column].length_max = modifier.length;
  }
  listed_columns(table.columns, names);  // Refuses a name that is repeated.
  table.rows = BatchBuilder(types_of(table.columns)).view();
  return table;
}

Task<Batch> read_rows(SessionState& session, const catalog::ReferenceTable& table, Plan plan,
                      PlanTraits traits) {
  Project stored;
  for (uint32_t column = 0; column < table.columns.size(); ++column)
    stored.values.push_back(expr::assign(plan.column(column), table.columns[column].type));
  plan.add(std::move(stored));
  traits.needs_all_rows = true;
  Rowset result(session, std::move(plan), traits);
  Holding holding(result.run().memory);
  BatchBuilder rows(types_of(table.columns));
  while (const std::optional<Batch> batch = co_await result.next()) {
    rows.append(*batch);
    check_size(table.name, rows.view().memory_bytes());
    holding.set(rows.memory_bytes());
  }
  co_return rows.view();
}

Task<ExecutionPtr> create_filled(SessionState& session, const Binder& binder,
                                 const PgQuery__CreateTableAsStmt& create, catalog::ReferenceTable table,
                                 Plan plan) {
  session.check_may_change();
  std::string tag = "CREATE TABLE AS";
  if (!create.into->skip_data && !binder.environment.catalog->has_relation(table.name)) {
    table.rows = co_await read_rows(session, table, std::move(plan), PlanTraits(binder));
    tag = fmt::format("SELECT {}", table.rows.rows);
  }
  co_await create_reference_table(session, binder.environment, std::move(table), create.into->on_commit,
                                  create.if_not_exists);
  co_return completed(std::move(tag));
}

}  // namespace

Command create_table_as_command(Binder& binder, const PgQuery__CreateTableAsStmt& create) {
  binder.needs_confirmed_catalog = true;
  std::string key = key_of_new_table(binder.environment, *create.into->rel, create.into->on_commit);
  refuse_if(create.into->n_options > 0,
            "CREATE TABLE AS with options (create a stream table, then INSERT into it)");
  Query query = bind_query(binder, *create.query);
  refuse_if(binder.subscribes, "subscribe() in CREATE TABLE AS");
  catalog::ReferenceTable table = empty_table(std::move(key), create, query);
  return {{},
          [&binder, &create, table = std::move(table),
           plan = std::move(query.plan)](SessionState& session) mutable {
            return create_filled(session, binder, create, std::move(table), std::move(plan));
          }};
}

}  // namespace millrace::query
