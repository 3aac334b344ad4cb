// What nodes ask of the partitions' leaders, and of the gatherers that ask them in a large cluster.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/retired.h"
#include "window/definition/context.h"
#include "window/definition/shard.h"
#include "window/panes/pane_store.h"
#include "window/panes/time_ranges.h"

namespace millrace::window {

// By this, a leader of 0.5.1 knew which open panes it had sent a merger.
struct Receipt {
  partition::PartitionId partition;
  uint64_t series;
  uint64_t parts;
};

// How far sealed panes have taken in one partition's changes. It means the same on every replica.
struct ChangePosition {
  uint64_t count = 0;     // PartitionState::change_count.
  uint32_t restated = 0;  // Every later change belongs to a later restatement than this.

  auto operator<=>(const ChangePosition&) const = default;
};

// A merger's leave out the partitions that had had no change. It is flat, since each set copies it several
// times in a round.
using ChangePositions = boost::container::flat_map<partition::PartitionId, ChangePosition>;

inline ChangePosition position_of(const partition::Snapshot& view) {
  return {view.header.change_count, view.header.restated};
}

// A place in one partition's log. It means the same on every replica.
struct CutPosition {
  uint64_t doubted_in = 0;  // As in PartitionState. Under another, the same index may name another entry.
  uint64_t index = 0;
  ChangePosition changes;

  auto operator<=>(const CutPosition&) const = default;
};

// The place in each partition's log that some panes stand at. They have the records of their time that were
// logged by then, and no others.
using Cut = boost::container::flat_map<partition::PartitionId, CutPosition>;

inline CutPosition cut_of(const partition::Snapshot& view) {
  return {view.header.doubted_in, view.position, position_of(view)};
}

// What the table's clock calls a cut: a seal and a restatement. A leader pins one snapshot for it, so it
// means the same to every shard. See NamedCuts.
struct CutName {
  bool covers(CutName other) const { return sealed >= other.sealed && restated >= other.restated; }
  // The first that covers both.
  CutName with(CutName other) const {
    return {std::max(sealed, other.sealed), std::max(restated, other.restated)};
  }
  bool operator==(const CutName&) const = default;

  Timestamp sealed = kBeginningOfTime;
  uint32_t restated = 0;
};

// A pull goes no further than the first cut that has this seal, or a restatement after this one.
struct CutLimit {
  Timestamp seal = kEndOfTime;
  uint32_t restated_after = UINT32_MAX;
  uint32_t held_restated = 0;  // Its panes have this one already, so it never goes back before that.
};

// The sealed panes that a merger has. A seal brings them, and its own panes, to one place in each log.
struct HeldPanes {
  TimeRange range{kEndOfTime, kEndOfTime};
  ChangePositions positions;
  TimeRanges stale;  // Parts of `range` that are to be read again whole.
};

// Tells whether the panes of two pulls join one state of each partition's dimensions, and whether all the
// partitions joined one version of each small dimension. It is all zeros for a set that joins none.
struct DimensionStamp {
  static constexpr uint64_t kSeveralVersions = 1;

  // Adds that of other partitions.
  void add(const DimensionStamp& other) {
    before_begin += other.before_begin;
    before_end += other.before_end;
    any_time += other.any_time;
    is_mixed |= other.is_mixed;
    if (other.versions != 0)
      versions = versions == 0 || versions == other.versions ? other.versions : kSeveralVersions;
  }
  // Of ranges that touch. If so, the earlier panes would have been the same in the snapshot of these.
  bool continues(const DimensionStamp& earlier) const {
    return before_begin == earlier.before_end || any_time == earlier.any_time;
  }
  bool has_several_versions() const { return versions == kSeveralVersions; }

  // Digests of the last changes that reached the times before the range's beginning, those before its end,
  // and any.
  uint64_t before_begin = 0;
  uint64_t before_end = 0;
  uint64_t any_time = 0;
  bool is_mixed = false;  // Some of its panes were read under another state.
  Since<8> since_8;
  // A digest of the small dimensions' rows before the range's end, if every partition has the same.
  uint64_t versions = 0;
};

// A version of a small dimension, which all leaders are to join whichever their partitions have logged.
struct NamedVersion {
  partition::TableId dimension;
  uint64_t digest;  // Of all its rows.
  Address holder;   // A leader that has pinned it for the same read.
};

struct ChangesFound {
  void add(ChangesFound other) {
    std::ranges::move(other.deltas, std::back_inserter(deltas));
    std::ranges::move(other.removed, std::back_inserter(removed));
    marked.add(other.marked);
    positions.merge(other.positions);
    last = std::max(last, other.last);
    seal = std::min(seal, other.seal);
    moved.add(other.moved);
    stamp.add(other.stamp);
    rejoined.add(other.rejoined);
  }

