// INSERT, TRUNCATE and CALL.
#include "base/finalized.h"
#include "column/builder.h"
#include "expr/evaluator.h"
#include "format/readers/local_times.h"
#include "lsm/background/scheduler.h"
#include "partition/clock/client.h"
#include "query/bind/change.h"
#include "query/bind/column_rules.h"
#include "query/command/erase.h"
#include "query/command/record_sizes.h"
#include "query/command/update.h"
#include "query/command/wrong_clocks.h"
#include "query/exec/streams/sources.h"
#include "query/parse/errors.h"
#include "query/plan/origins.h"
#include "query/plan/stored_times.h"
#include "query/pooled_zone.h"

namespace millrace::query {
namespace {

Task<ExecutionPtr> inserted(Task<uint64_t> count) {
  co_return completed(fmt::format("INSERT 0 {}", co_await count));
}

Task<ExecutionPtr> insert_batch(SessionState& session, Target target, Batch rows) {
  if (target.stream) check_record_sizes(rows);
  const std::unique_ptr<Writer> writer = co_await open_writer(session, target);
  co_await writer->write(std::move(rows));
  co_return completed(fmt::format("INSERT 0 {}", co_await writer->finish()));
}

// A driver's batch is usually VALUES ($1, $2, ...), whose parameters can be converted a column at a time.
// Nothing for any other statement. It has been bound for the first set, and so is valid.
std::optional<Batch> parameters_as_rows(const Environment& environment, const PgQuery__InsertStmt& insert,
                                        const Target& target) {
  const Schema& table = target.columns();
  const auto& sets = environment.parameter_sets;
  if (sets.empty() || !insert.select_stmt) return std::nullopt;
  const Nodes lists = MILLRACE_LIST(*insert.select_stmt->select_stmt, values_lists);
  if (lists.size() != 1) return std::nullopt;
  const Nodes values = MILLRACE_LIST(*lists[0]->list, items);
  if (!std::ranges::all_of(values,
                           [](const Node* value) { return is(value, PG_QUERY__NODE__NODE_PARAM_REF); }))
    return std::nullopt;

  std::vector<std::string> names;
  for (const Node* node : MILLRACE_LIST(insert, cols)) names.emplace_back(node->res_target->name);
  const std::vector<uint32_t> columns = listed_columns(table, names);
  Batch rows{.rows = sets.size()};
  for (const Expr& value : target.defaults(environment, std::span(columns).first(values.size())))
    rows.columns.push_back(expr::repeat(value, rows.rows));
  for (size_t i = 0; i < values.size(); ++i) {
    const size_t parameter = values[i]->param_ref->number - 1;
    ColumnBuilder given(sets.front()[parameter].type);
    const bool awaits_zone =
        given.type() == expr::kLocalTimestamp && environment.parameter_types[parameter] == expr::kTimestamp;
    if (awaits_zone && table[columns[i]].type != expr::kTimestamp) return std::nullopt;
    for (const std::vector<Column>& set : sets) {
      if (set[parameter].type != given.type()) return std::nullopt;
      given.append(set[parameter], 0, 1);
    }
    expr::Context context = environment.context;
    context.zone = context.table_zone.value_or(context.zone);
    context.may_be_stored = false;
    context.lacks_zone =
        context.lacks_zone && format::needs_stated_zone(columns[i] == target.stream->event_time);
    const Expr converted = expr::assign(expr::column(0, given.type()), table[columns[i]].type, context);
    rows.columns[columns[i]] = expr::Evaluator(converted).evaluate({{given.view()}, rows.rows});
  }
  return rows;
}

// Nothing unless all that varies with the parameters is in the plan's list of VALUES.
std::optional<size_t> count_plain_values(const PgQuery__InsertStmt& insert, const Plan& plan) {
  const size_t rows = insert.select_stmt ? insert.select_stmt->select_stmt->n_values_lists : 0;
  const auto projects = [](const Op& op) { return std::holds_alternative<Project>(op); };
  if (rows == 0 || !plan.scalars.empty() || !std::ranges::all_of(plan.ops, projects)) return std::nullopt;
  return rows;
}

// Adds those that an INSERT's SELECT lists as they are.
void note_listed_parameters(const PgQuery__SelectStmt& select, std::set<size_t>& listed) {
  for (const PgQuery__SelectStmt* side : {select.larg, select.rarg}) {
    if (side != nullptr) note_listed_parameters(*side, listed);
  }
  for (const Node* target : MILLRACE_LIST(select, target_list)) {
    const Node* value = target->res_target->val;
    if (is(value, PG_QUERY__NODE__NODE_PARAM_REF)) listed.insert(value->param_ref->number - 1);
  }
}

// See query/plan/stored_times.h.
void prepare_to_place_times(const partition::TableDef& table, Environment& environment) {
  expr::Context& context = environment.context;
  const std::optional<std::string> stated = environment.settings.has_zone()
                                                ? context.zone
                                                : zone_by_table(environment.settings, table.options.zone);
  context.may_be_stored = true;
  if (stated != context.zone) context.table_zone = stated;
  // Another zone does not reach into a plain view, which keeps its creator's: by default, UTC.
  context.lacks_zone = stated != "UTC";
}

// Converts the parameters that have waited for the zone: see Prepared::takes_table_zone.
void place_local_parameters(Environment& environment) {
  if (!environment.parameters) return;
  for (size_t i = 0; i < environment.parameter_types.size(); ++i) {
    Expr& value = (*environment.parameters)[i];
    if (value.type != expr::kLocalTimestamp || environment.parameter_types[i] != expr::kTimestamp) continue;
    value = expr::cast(std::move(value), expr::kTimestamp, environment.context);
  }
}

// Whether a later run of the statement that gave `rows` could give other keys. now() is a constant once it is
// bound, so this binds it again, at another time.
bool keys_follow_clock(Environment environment, const PgQuery__InsertStmt& insert,
                       const partition::TableDef& table, expr::Context storing, Plan& rows) {
  const auto origins = [&](Plan& plan) {
    std::vector<Expr> values;
    for_each_influence(plan, {table.key.begin(), table.key.end()},
                       [&](Expr& value) { values.push_back(value); });
    return values;
  };
  storing.now = environment.context.now = a_later_time(*environment.context.now);
  try {
    if (!environment.later_parameters.empty()) environment.set_parameters(environment.later_parameters);
    place_local_parameters(environment);
    Binder binder{std::move(environment)};
    Plan later = bind_insert(binder, insert, table.schema, storing);
    return origins(later) != origins(rows);
  } catch (const Error&) {
    return true;  // It would not even be valid then.
  }
}

Command upsert_command(Binder& binder, const PgQuery__InsertStmt& insert, const Target& target, Plan rows) {
  const std::vector<uint32_t>& key = target.stream ? target.stream->key : target.reference->key;
  std::optional<Plan> update =
      bind_on_conflict(binder, insert, {target.columns(), key, target.stream != nullptr});
  // The update reads the stored rows.
  for (const Right right : update ? std::vector{Right::kUpdate, Right::kRead} : std::vector<Right>())
    binder.environment.require(right, target.id(), target.name());
  if (const expr::Context& context = binder.environment.context; update && context.may_be_stored)
    place_stored_times(*update, target.stream->event_time, context);
  add_length_limits(rows, target.rules());  // Keys are compared as they would be stored.
  if (update) add_length_limits(*update, target.rules(), target.columns().size());
  if (update) flag_repeated_keys(rows, key);
  Upsert upsert{target, std::move(rows), std::move(update), PlanTraits(binder)};
  upsert.traits.needs_all_rows = upsert.update.has_value();
  return {.run =
              [&binder, upsert = std::move(upsert)](SessionState& session) mutable {
                return inserted(run_upsert(session, binder.environment, std::move(upsert)));
              },
          .takes_table_zone = target.stream != nullptr};
}

// The result is computed first, so that an error in it saves nothing.
Task<ExecutionPtr> insert_and_return(SessionState& session, Target target, Plan plan, PlanTraits traits,
                                     Query returned) {
  const std::unique_ptr<Writer> writer = co_await open_writer(session, target);
  add_length_limits(plan, target.reference->rules);
  const Batch rows = co_await Rowset(session, std::move(plan), traits).all();
  const Schema columns = returned.columns();
  std::get<Opaque>(returned.plan.source).open = [rows](Run& /*run*/) { return open_rows(rows); };
  const Batch result = co_await Rowset(session, std::move(returned.plan), {}).all();
  co_await writer->write(rows);
  co_await writer->finish();
  returned.plan = Plan(Opaque{"returned", [result](Run& /*run*/) { return open_rows(result); }}, columns);
  co_return give_rows(session, std::move(returned), {}, "INSERT 0");
}

Command returning_command(Binder& binder, const PgQuery__InsertStmt& insert, const Target& target,
                          Plan rows) {
  refuse_if(target.stream || insert.on_conflict_clause, "RETURNING");
  binder.environment.require(Right::kRead, target.id(), target.name());
  const Query returned = bind_returning(binder, insert, target.columns());
  check_width(returned.names.size());
  return {returned.columns(), [target, rows = std::move(rows), traits = PlanTraits(binder),
                               returned](SessionState& session) mutable {
            return insert_and_return(session, target, std::move(rows), traits, returned);
          }};
}

struct Procedure {
  std::string_view name;
  std::string_view signature;
  Right right;
  std::vector<Type> types;  // After the table's name.
  Task<> (*run)(partition::Router&, partition::TableId, std::span<const Expr> args);
};

Timestamp time_of(const Expr& value) { return timestamp(value.as<int64_t>()); }

const Procedure& find_procedure(std::string_view name) {
  using partition::Router;
  using partition::TableId;
  using Args = std::span<const Expr>;
  static const std::vector<Procedure> kProcedures{
      {"seal",
       "table, through",
       Right::kAdmin,
       {expr::kTimestamp},
       [](Router& router, TableId table, Args args) {
         return partition::seal(router, table, time_of(args[0]));
       }},
      {"open_feed",
       "table, feed",
       Right::kWrite,
       {expr::kText},
       [](Router& router, TableId table, Args args) {
         return partition::open_feed(router, table, *args[0].value);
       }},
      {"close_feed",
       "table, feed",
       Right::kWrite,
       {expr::kText},
       [](Router& router, TableId table, Args args) {
         return partition::close_feed(router, table, *args[0].value);
       }},
      {"restate",
       "table, from, to",
       Right::kAdmin,
       {expr::kTimestamp, expr::kTimestamp},
       [](Router& router, TableId table, Args args) {
         // Without a stamp in the log, a next leader would also save what is set aside after the call.
         refuse_before_layout_8("CALL restate");
         return partition::restate(router, table, {time_of(args[0]), time_of(args[1])});
       }},
  };
  const auto found = std::ranges::find(kProcedures, name, &Procedure::name);
  if (found == kProcedures.end()) throw Error(code::kUndefinedFunction, "procedure {} does not exist", name);
  return *found;
}

Task<ExecutionPtr> call_procedure(SessionState& session, partition::TablePtr table,
                                  const Procedure& procedure, std::vector<Expr> args) {
  if (std::ranges::any_of(args, &Expr::is_null)) {
    throw Error(code::kNullNotAllowed, "the arguments of {} must not be null", procedure.name);
  }
  table = co_await ready_for_records(session, table);
  // A feed that is closed takes no progress, so it could not wait for the commit.
  if (const auto hold = session.holds.find(table->id);
      hold != session.holds.end() && procedure.name == "close_feed")
    co_await hold->second.report();
  // Or finals would say that the seal has passed the caller's own transaction.
  if (procedure.name == "seal") {
    if (const auto hold = session.holds.extract(table->id)) co_await hold.mapped().commit();
  }
  bool is_refused = false;
  const auto noting = on_release([&] {
    if (!is_refused) session.note_write();
  });
  try {
    co_await procedure.run(session.engine.router(), table->id, std::span(args).subspan(1));
  } catch (const Error& error) {
    is_refused = !error.is(sqlstate::kUnavailable);
    // A retry can help. Between nodes that code would have meant a clock without a majority.
    if (error.is(code::kDiskFull)) throw Error(sqlstate::kUnavailable, "{}", error.message());
    throw;
  }
  co_return completed("CALL");
}

Task<ExecutionPtr> pause_merges(SessionState& session, const Environment& environment, Expr interval) {
  session.check_writable();
  if (interval.is_null()) throw Error(code::kNullNotAllowed, "the argument of pause_merges must not be null");
  const lsm::PauseMerges pause{duration_of(interval.as<Interval>(), "a pause")};
  if (pause.time > 12h) throw Error(sqlstate::kInvalidParameter, "merges can be paused for 0 to 12 hours");
  const std::vector<catalog::NodeDef>& nodes = environment.catalog->nodes;
  const auto ask = [&](size_t i) -> Task<> {
    if (co_await session.engine.rpc.call(nodes[i].address, pause, 3s)) co_return;
    session.warn(Error(sqlstate::kUnavailable, "node {} did not answer", nodes[i].address));
  };
  co_await for_each_index(session.engine.runtime(), nodes.size(), nodes.size(), ask);
  co_return completed("CALL");
}

Command pause_merges_command(Binder& binder, Nodes args) {
  binder.environment.require(Right::kAdmin);
  if (args.size() != 1) throw Error(code::kUndefinedFunction, "the argument of pause_merges is an interval");
  return {{},
          [&binder, interval = binder.constant(*args[0], expr::kInterval, "CALL").value_or(expr::null())](
              SessionState& session) { return pause_merges(session, binder.environment, interval); }};
}

// The table that a CALL names, if it is not null. The other arguments are then bound in its zone.
partition::TablePtr bind_called_table(Binder& binder, const Expr& name, Right right) {
  // No seal, restatement or erasure can be undone.
  binder.environment.context.refuses_unclear_times = true;
  partition::TablePtr table;
  if (!name.is_null()) {
    table = stream_table_named(binder.environment, *name.value);
    binder.environment.require(right, table->id, table->name);
    // An owner whom the policies bind could reach hidden records by their keys or times.
    if (right == Right::kAdmin) binder.environment.refuse_if_restricted(table->id, table->name);
    if (zone_by_table(binder.environment.settings, table->options.zone) != table->options.zone) {
      binder.environment.context.lacks_zone = true;
    } else if (!binder.environment.settings.has_zone()) {
      binder.environment.context.zone = table->options.zone.value_or("UTC");
    }
  }
  place_local_parameters(binder.environment);
  return table;
}

Command erase_command(Binder& binder, Nodes given) {
  const auto value_of = [&](const Node* node, Type type) {
    return binder.constant(*node, type, "CALL").value_or(expr::null());
  };
  const auto value_if_given = [&](const Node* node, Type type) {
    return node != nullptr ? std::optional(value_of(node, type)) : std::nullopt;
  };
  const auto [name, keys, before, doubtful_rows] = arguments_of_erase(given);
  binder.needs_confirmed_catalog = true;  // Or it could miss a roll-up.
  const partition::TablePtr table = bind_called_table(binder, value_of(name, expr::kText), Right::kAdmin);
  return {
      .run = [table, keys = value_of(keys, expr::kJsonb), before = value_if_given(before, expr::kTimestamp),
              doubtful = value_if_given(doubtful_rows, expr::kText)](
                 SessionState& session) { return call_erase(session, table, keys, before, doubtful); },
      .takes_table_zone = true};
}

Command redate_erasures_command(Binder& binder, Nodes args) {
  if (args.size() != 2)
    throw Error(code::kUndefinedFunction, "the arguments of redate_erasures are (table, time)");
  binder.needs_confirmed_catalog = true;  // Or it could miss a dimension.
  const partition::TablePtr table = bind_called_table(
      binder, binder.constant(*args[0], expr::kText, "CALL").value_or(expr::null()), Right::kAdmin);
  return {.run = [table, time = binder.constant(*args[1], expr::kTimestamp, "CALL").value_or(expr::null())](
                     SessionState& session) { return call_redate_erasures(session, table, time); },
          .takes_table_zone = true};
}

}  // namespace

Task<uint64_t> insert_rows(SessionState& session, Target target, Plan plan, PlanTraits traits,
                           TakeConflicts take_conflicts) {
  // Each scan takes its snapshot when it starts, and again after a failure. So none may start after a write.
  const std::multiset<partition::TableId> sources = tables_read(plan);
  const bool reads_first =
      target.stream && (sources.contains(target.stream->id) || (take_conflicts && !traits.endless));
  Rowset rows(session, std::move(plan), traits);
  const std::shared_ptr<Writer> writer = co_await open_writer(session, target, std::move(take_conflicts));
  if (target.stream && !sources.empty() && session.effects.has_read(target.stream->id))
    session.effects.describe_statement({.repeats_safely = false, .is_load = false});
  WideWrites::Turn turn;
  if (target.stream && WideWrites::is_wide(*target.stream) && !traits.endless)
    turn = co_await session.engine.wide_writes.take_turn(target.stream, writer->note_wait());
  if (reads_first) {
    KeptRows all(session);
    while (std::optional<Batch> batch = co_await rows.next()) {
      partition::check_records(*target.stream, *batch);
      check_record_sizes(*batch);
      writer->foresee(*batch);
      co_await all.add(std::move(*batch));
    }
    writer->end_input();
    co_await insert_all(session, writer, all);
  } else {
    while (std::optional<Batch> batch = co_await rows.next()) {
      if (target.stream) check_record_sizes(*batch);
      co_await writer->write(std::move(*batch));
    }
  }
  co_return co_await writer->finish();
}

Command insert_command(Binder& binder, const PgQuery__InsertStmt& insert) {
  Target target(binder, *insert.relation);
  Environment& environment = binder.environment;
  environment.context.has_used_now = std::make_shared<bool>(!environment.later_parameters.empty());
  std::set<size_t> listed;
  if (target.stream) {
    if (environment.parameters) prepare_to_place_times(*target.stream, environment);
    if (insert.select_stmt) note_listed_parameters(*insert.select_stmt->select_stmt, listed);
  }
  expr::Context storing = environment.context;
  storing.refuses_unclear_times = target.stream != nullptr;
  // This has all their parameters checked as they are parsed, since drivers add casts to them.
  if (insert.select_stmt && insert.select_stmt->select_stmt->n_values_lists > 0)
    environment.context = storing;
  const auto bind_rows = [&](bool is_first) {
    place_local_parameters(environment);
    Plan plan = bind_insert(binder, insert, target.columns(), storing);
    if (!storing.may_be_stored) return plan;
    if (is_first && *storing.has_used_now)
      target.gets_other_keys_again = keys_follow_clock(environment, insert, *target.stream, storing, plan);
    place_stored_times(plan, target.stream->event_time, storing);
    return plan;
  };
  Plan plan = bind_rows(true);
  target.may_get_reference_rows = binder.needs_confirmed_catalog;
  if (insert.n_returning_list > 0) return returning_command(binder, insert, target, std::move(plan));
  if (insert.on_conflict_clause) {
    Command command = upsert_command(binder, insert, target, std::move(plan));
    command.stored_parameters = listed;
    return command;
  }
  Command command{.rows_per_execution = count_plain_values(insert, plan),
                  .inserts_records = target.stream != nullptr,
                  .stored_parameters = listed,
                  .takes_table_zone = target.stream != nullptr};
  if (std::optional<Batch> batch = parameters_as_rows(environment, insert, target)) {
    command.run = [target, batch = std::move(*batch)](SessionState& session) {
      return insert_batch(session, target, batch);
    };
    return command;
  }
  for (size_t set = 1; set < environment.parameter_sets.size(); ++set) {
    environment.set_parameters(environment.parameter_sets[set]);
    binder.copied_nodes = 0;
    Plan more = bind_rows(false);
    std::ranges::move(std::get<Values>(more.source).rows,
                      std::back_inserter(std::get<Values>(plan.source).rows));
  }
  command.run = [target, plan = std::move(plan), traits = PlanTraits(binder)](SessionState& session) mutable {
    return inserted(insert_rows(session, target, std::move(plan), traits));
  };
  return command;
}

Command truncate_command(Binder& binder, const PgQuery__TruncateStmt& truncate) {
  std::set<uint32_t> listed;
  std::vector<catalog::Step> steps;
  for (const Node* relation : MILLRACE_LIST(truncate, relations)) {
    const Target target(binder, *relation->range_var, Right::kTruncate);
    refuse_if(target.stream != nullptr, "TRUNCATE on a stream table (use DELETE)");
    catalog::ReferenceTable table = *target.reference;
    table.rows = BatchBuilder(types_of(table.columns)).view();
    if (listed.insert(table.id).second) steps.emplace_back(catalog::ReplaceReferenceTable{std::move(table)});
  }
  return changing(binder.environment, std::move(steps), "TRUNCATE TABLE");
}

Command call_command(Binder& binder, const PgQuery__CallStmt& call) {
  const std::string name(strings_of(MILLRACE_LIST(*call.funccall, funcname)).back());
  const Nodes nodes = MILLRACE_LIST(*call.funccall, args);
  if (name == "pause_merges") return pause_merges_command(binder, nodes);
  if (name == "confirm_time") return confirm_time_command(binder, nodes);
  if (name == "redate_erasures") return redate_erasures_command(binder, nodes);
  if (name == "erase") return erase_command(binder, nodes);
  const Procedure& procedure = find_procedure(name);
  if (nodes.size() != procedure.types.size() + 1) {
    throw Error(code::kUndefinedFunction, "the arguments of {} are ({})", procedure.name,
                procedure.signature);
  }
  std::vector<Expr> args{binder.constant(*nodes[0], expr::kText, "CALL").value_or(expr::null())};
  const partition::TablePtr table = bind_called_table(binder, args.front(), procedure.right);
  if (table && table->valid_from)
    throw Error(code::kWrongObjectType, "{} is not for dimensions, and \"{}\" is one", procedure.name,
                table->name);
  for (const Type type : procedure.types)
    args.push_back(binder.constant(*nodes[args.size()], type, "CALL").value_or(expr::null()));
  return {.run = [table, &procedure,
                  args](SessionState& session) { return call_procedure(session, table, procedure, args); },
          .takes_table_zone = true};
}

}  // namespace millrace::query
