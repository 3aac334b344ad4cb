#include "column/decimals.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/simd.h"

namespace millrace {
namespace {

constexpr double kPowersOfTen[Decimals::kNone] = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

int64_t restored_bits(int64_t digits, double power, bool single) {
  const double value = static_cast<double>(digits) / power;
  return std::bit_cast<int64_t>(single ? static_cast<float>(value) : value);
}

}  // namespace

bool Decimals::convert_exactly(std::span<const double> values, int64_t* integers) const {
  if (places == kNone) {
    std::memcpy(integers, values.data(), values.size_bytes());
    return true;
  }
  return vectorized([values, integers, power = kPowersOfTen[places], single = single] {
    int64_t differences = 0;
    for (size_t i = 0; i < values.size(); ++i) {
      const double value = values[i];
      const double scaled = std::nearbyint(value * power);
      const auto digits = static_cast<int64_t>(std::abs(scaled) < 0x1p52 ? scaled : 0);
      integers[i] = digits;
      differences |= restored_bits(digits, power, single) ^ std::bit_cast<int64_t>(value);
    }
    return differences == 0;
  });
}

Decimals Decimals::convert(std::span<const double> values, bool single, int64_t* integers) {
  const auto sample = values.first(std::min<size_t>(values.size(), 8));
  Decimals decimals{0, single};
  while (!decimals.convert_exactly(sample, integers) || !decimals.convert_exactly(values, integers))
    ++decimals.places;
  return decimals;
}

uint64_t Decimals::restored(uint64_t slot) const {
  return places == kNone ? slot : restored_bits(static_cast<int64_t>(slot), kPowersOfTen[places], single);
}

void Decimals::restore(std::span<int64_t> slots) const {
  if (places == kNone) return;
  vectorized([slots, power = kPowersOfTen[places], single = single] {
    for (int64_t& slot : slots) slot = restored_bits(slot, power, single);
  });
}

}  // namespace millrace
