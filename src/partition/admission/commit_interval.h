// How long a beat should be, by the load.
#pragma once

#include <optional>

#include "base/time.h"

namespace millrace::partition {

// The more rows come, the longer it pays to gather them. But senders that wait for each answer come back just
// after a beat, and the rest of it only holds them up. So now and then a beat is watched, to see whether its
// second half brings anything.
//
// Periods are powers of two, so that nodes with different ones still beat together.
class CommitInterval {
 public:
  // With a commit after it, that keeps acknowledgements within 50 ms.
  static constexpr Duration kPeriodMax = 32ms;
  static constexpr Duration kMemory = 200ms;

  Duration period() const { return period_; }
  // Whether it wants to be told when the next beat is half over, or that it was before anything came.
  bool is_watching() const { return unwatched_beats_ == 0; }

  // By its sender's whole batch, since in a large cluster a flood brings each node few rows but many
  // requests.
  void note_request(size_t batch_rows);
  void note_halfway() { requests_by_halfway_ = requests_; }
  void note_empty_half() { requests_by_halfway_ = 0; }
  void note_beat(Instant now);

 private:
  void judge(size_t early, size_t late);

  Duration period_{};
  Duration fruitful_period_ = kPeriodMax;
  double rows_per_second_ = 0;
  Instant beat_at_;

  // Since the last beat.
  size_t rows_ = 0;
  size_t requests_ = 0;
  std::optional<size_t> requests_by_halfway_;

  // Requests in each half of the beats that were watched since the last verdict.
  size_t early_ = 0;
  size_t late_ = 0;
  int unwatched_beats_ = 0;  // To come.
};

}  // namespace millrace::partition
