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

// Finds some groups among those of one pane after another.
class Finder {
 public:
  struct Found {
    Rows places;  // Among the pane's groups.
    Rows wanted;  // The same, among those wanted.
  };

  Finder(const Rows& wanted, size_t group_count) : wanted_(wanted), group_count_(group_count) {}

  Found in(const Pane& pane) {
    if (pane.is_sorted && wanted_.size() < pane.groups.size()) return search(pane.groups);
    if (is_wanted_.empty()) {
      is_wanted_.resize(group_count_);
      for (const uint32_t group : wanted_) is_wanted_[group] = true;
    }
    Found found;
    for (uint32_t place = 0; place < pane.groups.size(); ++place) {
      if (!is_wanted_[pane.groups[place]]) continue;
      found.places.push_back(place);
      found.wanted.push_back(std::ranges::lower_bound(wanted_, pane.groups[place]) - wanted_.begin());
    }
    return found;
  }

 private:
  Found search(const Rows& groups) const {
    Found found;
    auto next = groups.begin();
    for (uint32_t i = 0; i < wanted_.size(); ++i) {
      next = std::lower_bound(next, groups.end(), wanted_[i]);
      if (next == groups.end() || *next != wanted_[i]) continue;
      found.places.push_back(next - groups.begin());
      found.wanted.push_back(i);
    }
    return found;
  }

  const Rows& wanted_;
  size_t group_count_;
  std::vector<bool> is_wanted_;
};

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

Panes subset_of(const Panes& panes, TimeRange range, const Batch& keys, const Rows& groups) {
  Panes subset{.set = panes.set, .keys = keys.take(groups)};
  Finder finder(groups, keys.rows);
  for (const SharedPane& pane : panes.within(range)) {
    auto [places, wanted] = finder.in(*pane);
    if (places.empty() && !pane->error) continue;
    if (pane->is_dense) places = expr::gather(pane->groups, places);
    auto states = std::make_shared<std::vector<expr::Accumulator>>();
    for (const expr::Accumulator& state : *pane->states) states->push_back(state.take(places));
    subset.list.push_back(std::make_shared<Pane>(pane->range, pane->records, pane->error, std::move(wanted),
                                                 false, std::move(states)));
  }
  return subset;
}

}  // namespace millrace::window
