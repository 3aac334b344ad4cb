#include "window/panes/slider.h"

namespace millrace::window {
namespace {

// A suffix has a cell for every group, so only a few are kept, and the panes between two are added singly.
constexpr size_t kStrideMin = 3;
constexpr size_t kSuffixesMax = 32;
// Adding a pane costs about as much as this many cells, before its first.
constexpr size_t kPaneOverheadCells = 64;

}  // namespace

Slider::Slider(const PaneSet& set, std::span<const uint32_t> states) : lanes_(set.def.states.size()) {
  for (const uint32_t state : states) lanes_[state] = Lane{expr::Accumulator(set.def.states[state])};
}

template <class Visit>
void Slider::for_each_lane(Visit visit) {
  for (uint32_t state = 0; state < lanes_.size(); ++state) {
    if (lanes_[state]) visit(*lanes_[state], state, lanes_[state]->running.state().can_undo_merges());
  }
}

void Slider::move_to(const Panes& panes, TimeRange window) {
  const bool follows = panes.generation == generation_ && window_.begin <= window.begin &&
                       window.begin < window_.end && window_.end <= window.end;
  if (!follows) {
    clear();
    generation_ = panes.generation;
    window_ = {window.begin, window.begin};
  }
  presence_.resize(panes.keys.rows);
  for_each_lane([&](Lane& lane, uint32_t, bool) { lane.running.grow(panes.keys.rows); });

  size_t left = 0;
  for (; !panes_.empty() && panes_.front()->range.begin < window.begin; ++left) pop();
  if (left > older_panes_) {
    make_suffixes();
  } else {
    older_panes_ -= left;
  }
  for (const SharedPane& pane : panes.within({window_.end, window.end})) push(pane);
  window_ = window;
  sum_stacks();
}

void Slider::clear() {
  for_each_lane([](Lane& lane, uint32_t, bool) {
    lane.running.clear();
    lane.suffixes.clear();
  });
  panes_.clear();
  older_panes_ = 0;
  presence_.clear();
}

void Slider::push(const SharedPane& pane) {
  for (const uint32_t group : pane->groups) ++presence_[group];
  for_each_lane([&](Lane& lane, uint32_t state, bool) { pane->add_to(lane.running, state); });
  panes_.push_back(pane);
}

void Slider::pop() {
  const Pane& pane = *panes_.front();
  for (const uint32_t group : pane.groups) --presence_[group];
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) pane.subtract_from(lane.running, state);
  });
  panes_.pop_front();
}

void Slider::make_suffixes() {
  older_panes_ = panes_.size();
  size_t cells = 1;
  for (const SharedPane& pane : panes_) cells += kPaneOverheadCells + pane->groups.size();
  // Sparse panes are less to add, and to keep, than their suffixes.
  const size_t panes_per_suffix_cost = presence_.size() * older_panes_ / cells;
  stride_ = std::max(kStrideMin * std::max<size_t>(panes_per_suffix_cost, 1), older_panes_ / kSuffixesMax);
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) return;
    lane.suffixes.clear();
    lane.running.clear();
    lane.running.grow(presence_.size());
    expr::Accumulator sum = lane.running;
    for (size_t count = 1; count <= older_panes_ / stride_ * stride_; ++count) {
      panes_[older_panes_ - count]->add_to(sum, state);
      if (count % stride_ == 0) lane.suffixes.push_back(std::make_shared<expr::Accumulator>(sum));
    }
  });
}

void Slider::sum_stacks() {
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) return;
    lane.suffixes.resize(older_panes_ / stride_);
    lane.whole = nullptr;
    if (older_panes_ == 0) return;
    const auto whole = std::make_shared<expr::Accumulator>(lane.running);
    if (!lane.suffixes.empty()) whole->merge(*lane.suffixes.back());
    for (size_t i = 0; i < older_panes_ % stride_; ++i) panes_[i]->add_to(*whole, state);
    lane.whole = whole;
  });
}

const expr::Accumulator& Slider::state(uint32_t state) const {
  const Lane& lane = *lanes_[state];
  return lane.whole ? *lane.whole : lane.running;
}

std::optional<Error> Slider::error() const {
  for (const SharedPane& pane : panes_) {
    if (pane->error) return pane->error;
  }
  return {};
}

size_t Slider::memory_bytes() const {
  size_t bytes = presence_.capacity() * sizeof(uint32_t);
  for (const std::optional<Lane>& lane : lanes_) {
    if (!lane) continue;
    bytes += lane->running.memory_bytes() + (lane->whole ? lane->whole->memory_bytes() : 0);
    for (const auto& suffix : lane->suffixes) bytes += suffix->memory_bytes();
  }
  return bytes;
}

}  // namespace millrace::window
