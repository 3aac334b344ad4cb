// UPDATE and DELETE.
#include "query/command/update.h"

#include "column/kernels.h"
#include "expr/evaluator.h"
#include "expr/rewrite.h"
#include "expr/steadiness.h"
#include "expr/types.h"
#include "partition/replica/find_records.h"
#include "query/bind/change.h"
#include "query/command/reference_table.h"
#include "query/parse/errors.h"
#include "query/plan/scan_bounds.h"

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

// A time from which `term` is false, if it puts a limit on a rounded or shifted `time`, as in
// time::date < '2020-01-01'. Such a value rises with the time, except where a zone's clocks are set back.
Timestamp end_of_limit(const Expr& term, const Expr& time) {
  constexpr Duration kSetBackMax = 2h;
  constexpr TimeRange kSearched{Timestamp(), Timestamp(24h * 365 * 1000)};
  const bool is_limit = term.is_call("<") || term.is_call("<=") || term.is_call("=");
  if (!is_limit || !expr::is_time(term.args[0].type) || !term.args[1].is_constant()) return kEndOfTime;
  const Expr limit = term.is_call("=") ? expr::call("<=", term.args) : term;
  if (expr::witnesses_of_steadiness(limit, time).empty()) return kEndOfTime;
  // A call that fails is not folded.
  const auto is_false_at = [&](Timestamp at) {
    return expr::rewrite(limit, [&](const Expr& node) {
             return node == time ? std::optional(expr::constant(time.type, micros(at))) : std::nullopt;
           }) == expr::boolean(false);
  };
  if (!is_false_at(kSearched.end)) return kEndOfTime;
  TimeRange left = kSearched;
  while (left.end - left.begin > 1min) {
    const Timestamp middle = left.begin + (left.end - left.begin) / 2;
    (is_false_at(middle) ? left.end : left.begin) = middle;
  }
  return left.end + kSetBackMax;
}

// The event times that the statement's own conditions leave.
TimeRange times_chosen(const RecordChanges& changes, const partition::TableDef& table) {
  std::vector<Expr> terms;
  for (const Op& op : changes.plan.ops | std::views::take(changes.joining_ops)) {
    if (const auto* filter = std::get_if<Filter>(&op))
      std::ranges::move(expr::conjuncts(filter->condition), std::back_inserter(terms));
  }
  TimeRange times = take_time_range(terms, table.event_time);
  const Expr time = expr::column(table.event_time, table.schema[table.event_time].type);
  for (const Expr& term : terms) times.end = std::clamp(end_of_limit(term, time), times.begin, times.end);
  return times;
}

// As in PostgreSQL, a record that somebody changes meanwhile is judged again, by its new values.
Task<uint64_t> change_records(SessionState& session, Target target, RecordChanges changes, PlanTraits traits,
                              bool deletes) {
  const partition::TablePtr table = co_await ready_for_records(session, target.stream);
  // A table that the transaction has only now saved has another id, and no records.
  if (table->id != target.stream->id) co_return 0;
  const std::shared_ptr<feed::Request> request = co_await begin_edits(session, table);
  std::shared_ptr<void> expected = request->expect(times_chosen(changes, *table));
  request->end_input();
  co_await (session.in_transaction() ? make_known(session, *request, request->announce())
                                     : request->announce());
  RecordEditor editor(session, table, deletes ? RecordEditor::Kind::kDelete : RecordEditor::Kind::kUpdate,
                      request);
  const bool repeats_safely =
      deletes && tables_read(changes.plan).count(table->id) == 1 && !session.effects.has_read(table->id);
  session.effects.describe_statement({.repeats_safely = repeats_safely, .is_load = false});
  Rowset all(session, changes.plan, traits);
  if (repeats_safely) session.effects.forget_read(table->id);

  KeptRows planned = co_await editor.plan(all);
  expected = request->expect(editor.planned_times());
  KeptRows stale = co_await editor.apply(std::move(planned));
  while (const std::optional<Batch> some = co_await stale.take()) {
    const Batch records =
        co_await find_records(session.engine.router(), table, editor.part_of(*some, 0), kWritePatience);
    Rowset rechecked(session, recheck(changes, *table, *some, all.run().scalars, records), traits);
    KeptRows again = co_await editor.apply(co_await editor.plan(rechecked));
    while (std::optional<Batch> still = co_await again.take()) co_await stale.add(std::move(*still));
  }
  co_await request->finish({feed::Progress::Kind::kUnchanged});
  co_return editor.count();
}

Task<ExecutionPtr> tagged(bool deletes, Task<uint64_t> count) {
  co_return completed(fmt::format("{} {}", deletes ? "DELETE" : "UPDATE", co_await count));
}

Command change_command(Binder& binder, const ChangeSyntax& change) {
  const bool deletes = change.assignments.empty();
  const Target target(binder, change.table, deletes ? Right::kDelete : Right::kUpdate);
  RecordChanges changes = target.stream ? bind_record_changes(binder, change, *target.stream)
                                        : RecordChanges{bind_row_changes(binder, change)};
  PlanTraits traits(binder);
  traits.needs_all_rows = true;
  return {{},
          [&binder, target, changes = std::move(changes), traits, deletes](SessionState& session) mutable {
            return tagged(deletes, target.stream
                                       ? change_records(session, target, std::move(changes), traits, deletes)
                                       : change_rows(session, binder.environment, target,
                                                     std::move(changes.plan), traits, deletes));
          }};
}

}  // namespace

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
