#include "partition/table/dimension.h"

#include <algorithm>

namespace millrace::partition {
namespace {

constexpr size_t kRejoinsMax = 32;

}  // namespace

DimensionPtr Dimensions::find(TableId id) const {
  if (empty()) return nullptr;
  const auto found = states_->find(id);
  return found == states_->end() ? nullptr : found->second;
}

const Dimension& Dimensions::at(TableId id) const {
  if (const DimensionPtr state = find(id)) return *state;
  throw Error(sqlstate::kUnavailable, "a dimension has not reached every partition yet");
}

Dimensions Dimensions::with(TableId id, DimensionPtr state) const {
  if (find(id) == state) return *this;
  auto states = empty() ? std::map<TableId, DimensionPtr>() : *states_;
  states.erase(id);
  if (state) states.emplace(id, std::move(state));
  Dimensions changed;
  if (!states.empty()) changed.states_ = std::make_shared<decltype(states)>(std::move(states));
  return changed;
}

void RejoinHistory::add(TimeRange times, uint64_t position) {
  std::vector<Entry> cut{{times, position}};
  for (const auto& [old, at] : entries) {
    if (old.begin < times.begin) cut.push_back({{old.begin, std::min(old.end, times.begin)}, at});
    if (old.end > times.end) cut.push_back({{std::max(old.begin, times.end), old.end}, at});
  }
  std::ranges::sort(cut, {}, &Entry::times);
  for (; cut.size() > kRejoinsMax; cut.erase(cut.begin()))
    cut[1] = {{cut[0].times.begin, cut[1].times.end}, std::max(cut[0].position, cut[1].position)};
  entries = std::move(cut);
}

uint64_t RejoinHistory::last_within(TimeRange times) const {
  uint64_t last = 0;
  for (const Entry& entry : entries) {
    if (entry.times.overlaps(times)) last = std::max(last, entry.position);
  }
  return last;
}

}  // namespace millrace::partition
