#include "query/session.h"

#include <absl/strings/str_replace.h>

#include "base/refusable.h"
#include "base/stoppable.h"
#include "catalog/model/roles.h"
#include "expr/evaluator.h"
#include "format/readers/local_times.h"
#include "query/column_room.h"
#include "query/command/contention.h"
#include "query/command/rowset.h"
#include "query/deadline.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// Longer statements, and those that an array or a view may make so, are bound on a worker.
constexpr size_t kShortStatementBytes = 8192;
constexpr size_t kPreparedMax = 10'000;

using ParameterTypes = std::vector<std::optional<Type>>;
// More than one only for a batch.
using ParameterSets = std::vector<std::vector<Column>>;

// A command, with all that it refers to.
struct Bound {
  Statement statement;
  Binder binder;
  Command command;
};

// It has no catalog yet.
Environment environment_of(const SessionState& session) {
  const Timestamp now = session.current->began;
  return {.virtual_tables = &session.engine.virtual_tables,
          .user = session.login.user,
          .pid = session.activity.pid,
          .settings = session.settings,
          .context = {session.settings.show("TimeZone"), now,
                      date_order_in(session.settings.show("DateStyle")), session.statement_began - now}};
}

bool works_on_rows(const Statement& statement) {
  constexpr std::array kWithRows = {PG_QUERY__NODE__NODE_SELECT_STMT, PG_QUERY__NODE__NODE_INSERT_STMT,
                                    PG_QUERY__NODE__NODE_UPDATE_STMT, PG_QUERY__NODE__NODE_DELETE_STMT,
                                    PG_QUERY__NODE__NODE_COPY_STMT};
  return std::ranges::count(kWithRows, statement.tree().node_case) > 0;
}

Task<std::shared_ptr<Bound>> bind_by_copy(SessionState& session, Environment given, Statement statement) {
  session.check_login();
  co_await session.show_catalog_to(given);
  const size_t runs = std::max<size_t>(1, given.parameter_sets.size());
  const bool is_long = statement.text().size() * runs > kShortStatementBytes ||
                       !given.array_parameters.empty() || !given.catalog->plain_views.empty();
  auto work = [statement = std::move(statement), given = std::move(given)] {
    const auto bind_it = [&] {
      const auto bound = std::make_shared<Bound>(statement, Binder{given});
      bound->command = bind_command(bound->binder, bound->statement);
      return bound;
    };
    // A definition may be what frees a full node.
    return works_on_rows(statement) ? Refusable::run(statement.memory_bytes(), bind_it) : bind_it();
  };
  Runtime& runtime = session.engine.runtime();
  if (is_long) co_return co_await offload_stoppable(runtime, Priority::kIntake, std::move(work));
  co_return co_await compute_here_if_short(runtime, Priority::kIntake, std::move(work));
}

// Whether the partitions of what it reads vouch for this node's copy. Writes are fenced by theirs instead.
Task<Result<>> confirm_reads(SessionState& session, const Bound& bound) {
  const Environment& environment = bound.binder.environment;
  const auto ids = std::views::keys(environment.relations_used);
  const std::vector<uint32_t> relations(ids.begin(), ids.end());
  std::vector<uint32_t> needed = relations;
  // Such a query may do without all of a table's partitions.
  if (session.settings.allows_incomplete())
    std::erase_if(needed,
                  [&](uint32_t id) { return catalog::find(environment.catalog->tables, id) != nullptr; });
  const Result<> defined = co_await session.engine.catalog.confirm_definitions(needed);
  co_return defined ? co_await session.engine.catalog.confirm_rights(relations) : defined;
}

