// What nodes ask of mergers, of their followers, and of combiners.
#pragma once

#include "partition/routing/agents.h"
#include "window/definition/shard.h"
#include "window/merging/sealed_panes.h"
#include "window/results/result_log.h"
#include "window/sharing/layout.h"

namespace millrace::window {

// A waiting request is answered after this long, even if there is nothing to tell or the answer is "busy".
inline constexpr Duration kWaitMax = 2s;
// A follower lists all its views at least this often, which renews its interest in them.
inline constexpr Duration kListedEvery = 1s;
// A subscriber that is further behind than this, in event time, has nothing kept for it.
inline constexpr Duration kAwaitedSpanMax = 5min;
// Silence ends a call long before this.
inline constexpr Duration kAnswerTimeMax = 10min;

// The partitions are no longer as a reader's marks say, because of a loss or retention, or the table has
// other shards. Newer marks will do.
inline constexpr std::string_view kClockMoved = "40001";

// Names one of a table's mergers or, without a shard, the combiner of the caller's branch.
struct Role {
  partition::TableId table;
  std::optional<Shard> shard;
};

struct Interest {
  std::vector<Seen> views;
  std::vector<partition::PartitionId> missing;  // As last heard.
  Since<8> since_8;
  uint64_t listing = 0;  // Names a list of all the views, which the other side may keep for a while.
  bool amends = false;   // Whether `views` are only those of that list that have changed.
};

struct FollowReply {
  std::vector<ResultDelta> news;
  std::vector<partition::PartitionId> missing;  // The groups that results are waiting for.
  Since<8> since_8;
  bool has_listing = false;  // Whether the next request may amend this one's.
};

// Waits for news of any of the views.
struct Follow {
  static constexpr std::string_view kName = "window.follow";
  using Reply = partition::FromRole<FollowReply>;

  Role role;
  Interest interest;
};

// Has the sender's Follow answered at once, because its interest has changed.
struct Nudge {
  static constexpr std::string_view kName = "window.nudge";

  Role role;
};

// Some windows from one end of `ends`, if the mergers hold their panes.
struct ReadWindows {
  static constexpr std::string_view kName = "window.read";

  struct Answer {
    TimeRange held{kEndOfTime, kEndOfTime};  // The ends that could be answered for.
    // The ends that are left. Nothing unless `held` includes the first window asked for.
    std::optional<TimeRange> rest;
    std::vector<SharedWindowVersion> window_versions;  // In the order asked for.
    Since<9> since_9;
    Spread spread;  // A shard that is not among those says nothing else.
    // If it is of sealed panes alone: the first cut that covers every shard's.
    std::optional<CutName> cut;
    bool is_at_one_cut = true;
    uint32_t last_change = 0;  // No shard has a change of a later restatement.
  };

  using Reply = partition::FromRole<Answer>;

  Role role;
  ViewId view;
  TimeRange ends;
  bool descending;
  uint32_t windows_max;
  // What the reader knows of the clock. Windows are final or not as of this.
  Timestamp watermark;
  uint32_t restated;  // The windows have at least the changes through this restatement.
  Duration patience;  // With a shard that has no merger.
  // They are also to have every change that was acknowledged before this request, which takes a pull.
  bool has_pending = false;
  // Later RowChanges are then also worked out against the versions of this answer.
  bool is_for_subscriber = false;
  bool shows_states = false;  // See View.
  Since<7> since_7;
  bool together = false;  // The shards' last answers did not agree. See PullTerms.
  Since<9> since_9;
  bool awaits_panes =
      false;  // The reader would rather wait for a set that is behind or stuck than read the table.
  std::optional<CutName> cut;  // Closed windows are to come from the first cut that covers this.
};

// One page of a merger's piece of a large window. It is refused with kClockMoved if that is no longer to be
// had.
struct ReadPage {
  static constexpr std::string_view kName = "window.page";
  using Reply = partition::FromRole<Bytes>;  // A WindowResult.

