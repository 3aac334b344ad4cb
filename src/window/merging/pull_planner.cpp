#include "window/merging/pull_planner.h"

#include <xxhash.h>

#include <ranges>

#include "window/definition/marks.h"

namespace millrace::window {
namespace {

using Purpose = PullTerms::Purpose;

// A set starts with the windows that closed this recently.
constexpr Duration kLookBack = 20s;
// It leaps over a longer stretch than this, if no follower needs the windows that end there.
constexpr Duration kLeapMin = 10min;
// Further behind than this, it gives all its time to finals.
constexpr Duration kLagMax = 1min;
// A set with more cells than this in one answer would hold up the others.
constexpr size_t kLargeCells = 1 << 20;
// Open panes are pulled at least this often, which leaves a seal only the stragglers.
constexpr Duration kRefreshPeriod = kLivePaneMax;
// Large sets spend at most a quarter of the time on revisions.
constexpr int kRestPerLargeRound = 3;
// A partition that is without a leader for less than this is no reason for a round.
constexpr Duration kElectionTime = 2s;
// A round costs much the same however little has changed, so the more sets there are, the more restatements
// each round takes in.
constexpr Duration kRestatingRestPerSet = 10ms;
constexpr Duration kRestatingRestMax = 5s;
// A restatement's round waits this long behind a revision of a set that joins. It would otherwise take the
// sealed panes past the open ones, and the revision would be skipped.
constexpr Duration kRevisionHeadStart = 500ms;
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
  TimeRange time = asked.range;
  for (const TimeRange range : asked.held.stale.list) time.end += range.end - range.begin;
  return time;
}

// For panes that are yet to be read.
ChangesHeld changes_from_now(const partition::ClockState& marks) {
  const uint32_t done = marks.restatements_done();
  return {last_loss(done, marks), done, done};
}

bool lacks_any(const ChangesHeld& held, const ChangePositions& latest) {
  return !held.stale.empty() || std::ranges::any_of(latest, [&](const auto& partition) {
    const auto position = held.positions.find(partition.first);
    return position == held.positions.end() || position->second.count < partition.second.count;
  });
}

size_t cells_in(const PanesFound& found) {
  size_t cells = 0;
  for (const PackedPane& pane : found.panes) cells += pane.cell_count;
  return cells;
}

}  // namespace

