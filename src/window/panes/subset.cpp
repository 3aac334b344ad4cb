#include "window/panes/subset.h"

#include "expr/columns.h"

namespace millrace::window {
namespace {

constexpr uint32_t kNoGroup = expr::GroupTable::kNoGroup;

std::vector<Type> types_at(const PaneSet& set, std::span<const uint32_t> keys) {
  std::vector<Type> types;
  types.reserve(keys.size());
  for (const uint32_t key : keys) types.push_back(set.def.keys[key].type);
  return types;
}

// The first place from `from` on whose group is not below `group`. The groups ascend, and that at `from` is
// not above it. Where they have no gaps, this takes one look.
size_t first_reaching(const Rows& groups, size_t from, uint32_t group) {
  const size_t last = std::min<size_t>(from + (group - groups[from]), groups.size());
  if (last < groups.size() && groups[last] == group) return last;
  const auto between = std::span(groups).subspan(from, last - from);
  return from + (std::ranges::lower_bound(between, group) - between.begin());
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

Subset::Subset(const Batch& keys, Rows groups, Rows states)
    : keys_(keys.take(groups)),
      group_count_(keys.rows),
      groups_(std::move(groups)),
      states_(std::move(states)) {}

Subset::Found Subset::find_in(const Pane& pane) {
  Found found;
  const auto add = [&](size_t place, size_t number) {
    found.cells.push_back(pane.is_dense ? pane.groups[place] : place);
    found.groups.push_back(number);
  };
  const Rows& has = pane.groups;
  if (pane.is_sorted) {
    for (size_t place = 0, number = 0; place < has.size() && number < groups_.size();) {
      if (has[place] == groups_[number]) {
        add(place++, number++);
      } else if (has[place] < groups_[number]) {
        place = first_reaching(has, place, groups_[number]);
      } else {
        number = first_reaching(groups_, number, has[place]);
      }
    }
    return found;
  }
  if (is_wanted_.empty()) {
    is_wanted_.resize(group_count_);
    for (const uint32_t group : groups_) is_wanted_[group] = true;
  }
  for (size_t place = 0; place < has.size(); ++place) {
    if (is_wanted_[has[place]]) add(place, first_reaching(groups_, 0, has[place]));
  }
  return found;
}

SharedPane Subset::cut(const Pane& pane) {
  auto [cells, groups] = find_in(pane);
  if (cells.empty() && !pane.error) return nullptr;
  auto states = std::make_shared<std::vector<expr::Accumulator>>();
  states->reserve(pane.states->size());
  for (const expr::Accumulator& state : *pane.states)
    states->push_back(state.take(std::ranges::binary_search(states_, states->size()) ? cells : RowSpan()));
  return std::make_shared<Pane>(pane.range, pane.records, pane.error, std::move(groups), false,
                                std::move(states));
}

Panes Subset::of(const Panes& panes, TimeRange range) {
  Panes subset{.set = panes.set, .keys = keys_};
  for (const SharedPane& pane : panes.within(range)) {
    const auto [known, is_new] = cut_.try_emplace(pane.get());
    if (is_new) known->second = cut(*pane);
    if (known->second) subset.list.push_back(known->second);
  }
  return subset;
}

}  // namespace millrace::window
