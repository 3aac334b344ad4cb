// Statements, between being bound and being run.
#pragma once

#include <list>

#include "feed/transaction.h"
#include "query/bind/names.h"
#include "query/command/activity.h"
#include "query/command/record_effects.h"
#include "query/command/running_statement.h"
#include "query/command/session_audit.h"
#include "query/command/temporary_tables.h"
#include "query/command/transaction_state.h"
#include "query/exec/streams/stream.h"
#include "query/limits.h"

namespace millrace::query {

using ExecutionPtr = std::unique_ptr<Execution>;

class Rowset;
struct Cursor;

struct Session::State {
  // A BEGIN that has not ended.
  struct Block {
    enum class Health : uint8_t {
      kSound,
      // A statement has failed, and all that the block has done is to save records, which no ROLLBACK could
      // undo. So it goes on, but cannot start to change the catalog.
      kImpaired,
      kAborted,
    };

    // All that ROLLBACK restores.
    struct Savepoint {
      std::string name;
      TransactionState draft;
      TemporaryTables temporary;
      Settings settings;
      Settings settings_at_commit;
      uint64_t writes = 0;
      Health health = Health::kSound;
      uint64_t cursors_declared = 0;
      bool is_whole = true;
      uint64_t audited = 0;
      SessionMemory::Held memory;
    };

    // No statement has failed, but for rows that it set aside. Otherwise COMMIT is no commit of the load.
    bool is_whole = true;
    bool fails_for_aside = false;  // The statement that is failing now does.
    Health health = Health::kSound;
    std::vector<Savepoint> savepoints;
  };

  // What every transaction has, be it a block, a group of statements or a single one.
  struct Current {
    Timestamp began;
    uint64_t cursors_declared = 0;  // Before it.
    uint64_t writes = 0;            // To stream tables, also before a BEGIN in the same text.
    bool has_queried = false;
    bool begins_anew = false;         // See Session::prolong_group().
    bool has_read_relations = false;  // The system's own do not count.
  };

  // What a transaction leaves the settings as.
  struct SettingsAfter {
    Settings rollback;
    Settings commit;  // Without what SET LOCAL has changed.
  };

  void warn(Error warning);
  // For what IF [NOT] EXISTS lets pass.
  void notice_skipping(const Error& cause);
  // When the statement that starts now must have ended. If it is `endless`, Rowset applies the user's limit.
  std::optional<Instant> deadline(bool endless = false) const;
  // By this node's copy of the catalog.
  void renew_limits();
  // The same, once a node that has been paused has caught up. For what runs without being bound.
  Task<> confirm_limits();

  void check_login() const {
    if (ended_by) throw Error(*ended_by);
    login.check(*engine.catalog.state(), engine.runtime().wall_time());
  }
  catalog::Author author() const { return {login.user, login.incarnation.value_or(0)}; }
  // Throws if the block is aborted, unless `statement` may end that.
  void check_not_aborted(const Node& statement) const;
  // Both throw in a read-only transaction. The second is for changes to the catalog and to reference tables.
  void check_writable() const;
  void check_may_change() const;
  // Records have been saved, or may be. From here on, ROLLBACK fails.
  void note_write();
  bool in_transaction() const { return block || grouping; }
  uint64_t writes() const { return current ? current->writes : 0; }
  // Call as each statement starts, or is prepared.
  void note_statement();
  // Throws if it is too late in the transaction for these settings.
  void check_characteristics(const Settings& wanted) const;
  // Cursors and portals, by their numbers.
  void close_cursors_since(uint64_t declared);
  // Call before a transaction changes a setting.
  SettingsAfter& save_settings();
  // Gives the environment this node's catalog, with the transaction's changes and the temporary tables.
  Task<> show_catalog_to(Environment& environment);
  // Whether ROLLBACK has anything to undo.
  bool has_changes() const { return !draft.empty() || temporary != committed_temporary; }
  void undo_changes();
  // The draft is gone afterwards, whether or not it could be saved.
  Task<> commit();
  Task<> commit_draft();  // Its part that is about the cluster's catalog.
  // Saves the draft's definition of a table. See TransactionState::save_definition().
  Task<partition::TablePtr> commit_definition(partition::TablePtr table);
  Task<> commit_unless_in_transaction();
  TransactionState take_draft() { return std::exchange(draft, TransactionState(engine)); }

