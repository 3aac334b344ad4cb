#include "window/panes/pane.h"

#include <numeric>

#include "column/flags.h"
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
  if (hidden.empty()) return shown;
  if (!block.is_sorted) {
    shown.cells = rows_where(groups.size(),
                             [&](size_t cell) { return !std::ranges::binary_search(hidden, groups[cell]); });
    groups = expr::gather(groups, *shown.cells);
    return shown;
  }
  // Few are hidden, so the others are moved a run at a time.
  Rows& cells = shown.cells.emplace(groups.size());
  size_t kept = 0;
  size_t next = 0;
  const auto keep_until = [&](size_t end) {
    std::memmove(groups.data() + kept, groups.data() + next, (end - next) * sizeof(uint32_t));
    std::iota(cells.data() + kept, cells.data() + kept + (end - next), static_cast<uint32_t>(next));
    kept += end - next;
    next = end + 1;
  };
  for (const uint32_t group : hidden) {
    if (next == groups.size() || group < groups[next]) continue;
    const size_t cell = first_reaching(groups, next, group);
    if (cell < groups.size() && groups[cell] == group) keep_until(cell);
  }
  keep_until(groups.size());
  groups.resize(kept);
  cells.resize(kept);
  return shown;
}

// Later versions of a pane only hide more, so those that hide equally many cells of a block hide the same.
std::shared_ptr<const BlockMemo::Shown> shown_in(const Pane& pane, const Block& block, RowSpan hidden) {
  return BlockMemo::of(&block, hidden.size(), [&] { return read_shown(*pane.packed, block, hidden); });
}

std::shared_ptr<const Accumulator> state_in(const Pane& pane, const Block& block, uint32_t state) {
  return BlockMemo::of(&block, state, [&] { return pane.packed->read_state(block, state); });
}

