// One partition at one place in its log.
#pragma once

#include "lsm/snapshot.h"
#include "partition/routing/change_log.h"
#include "partition/routing/leading.h"
#include "partition/routing/router.h"
#include "partition/routing/unheard_write.h"
#include "partition/table/aside_stamps.h"

namespace millrace::partition {

// The late records that CALL restate took out of the aside table.
struct Moved {
  TimeRange period;
  Timestamp set_aside_through;

  bool operator==(const Moved&) const = default;
};

// How far the bytes of erased records have gone. See docs/internals/erasure.md.
struct ErasureProgress {
  lsm::Position last_rule = 0;
  lsm::Position last_sweep = 0;           // That a VACUUM began.
  lsm::Position purged_through = 0;       // No node has any byte that the rules up to here have erased.
  Timestamp unpurged_since = kEndOfTime;  // No later rule is older.
  Since<7> since_7;
  // A rule from before layout 7 may have blanked a saved row that counts later records, or have been made in
  // a leap of the clocks. None up to here has, or that has been mended since.
  lsm::Position exact_through = 0;

  bool is_purged() const { return last_rule <= purged_through; }
  bool operator==(const ErasureProgress&) const = default;
};

// A partition's state apart from its rows. A log entry that changes it carries it whole, but for
// `changes`, which each replica derives.
struct PartitionState {
  static constexpr ChangeHistory::Limits kChangeLimits{.changes_per_entry = 16, .changes = 64};

  // A record that is saved before this is a change: panes of its time may be sealed already.
  Timestamp seal = kBeginningOfTime;
  // Records before this are past retention. Some may still be stored, so readers must leave them out.
  Timestamp cutoff = kBeginningOfTime;
  // The number of the last restatement that it has logged.
  uint32_t restated = 0;
  Retired<std::vector<TimeRange>, 6> changed;
  // The period whose late records CALL restate is moving in. A new leader goes on with that.
  std::optional<TimeRange> restating;
  // The newest stamp of a row that was set aside. See AsideStamps.
  Timestamp last_aside_at = kBeginningOfTime;
  std::vector<Moved> moved;

  Since<2> since_2;
  // Writes that were parsed or authorised under an older one are refused.
  Epoch epoch = 0;
  Timestamp expiring_before = kBeginningOfTime;  // The latest that the table's marks have had.
  // What records are judged by. It follows a longer one only together with the last cutoff that the shorter
  // one can lead to, or a deletion that is under way would take records that have just been saved.
  std::optional<Duration> retention;
  Epoch retention_epoch = 0;  // The last whose retention both the clock and this partition have taken on.

  Since<6> since_6;
  ChangeHistory changes;      // Those that are pending have the number after `restated`.
  uint64_t change_count = 0;  // Of the entries that have had any.
  uint32_t last_loss = 0;     // The number of the last loss among the restatements that it has logged.
  consensus::Term led_in =
      0;  // The last term whose leader was sure to lack no seal. See Leader::end_doubt().
  // A restore gave it its rows with the first entry at or after this position. Zero if none did.
  lsm::Position restored_at = 0;
  uint32_t fence = 0;          // Writes with a lower fencing token are refused.
  uint32_t dropped_below = 0;  // Of the rows that were written with a lower token, replaced ones may be gone.
  ErasureProgress erasures;
  std::vector<AttachedDimension> colocated;
  std::vector<DimensionVersion> small_dimensions;
  RejoinHistory rejoined;  // Derived, like `changes`.

  Since<7> since_7;
  AppliedWrites applied_writes;
  AsideStamps aside_stamps;

  Since<8> since_8;
  // `restating` takes only the rows that were set aside through this stamp, which is that of its call.
  Timestamp restating_through = kEndOfTime;
  // Records before this are past retention too. They stay only for changes that have yet to be sent.
  Timestamp hidden_before = kBeginningOfTime;
  // Mergers may have panes of the time before this. So a row that is saved or removed between the seal and
  // this is in the log of open changes.
  Timestamp read_mark = kBeginningOfTime;
  consensus::Term doubted_in = 0;  // The last term that began with an election which may have lost entries.
  Since<9> since_9;
  UnheardWrites unheard;  // It has taken rows of these, and the clock may not know of them yet.
  uint64_t unheard_told_in =
      0;  // The version of the clock's readings from which they know of all the others.

  // Queries, writes and backups know no earlier record.
  Timestamp shown_from() const { return std::max(cutoff, hidden_before); }
  bool has_pending() const { return changes.earliest_after(restated) < kEndOfTime; }
  // Whether it may have rules or receipts from before layout 7 that nobody has looked at since.
  bool has_old_erasures() const { return erasures.exact_through < std::max(erasures.last_rule, restored_at); }
  // As `cutoff`, for the rows set aside, by their stamps.
  Timestamp aside_cutoff() const { return aside_stamps.stamp_of(std::max(cutoff, expiring_before)); }
  bool operator==(const PartitionState&) const = default;
};

struct ReadLevel {
  // Confirms leadership first, so that the view holds every record acknowledged before the call.
  bool confirmed = false;
  // Waits until the partition has logged a seal at least this late, and the clock knows of its changes.
  Timestamp sealed_through = kBeginningOfTime;
  // Waits until the partition has logged the restatement with this number.
  uint32_t restated = 0;
  // Waits until the partition has logged this epoch.
  Epoch epoch = 0;
  // Waits until it, and the table's clock, have taken on this epoch's retention.
  Epoch retention_epoch = 0;
  // Has the partition log this fence, so that the view holds every write with a lower token that it ever
  // will.
  uint32_t fence = 0;
  // Waits until it has logged every change of its views' small dimensions that was acknowledged before.
  bool joins = false;
  Since<7> since_7;
  std::vector<TableId> dimensions;  // If there are any, that holds only for these.
  Since<8> since_8;
  // Has the partition log a read mark at least this late, so that its logs tell what changes before it.
  Timestamp read_through = kBeginningOfTime;

  std::vector<TableId> awaited_among(std::vector<TableId> small) const {
    std::erase_if(small, [this](TableId id) {
      return !joins || (!dimensions.empty() && std::ranges::count(dimensions, id) == 0);
    });
    return small;
  }
};

// Immutable, and usable on any thread.
struct Snapshot {
  // The position of the last change of a dimension that may have touched records which were stored by then
  // and lie in `times`, or zero. The same on every replica.
  uint64_t last_dimension_change(TimeRange times) const { return header.rejoined.last_within(times); }

  PartitionId partition;
  uint64_t position;  // The last log entry that it holds.
  PartitionState header;
  lsm::Snapshot records;
  lsm::Snapshot aside;  // Read it with AsideReader (partition/replica/aside.h).
  ChangeLog::Reader change_log;
  // The changes between the seal and the read mark. It goes by positions in the log, and not by counts.
  ChangeLog::Reader open_change_log;
  // Those that views join. Each of their changes that touches a record is in the change log.
  Dimensions dimensions;
  Dimensions colocated;  // All that are colocated, joined or not, for queries that keep no panes.
  // The last term in which its group gave replicas up. Only Host::read() gives it.
  consensus::Term last_loss = 0;
  Leading
      through_last_change;  // Likewise. Its `last_command` is no earlier than the last entry with a change.
};

struct Views {
  std::vector<Snapshot> served;
  Redirects redirected;
};

}  // namespace millrace::partition
