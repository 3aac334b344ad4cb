// Decides what the merger of one shard pulls, and when. It is a state machine without I/O: the clock and the
// leaders' answers go in, and rounds to pull and edits to the merged panes come out.
//
// Each pane set is in one phase:
//
//   kRestoring   Its sealed set is being fetched. It then goes live, or catches up if that is far behind.
//   kCatchingUp  It seals a backlog, at a low priority.
//   kCaughtUp    It has reached the watermark. Its first refresh will read all its open records.
//   kLive        It follows the watermark.
//   kSuspended   It has outgrown its memory, and will start from nothing in a minute.
//   kPaused      It is suspended for lack of processors. It keeps its sealed panes, and will catch up from
//   there.
//
// One round asks for many sets, in one message to each leader. Rounds run in lanes, one at a time in each, so
// that finals never wait for revisions, small sets for large ones, or live sets for those that are catching
// up. A set whose expressions are slow has lanes of its own. So have those that join the same dimensions,
// since a dimension may be out of reach.
//
// A set's sealed panes change only by its seal rounds, one at a time. Each brings all of them to one place in
// every partition's log, so a change counts once. A restatement or a reader may ask for such a round that
// seals nothing new. Stretches that no delta can bring there are *stale*. A set reads them again before it
// goes on.
//
// A revision joins sealed panes with open ones, so both must join the same rows. If a dimension's change lies
// between them, the set *aligns*: its seal rounds name the snapshots of the refresh, until it is there.
#pragma once

#include "partition/clock/reading.h"
#include "window/merging/sealed_panes.h"
#include "window/source/pull.h"
#include "window/source/stretches.h"

namespace millrace::window {

// Chooses moments that the other shards' mergers choose too, so that a leader reads once for all.
struct Cadence {
  // The first moment, about `wait` or more after `start`, when the cluster's clock is at a multiple of
  // `step`.
  Instant after(Instant start, Duration wait, Duration step) const;
  // Whether a round that starts at `now` is that of `due`.
  static bool has_come(Instant due, Instant now) { return due <= now + 20ms; }

  Duration clock_offset{};  // From this node's steady clock to the cluster's.
  // A round costs messages for every node, so a larger table has fewer.
  Duration spacing{};
  Duration idle_period() const { return std::max<Duration>(1s, 10 * spacing); }
};

enum class RoundId : uint64_t {};

// Says that the open panes from `from` on have every record that was acknowledged before a round began.
struct Freshness {
  RoundId round;
  Timestamp from;
  bool lacks_changes = false;  // Whether the partitions then had changes that the sealed panes lacked.
  DimensionStamp stamp;
};

// What a set's sealed panes are good for.
struct SealedStatus {
  ChangesHeld changes;
  // Some of the stale stretches lack changes that finals, or the restatement, must count.
  bool awaits_rereading = false;
  RoundId confirmed_by{};  // They have every change that was acknowledged before this round began.
  // As far as any merger can have sealed by the time of their last round. Nothing before the first.
  std::optional<Timestamp> sealable;
  // Covers the times of their moves that the clock did not know of at their last round. See AsOf.
  TimeRanges moved;
  DimensionStamp stamp;       // Of their last round.
  bool lacks_rejoin = false;  // Whether the stale stretches may lack a dimension's change that others have.
};

// A change to one set's merged panes. Apply them in order.
struct Edit {
  enum class Kind : uint8_t {
    kStart,    // `added` are all its sealed panes.
    kSeal,     // `added` complete the panes up to `sealed.end`.
    kRestate,  // Only sealed panes change.
    kRefresh,  // Only open panes change.
  };

