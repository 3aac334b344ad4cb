// What a table clock tells the rest of the cluster.
#pragma once

#include "base/codec.h"
#include "partition/admission/slowdown.h"
#include "partition/clock/cluster_time.h"
#include "partition/clock/publications.h"
#include "partition/clock/restatement_log.h"
#include "partition/clock/rollups.h"
#include "partition/table/table.h"

namespace millrace::partition {

// A stretch that the watermark crossed without waiting for a feed, whose records from `after` and before
// `through` may therefore be missing.
struct Absence {
  std::string feed;
  Timestamp after;
  Timestamp through = kEndOfTime;  // While the feed is still not waited for.

  bool operator==(const Absence&) const = default;
};

// A view that had longer windows under an earlier plan.
struct ShortenedView {
  uint32_t view = 0;
  uint32_t plan = 0;  // The id of its present one.
  Duration former_size{};

  bool operator==(const ShortenedView&) const = default;
};

// What a table's views ask of its clock, going by one version of the catalog.
struct ViewDemands {
  uint64_t catalog_version = 0;
  std::string longest_view;  // Empty if the table has no view.
  Duration window_size{};    // That view's.
  std::vector<RollupMark> rollups;
  size_t nodes = 0;  // Of the cluster, without those that are lost.
  WindowEnds window_ends;
  TableId saves_windows_of = 0;  // If the table is a roll-up's, the one that has the records.
  std::vector<ShortenedView> shortened;
  std::optional<TableOptions> options;    // For a clock's leader whose own catalog is older.
  uint32_t meaning = 0;                   // TableDef's.
  std::vector<TableId> small_dimensions;  // Those that its views join.
  uint32_t ids_drawn = 0;                 // By the catalog. Unlike its version, that never goes back.
  Duration size_on_rollups{};             // The longest window of a view that is stacked on a roll-up.
  std::vector<PublicationDemand> publications;
};

// Records that the cutoff has passed, and that stay on disk until the changes which their windows had before
// then have been sent. They end where the next begin, or at the cutoff.
struct KeptRecords {
  Timestamp from;
  uint32_t restatement = 0;  // It has the last of those changes. It may be yet to come.

  bool operator==(const KeptRecords&) const = default;
};

// The committed state of a table's time. Nothing in it moves back, unless a loss is accepted.
struct ClockState {
  std::optional<Timestamp> watermark;
  // Whether the watermark makes records late: true from the first view or CALL seal.
  bool sealing = false;
  // Records before this are gone for reads. It moves only to just past the newest of them, so that a longer
  // retention can take any record which is not perhaps a resend of one of those. Under a view of rows it goes
  // on to the next whole second. It also goes on to the end of a stacked view's window, before retention
  // takes the saved windows in that.
  Timestamp cutoff = kBeginningOfTime;
  std::vector<Absence> absences;
  RestatementLog restatements;

  Since<2> since_2;
  // Records before this are to be deleted. It alone goes back, when a longer retention or view needs them.
  Timestamp expiring_before = kBeginningOfTime;
  // The cutoff will not move again by the retention of an epoch before this.
  Epoch retention_epoch = 0;

  RollupMarks rollups;

  Since<7> since_7;
  // Records before this are due, and wait only for the changes and holds that came before they were.
  Timestamp waiting_before = kBeginningOfTime;
  // Every partition sets late records aside, and restatements have numbered all that they saved before.
  bool late_records_are_restated = false;

  Since<8> since_8;
  std::vector<KeptRecords> kept;  // Oldest first.

  // Partitions delete the records before this.
  Timestamp kept_from() const { return kept.empty() ? cutoff : kept.front().from; }
  // The cutoff for one who sends the changes after restatement `restated`. It lies before every window that
  // had such a change while it was shown, unless the sender's hold has expired.
  Timestamp cutoff_for_changes_after(uint32_t restated) const;
  // A change that is restated by now reaches every saved window that has its records from here on.
  Timestamp retained_from() const { return std::max(cutoff, waiting_before); }
  // What partitions log as their seal.
  Timestamp seal() const { return sealing ? watermark.value_or(kBeginningOfTime) : kBeginningOfTime; }
  uint32_t restatements_issued() const { return restatements.issued; }
  uint32_t restatements_done() const { return restatements.done; }
  // The feeds that were not waited for in some part of a final window.
  std::vector<std::string> missing_feeds(TimeRange window) const;

  bool operator==(const ClockState&) const = default;
};

struct ClockReading {
  uint64_t version = 0;  // Rises whenever `marks` or `event_time` changes.
  ClockState marks;
  // How far the feeds have come: the greatest of their median event times.
  std::optional<Timestamp> event_time;
  ClusterTime time;  // When the reading was sent.
  // The first few named feeds whose progress is the watermark, or which have none yet.
  std::vector<std::string> holding_feeds;
  // What keeps records that are past the table's retention, such as "view daily". Empty if nothing does.
  std::string retention_held_by;
  Duration kept_for_dropped_view{};  // See ClockRecord::dropped_size.
  // Partitions for which no node has lately claimed to lead a majority.
  std::vector<PartitionId> unavailable;
  // Only for those who asked, and not for followers: each feed's longest wait at any node, the longest first.
  std::vector<Slowdown> slowdowns;
  bool rests = false;  // Only for followers: nothing changes until they are sent WakeFollower.
  Since<7> since_7;
  Timestamp confirmed_time = kEndOfTime;  // See ConfirmedTime.
  Duration set_back{};                    // Likewise.

  // False after a leap of the clocks or an outage, until a saved record or an operator confirms the time.
  bool is_time_confirmed() const { return confirmed_time + ClusterTime::kLeapMin / 2 >= time.earliest; }
};

struct FeedStatus {
  std::string feed;
  std::string state;  // "open", "silent" or "closed"
  std::optional<Timestamp> progress;
  bool holds_watermark = false;
  std::optional<Slowdown> slowdown;
  Since<7> since_7;
  bool is_leased = false;  // It ends with its sender.
};

}  // namespace millrace::partition
