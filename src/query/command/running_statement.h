// The statement that a session is working on: its entry in the query log, and its place among its user's.
#pragma once

#include "query/engine.h"

namespace millrace::query {

class RunningStatement {
 public:
  // `login` is the session's, and must outlive it.
  RunningStatement(Engine& engine, const catalog::Login& login) : engine_(engine), login_(login) {}
  RunningStatement(const RunningStatement&) = delete;
  ~RunningStatement();

  // These three end the one before. A statement that is only prepared gets an entry if that fails.
  void prepare(Statement statement);
  void begin(const Statement& statement);
  // For a portal that is asked for more rows.
  void resume(QueryLog::EntryPtr entry);

  // For a commit that fails after its last statement has ended. That one is then the one that fails.
  void resume_last();

  void end();
  // An error outside any statement, as in the syntax of one, gets an entry without a text.
  void fail(const Error& error);
  // See Session::log_as().
  void log_as(std::optional<std::string_view> sql);

  // Null between statements.
  const QueryLog::EntryPtr& entry() const { return entry_; }
  StatementId id() const { return entry_ ? StatementId{engine_.rpc.self(), entry_->number} : StatementId(); }
  // Waits until the user has fewer than so many other queries running on this node. The place is held until
  // the statement ends, so neither its own next query nor an idle cursor can block it.
  Task<> take_place(size_t queries_max);
  // For a statement that waits for a subscription's events.
  void leave_place() { place_.reset(); }

 private:
  Engine& engine_;
  const catalog::Login& login_;
  std::optional<Statement> prepared_;
  QueryLog::EntryPtr entry_;
  std::weak_ptr<QueryLog::Entry> last_;
  Instant began_at_;
  Admission::Turn place_;
};

}  // namespace millrace::query
