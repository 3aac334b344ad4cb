// Measurements are mostly short decimals, which pack far better as integers than as doubles.
#pragma once

#include <cstdint>
#include <span>

namespace millrace {

// How the doubles of a column map to integers, such that every one comes back bit for bit.
struct Decimals {
  // Says that the integers are the doubles' own bits.
  static constexpr uint8_t kNone = 10;

  uint8_t places = kNone;
  bool single = false;  // The column holds floats.

  // Chooses the fewest places that will do, and writes the integers.
  static Decimals convert(std::span<const double> values, bool single, int64_t* integers);
  // False if these places will not do.
  bool convert_exactly(std::span<const double> values, int64_t* integers) const;
  // Turns integers back into doubles, in place.
  void restore(std::span<int64_t> slots) const;
  uint64_t restored(uint64_t slot) const;
};

}  // namespace millrace
