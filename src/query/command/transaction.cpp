// Transactions. Changes to the catalog and to reference tables wait in the session's draft until COMMIT.
// Records are saved at once.
#include "base/finalized.h"
#include "catalog/access/fence.h"
#include "catalog/access/tombstones.h"
#include "catalog/model/single_sign_on.h"
#include "query/bind/names.h"
#include "query/command/rowset.h"
#include "query/parse/errors.h"
#include "query/pooled_zone.h"

namespace millrace::query {
namespace {

using Block = SessionState::Block;
using Health = Block::Health;

constexpr size_t kSavepointsMax = 10'000;

Error cannot_undo() {
  return {sqlstate::kUnsupported,
          "ROLLBACK cannot undo writes to a stream table: each was saved when its statement returned"};
}

void begin(SessionState& session, Nodes characteristics) {
  Settings inside = session.settings;
  set_characteristics(inside, characteristics, "");
  session.check_characteristics(inside);
  session.save_settings();
  session.settings = std::move(inside);
  if (session.block)
    return session.warn(Error(code::kActiveTransaction, "there is already a transaction in progress"));
  session.block = Block();
}

// Closes the cursors that are not held. Returns how many were declared before the transaction.
uint64_t end_transaction(SessionState& session) {
  std::erase_if(session.cursors, [](const auto& named) { return !named.second->outlasts_transaction; });
  if (session.portals) session.portals->close_since(0);
  const std::optional<SessionState::Current> ended = std::exchange(session.current, std::nullopt);
  return ended ? ended->cursors_declared : session.cursors_declared;
}

std::optional<Block> leave_block(SessionState& session) {
  if (!session.block) session.warn(Error(code::kNoTransaction, "there is no transaction in progress"));
  return std::exchange(session.block, std::nullopt);
}

// Returns the settings that a commit would have left.
Settings roll_back_settings(SessionState& session) {
  SessionState::SettingsAfter after = std::move(session.save_settings());
  session.settings_after.reset();
  session.settings = std::move(after.rollback);
  return std::move(after.commit);
}

Task<> commit_with_settings(SessionState& session) {
  for (auto& [table, hold] : std::exchange(session.holds, {})) co_await hold.commit();
  if (!session.settings_after) co_return co_await session.commit();
  Settings settings = roll_back_settings(session);
  co_await session.commit();
  session.settings = std::move(settings);
}

std::string roll_back(SessionState& session) {
  const uint64_t writes = session.writes();
  leave_block(session);
  roll_back_settings(session);
  session.undo_changes();
  session.audit.roll_back();
  session.close_cursors_since(end_transaction(session));
  session.holds.clear();
  if (writes == 0) return "ROLLBACK";
  session.effects.end_transaction();  // This error tells of them.
  throw cannot_undo();
}

Task<> commit_transaction(SessionState& session) {
  const uint64_t cursors_before = end_transaction(session);
  try {
    co_await commit_with_settings(session);
  } catch (const Error&) {
    session.close_cursors_since(cursors_before);
    throw;
  }
}

Task<std::string> commit(SessionState& session) {
  if (session.block && session.block->health == Health::kAborted) co_return roll_back(session);
  if (const std::optional<Block> block = leave_block(session); block && !block->is_whole)
    session.holds.clear();
  co_await commit_transaction(session);
  co_return "COMMIT";
}

std::string run_savepoint(SessionState& session, const PgQuery__TransactionStmt& statement) {
  if (!session.block) throw Error(code::kNoTransaction, "savepoints can only be used in transaction blocks");
  Block& block = *session.block;
  const std::string name = statement.savepoint_name;
  if (statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT) {
    if (block.savepoints.size() >= kSavepointsMax)
      throw Error(sqlstate::kLimitExceeded, "a transaction can have at most {} savepoints", kSavepointsMax);
    SessionMemory::Held memory =
        session.memory.hold(2 * sizeof(Block::Savepoint), SessionMemory::Use::kRunning);
    block.savepoints.push_back({name, session.draft, session.temporary, session.settings,
                                session.settings_after->commit, session.writes(), block.health,
                                session.cursors_declared, block.is_whole, session.audit.savepoint(),
                                std::move(memory)});
    return "SAVEPOINT";
  }
  const auto found =
      std::ranges::find(block.savepoints.rbegin(), block.savepoints.rend(), name, &Block::Savepoint::name);
  if (found == block.savepoints.rend())
    throw Error(code::kUndefinedSavepoint, "savepoint \"{}\" does not exist", name);
  if (statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE) {
    block.savepoints.erase(found.base() - 1, block.savepoints.end());
    return "RELEASE";
  }
  if (found->writes != session.writes()) throw cannot_undo();
  session.close_cursors_since(found->cursors_declared);
  session.draft = found->draft;
  session.temporary = found->temporary;
  session.audit.roll_back(found->audited);
  session.settings = found->settings;
  session.settings_after->commit = found->settings_at_commit;
  block.health = found->health;
  block.is_whole = found->is_whole;
  block.savepoints.erase(found.base(), block.savepoints.end());
  return "ROLLBACK";
}

Task<ExecutionPtr> run(SessionState& session, const PgQuery__TransactionStmt& statement) {
  refuse_if(statement.chain, "AND CHAIN");
  switch (statement.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      begin(session, MILLRACE_LIST(statement, options));
      co_return completed(statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN
                              ? "BEGIN"
                              : "START TRANSACTION");
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      co_return completed(co_await commit(session));
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      co_return completed(roll_back(session));
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      co_return completed(run_savepoint(session, statement));
    default:
      unsupported("two-phase commit");
  }
}

bool ends_failure(const Node& statement) {
  if (!is(&statement, PG_QUERY__NODE__NODE_TRANSACTION_STMT)) return false;
  const PgQuery__TransactionStmtKind kind = statement.transaction_stmt->kind;
  return kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO;
}

}  // namespace

void SessionState::check_not_aborted(const Node& statement) const {
  if (!block || block->health != Health::kAborted || ends_failure(statement)) return;
  throw Error(code::kFailedTransaction,
              "current transaction is aborted, commands ignored until end of transaction block");
}

void SessionState::note_statement() {
  renew_limits();
  in_transaction() ? effects.end_statement() : effects.end_transaction();
  statement_began = text_arrived.value_or(engine.runtime().wall_time());
  if (current && std::exchange(current->begins_anew, false)) current->began = statement_began;
  if (current && in_transaction()) return;
  current = {statement_began, cursors_declared};
  settings.set("transaction_read_only", settings.show("default_transaction_read_only"));
}

void SessionState::check_characteristics(const Settings& wanted) const {
  if (!current->has_queried && (!block || block->savepoints.empty())) return;
  const auto changes = [&](std::string_view name) { return wanted.show(name) != settings.show(name); };
  if (changes("transaction_isolation") ||
      (changes("transaction_read_only") && wanted.show("transaction_read_only") == "off")) {
    throw Error(code::kActiveTransaction,
                "READ WRITE and ISOLATION LEVEL must be set before any query or savepoint");
  }
}

// They may hold rows that are being undone.
void SessionState::close_cursors_since(uint64_t declared) {
  std::erase_if(cursors, [&](const auto& named) { return named.second->number >= declared; });
  if (portals) portals->close_since(declared);
}

void SessionState::check_writable() const {
  if (settings.show("transaction_read_only") == "on")
    throw Error(code::kReadOnlyTransaction, "cannot write in a read-only transaction");
  refuse_if(settings.show("transaction_isolation") == "repeatable read", "writing under REPEATABLE READ");
  refuse_if(settings.show("search_path") == "pg_catalog", "writing while the search_path lacks public");
}

void SessionState::check_may_change() const {
  check_writable();
  if (!block || block->health == Health::kSound) return;
  throw Error(code::kFailedTransaction,
              "a statement of this transaction has failed, so it can only read, and write to stream tables");
}

void SessionState::note_write() {
  effects.note_write();
  if (current && in_transaction()) ++current->writes;
}

SessionState::SettingsAfter& SessionState::save_settings() {
  return settings_after ? *settings_after : settings_after.emplace(settings, settings);
}

Task<> SessionState::show_catalog_to(Environment& environment) {
  environment.shared_catalog = co_await draft.catalog();
  environment.catalog = temporary.laid_over(environment.shared_catalog, login.user);
  environment.committed_catalog = draft.base();
}

void SessionState::undo_changes() {
  take_draft();
  temporary = committed_temporary;
}

Task<> SessionState::commit() {
  TemporaryTables kept = std::exchange(temporary, committed_temporary);
  kept.apply_on_commit();
  try {
    if (!draft.empty() || audit.awaits_commit()) co_await commit_draft();
  } catch (const Error& error) {
    // A commit is whole or absent, also as these tables tell it.
    if (!error.is(sqlstate::kUnavailable) || kept == committed_temporary) throw;
    if (error.message().starts_with(catalog::kChangeIsMade)) {
      temporary = committed_temporary = kept;
    } else {
      ended_by = Error(code::kTerminated,
                       "terminating connection, since a commit that changed its temporary tables may or may "
                       "not have been made");
    }
    throw;
  }
  temporary = committed_temporary = kept;
}

Task<> SessionState::commit_draft() {
  TransactionState taken = take_draft();
  taken.set_asked_at(input_arrived_at);
  std::vector<catalog::Dropped> cascaded = co_await taken.cascaded();
  check_login();
  ++commits;
  try {
    co_await audit.commit(std::move(cascaded), std::move(taken).save());
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) --commits;
    throw;
  }
}

