#include "window/panes/pane.h"

#include <numeric>

#include "expr/columns.h"
#include "window/panes/block_memo.h"

namespace millrace::window {
namespace {

using Block = PackedCells::Block;
using expr::Accumulator;

// The first place from `from` on whose group is not below `group`. The groups ascend, and that at `from` is
// not above it. Where they have no gaps, this takes one look.
size_t first_reaching(RowSpan groups, size_t from, uint32_t group) {
  const size_t last = std::min<size_t>(from + (group - groups[from]), groups.size());
  if (last < groups.size() && groups[last] == group) return last;
  const auto between = groups.subspan(from, last - from);
  return from + (std::ranges::lower_bound(between, group) - between.begin());
}

// Those of the ascending `groups` that the block may have.
RowSpan in_reach_of(const Block& block, RowSpan groups) {
  return {std::ranges::lower_bound(groups, block.least), std::ranges::upper_bound(groups, block.greatest)};
}

BlockMemo::Shown read_shown(const PackedCells& packed, const Block& block, RowSpan hidden) {
  BlockMemo::Shown shown;
  Rows& groups = shown.groups;
  packed.read_groups(block, groups);
  shown.is_sorted = std::ranges::is_sorted(groups);
  if (hidden.empty()) return shown;
  Rows& cells = shown.cells.emplace();
  for (uint32_t cell = 0, next = 0; cell < groups.size(); ++cell) {
    while (shown.is_sorted && next + 1 < hidden.size() && hidden[next] < groups[cell]) ++next;
    if (shown.is_sorted ? hidden[next] == groups[cell] : std::ranges::binary_search(hidden, groups[cell]))
      continue;
    groups[cells.size()] = groups[cell];
    cells.push_back(cell);
  }
  groups.resize(cells.size());
  return shown;
}

// Later versions of a pane only hide more, so those that hide equally many cells of a block hide the same.
std::shared_ptr<const BlockMemo::Shown> shown_in(const Pane& pane, const Block& block) {
  const RowSpan hidden = in_reach_of(block, pane.hidden);
  return BlockMemo::of(block, hidden.size(), [&] { return read_shown(*pane.packed, block, hidden); });
}

std::shared_ptr<const Accumulator> state_in(const Pane& pane, const Block& block, uint32_t state) {
  return BlockMemo::of(block, state, [&] { return pane.packed->read_state(block, state); });
}

// Calls `visit(block, groups, cells)` with the groups of each block that are not hidden, and their cells.
template <class Visit>
void for_each_shown(const Pane& pane, Visit visit) {
  for (const Block& block : pane.packed->blocks()) {
    const auto shown = shown_in(pane, block);
    if (!shown->groups.empty()) visit(block, shown->groups, expr::Selection(shown->cells));
  }
}

// Adds cells after those that it has.
void append(Accumulator& all, Accumulator more) {
  if (all.size() == 0) {
    all = std::move(more);
    return;
  }
  Rows places(more.size());
  std::iota(places.begin(), places.end(), all.size());
  all.grow(all.size() + more.size());
  all.merge(more, places);
}

}  // namespace

void Pane::for_each_group(const std::function<void(RowSpan groups)>& visit) const {
  if (!packed) return visit(loose.groups);
  for_each_shown(*this, [&](const Block&, RowSpan groups, expr::Selection) { visit(groups); });
}

void Pane::for_each_cell(uint32_t state, const CellVisitor& visit) const {
  if (packed) {
    for_each_shown(*this, [&](const Block& block, RowSpan groups, expr::Selection cells) {
      visit(groups, *state_in(*this, block, state), cells);
    });
  } else if (!loose.groups.empty()) {
    visit(loose.groups, (*loose.states)[state], loose.cells());
  }
}

void Pane::add_to(Accumulator& sum, uint32_t state) const {
  if (loose.is_dense) return sum.merge((*loose.states)[state]);
  for_each_cell(state, [&](RowSpan groups, const Accumulator& cells, expr::Selection selected) {
    sum.merge(cells, groups, selected);
  });
}

void Pane::subtract_from(Accumulator& sum, uint32_t state) const {
  if (loose.is_dense) return sum.subtract((*loose.states)[state]);
  for_each_cell(state, [&](RowSpan groups, const Accumulator& cells, expr::Selection selected) {
    sum.subtract(cells, groups, selected);
  });
}

LooseCells Pane::unpacked() const {
  if (!packed && !loose.is_dense) return loose;
  const auto states = std::make_shared<States>();
  if (!packed) {
    for (const Accumulator& state : *loose.states) states->push_back(state.take(loose.groups));
    return {.groups = loose.groups, .states = states, .is_sorted = loose.is_sorted};
  }
  *states = packed->blank();
  Rows all;
  for_each_shown(*this, [&](const Block& block, RowSpan groups, expr::Selection cells) {
    all.insert(all.end(), groups.begin(), groups.end());
    for (uint32_t state = 0; state < states->size(); ++state)
      append((*states)[state], packed->read_state(block, state, cells));
  });
  const bool is_sorted = std::ranges::is_sorted(all);
  return {.groups = std::move(all), .states = states, .is_sorted = is_sorted};
}

uint32_t CellPicker::place_of(uint32_t group) const { return first_reaching(groups_, 0, group); }

Rows CellPicker::find(RowSpan groups, bool is_sorted) {
  Rows places;
  if (groups_.empty()) return places;
  if (is_sorted) {
    for (size_t place = 0, next = 0; place < groups.size() && next < groups_.size();) {
      if (groups[place] == groups_[next]) {
        places.push_back(place++);
        ++next;
      } else if (groups[place] < groups_[next]) {
        place = first_reaching(groups, place, groups_[next]);
      } else {
        next = first_reaching(groups_, next, groups[place]);
      }
    }
    return places;
  }
  if (is_wanted_.empty()) {
    is_wanted_.resize(groups_.back() + 1);
    for (const uint32_t group : groups_) is_wanted_[group] = true;
  }
  for (size_t place = 0; place < groups.size(); ++place) {
    if (groups[place] < is_wanted_.size() && is_wanted_[groups[place]]) places.push_back(place);
  }
  return places;
}

void CellPicker::for_each_block(const Pane& pane, const BlockVisitor& visit) {
  for (const Block& block : pane.packed->blocks()) {
    if (in_reach_of(block, groups_).empty()) continue;
    const auto shown = shown_in(pane, block);
    const Rows places = find(shown->groups, shown->is_sorted);
    if (places.empty()) continue;
    visit(block, shown->cells ? expr::gather(*shown->cells, places) : places,
          expr::gather(shown->groups, places));
  }
}

Rows CellPicker::groups_in(const Pane& pane) {
  if (!pane.packed) return expr::gather(pane.loose.groups, find(pane.loose.groups, pane.loose.is_sorted));
  Rows all;
  for_each_block(pane, [&](const Block&, RowSpan, RowSpan groups) {
    all.insert(all.end(), groups.begin(), groups.end());
  });
  return all;
}

Pane CellPicker::cut(const Pane& pane) {
  const auto states = std::make_shared<States>();
  Pane part{.range = pane.range, .records = pane.records, .error = pane.error, .loose = {.states = states}};
  Rows& found = part.loose.groups;
  if (pane.packed) {
    *states = pane.packed->blank();
    for_each_block(pane, [&](const Block& block, RowSpan cells, RowSpan groups) {
      found.insert(found.end(), groups.begin(), groups.end());
      for (const uint32_t state : states_) {
        append((*states)[state], BlockMemo::is_in_use() ? state_in(pane, block, state)->take(cells)
                                                        : pane.packed->read_state(block, state, cells));
      }
    });
    return part;
  }
  const Rows places = find(pane.loose.groups, pane.loose.is_sorted);
  found = expr::gather(pane.loose.groups, places);
  const RowSpan cells = pane.loose.is_dense ? found : places;
  states->reserve(pane.loose.states->size());
  for (const Accumulator& state : *pane.loose.states)
    states->push_back(state.take(std::ranges::binary_search(states_, states->size()) ? cells : RowSpan()));
  return part;
}

}  // namespace millrace::window