  Engine& engine;
  catalog::Login login;
  Settings settings;
  std::map<std::string, std::string> reported_settings;
  TransactionState draft{engine};
  bool grouping = false;                      // See Session::group_statements().
  Instant input_arrived_at = Instant::max();  // See Session::note_input().
  std::optional<Timestamp> text_arrived;      // While the statements of one text run.
  Timestamp statement_began;
  std::optional<Current> current;
  std::optional<Block> block;
  std::optional<SettingsAfter> settings_after;
  SessionMemory memory{engine.runtime()};
  TemporaryTables temporary;
  TemporaryTables committed_temporary;  // Without the changes of the transaction.
  std::optional<Error> ended_by;        // If nobody knows which of those two is right.
  std::map<std::string, KeptStatement> prepared;
  std::list<Rowset*> rowsets;  // All that exist, and so those of cursors and portals.
  std::map<std::string, std::shared_ptr<Cursor>> cursors;
  Portals* portals = nullptr;
  uint64_t cursors_declared = 0;
  bool has_bound = false;  // See Session::has_bound().
  uint64_t commits = 0;    // See Session::commits().
  RecordEffects effects;
  // Of the tables that the transaction has written to. See hold_watermark().
  std::map<partition::TableId, feed::Transaction> holds;
  std::vector<Error> warnings;
  Limits limits;
  std::optional<uint64_t> limits_version;  // Of the catalog.
  RunningStatement running{engine, login};
  Activity activity;
  SessionAudit audit;
  std::function<void(Interrupt)> interrupt = [](Interrupt) {};
  std::function<bool(Duration)> has_read_within = [](Duration) { return false; };  // Of the client.
  Signal edit_ended{engine.runtime()};
  TaskScope edits;  // They outlast their statement. See Session::await_edits().
};

using SessionState = Session::State;

struct Command {
  std::optional<Schema> columns;
  // Called at most once, while the statement's tree and the Binder live.
  std::move_only_function<Task<ExecutionPtr>(SessionState&)> run;
  // See Prepared for these.
  std::optional<size_t> rows_per_execution;
  bool inserts_records = false;
  std::set<size_t> stored_parameters;
  bool takes_table_zone = false;
};

// A command that has ended.
ExecutionPtr completed(std::string tag);

// For a statement that is about the session itself, and needs no catalog.
std::optional<Command> session_command(const SessionState& session, const Statement& statement);
// For any other. Like all binding, this may run on a worker.
Command bind_command(Binder& binder, const Statement& statement);

// The same, for each kind of statement.
Command select_command(Binder& binder, const Node& select);
std::optional<Command> interrupt_command(Binder& binder, const Node& select);
// For a SELECT that has been bound, and calls set_config.
Command set_config_command(Binder& binder, Query query);
Command explain_command(Binder& binder, const PgQuery__ExplainStmt& explain);
Command declare_command(Binder& binder, const Statement& statement);
Command copy_command(Binder& binder, const PgQuery__CopyStmt& copy);
Command insert_command(Binder& binder, const PgQuery__InsertStmt& insert);
Command update_command(Binder& binder, const PgQuery__UpdateStmt& update);
Command delete_command(Binder& binder, const PgQuery__DeleteStmt& removal);
Command truncate_command(Binder& binder, const PgQuery__TruncateStmt& truncate);
Command create_plain_view_command(Binder& binder, const Statement& statement);
Command create_table_as_command(Binder& binder, const PgQuery__CreateTableAsStmt& create);
Command call_command(Binder& binder, const PgQuery__CallStmt& call);

Command transaction_command(const PgQuery__TransactionStmt& statement);
Command show_command(const SessionState& session, const PgQuery__VariableShowStmt& show);
Command fetch_command(const SessionState& session, const PgQuery__FetchStmt& fetch);

// These change the catalog, and return their tags.
Task<std::string> create_table(SessionState& session, Binder& binder, const Statement& statement);
Task<std::string> alter_table(SessionState& session, Binder& binder, const Statement& statement);
Task<std::string> create_view(SessionState& session, Binder& binder, const Statement& statement);
Task<std::string> drop_relations(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop);
Task<std::string> rename_relation(SessionState& session, Binder& binder, const PgQuery__RenameStmt& rename);
Task<std::string> refresh_view(SessionState& session, Binder& binder,
                               const PgQuery__RefreshMatViewStmt& refresh);
Task<std::string> create_source(SessionState& session, Binder& binder, const Statement& statement);
Task<std::string> alter_source(SessionState& session, Binder& binder,
                               const PgQuery__AlterSubscriptionStmt& alter);
Task<std::string> drop_source(SessionState& session, Binder& binder,
                              const PgQuery__DropSubscriptionStmt& drop);
Task<std::string> create_user(SessionState& session, Binder& binder, const PgQuery__CreateRoleStmt& create);
Task<std::string> alter_user(SessionState& session, Binder& binder, const PgQuery__AlterRoleStmt& alter);
Task<std::string> alter_role_settings(SessionState& session, Binder& binder,
                                      const PgQuery__AlterRoleSetStmt& alter);
Task<std::string> drop_users(SessionState& session, Binder& binder, const PgQuery__DropRoleStmt& drop);
Task<std::string> grant(SessionState& session, Binder& binder, const PgQuery__GrantStmt& grant);
Task<std::string> grant_everywhere(SessionState& session, Binder& binder,
                                   const PgQuery__GrantRoleStmt& grant);

// Makes all of a statement's changes, or none. A failure with the SQLSTATE `tolerated`, as under IF EXISTS,
// becomes a notice.
Task<> change_catalog(SessionState& session, const Environment& environment, std::vector<catalog::Step> steps,
                      std::string_view tolerated = "");

// It is temporary if its key says so.
Task<> create_reference_table(SessionState& session, const Environment& environment,
                              catalog::ReferenceTable table, PgQuery__OnCommitAction on_commit,
                              bool if_not_exists);
// The environment's catalog without any temporary tables.
const CatalogPtr& shared_catalog(const Environment& environment);

// The key of the table or view that a statement alters or drops. If it may be missing, and is, that gives a
// notice and nothing.
Task<std::optional<std::string>> relation_to_change(SessionState& session, const Environment& environment,
                                                    catalog::QualifiedName name, bool missing_ok);
// `create`, followed by the grant of `rights` to its owner. What an administrator creates is the cluster's.
std::vector<catalog::Step> with_owner(const Environment& environment, catalog::Step create, uint8_t rights);

// A command that only does that.
Command changing(const Environment& environment, std::vector<catalog::Step> steps, std::string tag);

// The view that a CREATE MATERIALIZED VIEW defines.
catalog::ViewDef define_view(Binder& binder, const PgQuery__CreateTableAsStmt& create);

std::string user_name(const SessionState& session, const PgQuery__RoleSpec& role);
// In `GRANT name TO`, these never stand for a role.
bool is_name_of_right(std::string_view name);
std::string setting_value(const PgQuery__VariableSetStmt& set);
Duration duration_of(const Option& option);
// ISOLATION LEVEL, READ ONLY and DEFERRABLE. `prefix` is "default_" where they outlast the transaction.
void set_characteristics(Settings& settings, Nodes definitions, std::string_view prefix);
// Throws if no table may have so many.
void check_width(size_t columns);
// Throws unless the key is a stream table's.
partition::TablePtr stream_table(const catalog::State& state, const std::string& key);
// The same for a name that is given as a string.
partition::TablePtr stream_table_named(const Environment& environment, std::string_view text);

}  // namespace millrace::query
