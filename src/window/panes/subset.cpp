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
    : keys_(keys.take(groups)), picker_(std::move(groups), std::move(states)) {}

SharedPane Subset::cut(const Pane& pane) {
  Pane part = picker_.cut(pane);
  if (part.cell_count() == 0 && !part.error) return nullptr;
  for (uint32_t& group : part.loose.groups) group = picker_.place_of(group);
  return std::make_shared<Pane>(std::move(part));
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
