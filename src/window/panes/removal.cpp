#include "window/panes/removal.h"

#include "column/flags.h"
#include "expr/columns.h"
#include "expr/runners_up.h"
#include "lsm/rows/keys.h"
#include "window/panes/subset.h"

namespace millrace::window {
namespace {

using expr::Accumulator;
using expr::Expr;
using Kind = expr::State::Kind;
using Flags = std::vector<uint8_t>;

constexpr uint32_t kNoGroup = expr::GroupTable::kNoGroup;

// Sums the cells that various panes have for some groups.
class GroupSums {
 public:
  GroupSums(const PaneSet& set, const expr::GroupTable& groups)
      : states(set.def.states.begin(), set.def.states.end()),
        has(groups.size()),
        groups_(&groups),
        empty_(states) {
    for (Accumulator& state : states) state.grow(groups.size());
  }

  void add(std::span<const PackedPane> panes) {
    for (const PackedPane& pane : panes) {
      if (pane.cell_count == 0) continue;
      States cells = empty_;
      const Batch keys = unpack_cells(pane, cells);
      add(keys, cells);
    }
  }

  void add(const Batch& keys, const States& cells) {
    Rows groups;
    groups_->find(keys, groups);
    const Rows wanted = rows_where(groups.size(), [&](size_t cell) { return groups[cell] != kNoGroup; });
    std::erase(groups, kNoGroup);
    for (const uint32_t group : groups) has[group] = 1;
    for (size_t i = 0; i < states.size() && !groups.empty(); ++i) states[i].merge(cells[i], groups, wanted);
  }

  States states;
  Flags has;

 private:
  const expr::GroupTable* groups_;
  States empty_;
};

Bytes saved_cell(const Accumulator& state, uint32_t group) {
  Buffer out;
  state.take(std::array{group}).save(out);
  return out.share();
}

// Whether a record that is added twice counts as it does once.
bool ignores_repeats(const expr::State& state) {
  return state.distinct || state.picks_a_row() || state.kind == Kind::kDistinctSketch;
}

// By group.
struct Fates {
  explicit Fates(size_t groups) : is_emptied(groups), is_spoilt(groups), is_lost(groups) {}

  void follow_count(const Accumulator& all) {
    const Column left = all.finish();
    const bool counts_every_record = all.state().inputs.empty() && !all.state().filter;
    for (size_t group = 0; const int64_t count : left.as<int64_t>()) {
      remains[group] |= count > 0 ? 1 : 0;
      is_emptied[group++] |= count == 0 && counts_every_record ? 1 : 0;
    }
  }

  // Flags the groups in which this state no longer holds. `runners_up` may be null.
  Flags follow_other(const Accumulator& all, const Accumulator& removed, const Accumulator& added,
                     const Accumulator* runners_up) {
    const Column next = runners_up != nullptr ? runners_up->finish() : Column();
    Flags is_outdated(removed.size());
    const expr::State& state = all.state();
    Flags is_beaten(removed.size());
    if (state.picks_a_row()) removed.flag_changes(all, lsm::consecutive(removed.size()), {}, is_beaten);
    Accumulator none(state);
    none.grow(1);
    const Bytes untouched = saved_cell(none, 0);
    for (uint32_t group = 0; group < removed.size(); ++group) {
      const bool has_next = runners_up != nullptr && !next.is_null(group);
      remains[group] |= is_beaten[group] != 0 || has_next ? 1 : 0;
      if (is_beaten[group] != 0 || is_lost[group] != 0) continue;
      const Bytes trace = saved_cell(removed, group);
      const bool is_made_up = ignores_repeats(state) && trace.view() == saved_cell(added, group).view();
      if (trace.view() == untouched.view() || is_made_up) continue;
      is_outdated[group] = is_spoilt[group] = 1;
      is_lost[group] = has_next ? 0 : 1;
    }
    return is_outdated;
  }