  PaneSetId set;
  Kind kind;
  TimeRange sealed;                     // Its sealed panes are whole at most from here, and exactly to there.
  Timestamp dropped_from = kEndOfTime;  // Panes from here on go first.
  std::vector<PackedPane> added;
  std::optional<Freshness> freshness;
  Timestamp thinned_before = kBeginningOfTime;  // With kStart: as in SealedState.
  // Not with kRefresh.
  SealedStatus status;
  std::vector<PackedPane> deltas;  // Of the panes that were sealed already.
  TimeRanges read_again;           // `added` replace those of these stretches.
  bool may_thin = false;
  std::vector<Removal> removals;
  bool purges = false;        // See purge.h.
  uint64_t open_series = 0;   // With kRefresh: as in AsOf.
  uint32_t last_erasure = 0;  // With kRefresh: no pane, sealed or open, then has what that erasure took.
};

class PullPlanner {
 public:
  enum class Phase : uint8_t { kRestoring, kCatchingUp, kCaughtUp, kLive, kSuspended, kPaused };
  enum class Lane : uint8_t { kFinals, kLargeFinals, kRevisions, kLargeRevisions, kBacklog };

  struct Moment {
    Instant now;
    const partition::ClockReading& clock;
    Cadence cadence;
  };

  struct Round {
    RoundId id;
    Lane lane;
    Instant started;
    Pull pull;
    uint32_t last_erasure = 0;  // The open panes of a refresh lack what that took.
  };

  struct Effects {
    std::vector<Edit> edits;
    std::vector<Round> rounds;  // To be pulled, absorbed and ended, or given up if apart and removed.
    Instant wake_at = Instant::max();
  };

  // What a set's followers want.
  struct Demand {
    Timestamp finals_after = kEndOfTime;
    Instant revise_at = Instant::max();
    Duration revise_every = kLivePaneMax;  // The least.
  };

  PullPlanner(partition::TableId table, Shard shard) : table_(table), shard_(shard) {}

  void add(SharedPaneSet set);
  void remove(PaneSetId id) { sets_.erase(id); }
  Edit restore(PaneSetId id, PaneCopy sealed, const Moment& moment);
  void set_demand(PaneSetId id, Demand demand) { sets_.at(id).demand = demand; }
  void set_is_readers(PaneSetId id, bool is_unprivileged) { sets_.at(id).is_unprivileged = is_unprivileged; }
  // Thinned panes lack the cells that a correction of a later one uncovers. So from now on, a stale stretch
  // makes all earlier ones stale.
  void allow_thinning(PaneSetId id) { sets_.at(id).may_be_thinned = true; }
  // Where its sealed panes begin after an edit. It asks for no changes before that.
  void set_held_from(PaneSetId id, Timestamp time) { sets_.at(id).held_from = time; }
  // Has every live set's open panes pulled out of turn.
  void refresh_now();
  void purge_through(uint32_t restated) { to_purge_ = std::max(to_purge_, restated); }
  void pause_until(PaneSetId id, Instant until) { sets_.at(id).paused_until = until; }
  // See PullTerms::together.
  void pull_together_until(Instant until) { together_until_ = until; }
  void drop_revisions_until(Instant until) { revises_from_ = until; }
  bool drops_revisions(Instant now) const { return now < revises_from_; }

  // Call after any change, and at `wake_at`.
  Effects step(const Moment& moment);
  // There is no edit for a set whose answer has been overtaken.
  std::vector<Edit> absorb(const Round& round, Result<Pulled> pulled, const Moment& moment);
  // Frees the round's lane, once its edits have been applied or it has failed.
  void end(const Round& round, const Moment& moment);
  // For a set whose memory is over its share after an edit of this kind.
  Edit shed(PaneSetId id, Edit::Kind kind, Instant now);

