// What a session tells the audit log.
#pragma once

#include "audit/attempt.h"
#include "catalog/model/authority.h"
#include "query/parse/syntax.h"

namespace millrace::query {

struct Environment;

// A change in a transaction's draft has no outcome until the transaction has. Without a log it does nothing.
class SessionAudit {
 public:
  SessionAudit() = default;
  SessionAudit(const SessionAudit&) = delete;
  SessionAudit& operator=(const SessionAudit&) = delete;
  ~SessionAudit() { roll_back(); }

  void open(audit::Log* log, audit::Actor actor);
  // Nothing if there is no log.
  std::optional<audit::Author> author() const;

  // A statement is prepared or run.
  void start(const Node& statement);
  // It has been bound, and will run unless this throws.
  Task<> note_bound(const Node& statement, const Environment& environment);
  // It has only been prepared.
  void forget() { running_.clear(); }
  // It has succeeded. Returns whether to await saved().
  bool finish(bool has_draft);
  void fail(const Error& cause, const Error& told);
  void refuse_session(const Error& error);

  bool awaits_commit() const { return !drafted_.empty(); }
  // Runs `save`, which commits the draft. That drops `cascaded` too, which none of its statements names.
  Task<> commit(std::vector<catalog::Dropped> cascaded, Task<> save);
  // Likewise for only the steps of some statements, perhaps without the retention that they set.
  Task<> commit_part(std::set<uint64_t> statements, bool keeps_retention, Task<> save);

  // The number of the latest statement.
  uint64_t savepoint() const { return statements_; }
  void roll_back(uint64_t savepoint = 0);

  Task<> saved();

 private:
  struct Drafted {
    uint64_t statement = 0;
    audit::Attempt attempt;
  };

  audit::Log* log_ = nullptr;
  audit::Actor actor_;
  uint64_t statements_ = 0;
  std::string_view verb_ =
      "REQUEST";  // For a refusal of a statement that is no change. Empty once it has its rows.
  std::vector<audit::Attempt> running_;
  bool bypasses_draft_ = false;
  std::vector<Drafted> drafted_;
};

}  // namespace millrace::query
