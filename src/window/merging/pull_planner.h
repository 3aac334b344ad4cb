// Decides what the merger of one shard pulls, and when. It is a state machine without I/O: the clock and the
// leaders' answers go in, and rounds to pull and edits to the merged panes come out.
//
// Each pane set is in one phase:
//
//   kRestoring   Its sealed set is being fetched. It then goes live, or catches up if that is far behind.
//   kCatchingUp  It seals a backlog. That counts as history only if the set has never been live.
//   kLive        It follows the watermark.
//   kSuspended   It has outgrown its memory, and will start from nothing in a minute.
//   kPaused      It is suspended for lack of processors. It keeps its panes, and will catch up from there.
//
// There are four kinds of round:
//
//   kSlice       Reads the time that the read mark has passed, ahead of the seal. See OpenTime.
//   kSeal        *Updates* the set: its deltas bring the panes to one cut, so a change counts once. It seals
//                as far as the watermark allows, and reads what no slice has. A restatement or a reader may
//                ask for one that seals nothing new. On a busy table it leaves alone the panes that stay
//                open.
//   kStragglers  Brings those their deltas, between two seals. So the next seal has hardly any to wait for.
//   kRefresh     Updates all panes and reads the tail, from the same snapshots, for revisions and readers. It
//                does without the partitions that have no leader, and so finds out which those are.
//
// In a table with several shards, live sets go in *steps*. Their sealed panes stop at the cut of each seal
// and restatement, which is the same for all shards. So their pieces agree, and they share their deltas'
// scans. See NamedCuts.
//
// A set has one update at a time, and an answer is applied only to the panes that it was asked for. Sealed
// stretches that no delta can bring to the cut are *stale*, and a set reads them again before it goes on.
// Open panes are dropped instead.
//
// One round asks for many sets, in one message to each leader. Rounds run in lanes, one at a time in each, so
// that finals never wait for revisions, small sets for large ones, live sets for those that read again or
// catch up, or any of those for new sets. A set whose expressions are slow has lanes of its own. So have
// those that join the same dimensions, since a dimension may be out of reach.
//
// A lane of live sets is free once its answer is absorbed. A set that has yet to merge its part sits out the
// next rounds, so its queue of edits is short and holds up nobody else.
//
// So have the sets that join the previous record. They take no slices, so their seals read their own time.
// They have a tail only for a reader, whole and at the cut of their sealed panes.
//
// Only a lane of slices has several rounds at once. Each waits for its slowest leader, which is seldom the
// same one twice, so one at a time they would fall behind while every leader had time to spare.
#pragma once

#include "partition/clock/reading.h"
#include "window/merging/open_time.h"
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
    kStart,   // `added` are all its sealed panes.
    kSeal,    // Its panes are now sealed up to `sealed.end`.
    kUpdate,  // They take in deltas, and no more are sealed.
    kSlice,   // `added` have been read ahead of the seal.
    kOpen,    // The tail changes, or open panes are dropped.
  };

  bool is_of_sealed_panes() const { return kind != Kind::kSlice && kind != Kind::kOpen; }
  // Takes over the next edit if both are small slices. So a merger that is behind catches up in few steps.
  bool join(Edit& next, const Tuning& tuning);

  PaneSetId set;
  Kind kind;
  TimeRange sealed;  // Its sealed panes are whole at most from here, and exactly to there.
  TimeRange dropped = OpenTime::kNothing;  // The panes that start here go first.
  std::vector<PackedPane> added;
  OpenStatus open;
  RoundId refreshed_by{};  // All its panes have every record that was acknowledged before this round began.
  Timestamp thinned_before = kBeginningOfTime;  // With kStart: as in SealedState.
  // If it is of sealed panes.
  SealedStatus status;
  std::vector<PackedPane> deltas;  // Of the panes that it had, sealed or open.
  TimeRanges read_again;           // `added` replace those of these stretches.
  bool may_thin = false;
  std::vector<Removal> removals;
  bool purges = false;  // See purge.h.

  // If windows may be revised after it.
  struct Revision {
    Instant due_at;         // The moment whose revision it is, even if that has waited for a slice.
    uint32_t last_erasure;  // No pane, sealed or open, has what that erasure took.
  };
  std::optional<Revision> revision;
};

