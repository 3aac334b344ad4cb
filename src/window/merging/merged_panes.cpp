#include "window/merging/merged_panes.h"

namespace millrace::window {

PaneCopy Holding::copy_after(Timestamp time) const {
  time = std::clamp(time, sealed.begin, sealed.end);
  const TimeRange range{panes->across(time).value_or(time), sealed.end};
  return {sealed.begin, range, restated, panes->packed(panes->within(range))};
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

const Holding& MergedPanes::apply(const Edit& edit, size_t spare_bytes) {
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
  if (edit.kind == kStart || edit.kind == kRestate) store_.start_new_generation();
  if (edit.kind == kSeal) {
    store_.compact({before.end, sealed.end}, {});
    store_.compact({set_->between_edges(before.end).begin, sealed.end}, {.only_like_sizes = true});
  } else if (edit.kind == kRefresh) {
    store_.compact({.begin = sealed.end}, {.only_like_sizes = true, .only_overlapping = true});
  }
  store_.erase({.end = sealed.begin});
  store_.collect_garbage();
  const bool keeps_open = edit.kind == kSeal && edit.dropped_from == kEndOfTime;
  return holding_ = {store_.snapshot(), sealed, edit.restated,
                     keeps_open ? holding_.freshness : edit.freshness};
}

}  // namespace millrace::window