Instant Cadence::after(Instant start, Duration wait, Duration step) const {
  // Rounds are a period apart only give or take a little.
  const Instant soonest = start + wait - std::min<Duration>(wait / 16, 300ms);
  const Timestamp time(soonest.time_since_epoch() + clock_offset);
  return soonest + (floor_to(time + step - 1us, step) - time);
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

bool PullPlanner::Progress::can_align() const {
  const auto is_ahead = [this](const auto& held) {
    const auto wanted = refreshed_at.find(held.first);
    return wanted == refreshed_at.end() || wanted->second.count < held.second.count;
  };
  return phase == Phase::kLive && open == Open::kWhole && std::ranges::none_of(changes.positions, is_ahead) &&
         lacks_any(changes, refreshed_at);
}

void PullPlanner::add(SharedPaneSet set) {
  const PaneSetId id = set->id;
  sets_.emplace(id, Progress{.set = std::move(set)});
}

Edit PullPlanner::restore(PaneSetId id, PaneCopy sealed, const Moment& moment) {
  Progress& progress = sets_.at(id);
  invariant(progress.phase == Phase::kRestoring, "a set is restored once");
  const partition::ClockState& marks = moment.clock.marks;
  if (sealed.state.range.end == kBeginningOfTime) sealed.state.changes = changes_from_now(marks);
  return start(progress, std::move(sealed), marks.seal());
}

void PullPlanner::refresh_now() {
  for (auto& [id, progress] : sets_) progress.refresh_at = {};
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
  progress.erased_from = kBeginningOfTime;
  progress.may_be_thinned = sealed.state.thinned_before != kBeginningOfTime;
  progress.sealable.reset();
  progress.moved = {};
  progress.stamp = {};
  // A copy does not say which versions its panes join, so only the next round can vouch for them.
  if (!progress.set->dimensions.empty() && !sealed.panes.empty())
    progress.stamp.versions = DimensionStamp::kSeveralVersions;
  if (progress.changes.last > progress.changes.restated) progress.moved.add(range);
  progress.stretches = Stretches(*progress.set);
  progress.sealing_by.reset();
  forget_open(progress);
  return {.set = progress.set->id,
          .kind = Edit::Kind::kStart,
          .sealed = range,
          .dropped_from = kBeginningOfTime,
          .added = std::move(sealed.panes),
          .thinned_before = sealed.state.thinned_before,
          .status = status_of(progress)};
}

void PullPlanner::forget_open(Progress& progress) const {
  progress.open = Open::kNone;
  progress.receipts.clear();
  progress.receipts_since = last_round_;
}

// A seal that is under way counts on the open panes of its own range.
Edit PullPlanner::drop_open(Progress& progress) const {
  forget_open(progress);
  return {.set = progress.set->id,
          .kind = Edit::Kind::kRefresh,
          .sealed = {.end = progress.sealed_through},
          .dropped_from = progress.frontier(),
          .last_erasure = progress.last_erasure};
}

Edit PullPlanner::set_apart(Progress& progress) const {
  progress.is_slow = true;
  return drop_open(progress);
}

void PullPlanner::follow_pause(Progress& progress, Instant now, Effects& effects) const {
  if (now >= progress.paused_until) {
    if (progress.phase == Phase::kPaused) progress.phase = Phase::kCatchingUp;
  } else if (progress.phase != Phase::kPaused && progress.sealed_through != kBeginningOfTime) {
    progress.phase = Phase::kPaused;
    progress.sealing_by.reset();
    effects.edits.push_back(drop_open(progress));
  }
}

Edit PullPlanner::suspend(Progress& progress, Instant now) {
  const ChangesHeld& had = progress.changes;
  Edit edit = start(progress, {{.changes = {had.last_loss, had.restated, had.last}}}, kBeginningOfTime);
  progress.phase = Phase::kSuspended;
  progress.suspended_until = now + kSuspension;
  return edit;
}

Edit PullPlanner::shed(PaneSetId id, Edit::Kind kind, Instant now) {
  Progress& progress = sets_.at(id);
  if (kind != Edit::Kind::kRefresh) return suspend(progress, now);
  progress.refresh_from = now + kSuspension;
  return drop_open(progress);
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
}

PullPlanner::Effects PullPlanner::step(const Moment& moment) {
  Effects effects;
  is_asked_ = false;
  if (moment.clock.version == 0) return effects;
  unavailable_since_ = moment.clock.unavailable.empty()
                           ? std::nullopt
                           : std::optional(unavailable_since_.value_or(moment.now));
  for (auto& [id, progress] : sets_) {
    if (progress.phase == Phase::kRestoring) continue;
    follow_pause(progress, moment.now, effects);
    if (progress.phase != Phase::kPaused && !progress.sealing_by)
      keep_up_with_clock(progress, moment, effects);
  }
  std::map<std::set<partition::TableId>, std::vector<Progress*>> together;
  for (auto& [id, progress] : sets_) {
    if (moment.now < progress.paused_until) {
      effects.wake_at = std::min(effects.wake_at, progress.paused_until);
    } else if (progress.is_slow) {
      start_rounds(std::array{&progress}, moment, effects);
    } else {
      together[progress.set->dimensions].push_back(&progress);
    }
  }
  for (const auto& [dimensions, sets] : together) start_rounds(sets, moment, effects);
  return effects;
}

void PullPlanner::start_rounds(std::span<Progress* const> sets, const Moment& moment, Effects& effects) {
  const auto is_free = [&](Lane lane) {
    const LaneState& state = (sets[0]->is_slow ? sets[0]->own_lanes : lanes_[sets[0]->set->dimensions])[lane];
    if (state.is_busy || state.resting_until <= moment.now) return !state.is_busy;
    effects.wake_at = std::min(effects.wake_at, state.resting_until);
    return false;
  };
  for (const Lane lane : {Lane::kRevisions, Lane::kLargeRevisions, Lane::kBacklog}) {
    if (is_free(lane)) start_refresh(lane, sets, moment, effects);
  }
  for (const Lane lane : {Lane::kFinals, Lane::kLargeFinals, Lane::kBacklog}) {
    if (is_free(lane)) start_seal(lane, sets, moment, effects);
  }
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
  // Any round drops the panes that count expired records, but a quiet table would have none.
  if (progress.held_from < std::min(marks.cutoff, progress.sealed_through))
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
  if (progress.phase == Phase::kCatchingUp &&
      progress.sealed_through >= progress.sealable_under(marks.seal()))
    progress.phase = Phase::kCaughtUp;
  if (!is_new && !is_void && marks.seal() <= progress.sealed_through + kLeapMin) return;
  const Timestamp from = start_for(set, marks.seal(), is_new ? kEndOfTime : progress.demand.finals_after);
  if (is_new || from > progress.sealed_through + kLeapMin) {
    start_from(from);
  } else if (is_void) {
    start_from(start_for(set, marks.seal(), progress.sealed_through));
  }
}

void PullPlanner::start_seal(Lane lane, std::span<Progress* const> sets, const Moment& moment,
                             Effects& effects) {
  const partition::ClockState& marks = moment.clock.marks;
  Pull pull{{table_,
             Purpose::kSeal,
             shard_,
             {.restated = marks.restatements_done()},
             lane == Lane::kBacklog ? Priority::kScan : Priority::kPane}};
  pull.terms.last_loss = last_loss(marks.restatements_done(), marks);
  std::vector<Progress*> aligning;
  std::vector<Progress*> others;
  for (Progress* const one : sets) {
    const Progress& progress = *one;
    const Lane own = progress.phase != Phase::kLive || !progress.owed.empty() ? Lane::kBacklog
                     : progress.is_large                                      ? Lane::kLargeFinals
                                                                              : Lane::kFinals;
    const bool is_at_work =
        progress.phase != Phase::kRestoring && progress.sealed_through != kBeginningOfTime;
    if (own == lane && is_at_work && !progress.sealing_by && is_in_step(progress.changes, marks))
      (aligns_next(progress, moment) ? aligning : others).push_back(one);
  }
  // A round has one snapshot of each partition, so it either aligns or goes on. Finals come first.
  const auto seals_more = [&](const Progress* progress) {
    return progress->sealable_under(marks.seal()) > progress->sealed_through;
  };
  if (aligning.empty() || std::ranges::any_of(others, seals_more)) {
    std::ranges::copy_if(aligning, std::back_inserter(others),
                         [](const Progress* one) { return !one->owed.empty(); });
    for (Progress* const progress : others) add_to_seal(*progress, moment, pull, effects);
  } else {
    pull.terms.refreshed_at = aligning.front()->refreshed_at;
    for (Progress* const progress : aligning) {
      if (progress->refreshed_at == pull.terms.refreshed_at) add_to_alignment(*progress, pull);
    }
  }
  start_round(lane, std::move(pull), moment, effects);
}

// Whether a final, a reader, a restatement or a purge waits for a round.
bool PullPlanner::has_ordinary_seal(const Progress& progress, const Moment& moment) const {
  const partition::ClockState& marks = moment.clock.marks;
  const ChangesHeld& changes = progress.changes;
  return progress.sealable_under(marks.seal()) > progress.sealed_through ||
         progress.confirmations.is_wanted || (changes.purged < to_purge_ && changes.restated >= to_purge_) ||
         (changes.restated != marks.restatements_done() && moment.now >= progress.restates_from);
}

// Revisions take turns with readers and restatements, so that none of them starves.
bool PullPlanner::aligns_next(const Progress& progress, const Moment& moment) const {
  if (!progress.is_aligning || !progress.can_align()) return false;
  if (!progress.owed.empty()) return true;
  return progress.sealable_under(moment.clock.marks.seal()) <= progress.sealed_through &&
         !(progress.was_aligned_last && has_ordinary_seal(progress, moment));
}

// The refresh did not wait for any restatement, so the round claims none that the set lacks.
void PullPlanner::add_to_alignment(Progress& progress, Pull& pull) const {
  const Timestamp from = progress.sealed_through;
  progress.sealing_by = next_round();
  progress.seal_target = progress.sealing_through = from;
  pull.sets.push_back({progress.set,
                       {from, from},
                       {},
                       progress.is_unprivileged,
                       {{progress.held_from, from},
                        progress.changes.positions,
                        first_of(*progress.set, progress.owed, progress.stretches)}});
  partition::ReadLevel& level = pull.terms.level;
  level.sealed_through = std::max(level.sealed_through, from);
  level.restated = std::min(level.restated, progress.changes.restated);
}

// Unless it has nothing to ask for.
void PullPlanner::add_to_seal(Progress& progress, const Moment& moment, Pull& pull, Effects& effects) const {
  const partition::ClockState& marks = moment.clock.marks;
  const PaneSet& set = *progress.set;
  const Timestamp from = progress.sealed_through;
  const Timestamp target = std::max(from, progress.sealable_under(marks.seal()));
  const ChangesHeld& changes = progress.changes;
  const bool restates = changes.restated != marks.restatements_done();
  if (changes.stale.empty() && !has_ordinary_seal(progress, moment)) {
    if (restates) effects.wake_at = std::min(effects.wake_at, progress.restates_from);
    return;
  }
  if (restates)
    progress.restates_from =
        moment.now + std::min(kRestatingRestPerSet * std::ssize(sets_), kRestatingRestMax);
  progress.sealing_by = next_round();
  progress.seal_target = target;
  progress.sealing_through = progress.owed.empty() ? seal_end(set, {from, target}, progress.stretches) : from;
  pull.sets.push_back(
      {progress.set,
       {from, progress.sealing_through},
       progress.sealing_through > from ? progress.receipts : std::vector<Receipt>(),
       progress.is_unprivileged,
       {{progress.held_from, from}, changes.positions, first_of(set, progress.owed, progress.stretches)}});
  partition::ReadLevel& level = pull.terms.level;
  level.sealed_through = std::max(level.sealed_through, progress.sealing_through);
  if (progress.owed.empty()) level.confirmed |= progress.confirmations.begin(next_round());
}

Instant PullPlanner::refresh_due(const Progress& progress, Lane lane, const Moment& moment) const {
  const partition::ClockState& marks = moment.clock.marks;
  if (progress.changes.last_loss != last_loss(marks.restatements_done(), marks)) return Instant::max();
  if (lane == Lane::kBacklog) return progress.phase == Phase::kCaughtUp ? moment.now : Instant::max();
  if (progress.phase != Phase::kLive || progress.is_large != (lane == Lane::kLargeRevisions))
    return Instant::max();
  Instant due = Instant::max();
  if (!is_behind(progress.set->id, marks.seal())) {
    // While finals lag, only a reader or an erasure is worth a scan out of turn.
    if (is_warm(*progress.set, progress.sealed_through, marks.seal())) {
      due = std::max(progress.demand.revise_at, revises_from_);
      if (progress.sealed_through != kBeginningOfTime) due = std::min(due, progress.refresh_at);
    }
    const bool follows_erasure =
        progress.open_erasure != last_erasure(marks) ||
        (progress.last_erasure != progress.open_erasure && progress.has_sealed_erasure());
    if (progress.refreshes.is_wanted || (progress.demand.revise_at != Instant::max() && follows_erasure))
      due = moment.now;
  }
  // A partition that is lost or back changes the status of every window, which should not wait its turn.
  const Instant probe_at =
      (progress.is_slow ? progress.own_lanes : lanes_.at(progress.set->dimensions)).at(lane).ended_at +
      moment.cadence.idle_period();
  if (!missing_.empty()) due = std::min(due, probe_at);
  if (unavailable_since_) due = std::min(due, std::max(probe_at, *unavailable_since_ + kElectionTime));
  return std::max(due, progress.refresh_from);
}

void PullPlanner::start_refresh(Lane lane, std::span<Progress* const> sets, const Moment& moment,
                                Effects& effects) {
  const uint32_t loss = last_loss(moment.clock.marks.restatements_done(), moment.clock.marks);
  // A leader that loses its majority soon steps down, so only then need all show that they have one.
  const partition::ReadLevel level{.confirmed = !missing_.empty() || unavailable_since_, .restated = loss};
  Pull pull{{table_, Purpose::kRefresh, shard_, level, Priority::kRevision, kRefreshPeriod}};
  pull.terms.last_loss = loss;
  for (Progress* const one : sets) {
    Progress& progress = *one;
    const Instant due = refresh_due(progress, lane, moment);
    if (!Cadence::has_come(due, moment.now)) {
      effects.wake_at = std::min(effects.wake_at, due);
      continue;
    }
    pull.sets.push_back(
        {progress.set, {.begin = progress.frontier()}, progress.receipts, progress.is_unprivileged});
    pull.terms.age_max = std::min(pull.terms.age_max, progress.demand.revise_every / 4);
    if (progress.open_erasure != last_erasure(moment.clock.marks)) {
      pull.terms.age_max = 0us;
      // Leaders would otherwise read anew for each shard, and the shards' revisions would seldom agree.
      if (shard_.count > 1) pull.terms.level.confirmed = pull.terms.together = true;
    }
    if (!progress.set->dimensions.empty() && progress.demand.revise_at != Instant::max() &&
        Cadence::has_come(progress.demand.revise_at, moment.now)) {
      const Duration head_start = std::min(kRevisionHeadStart, progress.demand.revise_every / 2);
      // Counted from when it was due, so that a revision which keeps failing holds up nothing.
      progress.restates_from = std::max(progress.restates_from, progress.demand.revise_at + head_start);
    }
    if (!progress.refreshes.begin(next_round())) continue;
    pull.terms.level.confirmed = true;
    pull.terms.age_max = 0us;
    pull.terms.priority = Priority::kPane;
  }
  if (pull.sets.empty()) return;
  for (const auto& [id, progress] : sets_) {
    if (progress.phase != Phase::kPaused) pull.terms.kept_sets.push_back(id);
  }
  start_round(lane, std::move(pull), moment, effects);
}

void PullPlanner::start_round(Lane lane, Pull pull, const Moment& moment, Effects& effects) {
  if (pull.sets.empty()) return;
  last_round_ = next_round();
  pull.terms.is_apart = is_slow(pull.sets[0].set->id);
  pull.terms.together |= moment.now < together_until_;
  lane_of(effects.rounds.emplace_back(last_round_, lane, moment.now, std::move(pull),
                                      last_erasure(moment.clock.marks)))
      .is_busy = true;
}

PullPlanner::LaneState& PullPlanner::lane_of(const Round& round) {
  const PaneSet& set = *round.pull.sets[0].set;
  return (round.pull.terms.is_apart ? sets_.at(set.id).own_lanes : lanes_[set.dimensions])[round.lane];
}

std::vector<Edit> PullPlanner::absorb(const Round& round, Result<Pulled> pulled, const Moment& moment) {
  const bool is_seal = round.pull.terms.purpose == Purpose::kSeal;
  const bool has_failed = !pulled || (is_seal && (!pulled->missing.empty() || !pulled->is_consistent));
  if (has_failed) lane_of(round).resting_until = moment.now + kRetryDelay;
  if (!has_failed && !is_seal) missing_ = pulled->missing;

  std::vector<Edit> edits;
  for (size_t i = 0; i < round.pull.sets.size(); ++i) {
    const Pull::Set& asked = round.pull.sets[i];
    const auto found = sets_.find(asked.set->id);
    if (found == sets_.end()) continue;
    Progress& progress = found->second;
    std::optional<Edit> edit;
    const bool is_refused = !has_failed && pulled->sets[i].is_suspended;
    if (is_refused) progress.paused_until = std::max(progress.paused_until, moment.now + kPauseAfterRefusal);
    if (is_seal && progress.sealing_by == round.id) {
      progress.sealing_by.reset();
      if (!has_failed && !is_refused) {
        edit = absorb_seal(progress, round, asked, std::move(pulled->sets[i]), *pulled, moment);
      } else if (!is_empty(asked.range)) {
        // Refreshes have meanwhile left the range to this seal, so without it the open panes have a gap.
        edit = drop_open(progress);
      }
    } else if (!is_seal && !has_failed && !is_refused && round.id > progress.receipts_since) {
      edit = absorb_refresh(progress, round, asked, std::move(pulled->sets[i]), moment);
    }
    if (edit) edits.push_back(std::move(*edit));
    progress.refreshes.end(round.id);
    progress.confirmations.end(round.id);
  }
  return edits;
}

Edit PullPlanner::absorb_seal(Progress& progress, const Round& round, const Pull::Set& asked,
                              PanesFound found, const Pulled& pulled, const Moment& moment) {
  const TimeRange range = asked.range;
  invariant(range.begin == progress.sealed_through, "seals leave no gap");
  const bool rereads = !asked.held.stale.empty();
  if (found.is_slow) return set_apart(progress);
  if (found.is_too_much)
    return progress.stretches.note_too_much(time_read(asked)) ? drop_open(progress)
                                                              : suspend(progress, moment.now);
  if (range.end < progress.seal_target || rereads) {
    progress.stretches.note_reply(time_read(asked), found, pulled.partitions);
  } else if (progress.phase == Phase::kCatchingUp) {
    progress.phase = Phase::kCaughtUp;
  }
  progress.is_large |= !rereads && range.end - range.begin <= kLivePaneMax && cells_in(found) > kLargeCells;
  progress.sealed_through = range.end;

  // The partitions may have heard of a cutoff that this node has not, or the other way round.
  const Timestamp cutoff = std::max(pulled.cutoff, moment.clock.marks.cutoff);
  Edit edit{progress.set->id,
            is_empty(range) ? Edit::Kind::kRestate : Edit::Kind::kSeal,
            {std::min(unexpired_from(*progress.set, asked.held.range.begin, cutoff), range.end), range.end}};
  if (found.receipts_honoured < asked.receipts.size()) {
    forget_open(progress);
    edit.dropped_from = range.begin;
  }
  edit.added = std::move(found.panes);
  absorb_changes(progress, round, asked, std::move(found.changes), edit);
  return edit;
}

void PullPlanner::absorb_changes(Progress& progress, const Round& round, const Pull::Set& asked,
                                 ChangesFound found, Edit& edit) const {
  ChangesHeld& changes = progress.changes;
  progress.sealable = found.seal == kEndOfTime ? asked.range.end : sealable(*progress.set, found.seal);
  const bool goes_forward = asked.held.stale.empty();
  if (goes_forward) {
    // What was stale after the last such round has been read again.
    edit.purges = changes.purged < to_purge_ && changes.restated >= to_purge_;
    if (edit.purges) changes.purged = changes.restated;
    progress.was_aligned_last = round.pull.terms.refreshed_at.has_value();
    if (!progress.was_aligned_last) changes.restated = round.pull.terms.level.restated;
    progress.confirmations.absorb(round.id);
    progress.needed_from = std::max(progress.needed_from, progress.set->needed_from(asked.range.begin));
  }
  changes.last = std::max({changes.last, changes.restated, found.last});
  changes.positions = std::move(found.positions);
  // A stretch is stale as a whole, since its panes may be joined.
  if (const Timestamp seam = asked.range.begin; goes_forward && changes.stale.overlaps({seam - 1us, seam}))
    changes.stale.add({seam, progress.set->between_edges(seam - 1us).end});
  changes.stale.remove(asked.held.stale);
  changes.stale.add(found.marked);
  if (progress.may_be_thinned) {
    const TimeRanges thinned =
        found.marked.within({.end = thinnable_once_sealed(*progress.set, asked.range.begin)});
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

std::optional<Edit> PullPlanner::absorb_refresh(Progress& progress, const Round& round,
                                                const Pull::Set& asked, PanesFound found,
                                                const Moment& moment) {
  if (found.is_slow) return set_apart(progress);
  // What has been sealed meanwhile, or is being, gets its own records, by the same receipts.
  const Timestamp frontier = progress.frontier();
  std::erase_if(found.panes, [&](const PackedPane& pane) { return pane.range.end <= frontier; });
  if (std::ranges::any_of(found.panes, [&](const PackedPane& pane) { return pane.range.begin < frontier; }))
    return {};

  if (progress.phase == Phase::kCaughtUp) progress.phase = Phase::kLive;
  progress.refresh_at = moment.cadence.after(round.started, kRefreshPeriod / 2, kRefreshPeriod);
  if (std::exchange(progress.open_erasure, round.last_erasure) != round.last_erasure)
    progress.erased_from = frontier;
  if (progress.has_sealed_erasure()) progress.last_erasure = progress.open_erasure;
  progress.refreshes.absorb(round.id);
  if (progress.refreshes.absorbed == round.id)
    progress.lacked_changes = lacks_any(progress.changes, found.changes.positions);
  if (found.is_too_much) {
    progress.refresh_from = moment.now + kRefreshPeriod;
    return drop_open(progress);
  }
  progress.is_large |=
      progress.open != Open::kNone && found.receipts_honoured > 0 && cells_in(found) > kLargeCells;
  progress.open = missing_.empty() ? Open::kWhole : Open::kPartial;
  progress.receipts = std::move(found.receipts);
  if (!progress.set->dimensions.empty()) progress.refreshed_at = std::move(found.changes.positions);
  progress.receipts_since = last_round_;
  const bool adds = found.receipts_honoured == asked.receipts.size();
  Edit edit{progress.set->id,
            Edit::Kind::kRefresh,
            {.end = progress.sealed_through},
            adds ? kEndOfTime : frontier,
            std::move(found.panes),
            missing_.empty() ? std::optional(Freshness{progress.refreshes.absorbed, frontier,
                                                       progress.lacked_changes, found.changes.stamp})
                             : std::nullopt};
  edit.last_erasure = progress.last_erasure;
  for (const Receipt& receipt : progress.receipts)
    edit.open_series += receipt.corrections.value_or(XXH3_64bits(&receipt.series, sizeof receipt.series));
  return edit;
}

void PullPlanner::end(const Round& round, const Moment& moment) {
  LaneState& lane = lane_of(round);
  invariant(std::exchange(lane.is_busy, false), "a round ends once");
  lane.ended_at = moment.now;
  if (round.pull.terms.purpose == Purpose::kSeal) return;
  const bool rests = round.lane == Lane::kLargeRevisions && round.pull.terms.age_max > 0us;
  const Duration rest =
      rests ? kRestPerLargeRound * std::min<Duration>(moment.now - round.started, kRefreshPeriod) : 0us;
  lane.resting_until =
      std::max({lane.resting_until, moment.now + rest, round.started + moment.cadence.spacing});
}

}  // namespace millrace::window
