#include "window/panes/pane_store.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <ranges>

#include "base/finalized.h"
#include "column/flags.h"
#include "column/kernels.h"
#include "expr/columns.h"

namespace millrace::window {
namespace {

using expr::Accumulator;

constexpr uint32_t kNoGroup = expr::GroupTable::kNoGroup;
constexpr size_t kPaneOverheadBytes = 512;
constexpr size_t kGroupBytes = 48;
// A joined pane that has one in this many of the groups gets them in order, for a pass over all.
constexpr size_t kSortedSparseness = 8;
// A pane that loses cells hides them, unless it is this small or would then hide one in this many.
constexpr size_t kHidingCellsMin = 256;
constexpr size_t kCellsPerHiddenMin = 8;
// A loose one does so only if it is larger than this beside the removal.
constexpr size_t kCellsPerRemovedMax = 4;

Timestamp start_of(const SharedPane& pane) { return pane->range.begin; }

template <class List>
auto starting_in(List& panes, TimeRange range) {
  const auto first = std::ranges::lower_bound(panes, range.begin, {}, start_of);
  return std::span(first, std::ranges::lower_bound(first, panes.end(), range.end, {}, start_of));
}

// The pane that tells a follower which cells another hides.
PackedPane hidden_cells_of(const Pane& pane, const Batch& keys) {
  States blank = pane.packed->blank();
  for (Accumulator& state : blank) state.grow(pane.hidden.size());
  Buffer cells;
  write_block(keys.take(pane.hidden), blank, cells);
  cells.put(pane.id);
  return {.range = pane.range,
          .cell_count = static_cast<uint32_t>(pane.hidden.size()),
          .cells = Bytes::copy_of(cells.view()),
          .id = pane.hidden_id};
}

// A view takes the groups of a few classes. If those are neighbours, it reads few blocks of a packed pane,
// and few cache lines of a sum. Most groups come with the first large panes, so small ones are not looked at.
void number_by_class(const Batch& keys, expr::GroupTable& table) {
  if (keys.rows * kSortedSparseness < table.size()) return;
  Rows groups;
  table.find(keys, groups);
  const Batch added =
      keys.take(rows_where(keys.rows, [known = groups.data()](size_t i) { return known[i] == kNoGroup; }));
  if (added.rows < 2) return;
  const SortKey by_class{static_cast<uint32_t>(keys.columns.size() - 1)};
  table.assign(added.take(sorted_rows(added, {&by_class, 1})), groups);
}

}  // namespace

std::span<const SharedPane> Panes::within(TimeRange range) const { return starting_in(list, range); }

uint64_t Panes::changes_within(TimeRange range) const {
  uint64_t changes = 0;
  for (const SharedPane& pane : within(range)) changes += pane->changes;
  return changes;
}

uint64_t Panes::records_within(TimeRange range) const {
  uint64_t records = 0;
  for (const SharedPane& pane : within(range)) records += pane->records;
  return records;
}

std::vector<PackedPane> Panes::packed(std::span<const SharedPane> some, std::span<const PaneId> had) const {
  std::vector<PackedPane> all;
  for (const SharedPane& pane : some) {
    if (!pane->hidden.empty() && !std::ranges::binary_search(had, pane->hidden_id))
      all.push_back(hidden_cells_of(*pane, keys));
    if (std::ranges::binary_search(had, pane->id)) continue;
    PackedPane& one = all.emplace_back(pane->range, pane->records, pane->error);
    if (pane->packed) {
      one.cell_count = pane->packed->size();
      one.cells = pane->packed->bytes();
    } else if (pane->cell_count() > 0) {
      one = pack(pane->range, pane->records, keys.take(pane->loose.groups), *pane->unpacked().states);
    }
    one.changes = pane->changes;
    one.id = pane->id;
  }
  return all;
}

std::vector<PaneId> ids_of(std::span<const SharedPane> panes) {
  std::vector<PaneId> ids;
  for (const SharedPane& pane : panes) {
    ids.push_back(pane->id);
    if (!pane->hidden.empty()) ids.push_back(pane->hidden_id);
  }
  std::ranges::sort(ids);
  return ids;
}

size_t bytes_to_unpack(const Panes& panes, std::span<const PackedPane> packed) {
  size_t loose_cells = 0;
  size_t most_cells = 0;  // Of a pane that stays packed. Such panes have much the same groups.
  size_t bytes = 0;
  for (const PackedPane& pane : packed) {
    pane.id == 0 ? loose_cells += pane.cell_count
                 : most_cells = std::max<size_t>(most_cells, pane.cell_count);
    bytes += pane.cells.size();
  }
  const size_t groups = loose_cells + most_cells;
  return bytes + loose_cells * panes.set->cell_bytes +
         (groups - std::min(groups, panes.keys.rows)) * kGroupBytes;
}

PaneStore::PaneStore(SharedPaneSet set, PaneId first_id)
    : set_(std::move(set)),
      blank_(std::make_shared<States>(set_->def.states.begin(), set_->def.states.end())),
      groups_(set_->def.key_types()),
      next_id_(first_id) {}

SharedPane PaneStore::completed(Pane pane) {
  if (pane.packed) {
    pane.memory_bytes =
        sizeof(Pane) + pane.packed->memory_bytes() + pane.hidden.capacity() * sizeof(uint32_t);
  } else {
    pane.memory_bytes = kPaneOverheadBytes + pane.loose.groups.capacity() * sizeof(uint32_t);
    for (const Accumulator& state : *pane.loose.states) pane.memory_bytes += state.memory_bytes();
    pane.loose.is_sorted = std::ranges::is_sorted(pane.loose.groups);
  }
  if (pane.id == 0 && next_id_ != 0) pane.id = next_id_++;
  return std::make_shared<Pane>(std::move(pane));
}

SharedPane PaneStore::completed(Pane pane, States states) {
  pane.loose.states = std::make_shared<States>(std::move(states));
  return completed(std::move(pane));
}

void PaneStore::add(std::span<const PackedPane> packed) {
  std::map<PaneId, Pane> hiders;  // By the pane whose cells they hide.
  for (const PackedPane& one : packed) {
    Pane pane = unpack(one);
    if (const Bytes rest = pane.packed ? pane.packed->rest() : Bytes(); !rest.empty()) {
      hiders[from_bytes<PaneId>(rest)] = std::move(pane);
    } else {
      insert(completed(std::move(pane)));
    }
  }
  for (SharedPane& shared : hiders.empty() ? std::span<SharedPane>() : panes_) {
    const auto hider = hiders.find(shared->id);
    if (hider == hiders.end() || hider->second.cell_count() == 0) continue;
    Pane pane = *shared;
    pane.hidden = hider->second.unpacked().groups;
    std::ranges::sort(pane.hidden);
    pane.hidden_id = hider->second.id;
    shared = completed(std::move(pane));
  }
}

void PaneStore::patch(std::span<const PackedPane> packed) {
  ++patch_count_;
  last_patch_.clear();
  last_dropped_.clear();
  for (const PackedPane& pane : packed) last_patch_.push_back(insert(completed(unpack(pane))));
  std::ranges::sort(last_patch_, {}, start_of);
}

void PaneStore::remove(std::span<const Removal> removals) {
  // A sketch has no negative counts.
  const bool can_negate =
      std::ranges::count(set_->def.states, expr::State::Kind::kQuantileSketch, &expr::State::kind) == 0;
  for (const Removal& removal : removals) {
    const Pane removed = unpack(removal.removed);
    last_patch_.push_back(negated(removed));
    if (removed.cell_count() == 0 || (can_negate && removal.dropped.rows == 0)) {
      insert(last_patch_.back());
    } else {
      drop_cells(removal, removed, can_negate);
    }
  }
  std::ranges::sort(last_patch_, {}, start_of);
}

// States that cannot be negative are empty.
SharedPane PaneStore::negated(const Pane& pane) {
  States states = *blank_;
  for (size_t i = 0; i < states.size(); ++i) {
    const expr::State& state = states[i].state();
    states[i].grow(pane.cell_count());
    if (state.invertible() && state.kind != expr::State::Kind::kQuantileSketch)
      states[i].subtract((*pane.loose.states)[i]);
  }
  return completed(
      {.range = pane.range, .records = -pane.records, .changes = pane.changes, .loose = {pane.loose.groups}},
      std::move(states));
}

// It counts no records.
SharedPane PaneStore::only(const Pane& pane, const std::function<bool(uint32_t group)>& keeps) {
  const LooseCells all = pane.unpacked();
  const Rows kept = rows_where(all.groups.size(), [&](size_t cell) { return keeps(all.groups[cell]); });
  if (kept.size() == all.groups.size()) return completed({.range = pane.range, .loose = all});
  States states = *blank_;
  for (size_t state = 0; state < states.size() && !kept.empty(); ++state)
    states[state] = (*all.states)[state].take(kept);
  return completed({.range = pane.range, .loose = {expr::gather(all.groups, kept)}}, std::move(states));
}

// The pane without the cells of these groups, which it has. Null if it had better be made anew.
SharedPane PaneStore::hiding(const SharedPane& pane, Rows groups) {
  if (groups.empty()) return pane;
  // A follower of 0.5.1 would count the cells.
  if (next_id_ == 0 || !has_layout_8() ||
      kCellsPerHiddenMin * (pane->hidden.size() + groups.size()) > pane->cell_count())
    return nullptr;
  Pane rest = pane->packed ? *pane : *with_cells_packed(*pane);
  std::ranges::sort(groups);
  rest.hidden.resize(pane->hidden.size() + groups.size());
  std::ranges::merge(pane->hidden, groups, rest.hidden.begin());
  rest.hidden_id = next_id_++;
  return completed(std::move(rest));
}

// The stretch's large panes stay, with the dropped cells hidden. Its small ones are joined with the new cells
// and with what is subtracted. Without `can_negate`, all count as small.
void PaneStore::drop_cells(const Removal& removal, const Pane& removed, bool can_negate) {
  const auto groups_of = [this](const Batch& keys) {
    Rows groups;
    if (keys.rows > 0) groups_.find(keys, groups);
    std::erase(groups, kNoGroup);
    std::ranges::sort(groups);
    return groups;
  };
  CellPicker dropped(groups_of(removal.dropped), {});
  const Rows lost = groups_of(removal.lost);
  const auto is_lost = [&](uint32_t group) { return std::ranges::binary_search(lost, group); };
  const auto stays = [&](uint32_t group) { return !std::ranges::binary_search(dropped.groups(), group); };

  const std::span<SharedPane> had = starting_in(panes_, removal.stretch);
  invariant(!had.empty(), "removed records were in some pane");
  uint64_t records = -removed.records;
  uint64_t changes = removed.changes;
  std::vector<SharedPane> parts;
  for (SharedPane& pane : had) {
    const bool is_large = can_negate && pane->cell_count() >= kHidingCellsMin;
    // Or a delta that came with the removal would be packed, only to be unpacked and joined.
    const bool is_delta = !pane->packed && pane->cell_count() <= kCellsPerRemovedMax * removed.cell_count();
    SharedPane rest = is_large && !is_delta ? hiding(pane, dropped.groups_in(*pane)) : nullptr;
    if (!rest) {
      records += pane->records;
      changes += pane->changes;
      parts.push_back(only(*pane, stays));
    }
    pane = std::move(rest);
  }
  std::erase(panes_, nullptr);
  for (const PackedPane& pane : removal.read_again) parts.push_back(only(unpack(pane), is_lost));
  if (removal.mended.cell_count > 0) parts.push_back(completed(unpack(removal.mended)));
  const SharedPane rest = only(removed, stays);
  parts.push_back(negated(*rest));

  Pane whole = *join(parts);
  States states = *whole.loose.states;
  cell_of_group_.resize(groups_.size(), kNoGroup);
  for (uint32_t cell = 0; const uint32_t group : whole.loose.groups)
    cell_of_group_[group] = whole.loose.is_dense ? group : cell++;
  const Rows cells = expr::gather(cell_of_group_, rest->loose.groups);
  for (const uint32_t group : whole.loose.groups) cell_of_group_[group] = kNoGroup;
  for (size_t i = 0; i < states.size() && !cells.empty(); ++i) {
    if (const expr::State& state = states[i].state();
        state.invertible() && state.kind == expr::State::Kind::kQuantileSketch)
      states[i].subtract((*rest->loose.states)[i], cells);
  }
  whole.records = records;
  whole.changes = changes;
  whole.id = 0;
  insert(completed(std::move(whole), std::move(states)));

  Rows& all_dropped = last_dropped_[removal.stretch.begin];
  Rows both;
  std::ranges::set_union(all_dropped, dropped.groups(), std::back_inserter(both));
  all_dropped = std::move(both);
}

SharedPane PaneStore::insert(SharedPane pane) {
  return *panes_.insert(std::ranges::upper_bound(panes_, start_of(pane), {}, start_of), pane);
}

Pane PaneStore::unpack(const PackedPane& packed) {
  Pane pane{packed.range, packed.records, packed.error, packed.changes, packed.id};
  if (packed.cells.empty()) {
    pane.loose.states = blank_;
  } else if (packed.id != 0) {
    pane.packed = std::make_shared<PackedCells>(blank_, packed.cells, packed.cell_count, groups_);
  } else {
    const auto states = std::make_shared<States>(*blank_);
    const Batch keys = unpack_cells(packed, *states);
    if (set_->def.has_class_key()) number_by_class(keys, groups_);
    groups_.assign(keys, pane.loose.groups);
    pane.loose.states = states;
  }
  return pane;
}

// In the order of their groups, so that a group is looked for in one block.
SharedPane PaneStore::with_cells_packed(const Pane& pane) {
  const LooseCells& loose = pane.loose;
  Rows groups = loose.groups;
  Rows cells = loose.is_dense ? groups : expr::all_rows(groups.size());
  if (!loose.is_sorted) {
    std::vector<uint64_t> both(groups.size());
    for (size_t i = 0; i < both.size(); ++i) both[i] = uint64_t{groups[i]} << 32 | cells[i];
    boost::sort::pdqsort_branchless(both.begin(), both.end());
    for (size_t i = 0; i < both.size(); ++i) {
      groups[i] = both[i] >> 32;
      cells[i] = static_cast<uint32_t>(both[i]);
    }
  }
  Pane packed{pane.range, pane.records, pane.error, pane.changes, pane.id};
  packed.packed = std::make_shared<PackedCells>(blank_, groups_.keys(), groups, *loose.states, cells);
  return completed(std::move(packed));
}

void PaneStore::pack(TimeRange range) {
  for (SharedPane& pane : starting_in(panes_, range)) {
    if (!pane->packed && pane->cell_count() > 0) pane = with_cells_packed(*pane);
  }
}

void PaneStore::erase(TimeRange range) {
  std::erase_if(panes_, [&](const SharedPane& pane) { return range.contains(pane->range.begin); });
}

SharedPane PaneStore::join(std::span<const SharedPane> parts) {
  Pane whole{parts[0]->range};
  for (const SharedPane& part : parts) {
    whole.range = hull(whole.range, part->range);
    whole.records += part->records;
    whole.changes += part->changes;
    if (!whole.error) whole.error = part->error;
  }
  if (whole.error) return completed(std::move(whole), *blank_);

  Rows& groups = whole.loose.groups;
  cell_of_group_.resize(groups_.size(), kNoGroup);
  for (const SharedPane& part : parts) {
    part->for_each_group([&](RowSpan some) {
      for (const uint32_t group : some) {
        if (cell_of_group_[group] != kNoGroup) continue;
        cell_of_group_[group] = groups.size();
        groups.push_back(group);
      }
    });
  }
  if (kSortedSparseness * groups.size() >= groups_.size() && !std::ranges::is_sorted(groups)) {
    groups = rows_where(groups_.size(),
                        [cells = cell_of_group_.data()](size_t group) { return cells[group] != kNoGroup; });
    for (uint32_t cell = 0; cell < groups.size(); ++cell) cell_of_group_[groups[cell]] = cell;
  }
  whole.loose.is_dense = 4 * groups.size() >= 3 * groups_.size();
  States states = whole.loose.is_dense ? dense_sum(parts) : sparse_sum(parts, groups.size());
  for (Accumulator& state : states) state.settle();
  for (const uint32_t group : groups) cell_of_group_[group] = kNoGroup;
  groups.shrink_to_fit();
  return completed(std::move(whole), std::move(states));
}

States PaneStore::dense_sum(std::span<const SharedPane> parts) const {
  States states = *blank_;
  for (uint32_t state = 0; state < states.size(); ++state) {
    states[state].grow(groups_.size());
    for (const SharedPane& part : parts) part->add_to(states[state], state);
  }
  return states;
}

// Into the cells that cell_of_group_ gives.
States PaneStore::sparse_sum(std::span<const SharedPane> parts, size_t cell_count) const {
  States states = *blank_;
  for (Accumulator& state : states) state.grow(cell_count);
  for (const SharedPane& part : parts) {
    const Rows loose_cells = expr::gather(cell_of_group_, part->loose.groups);
    for (uint32_t state = 0; state < states.size(); ++state) {
      part->for_each_cell(state, [&](RowSpan groups, const Accumulator& cells, expr::Selection selected) {
        states[state].merge(cells, part->packed ? RowSpan(expr::gather(cell_of_group_, groups)) : loose_cells,
                            selected);
      });
    }
  }
  return states;
}

void PaneStore::compact(TimeRange range, Joining joining) {
  struct Run {
    size_t first;
    size_t count;
    TimeRange range;
    size_t size;
  };
  // A cell that lists values may have any number of them.
  const auto size_of = [has_lists =
                            std::ranges::any_of(set_->def.states, lists_values)](const SharedPane& pane) {
    return has_lists ? pane->memory_bytes : pane->cell_count();
  };
  const std::span<SharedPane> panes = starting_in(panes_, range);
  if (joining.in_any_order) std::ranges::sort(panes, std::greater(), size_of);
  std::vector<Run> runs;
  for (size_t i = 0; i < panes.size(); ++i) {
    Run run{i, 1, panes[i]->range, size_of(panes[i])};
    for (; !runs.empty(); runs.pop_back()) {
      const Run& before = runs.back();
      const TimeRange both = hull(before.range, run.range);
      if (joining.only_like_sizes && 2 * run.size < before.size) break;
      if (joining.only_overlapping && run.range.begin >= before.range.end) break;
      if (both != before.range && both.end > set_->between_edges(both.begin).end) break;
      run = {before.first, before.count + run.count, both, std::max(before.size, run.size)};
    }
    runs.push_back(run);
  }
  std::vector<SharedPane> joined;
  joined.reserve(runs.size());
  for (const Run& run : runs) {
    const std::span<SharedPane> parts = panes.subspan(run.first, run.count);
    // Hidden cells may be of erased records, so a thorough joining leaves none.
    const bool stays = parts.size() == 1 && (joining.only_like_sizes || parts[0]->hidden.empty());
    joined.push_back(stays ? parts[0] : join(parts));
    // Or all of a long history might be loose at once.
    if (!stays && std::ranges::any_of(parts, [](const SharedPane& part) { return !!part->packed; }) &&
        joined.back()->cell_count() > 0)
      joined.back() = with_cells_packed(*joined.back());
    std::ranges::fill(parts, nullptr);
  }
  if (joining.in_any_order) std::ranges::sort(joined, {}, start_of);
  const auto first = panes_.begin() + (panes.data() - panes_.data());
  panes_.erase(std::ranges::move(joined, first).out, first + std::ssize(panes));
}

void PaneStore::thin_before(Timestamp edge) {
  States later = *blank_;
  for (Accumulator& state : later) state.grow(groups_.size());
  std::vector<uint8_t> is_unseen(groups_.size(), 1);
  for (SharedPane& pane : starting_in(panes_, {.end = edge}) | std::views::reverse) {
    if (pane->cell_count() == 0) continue;
    const auto [groups, cells, is_dense, is_sorted] = pane->unpacked();
    std::vector<uint8_t> matters(groups.size());
    for (size_t i = 0; i < matters.size(); ++i) matters[i] = std::exchange(is_unseen[groups[i]], 0);
    for (uint32_t state = 0; state < later.size(); ++state) {
      later[state].flag_changes((*cells)[state], groups, {}, matters);
      later[state].merge((*cells)[state], groups);
    }
    const Rows kept =
        rows_where(matters.size(), [matters = matters.data()](size_t i) { return matters[i] != 0; });
    if (kept.size() == matters.size()) continue;
    Pane thin{pane->range, pane->records, pane->error, pane->changes};
    thin.loose.groups = expr::gather(groups, kept);
    States states = *blank_;
    for (size_t state = 0; state < states.size() && !kept.empty(); ++state)
      states[state] = (*cells)[state].take(kept);
    pane = completed(std::move(thin), std::move(states));
  }
  start_new_generation();
}

void PaneStore::collect_garbage() {
  constexpr size_t kGroupsIgnored = 1024;
  if (groups_.size() < groups_at_last_collection_ * 3 / 2 + kGroupsIgnored && !panes_.empty()) return;
  std::vector<uint8_t> used(groups_.size());
  const auto use = [&](RowSpan groups) {
    for (const uint32_t group : groups) used[group] = 1;
  };
  for (const SharedPane& pane : panes_) {
    pane->for_each_group(use);
    use(pane->hidden);
  }
  const Rows kept = rows_where(used.size(), [used = used.data()](size_t group) { return used[group] != 0; });
  if (2 * kept.size() < groups_.size()) {
    expr::GroupTable fewer(set_->def.key_types());
    Rows ids;
    if (!kept.empty()) fewer.assign(groups_.keys().take(kept), ids);
    Rows renumbered(groups_.size());
    for (size_t i = 0; i < kept.size(); ++i) renumbered[kept[i]] = ids[i];
    for (SharedPane& pane : panes_) {
      Pane copy = *pane;
      if (pane->packed) {
        copy.packed = std::make_shared<PackedCells>(*pane->packed, renumbered);
      } else {
        copy.loose = pane->unpacked();
      }
      copy.loose.groups = expr::gather(renumbered, copy.loose.groups);
      copy.hidden = expr::gather(renumbered, copy.hidden);
      pane = std::make_shared<Pane>(std::move(copy));
    }
    groups_ = std::move(fewer);
    cell_of_group_ = {};
    last_patch_.clear();
    last_dropped_.clear();
    ++numbering_;
    start_new_generation();
  }
  groups_at_last_collection_ = groups_.size();
}

SharedPanes PaneStore::snapshot() const {
  Panes panes{set_,       generation_,  groups_.keys(), panes_,       groups_.memory_bytes(),
              numbering_, patch_count_, last_patch_,    last_dropped_};
  for (const SharedPane& pane : panes_) panes.memory_bytes += pane->memory_bytes;
  return std::make_shared<Panes>(std::move(panes));
}

}  // namespace millrace::window