// While the catalog is out of reach, records are read and written by this node's copy of it. That may be old,
// so it is no ground for refusing a statement, and no source of a reference table's rows.
Task<std::shared_ptr<Bound>> bind(SessionState& session, Environment environment, Statement statement) {
  session.current->has_queried = true;
  if (!co_await session.engine.try_to_confirm_catalog()) {
    std::string doubt = "which this statement needs";
    try {
      // Asking can bring a newer copy.
      while (true) {
        Environment unconfirmed = environment;
        unconfirmed.may_be_stale = true;
        const std::shared_ptr<Bound> bound =
            co_await bind_by_copy(session, std::move(unconfirmed), statement);
        if (bound->binder.needs_confirmed_catalog) break;
        if (const Result<> confirmed = co_await confirm_reads(session, *bound); !confirmed) {
          doubt = fmt::format("and {}", confirmed.error().message());
          break;
        }
        if (bound->binder.environment.shared_catalog == co_await session.draft.catalog()) co_return bound;
        if (co_await session.engine.confirm_catalog())
          co_return co_await bind_by_copy(session, environment, statement);
      }
    } catch (const Error& refusal) {
      doubt = fmt::format("to confirm this refusal: {}", refusal.message());
    }
    if (!co_await session.engine.confirm_catalog())
      throw Error(sqlstate::kUnavailable, "this node cannot reach a majority of the catalog, {}", doubt);
  }
  co_return co_await bind_by_copy(session, std::move(environment), std::move(statement));
}

Task<Prepared> load_as_kept(SessionState& session, const std::string& name) {
  const auto found = session.prepared.find(name);
  if (found == session.prepared.end()) throw undefined_statement(name);
  return found->second.load(session.engine.runtime(), session.memory);
}

void check_session_limits(const SessionState& session, size_t bytes) {
  for (const auto& [name, kept] : session.prepared)
    bytes += name.empty() ? 0 : name.size() + kept.parsed_bytes();
  if (session.prepared.size() - session.prepared.count("") >= kPreparedMax ||
      bytes > session.engine.runtime().memory().limit_bytes() / 10)
    throw Error(sqlstate::kLimitExceeded, "this session has too many prepared statements; deallocate some");
}

void keep(SessionState& session, const std::string& name, Prepared prepared) {
  if (session.prepared.contains(name))
    throw Error(code::kDuplicateStatement, "prepared statement \"{}\" already exists", name);
  if (!name.empty()) check_session_limits(session, prepared.statement.memory_bytes());
  session.prepared.try_emplace(name, session.memory, std::move(prepared), name);
}

std::vector<Type> text_by_default(const ParameterTypes& known) {
  std::vector<Type> types;
  for (const std::optional<Type>& type : known) types.push_back(type.value_or(expr::kText));
  return types;
}

// Numbers may differ in scale, since that can depend on the values of parameters.
bool same_columns(const Schema& a, const Schema& b) {
  return std::ranges::equal(
      a, b, [](const Field& x, const Field& y) { return x.name == y.name && x.type.id == y.type.id; });
}

void check_columns(const Prepared& prepared, const Schema& columns) {
  if (prepared.columns && !same_columns(*prepared.columns, columns)) throw changed_result_type();
}

std::optional<Schema> columns_of(const SessionState& session, const Prepared& prepared) {
  if (prepared.statement.text().empty()) return std::nullopt;
  const Node& node = prepared.statement.tree();
  if (is(&node, PG_QUERY__NODE__NODE_FETCH_STMT)) return fetch_command(session, *node.fetch_stmt).columns;
  if (!is(&node, PG_QUERY__NODE__NODE_EXECUTE_STMT)) return prepared.columns;
  const auto found = session.prepared.find(node.execute_stmt->name);
  return found == session.prepared.end() ? std::nullopt : found->second.columns();
}

std::set<size_t> stored_parameters_of(const Bound& bound, size_t count) {
  std::set<size_t> stored = bound.command.stored_parameters;
  for (size_t i = 0; i < count && bound.binder.environment.context.refuses_unclear_times; ++i)
    stored.insert(i);
  return stored;
}

// Its times were read before it was bound, and its name may have come to mean another kind of table.
void check_parameters_were_read_right(const Prepared& prepared, const Bound& bound) {
  if (!prepared.is_outdated ||
      (prepared.takes_table_zone == bound.command.takes_table_zone &&
       prepared.stored_parameters == stored_parameters_of(bound, prepared.parameter_types.size())))
    return;
  *prepared.is_outdated = true;
  throw changed_result_type();
}

