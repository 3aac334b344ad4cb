// Where the rows of an INSERT or COPY go.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// Long enough to ride out a failover.
inline constexpr Duration kWritePatience = 8s;

// A table that the user may write to.
struct Target {
  Target(Binder& binder, const PgQuery__RangeVar& relation, Right right = Right::kWrite);

  uint32_t id() const { return stream ? stream->id : reference->id; }
  const std::string& name() const { return stream ? stream->name : reference->name; }
  const Schema& columns() const { return stream ? stream->schema : reference->columns; }
  const ColumnRules& rules() const { return stream ? stream->rules : reference->rules; }
  // A constant for each column. It is NULL for those that the statement has `given`.
  std::vector<Expr> defaults(const Environment& environment, std::span<const uint32_t> given) const;

  CatalogPtr catalog;  // Without temporary tables.
  QualifiedName given_name;
  bool may_be_stale;  // As in Environment.
  partition::TablePtr stream;
  std::shared_ptr<const catalog::ReferenceTable> reference;  // If it is no stream table.
  bool gets_other_keys_again = false;  // From a second run of the statement, as with now() in a key.
  bool may_get_reference_rows = false;
};

class Writer {
 public:
  virtual ~Writer() = default;

  // The rows have all of the table's columns. Waits while too much is unacknowledged.
  virtual Task<> write(Batch rows) = 0;
  virtual Task<> write_invalid(std::vector<std::string> raw_rows, std::vector<std::string> causes) = 0;
  // For a statement that computes all its rows before it writes any: foresee() takes each batch, and then
  // end_input() says that no others will be written. That lets the watermark come up to the earliest.
  virtual void foresee(const Batch& /*rows*/) {}
  virtual void end_input() {}
  // These two are as in feed::Request.
  virtual Task<> ask_to_begin() { co_return; }
  virtual std::shared_ptr<void> note_wait() { return nullptr; }
  // For a statement that also edits records. Null for a reference table.
  virtual feed::Request* request() { return nullptr; }
  // Until every row so far has one.
  virtual Task<> await_outcomes() { co_return; }
  // Returns the number of rows that are in the table. Throws, or warns, if that is not all of them.
  virtual Task<uint64_t> finish() = 0;
};

// Gets the rows whose keys a stream table has already. They are then neither counted nor set aside, and
// correct nothing.
using TakeConflicts = std::function<Task<>(Batch)>;
Task<std::unique_ptr<Writer>> open_writer(SessionState& session, Target target,
                                          TakeConflicts take_conflicts = nullptr);

// For an UPDATE or DELETE, which holds the watermark as any write does.
Task<std::shared_ptr<feed::Request>> begin_edits(SessionState& session, partition::TablePtr table);
// For a write that a client may see running before it has sent a row: a stream, or a transaction. If
// `announcing` does not reach the table's clock, a partition logs it. Throws if none does.
Task<> make_known(SessionState& session, const feed::Request& request, Task<> announcing);

// Whether a statement may take that much for a further write, which only adds speed.
bool can_spare(const SessionState& session, size_t bytes);

// Throws unless the user still has the right, by this node's catalog.
void check_right(const SessionState& session, Right right, const partition::TableDef& table);

// Records are saved at once, so first this saves what the transaction has changed of their table's
// definition.
Task<partition::TablePtr> ready_for_records(SessionState& session, partition::TablePtr table);

// After a write. See window/export/frozen_windows.h.
Task<> warn_of_frozen_windows(SessionState& session, partition::TableId table, Timestamp earliest_change);

}  // namespace millrace::query
