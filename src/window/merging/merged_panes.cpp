#include "window/merging/merged_panes.h"

#include <xxhash.h>

namespace millrace::window {
namespace {

// Less is not worth giving up history for, however short memory is.
constexpr size_t kThinnedBytesMin = size_t{256} << 10;
constexpr Duration kLatenessRememberedFor = 1h;

}  // namespace

Timestamp PaneSnapshot::unheld_through(const Windows& windows) const {
  if (sealed.begin == kBeginningOfTime) return sealed.begin;
  const Timestamp through = windows.last_starting_by(sealed.begin - 1us).end;
  if (thinned_before == kBeginningOfTime) return through;
  return std::max(through, windows.last_ending_by(thinned_before - 1us).end);
}

Basis PaneSnapshot::basis_of(TimeRange window) const {
  return {panes->records_within(window), changes.restated, true, panes->changes_within(window)};
}

AsOf PaneSnapshot::as_of(TimeRange window, const partition::ClockState& marks) const {
  const bool is_stale = changes.stale.overlaps(window);
  const bool is_torn = (is_stale && lacks_rejoin) || mixes_dimensions(window);
  if (!can_change_shard && !joins_in_shards) return {.is_torn = is_torn};
  const bool is_open = window.end > sealed.end;
  AsOf as_of{.restated = changes.restated};
  if (can_change_shard) {
    as_of.open_series = is_open ? open_series : 0;
    for (const auto& [partition, position] : changes.positions)
      as_of.counts += XXH3_64bits_withSeed(&position.count, sizeof position.count, partition);
  } else if (is_open) {
    // Unless it is torn, all its panes join what the open ones do.
    return {.open_series = freshness ? freshness->stamp.any_time : 0, .is_torn = is_torn};
  } else {
    as_of.counts = stamp.before_end;
  }
  const auto is_move = [&](const partition::Change& change) {
    return change.removes && change.times.overlaps(window);
  };
  for (const partition::ChangeHistory::Entry& entry : marks.restatements.changes.entries) {
    if (entry.first <= changes.last && std::ranges::any_of(entry.changes, is_move))
      as_of.last_move = std::min(entry.last, changes.last);
  }
  if (moved.overlaps(window)) as_of.last_move = changes.last;
  as_of.is_torn = is_torn || (can_change_shard && is_stale && as_of.last_move > changes.restated);
  return as_of;
}

bool PaneSnapshot::mixes_dimensions(TimeRange window) const {
  if (!freshness || window.end <= sealed.end)
    return window.begin < sealed.end && stamp.has_several_versions();
  const DimensionStamp& open = freshness->stamp;
  if (open.is_mixed || open.has_several_versions()) return true;
  // A refresh leaves out the time of a seal that is under way, so the panes there are of an earlier one.
  if (freshness->from > sealed.end && window.begin < freshness->from && open.before_begin != 0) return true;
  return window.begin < sealed.end && !open.continues(stamp);
}

bool PaneSnapshot::needs_aligning(TimeRange window) const {
  if (!freshness || window.end <= sealed.end || freshness->stamp.any_time == 0) return false;
  return !freshness->stamp.is_mixed && !freshness->stamp.has_several_versions() &&
         (mixes_dimensions(window) || changes.stale.overlaps(window));
}

PaneCopy PaneSnapshot::copy_without(std::span<const PaneId> had) const {
  PaneCopy copy{{{copied_from, sealed.end}, changes, thinned_before}};
  copy.ids = ids_of(panes->within(copy.state.range));
  copy.panes = panes->packed(panes->within(copy.state.range), had);
  return copy;
}

// Going by what was sealed before, since the windows that end among new panes have yet to be published.
Timestamp MergedPanes::history_from(size_t spare_bytes) const {
  const std::span<const SharedPane> history =
      holding_.panes->within({.end = needed_once_sealed(*set_, holding_.sealed.end)});
  size_t bytes = 0;
  for (size_t i = history.size(); i-- > 0;) {
    bytes += history[i]->memory_bytes;
    if (bytes > spare_bytes) return history[i]->range.end;
  }
  return holding_.sealed.begin;
}

// It reads every cell, and the followers copy what is left, so it waits until there are half as many again.
bool MergedPanes::is_worth_thinning(Timestamp edge, size_t spare_bytes) const {
  size_t cells = 0;
  size_t bytes = 0;
  for (const SharedPane& pane : holding_.panes->within({.end = edge})) {
    cells += pane->cell_count();
    bytes += pane->memory_bytes;
  }
  return bytes >= std::max(spare_bytes, kThinnedBytesMin) &&
         2 * cells >= 3 * std::max(cells_left_by_thinning_, holding_.panes->keys.rows);
}

void MergedPanes::thin_before(Timestamp edge) {
  store_.thin_before(edge);
  cells_left_by_thinning_ = 0;
  const SharedPanes left = store_.snapshot();
  for (const SharedPane& pane : left->within({.end = edge})) cells_left_by_thinning_ += pane->cell_count();
}

// A small delta is not joined with a large pane, so neither this nor a follower's copy grows with the groups.
void MergedPanes::join_patches(const Edit& edit, Timestamp sealed_through) {
  std::set<Timestamp> starts;
  for (const PackedPane& delta : edit.deltas) starts.insert(delta.range.begin);
  for (const Removal& removal : edit.removals) starts.insert(removal.stretch.begin);
  for (const Timestamp start : starts) {
    store_.compact(intersection(set_->between_edges(start), {.end = sealed_through}),
                   {.only_like_sizes = true, .in_any_order = true});
  }
  const Duration lateness = starts.empty() ? 0us : sealed_through - std::min(*starts.begin(), sealed_through);
  // One change by itself is not worth the copying.
  note_lateness(starts.empty() ? 0us : std::min(lateness, std::exchange(last_lateness_, lateness)),
                sealed_through);
}

void MergedPanes::note_lateness(Duration lateness, Timestamp sealed_through) {
  if (lateness < lateness_ && sealed_through < lateness_seen_at_ + kLatenessRememberedFor) return;
  lateness_ = lateness;
  lateness_seen_at_ = sealed_through;
}

MergedPanes::Applied MergedPanes::apply(Edit edit, size_t spare_bytes, bool may_renumber) {
  using enum Edit::Kind;
  const TimeRange before = holding_.sealed;
  invariant(edit.kind == kStart || (edit.dropped_from >= before.end && edit.sealed.end >= before.end),
            "sealed panes are not taken back");
  // Until stale panes are read again, the windows that they hold up have yet to be published.
  const bool has_published = edit.kind != kStart && edit.kind != kRefresh && !holding_.awaits_rereading;
  TimeRange sealed = edit.sealed;
  if (edit.kind != kStart)
    sealed.begin = std::max(sealed.begin, has_published ? history_from(spare_bytes) : before.begin);
  sealed.begin = std::min(sealed.begin, sealed.end);

  // A final may go without the changes that have made its panes stale, but not with only the added half of
  // one.
  const TimeRanges& stale = edit.status.changes.stale;
  std::erase_if(edit.deltas, [&](const PackedPane& pane) { return stale.overlaps(pane.range); });
  std::erase_if(edit.removals, [&](const Removal& removal) { return stale.overlaps(removal.stretch); });

  uint64_t change_count = 0;
  for (const auto& [partition, position] : edit.status.changes.positions) change_count += position.count;
  for (PackedPane& pane : edit.deltas) pane.changes = change_count;
  for (Removal& removal : edit.removals) removal.removed.changes = change_count;
  for (PackedPane& pane : edit.added) {
    if (!edit.read_again.empty()) pane.changes = change_count;
  }

  SharedPanes unpatched;
  if (!edit.deltas.empty() || !edit.removals.empty()) {
    if (std::exchange(may_renumber, false)) store_.collect_garbage();
    unpatched = store_.snapshot();
    store_.patch(edit.deltas);
  }
  store_.erase({.begin = edit.dropped_from});
  for (const TimeRange range : edit.read_again.list) store_.erase(range);
  store_.add(edit.added);
  store_.remove(edit.removals);
  join_patches(edit, before.end);
  if (edit.purges) store_.compact({.end = before.end}, {});
  for (const TimeRange range : edit.read_again.list) store_.compact(range, {});
  const bool is_replaced = edit.kind == kStart || !edit.read_again.empty();
  if (is_replaced) {
    store_.start_new_generation();
    cells_left_by_thinning_ = 0;
  }
  if (edit.kind == kSeal) {
    store_.compact({before.end, sealed.end}, {});
    store_.compact({set_->between_edges(before.end).begin, sealed.end}, {.only_like_sizes = true});
  } else if (edit.kind == kRefresh) {
    store_.compact({.begin = sealed.end}, {.only_like_sizes = true, .only_overlapping = true});
  }
  store_.erase({.end = sealed.begin});
  const Timestamp edge = thinnable_once_sealed(*set_, before.end);
  const bool wants_thinning =
      edit.kind == kSeal && set_->can_be_thinned() && is_worth_thinning(edge, spare_bytes);
  const bool thins = wants_thinning && edit.may_thin;
  if (thins) thin_before(edge);
  store_.pack({.end = sealed.end});
  if (may_renumber || edit.kind == kStart) store_.collect_garbage();

  if (edit.kind != kRefresh) static_cast<SealedStatus&>(holding_) = std::move(edit.status);
  holding_.panes = store_.snapshot();
  holding_.sealed = sealed;
  if (!holding_.awaits_rereading || edit.kind == kStart) holding_.final_through = sealed.end;
  if (edit.kind == kStart && !holding_.changes.positions.empty() && !is_empty(sealed))
    note_lateness(std::max<Duration>(needed_once_sealed(*set_, sealed.end) - sealed.begin, 0us), sealed.end);
  if (edit.kind == kStart || has_published)
    holding_.copied_from =
        edit.kind == kStart ? sealed.begin : needed_once_sealed(*set_, before.end - lateness_);
  holding_.copied_from = std::clamp(holding_.copied_from, sealed.begin, sealed.end);
  if (edit.kind == kRefresh || edit.dropped_from != kEndOfTime) {
    holding_.freshness = edit.freshness;
    holding_.open_series = edit.open_series;
  }
  if (thins) holding_.thinned_before = std::max(edge, holding_.thinned_before);
  if (edit.kind == kStart || is_empty(sealed)) holding_.thinned_before = edit.thinned_before;
  holding_.is_newly_thinned = thins;
  return {holding_, std::move(unpatched), is_replaced, wants_thinning};
}

}  // namespace millrace::window
