#include "partition/replica/repeats.h"

#include <algorithm>
#include <bit>

namespace millrace::partition {
namespace {

constexpr size_t kSlotBytes = 33;

}  // namespace

// A table has a power of two of slots, of which a little over three quarters can be used. While it doubles,
// it takes half as much again.
Repeats::Repeats(size_t bytes_max)
    : firsts_max_(std::bit_floor(std::max<size_t>(bytes_max / kSlotBytes * 2 / 3, 16)) / 4 * 3) {}

void Repeats::add(uint64_t row, Int128 digest, int64_t arrival) {
  const auto [entry, is_new] = firsts_.try_emplace(digest, First{arrival, row});
  if (!is_new) {
    First later{arrival, row};
    if (arrival < entry->second.arrival) std::swap(later, entry->second);
    if (is_repeat_.size() <= later.row) is_repeat_.resize(later.row + 1);
    is_repeat_[later.row] = true;
  }
  while (firsts_.size() > firsts_max_ && span_ > 0) {
    span_ /= 2;
    // Inserted anew, since a table from which much is erased soon grows.
    std::vector<std::pair<Int128, First>> kept;
    std::ranges::copy_if(firsts_, std::back_inserter(kept),
                         [this](const auto& first) { return place_of(first.first) - low_ <= span_; });
    firsts_.clear();
    firsts_.insert(kept.begin(), kept.end());
  }
}

bool Repeats::end_pass() {
  low_ += span_ + 1;
  if (low_ == 0) firsts_ = Firsts();
  firsts_.clear();
  return low_ == 0;
}

size_t Repeats::memory_bytes() const {
  return firsts_.bucket_count() * kSlotBytes + is_repeat_.capacity() / 8;
}

}  // namespace millrace::partition
