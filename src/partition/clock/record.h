// What the parts of a table clock share: its replicated state, and the circumstances of one step.
#pragma once

#include <map>

#include "base/retired.h"
#include "partition/clock/holds.h"

namespace millrace::partition {

// The subscribers of a view whose windows became shorter have yet to read those since their last final. So
// its former size holds retention back, until the windows through `until` have been published.
struct ViewHold {
  ShortenedView of;
  Timestamp until;  // kBeginningOfTime once they have.

  bool operator==(const ViewHold&) const = default;
};

// See RetentionHold.
struct StatementHold {
  std::string reason;
  Timestamp from = kEndOfTime;
  Timestamp lapses_at = kEndOfTime;  // By the cluster's time.

  bool operator==(const StatementHold&) const = default;
};

// The values that something has lately had, and how long ago it first had each. Oldest first.
template <class T>
using RecentValues = std::vector<std::pair<T, Duration>>;

// All that a table clock replicates. Each log entry replaces it, but for the large parts that are unchanged.
struct ClockRecord {
  enum class FeedState : uint8_t { kOpen, kSilent, kClosed };
  // How a feed's records have stood to the watermark since it opened. Where late records are always saved,
  // one that has only been behind is loading history, and is not waited for.
  enum class Standing : uint8_t { kHasKeptUp, kUnknown, kBehind };

  struct Feed {
    FeedState state = FeedState::kOpen;
    std::optional<Timestamp> progress;
    Since<5> since_5;
    bool is_retired = false;  // It was closed by RetireFeeds, or its lease ran out.
    Since<6> since_6;
    bool is_leased = false;  // See lease_feed().
    Standing standing = Standing::kHasKeptUp;
    Since<8> since_8;
    std::optional<Timestamp> retired_through;  // The end of the absence that retiring it added.
    Since<9> since_9;
    Timestamp live_from = kBeginningOfTime;  // The watermark when it opened, or see judge_first_loads().
    bool has_live_rows = false;              // It has had one from then on.

    bool counts() const { return state == FeedState::kOpen && standing != Standing::kBehind; }
    // Then it is neither waited for nor named.
    bool has_only_history() const { return standing == Standing::kBehind && !has_live_rows; }
    bool operator==(const Feed&) const = default;
  };

  // Marks a log entry whose `feeds` are only those that have changed, and whose absences are only the last.
  struct Omissions {
    std::vector<std::string> forgotten_feeds;
    uint32_t first_absences = 0;  // So many are as they were.

    bool operator==(const Omissions&) const = default;
  };

  uint64_t version = 1;
  ClockState marks;
  std::optional<Timestamp> event_time;
  std::map<std::string, Feed> feeds;
  std::optional<Feed> unnamed;  // From the first unnamed write.
  Duration window_size_max{};
  uint64_t restate_token = 0;

  Since<2> since_2;
  // With `window_size_max`, the newest ViewDemands heard.
  uint64_t catalog_version = 0;
  std::string longest_view;
  consensus::Term last_loss = 0;  // The last of Moment's that `marks` tell of.

  Since<3> since_3;
  HoldingSenders holding_senders;
  std::optional<Timestamp> believed_time;  // See ConfirmedTime.
  Retired<Duration, 6> doubted_for;
  Retired<std::pair<std::optional<Timestamp>, Duration>, 6> publishing;
  Timestamp outlived_before = kBeginningOfTime;  // See ClockCommand::NoteOutlived.
  // How far the feeds had come when one was closed. A write under way may have kept the watermark from there.
  std::optional<Timestamp> reached_by_closed;

  Since<4> since_4;
  LossDetector landmarks;
  // Before layout 6, `shortened` as one hold. from_saved() takes it over.
  std::pair<Duration, Timestamp> old_hold{0s, kBeginningOfTime};

  Since<6> since_6;
  // What `reached_by_closed` rises to, once no partition is missing.
  std::optional<Timestamp> deferred_by_closed;
  RecentValues<Timestamp> published;  // How far the mergers have said that they are.
  std::vector<ViewHold> shortened;
  // Up to 0.2.0 a table kept records for the longest view that it ever had. Its user may rely on those, so it
  // goes on for as long as it has the retention that it was first seen with.
  Duration dropped_size{};
  std::optional<Duration> dropped_under;
  uint32_t meaning = 0;          // The highest of ViewDemands'.
  bool has_new_meaning = false;  // It has risen since a restatement was last done.
  PublicationMarks publications;
  std::vector<Change> erased_windows;  // For the RestatementLog, when a restatement is next done.

  Since<7> since_7;
  std::vector<Change> cut_windows;                    // As `erased_windows`.
  RecentValues<uint32_t> restated;                    // The last restatement that was done.
  std::map<uint64_t, StatementHold> statement_holds;  // By their holders.
  // The records from each time on stay until the roll-ups have saved that restatement.
  std::map<Timestamp, uint32_t> change_holds;
  std::optional<Timestamp> deleted_before;  // Just past the newest deleted record, if the cutoff is further.
  Duration set_back{};                      // With `believed_time`.
  Retired<std::map<uint64_t, Timestamp>, 8> boot_times;

  Since<8> since_8;
  WritingSenders writing_senders;
  std::optional<Omissions> omissions;
  ErasureMarks erasures;  // Only a roll-up's table has any.
  Since<9> since_9;
  // Times that were added to `cut_windows`, and are again once the roll-ups have saved that restatement.
  std::map<uint32_t, TimeRange> cut_while_saving;
  WriterDetails writer_details;  // Of `writing_senders`.

  static ClockRecord from_saved(Bytes saved);
  // The log entry that makes `next` of this record, and its application.
  Bytes entry_for(ClockRecord next) const;
  void apply(Bytes entry);

  // The last of `change_holds`, or zero.
  uint32_t awaited_by_cutoff() const;
  // The last restatement that retention waits for in any way, or zero.
  uint32_t awaited_restatement() const;
  bool is_open(const std::string& feed) const;
  // The next leader takes that sender to be writing records before this.
  Timestamp writes_before(uint64_t sender) const;
  bool holds_watermark(const Feed& feed) const { return feed.counts() && feed.progress <= marks.watermark; }
  std::vector<FeedStatus> feed_status() const;
  bool operator==(const ClockRecord&) const = default;
};

// The circumstances of one step.
struct Moment {
  Instant now;
  Timestamp cluster_time;  // ClusterTime::earliest, so kBeginningOfTime if it is not known.
  TableOptions options;
  bool partitions_available = true;
  Timestamp sealed_through = kEndOfTime;  // See NodeReports, also for the next.
  Timestamp merged_through = kEndOfTime;
  bool time_is_sure = true;
  Duration time_doubt{};                    // How far the fastest clock is ahead of `cluster_time`.
  ViewDemands views;                        // From the same catalog as the retention in `options`.
  consensus::Term last_loss = 0;            // In which the clock's own group gave replicas up.
  bool saves_windows = false;               // The table is a roll-up's.
  bool catalog_is_confirmed = true;         // Since this node began to lead the clock.
  Timestamp unchanged_before = kEndOfTime;  // See NodeReports, also for the next.
  std::optional<Epoch> without_late_records;

  bool knows_time() const { return cluster_time > kBeginningOfTime; }
};

// Refuses a time that is well ahead of the cluster's clock. `what` names it in the error.
Result<Timestamp> not_ahead(Timestamp time, const Moment& moment, std::string_view what);

}  // namespace millrace::partition
