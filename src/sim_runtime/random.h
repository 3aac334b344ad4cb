// The simulation's source of choices.
#pragma once

#include <random>

#include "base/time.h"

namespace millrace::sim {

// Gives the same sequence for a seed with any standard library, which the standard distributions do not.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t bound) { return next() % bound; }
  bool chance(double probability) { return static_cast<double>(next() >> 11) * 0x1p-53 < probability; }
  // Both ends included.
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  template <class Range>
  auto& pick(Range& range) {
    return *std::next(range.begin(), below(range.size()));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace millrace::sim
