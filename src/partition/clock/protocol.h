// Requests to a table clock's leader.
#pragma once

#include <map>
#include <set>

#include "base/retired.h"
#include "partition/clock/erasure_marks.h"
#include "partition/clock/loss_detector.h"
#include "partition/clock/reading.h"
#include "partition/clock/sample.h"
#include "partition/routing/agents.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

// What one sender has to say of one feed since its last report.
struct FeedReport {
  std::string feed;  // Empty for unnamed writes.
  uint64_t sender = 0;
  // A request has begun. Only this reopens a closed feed, so a report that was delayed cannot.
  bool opens = false;
  Duration opened_ago{};  // Since the sender's latest request began.
  // The sender has written, or is waiting for the cluster to take a write.
  bool active = false;
  bool leaving = false;           // Its process is about to stop, so a silence is no pause.
  std::vector<uint64_t> running;  // The requests under way, by the sender's numbers.
  // Of each unnamed one whose rows are all known: the earliest of those that have no outcome and are not
  // behind the watermark. An entry counts only if `typical` has one that is no earlier.
  std::map<uint64_t, Timestamp> earliest;
  // Of those: the latest row. Of any other, on a table that saves all late records: the median of its records
  // so far.
  std::map<uint64_t, Timestamp> typical;
  std::map<uint64_t, Duration> ages;
  // How long ago a request's timeout began again. That of a named one does with each write, and that of an
  // unnamed one when its input has to be held back.
  std::map<uint64_t, Duration> renewed_ago;

  // From requests whose every row has an outcome.
  TimeSample times;
  // `times` was in an earlier report, so only a leader that has heard no times of the feed should use it.
  bool repeats = false;
  std::optional<Timestamp> event_time;  // The median, of requests whose progress does not follow from it.
  // Each request's is judged alone, since the requests may be those of different clients.
  std::set<Timestamp> stated;
  std::optional<Duration> caught_up_ago;
  // The feed has gone on without a request that stalled, so progress up to this may pass its records.
  std::optional<Timestamp> incomplete_through;

  Since<8> since_8;
  // These three are of requests, by their numbers.
  std::set<uint64_t> waiting;  // They have not begun, and do not before the clock agrees.
  std::set<uint64_t> streams;  // Of a named feed: a client may have more input for them.
  std::set<uint64_t> failed;   // Of a named feed: they have ended with rows that have no outcome.

  Since<9> since_9;
  // From the sender's last receipt, or zero. See ReportOrder.
  std::optional<consensus::Term> term;
  Address node;  // If the sender is on one. See AskAfterWrites.
  // Of a named feed's requests whose clients have given all their rows: just past the latest of those.
  std::map<uint64_t, Timestamp> ends;
  bool is_busy = false;        // One request follows another, so the log may go on saying that it writes.
  bool has_live_rows = false;  // See ReportReceipt::live_from.

  bool has_progress() const { return (!times.empty() && !repeats) || !stated.empty() || caught_up_ago; }
};

// Stated progress that the clock did not take. The rest of the report counts.
using Refusals = std::map<Timestamp, Error>;

struct ReportReceipt {
  bool committed = false;
  Refusals refusals;
  Since<8> since_8;
  std::optional<Timestamp> watermark;  // kBeginningOfTime if the table has none yet.
  std::set<uint64_t> deferred;         // Those of FeedReport::waiting that must ask again.
  Since<9> since_9;
  consensus::Term term = 0;  // A report that had another has not been heard, and must be made again.
  // Set if the feed may pass for a load of history, which finals do not name. Its sender must report
  // `has_live_rows` before it writes a row of this time or later.
  std::optional<Timestamp> live_from;
};

// From a clock to the node of senders that have fallen silent. The reply has those that write no more, which
// after a restart is all of them.
struct AskAfterWrites {
  static constexpr std::string_view kName = "feed.ask_after_writes";
  static constexpr Lane kLane = Lane::kApart;
  using Reply = std::set<uint64_t>;

  std::set<uint64_t> senders;
};