  RoundId last_round() const { return last_round_; }
  // A reader of open windows needs a refresh that begins after `round`, and one that must count the latest
  // changes needs a seal round.
  void ask_for_refresh(PaneSetId id, RoundId round) { ask(sets_.at(id).refreshes, round); }
  void ask_for_changes(PaneSetId id, RoundId round) { ask(sets_.at(id).confirmations, round); }
  // And one that must count a restatement does not wait until the set's rest is over.
  void ask_for_restatement(PaneSetId id);
  // A revision needs its sealed panes at the snapshots of the last refresh. False if it has said so already.
  bool start_aligning(PaneSetId id) { return !std::exchange(sets_.at(id).is_aligning, true); }
  void stop_aligning(PaneSetId id) { sets_.at(id).is_aligning = false; }
  // Whether further rounds may bring them there. They never go back.
  bool can_align(PaneSetId id) const { return sets_.at(id).can_align(); }
  bool is_sealing(PaneSetId id) const { return sets_.at(id).sealing_by.has_value(); }
  // Whether those have given step() something new to do.
  bool is_asked() const { return is_asked_; }
  bool was_refreshed_after(PaneSetId id, RoundId round) const {
    return sets_.at(id).refreshes.absorbed > round;
  }
  // Whether the open panes have all that every partition had at the last refresh.
  bool has_open_panes(PaneSetId id) const { return sets_.at(id).open == Open::kWhole; }

  bool is_slow(PaneSetId id) const { return sets_.at(id).is_slow; }
  bool has(PaneSetId id) const { return sets_.contains(id); }
  std::vector<PaneSetId> suspended() const;
  Phase phase(PaneSetId id) const { return sets_.at(id).phase; }
  // Whether a reader had better not wait for its finals, or its open panes.
  bool is_behind(PaneSetId id, Timestamp watermark) const;
  bool is_crowded(PaneSetId id, Instant now) const { return now < sets_.at(id).refresh_from; }
  // The partitions that the last refresh could not reach.
  const std::vector<partition::PartitionId>& missing() const { return missing_; }

 private:
  enum class Open : uint8_t { kNone, kPartial, kWhole };

  struct LaneState {
    bool is_busy = false;
    Instant resting_until;
    Instant ended_at;
  };
  using Lanes = std::map<Lane, LaneState>;

  // The rounds of one kind that readers wait for.
  struct ReaderRounds {
    // True if `round` is for a reader.
    bool begin(RoundId round);
    void absorb(RoundId round) { absorbed = begun == round ? round : absorbed; }
    void end(RoundId round) { begun = begun == round ? absorbed : begun; }

    bool is_wanted = false;  // A reader waits for one that has yet to begin.
    RoundId begun{};         // The last, unless it came to nothing.
    RoundId absorbed{};
  };

  struct Progress {
    // Where the open panes begin that refreshes may change.
    Timestamp frontier() const { return sealing_by ? sealing_through : sealed_through; }
    // As sealable(). Every step asks, and the watermark has mostly not moved past an edge.
    Timestamp sealable_under(Timestamp watermark) const;
    // Whether `open_erasure` has reached the other panes too.
    bool has_sealed_erasure() const {
      return wholly_restated >= open_erasure && sealed_through >= erased_from;
    }
    bool can_align() const;

    SharedPaneSet set;
    mutable TimeRange around_watermark{kEndOfTime, kEndOfTime};  // For which that is its beginning.
    Phase phase = Phase::kRestoring;
    Instant suspended_until;
    Instant paused_until;
    bool is_unprivileged = false;  // As in PanesWanted.
    bool is_large = false;
    bool is_slow = false;
    Lanes own_lanes;  // If it is.
    Demand demand;

    Timestamp sealed_through = kBeginningOfTime;
    Timestamp held_from = kBeginningOfTime;
    bool may_be_thinned = false;
    Timestamp needed_from = kBeginningOfTime;  // By the windows that have no final yet.
    ChangesHeld changes;
    // The stretches that were stale when it last went forward. Later ones wait their turn, or a long load of
    // history would hold up its finals for good.
    TimeRanges owed;
    uint32_t wholly_restated = 0;  // That of `changes`, when nothing was last owed.
    ReaderRounds confirmations;
    Instant restates_from;              // Until then, a restatement alone is no reason for a round.
    std::optional<Timestamp> sealable;  // As in SealedStatus.
    TimeRanges moved;                   // Likewise.
    DimensionStamp stamp;               // Likewise.
    bool lacks_rejoin = false;          // Likewise.
    Stretches stretches{*set};
    std::optional<RoundId> sealing_by;
    Timestamp sealing_through;
    Timestamp seal_target;  // As far as the watermark would have let that round go.