  Role role;
  ViewId view;
  Timestamp end;
  bool is_closed;
  Basis basis;  // The piece's.
  uint32_t page;
  Since<9> since_9;
  Spread spread;  // The piece's.
};

// The table's pane sets, from the merger of its first shard.
struct GetLayout {
  static constexpr std::string_view kName = "window.layout";

  struct Answer {
    uint64_t tenure;  // Drawn at random by each merger, whose versions mean nothing to another.
    Bytes changes;    // A Layout.
  };

  using Reply = partition::FromRole<Answer>;

  partition::TableId table;
  ViewId newest_view{};  // That the caller knows.
  // Those of the last answer.
  uint64_t tenure = 0;
  uint64_t version = 0;
  Since<9> since_9;
  Widenings widenings;  // To be made first.
};

// Has a node's replicas ask for it now, since some sets have been widened.
struct LayoutChanged {
  static constexpr std::string_view kName = "window.layout_changed";

  partition::TableId table;
};

// The sealed panes that the caller's sealed sets lack, from any replica.
struct CopyPanes {
  static constexpr std::string_view kName = "window.copy";
  using Reply = std::map<PaneSetId, PaneCopy>;  // Some of them, and only as much as suits one message.

  partition::TableId table;
  Shard shard;
  std::map<PaneSetId, PanesHad> sets;  // By key_of() their part, for that shard.
  Since<9> since_9;
  // They are for parts that have been divided anew. A merger then gives its open panes too, or each of those
  // would have the leaders bring every open slice up to date for it alone.
  bool is_for_heirs = false;
};

// From a node whose pane sets need more processors than it has, every second while that lasts.
struct ShedLoad {
  static constexpr std::string_view kName = "window.shed";
  using Reply = partition::FromRole<std::set<PaneSetId>>;  // All that are suspended, for any node.

  Role role;
  bool drops_revisions = false;
  std::set<PaneSetId> held;    // These stay suspended.
  std::set<PaneSetId> wanted;  // The first shard's merger decides whether these are to be.
  // As in PanesFound, since nobody pulls those.
  std::map<PaneSetId, Duration> processor_times;
};

// From a leader whose change logs are filling. See ChangeCaller.
struct TakeChanges {
  static constexpr std::string_view kName = "window.take_changes";

  // Of one partition's changes, by PartitionState::change_count.
  struct Untaken {
    partition::PartitionId partition;
    uint64_t after;  // A set that lacks earlier ones is not waited for.
    uint64_t through;
  };

  // For each of `untaken`, the count through which all the sets that give finals have them.
  using Reply = partition::FromRole<std::vector<uint64_t>>;

  // The answer of a merger that lacks none.
  std::vector<uint64_t> all() const {
    std::vector<uint64_t> counts(untaken.size());
    std::ranges::transform(untaken, counts.begin(), &Untaken::through);
    return counts;
  }

  Role role;
  std::vector<Untaken> untaken;
  bool is_urgent = false;  // The sets that lack any are to be updated now.
};

struct DescribeShard {
  static constexpr std::string_view kName = "window.describe";

  struct Standing {
    std::string pane_set;
    Timestamp final_through = kBeginningOfTime;
    int64_t subscribers = 0;
    Duration finals_behind{};
    // These two are its equal part of its pane set's.
    Duration processor_time{};
    uint64_t memory_bytes = 0;
    std::string suspended_for;  // "memory", "processors", or empty.
    Since<9> since_9;
    Spread spread;  // A shard outside it tells nothing else.
  };

  struct Answer {
    Address merger;
    uint64_t memory_bytes = 0;
    std::vector<Address> gatherers;
    std::set<Address> combiners;
    std::map<ViewId, Standing> views;
    Duration finals_behind{};
    bool drops_revisions = false;
  };

  using Reply = partition::FromRole<Answer>;

  Role role;

  Permission permission() const { return {Right::kRead, role.table}; }
};

}  // namespace millrace::window