class PullPlanner {
 public:
  enum class Phase : uint8_t { kRestoring, kCatchingUp, kLive, kSuspended, kPaused };
  enum class Lane : uint8_t {
    kFinals,
    kLargeFinals,
    kSlices,
    kLargeSlices,
    kStragglers,
    kRevisions,
    kLargeRevisions,
    kRereads,      // Of live sets that owe a little.
    kLongRereads,  // Of those that owe more, or are large.
    kResumed,      // Of sets that have been live, and are catching up.
    kBacklog       // Of new sets, and of slices far ahead of the seal.
  };

  struct Moment {
    Instant now;
    const partition::ClockReading& clock;
    Cadence cadence;
    ReadMarks read_marks;
    size_t slice_bytes_max = SIZE_MAX;  // For the answers that one lane waits for.
    bool is_in_touch = true;            // With the clock.
  };

  struct Round {
    enum class Kind : uint8_t { kSlice, kSeal, kStragglers, kRefresh };

    // Whether its lane stays taken until its edits have been applied. The sets of a long reading must ask
    // together for its next step, or each would have that scanned by itself.
    bool keeps_lane() const { return !is_split_off && (kind == Kind::kRefresh || lane > Lane::kRereads); }

    RoundId id;
    Kind kind;
    Lane lane;
    Instant started;
    Pull pull;
    uint32_t last_erasure = 0;    // Its answer lacks what that took.
    bool is_local = false;        // It only allows revisions, so no leader need be asked.
    std::set<size_t> split_sets;  // The places of those that split() has taken.
    bool is_split_off = false;    // From another, and so it has no lane.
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
    bool wants_changes = false;
  };

  PullPlanner(partition::TableId table, Shard shard, Tuning tuning = {})
      : table_(table), shard_(shard), tuning_(tuning) {}

  // `part` has the groups that it holds, unless they are the shard's.
  void add(SharedPaneSet set, std::optional<Shard> part = {});
  // How many all the shards have between them. Each paces its rounds by that, so that they stay in step.
  void set_table_sets(size_t count) { table_sets_ = count; }
  void remove(PaneSetId id) { sets_.erase(id); }
  Edit restore(PaneSetId id, PaneCopy sealed, const Moment& moment);
  void set_demand(PaneSetId id, Demand demand);
  void set_is_readers(PaneSetId id, bool is_unprivileged) { sets_.at(id).is_unprivileged = is_unprivileged; }
  // Thinned panes lack the cells that a correction of a later one uncovers. So from now on, a stale stretch
  // makes all earlier ones stale.
  void allow_thinning(PaneSetId id) { sets_.at(id).may_be_thinned = true; }
  // Where its sealed panes begin after an edit. It asks for no changes before that.
  void set_held_from(PaneSetId id, Timestamp time) { sets_.at(id).held_from = time; }
  // Whether its shards' pieces of a window can be joined only if they stand at the same cut.
  void set_must_agree(PaneSetId id, bool must_agree) { sets_.at(id).must_agree = must_agree; }
  void set_is_large(PaneSetId id, bool by_groups) { sets_.at(id).has_many_groups = by_groups; }
  // Has every live set refreshed out of turn.
  void refresh_now();
  // Has it take in the latest changes out of turn, before the change logs overflow.
  void hurry(PaneSetId id, Instant now) { sets_.at(id).refresh_at = std::min(sets_.at(id).refresh_at, now); }
  // Where its sealed panes stand. Null unless it has any, and follows the watermark.
  const ChangePositions* live_positions(PaneSetId id) const;
  void purge_through(uint32_t restated) { to_purge_ = std::max(to_purge_, restated); }
  void pause_until(PaneSetId id, Instant until) { sets_.at(id).paused_until = until; }
  // See PullTerms::together.
  void pull_together_until(Instant until) { together_until_ = until; }
  void drop_revisions_until(Instant until) { revises_from_ = until; }
  // Those of a busy table need no scan, and only become rarer.
  bool drops_revisions(Instant now) const { return now < revises_from_; }
  bool is_busy() const { return is_busy_; }

