// When each moment of event time is due.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "grid/workload/delivery.h"

namespace millrace::grid {

inline Instant now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }
inline double in_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

struct PaceOptions {
  double speed = 1;
  // A stretch of the run in which event time runs `burst_factor` times as fast again.
  double burst_at_seconds = 0;
  double burst_seconds = 0;
  double burst_factor = 10;
  // A stretch in which every second feed sends nothing. They then send all that they owe.
  double outage_at_seconds = 0;
  double outage_seconds = 0;
  int tick_ms = 100;
  size_t request_rows_max = SIZE_MAX;

  bool has_outage(int feed) const { return outage_seconds > 0 && feed % 2 == 1; }

  // The event time that has passed after `elapsed`, in seconds, and the reverse.
  double event_seconds(double elapsed) const {
    return speed *
           (elapsed + (burst_factor - 1) * std::clamp(elapsed - burst_at_seconds, 0.0, burst_seconds));
  }
  double elapsed_seconds(double event) const {
    const double in_burst = std::clamp(event / speed - burst_at_seconds, 0.0, burst_seconds * burst_factor);
    return event / speed - in_burst * (1 - 1 / burst_factor);
  }
};

struct Pace {
  PaceOptions options;
  Instant start;
  int64_t event_begin = 0;

  Instant after(double seconds) const { return start + Duration(static_cast<int64_t>(seconds * kSecond)); }
  Instant due(int64_t event_time) const {
    return after(options.elapsed_seconds(static_cast<double>(event_time - event_begin) / kSecond));
  }
  int64_t event_time(Instant at) const {
    return event_begin + static_cast<int64_t>(options.event_seconds(in_seconds(at - start)) * kSecond);
  }
};

// One feed's requests. They are due whether or not the earlier ones have been answered.
class RequestPlan {
 public:
  struct Request {
    std::vector<Delivery> deliveries;
    Instant due;
    int feed = 0;
    Instant send_at;  // When it is due, or after its feed's outage.
  };

  RequestPlan(const Workload& workload, const Pace& pace, int feed, std::span<const Scheduled> owed = {});

  // Empty at the end. A feed that has fallen behind gets several ticks in one request, due with the first.
  std::optional<Request> next();

 private:
  Instant due() const { return pace_.due(queue_.position()) + stagger_; }
  Instant past_outage(Instant due) const;

  const Pace& pace_;
  FeedQueue queue_;
  Duration stagger_;
  Request taken_;
  size_t handed_out_ = 0;
};

}  // namespace millrace::grid