  std::vector<PackedPane> deltas;   // The records that the held panes have gained.
  std::vector<PackedPane> removed;  // And those that they, or the newly sealed ones, have lost.
  std::vector<Removal> removals;    // What a merger makes of those.
  // Whole stretches between edges, held or newly sealed, that have changed in a way which no delta tells.
  TimeRanges marked;
  ChangePositions positions;    // That all the panes then have.
  uint32_t last = 0;            // The last restatement that any change up to there belongs to.
  Timestamp seal = kEndOfTime;  // The least that the partitions have logged.
  Since<7> since_7;
  TimeRanges moved;  // The times of the moves up to there that the pull's restatement lacks. See AsOf.
  DimensionStamp stamp;
  Since<9> since_9;
  // Held time whose records now join other rows of a small dimension. The deltas lack that. A merger either
  // marks it, or asks for it with ChangesWanted::is_of_rejoined.
  TimeRanges rejoined;
};

// The changes of the restatements after `after` and through `through`, as far as the change logs have them.
struct ChangesWanted {
  uint32_t after = 0;
  uint32_t through = UINT32_MAX;
  bool removed = false;  // The rows that they took away, and not those that they added.
  Since<9> since_9;
  // Rather the records of ChangesFound::rejoined that are in no delta since HeldPanes::positions, as they
  // join now or, with `removed`, as they did. OpenFound::partitions tells how many have understood this.
  bool is_of_rejoined = false;
};

// Panes that a merger has of time between its seal and the read mark.
struct OpenPanes {
  TimeRange range;
  Cut cut;  // It has every partition.
};

// All the time after a merger's other panes.
struct TailWanted {
  Timestamp from;
  Cut after;  // The merger has the records up to here. It has none of a partition that is left out.
};

// What a pull asks of the time that is not sealed. All panes of that time but the tail's are cut at multiples
// of kLivePaneMax, since a merger may come to seal them, or to drop them, at any of those.
struct OpenWanted {
  TimeRange held_time() const {
    return held.empty() ? TimeRange{kEndOfTime, kEndOfTime}
                        : TimeRange{held.front().range.begin, held.back().range.end};
  }

  std::vector<OpenPanes> held;  // Their deltas are wanted. They are in order, and leave no gap.
  // Its base is wanted, in PanesFound::panes. It lies before ReadLevel::read_through.
  TimeRange slice{kEndOfTime, kEndOfTime};
  std::optional<TailWanted> tail;
};

// The deltas of OpenWanted::held are with those of the sealed panes, in ChangesFound.
struct OpenFound {
  // Adds that of other partitions.
  void add(OpenFound other) {
    partitions += other.partitions;
    unknown_from = std::min(unknown_from, other.unknown_from);
    std::ranges::move(other.tail, std::back_inserter(tail));
    is_tail_refused |= other.is_tail_refused;
    corrections += other.corrections;
    scanned += other.scanned;
    stamp.add(other.stamp);
  }

  // How many it is of. A node that has yet to activate layout 8 passes on neither the question nor this.
  uint32_t partitions = 0;
  // The earliest time of the held panes that has changed in a way which no delta tells.
  Timestamp unknown_from = kEndOfTime;
  std::vector<PackedPane> tail;
  bool is_tail_refused = false;  // Records after TailWanted::after cannot be told from the earlier ones.
  // A digest of where each partition last corrected, erased or rejoined records of any window that ends
  // after HeldPanes::range.
  uint64_t corrections = 0;
  DimensionStamp stamp;  // Of all time.
  Since<9> since_9;
  uint64_t scanned = 0;  // About how many stored records were read for PanesFound::panes, wanted or not.
};

// One pane set's part in a pull.
struct PanesWanted {
  PaneSetId set;
  Bytes def;  // Its PaneSetDef. Empty unless the node has said that it does not know it.
  TimeRange range;
  Retired<std::vector<Receipt>, 8> receipts;
  // It serves a view of a user who is no administrator of the table.
  bool is_unprivileged = false;
  HeldPanes held;  // With a seal, whose `range` may then be empty.
  // With kOnce, in place of the stored records. PanesFound::changes then has `marked` and `last`.
  std::optional<ChangesWanted> changes;
  Since<8> since_8;
  std::optional<OpenWanted> open;  // With a seal.
  // Only in a message, since most sets stand alike: the place there of an earlier set, which has this one's
  // positions and cuts. They are then left empty here.
  std::optional<uint32_t> stands_as;
  Since<9> since_9;
  std::optional<Shard> part;  // Which of its groups are wanted, if not those of PullTerms::shard.
};

struct PanesFound {
  size_t bytes() const {
    size_t bytes = 0;
    for (const PackedPane& pane : panes) bytes += pane.cells.size();
    for (const PackedPane& pane : changes.deltas) bytes += pane.cells.size();
    for (const PackedPane& pane : changes.removed) bytes += pane.cells.size();
    for (const PackedPane& pane : open.tail) bytes += pane.cells.size();
    return bytes;
  }