  // Call after any change, and at `wake_at`.
  Effects step(const Moment& moment);
  // Whether its answer must wait for that of an earlier slice.
  bool is_early(const Round& round) const;
  // Moves the sets at those places to a round of their own, which is absorbed and ended later. No other takes
  // over their updates meanwhile.
  Round split(Round& round, std::span<const size_t> places);
  // There is no edit for a set whose answer has been overtaken.
  std::vector<Edit> absorb(const Round& round, Result<Pulled> pulled, const Moment& moment);
  // Frees the round's lane. The set of each edit that is yet to be applied then waits for note_merged().
  void end(const Round& round, const Moment& moment, std::span<const Edit> unapplied = {});
  void note_merged(PaneSetId id, Round::Kind kind) { --sets_.at(id).merging.at(kind); }
  // Whether absorb() would take in the deltas that this round has for the set.
  bool is_updated_by(PaneSetId id, RoundId round) const {
    return sets_.at(id).updating.round == round || sets_.at(id).straggling.round == round;
  }
  // These are for a set whose memory is over its share. Each lasts a minute.
  Edit drop_open(PaneSetId id, Instant now) { return crowd(sets_.at(id), now); }
  Edit suspend(PaneSetId id, Instant now) { return suspend(sets_.at(id), now); }

  RoundId last_round() const { return last_round_; }
  // A reader of open windows needs a refresh that begins after `round`, and one that must count the latest
  // changes needs a seal round.
  void ask_for_refresh(PaneSetId id, RoundId round) { ask(sets_.at(id).refreshes, round); }
  void ask_for_changes(PaneSetId id, RoundId round) { ask(sets_.at(id).confirmations, round); }
  // And one that must count a restatement does not wait until the set's rest is over.
  void ask_for_restatement(PaneSetId id);
  // Whether those have given step() something new to do.
  bool is_asked() const { return is_asked_; }
  bool was_refreshed_after(PaneSetId id, RoundId round) const {
    return sets_.at(id).refreshes.absorbed > round;
  }
  // Whether an edit has been made for the last of those. If not, it could not give the reader its panes.
  bool is_fresh(PaneSetId id) const { return sets_.at(id).refreshed_by == sets_.at(id).refreshes.absorbed; }

  bool is_slow(PaneSetId id) const { return sets_.at(id).is_slow; }
  bool has(PaneSetId id) const { return sets_.contains(id); }
  std::vector<PaneSetId> suspended() const;
  Phase phase(PaneSetId id) const { return sets_.at(id).phase; }
  // Whether a reader had better not wait for its finals, or its open panes.
  bool is_behind(PaneSetId id, Timestamp watermark) const;
  bool is_crowded(PaneSetId id, Instant now) const { return now < sets_.at(id).tails_from; }
  // The partitions that the last refresh could not reach.
  const std::vector<partition::PartitionId>& missing() const { return missing_; }
  // A small dimension that the last refresh of this set, or of one with the same joins, had to do without.
  std::optional<partition::TableId> lacked_dimension(const PaneSet& set) const;
  // Whether that refresh lacked either.
  bool is_cut_off(const PaneSet& set) const { return !missing_.empty() || lacked_dimension(set); }

 private:
  // A refresh that takes longer is not repeated at once.
  static constexpr Duration kLongRefresh = 1s;
  // A set is updated after this long anyway, well before the change logs forget what it lacks. While the
  // watermark moves, a seal or a round for stragglers comes sooner.
  static constexpr Duration kUpdateGap = 12s;
  static constexpr Duration kUpdateStep = 4s;
  // A busy table's sets read kReadStep at a time while they are this near the read mark. Older records may
  // have been merged into files that must be read whole for each step, so they then take longer ones. Beyond
  // the second span they read whole files.
  static constexpr Duration kShortStepsSpan = 2min;
  static constexpr Duration kLongStepsSpan = 15min;
  static constexpr Duration kLongStep = 2 * kLivePaneMax;

  struct LaneState {
    size_t rounds = 0;                  // That have yet to end.
    std::optional<size_t> slice_bytes;  // Of the larger of its recent answers.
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
    // The last one's panes are gone, so whoever still waits must ask again.
    void forget() { end(std::exchange(absorbed, {})); }

