// Changes the records of a stream table, for one statement.
//
// A statement first works out all its changes, so that one which is refused has changed nothing. Each then
// takes effect only if its record is still stored as it was read.
#pragma once

#include <deque>

#include "column/builder.h"
#include "feed/edit.h"
#include "partition/replica/limits.h"
#include "query/command/rowset.h"
#include "query/exec/core/page.h"

namespace millrace::query {

// Rows that a statement has put by, in memory or on disk, in batches of a size to send.
class KeptRows {
 public:
  // Those with the same `memory` spill as one.
  explicit KeptRows(SessionState& session, MemoryPtr memory = nullptr);

  bool empty() const { return pages_.empty() && !gathered_; }
  Task<> add(Batch rows);
  // For rows that may wait long. Otherwise the newest batch is neither counted nor spilled.
  Task<> put_away();
  // Of the oldest batch.
  size_t next_bytes() const;
  // Takes that.
  Task<std::optional<Batch>> take();

 private:
  SessionState* session_;
  MemoryPtr memory_;
  std::deque<PagePtr> pages_;
  std::optional<BatchBuilder> gathered_;  // The newest rows.
};

// A change is a row with the table's columns as stored and then, unless it deletes, as they are to be. Any
// further columns are the caller's.
class RecordEditor {
 public:
  enum class Kind : uint8_t { kUpdate, kUpsert, kDelete };

  // `request` holds the watermark for the changes, and lives as long as any is under way.
  RecordEditor(SessionState& session, partition::TablePtr table, Kind kind,
               std::shared_ptr<feed::Request> request)
      : session_(session), table_(std::move(table)), kind_(kind), request_(std::move(request)) {}
  RecordEditor(const RecordEditor&) = delete;
  ~RecordEditor() {
    if (sent_ > 0) session_.note_write();
  }

  // Runs a plan of changes to its end. Throws if any of them is not allowed.
  Task<KeptRows> plan(Rowset& changes);
  // While that runs. Throws if any of an upsert's new records would be set aside, unless the session expects
  // that.
  void check_new(const Batch& records) const;
  // Gives back those whose records somebody else has changed since.
  Task<KeptRows> apply(KeptRows changes);

  // From the earliest record that has been planned to just past the latest.
  TimeRange planned_times() const { return planned_times_; }
  // Of the records that are now as the statement wants them.
  uint64_t count() const { return count_; }

  // The table's columns, from the `part`-th time that a change has them.
  Batch part_of(const Batch& changes, size_t part) const;

 private:
  Task<partition::Limits> read_limits() const;
  void check_limits(const Batch& records, bool are_edited) const;
  void check_versions(const Batch& changes) const;
  Batch without_unchanged(const Batch& changes);
  Error refusal(feed::EditOutcome outcome) const;
  Instant next_deadline();
  Task<Batch> send(Batch changes);
  Task<> follow_epoch(partition::Epoch needed);

  SessionState& session_;
  partition::TablePtr table_;
  Kind kind_;
  std::shared_ptr<feed::Request> request_;
  TimeRange planned_times_{kEndOfTime, kBeginningOfTime};
  partition::Limits limits_;
  std::optional<Instant> first_sent_at_;
  uint64_t count_ = 0;
  Timestamp earliest_change_ = kEndOfTime;  // As in feed::Request.
  uint64_t sent_ = 0;                       // Without those that are known to have had no effect.
};

}  // namespace millrace::query
