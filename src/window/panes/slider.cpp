#include "window/panes/slider.h"

#include <atomic>

namespace millrace::window {
namespace {

// A suffix has a cell for every group, so only a few are kept, and the panes between two are added singly.
constexpr size_t kStrideMin = 3;
constexpr size_t kSuffixesMax = 32;
// Adding a pane costs about as much as this many cells, before its first.
constexpr size_t kPaneOverheadCells = 64;
// Picking out more groups than one in this many costs more than adding up all.
constexpr size_t kGroupsPerRestackedMin = 4;

Timestamp start_of(const SharedPane& pane) { return pane->range.begin; }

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
  if (window.begin < window_.begin || window.begin >= window_.end || window.end < window_.end) clear();
  follow_patch(panes);
  if (is_empty(window_)) window_ = {window.begin, window.begin};
  grow(panes);

  bool has_used_up_older = false;
  for (; !panes_.empty() && start_of(panes_.front()) < window.begin; panes_.pop_front()) {
    has_used_up_older |= start_of(panes_.front()) >= newer_from_;
    count_out(*panes_.front());
  }
  if (has_used_up_older) make_suffixes(*panes.set);
  for (const SharedPane& pane : panes.within({window_.end, window.end})) {
    count_in(*panes_.emplace_back(pane));
    add_to_stacks(*pane);
  }
  window_ = window;
  for_each_lane([](Lane& lane, uint32_t, bool) { lane.running.settle(); });
  sum_stacks();
}

void Slider::follow_patch(const Panes& panes) {
  const uint64_t missed = panes.patch_count - std::exchange(patch_count_, panes.patch_count);
  if (std::exchange(generation_, panes.generation) != panes.generation || missed > 1) return clear();
  if (missed == 0) return;
  TimeRange stretch{kBeginningOfTime, kBeginningOfTime};
  for (const SharedPane& pane : panes.last_patch) {
    if (!window_.contains(start_of(pane))) continue;
    if (!stretch.contains(start_of(pane))) {
      grow(panes);
      follow_store(panes, stretch = panes.set->between_edges(start_of(pane)));
    }
    // Otherwise the store has dropped the stretch, and no window will need it.
    if (!panes.within(stretch).empty()) add_to_stacks(*pane);
  }
  Rows dropped;
  for (const auto& [start, groups] : panes.last_dropped) {
    if (window_.contains(start)) dropped.insert(dropped.end(), groups.begin(), groups.end());
  }
  if (!dropped.empty()) restack(std::move(dropped));
}

// The stacks cannot subtract a cell, so they add up these groups again.
void Slider::restack(Rows groups) {
  const Rows states = states_that(false);
  if (states.empty()) return;
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  if (kGroupsPerRestackedMin * groups.size() > presence_.size()) return clear();
  for (const uint32_t state : states) {
    lanes_[state]->running.forget(groups);
    for (std::shared_ptr<expr::Accumulator>& suffix : lanes_[state]->suffixes) own(suffix).forget(groups);
  }
  for (CellPicker picker(std::move(groups), states); const SharedPane& pane : panes_)
    add_to_stacks(picker.cut(*pane));
}

Rows Slider::states_that(bool subtract) {
  Rows states;
  for_each_lane([&](Lane&, uint32_t state, bool subtracts) {
    if (subtracts == subtract) states.push_back(state);
  });
  return states;
}

expr::Accumulator& Slider::own(std::shared_ptr<expr::Accumulator>& suffix) const {
  if (suffix.use_count() > 1) suffix = std::make_shared<expr::Accumulator>(*suffix);
  std::atomic_thread_fence(std::memory_order_acquire);  // A copy may just have let go of it.
  suffix->grow(presence_.size());
  return *suffix;
}

// The store may have joined the patch with other panes, and this must hold on to none that it has let go.
void Slider::follow_store(const Panes& panes, TimeRange stretch) {
  const auto first = std::ranges::lower_bound(panes_, stretch.begin, {}, start_of);
  const std::ranges::subrange had(first, std::ranges::lower_bound(panes_, stretch.end, {}, start_of));
  const std::span<const SharedPane> has = panes.within(stretch);
  if (has.empty()) return;
  const auto same_cells = [](const auto& all, const SharedPane& pane) -> const Pane* {
    const auto found = std::ranges::find_if(all, [&](const SharedPane& other) {
      return other == pane || (pane->packed && other->packed == pane->packed);
    });
    return found == all.end() ? nullptr : found->get();
  };
  for (const SharedPane& pane : has) {
    if (same_cells(had, pane) == nullptr) count_in(*pane);
  }
  for (const SharedPane& pane : had) {
    const Pane* const now = same_cells(has, pane);
    if (now == nullptr) {
      count_out(*pane);
    } else if (now->hidden.size() > pane->hidden.size()) {
      Rows newly_hidden;
      std::ranges::set_difference(now->hidden, pane->hidden, std::back_inserter(newly_hidden));
      count_out(CellPicker(std::move(newly_hidden), states_that(true)).cut(*pane));
    }
  }
  panes_.insert(panes_.erase(had.begin(), had.end()), has.begin(), has.end());
}

void Slider::clear() {
  for_each_lane([](Lane& lane, uint32_t, bool) {
    lane.running.clear();
    lane.suffixes.clear();
  });
  window_ = {kBeginningOfTime, kBeginningOfTime};
  panes_.clear();
  newer_from_ = kBeginningOfTime;
  suffix_starts_.clear();
  presence_.clear();
}

void Slider::grow(const Panes& panes) {
  presence_.resize(panes.keys.rows);
  for_each_lane([&](Lane& lane, uint32_t, bool) { lane.running.grow(panes.keys.rows); });
}

void Slider::count_in(const Pane& pane) {
  pane.for_each_group([presence = presence_.data()](RowSpan groups) {
    for (const uint32_t group : groups) ++presence[group];
  });
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) pane.add_to(lane.running, state);
  });
}