    bool is_wanted = false;  // A reader waits for one that has yet to begin.
    RoundId begun{};         // The last, unless it came to nothing.
    RoundId absorbed{};
  };

  // A round whose answer a set is waiting for. Once this no longer names it, that answer is of no use.
  struct Awaited {
    explicit operator bool() const { return round != RoundId(); }
    // False if it is another.
    bool end(RoundId id) { return round == id && (*this = {}, true); }

    RoundId round{};
    Instant since;
  };

  struct AwaitedSlice {
    RoundId round;
    Instant since;
    Timestamp end;
    bool is_history;
  };

  // Sealed panes with this restatement have every change that was acknowledged before that round began.
  struct Promised {
    RoundId round;
    uint32_t restated;
  };

  struct Progress {
    // As sealable(). Every step asks, and the watermark has mostly not moved past an edge.
    Timestamp sealable_under(Timestamp watermark) const;
    bool is_sealing() const { return updating && sealing_through.has_value(); }
    bool is_seal_due(Timestamp watermark) const { return sealable_under(watermark) > sealed_through; }
    bool is_refreshing_for_reader() const { return refreshing && refreshes.begun == refreshing.round; }
    bool is_reading() const { return !reading.empty(); }
    bool is_large() const { return has_large_answers || has_many_groups; }
    Timestamp asked_through() const { return is_reading() ? reading.back().end : open.end(); }
    // Where the open panes begin that no update is under way for.
    Timestamp undisturbed_from() const { return updating ? updating_through : sealed_through; }
    void note_open_answer(const PanesFound& found) {
      if (found.changes.seal < kEndOfTime) open_read_under = found.changes.seal;
    }
    // Asks for nothing yet.
    Pull::Set empty_request() const;
    // An edit that changes nothing yet.
    Edit edit(Edit::Kind kind) const { return {set->id, kind, {.end = sealed_through}}; }
    // Completes an edit that has changed `open`.
    Edit finish(Edit edit, TimeRange dropped);

    SharedPaneSet set;
    std::optional<Shard> part;                                   // As in PanesWanted.
    mutable TimeRange around_watermark{kEndOfTime, kEndOfTime};  // For which that is its beginning.
    Phase phase = Phase::kRestoring;
    Instant suspended_until;
    Instant paused_until;
    bool is_unprivileged = false;  // As in PanesWanted.
    bool has_large_answers = false;
    bool has_many_groups = false;
    bool must_agree = true;
    bool has_been_live = false;             // Its finals are then awaited, however far behind it is.
    std::map<Round::Kind, size_t> merging;  // The edits of ended rounds that have yet to be applied.
    bool is_busy = false;                   // The last time that it read had many records.
    bool is_slow = false;
    Lanes own_lanes;  // If it is.
    Instant
        rejoins_at;  // It then asks with the others again. A leader that still finds it slow refuses that.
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
    std::optional<Promised> promised;
    bool goes_in_steps = false;
    Timestamp open_read_under =
        kBeginningOfTime;  // The leaders' seal, as of their last answer for open panes alone.
    bool lags = false;     // Its open panes, or a set that shares its rounds, may be past its next seal.
    std::optional<Instant> held_back_since;  // The leaders have confirmed no round of it since then.
    Instant held_back_at;
    Instant restates_from;              // Until then, a restatement alone is no reason for a round.
    Instant hurries_from;               // Nor is one that an erasure has hurried.
    std::optional<Timestamp> sealable;  // As in SealedStatus.
    TimeRanges moved;                   // Likewise.
    DimensionStamp stamp;               // Likewise.
    bool lacks_rejoin = false;          // Likewise.
    Stretches stretches{*set};
    Awaited updating;
    Timestamp updating_through;                // It leaves later panes alone.
    std::optional<Timestamp> sealing_through;  // If that is a seal round.
    Timestamp seal_target;                     // As far as the watermark would have let it go.

    OpenTime open{kBeginningOfTime};
    std::vector<AwaitedSlice> reading;  // In order, from the end of `open` on.
    bool is_taken_over = false;         // It has yet to catch up from another merger's panes.
    Instant slices_from;
    Duration rest_after_drop{};  // It grows while changes that no delta tells keep coming.
    Instant dropped_at;
    Instant started_at;
    std::optional<Instant> slice_at;  // When the last slice came since then.

