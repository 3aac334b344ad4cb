// The part of PullPlanner that keeps a table's shards at the same cuts. A live set's sealed panes go from one
// seal or restatement to the next, and no round takes them past one.
#include "base/finalized.h"
#include "window/merging/pull_planner.h"
#include "window/source/named_cuts.h"

namespace millrace::window {
namespace {

// A set whose next edge is further behind the watermark than this stops only at multiples of kReadStep. Or
// short slides would never catch up over a slow link.
constexpr Duration kEdgesBehindMax = 2s;
// The leaders have given up the cuts of a set that is further behind than this.
constexpr Duration kStepsBehindMax = 1min;
// Between rounds that the leaders hold back at a cut which this node has yet to hear of.
constexpr Duration kRestWhenHeldBack = 20ms;
// A reader that still waited would have asked for another round by then.
constexpr Duration kReaderGoneAfter = 3s;

}  // namespace

// Without the clock, a set might never hear of the cut that another shard has had pinned.
void PullPlanner::choose_steps(std::span<Progress* const> sets, const Moment& moment) const {
  const bool has_cuts = is_finalized() && moment.is_in_touch && shard_.count > 1;
  std::array furthest{kBeginningOfTime, kBeginningOfTime};  // Of the small sets, and of the large ones.
  for (Progress* const progress : sets) {
    progress->goes_in_steps = has_cuts && progress->phase == Phase::kLive &&
                              progress->sealed_through != kBeginningOfTime && !is_cut_off(*progress->set);
    Timestamp& sealed = furthest[progress->is_large() ? 1 : 0];
    if (progress->goes_in_steps) sealed = std::max(sealed, progress->sealed_through);
  }
  for (Progress* const progress : sets) {
    const Timestamp sealed = std::max(furthest[progress->is_large() ? 1 : 0], progress->open_read_under);
    progress->lags = progress->goes_in_steps && progress->sealed_through < sealed &&
                     next_seal(*progress->set, progress->sealed_through) <= sealed;
  }
}

// Nothing if it has no seal to make now.
std::optional<Timestamp> PullPlanner::next_step(const Progress& progress, const Moment& moment) const {
  const Timestamp from = progress.sealed_through;
  const Timestamp target = seal_target(progress, moment);
  if (!progress.goes_in_steps || target == from || !progress.owed.empty() ||
      moment.now < takes_over_at(progress, true))
    return std::nullopt;
  const Timestamp watermark = moment.clock.marks.seal();
  const Timestamp next = next_seal(*progress.set, from);
  if (next < watermark - kStepsBehindMax) return target;
  if (next >= watermark - kEdgesBehindMax) return next;
  // Each step waits for the slowest node, so a set that is behind takes none that it does not need.
  if (!progress.must_agree) return target;
  return std::clamp(sealable(*progress.set, floor_to(from, kReadStep) + kReadStep), next, target);
}

std::optional<CutLimit> PullPlanner::limit_of(Round::Kind kind, const Pull& pull) const {
  CutLimit limit;
  bool seals = false;
  for (const Pull::Set& asked : pull.sets) {
    const Progress& progress = sets_.at(asked.set->id);
    if (!progress.goes_in_steps) return std::nullopt;
    // A slice says which restatement it has. It must only not bring back what has been purged.
    const ChangesHeld& held = progress.changes;
    limit.held_restated =
        std::max(limit.held_restated, kind == Round::Kind::kSlice ? held.purged : held.restated);
    // What is read again belongs to the cut that the panes stand at. That is of no use if its leaders had
    // different versions of a dimension.
    const bool rereads = !progress.owed.empty();
    seals |= kind == Round::Kind::kSeal &&
             (asked.range.end > asked.held.range.end || (rereads && !progress.stamp.has_several_versions()));
    const Timestamp first = kind == Round::Kind::kSlice        ? asked.open->slice.begin
                            : kind == Round::Kind::kStragglers ? asked.open->held_time().begin
                                                               : progress.sealed_through;
    limit.seal = std::min(limit.seal, next_seal(*progress.set, first));
    if (progress.updating.round == last_round_ && !rereads)
      limit.restated_after = std::min(limit.restated_after, progress.changes.restated);
  }
  // No final waits for a restatement.
  if (seals) return CutLimit{.seal = pull.terms.level.sealed_through, .held_restated = limit.held_restated};
  return limit;
}

// Call it before the changes of the round's answer are absorbed.
void PullPlanner::note_held_back(Progress& progress, const Round& round, const Pulled& pulled,
                                 const Moment& moment) {
  if (!round.pull.terms.level.confirmed) return;
  // Its own planner keeps a refresh from updating a set that lags.
  const bool is_held_back = pulled.is_held_back || (round.kind == Round::Kind::kRefresh && progress.lags);
  if (!is_held_back) return progress.held_back_since.reset();
  if (!progress.held_back_since || moment.now - progress.held_back_at > kReaderGoneAfter)
    progress.held_back_since = moment.now;
  progress.held_back_at = moment.now;
  const bool stays = round.pull.terms.level.sealed_through <= progress.sealed_through &&
                     restated_by(round, pulled) <= progress.changes.restated;
  if (stays) lane_of(round).resting_until = moment.now + kRestWhenHeldBack;
}

// A reader's round that was held back has told which restatement will have all that the reader must count.
// So a shard that is always a step behind still gets there.
void PullPlanner::confirm(Progress& progress, RoundId round, bool is_held_back) {
  ReaderRounds& confirmations = progress.confirmations;
  std::optional<Promised>& promised = progress.promised;
  if (!is_held_back) {
    confirmations.absorb(round);
  } else if (confirmations.begun == round && !promised) {
    promised = {round, progress.changes.last};
  }
  if (!promised || progress.changes.restated < promised->restated) return;
  confirmations.absorbed = std::max(confirmations.absorbed, promised->round);
  confirmations.begun = std::max(confirmations.begun, confirmations.absorbed);
  promised.reset();
}

uint32_t restated_by(const PullPlanner::Round& round, const Pulled& pulled) {
  return std::min(round.pull.terms.level.restated, pulled.restated);
}

}  // namespace millrace::window
