// The utility's meters, and what each reads. Every reading is a pure function of the seed.
#pragma once

#include <vector>

#include "grid/workload/dice.h"
#include "grid/workload/record.h"

namespace millrace::grid {

inline constexpr int64_t kReportPeriod = 20 * kSecond;
// A reading is stamped up to this long before it is due to be sent.
inline constexpr int64_t kJitterMax = 500 * kMillisecond;
inline constexpr int64_t kDistrictCount = 60;

// `total` cut into `count` uneven parts of at least 1, the largest about `skew` times the mean. Returns the
// count + 1 edges.
std::vector<int64_t> cut_unevenly(int64_t total, int64_t count, double skew, Dice dice);

class Fleet {
 public:
  // What a meter's clock does to its readings. One in a thousand is wrong.
  enum class Clock : uint8_t { kRight, kMinutesAhead, kDaysBehind, kYearsAhead };

  struct Traits {
    int32_t transformer;
    int32_t feeder;
    int32_t district;
    int32_t tariff;  // -1 for none.
  };

  // With `hot_group`, half of all meters hang on feeder 0.
  Fleet(uint64_t seed, int64_t meters, bool hot_group);

  int64_t meters() const { return meters_; }
  int64_t transformers() const { return transformers_; }
  int64_t feeders() const { return std::ssize(district_of_feeder_); }
  static int64_t substation_of(int64_t feeder);
  int64_t district_of(int64_t feeder) const { return district_of_feeder_[feeder]; }
  // Sets the columns that follow from the traits.
  static void place(Record& record, Traits traits);

  // Meters are numbered from 0.
  int64_t meter_id(int64_t meter) const;
  Clock clock(int64_t meter) const;
  // This misses the cache, so look many meters up in a loop of its own.
  Traits traits(int64_t meter) const;
  // The reading that `meter` is due to send at event time `due`.
  Record reading(int64_t meter, Traits traits, int64_t due) const;

 private:
  // 64 consecutive transformers. A table of them all would not stay in any cache.
  struct Block {
    uint64_t feeder_starts = 0;  // A bit for each that is the first on its feeder.
    int64_t feeder_before = 0;
  };

  int64_t clock_error(int64_t meter) const;
  int64_t load_watts(int64_t meter, int64_t tariff, int64_t due, Dice& noise) const;

  uint64_t seed_;
  int64_t meters_;
  bool hot_group_;
  int64_t transformers_ = 0;
  std::vector<Block> blocks_;
  std::vector<uint8_t> district_of_feeder_;
};

}  // namespace millrace::grid