    Awaited straggling;  // It ends once another round changes the panes that it is for.
    Timestamp straggling_through;
    Timestamp stragglers_mark = kBeginningOfTime;  // The watermark that the last was due at.

    Awaited refreshing;
    bool refresh_revises = false;  // Whether that round is to allow a revision.
    Instant refresh_due_at;        // As in Edit::Revision.
    TimeRanges stale_at_refresh;   // What the last found stale, of those that read nothing again.
    int rereads_left = 0;          // See stale_again().
    bool rereads_quickly = false;
    Instant tails_from;
    Instant revises_from;
    int whole_tails_left = 0;                   // After one could not be added to.
    std::pair<Timestamp, uint64_t> whole_tail;  // Where the last began, and its records.
    ReaderRounds refreshes;
    RoundId refreshed_by{};  // As in Edit.
    Instant refresh_at;      // Even if nobody wants revisions.

    uint32_t asked_erasure = 0;  // That of the last round which allowed a revision.
    uint32_t last_erasure = 0;   // As in Edit::Revision.
    Instant erasure_asked_at;
  };

  // When a set's next refresh is due, and what for.
  struct Refresh {
    Instant at = Instant::max();
    bool revises = false;
    bool has_tail = false;
    bool is_probe = false;  // It is only to find out which partitions are missing.
  };