// The statement goes on afterwards, and can be cancelled again.
Task<partition::TablePtr> SessionState::commit_definition(partition::TablePtr table) {
  ++commits;
  draft.set_asked_at(input_arrived_at);
  try {
    table = co_await draft.save_definition(table, audit);
  } catch (const Error& error) {
    if (error.is(sqlstate::kUnavailable)) {
      note_write();
    } else {
      --commits;
    }
    throw;
  }
  --commits;
  note_write();
  co_return table;
}

Task<> SessionState::commit_unless_in_transaction() {
  if (!in_transaction()) co_await commit();
}

uint64_t Session::commits() const { return state_->commits; }

void Session::note_input(Instant arrived_at) { state_->input_arrived_at = arrived_at; }

void Session::group_statements() {
  if (!state_->in_transaction()) state_->effects.end_transaction();
  state_->grouping = true;
}

Error Session::as_told(const Error& error, bool can_roll_back) const {
  const Error explained =
      error.is("22007") && is_zone_in_doubt(state_->settings)
          ? Error(
                error.code(),
                "{}. This session's zone is in doubt until the upgrade is finalized, since a PgBouncer that "
                "has "
                "run since 0.5.0 asks for UTC also for clients that state no zone. Restart such a pooler. To "
                "state UTC, name it Etc/UTC",
                error.message())
          : error;
  return state_->effects.as_told(explained, can_roll_back && state_->block);
}

