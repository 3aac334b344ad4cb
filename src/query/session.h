// One client's conversation in SQL: the API that every wire protocol calls.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "audit/event.h"
#include "base/time.h"
#include "query/execution.h"
#include "query/portals.h"
#include "query/prepared.h"

namespace millrace::catalog {
struct Login;
struct State;
}  // namespace millrace::catalog

namespace millrace::query {

class Service;

// Lives on the event loop, and runs one call at a time, though several Executions may be open. Every failure
// is a thrown Error. To cancel a call, destroy its task, but see commits().
class Session {
 public:
  // The protocol's status letters.
  enum class Transaction : char { kIdle = 'I', kOpen = 'T', kAborted = 'E' };

  enum class Interrupt : uint8_t { kCancel, kTerminate };

  Session(Service& service, catalog::Login login);
  // On a cluster without users, any name has every right.
  Session(Service& service, std::string user);
  ~Session();

  // Parameter types that are empty or missing are inferred, as text if nothing says otherwise.
  Task<Prepared> prepare(Statement statement, std::vector<std::optional<Type>> parameter_types = {},
                         ArrayParameters arrays = {});

  // Each parameter is a column of one row, of the prepared type. Fails if the result's columns have changed
  // since it was prepared.
  Task<std::unique_ptr<Execution>> execute(Prepared prepared, std::vector<Column> parameters);
  // Runs an INSERT once for each set of parameters, as one write, and so with one wait for its commit.
  Task<> execute_batch(Prepared prepared, std::vector<std::vector<Column>> parameter_sets);
  // Without parameters.
  Task<std::unique_ptr<Execution>> execute(Statement statement);

  // Dates the request that follows. Its changes to the catalog may be refused if the node has paused since.
  void note_input(Instant arrived_at);

  // Outside a transaction block, each statement commits by itself. From this call on they are one transaction
  // instead, until commit_group() or note_failure().
  void group_statements();
  // The same for those of one text, which also have one statement_timestamp().
  void group_statements_of_text();
  Task<> commit_group();
  // In place of that, for a group that has only inserted records, if more of its load may follow. Those get a
  // now() of their own.
  void prolong_group();
  // Call for every error that the client is sent, wherever it arose. It undoes the transaction's changes.
  void note_failure();
  // Likewise, and before that. It tells the query log, and the audit log, in which a refusal stays one
  // whatever is `told`.
  void audit_failure(const Error& cause, const Error& told);
  // Call before that. An error that would hide changes of records, or invite a harmful retry, becomes 40003.
  // Unless the client `can_roll_back`, a block has no other way to tell what stays.
  Error as_told(const Error& error, bool can_roll_back = true) const;
  // A statement that has failed or was cancelled may still have changes of records on their way. Await this
  // before telling its error, so that what the client then reads is all that it changed.
  Task<> await_edits();

  // Rises when a commit begins, and falls again if that is known to have made nothing. While it is higher
  // than when a call began, the call's own outcome is the only true one: a cancel or a timeout must wait for
  // it.
  uint64_t commits() const;

  // For a statement that runs in place of the client's own: what the query log says instead, if anything.
  void log_as(std::optional<std::string_view> sql);

  // Whether the last statement got past binding. One that failed before that has had no effect at all.
  bool has_bound() const;

  // Statements by name: the extended protocol's are also those of PREPARE, DEALLOCATE and DISCARD, but for
  // the unnamed one. Adding one throws if the name is taken, or there is no room.
  void keep_prepared(const std::string& name, Prepared prepared);
  Task<Prepared> load_prepared(const std::string& name);
  void forget_prepared(const std::string& name);
  SessionMemory& memory();

  // Those that it would give now. For FETCH and EXECUTE they are those of what it names.
  std::optional<Schema> columns_of(const Prepared& prepared) const;
  // Throws if the block is aborted, unless the statement may end that.
  void check_not_aborted(const Prepared& prepared) const;

  // Null unless DECLARE has made such a cursor.
  const Schema* cursor_columns(const std::string& name) const;
  // As FETCH, of all rows if `rows` is zero.
  Task<std::unique_ptr<Execution>> fetch(const std::string& cursor, size_t rows);
  // Or the portal of that name, if there is either.
  void close_cursor(const std::string& name);
  // The session closes them when their transaction ends, or a rollback undoes their making.
  void set_portals(Portals* portals);
  // Portals and cursors are numbered in the order of their making.
  uint64_t number_portal();

  // The warnings raised since the last call. Send them before a statement's tag or error.
  std::vector<Error> take_warnings();

  // Throws if the user has been dropped, as far as this node knows.
  void check_login() const;
  Transaction transaction() const;
  // With the changes of the transaction.
  Task<std::shared_ptr<const catalog::State>> catalog();

  // Names the session in pg_stat_activity, on every node.
  int32_t pid() const;
  // Whoever knows the pid and this key may cancel the session's statements without logging in.
  void set_cancel_key(uint32_t key);
  // Has its changes and refusals recorded, unless `log` is null.
  void audit_to(audit::Log* log, audit::Actor actor);
  // Call it before any statement. Gives the session its role's settings, and throws if the user has too many
  // in the cluster.
  Task<> admit();
  // How long the client may now stay silent, and the error that ends the session after that.
  std::optional<std::pair<Duration, Error>> idle_limit() const;
  // A request has been answered, so its statement has ended, and no later error spoils the cursors that it
  // has read from.
  void note_success();
  // The client has had all its answers.
  void note_idle();
  // `handler` should end the running statement, or the session, but not from within the call.
  void on_interrupt(std::function<void(Interrupt)> handler);
  // `test` says whether the client has taken any bytes in that long, so that a slow subscriber is not
  // evicted.
  void watch_client(std::function<bool(Duration)> test);

  // As SET and SHOW; names ignore case. `as_default` is for a startup packet: RESET returns to that value.
  void set(std::string_view name, std::string_view value, bool as_default = false);
  std::string show(std::string_view name) const;
  // The settings that PostgreSQL reports in ParameterStatus, such as TimeZone, that changed since the last
  // call. At first, all of them.
  std::map<std::string, std::string> take_changed_settings();
  // Whether millrace.on_error is 'aside'.
  bool sets_invalid_aside() const;

  struct State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace millrace::query