// What a node has to say of itself.
struct NodeReport {
  Address node;
  Timestamp wall_time;
  // The cluster's time when it was last sure, carried forward on this node's steady clock.
  std::optional<Timestamp> remembered_time;
  std::vector<PartitionId> leads;
  uint32_t restated = 0;        // The last restatement that all of `leads` have logged.
  std::vector<Change> changed;  // By that restatement.
  bool has_pending = false;     // One of them has changes that no restatement has numbered.
  // They take no record before this, and have no change before it that the clock lacks.
  Timestamp unchanged_before = kEndOfTime;
  ViewDemands views;
  Epoch epoch = 0;  // The table's, in the same catalog as `views`.
  // Just past the newest record of `leads` that is to be deleted, or a little later.
  Timestamp expiring_end = kBeginningOfTime;
  Timestamp cutoff = kBeginningOfTime;     // The latest that `leads` have logged.
  Timestamp seal = kEndOfTime;             // The earliest.
  Timestamp last_seal = kBeginningOfTime;  // The latest, and likewise the next.
  uint32_t last_restated = 0;
  std::vector<Leading> logs;             // Of `leads`.
  std::map<uint32_t, Timestamp> merged;  // By the shards that it merges. See ShardGroup::merged_through.
  std::vector<Slowdown> slowdowns;
  bool may_rest = false;  // The table is not being used there, and has no work that time alone brings.
  Since<7> since_7;
  Retired<uint64_t, 8> boot_id;
  Retired<Duration, 8> time_since_boot;
  Since<9> since_9;
  UnheardWrites unheard;  // By `leads`, so that the report which makes them available has these too.
};

// From a clock that does not rest, to a node that has not reported.
struct WakeFollower {
  static constexpr std::string_view kName = "clock.wake_follower";

  TableId table;
};

struct ReportFeed {
  static constexpr std::string_view kName = "clock.report";
  // Behind the sender's own rows, on a slow line, it would leave a running load to be taken for silent.
  static constexpr Lane kLane = Lane::kApart;
  using Reply = FromRole<ReportReceipt>;

  TableId table;
  FeedReport report;
  bool durable = false;  // Commit it before answering.

  Permission permission() const { return {Right::kWrite, table}; }
};

// Answered when the reading's version differs from `known_version`, or after a while.
struct FollowClock {
  static constexpr std::string_view kName = "clock.follow";
  using Reply = FromRole<ClockReading>;

  TableId table;
  NodeReport report;
  uint64_t known_version = 0;
  std::vector<NodeReport> passed_on;  // Of the nodes that follow through this one.
  uint32_t known_restated = 0;        // The last restatement that its reading has done.

  // Whether it gives a clock that rests at `version` no reason to wake.
  bool leaves_at_rest(uint64_t version) const { return known_version == version && may_rest(); }
  bool may_rest() const { return report.may_rest && std::ranges::all_of(passed_on, &NodeReport::may_rest); }
  // The history of changes is most of a reading, and is the same until the next restatement is done.
  ClockReading without_known_changes(ClockReading reading) const {
    if (reading.marks.restatements_done() == known_restated) reading.marks.restatements.changes = {};
    return reading;
  }
};

// The same, to the agent of a branch: it is answered when that next hears from the clock, if that is soon.
struct FollowHead {
  static constexpr std::string_view kName = "clock.follow_head";
  using Reply = FromRole<ClockReading>;

  FollowClock follow;
};

// Has the clock commit how far some partitions have come, so that it would notice if they went back.
struct RecordLogs {
  struct Answer {
    std::vector<consensus::EntryId> reached;  // For each of `logs`, as in LossDetector.
    Timestamp seal;
  };

  static constexpr std::string_view kName = "clock.record_logs";
  using Reply = FromRole<Answer>;

  TableId table;
  std::vector<Leading> logs;
};

// The same, through the agent of a branch.
struct RecordThroughHead {
  static constexpr std::string_view kName = "clock.record_through_head";
  using Reply = RecordLogs::Reply;

  RecordLogs record;
};

struct ClockCommand {
  struct Read {
    Right right;  // kWrite for a sender that asks after its own feed. Anything else stands for kRead.
  };
  struct OpenFeed {
    std::string feed;
    bool is_leased = false;  // See lease_feed().
  };
  struct CloseFeed {
    std::string feed;
  };
  // Closes feeds whose senders were stopped, and so have not said that they are done.
  struct RetireFeeds {
    std::vector<std::string> feeds;
  };
  struct FollowViews {
    ViewDemands views;
  };
  struct Seal {
    Timestamp through;
  };
  // Issues the next restatement now, unless one is under way or `number` has been issued.
  struct Restate {
    uint32_t number;
  };
  struct Expire {
    Timestamp before;
  };
  // Some partitions are about to go back to an earlier state, which had logged at least this seal.
  struct Lose {
    Timestamp seal = kEndOfTime;
    uint64_t token = 0;
    bool of_saved_windows = false;  // It is a roll-up's partitions that do, and no record is lost.
  };
  // Has all windows restated if the clock has forgotten what was seen.
  struct Recall {
    Sighting sighting;
  };
  struct NoteSaved {
    TableId saved_in;
    SavedWindows saved;
    Timestamp from = kEndOfTime;  // RollupMark's, if the clock does not know it yet.
    Since<7> since_7;
    std::optional<TimeRange> written;  // RollupMark's.
  };
  // To the clock of a roll-up's saved windows: those that end before this have lost records, and no view of
  // that catalog needs them.
  struct NoteOutlived {
    Timestamp before;
    uint64_t catalog_version = 0;
  };
  // Takes over the absences of the table that this one is restored from.
  struct RestoreAbsences {
    std::vector<Absence> absences;
  };
  // Likewise its restatements, before the table is sealed.
  struct RestoreChanges {
    ChangeHistory changes;
  };
  struct ClaimPublication {
    uint32_t id;
    uint64_t sender;
  };
  struct NotePublished {
    uint32_t id;
    PublicationProgress progress;
  };
  // Follows an erasure. See RestatementLog::erased_windows and cut_windows. Since layout 7 both may be empty.
  struct NoteErasedWindows {
    TimeRange times;
    Since<7> since_7;
    TimeRange cut{kEndOfTime, kEndOfTime};
  };
  // Takes or renews a RetentionHold, from ClockState::retained_from() at the latest.
  struct HoldRecords {
    static constexpr Duration kLease = 1min;

