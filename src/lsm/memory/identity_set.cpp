#include "lsm/memory/identity_set.h"

#include <algorithm>
#include <ranges>

#include "base/simd.h"

namespace millrace::lsm {
namespace {

constexpr size_t kBandRows = 512;
constexpr size_t kPrefetchRows = 32;
constexpr size_t kStepRows = 1024;

uint64_t key_apart(uint32_t hash, uint32_t earlier) { return uint64_t{earlier} << 32 | hash; }

}  // namespace

IdentitySet::IdentitySet(size_t rows, TimeRange time) : rows_max_(rows + rows / 4) {
  row_bits_ = std::bit_width(rows_max_ + 1);
  row_mask_ = (Slot{1} << row_bits_) - 1;
  size_t bands = 1;
  if (time != TimeRange{}) {
    bands = rows / kBandRows + 1;
    begin_ = micros(time.begin);
    bands_per_micro_ = (uint64_t{bands} << 32) / (time.end - time.begin).count();
  }
  band_groups_ = (rows + rows / 2) / kGroupSlots / bands + 1;
  groups_.resize(bands * band_groups_);
}

size_t IdentitySet::memory_bytes() const {
  return groups_.size() * sizeof(Group) + apart_.bucket_count() * sizeof(decltype(apart_)::value_type);
}

std::vector<uint32_t> IdentitySet::apart_with(uint32_t hash) const {
  std::vector<uint32_t> rows;
  for (auto found = apart_.find(key_apart(hash, 0)); found != apart_.end();
       found = apart_.find(key_apart(hash, rows.size())))
    rows.push_back(found->second);
  return rows;
}

void IdentitySet::add_apart(uint32_t hash, uint32_t row) {
  // Every version of a corrected key has a row, so counting them one by one would make a rebuild quadratic.
  const auto is_taken = [&](uint32_t earlier) { return apart_.contains(key_apart(hash, earlier)); };
  uint32_t free = 0;
  while (is_taken(free)) free = 2 * free + 1;
  const auto candidates = std::views::iota(free / 2, free + 1);
  apart_.emplace(key_apart(hash, *std::ranges::partition_point(candidates, is_taken)), row);
}

void IdentitySet::add_all(std::span<const int64_t> times, std::span<const uint32_t> hashes, uint32_t first) {
  vectorized([=, this] {
    for (size_t i = 0; i < hashes.size(); ++i) {
      const size_t ahead = std::min(i + kPrefetchRows, hashes.size() - 1);
      __builtin_prefetch(&groups_[place_of(times[ahead], hashes[ahead])], 1);
      add(times[i], hashes[i], first + i);
    }
  });
}

void IdentitySet::prefetch(const Keys& keys) const {
  for (const uint32_t row : keys.rows.first(std::min(kPrefetchRows, keys.rows.size())))
    __builtin_prefetch(&groups_[place_of(keys.times[row], keys.hashes[row])], 1);
}

size_t IdentitySet::enter_new(const Keys& keys, uint32_t first, std::vector<Alike>& others) {
  size_t entered = 0;
  // Returns whether the row was entered after all.
  const auto enter_unusual = [&] [[gnu::noinline]] (const Group& group, unsigned alike, uint32_t row,
                                                    uint32_t number) {
    if (alike != 0) return others.push_back({row, row_in(group.slots[std::countr_zero(alike)])}), false;
    const auto [found, is_new] = apart_.try_emplace(key_apart(keys.hashes[row], 0), number);
    if (!is_new) others.push_back({row, found->second});
    return is_new;
  };
  for (size_t begin = 0; begin < keys.rows.size(); begin += kStepRows) {
    const std::span<uint32_t> step = keys.rows.subspan(begin, std::min(kStepRows, keys.rows.size() - begin));
    entered = vectorized([this, &enter_unusual, step, first, count = entered, rows = keys.rows.data(),
                          times = keys.times, hashes = keys.hashes, groups = groups_.data(),
                          row_mask = row_mask_]() mutable {
      std::array<uint32_t, kStepRows + kPrefetchRows> places;
      std::array<Slot, kStepRows> tags;
      for (size_t i = 0; i < step.size(); ++i) {
        places[i] = place_of(times[step[i]], hashes[step[i]]);
        tags[i] = tag_of(hashes[step[i]]);
      }
      std::fill_n(&places[step.size()], kPrefetchRows, places[0]);
      for (size_t i = 0; i < step.size(); ++i) {
        __builtin_prefetch(&groups[places[i + kPrefetchRows]], 1);
        Group& group = groups[places[i]];
        const unsigned alike = group.holding(tags[i], row_mask);
        const unsigned free = group.free();
        if (alike == 0 && free != 0) [[likely]] {
          group.slots[std::countr_zero(free)] = tags[i] | (first + count + 1);
        } else if (!enter_unusual(group, alike, step[i], first + count)) {
          continue;
        }
        rows[count++] = step[i];
      }
      return count;
    });
  }
  return entered;
}

}  // namespace millrace::lsm
