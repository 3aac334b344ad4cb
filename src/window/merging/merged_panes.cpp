#include "window/merging/merged_panes.h"

namespace millrace::window {
namespace {

// Less is not worth giving up history for, however short memory is.
constexpr size_t kThinnedBytesMin = size_t{256} << 10;

}  // namespace

Timestamp PaneSnapshot::unheld_through(const Windows& windows) const {
  if (sealed.begin == kBeginningOfTime) return sealed.begin;
  const Timestamp through = windows.last_starting_by(sealed.begin - 1us).end;
  if (thinned_before == kBeginningOfTime) return through;
  return std::max(through, windows.last_ending_by(thinned_before - 1us).end);
}

PaneCopy PaneSnapshot::copy_after(Timestamp time) const {
  time = is_newly_thinned ? sealed.begin : std::clamp(time, sealed.begin, sealed.end);
  const TimeRange range{panes->across(time).value_or(time), sealed.end};
  return {sealed.begin, range, restated, panes->packed(panes->within(range)), thinned_before};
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
bool MergedPanes::thin_before(Timestamp edge, size_t spare_bytes) {
  size_t cells = 0;
  size_t bytes = 0;
  for (const SharedPane& pane : holding_.panes->within({.end = edge})) {
    cells += pane->groups.size();
    bytes += pane->memory_bytes;
  }
  if (bytes < std::max(spare_bytes, kThinnedBytesMin) ||
      2 * cells < 3 * std::max(cells_left_by_thinning_, holding_.panes->keys.rows))
    return false;
  store_.thin_before(edge);
  cells_left_by_thinning_ = 0;
  const SharedPanes left = store_.snapshot();
  for (const SharedPane& pane : left->within({.end = edge})) cells_left_by_thinning_ += pane->groups.size();
  return true;
}

const PaneSnapshot& MergedPanes::apply(const Edit& edit, size_t spare_bytes) {
  using enum Edit::Kind;
  const TimeRange before = holding_.sealed;
  invariant(edit.kind == kStart || edit.kind == kRestate ||
                (edit.dropped_from >= before.end && edit.sealed.end >= before.end),
            "only a restatement changes sealed panes");
  TimeRange sealed = edit.sealed;
  if (edit.kind != kStart)
    sealed.begin = std::max(sealed.begin, edit.kind == kSeal ? history_from(spare_bytes) : before.begin);
  sealed.begin = std::min(sealed.begin, sealed.end);

  store_.erase({.begin = edit.dropped_from});
  store_.add(edit.added);
  if (edit.kind == kStart || edit.kind == kRestate) {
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
  const bool thins = edit.kind == kSeal && set_->can_be_thinned() && thin_before(edge, spare_bytes);
  // It always rises, even behind a restatement, since that tells the followers to copy.
  Timestamp thinned_before = thins ? std::max(edge, holding_.thinned_before + 1us) : holding_.thinned_before;
  if (edit.kind == kStart || is_empty(sealed)) thinned_before = edit.thinned_before;
  store_.collect_garbage();
  const bool keeps_open = edit.kind == kSeal && edit.dropped_from == kEndOfTime;
  return holding_ = {store_.snapshot(), sealed,
                     edit.restated,     keeps_open ? holding_.freshness : edit.freshness,
                     thinned_before,    thins};
}

}  // namespace millrace::window
