#include "window/panes/subset.h"

#include "column/flags.h"
#include "expr/columns.h"
#include "window/panes/block_memo.h"

namespace millrace::window {
namespace {

constexpr uint32_t kNoGroup = expr::GroupTable::kNoGroup;
// With fewer groups than one in this many, a subset would not even decode most blocks of a pane.
constexpr size_t kGroupsPerSummedMax = 1024;

std::vector<Type> types_at(const PaneSet& set, std::span<const uint32_t> keys) {
  std::vector<Type> types;
  types.reserve(keys.size());
  for (const uint32_t key : keys) types.push_back(set.def.keys[key].type);
  return types;
}

}  // namespace

Siblings::Siblings(const PaneSet& set, std::vector<uint32_t> keys)
    : keys_(std::move(keys)), families_(types_at(set, keys_)) {}

Rows Siblings::of(const Panes& panes, const Rows& groups) {
  if (family_.size() < panes.keys.rows) {
    Batch keys{.rows = panes.keys.rows};
    for (const uint32_t key : keys_) keys.columns.push_back(panes.keys.columns[key]);
    Rows added;
    families_.assign(keys.slice(family_.size(), keys.rows), added);
    youngest_.resize(families_.size(), kNoGroup);
    for (const uint32_t family : added) {
      older_.push_back(std::exchange(youngest_[family], family_.size()));
      family_.push_back(family);
    }
  }
  Rows families = expr::gather(family_, groups);
  std::ranges::sort(families);
  families.erase(std::ranges::unique(families).begin(), families.end());
  Rows all;
  for (const uint32_t family : families) {
    for (uint32_t group = youngest_[family]; group != kNoGroup; group = older_[group]) all.push_back(group);
  }
  std::ranges::sort(all);
  return all;
}

size_t Siblings::memory_bytes() const {
  return families_.memory_bytes() +
         (family_.capacity() + older_.capacity() + youngest_.capacity()) * sizeof(uint32_t);
}

Rows groups_of_classes(const Panes& panes, const ClassMask& classes) {
  if (!panes.set->def.has_class_key() || panes.keys.rows == 0) return expr::all_rows(panes.keys.rows);
  return rows_where(panes.keys.rows, [of_group = panes.keys.columns.back().as<int32_t>().data(),
                                      mask = classes.data()](size_t i) { return mask[of_group[i]] != 0; });
}

Subset::Subset(const Batch& keys, Rows groups, Rows states)
    : keys_(keys.take(groups)), states_(states), picker_(std::move(groups), std::move(states)) {}

SharedPane Subset::cut(const Pane& pane) {
  Pane part = picker_.cut_by_place(pane);
  if (part.cell_count() == 0 && !part.error) return nullptr;
  return std::make_shared<Pane>(std::move(part));
}

void Subset::add_cuts(std::span<const SharedPane> panes, Panes& subset) {
  for (const SharedPane& pane : panes) {
    const auto [known, is_new] = cut_.try_emplace(pane.get());
    if (is_new) known->second = cut(*pane);
    if (known->second) subset.list.push_back(known->second);
  }
}

Panes Subset::of(const Panes& panes, TimeRange range) {
  Panes subset{.set = panes.set, .keys = keys_};
  add_cuts(panes.within(range), subset);
  return subset;
}

// Adds up a subset's cells of some stretches, from the sums that a BlockMemo keeps of them.
class Subset::Sum {
 public:
  Sum(const Panes& panes, const Subset& subset)
      : group_count_(panes.keys.rows), groups_(subset.picker_.groups()), wanted_states_(subset.states_) {}

