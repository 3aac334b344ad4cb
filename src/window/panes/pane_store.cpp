#include "window/panes/pane_store.h"

#include <bit>
#include <ranges>

#include "column/flags.h"
#include "expr/columns.h"
#include "expr/value_hash.h"

namespace millrace::window {
namespace {

using expr::Accumulator;

constexpr uint32_t kNoGroup = expr::GroupTable::kNoGroup;
constexpr size_t kPaneOverheadBytes = 512;
constexpr size_t kGroupBytes = 48;
// A joined pane that has one in this many of the groups gets them in order, for a pass over all.
constexpr size_t kSortedSparseness = 8;

Timestamp start_of(const SharedPane& pane) { return pane->range.begin; }

template <class List>
auto starting_in(List& panes, TimeRange range) {
  const auto first = std::ranges::lower_bound(panes, range.begin, {}, start_of);
  return std::span(first, std::ranges::lower_bound(first, panes.end(), range.end, {}, start_of));
}

}  // namespace

PackedPane pack(TimeRange range, uint64_t records, const Batch& keys, std::span<const Accumulator> states) {
  if (keys.rows == 0) return {range, records};
  Buffer cells;
  keys.encode(cells);
  for (const Accumulator& state : states) state.save(cells);
  return {.range = range,
          .records = records,
          .cell_count = static_cast<uint32_t>(keys.rows),
          .cells = cells.share()};
}

Batch unpack_cells(const PackedPane& pane, std::span<Accumulator> states) {
  Reader in(pane.cells);
  Batch keys = Batch::decode(in);
  for (Accumulator& state : states) state.load(in);
  return keys;
}

Rows shards_of(const PaneSetDef& def, const Batch& keys, uint32_t shard_count) {
  std::vector<uint64_t> hashes(keys.rows);
  for (size_t key = 0; key < def.keys.size(); ++key) expr::mix_value_hashes(keys.columns[key], hashes);
  Rows shards(keys.rows);
  for (size_t row = 0; row < keys.rows; ++row) shards[row] = hashes[row] & (shard_count - 1);
  return shards;
}

std::vector<Rows> by_shard(const PaneSetDef& def, const Batch& keys, uint32_t shard_count) {
  const Rows shards = shards_of(def, keys, shard_count);
  std::vector<Rows> cells(shard_count);
  for (uint32_t cell = 0; cell < keys.rows; ++cell) cells[shards[cell]].push_back(cell);
  return cells;
}

SplitPane split(const PaneSetDef& def, TimeRange range, uint64_t records, const Batch& keys,
                std::span<const Accumulator> states, uint32_t shard_count) {
  invariant(std::has_single_bit(shard_count), "shards come in powers of two");
  if (shard_count == 1) return {pack(range, records, keys, states)};
  SplitPane parts;
  for (const Rows& some : by_shard(def, keys, shard_count)) {
    std::vector<Accumulator> theirs;
    for (const Accumulator& state : some.empty() ? states.first(0) : states)
      theirs.push_back(state.take(some));
    parts.push_back(pack(range, records, keys.take(some), theirs));
  }
  return parts;
}

void Pane::add_to(Accumulator& sum, uint32_t state) const {
  if (is_dense) return sum.merge((*states)[state]);
  if (!groups.empty()) sum.merge((*states)[state], groups);
}

void Pane::subtract_from(Accumulator& sum, uint32_t state) const {
  if (is_dense) return sum.subtract((*states)[state]);
  if (!groups.empty()) sum.subtract((*states)[state], groups);
}

std::shared_ptr<const std::vector<Accumulator>> Pane::sparse_states() const {
  if (!is_dense) return states;
  auto sparse = std::make_shared<std::vector<Accumulator>>();
  for (const Accumulator& state : *states) sparse->push_back(state.take(groups));
  return sparse;
}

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

std::vector<PackedPane> Panes::packed(std::span<const SharedPane> some) const {
  std::vector<PackedPane> all;
  for (const SharedPane& pane : some) {
    all.push_back(pane->groups.empty()
                      ? PackedPane{pane->range, pane->records, pane->error}
                      : pack(pane->range, pane->records, keys.take(pane->groups), *pane->sparse_states()));
    all.back().changes = pane->changes;
    all.back().id = pane->id;
  }
  return all;
}

size_t bytes_to_unpack(const Panes& panes, std::span<const PackedPane> packed) {
  size_t cells = 0;
  size_t bytes = 0;
  for (const PackedPane& pane : packed) {
    cells += pane.cell_count;
    bytes += pane.cells.size();
  }
  return bytes + cells * panes.set->cell_bytes + (cells - std::min(cells, panes.keys.rows)) * kGroupBytes;
}

PaneStore::PaneStore(SharedPaneSet set, PaneId first_id)
    : set_(std::move(set)),
      empty_states_(set_->def.states.begin(), set_->def.states.end()),
      groups_(set_->def.key_types()),
      next_id_(first_id) {}

SharedPane PaneStore::completed(Pane pane, std::vector<Accumulator> states) {
  pane.memory_bytes = kPaneOverheadBytes + pane.groups.capacity() * sizeof(uint32_t);
  for (const Accumulator& state : states) pane.memory_bytes += state.memory_bytes();
  pane.states = std::make_shared<std::vector<Accumulator>>(std::move(states));
  pane.is_sorted = std::ranges::is_sorted(pane.groups);
  if (pane.id == 0 && next_id_ != 0) pane.id = next_id_++;
  return std::make_shared<Pane>(std::move(pane));
}

void PaneStore::add(std::span<const PackedPane> packed) {
  for (const PackedPane& pane : packed) insert(unpack(pane));
}

void PaneStore::patch(std::span<const PackedPane> packed) {
  ++patch_count_;
  last_patch_.clear();
  for (const PackedPane& pane : packed) last_patch_.push_back(insert(unpack(pane)));
  std::ranges::sort(last_patch_, {}, start_of);
}

void PaneStore::remove(std::span<const Removal> removals) {
  // A sketch has no negative counts.
  const bool can_negate =
      std::ranges::count(set_->def.states, expr::State::Kind::kQuantileSketch, &expr::State::kind) == 0;
  for (const Removal& removal : removals) {
    const SharedPane removed = unpack(removal.removed);
    last_patch_.push_back(negated(*removed));
    if (removed->groups.empty() || (can_negate && removal.dropped.rows == 0)) {
      insert(last_patch_.back());
    } else {
      rewrite(removal, *removed);
    }
  }
  std::ranges::sort(last_patch_, {}, start_of);
}

// States that cannot be negative are empty.
SharedPane PaneStore::negated(const Pane& pane) {
  std::vector<Accumulator> states = empty_states_;
  for (size_t i = 0; i < states.size(); ++i) {
    const expr::State& state = states[i].state();
    states[i].grow(pane.groups.size());
    if (state.invertible() && state.kind != expr::State::Kind::kQuantileSketch)
      states[i].subtract((*pane.states)[i]);
  }
  return completed(
      {.range = pane.range, .records = -pane.records, .groups = pane.groups, .changes = pane.changes},
      std::move(states));
}

// It counts no records.
SharedPane PaneStore::only(const Pane& pane, const std::function<bool(uint32_t group)>& keeps) {
  const Rows kept = rows_where(pane.groups.size(), [&](size_t cell) { return keeps(pane.groups[cell]); });
  Pane part{.range = pane.range, .groups = expr::gather(pane.groups, kept)};
  std::vector<Accumulator> states = empty_states_;
  for (size_t state = 0; state < states.size() && !kept.empty(); ++state)
    states[state] = (*pane.states)[state].take(pane.is_dense ? part.groups : kept);
  return completed(std::move(part), std::move(states));
}

void PaneStore::rewrite(const Removal& removal, const Pane& removed) {
  const auto groups_of = [this](const Batch& keys) {
    Rows groups;
    if (keys.rows > 0) groups_.find(keys, groups);
    std::ranges::sort(groups);
    return groups;
  };
  const Rows dropped = groups_of(removal.dropped);
  const Rows lost = groups_of(removal.lost);
  const auto is_lost = [&](uint32_t group) { return std::ranges::binary_search(lost, group); };
  std::vector<bool> drops(groups_.size());
  for (const uint32_t group : dropped) {
    if (group != kNoGroup) drops[group] = true;
  }
  const auto is_dropped = [&](uint32_t group) -> bool { return drops[group]; };

  uint64_t records = -removed.records;
  uint64_t changes = removed.changes;
  std::vector<SharedPane> parts;
  for (const SharedPane& pane : starting_in(panes_, removal.stretch)) {
    records += pane->records;
    changes += pane->changes;
    parts.push_back(only(*pane, std::not_fn(is_dropped)));
  }
  for (const PackedPane& pane : removal.read_again) parts.push_back(only(*unpack(pane), is_lost));
  if (removal.mended.cell_count > 0) parts.push_back(unpack(removal.mended));
  invariant(!parts.empty(), "removed records were in some pane");

  Pane whole = *join(parts);
  std::vector<Accumulator> states = *whole.states;
  const SharedPane rest = only(removed, std::not_fn(is_dropped));
  Rows cell_of(groups_.size());
  for (uint32_t cell = 0; const uint32_t group : whole.groups)
    cell_of[group] = whole.is_dense ? group : cell++;
  const Rows cells = expr::gather(cell_of, rest->groups);
  for (size_t i = 0; i < states.size() && !cells.empty(); ++i) {
    if (states[i].state().invertible()) states[i].subtract((*rest->states)[i], cells);
  }
  whole.records = records;
  whole.changes = changes;
  whole.id = 0;
  erase(removal.stretch);
  insert(completed(std::move(whole), std::move(states)));
  if (!dropped.empty() && !std::ranges::all_of(set_->def.states, &expr::State::can_undo_merges))
    start_new_generation();
}

SharedPane PaneStore::insert(SharedPane pane) {
  return *panes_.insert(std::ranges::upper_bound(panes_, start_of(pane), {}, start_of), pane);
}

SharedPane PaneStore::unpack(const PackedPane& packed) {
  Pane pane{.range = packed.range,
            .records = packed.records,
            .error = packed.error,
            .changes = packed.changes,
            .id = packed.id};
  std::vector<Accumulator> states = empty_states_;
  if (packed.cell_count > 0) groups_.assign(unpack_cells(packed, states), pane.groups);
  return completed(std::move(pane), std::move(states));
}

void PaneStore::erase(TimeRange range) {
  std::erase_if(panes_, [&](const SharedPane& pane) { return range.contains(pane->range.begin); });
}

SharedPane PaneStore::join(std::span<const SharedPane> parts) {
  if (parts.size() == 1) return parts[0];
  Pane whole{parts[0]->range};
  for (const SharedPane& part : parts) {
    whole.range = hull(whole.range, part->range);
    whole.records += part->records;
    whole.changes += part->changes;
    if (!whole.error) whole.error = part->error;
  }
  if (whole.error) return completed(std::move(whole), empty_states_);

  cell_of_group_.resize(groups_.size(), kNoGroup);
  for (const SharedPane& part : parts) {
    for (const uint32_t group : part->groups) {
      if (cell_of_group_[group] != kNoGroup) continue;
      cell_of_group_[group] = whole.groups.size();
      whole.groups.push_back(group);
    }
  }
  if (kSortedSparseness * whole.groups.size() >= groups_.size() && !std::ranges::is_sorted(whole.groups)) {
    whole.groups = rows_where(
        groups_.size(), [cells = cell_of_group_.data()](size_t group) { return cells[group] != kNoGroup; });
    for (uint32_t cell = 0; cell < whole.groups.size(); ++cell) cell_of_group_[whole.groups[cell]] = cell;
  }
  whole.is_dense = 4 * whole.groups.size() >= 3 * groups_.size();
  std::vector<Accumulator> states =
      whole.is_dense ? dense_sum(parts) : sparse_sum(parts, whole.groups.size());
  for (const uint32_t group : whole.groups) cell_of_group_[group] = kNoGroup;
  whole.groups.shrink_to_fit();
  return completed(std::move(whole), std::move(states));
}

std::vector<Accumulator> PaneStore::dense_sum(std::span<const SharedPane> parts) const {
  std::vector<Accumulator> states = empty_states_;
  for (uint32_t state = 0; state < states.size(); ++state) {
    states[state].grow(groups_.size());
    for (const SharedPane& part : parts) part->add_to(states[state], state);
  }
  return states;
}

// Into the cells that cell_of_group_ gives.
std::vector<Accumulator> PaneStore::sparse_sum(std::span<const SharedPane> parts, size_t cell_count) const {
  std::vector<Accumulator> states = empty_states_;
  for (Accumulator& state : states) state.grow(cell_count);
  for (const SharedPane& part : parts) {
    const Rows cells = expr::gather(cell_of_group_, part->groups);
    const expr::Selection sources = part->is_dense ? expr::Selection(part->groups) : std::nullopt;
    for (size_t state = 0; state < states.size(); ++state)
      states[state].merge((*part->states)[state], cells, sources);
  }
  return states;
}

void PaneStore::compact(TimeRange range, Joining joining) {
  struct Run {
    size_t first;
    size_t count;
    TimeRange range;
    size_t cells;
  };
  const std::span<SharedPane> panes = starting_in(panes_, range);
  if (joining.in_any_order)
    std::ranges::sort(panes, std::greater(), [](const SharedPane& pane) { return pane->groups.size(); });
  std::vector<Run> runs;
  for (size_t i = 0; i < panes.size(); ++i) {
    Run run{i, 1, panes[i]->range, panes[i]->groups.size()};
    for (; !runs.empty(); runs.pop_back()) {
      const Run& before = runs.back();
      const TimeRange both = hull(before.range, run.range);
      if (joining.only_like_sizes && 2 * run.cells < before.cells) break;
      if (joining.only_overlapping && run.range.begin >= before.range.end) break;
      if (both != before.range && both.end > set_->between_edges(both.begin).end) break;
      run = {before.first, before.count + run.count, both, std::max(before.cells, run.cells)};
    }
    runs.push_back(run);
  }
  std::vector<SharedPane> joined;
  joined.reserve(runs.size());
  for (const Run& run : runs) {
    const std::span<SharedPane> parts = panes.subspan(run.first, run.count);
    joined.push_back(join(parts));
    std::ranges::fill(parts, nullptr);
  }
  if (joining.in_any_order) std::ranges::sort(joined, {}, start_of);
  const auto first = panes_.begin() + (panes.data() - panes_.data());
  panes_.erase(std::ranges::move(joined, first).out, first + std::ssize(panes));
}

void PaneStore::thin_before(Timestamp edge) {
  std::vector<Accumulator> later = empty_states_;
  for (Accumulator& state : later) state.grow(groups_.size());
  std::vector<uint8_t> is_unseen(groups_.size(), 1);
  for (SharedPane& shared : starting_in(panes_, {.end = edge}) | std::views::reverse) {
    const Pane& pane = *shared;
    if (pane.groups.empty()) continue;
    std::vector<uint8_t> matters(pane.groups.size());
    for (size_t i = 0; i < matters.size(); ++i) matters[i] = std::exchange(is_unseen[pane.groups[i]], 0);
    const expr::Selection sources = pane.is_dense ? expr::Selection(pane.groups) : std::nullopt;
    for (uint32_t state = 0; state < later.size(); ++state) {
      later[state].flag_changes((*pane.states)[state], pane.groups, sources, matters);
      pane.add_to(later[state], state);
    }
    const Rows kept =
        rows_where(matters.size(), [matters = matters.data()](size_t i) { return matters[i] != 0; });
    if (kept.size() == matters.size()) continue;
    Pane thin{pane.range, pane.records, pane.error, expr::gather(pane.groups, kept)};
    thin.changes = pane.changes;
    std::vector<Accumulator> states = empty_states_;
    for (size_t state = 0; state < states.size() && !kept.empty(); ++state)
      states[state] = (*pane.states)[state].take(pane.is_dense ? thin.groups : kept);
    shared = completed(std::move(thin), std::move(states));
  }
  start_new_generation();
}

void PaneStore::collect_garbage() {
  constexpr size_t kGroupsIgnored = 1024;
  if (groups_.size() < groups_at_last_collection_ * 3 / 2 + kGroupsIgnored && !panes_.empty()) return;
  std::vector<uint8_t> used(groups_.size());
  for (const SharedPane& pane : panes_) {
    for (const uint32_t group : pane->groups) used[group] = 1;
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
      for (uint32_t& group : copy.groups) group = renumbered[group];
      copy.states = pane->sparse_states();
      copy.is_dense = false;
      pane = std::make_shared<Pane>(std::move(copy));
    }
    groups_ = std::move(fewer);
    cell_of_group_ = {};
    last_patch_.clear();
    ++numbering_;
    start_new_generation();
  }
  groups_at_last_collection_ = groups_.size();
}

SharedPanes PaneStore::snapshot() const {
  Panes panes{set_,       generation_,  groups_.keys(), panes_, groups_.memory_bytes(),
              numbering_, patch_count_, last_patch_};
  for (const SharedPane& pane : panes_) panes.memory_bytes += pane->memory_bytes;
  return std::make_shared<Panes>(std::move(panes));
}

}  // namespace millrace::window
