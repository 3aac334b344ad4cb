// What one subscriber has of a view's latest closed windows, so that none is sent again unchanged.
#pragma once

#include <deque>

#include "window/subscribe/baselines.h"

namespace millrace::window {

struct SentWindow {
  enum class State : uint8_t {
    kSent,     // By this subscription. Or it was empty, and has had no message.
    kEarlier,  // If the subscriber has it, that is from an earlier subscription, or from long ago.
    kInDoubt,  // It has failed, or has changed without its rows being sent. So it must next come whole.
  };

  // Whether the baseline and its patches are all still kept.
  bool has_baseline() const;

  Timestamp end;
  uint32_t revision = 0;  // Of its last message, or one that is no lower. Zero if it has had none.
  State state = State::kSent;
  std::optional<uint64_t> digest;  // Of its rows, if that is known. See digest_of().
  Baselines::Baseline baseline;
  bool was_compared = false;  // Its last message had the rows in which a version that was read differed.
  // The `before` and `after` of each WindowChange that has been sent on top of the baseline.
  std::vector<std::pair<Baselines::Baseline, Baselines::Baseline>> patches;
};

class SentWindows {
 public:
  explicit SentWindows(Runtime& runtime) : charge_(runtime.memory()) {}

  // Forgets all, and from now on keeps `count_max`. Those that end after `through` are yet to be sent.
  void begin(Timestamp through, size_t count_max);
  SentWindow find(Timestamp end) const;
  void note(SentWindow window);
  // The subscriber was told that these have changed, so it may have any version of them.
  void doubt(TimeRange ends);
  Timestamp complete_after() const { return complete_after_; }
  Timestamp doubted_through() const { return doubted_through_; }

 private:
  void forget_oldest();

  size_t count_max_ = 0;
  std::deque<SentWindow> windows_;  // By end.
  Timestamp complete_after_;        // A window that ends later, and is not among them, has had no message.
  Timestamp doubted_through_ = kBeginningOfTime;
  uint32_t forgotten_revision_ = 1;
  MemoryCharge charge_;
};

}  // namespace millrace::window