Task<Prepared> describe(SessionState& session, Statement statement, ParameterTypes types,
                        ArrayParameters arrays) {
  const Node& node = statement.tree();
  session.audit.start(node);
  session.check_not_aborted(node);
  Prepared prepared{statement, text_by_default(types)};
  if (std::optional<Command> command = session_command(session, prepared.statement)) {
    prepared.columns = std::move(command->columns);
  } else if (is(&node, PG_QUERY__NODE__NODE_EXECUTE_STMT)) {
    prepared.columns = (co_await load_as_kept(session, node.execute_stmt->name)).columns;
  } else if (!is(&node, PG_QUERY__NODE__NODE_PREPARE_STMT)) {
    Environment environment = environment_of(session);
    environment.parameter_types = types;
    std::shared_ptr<Bound> bound = co_await bind(session, environment, statement);
    prepared.parameter_types = text_by_default(bound->binder.environment.parameter_types);
    prepared.array_parameters = bound->binder.environment.array_parameters;
    for (const auto& [index, element] : arrays) {
      refuse_if(!prepared.array_parameters.contains(index), "an array parameter anywhere but in ANY or ALL");
      prepared.array_parameters[index] = element;
    }
    // A parameter's type holds wherever it is used, which may change the result's.
    environment.parameter_types.assign(prepared.parameter_types.begin(), prepared.parameter_types.end());
    environment.array_parameters = prepared.array_parameters;
    if (environment.parameter_types != types || !arrays.empty())
      bound = co_await bind_by_copy(session, environment, statement);
    prepared.columns = std::move(bound->command.columns);
    prepared.rows_per_execution = bound->command.rows_per_execution;
    prepared.inserts_records = bound->command.inserts_records;
    prepared.takes_table_zone = bound->command.takes_table_zone;
    prepared.stored_parameters = stored_parameters_of(*bound, prepared.parameter_types.size());
    if (std::ranges::count(prepared.parameter_types, expr::kTimestamp) > 0)
      prepared.is_outdated = std::make_shared<bool>();
  }
  session.audit.forget();
  co_return prepared;
}

Task<Prepared> load(SessionState& session, std::string name) {
  const Prepared kept = co_await load_as_kept(session, name);
  if (!kept.is_outdated || !*kept.is_outdated) co_return kept;
  if (!session.current) session.note_statement();
  Prepared renewed =
      co_await describe(session, kept.statement, {kept.parameter_types.begin(), kept.parameter_types.end()},
                        kept.array_parameters);
  // The client goes by these.
  renewed.columns = kept.columns;
  renewed.declared_oids = kept.declared_oids;
  KeptStatement successor(session.memory, std::move(renewed), name);
  session.prepared.insert_or_assign(name, std::move(successor));
  co_return co_await load_as_kept(session, name);
}

Task<ExecutionPtr> run(SessionState& session, Prepared prepared, ParameterSets sets,
                       std::vector<Column> later_parameters = {});

Task<ExecutionPtr> run_prepare(SessionState& session, Statement statement) {
  const PgQuery__PrepareStmt& prepare = *statement.tree().prepare_stmt;
  ParameterTypes types;
  ArrayParameters arrays;
  for (const Node* type : MILLRACE_LIST(prepare, argtypes)) {
    const std::optional<Type> element = element_type_of(*type->type_name);
    if (element) arrays[types.size()] = {element->id};
    types.emplace_back(element ? expr::kText : Type{type_of(*type->type_name).id});
  }
  keep(session, prepare.name,
       co_await describe(session, statement.part(*prepare.query), std::move(types), std::move(arrays)));
  co_return completed("PREPARE");
}