void Session::group_statements_of_text() {
  group_statements();
  state_->text_arrived = state_->engine.runtime().wall_time();
}

Task<> Session::commit_group() {
  state_->grouping = false;
  state_->text_arrived.reset();
  state_->effects.end_statement();
  if (state_->block) co_return;
  try {
    co_await commit_transaction(*state_);
  } catch (const Error&) {
    state_->running.resume_last();
    throw;
  }
  state_->effects.end_transaction();
}

void Session::prolong_group() {
  if (state_->current) {
    state_->current->begins_anew = true;
    state_->current->writes = 0;
  }
  if (state_->portals) state_->portals->close_since(0);
}

void Session::note_failure() {
  for (const auto& [name, cursor] : state_->cursors) {
    cursor->has_failed |= cursor->is_fetching;
    if (cursor->has_failed) cursor->rows.abandon();
  }
  state_->grouping = false;
  state_->text_arrived.reset();
  if (std::optional<Block>& block = state_->block) {
    const bool goes_on = state_->writes() > 0 && !state_->has_changes() && block->health != Health::kAborted;
    block->health = goes_on ? Health::kImpaired : Health::kAborted;
    if (!std::exchange(block->fails_for_aside, false)) block->is_whole = false;
    state_->effects.end_statement();
  } else {
    state_->effects.end_transaction();
    state_->close_cursors_since(end_transaction(*state_));
    roll_back_settings(*state_);
    state_->holds.clear();
    state_->audit.roll_back();
  }
  state_->undo_changes();
}

