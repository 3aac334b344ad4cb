// Numbers the stretches of time that records fall in.
#pragma once

#include <functional>

#include "base/time.h"
#include "column/column.h"

namespace millrace::window {

// The stretch that holds a time.
using Cuts = std::function<TimeRange(Timestamp)>;

// Stretches get the numbers 0, 1, 2... as they are first asked for.
class Timeline {
 public:
  explicit Timeline(Cuts cuts) : cuts_(std::move(cuts)) {}

  const Cuts& cuts() const { return cuts_; }
  size_t size() const { return stretches_.size(); }
  TimeRange operator[](uint32_t number) const { return stretches_[number]; }

  uint32_t number_of(Timestamp time);
  // There is at least one time.
  void find_numbers(std::span<const int64_t> times, uint32_t* numbers);
  size_t memory_bytes() const;

 private:
  Cuts cuts_;
  std::vector<TimeRange> stretches_;
  std::vector<std::pair<Timestamp, uint32_t>> by_end_;
  // Recent numbers by a few middle bits of the time, since a key's records run through every stretch in turn.
  Rows recent_;
  int recent_shift_ = 0;
};

}  // namespace millrace::window
