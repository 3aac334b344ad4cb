#include "window/merging/pull_planner.h"

#include <ranges>

#include "window/definition/marks.h"
#include "window/source/recent_scans.h"

namespace millrace::window {
namespace {

// A set starts with the windows that closed this recently.
constexpr Duration kLookBack = 20s;
// It leaps over a longer stretch than this, if no follower needs the windows that end there.
constexpr Duration kLeapMin = 10min;
// Further behind than this, it gives all its time to finals.
constexpr Duration kLagMax = 1min;
// Large sets spend at most a quarter of the time on revisions.
constexpr int kRestPerLargeRound = 3;
// A round costs much the same however little has changed, so the more sets there are, the more restatements
// each round takes in.
constexpr Duration kRestatingRestPerSet = 10ms;
constexpr Duration kRestatingRestMax = 5s;
// The clock spaces its restatements, but an erasure has it issue one at once. On a busy table each would have
// all other changes patched in and compared too, so such ones wait for a round moment. All shards must take
// the same ones, or their pieces could not be joined.
constexpr Duration kHurriedStep = 5s;
constexpr Duration kHurriedRestMin = 500ms;
// A final waits this long for a refresh that is under way, and then takes the update over from it.
constexpr Duration kRefreshHeadStart = 200ms;
// A set that owes more than this does not share a round with those that owe less.
constexpr Duration kShortReread = 1min;
// A reader of open windows waits this long for a shard that keeps being a seal behind the others.
constexpr Duration kHeldBackMax = 5s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kSuspension = 1min;
// A leader may hear of a pause before this merger does, and of its end later.
constexpr Duration kPauseAfterRefusal = 2s;

// Shards that start within a minute of each other mostly start at the same time, and so share their scans.
Timestamp start_for(const PaneSet& set, Timestamp watermark, Timestamp finals_after) {
  return set.needed_from(std::min(floor_to(watermark - kLookBack, 1min), finals_after));
}

Timestamp seal_end(const PaneSet& set, TimeRange wanted, const Stretches& stretches) {
  const Timestamp end = stretches.first_of(wanted).end;
  const Timestamp cut = sealable(set, end);
  return end < wanted.end && cut > wanted.begin ? cut : end;
}

// The first of the stale time. What lies between two edges is never read in parts, since each delta covers
// all of it.
TimeRanges first_of(const PaneSet& set, const TimeRanges& stale, const Stretches& stretches) {
  TimeRanges some;
  for (Duration taken{}; const TimeRange range : stale.list) {
    const Timestamp end = std::min(range.end, set.between_edges(stretches.first_of(range).end - 1us).end);
    taken += end - range.begin;
    if (taken > stretches.span() && !some.empty()) break;
    some.add(TimeRange{range.begin, end});
  }
  return some;
}

// As long as all the time that a seal round reads.
TimeRange time_read(const Pull::Set& asked) {
  return {asked.range.begin, asked.range.end + length_of(asked.held.stale)};
}

// For panes that are yet to be read.
ChangesHeld changes_from_now(const partition::ClockState& marks) {
  const uint32_t done = marks.restatements_done();
  return {last_loss(done, marks), done, done};
}

}  // namespace

Instant Cadence::after(Instant start, Duration wait, Duration step) const {
  // Rounds are a period apart only give or take a little.
  const Instant soonest = start + wait - std::min<Duration>(wait / 16, 300ms);
  const Timestamp time(soonest.time_since_epoch() + clock_offset);
  return soonest + (floor_to(time + step - 1us, step) - time);
}

size_t cells_in(std::span<const PackedPane> panes) {
  size_t cells = 0;
  for (const PackedPane& pane : panes) cells += pane.cell_count;
  return cells;
}

bool is_in_step(const ChangesHeld& changes, const partition::ClockState& marks) {
  return changes.restated <= marks.restatements_done() &&
         marks.restatements.losses_after(changes.restated).empty();
}

Timestamp sealable(const PaneSet& set, Timestamp watermark) {
  if (watermark == kBeginningOfTime) return watermark;
  return std::max(set.between_edges(watermark).begin, floor_to(watermark, kLivePaneMax));
}

bool is_warm(const PaneSet& set, Timestamp sealed_through, Timestamp watermark) {
  return sealed_through >= sealable(set, watermark) - kLookBack;
}

Timestamp PullPlanner::Progress::sealable_under(Timestamp watermark) const {
  if (watermark == kBeginningOfTime) return watermark;
  if (!around_watermark.contains(watermark)) {
    around_watermark = {
        window::sealable(*set, watermark),
        std::min(set->between_edges(watermark).end, floor_to(watermark, kLivePaneMax) + kLivePaneMax)};
  }
  return around_watermark.begin;
}

Pull::Set PullPlanner::Progress::empty_request() const {
  const TimeRange none{sealed_through, sealed_through};
  return {.set = set,
          .range = none,
          .is_unprivileged = is_unprivileged,
          .held = {none},
          .open = OpenWanted(),
          .part = part};
}

Edit PullPlanner::Progress::finish(Edit edit, TimeRange dropped) {
  if (!is_empty(dropped)) {
    edit.dropped = is_empty(edit.dropped) ? dropped : hull(edit.dropped, dropped);
    if (std::exchange(refreshed_by, {}) != RoundId()) refreshes.forget();
    // A tail that is on its way may have a pane across the new beginning, or add to one that is gone.
    if (dropped.end == kEndOfTime) refreshing = {};
    if (dropped.begin < straggling_through) straggling = {};
  }
  edit.open = open.status();
  edit.refreshed_by = refreshed_by;
  return edit;
}

void PullPlanner::add(SharedPaneSet set, std::optional<Shard> part) {
  const PaneSetId id = set->id;
  // A straggler would change a successor in another slice, which stands at another cut.
  const Instant slices_from = set->reach > 0us ? Instant::max() : Instant();
  sets_.emplace(id, Progress{.set = std::move(set),
                             .part = part == shard_ ? std::nullopt : part,
                             .slices_from = slices_from});
}

Edit PullPlanner::restore(PaneSetId id, PaneCopy sealed, const Moment& moment) {
  Progress& progress = sets_.at(id);
  invariant(progress.phase == Phase::kRestoring, "a set is restored once");
  const partition::ClockState& marks = moment.clock.marks;
  if (sealed.state.range.end == kBeginningOfTime) sealed.state.changes = changes_from_now(marks);
  progress.started_at = moment.now;
  // So a successor adds no tails to the leaders' work before its first slice tells how busy they are.
  if (const TimeRange range = sealed.state.range;
      moment.read_marks.usual != kBeginningOfTime && !is_empty(range))
    note_records(progress, sealed.panes, 0, range);
  const bool has_panes = !is_empty(sealed.state.range);
  Edit edit = start(progress, std::move(sealed), marks.seal());
  progress.has_been_live = has_panes;
  progress.is_taken_over = has_panes && progress.phase == Phase::kCatchingUp;
  return edit;
}

void PullPlanner::set_demand(PaneSetId id, Demand demand) {
  Progress& progress = sets_.at(id);
  // Its rest may be the long one of a set whose changes nobody waited for.
  if (demand.wants_changes && !progress.demand.wants_changes) progress.restates_from = {};
  progress.demand = demand;
}

void PullPlanner::refresh_now() {
  for (auto& [id, progress] : sets_) progress.refresh_at = {};
}

const ChangePositions* PullPlanner::live_positions(PaneSetId id) const {
  const Progress& progress = sets_.at(id);
  const bool is_live = progress.phase == Phase::kLive || progress.is_taken_over;
  return is_live && progress.held_from < progress.sealed_through ? &progress.changes.positions : nullptr;
}

std::vector<PaneSetId> PullPlanner::suspended() const {
  std::vector<PaneSetId> ids;
  for (const auto& [id, progress] : sets_) {
    if (progress.phase == Phase::kSuspended) ids.push_back(id);
  }
  return ids;
}

SealedStatus PullPlanner::status_of(const Progress& progress) {
  return {progress.changes,     !progress.owed.empty(), progress.confirmations.absorbed,
          progress.sealable,    progress.moved,         progress.stamp,
          progress.lacks_rejoin};
}

Edit PullPlanner::start(Progress& progress, PaneCopy sealed, Timestamp watermark) {
  const TimeRange range = sealed.state.range;
  progress.phase = is_warm(*progress.set, range.end, watermark) ? Phase::kLive : Phase::kCatchingUp;
  progress.sealed_through = range.end;
  progress.held_from = progress.needed_from = range.begin;
  progress.changes = std::move(sealed.state.changes);
  progress.owed = progress.changes.stale.within(range);
  progress.wholly_restated = progress.owed.empty() ? progress.changes.restated : 0;
  progress.may_be_thinned = sealed.state.thinned_before != kBeginningOfTime;
  progress.promised.reset();
  progress.open_read_under = kBeginningOfTime;
  progress.sealable.reset();
  progress.moved = {};
  progress.stamp = {};
  // A copy does not say which versions its panes join, so only the next round can vouch for them.
  if (!progress.set->dimensions.empty() && !sealed.panes.empty())
    progress.stamp.versions = DimensionStamp::kSeveralVersions;
  if (progress.changes.last > progress.changes.restated) progress.moved.add(range);
  progress.stretches = Stretches(*progress.set);
  progress.updating = progress.straggling = {};
  progress.reading.clear();
  progress.is_taken_over = false;
  progress.open = sealed.pieces.empty() ? OpenTime(range.end) : OpenTime(sealed.pieces);
  return progress.finish({.set = progress.set->id,
                          .kind = Edit::Kind::kStart,
                          .sealed = range,
                          .added = std::move(sealed.panes),
                          .thinned_before = sealed.state.thinned_before,
                          .status = status_of(progress)},
                         {});
}

void PullPlanner::follow_slowness(Progress& progress, Instant now) {
  const auto is_taken = [](const LaneState& lane) { return lane.rounds > 0; };
  if (progress.is_slow && now >= progress.rejoins_at)
    progress.is_slow = std::ranges::any_of(std::views::values(progress.own_lanes), is_taken);
}

void PullPlanner::follow_pause(Progress& progress, Instant now) {
  if (now >= progress.paused_until) {
    if (progress.phase == Phase::kPaused) progress.phase = Phase::kCatchingUp;
  } else if (progress.phase != Phase::kPaused && progress.sealed_through != kBeginningOfTime) {
    progress.phase = Phase::kPaused;
    progress.updating = progress.straggling = progress.refreshing = {};
    progress.reading.clear();
    progress.is_taken_over = false;
  }
}

Edit PullPlanner::suspend(Progress& progress, Instant now) {
  const ChangesHeld& had = progress.changes;
  Edit edit = start(progress, {{.changes = {had.last_loss, had.restated, had.last}}}, kBeginningOfTime);
  progress.phase = Phase::kSuspended;
  progress.has_been_live = false;
  progress.suspended_until = now + kSuspension;
  return edit;
}

// Seals then read their own time, and readers compute open windows from the records.
Edit PullPlanner::crowd(Progress& progress, Instant now) {
  progress.tails_from = now + kSuspension;
  progress.slices_from = std::max(progress.slices_from, progress.tails_from);
  progress.reading.clear();
  if (progress.open.end() > progress.sealed_through) progress.updating = {};
  return progress.finish(progress.edit(Edit::Kind::kOpen), progress.open.drop_from(kBeginningOfTime));
}

bool PullPlanner::is_behind(PaneSetId id, Timestamp watermark) const {
  const Progress& progress = sets_.at(id);
  return progress.phase == Phase::kSuspended ||
         progress.sealed_through < progress.sealable_under(watermark) - kLagMax;
}

bool PullPlanner::ReaderRounds::begin(RoundId round) {
  if (is_wanted) begun = round;
  return std::exchange(is_wanted, false);
}

void PullPlanner::ask(ReaderRounds& rounds, RoundId after) {
  if (rounds.begun <= after && !std::exchange(rounds.is_wanted, true)) is_asked_ = true;
}

void PullPlanner::ask_for_restatement(PaneSetId id) {
  is_asked_ |= std::exchange(sets_.at(id).restates_from, {}) != Instant();
  // Sets that keep in step share the leaders' scans of the changes.
  for (Progress& progress : std::views::values(sets_))
    is_asked_ |= std::exchange(progress.hurries_from, {}) != Instant();
}

PullPlanner::Effects PullPlanner::step(const Moment& moment) {
  Effects effects;
  is_asked_ = false;
  if (moment.clock.version == 0) return effects;
  follow_erasures(moment);
  follow_feeds(moment);
  unavailable_since_ = moment.clock.unavailable.empty()
                           ? std::nullopt
                           : std::optional(unavailable_since_.value_or(moment.now));
  is_busy_ = std::ranges::any_of(sets_ | std::views::values, [](const Progress& progress) {
    return progress.is_busy && progress.phase != Phase::kSuspended;
  });
  live_read_through_ = kEndOfTime;
  for (const auto& [id, progress] : sets_) {
    if (reads_in_steps(progress, moment) && !progress.is_slow)
      live_read_through_ = std::min(live_read_through_, progress.open.end());
  }
  for (auto& [id, progress] : sets_) {
    if (progress.phase == Phase::kRestoring) continue;
    progress.has_been_live |= progress.phase == Phase::kLive && progress.sealed_through != kBeginningOfTime;
    follow_slowness(progress, moment.now);
    follow_pause(progress, moment.now);
    if (progress.phase != Phase::kPaused && !progress.is_sealing())
      keep_up_with_clock(progress, moment, effects);
  }
  std::map<std::set<partition::TableId>, std::vector<Progress*>> together;
  for (auto& [id, progress] : sets_) {
    if (moment.now < progress.paused_until) {
      effects.wake_at = std::min(effects.wake_at, progress.paused_until);
    } else if (progress.is_slow) {
      start_rounds(std::array{&progress}, moment, effects);
    } else {
      together[progress.set->joined].push_back(&progress);
    }
  }
  for (const auto& [dimensions, sets] : together) start_rounds(sets, moment, effects);
  return effects;
}

void PullPlanner::start_rounds(std::span<Progress* const> sets, const Moment& moment, Effects& effects) {
  const auto is_free = [&](Lane lane) {
    const LaneState& state = lanes_of(*sets[0])[lane];
    if (state.rounds >= (sets[0]->is_slow ? 1 : rounds_max(lane, state, moment))) return false;
    if (state.resting_until <= moment.now) return true;
    effects.wake_at = std::min(effects.wake_at, state.resting_until);
    return false;
  };
  choose_steps(sets, moment);
  // A seal whose time the read mark has just passed then waits for that slice, which all sets share.
  for (const Lane lane : {Lane::kSlices, Lane::kLargeSlices}) {
    while (is_free(lane) && start_slice(lane, sets, moment, effects)) continue;
  }
  for (const Lane lane : {Lane::kFinals, Lane::kLargeFinals, Lane::kRereads, Lane::kLongRereads,
                          Lane::kResumed, Lane::kBacklog}) {
    if (is_free(lane)) start_seal(lane, sets, moment, effects);
  }
  if (is_free(Lane::kStragglers)) start_stragglers(sets, moment, effects);
  for (const Lane lane : {Lane::kRevisions, Lane::kLargeRevisions}) {
    if (is_free(lane)) start_refresh(lane, sets, moment, effects);
  }
  if (is_free(Lane::kBacklog)) start_slice(Lane::kBacklog, sets, moment, effects);
}

void PullPlanner::keep_up_with_clock(Progress& progress, const Moment& moment, Effects& effects) {
  const partition::ClockState& marks = moment.clock.marks;
  if (progress.phase == Phase::kSuspended) {
    if (moment.now < progress.suspended_until) {
      effects.wake_at = std::min(effects.wake_at, progress.suspended_until);
      return;
    }
    progress.phase = Phase::kLive;
  }
  // No final waits for a slice that is read as history.
  if (progress.is_reading() && progress.reading[0].is_history &&
      progress.sealable_under(marks.seal()) > progress.open.end())
    progress.reading.clear();
  // Any round drops the panes that count expired records, but a quiet table would have none.
  if (progress.held_from < std::min(progress.set->whole_from(marks.cutoff), progress.sealed_through))
    progress.confirmations.is_wanted = true;
  const PaneSet& set = *progress.set;
  const ChangesHeld latest = changes_from_now(marks);
  const auto start_from = [&](Timestamp from) {
    effects.edits.push_back(start(progress, {{{from, from}, latest}}, marks.seal()));
  };
  const bool is_new = progress.sealed_through == kBeginningOfTime;
  // After a loss, a partition's count of changes may stand for other ones. The watermark may have gone back
  // too.
  const bool is_void = progress.changes.restated < (is_new ? latest.restated : latest.last_loss);
  if (marks.seal() == kBeginningOfTime) {
    if (is_void) start_from(kBeginningOfTime);
    return;
  }
  // Every view waits for a shard that has moved, and the leaders have scanned its slices for the others.
  if (progress.phase == Phase::kCatchingUp &&
      (progress.sealed_through >= progress.sealable_under(marks.seal()) ||
       (live_read_through_ < marks.seal() && progress.sealed_through >= sealable(set, live_read_through_)) ||
       (progress.is_taken_over && is_near_read_mark(progress, kShortStepsSpan, moment))))
    progress.phase = Phase::kLive;
  if (!is_new && !is_void && marks.seal() <= progress.sealed_through + kLeapMin) return;
  const Timestamp from = start_for(set, marks.seal(), is_new ? kEndOfTime : progress.demand.finals_after);
  if (is_new || from > progress.sealed_through + kLeapMin) {
    start_from(from);
  } else if (is_void) {
    start_from(start_for(set, marks.seal(), progress.sealed_through));
  }
}

Pull PullPlanner::pull_for(Priority priority, const Moment& moment) const {
  const partition::ClockState& marks = moment.clock.marks;
  return {{.table = table_,
           .purpose = PullTerms::Purpose::kSeal,
           .shard = shard_,
           .level = {.restated = marks.restatements_done()},
           .priority = priority,
           .last_loss = last_loss(marks.restatements_done(), marks),
           .takes_rejoined = true}};
}

void PullPlanner::start_seal(Lane lane, std::span<Progress* const> sets, const Moment& moment,
                             Effects& effects) {
  const bool is_long = lane == Lane::kLongRereads || lane == Lane::kResumed;
  Pull pull = pull_for(lane == Lane::kBacklog ? Priority::kScan
                       : is_long              ? Priority::kRevision
                                              : Priority::kPane,
                       moment);
  pull.terms.is_overdue = is_long || lane == Lane::kRereads;
  std::vector<Progress*> ready;
  std::optional<Timestamp> step;  // The earliest, since all are answered from one cut.
  for (Progress* const one : sets) {
    Progress& progress = *one;
    const bool is_at_work =
        progress.phase != Phase::kRestoring && progress.sealed_through != kBeginningOfTime;
    if (is_at_work && !progress.is_sealing() && progress.merging[Round::Kind::kSeal] == 0 &&
        seal_lane(progress, moment) == lane && is_in_step(progress.changes, moment.clock.marks))
      ready.push_back(one);
  }
  for (const Progress* const progress : ready) {
    if (const std::optional<Timestamp> own = next_step(*progress, moment))
      step = std::min(*own, step.value_or(*own));
  }
  for (Progress* const progress : ready) add_to_seal(*progress, step, moment, pull, effects);
  start_round(Round::Kind::kSeal, lane, std::move(pull), moment, effects);
}

PullPlanner::Lane PullPlanner::seal_lane(const Progress& progress, const Moment& moment) const {
  if (progress.phase != Phase::kLive) return progress.has_been_live ? Lane::kResumed : Lane::kBacklog;
  if (!progress.owed.empty())
    return progress.is_large() || length_of(progress.owed) > kShortReread ? Lane::kLongRereads
                                                                          : Lane::kRereads;
  const Timestamp seal = moment.clock.marks.seal();
  // The sets that have their slices need only deltas.
  const bool reads_much = is_busy_ && read_mark(moment) > seal && !reads_in_steps(progress, moment) &&
                          !progress.is_reading() && progress.open.end() < progress.sealable_under(seal);
  return progress.is_large() || reads_much ? Lane::kLargeFinals : Lane::kFinals;
}

// As far as it can be sealed now.
Timestamp PullPlanner::seal_target(const Progress& progress, const Moment& moment) const {
  const partition::ClockState& marks = moment.clock.marks;
  const PaneSet& set = *progress.set;
  const Timestamp read_through = progress.open.end();
  Timestamp target = progress.sealable_under(marks.seal());
  if (target > read_through && (progress.is_reading() || reads_in_steps(progress, moment)))
    target = sealable(set, read_through);
  // Without slices too, the shards then ask alike, and no answer is too much.
  if (progress.phase == Phase::kLive && is_near_read_mark(progress, kLongStepsSpan, moment))
    target = std::min(target, floor_to(read_through, kLongStep) + kLongStep);
  // If the live sets are late too, it joins them, since the leaders are about to read the rest for those.
  if (progress.phase == Phase::kCatchingUp && live_read_through_ < target)
    target = sealable(set, live_read_through_);
  return std::max(target, progress.sealed_through);
}

// When a seal round may take over from a refresh that is under way.
Instant PullPlanner::takes_over_at(const Progress& progress, bool seals) {
  const bool is_urgent = seals && progress.owed.empty() && !progress.is_refreshing_for_reader();
  return progress.updating ? progress.updating.since + (is_urgent ? kRefreshHeadStart : kLongRefresh)
                           : Instant::min();
}

// Unless it has nothing to ask for. With a `step`, the round is only for the sets that seal by then.
void PullPlanner::add_to_seal(Progress& progress, std::optional<Timestamp> step, const Moment& moment,
                              Pull& pull, Effects& effects) const {
  const partition::ClockState& marks = moment.clock.marks;
  const PaneSet& set = *progress.set;
  const Timestamp from = progress.sealed_through;
  const Timestamp read_through = progress.open.end();
  Timestamp target = seal_target(progress, moment);
  if (step) target = std::clamp(sealable(set, *step), from, target);
  if (target == from && progress.owed.empty() && (step || progress.lags)) return;

  const ChangesHeld& changes = progress.changes;
  const bool restates = changes.restated != marks.restatements_done();
  const bool purges = changes.purged < to_purge_ && changes.restated >= to_purge_;
  const bool is_hurried = is_busy_ && marks.restatements.last_erasure >= marks.restatements_done();
  const Instant restates_from =
      std::max(progress.restates_from, is_hurried ? progress.hurries_from : Instant());
  if (target == from && changes.stale.empty() && !progress.confirmations.is_wanted && !purges &&
      !(restates && moment.now >= restates_from)) {
    if (restates) effects.wake_at = std::min(effects.wake_at, restates_from);
    return;
  }
  if (const Instant until = takes_over_at(progress, target > from); moment.now < until) {
    effects.wake_at = std::min(effects.wake_at, until);
    return;
  }

  const Timestamp seal = !progress.owed.empty()   ? from
                         : target <= read_through ? target
                                                  : seal_end(set, {read_through, target}, progress.stretches);
  // In steps, later panes may have been read after the cut.
  const bool leaves_rest = (is_busy_ || progress.goes_in_steps) && !purges;
  add_update(progress, seal, leaves_rest ? seal : kEndOfTime, moment, pull).held.stale =
      first_of(set, progress.owed, progress.stretches);
  progress.sealing_through = seal;
  progress.seal_target = target;
  if (progress.owed.empty()) pull.terms.level.confirmed |= progress.confirmations.begin(next_round());
}

Pull::Set& PullPlanner::add_update(Progress& progress, Timestamp seal, Timestamp through,
                                   const Moment& moment, Pull& pull) const {
  if (progress.changes.restated != moment.clock.marks.restatements_done()) {
    // A busy table's next seal or revision comes soon enough, unless subscribers wait for changed rows.
    const bool can_wait = expects_busy_slice(progress, moment) && !progress.demand.wants_changes;
    // Finding neighbours reads most blocks of a busy table's changed time, however few the changes are.
    const bool seeks = is_busy_ && progress.set->reach > 0us;
    progress.restates_from =
        moment.now +
        (can_wait ? kUpdateGap
         : seeks  ? kRestatingRestMax
                  : std::min(kRestatingRestPerSet * static_cast<int64_t>(std::max(table_sets_, sets_.size())),
                             kRestatingRestMax));
    progress.hurries_from = moment.cadence.after(moment.now, kHurriedRestMin, kHurriedStep);
  }
  progress.updating = {next_round(), moment.now};
  progress.updating_through = through;
  if (through == kEndOfTime) progress.straggling = {};
  if (through >= progress.open.end())
    progress.refresh_at = moment.cadence.after(moment.now, kUpdateGap, kUpdateStep);
  progress.sealing_through.reset();
  pull.terms.level.sealed_through = std::max(pull.terms.level.sealed_through, seal);
  Pull::Set& asked = pull.sets.emplace_back(progress.empty_request());
  asked.range = {std::min(progress.open.end(), seal), seal};
  asked.held = {{progress.held_from, progress.sealed_through}, progress.changes.positions};
  asked.open->held = progress.open.held({.end = through});
  return asked;
}

void PullPlanner::start_round(Round::Kind kind, Lane lane, Pull pull, const Moment& moment,
                              Effects& effects) {
  if (pull.sets.empty()) return;
  last_round_ = next_round();
  pull.terms.is_apart = is_slow(pull.sets[0].set->id);
  pull.terms.limit = limit_of(kind, pull);
  pull.terms.together |= moment.now < together_until_;
  effects.rounds.emplace_back(last_round_, kind, lane, moment.now, std::move(pull), last_erasure_);
  ++lane_of(effects.rounds.back()).rounds;
}

PullPlanner::LaneState& PullPlanner::lane_of(const Round& round) {
  const PaneSet& set = *round.pull.sets[0].set;
  return (round.pull.terms.is_apart ? sets_.at(set.id).own_lanes : lanes_[set.joined])[round.lane];
}

// Without a dimension, the leaders answer for no partition. That says nothing of those.
void PullPlanner::note_missing(const PaneSet& set, const Pulled& pulled) {
  if (pulled.lacked_dimension) {
    lacked_dimensions_[set.joined] = *pulled.lacked_dimension;
  } else {
    lacked_dimensions_.erase(set.joined);
    missing_ = pulled.missing;
  }
}

std::optional<partition::TableId> PullPlanner::lacked_dimension(const PaneSet& set) const {
  const auto lacked = lacked_dimensions_.find(set.joined);
  return lacked == lacked_dimensions_.end() ? std::nullopt : std::optional(lacked->second);
}

PullPlanner::Round PullPlanner::split(Round& round, std::span<const size_t> places) {
  Round part = round;
  part.pull.sets.clear();
  part.split_sets.clear();
  for (const size_t place : places) {
    round.split_sets.insert(place);
    Progress& progress = sets_.at(part.pull.sets.emplace_back(round.pull.sets[place]).set->id);
    if (progress.updating.round == round.id && !progress.sealing_through)
      progress.sealing_through = progress.sealed_through;
  }
  part.is_split_off = round.kind != Round::Kind::kSeal || !round.keeps_lane();
  if (!part.is_split_off) ++lane_of(part).rounds;
  return part;
}

std::vector<Edit> PullPlanner::absorb(const Round& round, Result<Pulled> pulled, const Moment& moment) {
  const bool is_refresh = round.kind == Round::Kind::kRefresh;
  const bool has_failed = !pulled || !pulled->is_consistent || (!is_refresh && !pulled->missing.empty());
  if (has_failed) lane_of(round).resting_until = moment.now + kRetryDelay;
  if (pulled && is_refresh && !round.is_split_off) note_missing(*round.pull.sets[0].set, *pulled);
  if (!has_failed && round.kind == Round::Kind::kSlice) {
    std::optional<size_t>& bytes = lane_of(round).slice_bytes;
    bytes = std::max(bytes_of(pulled->sets), bytes.value_or(0) / 4 * 3);
  }

  std::vector<Edit> edits;
  for (size_t i = 0; i < round.pull.sets.size(); ++i) {
    const Pull::Set& asked = round.pull.sets[i];
    const auto known = sets_.find(asked.set->id);
    if (known == sets_.end() || round.split_sets.contains(i)) continue;
    Progress& progress = known->second;
    const bool is_update = progress.updating.round == round.id;
    if (!has_failed) note_held_back(progress, round, *pulled, moment);
    std::optional<Edit> edit;
    if (PanesFound* const found = has_failed ? nullptr : &pulled->sets[i]; found == nullptr) {
      // It is asked for again.
    } else if (asked.part && !round.is_local && !found->is_too_much &&
               found->open.partitions != pulled->partitions) {
      // A node that has yet to activate layout 8 has not passed on which part is wanted.
      lane_of(round).resting_until = moment.now + kRetryDelay;
    } else if (found->is_suspended) {
      progress.paused_until = std::max(progress.paused_until, moment.now + kPauseAfterRefusal);
    } else if (found->is_slow) {
      progress.is_slow = true;
      progress.rejoins_at = moment.now + RecentScans::kSlowFor;
    } else if (is_refresh) {
      edit = absorb_refresh(progress, round, asked, *found, *pulled, moment);
      // If that has not given a reader its panes, it had better compute its windows from the records.
      if (moment.now - round.started >= kLongRefresh ||
          moment.now - progress.held_back_since.value_or(moment.now) >= kHeldBackMax ||
          is_cut_off(*progress.set))
        progress.refreshes.absorb(round.id);
    } else if (progress.straggling.end(round.id)) {
      edit = absorb_stragglers(progress, round, asked.open->held_time(), *found, *pulled, moment);
    } else if (progress.updating.end(round.id)) {
      if (asked.range.end - asked.range.begin >= kReadStep && asked.held.stale.empty())
        note_records(progress, found->panes, found->open.scanned, asked.range);
      edit = absorb_seal(progress, round, asked, *found, *pulled, moment);
    } else if (progress.is_reading() && progress.reading.front().round == round.id) {
      note_records(progress, found->panes, found->open.scanned, asked.open->slice);
      edit = absorb_slice(progress, round, asked.open->slice, *found, *pulled, moment);
    }
    // Or each round that comes to nothing would keep the changed rows from subscribers for another step.
    if (is_update && !(edit && edit->is_of_sealed_panes())) progress.hurries_from = {};
    if (edit) edits.push_back(std::move(*edit));
    progress.updating.end(round.id);
    progress.straggling.end(round.id);
    progress.refreshing.end(round.id);
    // The slices after one that has come to nothing would leave a gap.
    progress.reading.erase(std::ranges::find(progress.reading, round.id, &AwaitedSlice::round),
                           progress.reading.end());
    progress.refreshes.end(round.id);
    progress.confirmations.end(round.id);
  }
  return edits;
}

std::optional<Edit> PullPlanner::absorb_seal(Progress& progress, const Round& round, const Pull::Set& asked,
                                             PanesFound& found, const Pulled& pulled, const Moment& moment) {
  const TimeRange range = asked.range;
  if (found.is_too_much) {
    if (progress.open.has_panes()) return crowd(progress, moment.now);
    if (progress.stretches.note_too_much(time_read(asked))) return std::nullopt;
    return suspend(progress, moment.now);
  }
  const bool rereads = !asked.held.stale.empty();
  if (rereads) progress.rereads_quickly = moment.now - round.started < kLongRefresh;
  if (range.end < progress.seal_target || rereads) {
    progress.stretches.note_reply(time_read(asked), found, pulled.partitions);
  } else if (progress.phase == Phase::kCatchingUp) {
    progress.phase = Phase::kLive;
  }
  progress.has_large_answers |=
      !rereads && range.end - range.begin <= kLivePaneMax && tuning_.is_large(cells_in(found.panes));
  return absorb_update(progress, round, asked, found, pulled, moment);
}

Edit PullPlanner::absorb_update(Progress& progress, const Round& round, const Pull::Set& asked,
                                PanesFound& found, const Pulled& pulled, const Moment& moment) {
  const PaneSet& set = *progress.set;
  const Timestamp from = progress.sealed_through;
  invariant(asked.held.range.end == from, "an update is of the panes that it was asked for");
  const bool is_understood = found.open.partitions == pulled.partitions;
  Timestamp seal = asked.range.end;
  Timestamp through = asked.open->held.empty() ? from : asked.open->held.back().range.end;

  TimeRange dropped = OpenTime::kNothing;
  if (const Timestamp unknown = is_understood ? found.open.unknown_from : from;
      through > from && unknown < through) {
    through = std::max(from, open_pane_at(set, std::max(unknown, from)).begin);
    seal = std::min(seal, through);
    dropped = drop_unknown(progress, through, found, moment.now);
  }
  const OpenVersion version = is_understood ? OpenVersion::of(found.open) : OpenVersion();
  const TimeRange replaced =
      progress.open.bring_up(set, seal, through, {pulled.cut, version, restated_by(round, pulled)});
  progress.sealed_through = seal;
  progress.changes.clock_version = std::max(progress.changes.clock_version, pulled.clock_version);

  // The partitions may have heard of a cutoff that this node has not, or the other way round.
  const Timestamp cutoff = std::max(pulled.cutoff, moment.clock.marks.cutoff);
  Edit edit{set.id,
            seal == from ? Edit::Kind::kUpdate : Edit::Kind::kSeal,
            {std::min(unexpired_from(set, asked.held.range.begin, cutoff), seal), seal},
            replaced,
            std::move(found.panes)};
  absorb_changes(progress, round, asked, std::move(found.changes), pulled, edit);
  // Its pairs may be at odds with the sealed ones now. A reader that still waits for it reads the table.
  if (set.reach > 0us && progress.open.has_tail() && !asked.open->tail) {
    dropped = progress.open.drop_from(kEndOfTime);
    progress.refreshed_by = {};
  }
  // Later panes may have been read before the erasure.
  if (edit.purges) {
    dropped = progress.open.drop_from(std::max(seal, through));
    progress.reading.clear();
  }
  return progress.finish(std::move(edit), is_empty(dropped) ? replaced : dropped);
}

void PullPlanner::absorb_changes(Progress& progress, const Round& round, const Pull::Set& asked,
                                 ChangesFound found, const Pulled& pulled, Edit& edit) const {
  invariant(found.rejoined.empty(), "rejoined time is read or marked first");
  ChangesHeld& changes = progress.changes;
  const Timestamp seam = asked.held.range.end;
  progress.sealable = found.seal == kEndOfTime ? asked.range.end : sealable(*progress.set, found.seal);
  const bool goes_forward = progress.owed.empty();
  if (goes_forward) {
    // What was stale after the last such round has been read again.
    edit.purges = changes.purged < to_purge_ && changes.restated >= to_purge_ &&
                  progress.updating_through == kEndOfTime;
    if (edit.purges) changes.purged = changes.restated;
    changes.restated = std::max(changes.restated, restated_by(round, pulled));
    // It does not rest between the steps to the restatement that it has asked for.
    if (changes.restated < round.pull.terms.level.restated)
      progress.restates_from = progress.hurries_from = {};
    progress.needed_from = std::max(progress.needed_from, progress.set->needed_from(seam));
  }
  changes.last = std::max({changes.last, changes.restated, found.last});
  if (goes_forward) confirm(progress, round.id, pulled.is_held_back);
  changes.positions = std::move(found.positions);
  // A stretch is stale as a whole, since its panes may be joined.
  if (goes_forward && changes.stale.overlaps({seam - 1us, seam}))
    changes.stale.add({seam, progress.set->between_edges(seam - 1us).end});
  changes.stale.remove(asked.held.stale);
  changes.stale.add(found.marked);
  if (progress.may_be_thinned) {
    const TimeRanges thinned = found.marked.within({.end = thinnable_once_sealed(*progress.set, seam)});
    if (!thinned.empty()) changes.stale.add({asked.held.range.begin, thinned.list.back().end});
  }
  // What only history needs is not worth a scan. Readers recompute those windows if they want them.
  if (const TimeRanges past = changes.stale.within({.end = progress.needed_from}); !past.empty())
    edit.sealed.begin = std::max(edit.sealed.begin, past.list.back().end);
  progress.held_from = std::max(progress.held_from, edit.sealed.begin);
  changes.stale = changes.stale.within(edit.sealed);
  progress.owed.remove(asked.held.stale);
  progress.owed = goes_forward ? changes.stale : progress.owed.within(edit.sealed);
  if (progress.owed.empty()) progress.wholly_restated = changes.restated;
  progress.moved = std::move(found.moved);
  // What is stale as it goes forward is read again before it is used.
  progress.lacks_rejoin =
      !goes_forward && (progress.lacks_rejoin || found.stamp.before_end != progress.stamp.before_end);
  progress.stamp = found.stamp;
  edit.may_thin = progress.may_be_thinned && changes.stale.empty();
  edit.deltas = std::move(found.deltas);
  edit.removals = std::move(found.removals);
  edit.read_again = asked.held.stale;
  edit.status = status_of(progress);
}

void PullPlanner::end(const Round& round, const Moment& moment, std::span<const Edit> unapplied) {
  for (const Edit& edit : unapplied) ++sets_.at(edit.set).merging[round.kind];
  if (round.is_split_off) return;
  LaneState& lane = lane_of(round);
  invariant(lane.rounds > 0, "a round ends once");
  --lane.rounds;
  lane.ended_at = moment.now;
  if (round.kind != Round::Kind::kRefresh) return;
  const bool rests = round.lane == Lane::kLargeRevisions && round.pull.terms.priority == Priority::kRevision;
  const Duration rest =
      rests ? kRestPerLargeRound * std::min<Duration>(moment.now - round.started, kLivePaneMax) : 0us;
  lane.resting_until =
      std::max({lane.resting_until, moment.now + rest, round.started + moment.cadence.spacing});
}

}  // namespace millrace::window
