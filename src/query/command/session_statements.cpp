// SET and set_config, and forgetting prepared statements and cursors.
#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "base/finalized.h"
#include "query/command/rowset.h"
#include "query/parse/errors.h"
#include "query/pooled_zone.h"

namespace millrace::query {

std::string setting_value(const PgQuery__VariableSetStmt& set) {
  if (is(set.args[0], PG_QUERY__NODE__NODE_TYPE_CAST)) {  // Only SET TIME ZONE INTERVAL has one.
    const std::string offset = literal_text(*set.args[0]->type_cast->arg);
    refuse_if(set.args[0]->type_cast->type_name->n_typmods > 0 && !offset.contains(':'),
              "a time zone as an interval with its unit outside the quotes");
    return fmt::format("INTERVAL '{}'", offset);
  }
  std::vector<std::string> words;
  const bool are_names = absl::EqualsIgnoreCase(set.name, "search_path");
  for (const Node* arg : MILLRACE_LIST(set, args))
    words.push_back(are_names ? quote_name(literal_text(*arg)) : literal_text(*arg));
  return fmt::format("{}", fmt::join(words, ", "));
}

namespace {

void forget_named_statements(SessionState& session) {
  session.prepared.erase(session.prepared.upper_bound(""), session.prepared.end());
}

// In PgBouncer's very words, each of whose statements has a semicolon.
bool is_poolers_utc(const Statement& statement) {
  return statement.text() == "SET TimeZone='UTC'" && statement.source().starts_with("SET ") &&
         statement.source().ends_with("';");
}

void apply(Settings& settings, const Statement& statement) {
  if (!has_layout_8() && is_poolers_utc(statement)) return take_utc_from_pooler(settings);
  const PgQuery__VariableSetStmt& set = *statement.tree().variable_set_stmt;
  const std::string_view name = set.name;
  switch (set.kind) {
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE:
      return settings.set(name, setting_value(set));
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL: {
      const std::string read_only = settings.show("transaction_read_only");
      const std::string isolation = settings.show("transaction_isolation");
      settings.reset_all();
      settings.set("transaction_isolation", isolation);
      return settings.set("transaction_read_only", read_only);
    }
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI:
      refuse_if(name == "TRANSACTION SNAPSHOT", "SET TRANSACTION SNAPSHOT");
      return set_characteristics(settings, MILLRACE_LIST(set, args), name == "TRANSACTION" ? "" : "default_");
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT:
      return settings.set(name, settings.show(name));
    default:
      if (name != "session_authorization" && name != "role") settings.reset(name);
  }
}

// A local change has no effect outside a transaction.
void change_settings(SessionState& session, bool is_local, const std::function<void(Settings&)>& change) {
  if (!session.in_transaction()) {
    if (!is_local) change(session.settings);
    return;
  }
  SessionState::SettingsAfter& after = session.save_settings();
  Settings wanted = session.settings;
  change(wanted);
  session.check_characteristics(wanted);
  session.settings = std::move(wanted);
  if (!is_local) change(after.commit);
}

bool is_of_one_transaction(std::string_view name) {
  return absl::StartsWithIgnoreCase({name.data(), name.size()}, "transaction");
}

std::string run_set(SessionState& session, const Statement& statement) {
  const PgQuery__VariableSetStmt& set = *statement.tree().variable_set_stmt;
  const bool is_local = set.is_local || is_of_one_transaction(set.name);
  if (is_local && !session.in_transaction())
    session.warn(Error(code::kNoTransaction, "this SET only has an effect in a transaction block"));
  change_settings(session, is_local, [&](Settings& settings) { apply(settings, statement); });
  const bool resets = set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET ||
                      set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL;
  return resets ? "RESET" : "SET";
}

std::string run_deallocate(SessionState& session, const std::string& name) {
  if (name.empty()) {
    forget_named_statements(session);
    return "DEALLOCATE ALL";
  }
  if (session.prepared.erase(name) == 0) throw undefined_statement(name);
  return "DEALLOCATE";
}

std::string run_close(SessionState& session, const std::string& name) {
  if (name.empty()) {
    session.close_cursors_since(0);
    return "CLOSE CURSOR ALL";
  }
  if (session.portals && session.portals->has(name)) {
    session.portals->close(name);
  } else if (session.cursors.erase(name) == 0) {
    throw undefined_cursor(name);
  }
  return "CLOSE CURSOR";
}

std::string run_discard(SessionState& session, const PgQuery__DiscardStmt& discard) {
  if (discard.target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) {
    session.temporary.drop_all();
    if (!session.in_transaction()) session.committed_temporary = session.temporary;
    return "DISCARD TEMP";
  }
  if (discard.target != PG_QUERY__DISCARD_MODE__DISCARD_ALL) return "DISCARD";
  if (session.block)
    throw Error(code::kActiveTransaction, "DISCARD ALL cannot run inside a transaction block");
  session.close_cursors_since(0);
  forget_named_statements(session);
  session.temporary = session.committed_temporary = {};
  session.settings.reset_all();
  session.settings_after.reset();
  return "DISCARD ALL";
}

// As in PostgreSQL, a query that gives no row changes nothing.
Task<ExecutionPtr> run_set_config(SessionState& session, Query query, PlanTraits traits,
                                  std::vector<SettingChange> changes) {
  const Schema columns = query.columns();
  Rowset result(session, std::move(query.plan), std::move(traits));
  const Batch rows = co_await result.all();
  if (rows.rows == 0) changes.clear();
  for (const SettingChange& change : changes) {
    change_settings(session, change.is_local || is_of_one_transaction(change.name),
                    [&](Settings& settings) { change.apply_to(settings); });
  }
  co_return give_known_rows(session, columns, rows);
}

template <class Run>
Command tagged(Run run) {
  return {{}, [run](SessionState& session) { return at_once(completed(run(session))); }};
}

}  // namespace

void set_characteristics(Settings& settings, Nodes definitions, std::string_view prefix) {
  for (const auto& [name, value] : options_of(definitions)) {
    if (name == "transaction_deferrable") continue;
    refuse_if(value == "serializable", "the isolation level SERIALIZABLE");
    refuse_if(value == "repeatable read" && !prefix.empty(), "REPEATABLE READ for a whole session");
    settings.set(fmt::format("{}{}", prefix, name), *value);
  }
}

Command set_config_command(Binder& binder, Query query) {
  refuse_if(binder.subscribes, "set_config beside subscribe()");
  Schema columns = query.columns();
  return {std::move(columns), [query = std::move(query), traits = PlanTraits(binder),
                               changes = binder.setting_changes](SessionState& session) mutable {
            return run_set_config(session, std::move(query), traits, std::move(changes));
          }};
}

std::optional<Command> session_command(const SessionState& session, const Statement& statement) {
  const Node& node = statement.tree();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      return show_command(session, *node.variable_show_stmt);
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return fetch_command(session, *node.fetch_stmt);
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return tagged([statement](SessionState& state) { return run_set(state, statement); });
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      return transaction_command(*node.transaction_stmt);
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return tagged([&](SessionState& state) { return run_deallocate(state, node.deallocate_stmt->name); });
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return tagged(
          [&](SessionState& state) { return run_close(state, node.close_portal_stmt->portalname); });
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      return tagged([&](SessionState& state) { return run_discard(state, *node.discard_stmt); });
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:  // Connection pools send it.
      return tagged([](SessionState&) { return "UNLISTEN"; });
    default:
      return std::nullopt;
  }
}

}  // namespace millrace::query