// See Prepared::takes_table_zone.
Column argument_of(Binder& binder, const Node& node, Type type, bool awaits_zone) {
  const Expr value = *binder.constant(node, type, "EXECUTE");
  if (!awaits_zone || type != expr::kTimestamp) return expr::repeat(value);
  const auto read_in = [&](std::string zone, bool lacks_zone) {
    Binder other{binder.environment};
    other.environment.context.zone = std::move(zone);
    other.environment.context.lacks_zone = lacks_zone;
    return *other.constant(node, type, "EXECUTE");
  };
  try {
    read_in("UTC", true);
    return expr::repeat(value);
  } catch (const format::MissingZone&) {
    const Expr in_utc = read_in("UTC", false);
    const Expr local = expr::cast(in_utc, expr::kLocalTimestamp);
    // LOCALTIMESTAMP and CURRENT_DATE depend on the zone themselves.
    const bool is_given =
        in_utc != read_in("<+01>-01", false) && expr::cast(local, type, binder.environment.context) == value;
    return expr::repeat(is_given ? local : value);
  }
}

// NULL if it would not be valid then.
Column later_argument_of(Environment environment, const Node& node, Type type, bool awaits_zone) {
  environment.context.now = a_later_time(*environment.context.now);
  Binder binder{std::move(environment)};
  try {
    return argument_of(binder, node, type, awaits_zone);
  } catch (const Error& error) {
    if (!error.code().starts_with("22")) throw;
    return expr::repeat(expr::null(type));
  }
}

Task<ExecutionPtr> run_execute(SessionState& session, Statement statement, bool may_retry = true) {
  const PgQuery__ExecuteStmt& execute = *statement.tree().execute_stmt;
  Environment environment = environment_of(session);
  co_await session.show_catalog_to(environment);
  environment.parameters.emplace();
  Prepared prepared = co_await load(session, execute.name);
  if (execute.n_params != prepared.parameter_types.size()) {
    throw Error(code::kSyntax, "wrong number of parameters for prepared statement \"{}\"", execute.name);
  }
  if (prepared.statement.text().empty()) co_return completed("EXECUTE");
  const auto evaluate = [environment, statement, types = prepared.parameter_types,
                         stored = prepared.stored_parameters, awaits_zone = prepared.takes_table_zone] {
    Binder binder{environment};
    const auto has_used_now = binder.environment.context.has_used_now = std::make_shared<bool>();
    std::vector<Column> values;
    std::vector<Column> later;
    for (const Node* node : MILLRACE_LIST(*statement.tree().execute_stmt, params)) {
      binder.environment.context.refuses_unclear_times = stored.contains(values.size());
      values.push_back(argument_of(binder, *node, types[values.size()], awaits_zone));
      later.push_back(*has_used_now
                          ? later_argument_of(binder.environment, *node, types[later.size()], awaits_zone)
                          : values.back());
    }
    if (!*has_used_now) later.clear();
    return std::pair(std::move(values), std::move(later));
  };
  auto [parameters, later] =
      co_await compute_here_if_short(session.engine.runtime(), Priority::kIntake, evaluate);
  try {
    co_return co_await run(session, prepared, {std::move(parameters)}, std::move(later));
  } catch (const Error&) {
    if (!may_retry || !prepared.is_outdated || !*prepared.is_outdated) throw;
  }
  co_return co_await run_execute(session, std::move(statement), false);
}

// A commit that has been sent is not cancelled, and nothing is by a limit that turns out to have changed.
Task<ExecutionPtr> until_deadline(SessionState& session, Task<ExecutionPtr> work) {
  return within(session.engine.runtime(), session.deadline(), std::move(work),
                [&session, commits = session.commits, limit = session.limits.statement_time] {
                  return session.commits == commits && session.limits.statement_time == limit;
                });
}

// Binding can bring a newer catalog, as to a node that was paused or cut off.
Task<ExecutionPtr> run_by_latest_limits(SessionState& session, Command& command) {
  const std::optional<Duration> time_limit = session.limits.statement_time;
  session.renew_limits();
  if (session.limits.statement_time == time_limit) return command.run(session);
  return until_deadline(session, command.run(session));
}

