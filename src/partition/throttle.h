// Holds a table's writes to the rate at which this node computes its views. It does no I/O.
#pragma once

#include "base/time.h"

namespace millrace::partition {

// How the scans fare that add a table's new records to its views.
struct Strain {
  // A final may wait for several in a row.
  static constexpr Duration kLagMax = 2s;

  Duration busy{};             // How long, in all, any has run.
  Duration lag{};              // How long the oldest has, of those that run now.
  Duration processor_time{};   // That those have taken between them.
  double rows_per_second = 0;  // That the oldest has done.
};

// The rows that were taken for each second in which scans ran are what the views can finish. A little more is
// let in while scans are short, and less while they are long.
class Throttle {
 public:
  Throttle(Instant now, const Strain& strain) : seen_at_(now), taken_at_(now), busy_seen_(strain.busy) {}

  // Call it often, while there are writes.
  void observe(Instant now, const Strain& strain);
  // One request may overdraw it.
  void take(size_t rows);

  bool is_closed() const { return is_on() && rows_left_ <= 0; }
  // Whether it has nothing left to remember.
  bool is_idle() const { return !is_on() && seen_at_ - taken_at_ > 1min; }

 private:
  bool is_on() const { return seen_at_ < on_until_; }

  Instant seen_at_;
  Instant taken_at_;
  Instant on_until_;
  Duration busy_seen_;
  double rows_left_ = 0;
  // These three fade.
  double rows_ = 0;
  double busy_seconds_ = 0;
  double lag_seconds_ = 0;
};

}  // namespace millrace::partition