  // Adds those of other partitions.
  void add(PanesFound other) {
    if (other.is_too_much && !error)
      *this = {.is_too_much = true,
               .error = std::move(other.error),
               .is_slow = is_slow || other.is_slow,
               .is_suspended = is_suspended || other.is_suspended,
               .processor_time = processor_time};
    processor_time += other.processor_time;
    if (is_too_much) return;
    std::ranges::move(other.panes, std::back_inserter(panes));
    changes.add(std::move(other.changes));
    open.add(std::move(other.open));
  }

  std::vector<PackedPane> panes;
  Retired<uint32_t, 8> receipts_honoured;
  Retired<std::vector<Receipt>, 8> receipts;
  bool is_too_much = false;    // For the memory of a node on the way. There are then no panes.
  std::optional<Error> error;  // With that, if it is rather that the set cannot run on such a node.
  bool is_slow = false;        // Or that others should not wait for it. Ask again apart.
  ChangesFound changes;        // With a seal.
  bool is_suspended = false;   // With is_too_much, if it is rather for lack of processors.
  Duration processor_time{};   // That the set has taken on the leaders, and no merger has been told of.
  Since<8> since_8;
  OpenFound open;  // If the pull asked for any.
};

// How a reader's pull may be fitted in with other readers'. See ReadQueue.
struct Pacing {
  uint64_t reader = 0;          // The same in all its pulls.
  Duration patience{};          // How long it may be kept waiting for others who are about to ask.
  Timestamp stop = kEndOfTime;  // It needs the time up to here before it asks for more, if it will.
};

// What all the sets of a pull have in common.
struct PullTerms {
  enum class Purpose : uint8_t {
    kSeal,     // A merger's. Leaders keep the panes a while, for the other shards.
    kRefresh,  // A merger of 0.5.1 asks for all open panes. Each set is then too much.
    kOnce,     // A reader's. Leaders keep nothing.
  };

  partition::TableId table;
  Purpose purpose;
  Shard shard;
  partition::ReadLevel level;
  Priority priority = Priority::kPane;
  Duration age_max{};  // Unless it is zero, the answer may lack only the records that are younger than this.
  Retired<std::vector<PaneSetId>, 8> kept_sets;
  bool is_apart = false;   // The pull is of one set, whose expressions may take any time.
  uint32_t last_loss = 0;  // That the merger knows of. Leaders of 0.5.1 keep no panes across one.
  std::optional<ChangePositions> as_of;  // With kOnce: see RecentSnapshots::go_back().
  Since<7> since_7;
  // If it is confirmed, leaders wait a moment for the other shards' pulls, and answer all from one snapshot.
  bool together = false;
  // With kOnce, unless it is zero: the id of a PinnedRead. `as_of` then has the positions that were pinned.
  uint64_t sliced_read = 0;
  Since<8> since_8;
  std::vector<NamedVersion> versions;  // With that.
  std::optional<Cut> at;  // With kOnce and `as_of`: the very snapshots, since open panes are to be read.
  Pacing pacing;          // With kOnce.
  Since<9> since_9;
  // With kSeal: it is for the deltas of open panes, and no final waits for it.
  bool is_for_stragglers = false;
  // With kSeal: it reads again, or catches up, for sets whose own finals wait for that. So it goes after
  // other sets' finals, and before all history. Its priority is kPane if it reads little, and otherwise
  // kRevision.
  bool is_overdue = false;
  std::optional<CutLimit> limit;  // With kSeal, for the live sets of a table with several shards.
  bool takes_rejoined = false;    // Otherwise ChangesFound::rejoined is among the marked time.
};

// One shard of some pane sets, combined over the partitions that the node leads.
struct PullPanes {
  static constexpr std::string_view kName = "window.pull";

