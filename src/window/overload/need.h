// How many processors a pane set needs on this node to keep up. What it gets says nothing of that once it is
// behind, so the need is its measured price times the pace of its table.
#pragma once

#include <deque>

#include "window/definition/costs.h"

namespace millrace::window {

// For each second. A backlog counts as if it went at twice the clock's pace, to which late finals slow it.
struct TablePace {
  double records = 0;
  double event_seconds = 0;
};

// The pace is zero unless event time keeps moving, so a single load has none, however large it is.
class PaceMeter {
 public:
  // Call it about every second, with the records that have come since the last call.
  void note(Instant now, Timestamp event_time, uint64_t records);
  TablePace pace() const;

 private:
  struct Sample {
    Instant at;
    Timestamp event_time;
    uint64_t records;
  };

  std::deque<Sample> moves_;
  uint64_t records_ = 0;
};

// It follows recent work, and stands still while there is none.
class Price {
 public:
  void note(const SetCost::Spent& spent);
  // Without revisions.
  double processors_at(TablePace pace) const;

 private:
  struct Ratio {
    void add(double more_seconds, double more_units);
    double seconds_per_unit() const { return units > 0 ? seconds / units : 0; }

    double seconds = 0;
    double units = 0;
  };

  Ratio per_record_;
  Ratio per_event_second_;
};

inline double in_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace millrace::window