  // `name` is the memo's for the stretch.
  void add(std::span<const SharedPane> stretch, const void* name) {
    const States& blank = states_like(**std::ranges::max_element(stretch, {}, &Pane::cell_count));
    if (states_.empty()) begin(blank, stretch.front()->range);
    for (const SharedPane& pane : stretch) {
      pane_.range = hull(pane_.range, pane->range);
      pane_.records += pane->records;
      if (!pane_.error) pane_.error = pane->error;
    }
    // The sum may be from before the store gained groups.
    const auto present = BlockMemo::of(name, 0, [&] { return present_in(stretch); });
    const RowSpan all = groups_;
    const Rows places =
        rows_where(std::ranges::lower_bound(all, present->flags.size()) - all.begin(),
                   [all, flags = present->flags.data()](size_t i) { return flags[all[i]] != 0; });
    if (places.empty()) return;
    const Rows groups = expr::gather(all, places);
    for (const uint32_t place : places) has_cell_[place] = 1;
    for (const uint32_t state : wanted_states_) {
      const auto sum = BlockMemo::of(name, state, [&] {
        expr::Accumulator cells = blank[state].take({});
        cells.grow(group_count_);
        for (const SharedPane& pane : stretch) pane->add_to(cells, state);
        return cells;
      });
      states_[state].merge(*sum, places, groups);
    }
  }

  // Adds it to `subset` as one pane, and starts afresh.
  void finish(Panes& subset) {
    if (states_.empty()) return;
    Rows groups =
        rows_where(has_cell_.size(), [flags = has_cell_.data()](size_t i) { return flags[i] != 0; });
    if (groups.size() < has_cell_.size()) {
      for (const uint32_t state : wanted_states_) states_[state] = states_[state].take(groups);
    }
    pane_.loose = {std::move(groups), std::make_shared<States>(std::exchange(states_, {}))};
    if (pane_.cell_count() > 0 || pane_.error)
      subset.list.push_back(std::make_shared<Pane>(std::move(pane_)));
  }

 private:
  static const States& states_like(const Pane& pane) {
    return pane.packed ? pane.packed->blank() : *pane.loose.states;
  }

  void begin(const States& like, TimeRange range) {
    pane_ = {range};
    has_cell_.assign(groups_.size(), 0);
    states_.reserve(like.size());
    for (const expr::Accumulator& state : like) states_.push_back(state.take({}));
    for (const uint32_t state : wanted_states_) states_[state].grow(has_cell_.size());
  }

  BlockMemo::Present present_in(std::span<const SharedPane> stretch) const {
    BlockMemo::Present present{std::vector<uint8_t>(group_count_)};
    for (const SharedPane& pane : stretch) {
      pane->for_each_group([flags = present.flags.data()](RowSpan groups) {
        for (const uint32_t group : groups) flags[group] = 1;
      });
    }
    return present;
  }

  size_t group_count_;
  RowSpan groups_;
  RowSpan wanted_states_;
  Pane pane_;
  States states_;  // By place, like the next. Empty until a stretch is added.
  std::vector<uint8_t> has_cell_;
};

Panes Subset::of_windows(const Panes& panes, TimeRange first, TimeRange last) {
  const PaneSet& set = *panes.set;
  const size_t group_count = panes.keys.rows;
  if (!BlockMemo::is_in_use() || kGroupsPerSummedMax * picker_.groups().size() < group_count ||
      std::ranges::any_of(set.def.states, lists_values))
    return of(panes, hull(first, last));

  Panes subset{.set = panes.set, .keys = keys_};
  Sum sum(panes, *this);
  const TimeRange in_all = intersection(first, last);
  for (std::span rest = panes.within(hull(first, last)); !rest.empty();) {
    const Timestamp start = rest.front()->range.begin;
    const std::span stretch = panes.within({start, set.between_edges(start).end});
    rest = rest.subspan(stretch.size());
    size_t cells = 0;
    for (const SharedPane& pane : stretch) cells += pane->cell_count();
    const bool is_dense = 2 * cells > group_count;
    const void* name = is_dense ? BlockMemo::name_of_sum(stretch, group_count * set.cell_bytes) : nullptr;
    if (name != nullptr) sum.add(stretch, name);
    if (name == nullptr || rest.empty() || !in_all.contains(start) ||
        !in_all.contains(rest.front()->range.begin))
      sum.finish(subset);
    if (name == nullptr) add_cuts(stretch, subset);
  }
  return subset;
}

}  // namespace millrace::window
