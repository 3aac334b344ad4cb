#include "publication/topic_index.h"

#include <algorithm>

namespace millrace::publication {

const TopicIndex::Stretch* TopicIndex::find(int32_t partition, int64_t offset) const {
  const auto next = stretches_.upper_bound({partition, offset});
  if (next == stretches_.begin()) return nullptr;
  const auto& [start, stretch] = *std::prev(next);
  return start.first == partition && offset < stretch.end ? &stretch : nullptr;
}

void TopicIndex::note(int32_t partition, TopicReader::Offsets offsets, const std::set<Timestamp>& ends) {
  constexpr size_t kStretchBytes = 96;
  while (const Stretch* known = find(partition, offsets.first)) offsets.first = known->end;
  const size_t bytes = charge_.bytes() + kStretchBytes + ends.size() * sizeof(Timestamp);
  if (offsets.first >= offsets.end || bytes > bytes_max_) return;
  stretches_[{partition, offsets.first}] = {offsets.end, {ends.begin(), ends.end()}};
  charge_.set(bytes);
}

int64_t TopicIndex::next_wanted(int32_t partition, int64_t offset, TimeRange ends) const {
  while (const Stretch* stretch = find(partition, offset)) {
    const auto first = std::ranges::lower_bound(stretch->ends, ends.begin);
    if (first != stretch->ends.end() && *first < ends.end) break;
    offset = stretch->end;
  }
  return offset;
}

void TopicIndex::clear() {
  stretches_.clear();
  charge_.set(0);
}

}  // namespace millrace::publication
