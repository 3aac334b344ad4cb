// A statement's running query, and the Executions that give rows.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// What the binder found out about a plan.
struct PlanTraits {
  explicit PlanTraits(const Binder& binder);
  PlanTraits() = default;

  bool endless = false;
  bool heavy = false;       // It waits for its turn.
  bool is_counted = false;  // Against millrace.max_queries.
  bool hides_rows = false;
  catalog::ReadRights::Reads reads;
  bool needs_all_rows = false;  // Even if the session allows incomplete answers.
};

// Within the session's limits.
MemoryPtr memory_for_query(const SessionState& session, bool may_spill = true);

// Must not outlive its session.
class Rowset {
 public:
  Rowset(SessionState& session, Plan plan, PlanTraits traits);
  Rowset(const Rowset&) = delete;
  ~Rowset() { session_.rowsets.remove(this); }

  const Run& run() const { return run_; }
  bool is_endless() const { return traits_.endless; }

  // Never an empty batch. Throws if an earlier call threw or was cancelled.
  Task<std::optional<Batch>> next();
  Task<Batch> all();
  // See Execution for both.
  void limit_rows(uint64_t rows);
  Task<> run_job(std::function<void()> work);
  // For rows that next() gave earlier, and that go to the client only now.
  Task<> check_rights();
  // Stops the query, as if a call had failed.
  void abandon();
  // If it reads that table, it runs to its end now, and keeps the rows. After a failure it is abandoned.
  Task<> finish_reading(partition::TableId table);

  // It outlasts the request that made it, as a cursor or a suspended portal does. If there is no room for the
  // reference tables that it reads, it fails from now on.
  void note_suspended();
  void check_not_ended() const;
  // For a VACUUM, if it began before `erased_at` and reads one of `tables`: it fails from now on if it has
  // been suspended. Returns false while it is still running, and so may give erased rows.
  bool end_if_older(const std::set<partition::TableId>& tables, Instant erased_at);

 private:
  // A version of a reference table. The query keeps its rows in memory, also once the table has changed.
  struct KeptTable {
    std::weak_ptr<const catalog::ReferenceTable> version;
    size_t bytes = 0;
    SessionMemory::Held memory;  // Once suspended. All the node's queries of one version share it.
  };

  SessionMemory::Held memory_for(const KeptTable& table) const;
  Task<> take_place();
  Task<std::optional<Batch>> pull(Stream& rows);
  Task<std::unique_ptr<Stream>> start();
  Task<std::optional<Batch>> try_out_of_turn(Plan plan);

  SessionState& session_;
  Run run_;
  PlanTraits traits_;
  std::vector<Type> types_;
  std::optional<Plan> plan_;                  // Until it starts.
  std::multiset<partition::TableId> tables_;  // That it may yet read.
  std::vector<KeptTable> kept_tables_;
  std::unique_ptr<Stream> rows_;
  std::shared_ptr<void> memory_turn_;  // If it began while the node was near its limit.
  MemoryPtr
      kept_in_;  // After finish_reading(). A session's cursors share one, since each may have a minimum.
  bool interrupted_ = false;
  std::set<partition::TableId> all_tables_;  // Also those that it has finished reading.
  Instant began_at_;
  Duration worked_{};        // So far, against millrace.max_statement_time.
  bool is_reading_ = false;  // In next().
  bool is_suspended_ = false;
  bool is_ended_ = false;  // By a VACUUM.
};

// Answers erasure::EndReaders for all of the node's sessions.
void serve_end_of_readers(Engine& engine);

// No snapshot spans partitions. So the cursors that a bound statement's writes would reach are read first.
Task<> isolate_cursors(SessionState& session, const Environment& writer);

struct Cursor {
  Cursor(SessionState& session, Query query, PlanTraits traits, bool outlasts_transaction)
      : columns(query.columns()),
        rows(session, std::move(query.plan), traits),
        outlasts_transaction(outlasts_transaction) {
    rows.note_suspended();
    rows.check_not_ended();
  }

  Schema columns;
  Rowset rows;
  Batch unread;
  SessionMemory::Held memory;
  SessionMemory::Held memory_of_rows;  // From the first FETCH that leaves some unread.
  bool outlasts_transaction;
  uint64_t number = 0;  // Counts the session's cursors.
  // A FETCH is under way. If it fails, its client drops the rows that it has given.
  bool is_fetching = false;
  bool has_failed = false;
};

// Gives a query's rows. The tag gets their count, unless it is SHOW's or EXPLAIN's.
ExecutionPtr give_rows(SessionState& session, Query query, PlanTraits traits, std::string tag,
                       std::optional<CopyOptions> copy = {});
// The result of a SELECT that has already run.
ExecutionPtr give_known_rows(SessionState& session, const Schema& columns, const Batch& rows);

// A query over rows of text that are at hand.
Query text_table(std::vector<std::string> names, const std::vector<std::vector<std::string>>& rows);

// A task that has its result already.
inline Task<ExecutionPtr> at_once(ExecutionPtr execution) { co_return execution; }

}  // namespace millrace::query