void Slider::count_out(const Pane& pane) {
  pane.for_each_group([presence = presence_.data()](RowSpan groups) {
    for (const uint32_t group : groups) --presence[group];
  });
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) pane.subtract_from(lane.running, state);
  });
}

void Slider::add_to_stacks(const Pane& pane) {
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) return;
    if (pane.range.begin >= newer_from_) return pane.add_to(lane.running, state);
    for (size_t i = suffix_starts_.size(); i-- > 0 && suffix_starts_[i] <= pane.range.begin;)
      pane.add_to(own(lane.suffixes[i]), state);
  });
}

void Slider::make_suffixes(const PaneSet& set) {
  newer_from_ = window_.end;
  size_t cells = 1;
  for (const SharedPane& pane : panes_) cells += kPaneOverheadCells + pane->cell_count();
  // Sparse panes are less to add, and to keep, than their suffixes.
  const size_t panes_per_suffix_cost = presence_.size() * panes_.size() / cells;
  const size_t stride =
      std::max(kStrideMin * std::max<size_t>(panes_per_suffix_cost, 1), panes_.size() / kSuffixesMax);
  suffix_starts_.clear();
  for (auto end = panes_.end(); std::cmp_greater_equal(end - panes_.begin(), stride);) {
    suffix_starts_.push_back(set.between_edges(start_of(*(end - stride))).begin);
    end = std::ranges::lower_bound(panes_, suffix_starts_.back(), {}, start_of);
  }
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) return;
    lane.suffixes.clear();
    lane.running.clear();
    lane.running.grow(presence_.size());
    expr::Accumulator sum = lane.running;
    for (auto pane = panes_.rbegin(); const Timestamp start : suffix_starts_) {
      for (; pane != panes_.rend() && start_of(*pane) >= start; ++pane) (*pane)->add_to(sum, state);
      lane.suffixes.push_back(std::make_shared<expr::Accumulator>(sum));
    }
  });
}

void Slider::sum_stacks() {
  while (!suffix_starts_.empty() && suffix_starts_.back() < window_.begin) suffix_starts_.pop_back();
  const Timestamp summed_from = suffix_starts_.empty() ? newer_from_ : suffix_starts_.back();
  for_each_lane([&](Lane& lane, uint32_t state, bool subtracts) {
    if (subtracts) return;
    lane.suffixes.resize(suffix_starts_.size());
    lane.whole = nullptr;
    if (panes_.empty() || start_of(panes_.front()) >= newer_from_) return;
    const auto whole = std::make_shared<expr::Accumulator>(lane.running);
    if (!lane.suffixes.empty()) whole->merge(*lane.suffixes.back());
    for (size_t i = 0; i < panes_.size() && start_of(panes_[i]) < summed_from; ++i)
      panes_[i]->add_to(*whole, state);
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
