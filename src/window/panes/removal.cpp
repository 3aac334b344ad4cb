#include "window/panes/removal.h"

#include "column/flags.h"
#include "lsm/rows/keys.h"
#include "window/panes/subset.h"

namespace millrace::window {
namespace {

using expr::Accumulator;
using expr::Expr;
using Kind = expr::State::Kind;
using States = std::vector<Accumulator>;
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
  explicit Fates(size_t groups) : is_emptied(groups), is_spoilt(groups) {}

  void follow_count(Accumulator all, const Accumulator& removed) {
    all.subtract(removed);
    const Column left = all.finish();
    const bool counts_every_record = all.state().inputs.empty() && !all.state().filter;
    for (size_t group = 0; const int64_t count : left.as<int64_t>()) {
      remains[group] |= count > 0 ? 1 : 0;
      is_emptied[group++] |= count == 0 && counts_every_record ? 1 : 0;
    }
  }

  void follow_other(const Accumulator& all, const Accumulator& removed, const Accumulator& added) {
    const expr::State& state = all.state();
    Flags is_beaten(removed.size());
    if (state.picks_a_row()) removed.flag_changes(all, lsm::consecutive(removed.size()), {}, is_beaten);
    Accumulator none(state);
    none.grow(1);
    const Bytes untouched = saved_cell(none, 0);
    for (uint32_t group = 0; group < removed.size(); ++group) {
      remains[group] |= is_beaten[group];
      if (is_beaten[group] != 0 || is_spoilt[group] != 0) continue;
      const Bytes trace = saved_cell(removed, group);
      const bool is_made_up = ignores_repeats(state) && trace.view() == saved_cell(added, group).view();
      is_spoilt[group] = trace.view() == untouched.view() || is_made_up ? 0 : 1;
    }
  }

  Flags remains;
  Flags is_emptied;
  Flags is_spoilt;
};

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
  removal.records_before = stored.records_within(panes.stored);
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
  const Panes held = subset_of(stored, panes.stored, stored.keys, known);
  for (const SharedPane& pane : held.list) all.add(held.keys.take(pane->groups), *pane->states);

  Fates fates(keys.rows);
  fates.remains = added.has;
  for (size_t i = 0; i < all.states.size(); ++i) {
    const expr::State& state = all.states[i].state();
    if (!state.invertible()) {
      fates.follow_other(all.states[i], gone.states[i], added.states[i]);
    } else if (state.kind == Kind::kCount) {
      fates.follow_count(all.states[i], gone.states[i]);
    }
  }
  const auto is_dropped = [&](size_t group) {
    return fates.is_spoilt[group] != 0 || fates.remains[group] == 0;
  };
  removal.dropped = keys.take(rows_where(keys.rows, is_dropped));
  removal.lost = keys.take(
      rows_where(keys.rows, [&](size_t group) { return is_dropped(group) && fates.is_emptied[group] == 0; }));
  return removal;
}

SharedPaneSet narrowed_to(const PaneSet& set, const Batch& keys) {
  PaneSetDef def = set.def;
  for (size_t i = 0; i < def.keys.size(); ++i) {
    const Expr& key = def.keys[i];
    std::set<Expr> values;
    for (size_t row = 0; row < keys.rows; ++row) values.insert(expr::constant(keys.columns[i], row));
    const bool has_null = std::erase_if(values, std::mem_fn(&Expr::is_null)) > 0;
    std::vector<Expr> listed{key};
    listed.insert(listed.end(), values.begin(), values.end());
    const Expr is_listed = values.empty() ? expr::boolean(false) : expr::call("in", std::move(listed));
    def.filter.push_back(has_null ? expr::call("or", {expr::call("is null", {key}), is_listed}) : is_listed);
  }
  return std::make_shared<PaneSet>(std::move(def));
}

}  // namespace millrace::window