Session::Transaction Session::transaction() const {
  if (!state_->block) return Transaction::kIdle;
  return state_->block->health == Health::kAborted ? Transaction::kAborted : Transaction::kOpen;
}

Task<> change_catalog(SessionState& session, const Environment& environment, std::vector<catalog::Step> steps,
                      std::string_view tolerated) {
  session.check_may_change();
  if (!environment.catalog->users.contains(catalog::kOidcRole) &&
      std::ranges::any_of(steps, catalog::needs_oidc_role))
    refuse_until_finalized("single sign-on");
  // This may repeat a statement that dropped the name, gave it anew and then failed.
  if (!tolerated.empty()) {
    for (const catalog::Name& name : catalog::names_given_by(catalog::Together{steps}))
      or_throw(co_await session.engine.catalog.await_removal_of(name));
  }
  try {
    TemporaryTables temporary = session.temporary;
    steps = temporary.take_steps(std::move(steps), session.memory);
    session.draft.add(shared_catalog(environment), std::move(steps),
                      {session.author(), environment.rights_used}, session.audit.savepoint());
    session.temporary = temporary;
  } catch (const Error& error) {
    if (!error.is(tolerated)) throw;
    session.notice_skipping(error);
  }
  co_await session.commit_unless_in_transaction();
}

Task<> create_reference_table(SessionState& session, const Environment& environment,
                              catalog::ReferenceTable table, PgQuery__OnCommitAction on_commit,
                              bool if_not_exists) {
  const std::string_view tolerated = if_not_exists ? sqlstate::kDuplicateTable : "";
  if (!is_temporary(*environment.catalog, table.name)) {
    catalog::Step step = catalog::CreateReferenceTable{std::move(table)};
    co_return co_await change_catalog(session, environment,
                                      with_owner(environment, std::move(step), catalog::bit(Right::kAdmin)),
                                      tolerated);
  }
  session.check_may_change();
  if (is_temporary(session.engine.catalog.state()->next_id))
    throw Error(sqlstate::kLimitExceeded, "the cluster has used up the ids that temporary tables need");
  using enum TemporaryTables::OnCommit;
  try {
    session.temporary.create(std::move(table),
                             on_commit == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP          ? kDrop
                             : on_commit == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS ? kDeleteRows
                                                                                             : kPreserveRows,
                             session.memory);
  } catch (const Error& error) {
    if (!error.is(tolerated)) throw;
    session.notice_skipping(error);
  }
  co_await session.commit_unless_in_transaction();
}

// A statement that has paused a subscription has taken the catalog anew, without the temporary tables.
const CatalogPtr& shared_catalog(const Environment& environment) {
  return environment.catalog->schemas.contains(kTemporarySchema) ? environment.shared_catalog
                                                                 : environment.catalog;
}

Command transaction_command(const PgQuery__TransactionStmt& statement) {
  return {{}, [&statement](SessionState& session) { return run(session, statement); }};
}

}  // namespace millrace::query