  Flags remains;
  Flags is_emptied;
  Flags is_spoilt;
  Flags is_lost;  // Spoilt beyond mending.
};

const Accumulator* runners_up_in(const States& states, const expr::State& extreme) {
  const std::optional<expr::State> wanted = expr::runners_up_of(extreme);
  const auto found = wanted ? std::ranges::find(states, *wanted, &Accumulator::state) : states.end();
  return found == states.end() ? nullptr : &*found;
}

// The cells of `groups`, with the runners-up in place of the states that are flagged for them.
States mended_cells(const States& all, std::span<const Flags> is_outdated, const Rows& groups) {
  States cells;
  for (size_t i = 0; i < all.size(); ++i) {
    const auto holds = [&](size_t cell) {
      return is_outdated[i].empty() || is_outdated[i][groups[cell]] == 0;
    };
    const Rows kept = rows_where(groups.size(), holds);
    const Rows replaced = rows_where(groups.size(), std::not_fn(holds));
    Accumulator& state = cells.emplace_back(all[i].state());
    state.grow(groups.size());
    if (!kept.empty()) state.merge(all[i], kept, expr::gather(groups, kept));
    if (replaced.empty()) continue;
    const Column next = runners_up_in(all, state.state())->finish(expr::gather(groups, replaced));
    state.add({{next}, replaced.size()}, replaced);
  }
  return cells;
}

}  // namespace

std::optional<Removal> plan_removal(const PaneStore& store, const Panes& stored, TimeRange stretch,
                                    std::span<const PackedPane> removed, const StretchPanes& panes) {
  const auto has_failed = [](const PackedPane& pane) { return pane.error.has_value(); };
  if (std::ranges::any_of(removed, has_failed) || std::ranges::any_of(panes.sealing, has_failed) ||
      std::ranges::any_of(panes.deltas, has_failed) ||
      std::ranges::any_of(stored.within(panes.stored), [](const SharedPane& pane) { return !!pane->error; }))
    return std::nullopt;

  PaneStore joined(stored.set);
  joined.add(removed);
  joined.compact({}, {.in_any_order = true});
  const SharedPanes one = joined.snapshot();
  Removal removal{stretch, one->packed(one->list).front()};
  const Batch& keys = one->keys;
  if (keys.rows == 0) return removal;

  GroupSums gone(*stored.set, joined.groups());
  GroupSums added = gone;
  gone.add(removed);
  added.add(panes.deltas);
  GroupSums all = added;
  all.add(panes.sealing);
  Rows known;
  store.groups().find(keys, known);
  std::erase(known, kNoGroup);
  std::ranges::sort(known);
  const Panes held =
      Subset(stored.keys, std::move(known), lsm::consecutive(all.states.size())).of(stored, panes.stored);
  for (const SharedPane& pane : held.list) all.add(held.keys.take(pane->loose.groups), *pane->loose.states);

  Fates fates(keys.rows);
  fates.remains = added.has;
  for (size_t i = 0; i < all.states.size(); ++i) {
    if (all.states[i].state().invertible()) all.states[i].subtract(gone.states[i]);
  }
  std::vector<Flags> is_outdated(all.states.size());
  for (size_t i = 0; i < all.states.size(); ++i) {
    const expr::State& state = all.states[i].state();
    if (!state.invertible()) {
      is_outdated[i] = fates.follow_other(all.states[i], gone.states[i], added.states[i],
                                          runners_up_in(all.states, state));
    } else if (state.kind == Kind::kCount) {
      fates.follow_count(all.states[i]);
    }
  }
  Rows dropped;
  Rows lost;
  Rows mended;
  for (uint32_t group = 0; group < keys.rows; ++group) {
    if (fates.is_spoilt[group] == 0 && fates.remains[group] != 0) continue;
    dropped.push_back(group);
    if (fates.is_emptied[group] != 0) continue;
    (fates.is_lost[group] != 0 || fates.remains[group] == 0 ? lost : mended).push_back(group);
  }
  removal.dropped = keys.take(dropped);
  removal.lost = keys.take(lost);
  if (!mended.empty())
    removal.mended = pack(stretch, 0, keys.take(mended), mended_cells(all.states, is_outdated, mended));
  return removal;
}

void KeyValues::add(const Batch& keys) {
  by_key_.resize(keys.columns.size());
  for (size_t i = 0; i < by_key_.size(); ++i) {
    for (size_t row = 0; row < keys.rows; ++row) by_key_[i].insert(expr::constant(keys.columns[i], row));
  }
}

size_t KeyValues::count() const {
  size_t count = 0;
  for (const std::set<Expr>& values : by_key_) count += values.size();
  return count;
}

SharedPaneSet KeyValues::narrow(const PaneSet& set) const {
  PaneSetDef def = set.def;
  for (size_t i = 0; i < def.keys.size(); ++i) {
    const Expr& key = def.keys[i];
    std::set<Expr> values = by_key_[i];
    const bool has_null = std::erase_if(values, std::mem_fn(&Expr::is_null)) > 0;
    std::vector<Expr> listed{key};
    listed.insert(listed.end(), values.begin(), values.end());
    const Expr is_listed = values.empty() ? expr::boolean(false) : expr::call("in", std::move(listed));
    def.filter.push_back(has_null ? expr::call("or", {expr::call("is null", {key}), is_listed}) : is_listed);
  }
  return std::make_shared<PaneSet>(std::move(def));
}

}  // namespace millrace::window
