#include "feed/key_order.h"

#include <bitset>

#include "base/handle.h"
#include "base/simd.h"
#include "column/flags.h"
#include "column/kernels.h"

namespace millrace::feed {
namespace {

using partition::Outcome;

constexpr uint64_t kNumberBits = UINT16_MAX;
constexpr uint64_t kUsed = kNumberBits + 1;  // Set in every slot that is not empty.
constexpr size_t kSlotsPerKey = 3;
constexpr size_t kPrefetchDistance = 16;

template <class T>
std::pair<int64_t, int64_t> least_and_greatest(std::span<const T> values) {
  return vectorized([values] {
    T least = std::numeric_limits<T>::max();
    T greatest = std::numeric_limits<T>::min();
    for (const T value : values) {
      least = std::min(least, value);
      greatest = std::max(greatest, value);
    }
    return std::pair<int64_t, int64_t>(least, greatest);
  });
}

std::pair<int64_t, int64_t> range_of(const Column& column) {
  if (column.type.layout() == Layout::kInt64) return least_and_greatest(column.as<int64_t>());
  if (column.type.layout() == Layout::kInt32) return least_and_greatest(column.as<int32_t>());
  return {INT64_MIN, INT64_MAX};
}

// The column has a range.
Rows rows_with(int64_t value, const Column& column) {
  const auto among = [value](auto values) {
    return rows_where(values.size(), [values, value](size_t row) { return values[row] == value; });
  };
  return column.type.layout() == Layout::kInt64 ? among(column.as<int64_t>()) : among(column.as<int32_t>());
}

size_t home_of(uint64_t hash, size_t slots) { return ((hash >> 32) * slots) >> 32; }

// The slot that has this hash, or else the empty one where it belongs.
uint64_t& slot_for(uint64_t entry, std::span<uint64_t> slots) {
  size_t at = home_of(entry, slots.size());
  while (slots[at] != 0 && (slots[at] ^ entry) > kNumberBits) at = at + 1 == slots.size() ? 0 : at + 1;
  return slots[at];
}

}  // namespace

Task<std::vector<Outcome>> KeyOrder::write(Batch rows, Send send) {
  const size_t count = rows.rows;
  if (last_number_ % (1 << 15) == 0 && !slots_.empty())
    rebuild(0);  // Before the numbers in old slots come round again.
  const auto part = parts_.insert(parts_.end(), {.number = ++last_number_, .keys = {.rows = count}});
  for (const uint32_t column : key_) part->keys.columns.push_back(rows.columns[column]);
  rows = {};
  bool is_answered = false;
  const auto ending = on_release([&] {
    part->has_failed = !is_answered;
    if (is_answered || count == 0) parts_.erase(part);
    ended_.notify();
  });

  const Instant began = runtime_.now();
  for (const uint16_t number : find_earlier(*part)) {
    while (const Part* earlier = find(number)) {
      if (earlier->has_failed) co_return std::vector(count, Outcome::kUnacknowledged);
      co_await ended_.wait();
    }
  }
  std::vector<Outcome> outcomes = co_await send(runtime_.now() - began);
  is_answered = partition::count_outcomes(outcomes)[std::to_underlying(Outcome::kUnacknowledged)] == 0;
  co_return outcomes;
}

bool KeyOrder::may_overlap(Part& a, Part& b) {
  for (Part* part : {&a, &b}) {
    if (part->ranges.empty())
      std::ranges::transform(part->keys.columns, std::back_inserter(part->ranges), range_of);
  }
  std::optional<size_t> touching;
  for (size_t column = 0; column < a.ranges.size(); ++column) {
    const int64_t least = std::max(a.ranges[column].first, b.ranges[column].first);
    const int64_t greatest = std::min(a.ranges[column].second, b.ranges[column].second);
    if (least > greatest) return false;
    if (least == greatest && a.ranges[column] != b.ranges[column]) touching = column;
  }
  if (!touching) return true;
  // Sorted input is usually cut among the rows of one meter or one time, and then only those can meet.
  const int64_t shared = std::max(a.ranges[*touching].first, b.ranges[*touching].first);
  Part of_a{.keys = a.keys.take(rows_with(shared, a.keys.columns[*touching]))};
  Part of_b{.keys = b.keys.take(rows_with(shared, b.keys.columns[*touching]))};
  return may_overlap(of_a, of_b);
}

// An earlier part that is listed only now overlapped no other so far, so it takes no key from one.
KeyOrder::Numbers KeyOrder::find_earlier(Part& part) {
  bool overlaps = false;
  for (Part& earlier : parts_) {
    if (&earlier == &part || !may_overlap(earlier, part)) continue;
    overlaps = true;
    if (!earlier.is_listed) list(earlier);
  }
  return overlaps ? list(part) : Numbers();
}

// Gives the parts that had its keys until now.
KeyOrder::Numbers KeyOrder::list(Part& part) {
  std::vector<uint64_t> hashes(part.keys.rows);
  for (const Column& column : part.keys.columns) mix_hashes(column, hashes);
  if ((slots_used_ + hashes.size()) * 3 >= slots_.size() * 2) rebuild(hashes.size());
  part.is_listed = true;
  const std::span slots(slots_);
  Numbers others;
  for (size_t row = 0; row < hashes.size(); ++row) {
    if (row + kPrefetchDistance < hashes.size())
      __builtin_prefetch(&slots[home_of(hashes[row + kPrefetchDistance], slots.size())]);
    const uint64_t entry = (hashes[row] & ~kNumberBits) | kUsed | part.number;
    const uint64_t before = std::exchange(slot_for(entry, slots), entry);
    if (before == 0 || before == entry) continue;
    const auto number = static_cast<uint16_t>(before);
    if (std::ranges::count(others, number) == 0 && find(number) != nullptr) others.push_back(number);
  }
  slots_used_ += hashes.size();
  return others;
}

// Drops the keys of ended parts, and leaves room for `rows` more.
void KeyOrder::rebuild(size_t rows) {
  std::bitset<kNumberBits + 1> is_kept;
  slots_used_ = 0;
  for (const Part& part : parts_) {
    is_kept[part.number] = part.is_listed;
    slots_used_ += part.is_listed ? part.keys.rows : 0;
  }
  std::vector<uint64_t> old =
      std::exchange(slots_, std::vector<uint64_t>((slots_used_ + rows) * kSlotsPerKey + 1));
  // Without a branch, since about every other slot is kept.
  size_t kept = 0;
  for (const uint64_t entry : old) {
    old[kept] = entry;
    kept += static_cast<size_t>(entry != 0) & static_cast<size_t>(is_kept[entry & kNumberBits]);
  }
  for (const uint64_t entry : std::span(old).first(kept)) slot_for(entry, slots_) = entry;
}

const KeyOrder::Part* KeyOrder::find(uint16_t number) const {
  const auto found = std::ranges::find(parts_, number, &Part::number);
  return found == parts_.end() ? nullptr : &*found;
}

}  // namespace millrace::feed
