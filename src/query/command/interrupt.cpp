// A SELECT that calls pg_cancel_backend or pg_terminate_backend. Expressions have no effects, so the query is
// run with the argument in place of the call, and the sessions are then stopped together.
#include "column/builder.h"
#include "query/command/rowset.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using Interrupt = Session::Interrupt;

std::optional<Interrupt> interrupt_of(const Node& value) {
  if (!is(&value, PG_QUERY__NODE__NODE_FUNC_CALL) || value.func_call->n_args != 1) return std::nullopt;
  const std::string name = strings_of(MILLRACE_LIST(*value.func_call, funcname)).back();
  if (name == "pg_cancel_backend") return Interrupt::kCancel;
  return name == "pg_terminate_backend" ? std::optional(Interrupt::kTerminate) : std::nullopt;
}

// Binds a copy of the tree, whose target at `place` is the call's argument.
Query bind_pids(Binder& binder, const Node& select, size_t place) {
  PgQuery__SelectStmt copy = *select.select_stmt;
  std::vector<Node*> targets(copy.target_list, copy.target_list + copy.n_target_list);
  Node target_node = *targets[place];
  PgQuery__ResTarget target = *target_node.res_target;
  const std::string name = *target.name ? target.name : column_name_for(*target.val);
  target.val = target.val->func_call->args[0];
  target_node.res_target = &target;
  targets[place] = &target_node;
  copy.target_list = targets.data();
  Node root = select;
  root.select_stmt = &copy;
  if (is(target.val, PG_QUERY__NODE__NODE_PARAM_REF)) binder.constant(*target.val, expr::kInteger, name);

  Query query = bind_query(binder, root);
  refuse_if(binder.subscribes || query.names.size() != targets.size(),
            name + " beside subscribe() or a star");
  Project values{query.plan.columns()};
  values.values[place] = expr::cast(values.values[place], expr::kInteger);
  query.plan.add(std::move(values));
  query.names[place] = name;
  return query;
}

Task<ExecutionPtr> run(SessionState& session, Plan plan, PlanTraits traits, Schema columns, size_t place,
                       Interrupt how) {
  Rowset result(session, std::move(plan), std::move(traits));
  Batch rows = co_await result.all();
  const Column given = rows.columns[place];
  std::set<int32_t> pids;
  for (size_t row = 0; row < rows.rows; ++row) {
    if (!given.is_null(row)) pids.insert(given.as<int32_t>()[row]);
  }
  const std::set<int32_t> found = co_await interrupt_sessions(session, std::move(pids), how);
  ColumnBuilder outcomes(expr::kBoolean);
  for (size_t row = 0; row < rows.rows; ++row)
    given.is_null(row) ? outcomes.add_null()
                       : outcomes.add<uint8_t>(found.contains(given.as<int32_t>()[row]));
  rows.columns[place] = outcomes.view();
  co_return give_known_rows(session, columns, rows);
}

}  // namespace

std::optional<Command> interrupt_command(Binder& binder, const Node& select) {
  const Nodes targets = MILLRACE_LIST(*select.select_stmt, target_list);
  for (size_t place = 0; place < targets.size(); ++place) {
    const std::optional<Interrupt> how = interrupt_of(*targets[place]->res_target->val);
    if (!how) continue;
    Query query = bind_pids(binder, select, place);
    Schema columns = query.columns();
    columns[place].type = expr::kBoolean;
    return Command{columns, [plan = std::move(query.plan), traits = PlanTraits(binder), columns, place,
                             how = *how](SessionState& session) mutable {
                     return run(session, std::move(plan), traits, columns, place, how);
                   }};
  }
  return std::nullopt;
}

}  // namespace millrace::query