    Open open = Open::kNone;
    std::vector<Receipt> receipts;  // For the open panes.
    RoundId receipts_since{};       // A refresh that is not later than this was based on others.
    ReaderRounds refreshes;
    bool lacked_changes = false;   // At the last of those.
    ChangePositions refreshed_at;  // Of the last refresh, if the set joins.
    bool is_aligning = false;
    bool was_aligned_last = false;  // By its last round that was not for stale stretches.
    Instant refresh_at;             // Even if nobody wants revisions.
    Instant refresh_from;
    // That of the last refresh, which has reached the panes from `erased_from` on.
    uint32_t open_erasure = 0;
    Timestamp erased_from = kBeginningOfTime;
    uint32_t last_erasure = 0;  // As in Edit.
  };

  void ask(ReaderRounds& rounds, RoundId after);
  static SealedStatus status_of(const Progress& progress);
  Edit start(Progress& progress, PaneCopy sealed, Timestamp watermark);
  void forget_open(Progress& progress) const;
  void keep_up_with_clock(Progress& progress, const Moment& moment, Effects& effects);
  // `sets` share their lanes.
  void start_rounds(std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  void start_seal(Lane lane, std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  void add_to_seal(Progress& progress, const Moment& moment, Pull& pull, Effects& effects) const;
  bool has_ordinary_seal(const Progress& progress, const Moment& moment) const;
  bool aligns_next(const Progress& progress, const Moment& moment) const;
  void add_to_alignment(Progress& progress, Pull& pull) const;
  void start_refresh(Lane lane, std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  Instant refresh_due(const Progress& progress, Lane lane, const Moment& moment) const;
  void start_round(Lane lane, Pull pull, const Moment& moment, Effects& effects);
  Edit absorb_seal(Progress& progress, const Round& round, const Pull::Set& asked, PanesFound found,
                   const Pulled& pulled, const Moment& moment);
  void absorb_changes(Progress& progress, const Round& round, const Pull::Set& asked, ChangesFound found,
                      Edit& edit) const;
  std::optional<Edit> absorb_refresh(Progress& progress, const Round& round, const Pull::Set& asked,
                                     PanesFound found, const Moment& moment);
  LaneState& lane_of(const Round& round);
  Edit set_apart(Progress& progress) const;
  Edit drop_open(Progress& progress) const;
  void follow_pause(Progress& progress, Instant now, Effects& effects) const;
  Edit suspend(Progress& progress, Instant now);
  RoundId next_round() const { return RoundId{std::to_underlying(last_round_) + 1}; }

  partition::TableId table_;
  Shard shard_;
  std::map<PaneSetId, Progress> sets_;
  std::map<std::set<partition::TableId>, Lanes> lanes_;  // By the dimensions that their sets join.
  RoundId last_round_{};
  bool is_asked_ = false;
  Instant revises_from_;
  Instant together_until_;
  uint32_t to_purge_ = 0;
  std::vector<partition::PartitionId> missing_;
  std::optional<Instant> unavailable_since_;  // While the clock says that some partition has no leader.
};

// Whether panes with these changes can give finals. Nobody knows what a loss takes until it is done, and
// their windows would lack their label if only a peer knew what a restatement changed.
bool is_in_step(const ChangesHeld& changes, const partition::ClockState& marks);
// Where a set can be sealed to under this watermark.
Timestamp sealable(const PaneSet& set, Timestamp watermark);
// Whether sealed panes of that reach are so recent that the leaders still have those that follow.
bool is_warm(const PaneSet& set, Timestamp sealed_through, Timestamp watermark);

}  // namespace millrace::window