// The most columns that its batches can have. A statement that only defines something has no batches.
size_t width_of(const Bound& bound) {
  if (!works_on_rows(bound.statement)) return 0;
  const Environment& environment = bound.binder.environment;
  size_t width = bound.command.columns ? bound.command.columns->size() : 0;
  for (const uint32_t id : std::views::keys(environment.rights_used)) {
    if (const partition::TablePtr table = catalog::find(environment.catalog->tables, id))
      width = std::max(width, table->schema.size());
  }
  return width;
}

// Only a bound statement knows how much room it needs. But that is large itself, so one that has to wait is
// bound again afterwards.
Task<std::shared_ptr<Bound>> bind_with_room(SessionState& session, std::function<Environment()> environment,
                                            Statement statement, ColumnRoom& room) {
  std::shared_ptr<Bound> bound = co_await bind(session, environment(), statement);
  session.has_bound = true;
  const size_t width = width_of(*bound);
  const auto writes = [](const auto& used) { return (catalog::bit(used.second) & catalog::kAllWrites) != 0; };
  const ColumnUse use = std::ranges::any_of(bound->binder.environment.rights_used, writes)
                            ? ColumnUse::kWriting
                            : ColumnUse::kReading;
  if (std::optional<ColumnRoom> given = try_reserve_columns(session.engine.runtime(), use, width)) {
    room = std::move(*given);
    co_return bound;
  }
  bound.reset();
  room = co_await reserve_columns(session.engine.runtime(), use, width, sqlstate::kOutOfMemory);
  co_return co_await bind(session, environment(), std::move(statement));
}

Environment environment_to_run(const SessionState& session, const Prepared& prepared, ParameterSets sets,
                               std::vector<Column> later_parameters) {
  Environment environment = environment_of(session);
  environment.set_parameters(sets.front());
  environment.later_parameters = std::move(later_parameters);
  environment.context.has_used_now = std::make_shared<bool>(!environment.later_parameters.empty());
  environment.array_parameters = prepared.array_parameters;
  environment.parameter_types.assign(prepared.parameter_types.begin(), prepared.parameter_types.end());
  if (sets.size() > 1) environment.parameter_sets = std::move(sets);
  return environment;
}

Task<ExecutionPtr> bind_and_run(SessionState& session, const Prepared& prepared, const ParameterSets& sets,
                                const std::vector<Column>& later_parameters) {
  ColumnRoom room;
  const std::shared_ptr<Bound> bound = co_await bind_with_room(
      session, [&] { return environment_to_run(session, prepared, sets, later_parameters); },
      prepared.statement, room);
  check_columns(prepared, bound->command.columns.value_or(Schema()));
  check_parameters_were_read_right(prepared, *bound);
  // No snapshot outlasts its statement, so one such statement is all that this level can promise.
  const bool reads_relations = !bound->binder.environment.relations_used.empty();
  refuse_if(reads_relations && std::exchange(session.current->has_read_relations, true) &&
                session.settings.show("transaction_isolation") == "repeatable read",
            "a second statement that reads tables or views under REPEATABLE READ");
  // Opening or closing a feed takes the right to write, but changes no record.
  if (!is(&prepared.statement.tree(), PG_QUERY__NODE__NODE_CALL_STMT))
    co_await isolate_cursors(session, bound->binder.environment);
  co_await session.audit.note_bound(prepared.statement.tree(), bound->binder.environment);
  ExecutionPtr execution = co_await run_by_latest_limits(session, bound->command);
  if (execution->kind() != Execution::Kind::kCommand) execution->keep(std::move(room));
  if (*bound->binder.environment.context.has_used_now) session.effects.note_use_of_now();
  if (session.audit.finish(session.has_changes())) co_await session.audit.saved();
  co_return execution;
}