  void ask(ReaderRounds& rounds, RoundId after);
  static SealedStatus status_of(const Progress& progress);
  Edit start(Progress& progress, PaneCopy sealed, Timestamp watermark);
  void keep_up_with_clock(Progress& progress, const Moment& moment, Effects& effects);
  static void follow_slowness(Progress& progress, Instant now);
  void note_missing(const PaneSet& set, const Pulled& pulled);
  static void follow_pause(Progress& progress, Instant now);
  Edit suspend(Progress& progress, Instant now);
  static Edit crowd(Progress& progress, Instant now);
  // `sets` share their lanes.
  void start_rounds(std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  Pull pull_for(Priority priority, const Moment& moment) const;
  void start_round(Round::Kind kind, Lane lane, Pull pull, const Moment& moment, Effects& effects);
  LaneState& lane_of(const Round& round);
  Lanes& lanes_of(Progress& progress) {
    return progress.is_slow ? progress.own_lanes : lanes_[progress.set->joined];
  }

  void start_seal(Lane lane, std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  Lane seal_lane(const Progress& progress, const Moment& moment) const;
  Timestamp seal_target(const Progress& progress, const Moment& moment) const;
  static Instant takes_over_at(const Progress& progress, bool seals);
  void add_to_seal(Progress& progress, std::optional<Timestamp> step, const Moment& moment, Pull& pull,
                   Effects& effects) const;
  Pull::Set& add_update(Progress& progress, Timestamp seal, Timestamp through, const Moment& moment,
                        Pull& pull) const;
  std::optional<Edit> absorb_seal(Progress& progress, const Round& round, const Pull::Set& asked,
                                  PanesFound& found, const Pulled& pulled, const Moment& moment);
  Edit absorb_update(Progress& progress, const Round& round, const Pull::Set& asked, PanesFound& found,
                     const Pulled& pulled, const Moment& moment);
  void absorb_changes(Progress& progress, const Round& round, const Pull::Set& asked, ChangesFound found,
                      const Pulled& pulled, Edit& edit) const;

  // These are in pull_planner_steps.cpp.
  void choose_steps(std::span<Progress* const> sets, const Moment& moment) const;
  std::optional<Timestamp> next_step(const Progress& progress, const Moment& moment) const;
  std::optional<CutLimit> limit_of(Round::Kind kind, const Pull& pull) const;
  void note_held_back(Progress& progress, const Round& round, const Pulled& pulled, const Moment& moment);
  static void confirm(Progress& progress, RoundId round, bool is_held_back);

  // These are in pull_planner_open.cpp.
  static size_t rounds_max(Lane lane, const LaneState& state, const Moment& moment);
  void follow_feeds(const Moment& moment);
  bool is_near_read_mark(const Progress& progress, Duration span, const Moment& moment) const;
  Timestamp end_of_step(Timestamp from, const Moment& moment) const;
  bool reads_in_steps(const Progress& progress, const Moment& moment) const;
  TimeRange next_slice(const Progress& progress, const Moment& moment, Effects& effects) const;
  // False if no set has one to ask for.
  bool start_slice(Lane lane, std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  void note_records(Progress& progress, std::span<const PackedPane> panes, uint64_t scanned, TimeRange time);
  bool expects_busy_slice(const Progress& progress, const Moment& moment) const;
  std::optional<Edit> absorb_slice(Progress& progress, const Round& round, TimeRange slice, PanesFound& found,
                                   const Pulled& pulled, const Moment& moment) const;
  void start_stragglers(std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  std::optional<Edit> absorb_stragglers(Progress& progress, const Round& round, TimeRange time,
                                        PanesFound& found, const Pulled& pulled, const Moment& moment);
  // Drops the open panes from that time on, and what the answer has of them.
  TimeRange drop_unknown(Progress& progress, Timestamp from, PanesFound& found, Instant now);
  void follow_erasures(const Moment& moment);
  Refresh next_refresh(const Progress& progress, Lane lane, const Moment& moment) const;
  Refresh next_revision(const Progress& progress, const Moment& moment) const;
  bool needs_update(const Progress& progress, Refresh next, const Moment& moment) const;
  static TimeRanges stale_again(Progress& progress);
  void start_refresh(Lane lane, std::span<Progress* const> sets, const Moment& moment, Effects& effects);
  std::optional<Edit> absorb_refresh(Progress& progress, const Round& round, const Pull::Set& asked,
                                     PanesFound& found, const Pulled& pulled, const Moment& moment);

  void note_whole_tail(Progress& progress, const Round& round, uint64_t records, const Moment& moment);
  Timestamp read_mark(const Moment& moment) const {
    return std::max(follows_slowest_ ? moment.read_marks.slowest : moment.read_marks.usual, raised_mark_);
  }
  bool is_missing_some(const PaneSet& set) const { return is_cut_off(set) || unavailable_since_; }
  RoundId next_round() const { return RoundId{std::to_underlying(last_round_) + 1}; }

  partition::TableId table_;
  Shard shard_;
  Tuning tuning_;
  std::map<PaneSetId, Progress> sets_;
  std::map<std::set<partition::TableId>, Lanes> lanes_;  // By PaneSet::joined.
  size_t table_sets_ = 0;
  RoundId last_round_{};
  bool is_asked_ = false;
  Instant revises_from_;
  Instant together_until_;
  Timestamp raised_mark_ = kBeginningOfTime;  // See note_whole_tail().
  bool is_busy_ = false;                      // Whether any set is.
  Timestamp live_read_through_ = kEndOfTime;  // By all the sets that read in steps, if any does.
  bool follows_slowest_ = false;              // See follow_feeds().
  std::pair<Timestamp, Instant> last_seal_;   // The watermark, and when it came.
  std::pair<std::optional<Timestamp>, Instant> last_event_time_;  // Likewise.
  Instant slow_tails_until_;                                      // A tail has lately taken long.
  uint32_t to_purge_ = 0;
  uint32_t last_erasure_ = 0;  // That revisions are to have. See follow_erasures().
  Instant erasure_awaited_until_;
  std::vector<partition::PartitionId> missing_;
  std::map<std::set<partition::TableId>, partition::TableId> lacked_dimensions_;  // By PaneSet::joined.
  std::optional<Instant> unavailable_since_;  // While the clock says that some partition has no leader.
};

size_t cells_in(std::span<const PackedPane> panes);
// The restatement that a round's answer has.
uint32_t restated_by(const PullPlanner::Round& round, const Pulled& pulled);
// Whether panes with these changes can give finals. Nobody knows what a loss takes until it is done, and
// their windows would lack their label if only a peer knew what a restatement changed.
bool is_in_step(const ChangesHeld& changes, const partition::ClockState& marks);
// Where a set can be sealed to under this watermark.
Timestamp sealable(const PaneSet& set, Timestamp watermark);
// Whether sealed panes of that reach are so recent that a seal or two will bring them to the watermark.
bool is_warm(const PaneSet& set, Timestamp sealed_through, Timestamp watermark);

}  // namespace millrace::window