  struct Reply {
    std::vector<PaneSetId> unknown;  // If there are any, that is all.
    std::vector<partition::PartitionId> served;
    partition::Redirects redirects;
    std::vector<PanesFound> sets;
    Timestamp cutoff = kBeginningOfTime;  // Records before this may be lacking.
    // False if a partition has logged a loss after the level's restatement, or lacks changes that are held.
    bool is_consistent = true;
    Since<8> since_8;
    Cut cut;                       // With a seal: that of all its panes.
    bool omits_positions = false;  // Each set's ChangesFound::positions are then those of that cut.
    Since<9> since_9;
    // Earlier readings of the clock may lack the name of a write that the pull's seal has passed.
    uint64_t clock_version = 0;
    // A small dimension that was out of reach, if partitions went unserved for that.
    std::optional<partition::TableId> lacked_dimension;
    Duration lacked_for{};           // Since the node last reached that, if it ever has.
    uint32_t restated = UINT32_MAX;  // If the limit has kept it from a later one.
    bool is_held_back = false;       // The limit has kept it from being confirmed.
  };

  PullTerms terms;
  // Also those that the caller takes to be led elsewhere, so that a wrong guess splits no leader's panes.
  std::vector<partition::PartitionId> partitions;
  std::vector<PanesWanted> sets;
};

// The same from a gatherer, which asks the leaders in turn and combines their answers.
struct GatherPanes {
  static constexpr std::string_view kName = "window.gather";
  using Reply = PullPanes::Reply;

  PullPanes pull;
  Duration patience;
};

// What some partitions join.
struct JoinedState {
  // Adds that of other partitions. Any leader's versions will do, since each has all that was acknowledged.
  void add(JoinedState other) {
    stamp.add(other.stamp);
    positions.merge(other.positions);
    if (versions.empty()) versions = std::move(other.versions);
  }

  DimensionStamp stamp;
  ChangePositions positions;
  std::vector<NamedVersion> versions;
};

struct SurveyRecords {
  static constexpr std::string_view kName = "window.survey";

  struct Reply {
    partition::Redirects redirects;
    std::optional<TimeRange> extent;
    Timestamp cutoff = kBeginningOfTime;  // See PullPanes.
    Timestamp seal = kEndOfTime;          // The least that these partitions have logged.
    uint32_t restated = 0;                // The last restatement that any of them has logged.
    std::vector<partition::Change> changes;
    Since<8> since_8;
    std::optional<JoinedState> joined;  // If the level names any dimensions.
    Since<9> since_9;
    std::optional<partition::TableId> lacked_dimension;  // See PullPanes.
  };

  partition::TableId table;
  std::vector<partition::PartitionId> partitions;
  TimeRange range;
  partition::ReadLevel level;
  // Asks for the changes of any time that came after this restatement, the pending ones too.
  uint32_t changes_after = UINT32_MAX;
  Since<8> since_8;
  uint64_t pinned_read = 0;  // Unless it is zero, leaders pin their snapshots for that read.
  bool only_renews = false;  // They keep those that they have pinned for longer, and pin no others.
};

// The rows of a version that the node has pinned, as an encoded Batch. Nothing if it no longer has them.
struct FetchPinnedVersion {
  static constexpr std::string_view kName = "window.fetch_pinned_version";
  using Reply = std::optional<Bytes>;

  uint64_t pinned_read;
  NamedVersion version;
};

// The same from a gatherer.
struct GatherSurveys {
  static constexpr std::string_view kName = "window.gather_surveys";
  using Reply = SurveyRecords::Reply;

  SurveyRecords survey;
  Duration patience;
};

// How long a gatherer tries before it says what it has, and is asked again for the rest.
inline constexpr Duration kGatherPatience = 1500ms;

// A merger's sealed panes may have been joined up to the windows' edges.
inline TimeRange widened_to_edges(const PaneSet& set, TimeRange time) {
  return {set.between_edges(time.begin).begin, set.between_edges(time.end - 1us).end};
}

inline void widen(std::optional<TimeRange>& extent, std::optional<TimeRange> part) {
  if (part && !is_empty(*part)) extent = hull(extent.value_or(*part), *part);
}

}  // namespace millrace::window