Task<ExecutionPtr> run(SessionState& session, Prepared prepared, ParameterSets sets,
                       std::vector<Column> later_parameters) {
  const Node& node = prepared.statement.tree();
  session.audit.start(node);
  session.check_not_aborted(node);
  if (const std::optional<Schema> columns = columns_of(session, prepared)) check_columns(prepared, *columns);
  if (is(&node, PG_QUERY__NODE__NODE_FETCH_STMT) || is(&node, PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT))
    co_await session.confirm_limits();
  if (std::optional<Command> command = session_command(session, prepared.statement))
    co_return co_await command->run(session);
  if (is(&node, PG_QUERY__NODE__NODE_PREPARE_STMT))
    co_return co_await run_prepare(session, prepared.statement);
  if (is(&node, PG_QUERY__NODE__NODE_EXECUTE_STMT))
    co_return co_await run_execute(session, prepared.statement);
  for (Contention contention(session.engine.runtime());; co_await contention.pause()) {
    const CatalogPtr before = session.engine.catalog.state();
    try {
      co_return co_await bind_and_run(session, prepared, sets, later_parameters);
    } catch (const Error& error) {
      if (!error.is(sqlstate::kChangedMeanwhile) || !session.draft.empty() ||
          session.effects.has_statement_written() || session.engine.catalog.state() == before ||
          contention.is_over())
        throw;
    }
  }
}

Task<ExecutionPtr> start(SessionState& session, Prepared prepared, ParameterSets sets) {
  Runtime& runtime = session.engine.runtime();
  session.note_statement();
  session.has_bound = false;
  session.running.begin(prepared.statement);
  session.activity.start(prepared.statement, runtime.wall_time());
  runtime.metrics()["sql_statements_total"] += std::ssize(sets);
  return until_deadline(session, run(session, std::move(prepared), std::move(sets)));
}

}  // namespace

Session::Session(Service& service, catalog::Login login)
    : state_(std::make_unique<State>(*service.engine_, std::move(login))) {
  Runtime& runtime = state_->engine.runtime();
  Activity& activity = state_->activity;
  activity.connected_at = activity.changed_at = runtime.wall_time();
  do {
    activity.pid = static_cast<int32_t>(1 + runtime.random() % INT32_MAX);
  } while (!state_->engine.sessions.emplace(activity.pid, state_.get()).second);
}

Session::Session(Service& service, std::string user) : Session(service, catalog::Login{std::move(user)}) {}

Session::~Session() { state_->engine.sessions.erase(pid()); }

Task<CatalogPtr> Session::catalog() { return state_->draft.catalog(); }

int32_t Session::pid() const { return state_->activity.pid; }

bool Session::has_bound() const { return state_->has_bound; }

void Session::set_cancel_key(uint32_t key) { state_->activity.cancel_key = key; }

void Session::audit_to(audit::Log* log, audit::Actor actor) { state_->audit.open(log, std::move(actor)); }

void Session::audit_failure(const Error& cause, const Error& told) {
  state_->running.fail(told);
  state_->audit.fail(cause, told);
}

void Session::log_as(std::optional<std::string_view> sql) { state_->running.log_as(sql); }

Task<> Session::admit() {
  const CatalogPtr catalog = state_->engine.catalog.state();
  const std::string user = state_->login.user;
  const catalog::RoleOptions options = catalog::options_of_user(*catalog, user);
  for (const auto& [name, value] : options.settings) {
    if (!Settings::is_limit(name)) set(name, value, true);
  }
  if (!options.connection_limit || catalog->allows(user, Right::kAdmin)) co_return;
  if (std::cmp_greater(co_await count_sessions(state_->engine, user), *options.connection_limit)) {
    const Error refusal(code::kTooManyConnections, "too many connections for role \"{}\"", user);
    state_->audit.refuse_session(refusal);
    throw Error(refusal);
  }
}

std::optional<std::pair<Duration, Error>> Session::idle_limit() const {
  const bool in_block = transaction() != Transaction::kIdle;
  const std::optional<Duration> limit =
      state_->settings.timeout(in_block ? "idle_in_transaction_session_timeout" : "idle_session_timeout");
  if (!limit) return std::nullopt;
  return std::pair(*limit, Error(in_block ? code::kIdleInTransaction : code::kIdleSession,
                                 "terminating connection due to {} timeout",
                                 in_block ? "idle-in-transaction" : "idle-session"));
}

Task<> Session::await_edits() {
  while (state_->edits.size() > 0) co_await state_->edit_ended.wait();
}

