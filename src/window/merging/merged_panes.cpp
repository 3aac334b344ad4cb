#include "window/merging/merged_panes.h"

#include "window/definition/changed_windows.h"

#include <xxhash.h>

namespace millrace::window {
namespace {

// Less is not worth giving up history for, however short memory is.
constexpr size_t kThinnedBytesMin = size_t{256} << 10;
constexpr Duration kLatenessRememberedFor = 1h;

// Whether followers copy the open panes. Every slice that a successor lacks must be scanned again by the
// leaders that took over in the same failure, when they have least time. Yet a slice or two cost less to read
// again than to pack and copy all the time.
bool are_copied(const OpenStatus& open) {
  return open.pieces && open.pieces->back().range.end - open.current.range.begin > kLivePaneMax;
}

}  // namespace

size_t bytes_only_in(const Panes& older, const Panes& newer) {
  size_t bytes = 0;
  for (const SharedPane& pane : older.list) {
    const Timestamp start = pane->range.begin;
    if (std::ranges::count(newer.within({start, start + 1us}), pane) == 0) bytes += pane->memory_bytes;
  }
  return bytes;
}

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
  const Duration reach = panes->set->reach;
  // With a reach, other panes may have a record for a predecessor that a stale one lacks.
  const bool is_torn = (is_stale && (lacks_rejoin || reach > 0us)) || mixes_dimensions(window);
  if (!can_change_shard && !joins_in_shards) return {.is_torn = is_torn};
  const bool is_open = window.end > sealed.end;
  AsOf as_of{.restated = changes.restated, .is_by_value = is_by_value};
  if (can_change_shard) {
    // A record's distinct values are in one part, and its other states are taken from another.
    if (is_open) as_of.open_series = is_by_value ? open.cuts_of(window) : open.version_of(window).corrections;
    for (const auto& [partition, position] : changes.positions)
      as_of.counts += XXH3_64bits_withSeed(&position.count, sizeof position.count, partition);
  } else if (is_open) {
    return {.open_series = open.version_of(window).joined, .is_torn = is_torn};
  } else {
    as_of.counts = stamp.before_end;
  }
  const auto is_move = [&](const partition::Change& change) {
    const partition::Change effect = with_reach(change, reach);
    return effect.removes && effect.times.overlaps(window);
  };
  for (const partition::ChangeHistory::Entry& entry : marks.restatements.changes.entries) {
    if (entry.first <= changes.last && std::ranges::any_of(entry.changes, is_move))
      as_of.last_move = std::min(entry.last, changes.last);
  }
  // Each row is made of all the parts, so any change counts as a move.
  if (moved.overlaps(window) || is_by_value) as_of.last_move = changes.last;
  as_of.is_torn = is_torn || (can_change_shard && is_stale && as_of.last_move > changes.restated);
  return as_of;
}

bool PaneSnapshot::mixes_dimensions(TimeRange window) const {
  return window.end <= sealed.end ? stamp.has_several_versions() : open.version_of(window).is_torn;
}

bool PaneSnapshot::are_open_panes_copied() const { return are_copied(open); }

