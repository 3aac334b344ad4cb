#include "window/merging/sealed_panes.h"

#include <xxhash.h>

#include <ranges>

namespace millrace::window {
namespace {

// Panes are kept at least this long after their last window, for a merger that takes over a little behind.
constexpr Duration kGrace = 20s;

size_t bytes_of(std::span<const PackedPane> panes) {
  size_t bytes = 0;
  for (const PackedPane& pane : panes) bytes += pane.memory_bytes();
  return bytes;
}

Timestamp end_of(std::span<const OpenPiece> pieces) {
  return pieces.empty() ? kBeginningOfTime : pieces.back().range.end;
}

}  // namespace

size_t PaneCopy::bytes() const { return bytes_of(panes); }

bool PanesHad::is_behind(Reach other, std::span<const OpenPiece> pieces) const {
  return std::pair(reach, open_through) < std::pair(other, end_of(pieces));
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

Timestamp unexpired_from(const PaneSet& set, Timestamp begin, Timestamp cutoff) {
  cutoff = set.whole_from(cutoff);
  return cutoff <= begin ? begin : set.between_edges(cutoff - 1us).end;
}

PaneSetId key_of(PaneSetId set, Shard part, Shard shard) {
  if (part == shard) return set;  // As in 0.5.1, which has no other parts.
  const std::array<uint32_t, 3> words{part.index, part.count, part.is_by_value};
  return PaneSetId{XXH3_64bits_withSeed(words.data(), sizeof words, std::to_underlying(set))};
}

bool SealedPanes::drop_expired(Timestamp cutoff) {
  TimeRange& range = state_.range;
  if (is_empty(range) || set_->whole_from(cutoff) <= range.begin) return false;
  range.begin = std::min(unexpired_from(*set_, range.begin, cutoff), range.end);
  state_.changes.stale = state_.changes.stale.within(range);
  std::erase_if(panes_, [&](const PackedPane& pane) { return pane.range.begin < range.begin; });
  return true;
}

SealedPanes SealedPanes::without_open() const {
  SealedPanes sealed = *this;
  sealed.pieces_.clear();
  std::erase_if(sealed.panes_, [&](const PackedPane& pane) { return pane.range.begin >= state_.range.end; });
  return sealed;
}

PanesHad SealedPanes::had() const {
  PanesHad had{.reach = reach(), .open_through = end_of(pieces_)};
  std::ranges::merge(panes_ | std::views::transform(&PackedPane::id),
                     arriving_ | std::views::transform(&PackedPane::id), std::back_inserter(had.ids));
  return had;
}

size_t SealedPanes::memory_bytes() const { return bytes_of(panes_) + bytes_of(arriving_); }

PaneCopy SealedPanes::copy_without(std::span<const PaneId> had, size_t bytes_max) const {
  PaneCopy copy{.state = state_, .pieces = pieces_};
  copy.ids.reserve(panes_.size());
  for (size_t bytes = 0; const PackedPane& pane : panes_) {
    copy.ids.push_back(pane.id);
    if (bytes <= bytes_max && !std::ranges::binary_search(had, pane.id))
      bytes += copy.panes.emplace_back(pane).memory_bytes();
  }
  return copy;
}

void SealedPanes::absorb(PaneCopy copy) {
  const auto is_unused = [&](const PackedPane& pane) {
    return !std::ranges::binary_search(copy.ids, pane.id);
  };
  const auto by_id = [](const PackedPane& a, const PackedPane& b) { return a.id < b.id; };
  const auto is_had = [&](const PackedPane& pane) {
    return std::ranges::binary_search(panes_, pane, by_id) ||
           std::ranges::binary_search(arriving_, pane, by_id);
  };
  std::erase_if(copy.panes, is_had);
  std::ranges::move(copy.panes, std::back_inserter(arriving_));
  std::erase_if(arriving_, is_unused);
  std::ranges::sort(arriving_, by_id);

  const size_t kept = panes_.size() - std::ranges::count_if(panes_, is_unused);
  const bool is_whole = kept + arriving_.size() == copy.ids.size();
  // Thinning replaces most panes of a set that is short of memory, so there is no room for both.
  if (!is_whole && copy.state.thinned_before == state_.thinned_before) return;
  std::erase_if(panes_, is_unused);
  std::ranges::move(std::exchange(arriving_, {}), std::back_inserter(panes_));
  std::ranges::sort(panes_, by_id);
  state_ = is_whole ? std::move(copy.state) : SealedState();
  pieces_ = is_whole ? std::move(copy.pieces) : std::vector<OpenPiece>();
  if (!is_whole) arriving_.swap(panes_);
}

}  // namespace millrace::window
