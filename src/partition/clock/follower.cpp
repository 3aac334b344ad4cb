#include "partition/clock/follower.h"

namespace millrace::partition {

ClockFollower::ClockFollower(Router& router, TableId table, Describe describe)
    : router_(router),
      table_(table),
      describe_(std::move(describe)),
      started_at_(router.runtime().now()),
      changed_(router.runtime()) {
  tasks_.spawn(follow());
}

bool ClockFollower::in_touch() const { return heard_at_ && router_.runtime().now() - *heard_at_ < 2s; }

std::optional<Timestamp> ClockFollower::sure_time() const {
  if (!sure_time_at_start_) return std::nullopt;
  return *sure_time_at_start_ + (router_.runtime().now() - started_at_);
}

Timestamp ClockFollower::now() const {
  const Runtime& runtime = router_.runtime();
  return sure_time().value_or(heard_at_ ? reading_.now + (runtime.now() - *heard_at_) : runtime.wall_time());
}

bool ClockFollower::is_starting() const { return !heard_at_ && router_.runtime().now() - started_at_ < 1s; }

void ClockFollower::stop() {
  tasks_.cancel();
  changed_.notify();
}

// A reading that was held up on its way looks like a clock set back, and would make good records `future`. So
// a step back is believed only when it lasts.
void ClockFollower::set_time(Timestamp time) {
  const Instant now = router_.runtime().now();
  if (sure_time() > time + 1s) {
    if (!behind_since_) behind_since_ = now;
    if (now - *behind_since_ < 3s) return;
  }
  behind_since_.reset();
  sure_time_at_start_ = time - (now - started_at_);
}

Task<> ClockFollower::follow() {
  Runtime& runtime = router_.runtime();
  const auto make_request = [&] {
    FollowClock request{table_, describe_(), reading_.version};
    request.report.node = router_.rpc().self();
    request.report.wall_time = runtime.wall_time();
    request.report.remembered_time = sure_time();
    return request;
  };
  for (Duration pause = 0ms;; pause = 100ms) {
    co_await sleep(runtime, pause);
    try {
      while (std::optional<ClockReading> reading = co_await ask_clock(router_, table_, 1s, make_request)) {
        if (reading->version < reading_.version) break;  // From a deposed leader.
        reading_ = std::move(*reading);
        heard_at_ = runtime.now();
        if (reading_.now_is_sure) set_time(reading_.now);
        changed_.notify();
      }
    } catch (const Error&) {
      continue;  // The table is being dropped, and this follower with it.
    }
  }
}

}  // namespace millrace::partition
