// Requests to partitions' leaders.
#pragma once

#include "format/readers/spellings.h"
#include "partition/routing/router.h"
#include "partition/routing/snapshot.h"
#include "partition/table/feed_names.h"

namespace millrace::partition {

// What becomes of a row whose key is stored with other values, or was deleted.
struct OnConflict {
  bool corrects = true;  // A higher version replaces the stored row. A client's right to that is checked.
  // A deleted key is saved again. That takes two requests, so that one which is repeated or delayed undoes no
  // later deletion. The first is answered kDeleted, and the second names the deletions that were found.
  bool revives = false;
  bool sets_aside = true;

  Since<8> since_8;
  // The audit log has a row for the author's corrections. Otherwise those are left unacknowledged.
  bool is_audited = true;

  auto operator<=>(const OnConflict&) const = default;
};

// For each of some partitions, the position of a tombstone.
using Deletions = std::map<PartitionId, lsm::Position>;

// Rows for any of the partitions that one node leads. Sending them again is safe, unless they are edits
// without `ids`.
struct WriteRows {
  struct Reply {
    std::vector<Outcome> outcomes;  // One for each row.
    Redirects redirected;           // The partitions of the rows that are unacknowledged.
    Epoch epoch = 0;                // The newest that refused a row for being older.
    Deletions deleted_through;      // Covers the rows that are kDeleted.
    // Their unacknowledged rows were logged, and may yet take effect. Any others have had none.
    std::set<PartitionId> in_doubt;

    Since<8> since_8;
    bool needs_audit = false;  // Corrections are unacknowledged for want of OnConflict::is_audited.
    bool is_stalled = false;  // Edits are unacknowledged because a leader cannot commit. It is not just busy.
  };

  static constexpr std::string_view kName = "partition.write";
  static constexpr Lane kLane = Lane::kUrgent;
  static constexpr size_t kBytesMax = 32 << 20;  // That it may add to log entries, if every row is set aside.
  static constexpr size_t kIdsMax = 128 << 10;   // Numbers of rows are below this.
  static constexpr std::string_view kFenced = "40001";

  TableId table;
  FeedNames feeds;
  // The table's, perhaps without the newest. If unparsed(), one text column instead.
  std::vector<Type> types;
  // Frames (column/row_frame.h), and the partition of each. Rows are numbered through all of them.
  Bytes frames;
  std::vector<PartitionId> partitions;
  std::optional<Outcome> aside_as;  // If given, the rows are not judged, but set aside for this reason.
  // The size of the batch that these rows are one node's share of. It only guides pacing.
  uint32_t batch_rows = 0;
  Duration gathered_for{};  // By a relay, whose beat it is. Likewise.
  // Under which the rows were matched to columns by name, or a node let their sender write. None if neither.
  std::optional<Epoch> epoch;
  // These two only order the requests that wait, so they are taken on trust.
  std::optional<Timestamp> event_time;  // Typical of the batch's rows.
  Duration age{};                       // Since the first try.
  Bytes reading;  // A packed format::FieldReading, if the table has an open column and fields have names.
  format::Spellings spellings;  // With `aside_as`: a line end, and then the record's stored matching.
  bool is_restored = false;     // The values were stored before, and are taken whatever they are.
  OnConflict on_conflict;
  Deletions revives_through;
  // Makes the rows edits: each that is stored just so is replaced by its row here, or is deleted if this has
  // no columns, and is then kCorrected. Otherwise it is kConflict, or has the reason why it may not change.
  std::optional<Batch> replacements;
  // If a partition has logged a higher fence, it saves no row, and the request fails with kFenced.
  std::optional<uint32_t> fencing_token;

  Since<7> since_7;
  std::optional<RowIds> ids;
  bool is_repeat = false;  // An earlier request with those may have taken effect.

  Since<9> since_9;
  UnheardWrites unheard;         // Those of its senders that cannot reach the table's clock.
  uint32_t dropped_columns = 0;  // How many its sender knows of.

  bool unparsed() const { return aside_as == Outcome::kInvalid; }
  Permission permission() const {
    return {is_restored || replacements || ids || (aside_as && !unparsed()) ? Right::kAdmin : Right::kWrite,
            table};
  }
};

// Names, in order, those of some partitions that the node does not lead. It spares a sender that is looking
// for leaders from sending its rows to each replica in turn, which would swamp them just when they have one
// node less.
struct CheckLeading {
  static constexpr std::string_view kName = "partition.check_leading";
  static constexpr Lane kLane = Lane::kUrgent;
  using Reply = Redirects;

  TableId table;
  std::vector<PartitionId> partitions;

  Permission permission() const { return {Right::kWrite, table}; }
};

// Has partitions save the late records of a period that they have set aside, and waits a little for that.
struct RestatePeriod {
  struct Reply {
    std::vector<PartitionId> running;  // Ask these again, with the same token.
    Redirects redirected;
  };

  static constexpr std::string_view kName = "partition.restate";

  TableId table;
  std::vector<PartitionId> partitions;
  TimeRange period;
  uint64_t token;

  Permission permission() const { return {Right::kAdmin, table}; }
};

// Throws unless `rows` could be records of `table`.
void check_records(const TableDef& table, const Batch& rows);

// Likewise for columns of these types, of which the i-th has a NULL if `nulls[i]` is set.
void check_columns(const TableDef& table, std::span<const Type> types, std::span<const uint8_t> nulls);
// Throws unless rows can be judged by `table` whose sender, at `epoch`, knew of so many dropped columns.
void check_dropped_columns(const TableDef& table, std::optional<Epoch> epoch, uint32_t known);

// What a row that is set aside adds to a log entry at worst, beyond its strings.
size_t aside_bytes_per_row(const TableDef& table);
// What rows that have spellings add to that, in all.
size_t aside_bytes_of(const format::Spellings& spellings, const Bytes& reading);

// The partition of each row. Only the columns of the key are read.
std::vector<PartitionId> partitions_of(const TableDef& table, const Batch& rows, bool unparsed);

// Waits a little for partitions to reach a level, and names those that did not.
struct AwaitLevel {
  static constexpr std::string_view kName = "partition.await";
  using Reply = Redirects;

  TableId table;
  std::vector<PartitionId> partitions;
  ReadLevel level;

  Permission permission() const { return {Right::kAdmin, table}; }
};

// Returns the table's partitions that did not get to `level` within `patience`.
Task<std::vector<PartitionId>> await_level(Router& router, TableId table, ReadLevel level, Duration patience);

}  // namespace millrace::partition