    uint64_t holder;
    std::string reason;
    Timestamp from = kEndOfTime;
  };
  // Ends that, if there is one. The records stay until the roll-ups have saved what the partitions have
  // logged.
  struct ReleaseRecords {
    uint64_t holder = 0;
    Timestamp from = kEndOfTime;
  };
  // Retired. Only 0.5.1 sends it, and it does nothing.
  struct NoteEmptyTime {
    EmptyTime found;
  };
  // Since layout 8. An operator says that the cluster's clock is right, and shows about `time`.
  struct ConfirmTime {
    Timestamp time;
  };
  // These three are since layout 8, and go to the clock of a roll-up's saved windows. See ErasureHold.
  struct BeginErasure {
    uint64_t call;
    bool is_renewal = false;
  };
  struct EndErasure {
    uint64_t call;
    std::optional<uint32_t> restated;  // Without one, the call is abandoned.
    bool only_if_abandoned = false;
  };
  struct NoteFollowed {
    uint32_t follower;
    uint32_t restated;
    bool has_advanced = false;
    uint64_t catalog_version = UINT64_MAX;
  };
  // Since layout 8, from a partition's leader.
  struct NoteUnheard {
    UnheardWrites writes;
  };
  using Action =
      std::variant<Read, OpenFeed, CloseFeed, RetireFeeds, FollowViews, Seal, Restate, Expire, Lose,
                   NoteSaved, NoteOutlived, RestoreAbsences, RestoreChanges, Recall, ClaimPublication,
                   NotePublished, NoteErasedWindows, HoldRecords, ReleaseRecords, NoteEmptyTime, ConfirmTime,
                   BeginErasure, EndErasure, NoteFollowed, NoteUnheard>;

  struct Answer {
    ClockReading reading;
    std::vector<FeedStatus> feeds;
    std::optional<PublicationMark> publication;  // The one that the action is about.
    Since<8> since_8;
    ErasureMarks erasures;
  };

  static constexpr std::string_view kName = "clock.command";
  using Reply = FromRole<Answer>;

  TableId table;
  Action action;

  // Zero if it is about none.
  uint32_t publication() const {
    if (const auto* claim = std::get_if<ClaimPublication>(&action)) return claim->id;
    const auto* note = std::get_if<NotePublished>(&action);
    return note != nullptr ? note->id : 0;
  }

  Permission permission() const {
    if (const auto* read = std::get_if<Read>(&action))
      return {read->right == Right::kWrite ? Right::kWrite : Right::kRead, table};
    const bool of_a_feed =
        std::holds_alternative<OpenFeed>(action) || std::holds_alternative<CloseFeed>(action);
    return {of_a_feed ? Right::kWrite : Right::kAdmin, table};
  }
};

// The headers of a node's replicas of some partitions, as far as they have applied their logs.
struct ReadHeaders {
  static constexpr std::string_view kName = "clock.read_headers";
  using Reply = std::map<PartitionId, PartitionState>;

  TableId table;
  std::set<PartitionId> partitions;

  Permission permission() const { return {Right::kAdmin, table}; }
};

// Sends what `make_request` returns to the clock's leader, afresh for each try. Throws if it is refused, and
// gives nothing if no leader answers within `patience`.
template <class MakeRequest>
auto ask_clock(Router& router, TableId table, Duration patience, MakeRequest make_request) {
  return ask_role(router, table, kClock, patience, 2s, std::move(make_request));
}

// Throws Error if it is refused, or if the clock has no majority for several seconds.
Task<ClockCommand::Answer> command_clock(Router& router, TableId table, ClockCommand::Action action);

}  // namespace millrace::partition
