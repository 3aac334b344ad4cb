#include "window/scan/pair_numbers.h"

namespace millrace::window {

void PairNumbers::make_room(size_t pairs) {
  constexpr size_t kSlotsPerPair = 4;
  constexpr size_t kPairsMin = 32;
  pairs_.resize(std::bit_ceil(std::max(pairs, kPairsMin)));
  slots_.assign(pairs_.size() * kSlotsPerPair, 0);
  shift_ = 32 - std::countr_zero(slots_.size());
  for (uint32_t number = 0; number < size_; ++number) slots_[slot_of(pairs_[number], shift_)] = number;
}

void PairNumbers::reset(size_t expected) {
  size_ = 0;
  make_room(expected);
}

}  // namespace millrace::window
