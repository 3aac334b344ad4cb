// One replica's records: slices of event time in memory, and sorted components on disk.
//
// Rows are first staged under a log position, then committed. Staged rows count for identity but are not
// visible. The tree has no log of its own: after a restart, replay the partition's from durable_position().
#pragma once

#include <functional>
#include <string>

#include "base/task.h"
#include "lsm/background/scheduler.h"
#include "lsm/copy/component_transport.h"
#include "lsm/disk/owner.h"
#include "lsm/disk/trash_batch.h"
#include "lsm/rows/arrival.h"
#include "lsm/snapshot.h"

namespace millrace::lsm {

struct Erasure;

struct Stats {
  uint64_t records = 0;  // Committed, and not hidden. Expired ones count until their component is dropped.
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t components = 0;
  uint64_t merge_backlog_bytes = 0;
};

// Use it only on the event loop.
class Tree {
 public:
  // Opens the tree in `directory`, or starts an empty one, which touches the disk only when it first flushes.
  // Reads just the manifest. If that is damaged, the tree is empty and damaged(). Throws kUnsupported for a
  // newer format.
  Tree(Scheduler& scheduler, std::string directory, Shape shape, OnDamage on_damage);
  ~Tree();

  const Shape& shape() const;
  // Adds those of `types` that lie beyond the present columns. Older rows read NULL there, as do the rows of
  // any narrower batch. The tree reopens with the wider of its stored and its given shape.
  void widen(std::span<const Type> types);
  void set_same_record(SameRecord same_record);

  // A little before using a tree that is probably not in the processor's caches.
  void prefetch() const;

  // Writing. Positions never decrease, and several calls may stage under the same one.

  // Decides the identity of the offered rows, in order, and stages the new ones. Returns those as they are to
  // be logged (see logged_rows.h), or nothing: what followers are to defer(). One call for many offers is far
  // cheaper than a call for each. The first call after a time as follower builds the identity sets.
  Bytes admit(Position position, std::span<const Offer> offers);
  // Calls each of `rows` kUnknown if its key may be on disk, and otherwise kAbsent. It reads nothing. Returns
  // the generation that this holds for, as AdmitRules::searched.
  uint64_t sift(const Arrival& arrival, RowSpan rows, std::span<Verdict> verdicts) const;
  // Says what the tree holds for the keys of some rows, counting what is staged. `findings` are those of
  // Snapshot::find, however old, or else kAbsent. They become kUnknown where the disk must be searched again.
  // Returns the last position of a row in memory that has one of those keys, or zero.
  Position look_up(const Probe& probe, std::span<Finding> findings);
  // Stages a tombstone for each key of `hidden`, which is as in LoggedRows, and the rows of `added`. Returns
  // them as admit() does. look_up() has just found a row for each hidden key, and for no other added one. No
  // key is twice in either, and what else is staged under this position is admitted rows with other keys.
  Bytes correct(Position position, const Batch& added, const Batch& hidden);
  // Stages an erasure, and returns it as admit() does. Nothing else is staged under this position, and no row
  // that its rules cover under any later one.
  Bytes erase(Position position, Erasure erasure);
  // Stages every row unchecked. In a replay, rows that are already durable are skipped. A batch with more
  // columns widens the tree.
  void append(Position position, const Batch& batch);
  // Makes the rows staged up to `position` visible. Call it for entries without rows too, so that
  // durable_position() can pass them. `note` is the owner's small state as of this position. A position that
  // is not after position() is ignored.
  void commit(Position position, Bytes note = {});
  // Like append() and commit(), for a leader's few rows: they are decoded when they are needed, or are many.
  // `rows` is an encoded Batch, or empty. Nothing may be staged.
  void commit_encoded(Position position, std::string_view rows);
  // Forgets all staged rows, and frees the identity sets.
  void discard_staged();

  // Following. A follower that defers its entries neither decodes, flushes nor merges them: it copies the
  // leader's components. It does its own work only under persist_through() or when memory is short.

  // Offers this tree's components to its other replicas, and says where to get theirs.
  void mirror(ComponentTransport& transport, Source source);
  // Like append() and commit(). `rows` is as logged, or empty. Nothing may be staged.
  void defer(Position position, std::string_view rows, Bytes note = {});
  // From now on, the rows of deferred entries are held in memory only while this replica expects to lead
  // next, and there is memory to spare. So catch_up() must precede any call that needs them.
  void set_log(Reread reread);
  void expect_to_lead(bool expected);
  // Decodes what was deferred, on workers or in short steps. Otherwise the first call that needs it does so
  // all at once. What does not fit in memory is flushed on the way. Throws as the log does.
  Task<> catch_up();

  // The last position committed, and its note. After opening or install() it is durable_position().
  Position position() const;
  const Bytes& note() const;
  // A restart needs the log only after this.
  Position durable_position() const;
  // Rows under positions up to this are taken for ones that have been seen before. It is beyond the end of
  // the log only if entries were given up for lost: stage nothing new until the log has passed it again.
  Position seen_through() const;

  // Few rows before `time` are expected any more, so their slices may go to disk. Only a hint.
  void flush_before(Timestamp time);
  // Soon brings durable_position() to `position`, or as near as has been committed.
  void persist_through(Position position);
  // Hides rows before `cutoff` from later snapshots, and deletes components that lie wholly before it. Pass
  // no such rows to admit() any more.
  void drop_before(Timestamp cutoff);
  Timestamp cutoff() const;

  // Whether a sweep has begun and not ended, by the entries that are not deferred.
  bool is_sweeping() const;
  // Whether the manifest on disk is from after a sweep that began at `position` or later. If not, it hastens
  // that.
  bool finish_sweep(Position position);
  // Keeps these as if their rules had been swept. Make no other change meanwhile.
  Task<> add_receipts(Batch receipts);

  Snapshot snapshot() const;
  // Without the rows in memory. It is far cheaper, and is all that Snapshot::find needs.
  Snapshot disk_snapshot() const;
  Stats stats() const;
  // From a failed check until the next install(). A damaged tree neither flushes nor merges.
  bool damaged() const;

  Export export_durable() const;
  // Where the files of that export lie.
  std::vector<std::string> paths() const;
  // Whether this tree has an export's file already, and knows of no damage to it.
  bool holds(std::string_view name) const;
  // Replaces all contents by an export, durably and atomically. `paths` are synced copies of its files, in
  // order, which are moved into the tree; one that the tree holds() may be empty. Make no other change
  // meanwhile, and end the task before the tree. Throws if a file is damaged or missing.
  Task<> install(Bytes meta, std::vector<std::string> paths);
  // Deletes the tree's directory, in the background. Only the destructor may follow.
  void destroy(TrashBatch& trash);

 private:
  class Impl;

  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::lsm