void Session::note_success() {
  state_->running.end();
  for (const auto& [name, cursor] : state_->cursors) cursor->is_fetching = false;
  for (Rowset* rows : state_->rowsets) rows->note_suspended();
}

void Session::note_idle() {
  note_success();
  if (std::exchange(state_->activity.active, false))
    state_->activity.changed_at = state_->engine.runtime().wall_time();
}

void Session::watch_client(std::function<bool(Duration)> test) { state_->has_read_within = std::move(test); }

void Session::on_interrupt(std::function<void(Interrupt)> handler) { state_->interrupt = std::move(handler); }

Task<Prepared> Session::prepare(Statement statement, ParameterTypes parameter_types, ArrayParameters arrays) {
  state_->note_statement();
  state_->running.prepare(statement);
  return describe(*state_, std::move(statement), std::move(parameter_types), std::move(arrays));
}

Task<ExecutionPtr> Session::execute(Prepared prepared, std::vector<Column> parameters) {
  return start(*state_, std::move(prepared), {std::move(parameters)});
}

Task<> Session::execute_batch(Prepared prepared, ParameterSets parameter_sets) {
  invariant(prepared.rows_per_execution.has_value(), "only a plain INSERT runs as a batch");
  co_await start(*state_, std::move(prepared), std::move(parameter_sets));
}

Task<ExecutionPtr> Session::execute(Statement statement) {
  return execute(Prepared{std::move(statement)}, {});
}

Task<Prepared> Session::load_prepared(const std::string& name) { return load(*state_, name); }
void Session::forget_prepared(const std::string& name) { state_->prepared.erase(name); }
SessionMemory& Session::memory() { return state_->memory; }
void Session::keep_prepared(const std::string& name, Prepared prepared) {
  keep(*state_, name, std::move(prepared));
}
std::optional<Schema> Session::columns_of(const Prepared& prepared) const {
  return query::columns_of(*state_, prepared);
}
void Session::check_not_aborted(const Prepared& prepared) const {
  if (!prepared.statement.text().empty()) state_->check_not_aborted(prepared.statement.tree());
}
Task<ExecutionPtr> Session::fetch(const std::string& cursor, size_t rows) {
  const std::string sql = fmt::format("FETCH {} FROM \"{}\"", rows == 0 ? "ALL" : std::to_string(rows),
                                      absl::StrReplaceAll(cursor, {{"\"", "\"\""}}));
  return execute(Statement::parse(sql).at(0));
}
void Session::close_cursor(const std::string& name) {
  state_->cursors.erase(name);
  if (state_->portals) state_->portals->close(name);
}
void Session::set_portals(Portals* portals) { state_->portals = portals; }
uint64_t Session::number_portal() { return state_->cursors_declared++; }
const Schema* Session::cursor_columns(const std::string& name) const {
  const auto found = state_->cursors.find(name);
  return found == state_->cursors.end() ? nullptr : &found->second->columns;
}
std::vector<Error> Session::take_warnings() {
  std::vector<Error> warnings = std::exchange(state_->warnings, {});
  std::erase_if(warnings, [&](const Error& warning) {
    const std::string least = show("client_min_messages");
    return least == "error" || (least == "warning" && warning.is(code::kNotice));
  });
  return warnings;
}
void Session::check_login() const { state_->check_login(); }

std::string Session::show(std::string_view name) const { return state_->settings.show(name); }
bool Session::sets_invalid_aside() const { return state_->settings.expects_aside(); }

void Session::set(std::string_view name, std::string_view value, bool as_default) {
  state_->settings.set(name, value, as_default);
}

std::map<std::string, std::string> Session::take_changed_settings() {
  std::map<std::string, std::string> now = state_->settings.reported();
  std::map<std::string, std::string> changed;
  if (now == state_->reported_settings) return changed;
  std::ranges::set_difference(now, state_->reported_settings, std::inserter(changed, changed.end()));
  state_->reported_settings = std::move(now);
  return changed;
}

}  // namespace millrace::query
