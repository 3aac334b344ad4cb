// UPDATE and DELETE.
#include "query/command/update.h"

#include "column/kernels.h"
#include "expr/evaluator.h"
#include "expr/rewrite.h"
#include "query/bind/change.h"
#include "query/command/reference_table.h"
#include "query/exec/streams/sources.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

Task<uint64_t> change_rows(SessionState& session, const Environment& environment, Target target, Plan plan,
                           PlanTraits traits, bool deletes) {
  session.check_may_change();
  Rowset result(session, std::move(plan), traits);
  Batch rows = co_await result.all();
  const Expr chosen = expr::column(rows.columns.size() - 1, expr::kBoolean);
  const size_t count = true_rows(rows.columns.back()).size();
  if (deletes) rows = rows.take(expr::Evaluator(expr::call("not", {chosen})).filter(rows));
  rows.columns.pop_back();
  if (count > 0) {
    catalog::Step step =
        co_await replacing_rows(session.engine.runtime(), *target.reference, std::move(rows));
    co_await change_catalog(session, environment, {std::move(step)});
  }
  co_return count;
}

// The plan's changes for the records of `stale` alone.
Plan only_for(Plan plan, const Batch& stale, const partition::TableDef& table) {
  std::vector<Expr> equalities;
  Schema columns;
  Batch keys{.rows = stale.rows};
  for (const uint32_t column : table.key) {
    // The join is exact, but only these spare the scan the rest of the table.
    std::set<Expr> values;
    for (size_t row = 0; row < stale.rows; ++row) values.insert(expr::constant(stale.columns[column], row));
    std::vector<Expr> args{plan.column(column)};
    args.insert(args.end(), values.begin(), values.end());
    plan.add(Filter{expr::call("in", std::move(args))});

    const Expr given = expr::column(plan.width() + columns.size(), table.schema[column].type);
    equalities.push_back(expr::call("=", {plan.column(column), given}));
    columns.push_back(table.schema[column]);
    keys.columns.push_back(stale.columns[column]);
  }
  Project changes{plan.columns()};
  plan.add(Join{.right = Plan(Opaque{"keys", [keys](Run& /*run*/) { return open_rows(keys); }}, columns),
                .right_types = types_of(columns),
                .condition = expr::conjunction(std::move(equalities))});
  plan.add(std::move(changes));
  return plan;
}

// As in PostgreSQL, a record that somebody changes meanwhile is judged again, by its new values.
Task<> edit_all(RecordEditor& editor, partition::TablePtr table, Plan plan, PlanTraits traits) {
  KeptRows stale = co_await editor.apply(co_await editor.plan(plan, traits));
  while (const std::optional<Batch> some = co_await stale.take()) {
    KeptRows again = co_await editor.apply(co_await editor.plan(only_for(plan, *some, *table), traits));
    while (std::optional<Batch> still = co_await again.take()) co_await stale.add(std::move(*still));
  }
}

Task<uint64_t> change_records(SessionState& session, Target target, Plan plan, PlanTraits traits,
                              bool deletes) {
  const partition::TablePtr table = co_await ready_for_records(session, target.stream);
  RecordEditor editor(session, table, deletes ? RecordEditor::Kind::kDelete : RecordEditor::Kind::kUpdate);
  const bool repeats_safely = deletes && count_reads(plan, target.stream->id) == 1;
  // A table that the transaction has only now saved has another id, and no records.
  if (table->id == target.stream->id)
    co_await run_edits(session, editor, repeats_safely, edit_all(editor, table, std::move(plan), traits));
  co_return editor.count();
}

Task<ExecutionPtr> tagged(bool deletes, Task<uint64_t> count) {
  co_return completed(fmt::format("{} {}", deletes ? "DELETE" : "UPDATE", co_await count));
}

Command change_command(Binder& binder, const ChangeSyntax& change) {
  const bool deletes = change.assignments.empty();
  const Target target(binder, change.table, deletes ? Right::kDelete : Right::kUpdate);
  Plan plan =
      target.stream ? bind_record_changes(binder, change, *target.stream) : bind_row_changes(binder, change);
  PlanTraits traits(binder);
  traits.needs_all_rows = true;
  return {{}, [&binder, target, plan = std::move(plan), traits, deletes](SessionState& session) mutable {
            return tagged(deletes, target.stream
                                       ? change_records(session, target, std::move(plan), traits, deletes)
                                       : change_rows(session, binder.environment, target, std::move(plan),
                                                     traits, deletes));
          }};
}

}  // namespace

size_t count_reads(Plan& plan, partition::TableId table) {
  size_t found = 0;
  for_each_source(plan, [&](const Plan& each) {
    const auto* scan = std::get_if<TableScan>(&each.source);
    const auto* view = std::get_if<ViewScan>(&each.source);
    if ((scan && scan->table->id == table) || (view && view->view->table == table)) ++found;
  });
  return found;
}

Task<> run_edits(SessionState& session, const RecordEditor& editor, bool repeats_safely, Task<> work) {
  try {
    const auto noting = on_release([&, writes = session.writes] {
      if (editor.may_have_changed_any()) session.note_write();
      session.must_not_repeat |= !repeats_safely && session.writes != writes;
    });
    co_await work;
  } catch (const Error& error) {
    throw session.without_false_invitation(error);
  }
}

Command update_command(Binder& binder, const PgQuery__UpdateStmt& update) {
  refuse_if(update.n_returning_list > 0, "RETURNING");
  return change_command(
      binder, {update.base, update.with_clause, *update.relation, MILLRACE_LIST(update, target_list),
               MILLRACE_LIST(update, from_clause), update.where_clause});
}

Command delete_command(Binder& binder, const PgQuery__DeleteStmt& removal) {
  refuse_if(removal.n_returning_list > 0, "RETURNING");
  return change_command(binder, {removal.base, removal.with_clause, *removal.relation, Nodes(),
                                 MILLRACE_LIST(removal, using_clause), removal.where_clause});
}

}  // namespace millrace::query
