// Seeded randomness that gives the same numbers on every machine.
#pragma once

#include <cstdint>
#include <iterator>

namespace millrace::grid {

// SplitMix64's finalizer.
constexpr uint64_t scramble(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

// The numbers that belong to one subject, such as a meter or one of its readings.
class Dice {
 public:
  constexpr Dice(uint64_t seed, uint64_t subject) : state_(scramble(seed + subject * kStep)) {}

  constexpr uint64_t next() { return scramble(state_ += kStep); }
  // From 0 to limit - 1.
  constexpr int64_t below(int64_t limit) {
    return static_cast<int64_t>(static_cast<unsigned __int128>(next()) * static_cast<uint64_t>(limit) >> 64);
  }
  constexpr int64_t between(int64_t least, int64_t greatest) { return least + below(greatest - least + 1); }
  constexpr bool percent(double chance) { return static_cast<double>(below(1'000'000)) < chance * 10'000; }

  template <class Choices>
  constexpr auto pick(const Choices& choices) {
    return choices[below(std::ssize(choices))];
  }

 private:
  static constexpr uint64_t kStep = 0x9e3779b97f4a7c15;

  uint64_t state_;
};

}  // namespace millrace::grid