PaneCopy PaneSnapshot::copy_without(std::span<const PaneId> had, bool with_open) const {
  PaneCopy copy{{{copied_from, sealed.end}, changes, thinned_before}};
  if (with_open && open.pieces) copy.pieces = *open.pieces;
  const std::span<const SharedPane> all =
      panes->within({copied_from, copy.pieces.empty() ? sealed.end : copy.pieces.back().range.end});
  copy.ids = ids_of(all);
  copy.panes = panes->packed(all, had);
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
  starts.erase(starts.lower_bound(sealed_through), starts.end());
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

// Drops, adds and patches panes. Returns Applied::unpatched.
SharedPanes MergedPanes::take_in_changes(Edit& edit, bool& may_renumber) {
  // A final may go without the changes that have made its panes stale, but not with only the added half of
  // one.
  const TimeRanges& stale = edit.status.changes.stale;
  std::erase_if(edit.deltas, [&](const PackedPane& pane) { return stale.overlaps(pane.range); });
  std::erase_if(edit.removals, [&](const Removal& removal) { return stale.overlaps(removal.stretch); });
  // Another round's edit may have dropped some history since these were asked for. What is left of a stretch
  // serves no window.
  const auto is_gone = [this](TimeRange time) { return time.begin < holding_.sealed.begin; };
  std::erase_if(edit.deltas, [&](const PackedPane& pane) { return is_gone(pane.range); });
  std::erase_if(edit.removals, [&](const Removal& removal) { return is_gone(removal.stretch); });

  // Later panes are in no window that has closed, so no slider has summed them and no restater compares them.
  const Timestamp sealed = holding_.sealed.end;
  const Timestamp closed = sealed == kBeginningOfTime ? sealed : set_->between_edges(sealed).begin;
  const auto is_closed = [closed](const PackedPane& pane) { return pane.range.begin < closed; };
  const auto unclosed = std::ranges::partition(edit.deltas, is_closed);
  const std::span<PackedPane> patches(edit.deltas.begin(), unclosed.begin());

  uint64_t change_count = 0;
  for (const auto& [partition, position] : edit.status.changes.positions) change_count += position.count;
  for (PackedPane& pane : patches) pane.changes = change_count;
  // A removal from open panes is counted nowhere, and a correction leaves them as many records as before.
  for (Removal& removal : edit.removals)
    removal.removed.changes = removal.stretch.begin < sealed ? change_count : change_count + 1;
  for (PackedPane& pane : edit.added) {
    if (edit.read_again.overlaps(pane.range)) pane.changes = change_count;
  }

  SharedPanes unpatched;
  if (!patches.empty() || std::ranges::any_of(edit.removals, is_closed, &Removal::removed)) {
    if (std::exchange(may_renumber, false)) store_.collect_garbage();
    unpatched = store_.snapshot();
  }
  if (unpatched || !edit.removals.empty()) store_.patch(patches);
  store_.erase(edit.dropped);
  for (const TimeRange range : edit.read_again.list) store_.erase(range);
  store_.add(edit.added);
  store_.add(unclosed);
  store_.remove(edit.removals);
  return unpatched;
}

MergedPanes::Applied MergedPanes::apply(Edit edit, size_t spare_bytes, bool may_renumber, TimeRange awaited) {
  using enum Edit::Kind;
  const TimeRange before = holding_.sealed;
  invariant(edit.kind == kStart || (edit.dropped.begin >= before.end && edit.sealed.end >= before.end),
            "sealed panes are not taken back");
  // Until stale panes are read again, the windows that they hold up have yet to be published.
  const bool has_published = edit.kind != kStart && edit.is_of_sealed_panes() && !holding_.awaits_rereading;
  TimeRange sealed = edit.sealed;
  if (edit.kind != kStart)
    sealed.begin =
        std::max(sealed.begin,
                 has_published ? std::max(before.begin, std::min(history_from(spare_bytes), awaited.begin))
                               : before.begin);
  sealed.begin = std::min(sealed.begin, sealed.end);

  SharedPanes unpatched = take_in_changes(edit, may_renumber);
  join_patches(edit, before.end);
  if (edit.purges) {
    store_.compact({.end = before.end}, {});
    store_.compact({.begin = before.end}, {.only_overlapping = true});
  }
  for (const TimeRange range : edit.read_again.list) store_.compact(range, {});
  const bool is_replaced = edit.kind == kStart || !edit.read_again.empty();
  if (is_replaced) {
    store_.start_new_generation();
    cells_left_by_thinning_ = 0;
  }
  if (edit.kind == kSeal) {
    store_.compact({before.end, sealed.end}, {});
    store_.compact({set_->between_edges(before.end).begin, sealed.end}, {.only_like_sizes = true});
  }
  // A slice comes in a part from each leader. Deltas are small, and the seal will join them.
  if (edit.kind == kSlice) {
    store_.compact({.begin = edit.dropped.begin}, {.only_overlapping = true});
  } else if (edit.kind != kStart && (!edit.added.empty() || !edit.deltas.empty() || !edit.removals.empty())) {
    store_.compact({.begin = sealed.end}, {.only_like_sizes = true, .only_overlapping = true});
  }
  store_.erase({.end = sealed.begin});
  const Timestamp edge = std::min(thinnable_once_sealed(*set_, before.end), awaited.end);
  const bool wants_thinning =
      edit.kind == kSeal && set_->can_be_thinned() && is_worth_thinning(edge, spare_bytes);
  const bool thins = wants_thinning && edit.may_thin;
  if (thins) thin_before(edge);
  store_.pack({.end = are_copied(edit.open) ? edit.open.pieces->back().range.end : sealed.end});
  if (may_renumber || edit.kind == kStart) store_.collect_garbage();

  if (edit.is_of_sealed_panes()) static_cast<SealedStatus&>(holding_) = std::move(edit.status);
  holding_.panes = store_.snapshot();
  holding_.sealed = sealed;
  if (!holding_.awaits_rereading || edit.kind == kStart) holding_.final_through = sealed.end;
  if (edit.kind == kStart && !holding_.changes.positions.empty() && !is_empty(sealed))
    note_lateness(std::max<Duration>(needed_once_sealed(*set_, sealed.end) - sealed.begin, 0us), sealed.end);
  if (edit.kind == kStart || has_published)
    holding_.copied_from = edit.kind == kStart
                               ? sealed.begin
                               : std::min(needed_once_sealed(*set_, before.end - lateness_), awaited.begin);
  holding_.copied_from = std::clamp(holding_.copied_from, sealed.begin, sealed.end);
  holding_.open = std::move(edit.open);
  holding_.refreshed_by = edit.refreshed_by;
  if (thins) holding_.thinned_before = std::max(edge, holding_.thinned_before);
  if (edit.kind == kStart || is_empty(sealed)) holding_.thinned_before = edit.thinned_before;
  holding_.is_newly_thinned = thins;
  return {holding_, std::move(unpatched), is_replaced, wants_thinning};
}

}  // namespace millrace::window
