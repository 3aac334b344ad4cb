#include "window/merging/sealed_panes.h"

namespace millrace::window {
namespace {

// Panes are kept at least this long after their last window, for a merger that takes over a little behind.
constexpr Duration kGrace = 20s;

size_t bytes_of(const PackedPane& pane) { return sizeof pane + pane.cells.size(); }

}  // namespace

size_t PaneCopy::bytes() const {
  size_t bytes = 0;
  for (const PackedPane& pane : panes) bytes += bytes_of(pane);
  return bytes;
}

Timestamp needed_once_sealed(const PaneSet& set, Timestamp sealed) {
  return sealed == kBeginningOfTime ? sealed : set.needed_from(sealed - kGrace);
}

Timestamp thinnable_once_sealed(const PaneSet& set, Timestamp sealed) {
  if (sealed == kBeginningOfTime) return sealed;
  Timestamp edge = sealed;
  for (const Windows& kind : set.windows) edge = std::min(edge, kind.last_ending_by(sealed - kGrace).end);
  return edge;
}

PaneCopy SealedPanes::copy_after(Reach reach, size_t bytes_max) const {
  const bool goes_on = reach.restated == restated_ && reach.thinned_before == thinned_before_;
  const Timestamp from = goes_on ? std::clamp(reach.through, sealed_.begin, sealed_.end) : sealed_.begin;
  PaneCopy copy{sealed_.begin, {from, sealed_.end}, restated_, {}, thinned_before_};
  size_t bytes = 0;
  auto pane = std::ranges::upper_bound(panes_, from, {}, [](const PackedPane& one) { return one.range.end; });
  for (; pane != panes_.end() && bytes <= bytes_max; ++pane) {
    copy.range.begin = std::min(copy.range.begin, pane->range.begin);
    bytes += bytes_of(copy.panes.emplace_back(*pane));
  }
  if (pane != panes_.end()) copy.range.end = pane->range.begin;
  return copy;
}

void SealedPanes::absorb(PaneCopy copy) {
  const Timestamp seam = copy.range.begin;
  if (seam <= copy.whole_from || seam <= sealed_.begin) {
    panes_.clear();
    bytes_ = 0;
    thinned_before_ = kBeginningOfTime;
    sealed_ = {std::max(seam, copy.whole_from), seam};
  }
  // Mergers join neighbouring panes, and two may have done so differently.
  for (; !panes_.empty() && panes_.back().range.end > seam; panes_.pop_back()) {
    if (panes_.back().range.begin < seam) sealed_.end = panes_.back().range.begin;
    bytes_ -= bytes_of(panes_.back());
  }
  if (sealed_.end < seam) return;

  restated_ = copy.restated;
  thinned_before_ = std::max(thinned_before_, copy.thinned_before);
  sealed_.end = copy.range.end;
  bytes_ += copy.bytes();
  std::ranges::move(copy.panes, std::back_inserter(panes_));
  // The windows that end among the new panes may yet have to be published.
  drop_front_before(std::max(copy.whole_from, needed_once_sealed(*set_, seam)));
}

void SealedPanes::drop_front_before(Timestamp time) {
  sealed_.begin = std::clamp(time, std::min(sealed_.begin, sealed_.end), sealed_.end);
  for (; !panes_.empty() && panes_.front().range.begin < sealed_.begin; panes_.pop_front()) {
    sealed_.begin = std::max(sealed_.begin, panes_.front().range.end);
    bytes_ -= bytes_of(panes_.front());
  }
}

}  // namespace millrace::window
