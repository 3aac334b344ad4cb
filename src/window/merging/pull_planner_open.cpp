// The part of PullPlanner that reads open time: slices ahead of the seal, their stragglers, and tails for
// revisions and readers.
#include "window/definition/marks.h"
#include "window/merging/pull_planner.h"

namespace millrace::window {
namespace {

// A longer slice would hold up those of the sets that have kept up.
constexpr Duration kLiveSliceMax = 30s;
// Under way in one lane. With them a leader may fall behind by all the usual lead over the seal, and catch
// up.
constexpr size_t kSlicesMax = 8;
// Until one has shown how large they are.
constexpr size_t kFirstSlicesMax = 2;
// The watermark then counts as held.
constexpr Duration kHeldAfter = 10s;
// Every set seals at the multiples of kLivePaneMax, and some also half way. Stragglers are fetched when the
// watermark is this far past such a multiple, so that they get in the way of neither seal.
constexpr Duration kStragglersAfter = kLivePaneMax * 6 / 10;
constexpr Duration kSliceRestMin = 5s;
constexpr Duration kSliceRestMax = 1min;
// A revision waits for the next slice only while that is on its way, or this likely to come.
constexpr Duration kSliceGapMax = kReadStep + 3s;
// Shards share a tail only while they keep in step, so a slow leader would read it again for each.
constexpr Duration kSlowTail = 2s;
constexpr Duration kSlowTailsFor = 30s;
constexpr int kRestPerSlowTail = 3;
// The shards' clocks, and the ways of their pulls, differ by less than this.
constexpr Duration kSkew = 250ms;
// While erasures keep coming, revisions follow them this far apart, unless they are due sooner anyway.
constexpr Duration kErasureGap = 7s;
// An erasure is restated within this, unless others keep coming.
constexpr Duration kErasureTime = 3s;
// A partition that is without a leader for less than this is no reason for a round.
constexpr Duration kElectionTime = 2s;
constexpr Duration kOutageAfter = 10s;
// A round that takes longer may be waiting for a partition that only this node cannot reach.
constexpr Duration kStuckAfter = 3s;
// A tail is refused while its records keep being corrected, and each refusal costs a round.
constexpr int kWholeTailsAfterRefusal = 8;
// Only a refresh without one shows whether they are still needed, and costs a revision if so.
constexpr int kRereadsWithTail = 4;

uint64_t records_in(std::span<const PackedPane> panes) {
  uint64_t records = 0;
  for (const PackedPane& pane : panes) records += pane.records;
  return records;
}

// Forgets what the answer has of some open time.
void leave_out(TimeRange time, PanesFound& found) {
  const auto is_there = [time](const PackedPane& pane) { return time.contains(pane.range.begin); };
  std::erase_if(found.panes, is_there);
  std::erase_if(found.changes.deltas, is_there);
  std::erase_if(found.changes.removals,
                [time](const Removal& one) { return time.contains(one.stretch.begin); });
}

}  // namespace

bool Edit::join(Edit& next, const Tuning& tuning) {
  if (kind != Kind::kSlice || next.kind != Kind::kSlice ||
      tuning.is_large(std::max(cells_in(added), cells_in(next.added))))
    return false;
  std::ranges::move(next.added, std::back_inserter(added));
  dropped = hull(dropped, next.dropped);
  open = std::move(next.open);
  refreshed_by = next.refreshed_by;
  return true;
}

size_t PullPlanner::rounds_max(Lane lane, const LaneState& state, const Moment& moment) {
  if (lane != Lane::kSlices && lane != Lane::kLargeSlices) return 1;
  if (!state.slice_bytes) return kFirstSlicesMax;
  return std::clamp<size_t>(moment.slice_bytes_max / (*state.slice_bytes + 1), 1, kSlicesMax);
}

// A feed that is working off a backlog sends too many rows at once for the change logs. Whatever was read
// ahead of it would be dropped again and again, so once that has happened, slices wait for it for as long as
// it moves.
void PullPlanner::follow_feeds(const Moment& moment) {
  if (const Timestamp seal = moment.clock.marks.seal(); seal != last_seal_.first)
    last_seal_ = {seal, moment.now};
  if (moment.clock.event_time != last_event_time_.first)
    last_event_time_ = {moment.clock.event_time, moment.now};
  follows_slowest_ &=
      moment.read_marks.slowest < moment.read_marks.usual && moment.now < last_seal_.second + kHeldAfter;
}

// Whether it lacks only slices that a busy table's other shards have lately asked for, or soon will.
bool PullPlanner::is_near_read_mark(const Progress& progress, Duration span, const Moment& moment) const {
  return is_busy_ && read_mark(moment) > moment.clock.marks.seal() &&
         progress.open.end() >= read_mark(moment) - span;
}

// It then reads a step at a time, however late it is, and its seals wait for that. Any other range would
// be scanned for this shard alone.
bool PullPlanner::reads_in_steps(const Progress& progress, const Moment& moment) const {
  return progress.phase == Phase::kLive && moment.now >= progress.slices_from &&
         is_near_read_mark(progress, kLongStepsSpan, moment);
}

Timestamp PullPlanner::end_of_step(Timestamp from, const Moment& moment) const {
  const bool is_long = from == floor_to(from, kLongStep) && from < read_mark(moment) - kShortStepsSpan;
  return is_long ? from + kLongStep : floor_to(from, kReadStep) + kReadStep;
}

// Empty if it is not to ask for one now.
TimeRange PullPlanner::next_slice(const Progress& progress, const Moment& moment, Effects& effects) const {
  const partition::ClockState& marks = moment.clock.marks;
  const Timestamp from = progress.asked_through();
  if (progress.phase != Phase::kLive || progress.sealed_through == kBeginningOfTime ||
      from >= read_mark(moment) || !is_in_step(progress.changes, marks) ||
      progress.is_refreshing_for_reader() || (progress.is_sealing() && progress.sealing_through > from))
    return OpenTime::kNothing;
  if (reads_in_steps(progress, moment)) return progress.stretches.first_of({from, end_of_step(from, moment)});

  // If the seal is well past it, finals would only wait for one more round.
  if (from < progress.sealable_under(marks.seal()) - kReadStep) return OpenTime::kNothing;
  if (moment.now < progress.slices_from) {
    effects.wake_at = std::min(effects.wake_at, progress.slices_from);
    return OpenTime::kNothing;
  }
  // It is no longer than the seal is behind it, or finals might come to wait for it.
  const Timestamp end = floor_to(from + std::max(kLivePaneMax, from - marks.seal()), kLivePaneMax);
  const TimeRange slice = progress.stretches.first_of({from, std::min(end, read_mark(moment))});
  // Each answer tells how long the next may be.
  return progress.is_reading() && slice.end - slice.begin > kReadStep ? OpenTime::kNothing : slice;
}

bool PullPlanner::start_slice(Lane lane, std::span<Progress* const> sets, const Moment& moment,
                              Effects& effects) {
  if (read_mark(moment) <= moment.clock.marks.seal()) return false;
  // Each step has a round of its own, the earliest first, so that every shard gets it from the same
  // snapshots.
  std::map<Timestamp, std::vector<std::pair<Progress*, TimeRange>>> rounds;
  for (Progress* const progress : sets) {
    const TimeRange slice = next_slice(*progress, moment, effects);
    if (is_empty(slice)) continue;
    const Lane own = slice.end - slice.begin > kLiveSliceMax ? Lane::kBacklog
                     : progress->has_large_answers           ? Lane::kLargeSlices
                                                             : Lane::kSlices;
    const size_t merging = progress->merging[Round::Kind::kSlice];
    const LaneState& state = lanes_of(*progress)[lane];
    if (own == lane && (merging == 0 || merging + progress->reading.size() < rounds_max(lane, state, moment)))
      rounds[reads_in_steps(*progress, moment) ? slice.end : kEndOfTime].emplace_back(progress, slice);
  }
  if (rounds.empty()) return false;

  Pull pull = pull_for(lane == Lane::kBacklog ? Priority::kScan : Priority::kPane, moment);
  for (const auto& [progress, slice] : rounds.begin()->second) {
    progress->reading.push_back({next_round(), moment.now, slice.end, lane == Lane::kBacklog});
    pull.sets.emplace_back(progress->empty_request()).open->slice = slice;
    pull.terms.level.read_through = std::max(pull.terms.level.read_through, slice.end);
  }
  start_round(Round::Kind::kSlice, lane, std::move(pull), moment, effects);
  return true;
}

bool PullPlanner::is_early(const Round& round) const {
  return std::ranges::any_of(round.pull.sets, [&](const Pull::Set& asked) {
    const auto known = sets_.find(asked.set->id);
    if (known == sets_.end()) return false;
    const std::vector<AwaitedSlice>& reading = known->second.reading;
    return std::ranges::count(reading, round.id, &AwaitedSlice::round) > 0 && reading[0].round != round.id;
  });
}

// A shard may hold only sets that want few of the records.
void PullPlanner::note_records(Progress& progress, std::span<const PackedPane> panes, uint64_t scanned,
                               TimeRange time) {
  const double slices = std::max(1.0 * (time.end - time.begin) / kReadStep, 1.0);
  progress.is_busy = static_cast<double>(std::max(records_in(panes), scanned)) >=
                     slices * static_cast<double>(tuning_.busy_slice_records);
  is_busy_ |= progress.is_busy;
}

// However far the slices lag. A tail would then be long, and hold them up even more.
bool PullPlanner::expects_busy_slice(const Progress& progress, const Moment& moment) const {
  if (progress.set->reach > 0us) return is_busy_;  // Its seals stand for them.
  const bool is_due = progress.open.end() < read_mark(moment) &&
                      read_mark(moment) > moment.clock.marks.seal() && moment.now >= progress.slices_from;
  // Feeds that have only stalled for a moment bring the next slice a little late.
  const Duration delay = moment.now < last_event_time_.second + kReadStep ? kReadStep : 0s;
  return is_busy_ && (progress.is_reading() || is_due ||
                      moment.now < progress.slice_at.value_or(progress.started_at) + kSliceGapMax + delay);
}

std::optional<Edit> PullPlanner::absorb_slice(Progress& progress, const Round& round, TimeRange slice,
                                              PanesFound& found, const Pulled& pulled,
                                              const Moment& moment) const {
  invariant(slice.begin == progress.open.end(), "slices leave no gap");
  const bool is_short = slice.end - slice.begin <= kLivePaneMax;
  if (found.is_too_much || found.open.partitions != pulled.partitions) {
    if (is_short || !progress.stretches.note_too_much(slice))
      progress.slices_from = moment.now + kSliceRestMax;
    return std::nullopt;
  }
  if (slice.end < read_mark(moment)) progress.stretches.note_reply(slice, found, pulled.partitions);
  progress.has_large_answers |= is_short && tuning_.is_large(cells_in(found.panes));
  progress.slice_at = moment.now;
  progress.note_open_answer(found);
  progress.reading.erase(progress.reading.begin());
  Edit edit = progress.edit(Edit::Kind::kSlice);
  edit.added = std::move(found.panes);
  const OpenTime::Source source{pulled.cut, OpenVersion::of(found.open), restated_by(round, pulled)};
  return progress.finish(std::move(edit), progress.open.add_slice(*progress.set, slice.end, source));
}

void PullPlanner::start_stragglers(std::span<Progress* const> sets, const Moment& moment, Effects& effects) {
  const partition::ClockState& marks = moment.clock.marks;
  if (marks.seal() == kBeginningOfTime) return;
  const Timestamp mark = floor_to(marks.seal() - kStragglersAfter, kLivePaneMax) + kStragglersAfter;
  Pull pull = pull_for(Priority::kRevision, moment);
  pull.terms.is_for_stragglers = true;
  // All shards then get the first snapshots since that moment.
  pull.terms.level.sealed_through = mark;
  for (Progress* const one : sets) {
    Progress& progress = *one;
    // A set that has just started waits for the next, which the other shards will ask for too.
    const Timestamp last = std::exchange(progress.stragglers_mark, mark);
    if (last == mark || last == kBeginningOfTime || !is_busy_ || progress.phase != Phase::kLive ||
        !is_in_step(progress.changes, marks) || progress.merging[Round::Kind::kStragglers] > 0)
      continue;
    // While records are being corrected, each revision updates all the panes anyway.
    if (progress.demand.revise_at != Instant::max() && !progress.open.has_one_version()) continue;
    std::vector<OpenPanes> held = progress.open.held(
        {.begin = std::max(progress.undisturbed_from(), progress.sealable_under(marks.seal()))});
    if (held.empty()) continue;
    progress.straggling = {next_round(), moment.now};
    progress.straggling_through = held.back().range.end;
    pull.sets.emplace_back(progress.empty_request()).open->held = std::move(held);
  }
  start_round(Round::Kind::kStragglers, Lane::kStragglers, std::move(pull), moment, effects);
}

// No seal waits for this round. One that has begun meanwhile has asked for the deltas of its own time.
std::optional<Edit> PullPlanner::absorb_stragglers(Progress& progress, const Round& round, TimeRange time,
                                                   PanesFound& found, const Pulled& pulled,
                                                   const Moment& moment) {
  time.begin = std::max(time.begin, progress.undisturbed_from());
  if (is_empty(time) || found.is_too_much || found.open.partitions != pulled.partitions) return std::nullopt;
  progress.note_open_answer(found);
  leave_out({.end = time.begin}, found);
  TimeRange dropped = OpenTime::kNothing;
  if (const Timestamp unknown = found.open.unknown_from; unknown < time.end) {
    time.end = std::max(time.begin, open_pane_at(*progress.set, std::max(unknown, time.begin)).begin);
    dropped = drop_unknown(progress, time.end, found, moment.now);
  }
  if (!is_empty(time))
    progress.open.bring_up(time, {pulled.cut, OpenVersion::of(found.open), restated_by(round, pulled)});
  progress.refresh_at =
      std::max(progress.refresh_at, moment.cadence.after(round.started, kUpdateGap, kUpdateStep));

  Edit edit = progress.edit(Edit::Kind::kUpdate);
  edit.status = status_of(progress);
  edit.deltas = std::move(found.changes.deltas);
  edit.removals = std::move(found.changes.removals);
  return progress.finish(std::move(edit), dropped);
}

TimeRange PullPlanner::drop_unknown(Progress& progress, Timestamp from, PanesFound& found, Instant now) {
  // A load of history may go on for long, and would have the same time read again after every update.
  const bool is_repeated = now < progress.dropped_at + progress.rest_after_drop + kSliceRestMax / 2;
  progress.rest_after_drop =
      is_repeated ? std::clamp(2 * progress.rest_after_drop, kSliceRestMin, kSliceRestMax) : 0s;
  progress.dropped_at = now;
  progress.slices_from = std::max(progress.slices_from, now + progress.rest_after_drop);
  progress.reading.clear();
  follows_slowest_ = is_busy_;
  leave_out({.begin = from}, found);
  return progress.open.drop_from(from);
}

// A revision that came before an erasure's restatement might still show its rows, and would make the next
// wait.
void PullPlanner::follow_erasures(const Moment& moment) {
  const partition::RestatementLog& log = moment.clock.marks.restatements;
  const bool is_restated = log.last_erasure <= log.done;
  erasure_awaited_until_ =
      is_restated ? Instant::max() : std::min(erasure_awaited_until_, moment.now + kErasureTime);
  if (is_restated || moment.now >= erasure_awaited_until_) last_erasure_ = last_erasure(moment.clock.marks);
}

// On a busy table, a revision is made of the slices alone, just after one has come. Each record is then read
// once, where a tail would have it read twice.
PullPlanner::Refresh PullPlanner::next_revision(const Progress& progress, const Moment& moment) const {
  const partition::ClockState& marks = moment.clock.marks;
  if (progress.demand.revise_at == Instant::max()) return {};
  const bool has_reach = progress.set->reach > 0us;
  const bool is_of_slices = !has_reach && expects_busy_slice(progress, moment) &&
                            (progress.demand.revise_every >= kReadStep || moment.now < slow_tails_until_ ||
                             drops_revisions(moment.now));
  Refresh next{.revises = true, .has_tail = !is_of_slices && !has_reach};
  // While finals lag, only an erasure is worth a round.
  if (is_warm(*progress.set, progress.sealed_through, marks.seal()))
    next.at = std::max(
        {progress.demand.revise_at, progress.revises_from, is_of_slices ? Instant() : revises_from_});

  const Instant last = progress.slice_at.value_or(progress.started_at);
  if (is_of_slices) {
    // Its copy may lack records that the last merger has shown.
    if (!progress.slice_at) return {std::max(last + kSliceGapMax, moment.now + kSkew)};
    // The slice of that moment may have come just before it.
    if (next.at != Instant::max() && last + kReadStep / 4 < next.at)
      next.at = std::max({next.at, last + kSliceGapMax, moment.now + kSkew});
  }
  const bool lacks_erasure =
      progress.last_erasure != progress.asked_erasure && progress.wholly_restated >= progress.asked_erasure;
  if (lacks_erasure) {
    next.at = std::min(next.at, moment.now);
  } else if (progress.asked_erasure != last_erasure_) {
    next.at = std::min(next.at, std::max(progress.erasure_asked_at + kErasureGap, moment.now));
  }
  return next;
}

PullPlanner::Refresh PullPlanner::next_refresh(const Progress& progress, Lane lane,
                                               const Moment& moment) const {
  const partition::ClockState& marks = moment.clock.marks;
  // Its seals wait for a dimension without a word, and no live set need join that.
  const bool only_probes = progress.phase == Phase::kCatchingUp && !progress.set->joined.empty();
  if ((progress.phase != Phase::kLive && !only_probes) ||
      progress.is_large() != (lane == Lane::kLargeRevisions) || progress.refreshing ||
      progress.changes.last_loss != last_loss(marks.restatements_done(), marks))
    return {};
  const Instant probe_at =
      (progress.is_slow ? progress.own_lanes : lanes_.at(progress.set->joined)).at(lane).ended_at +
      moment.cadence.idle_period();
  if (only_probes) {
    if (!progress.is_sealing()) return {};
    return {.at = std::max(probe_at, progress.updating.since + kStuckAfter), .is_probe = true};
  }
  const bool can_have_tail = moment.now >= progress.tails_from && !is_behind(progress.set->id, marks.seal());

  // A partition that is lost or back changes the status of every window, which should not wait its turn.
  // Other rounds cannot end without it, so this waits for none.
  if (is_cut_off(*progress.set) ||
      (unavailable_since_ && moment.now >= *unavailable_since_ + kElectionTime)) {
    const bool revises = can_have_tail && progress.demand.revise_at != Instant::max();
    if (can_have_tail && progress.refreshes.is_wanted) return {moment.now, revises, true};
    if (!is_busy_) return {probe_at, revises, revises};
    // Its tails are long, and a leader may be missing only because it is overloaded.
    const bool is_outage = unavailable_since_ && moment.now >= *unavailable_since_ + kOutageAfter;
    const Instant due = std::max({progress.demand.revise_at, progress.revises_from, revises_from_});
    const bool is_due = revises && is_outage && due <= moment.now;
    return {probe_at, is_due, is_due, !is_due};
  }

  Refresh next{.is_probe = true};
  if (unavailable_since_) next.at = std::max(probe_at, *unavailable_since_ + kElectionTime);
  const auto consider = [&next](Refresh other) { next = other.at < next.at ? other : next; };
  Awaited other = progress.is_sealing() ? progress.updating : Awaited();
  if (!other && progress.is_reading()) other = {progress.reading[0].round, progress.reading[0].since};
  if (!other) other = progress.straggling;
  if (other) consider({.at = std::max(probe_at, other.since + kStuckAfter), .is_probe = true});
  if (!progress.updating && !progress.straggling && progress.sealed_through != kBeginningOfTime &&
      !progress.is_seal_due(marks.seal()))
    consider({progress.refresh_at});
  if (progress.is_sealing() || !can_have_tail) return next;

  const Refresh revision = next_revision(progress, moment);
  // A tail would have the records of the slices that are on their way.
  const bool awaits_slices =
      progress.is_reading() || (progress.open.end() < read_mark(moment) - kLivePaneMax &&
                                read_mark(moment) > marks.seal() && moment.now >= progress.slices_from);
  // With a reach, a reader's refresh is no revision.
  if (progress.set->reach > 0us && Cadence::has_come(revision.at, moment.now)) return revision;
  if (progress.refreshes.is_wanted && !awaits_slices)
    return {moment.now, progress.demand.revise_at != Instant::max(), true};
  if (revision.has_tail && awaits_slices) return next;
  return Cadence::has_come(revision.at, moment.now) || revision.at <= next.at ? revision : next;
}

// A busy table's revision has the stragglers of their last round. Any others would cost each leader a scan
// for all the sets, which the shards share only if they ask together.
bool PullPlanner::needs_update(const Progress& progress, Refresh next, const Moment& moment) const {
  if (!is_busy_ || (next.has_tail && progress.refreshes.is_wanted)) return true;
  if (is_cut_off(*progress.set)) return false;
  const uint32_t erasure = last_erasure_;
  if (!next.revises || next.has_tail || progress.last_erasure != erasure || progress.asked_erasure != erasure)
    return true;
  if (progress.is_seal_due(moment.clock.marks.seal())) return false;
  return (Cadence::has_come(progress.refresh_at, moment.now) && !progress.straggling) ||
         !progress.open.has_one_version();
}

// If a small dimension's past keeps changing, every update finds sealed panes stale, and no window could be
// revised. So after two such refreshes, the next few read those panes again from the snapshots of their tail.
TimeRanges PullPlanner::stale_again(Progress& progress) {
  TimeRanges stale;
  if (progress.rereads_left == 0 || !progress.rereads_quickly || !progress.owed.empty() ||
      progress.may_be_thinned)
    return stale;
  --progress.rereads_left;
  // Panes that were sealed since may have been joined with them.
  for (const TimeRange time : progress.stale_at_refresh.list)
    stale.add(hull(progress.set->between_edges(time.begin), progress.set->between_edges(time.end - 1us)));
  return stale.within({progress.held_from, progress.sealed_through});
}

void PullPlanner::start_refresh(Lane lane, std::span<Progress* const> sets, const Moment& moment,
                                Effects& effects) {
  Pull pull = pull_for(Priority::kRevision, moment);
  // A leader that loses its majority soon steps down, so only then need all show that they have one.
  pull.terms.level.confirmed = is_missing_some(*sets[0]->set);
  Instant due_at = Instant::min();
  bool is_local = !pull.terms.level.confirmed;
  const Progress* prober = nullptr;
  for (Progress* const one : sets) {
    Progress& progress = *one;
    Refresh next = next_refresh(progress, lane, moment);
    if (progress.set->reach > 0us && next.has_tail)
      (progress.refreshes.is_wanted ? next.revises : next.has_tail) = false;
    if (!Cadence::has_come(next.at, moment.now)) {
      effects.wake_at = std::min(effects.wake_at, next.at);
      continue;
    }
    if (next.is_probe) {
      prober = &progress;
      continue;
    }
    const bool is_needed = needs_update(progress, next, moment);
    is_local &= !is_needed;
    if (is_needed) progress.refresh_at = moment.cadence.after(moment.now, kUpdateGap, kUpdateStep);
    const bool updates = is_needed && !progress.updating && !progress.lags &&
                         progress.sealed_through != kBeginningOfTime &&
                         is_in_step(progress.changes, moment.clock.marks);
    Pull::Set& asked = updates ? add_update(progress, progress.sealed_through, kEndOfTime, moment, pull)
                               : pull.sets.emplace_back(progress.empty_request());
    if (updates && next.revises) asked.held.stale = stale_again(progress);
    progress.refreshing = {next_round(), moment.now};
    progress.refresh_revises = next.revises;
    const bool has_waited = !next.has_tail && progress.demand.revise_at > moment.now - kSliceGapMax;
    progress.refresh_due_at = has_waited ? std::min(progress.demand.revise_at, moment.now) : moment.now;
    due_at = std::max(due_at, std::min({next.at, progress.refresh_due_at, moment.now}));
    if (!next.has_tail) continue;

    asked.open->tail = progress.open.wanted_tail();
    if (progress.set->reach > 0us) asked.open->tail->after.clear();
    if (progress.whole_tails_left > 0) {
      --progress.whole_tails_left;
      asked.open->tail->after.clear();
    }
    if (!progress.refreshes.begin(next_round())) continue;
    pull.terms.level.confirmed = true;
    pull.terms.priority = Priority::kPane;
    if (updates && progress.owed.empty()) progress.confirmations.begin(next_round());
  }
  if (pull.sets.empty() && prober != nullptr) pull.sets.push_back(prober->empty_request());
  if (pull.sets.empty()) return;
  // All shards then get the first snapshots since that moment, whenever each of them asks.
  if (!pull.terms.level.confirmed && due_at != Instant::min())
    pull.terms.age_max = std::min<Duration>(moment.now - due_at, kLivePaneMax) + kSkew;
  start_round(Round::Kind::kRefresh, lane, std::move(pull), moment, effects);
  effects.rounds.back().is_local = is_local && prober == nullptr;
}

// A tail that keeps being corrected, and hardly grows, is read again for nothing. That happens when the feeds
// rest between bursts, or the watermark is held. So the read mark goes past the feeds, and deltas take over.
void PullPlanner::note_whole_tail(Progress& progress, const Round& round, uint64_t records,
                                  const Moment& moment) {
  if (const Duration taken = moment.now - round.started; taken >= kLongRefresh)
    progress.revises_from = std::max(progress.revises_from, moment.now + taken);
  const auto [begin, before] = std::exchange(progress.whole_tail, {progress.open.end(), records});
  if (progress.whole_tails_left == 0 || begin != progress.open.end() || records == 0 ||
      records > before + before / 8 || moment.read_marks.usual == kBeginningOfTime)
    return;
  raised_mark_ = floor_to(moment.clock.event_time.value(), kReadStep) + 2 * kReadStep;
  if (raised_mark_ > begin) progress.whole_tails_left = 0;
}

std::optional<Edit> PullPlanner::absorb_refresh(Progress& progress, const Round& round,
                                                const Pull::Set& asked, PanesFound& found,
                                                const Pulled& pulled, const Moment& moment) {
  const std::optional<TailWanted>& wanted = asked.open->tail;
  if (found.is_too_much && !asked.held.stale.empty()) {
    progress.rereads_quickly = false;
    return std::nullopt;
  }
  if (found.is_too_much) {
    if (progress.updating.round != round.id && progress.refreshing.round != round.id) return std::nullopt;
    if (!wanted) return crowd(progress, moment.now);
    progress.tails_from = moment.now + kLivePaneMax;
    return progress.finish(progress.edit(Edit::Kind::kOpen), progress.open.drop_from(kEndOfTime));
  }

  const bool is_updated = pulled.missing.empty() && progress.updating.end(round.id);
  Edit edit = is_updated ? absorb_update(progress, round, asked, found, pulled, moment)
                         : progress.edit(Edit::Kind::kOpen);
  if (is_updated && asked.held.stale.empty()) {
    const bool was_stale = !std::exchange(progress.stale_at_refresh, progress.owed).empty();
    progress.rereads_left = was_stale && !progress.owed.empty() ? kRereadsWithTail : 0;
  }
  if (!progress.refreshing.end(round.id) || (!wanted && !progress.refresh_revises))
    return is_updated ? std::optional(std::move(edit)) : std::nullopt;

  const bool is_understood = found.open.partitions == pulled.partitions;
  if (!is_understood) progress.tails_from = moment.now + kLivePaneMax;
  if (found.open.is_tail_refused) progress.whole_tails_left = kWholeTailsAfterRefusal;
  if (!is_understood || found.open.is_tail_refused)
    return progress.finish(std::move(edit), progress.open.drop_from(kEndOfTime));

  if (wanted) {
    const bool is_whole = wanted->after.empty();
    if (const Duration taken = moment.now - round.started; taken >= kSlowTail) {
      const Instant rested = moment.now + kRestPerSlowTail * std::min(taken, kLivePaneMax);
      const bool is_whole_table = !is_missing_some(*progress.set);
      if (is_whole_table) slow_tails_until_ = moment.now + kSlowTailsFor;
      // A busy table goes on with its slices, unless those wait for a partition. A quiet one's round has then
      // only been searching for that.
      if (is_busy_ != is_whole_table) progress.revises_from = rested;
    }
    progress.has_large_answers |= !is_whole && tuning_.is_large(cells_in(found.open.tail));
    if (is_whole) note_whole_tail(progress, round, records_in(found.open.tail), moment);
    std::ranges::copy_if(found.open.tail, std::back_inserter(edit.added),
                         [&](const PackedPane& pane) { return pane.range.begin >= progress.open.end(); });
    const OpenTime::Source source{pulled.cut, OpenVersion::of(found.open), restated_by(round, pulled)};
    edit = progress.finish(std::move(edit), progress.open.add_tail(is_whole, source));
    const bool has_all = pulled.missing.empty() && !pulled.is_held_back && progress.open.has_one_cut() &&
                         (is_updated || progress.sealed_through == kBeginningOfTime);
    if (has_all && progress.refreshes.begun == round.id) {
      progress.refreshes.absorb(round.id);
      edit.refreshed_by = progress.refreshed_by = round.id;
    }
  } else {
    edit = progress.finish(
        std::move(edit), progress.open.has_tail() ? progress.open.drop_from(kEndOfTime) : OpenTime::kNothing);
  }

  const uint32_t erasure = std::min({round.last_erasure, progress.wholly_restated, progress.open.restated()});
  if (!progress.refresh_revises) return edit;
  if (std::exchange(progress.asked_erasure, round.last_erasure) != round.last_erasure)
    progress.erasure_asked_at = round.started;
  if (erasure == round.last_erasure) progress.last_erasure = erasure;
  if (erasure >= progress.last_erasure) edit.revision = {progress.refresh_due_at, progress.last_erasure};
  return edit;
}

}  // namespace millrace::window