// Calls `visit(block, groups, cells)` with the groups of each block that are not hidden, and their cells.
template <class Visit>
void for_each_shown(const Pane& pane, Visit visit) {
  for (const Block& block : pane.packed->blocks()) {
    const auto shown = shown_in(pane, block, in_reach_of(block, pane.hidden));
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

CellPicker::Found CellPicker::find_by_table(RowSpan groups) {
  constexpr uint32_t kUnwanted = UINT32_MAX;
  if (place_by_group_.empty()) {
    place_by_group_.assign(groups_.back() + 2, kUnwanted);
    for (uint32_t place = 0; const uint32_t group : groups_) place_by_group_[group] = place++;
  }
  Found found{Rows(groups.size()), Rows(groups.size())};
  const uint32_t* const table = place_by_group_.data();
  const uint32_t beyond = groups_.back() + 1;
  size_t count = 0;
  for (uint32_t cell = 0; cell < groups.size(); ++cell) {
    const uint32_t place = table[std::min(groups[cell], beyond)];
    found.cells[count] = cell;
    found.places[count] = place;
    count += place != kUnwanted ? 1 : 0;
  }
  found.cells.resize(count);
  found.places.resize(count);
  return found;
}

// Each side skips ahead in turn.
CellPicker::Found CellPicker::find_in_sorted(RowSpan groups) const {
  Found found;
  for (size_t cell = 0, place = 0; cell < groups.size() && place < groups_.size();) {
    if (groups[cell] == groups_[place]) {
      found.add(cell++, place++);
    } else if (groups[cell] < groups_[place]) {
      cell = first_reaching(groups, cell, groups_[place]);
    } else {
      place = first_reaching(groups_, place, groups[cell]);
    }
  }
  return found;
}

CellPicker::Found CellPicker::find(RowSpan groups, bool is_sorted) {
  // A step of the search takes as long as so many looks into a table.
  constexpr size_t kLooksPerStep = 16;
  constexpr size_t kTableGroupsPerWanted = 256;
  if (groups_.empty() || groups.empty()) return {};
  const auto wanted_between = [this](uint32_t least, uint32_t greatest) -> size_t {
    return std::ranges::upper_bound(groups_, greatest) - std::ranges::lower_bound(groups_, least);
  };
  if (groups_.back() < kTableGroupsPerWanted * groups_.size() &&
      (!is_sorted || kLooksPerStep * wanted_between(groups.front(), groups.back()) > groups.size()))
    return find_by_table(groups);
  if (is_sorted) return find_in_sorted(groups);
  if (is_wanted_.empty()) {
    is_wanted_.resize(groups_.back() + 1);
    for (const uint32_t group : groups_) is_wanted_[group] = true;
  }
  Found found;
  for (size_t cell = 0; const uint32_t group : groups) {
    if (group < is_wanted_.size() && is_wanted_[group]) found.add(cell, first_reaching(groups_, 0, group));
    ++cell;
  }
  return found;
}

CellPicker::Found CellPicker::find(const Pane& pane, const Block& block) {
  const RowSpan wanted = in_reach_of(block, groups_);
  if (wanted.empty()) return {};
  Found found;
  if (block.is_consecutive()) {
    found = {Rows(wanted.size()), Rows(wanted.size())};
    std::ranges::transform(wanted, found.cells.begin(), [&](uint32_t group) { return group - block.least; });
    std::iota(found.places.begin(), found.places.end(),
              static_cast<uint32_t>(wanted.data() - groups_.data()));
  } else {
    found = find(shown_in(pane, block, {})->groups, block.is_sorted);
  }
  const RowSpan hidden = in_reach_of(block, pane.hidden);
  if (hidden.empty()) return found;
  size_t kept = 0;
  for (size_t i = 0, next = 0; i < found.cells.size(); ++i) {
    const uint32_t group = groups_[found.places[i]];
    while (block.is_sorted && next + 1 < hidden.size() && hidden[next] < group) ++next;
    if (block.is_sorted ? hidden[next] == group : std::ranges::binary_search(hidden, group)) continue;
    found.cells[kept] = found.cells[i];
    found.places[kept++] = found.places[i];
  }
  found.cells.resize(kept);
  found.places.resize(kept);
  return found;
}

Rows CellPicker::groups_in(const Pane& pane) {
  if (!pane.packed) return expr::gather(groups_, find(pane.loose.groups, pane.loose.is_sorted).places);
  Rows places;
  for (const Block& block : pane.packed->blocks()) {
    const Found found = find(pane, block);
    places.insert(places.end(), found.places.begin(), found.places.end());
  }
  return expr::gather(groups_, places);
}

Pane CellPicker::cut_by_place(const Pane& pane) {
  const auto states = std::make_shared<States>();
  Pane part{.range = pane.range, .records = pane.records, .error = pane.error, .loose = {.states = states}};
  Rows& places = part.loose.groups;
  if (!pane.packed) {
    Found found = find(pane.loose.groups, pane.loose.is_sorted);
    if (pane.loose.is_dense) found.cells = expr::gather(groups_, found.places);
    states->reserve(pane.loose.states->size());
    for (const Accumulator& state : *pane.loose.states)
      states->push_back(
          state.take(std::ranges::binary_search(states_, states->size()) ? found.cells : RowSpan()));
    places = std::move(found.places);
    return part;
  }
  std::vector<std::pair<const Block*, Rows>> cells;
  for (const Block& block : pane.packed->blocks()) {
    Found found = find(pane, block);
    if (found.cells.empty()) continue;
    places.insert(places.end(), found.places.begin(), found.places.end());
    cells.emplace_back(&block, std::move(found.cells));
  }
  *states = pane.packed->blank();
  const Rows targets = expr::all_rows(places.size());
  for (const uint32_t state : states_) {
    Accumulator& all = (*states)[state];
    all.grow(places.size());
    for (size_t first = 0; const auto& [block, some] : cells) {
      const RowSpan own = RowSpan(targets).subspan(std::exchange(first, first + some.size()), some.size());
      BlockMemo::is_in_use() ? all.merge(*state_in(pane, *block, state), own, some)
                             : all.merge(pane.packed->read_state(*block, state, some), own);
    }
  }
  return part;
}

Pane CellPicker::cut(const Pane& pane) {
  Pane part = cut_by_place(pane);
  part.loose.groups = expr::gather(groups_, part.loose.groups);
  return part;
}

}  // namespace millrace::window
