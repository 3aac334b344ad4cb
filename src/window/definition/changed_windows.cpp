#include "window/definition/changed_windows.h"

#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "window/definition/erasures.h"
#include "window/definition/view.h"

namespace millrace::window {
namespace {

using partition::Change;
using partition::ChangeHistory;
using Cause = ChangedWindows::Cause;

void add_effects(std::span<const Change> changes, const View& view, std::vector<Change>& effects) {
  for (const Change& change : changes) {
    if (const std::optional<Change> effect = effect_of(change, Dependencies::of(view)))
      effects.push_back(*effect);
  }
}

void add(ChangedWindows& changed, const View& view, Change change, Cause cause, Copy copy) {
  const Timestamp seal = change.seal;
  if (copy == Copy::kSaved && view.is_stacked()) change.seal = kUsableTime.end;
  // A new record too can take rows from a stacked view's source.
  changed.stretches.push_back({change.times, ends_altered_by(change, view.windows), seal, cause,
                               change.removes || view.is_stacked()});
}

// Whether its saved windows can come to differ from what subscribers were led to read. A dimension's change
// can miss them while their records expire. For totals, see export/unheard_changes.h.
bool may_revert(const catalog::State& state, const catalog::ViewDef& view) {
  return (!view.dimensions.empty() &&
          (catalog::saved_windows_of(state, view.id) || catalog::rollup_under(state, view))) ||
         is_total(state, view);
}

// The histories of saved rows that this copy follows. A roll-up by the key has lost the erased rows already,
// and needs only the windows in which the key keeps a share.
std::vector<const ChangeHistory*> histories_of_saved_rows(const catalog::State& state,
                                                          const catalog::ViewDef& view,
                                                          const partition::RestatementLog& log,
                                                          uint32_t after, Copy copy) {
  std::vector<const ChangeHistory*> histories;
  if (log.erased_windows.last() > after && shows_erasable_windows(state, view)) {
    const bool has_lost_rows = copy == Copy::kSaved && is_mended_by_blanking(state, view);
    histories.push_back(has_lost_rows ? &log.cut_windows : &log.erased_windows);
  }
  if (copy == Copy::kSent && log.cut_windows.last() > after && may_revert(state, view))
    histories.push_back(&log.cut_windows);
  return histories;
}

}  // namespace

Dependencies Dependencies::of(const View& view) { return {view.def->dimensions, view.def->reach}; }

std::optional<Change> effect_of(const Change& change, Dependencies dependencies) {
  if (!change.reaches(dependencies.dimensions)) return std::nullopt;
  return with_reach(change, dependencies.reach);
}

Change with_reach(Change change, Duration reach) {
  if (reach == 0us || change.dimension != 0) return change;
  change.times = partition::reached_from(change.times, reach);
  change.removes = true;
  return change;
}

bool is_restated(TimeRange window, const partition::ClockState& marks, Dependencies dependencies) {
  const auto alters = [&](const Change& change) {
    const std::optional<Change> effect = effect_of(change, dependencies);
    return effect && effect->alters_final(window);
  };
  return std::ranges::any_of(marks.restatements.changes.entries, [&](const ChangeHistory::Entry& entry) {
    return std::ranges::any_of(entry.changes, alters);
  });
}

EndSet ChangedWindows::ends(int causes) const {
  EndSet all;
  for (const Stretch& stretch : stretches) {
    if ((stretch.cause & causes) != 0) all.add_windows(stretch.ends, *windows);
  }
  return all;
}

EndSet ChangedWindows::reduced_ends() const {
  EndSet all;
  for (const Stretch& stretch : stretches) {
    if (stretch.may_remove_rows) all.add_windows(stretch.ends, *windows);
  }
  return all;
}

bool ChangedWindows::overlaps(TimeRange times) const {
  return std::ranges::any_of(stretches,
                             [&](const Stretch& stretch) { return stretch.times.overlaps(times); });
}

ChangedWindows changed_windows(const catalog::State& state, const View& view,
                               const partition::ClockState& marks, ChangeSpan span, Copy copy) {
  const partition::RestatementLog& log = marks.restatements;
  ChangedWindows changed{.windows = &view.windows, .has_new_meaning = log.last_unlogged > span.after};

  // The clock's changes include what a loss or a new meaning may have altered.
  std::vector<Change> effects;
  add_effects(span.pending, view, effects);
  for (const ChangeHistory::Entry& entry : log.changes.entries) {
    if (entry.last > span.after && entry.first <= span.through) add_effects(entry.changes, view, effects);
  }
  partition::coalesce(effects);
  for (const Change& effect : effects) {
    // Only a stacked view's windows can be computed without their records.
    const bool has_expired = view.is_stacked() && effect.times.begin < view.def->whole_from(marks.cutoff);
    add(changed, view, effect, changed.has_new_meaning || has_expired ? Cause::kUnlogged : Cause::kLogged,
        copy);
  }

  if (span.with_saved_rows) {
    for (const ChangeHistory* history : histories_of_saved_rows(state, *view.def, log, span.after, copy)) {
      for (const Change& change : history->after(span.after, span.through))
        add(changed, view, change, Cause::kSavedRows, copy);
    }
  }

  for (const partition::Loss& loss : log.losses_after(span.after)) {
    if (loss.number <= span.through)
      changed.reopened_after = std::min(loss.watermark, changed.reopened_after.value_or(kEndOfTime));
  }
  // A roll-up that is ahead of the clock shows a loss that the clock has yet to find. A stacked view's
  // windows before the cutoff stay, even if the loss has taken its source's.
  if (copy == Copy::kSaved && (changed.reopened_after || span.after > log.done))
    add(changed, view, {{.begin = view.def->whole_from(marks.cutoff)}, kUsableTime.end, true}, Cause::kLoss,
        copy);
  return changed;
}

ChangedWindows changed_windows(const View& view, std::span<const Change> pending, Copy copy) {
  ChangedWindows changed{&view.windows};
  std::vector<Change> effects;
  add_effects(pending, view, effects);
  for (const Change& effect : effects) add(changed, view, effect, Cause::kLogged, copy);
  return changed;
}

}  // namespace millrace::window
