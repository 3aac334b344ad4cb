#include "partition/clock/follower.h"

#include <algorithm>

#include "base/unexpected.h"

namespace millrace::partition {
namespace {

// Longer than it takes the clock to find a new leader. After it, a follower tries the head's next replica.
constexpr Duration kHeadWaitMax = 2500ms;
constexpr Duration kUnusedAfter = 5s;

}  // namespace

ClockFollower::ClockFollower(Router& router, TableId table, Describe describe)
    : router_(router),
      table_(table),
      describe_(std::move(describe)),
      used_at_(router.runtime().now()),
      changed_(router.runtime()),
      woken_(router.runtime()) {
  tasks_.spawn(follow());
}

bool ClockFollower::in_touch() const {
  return rests() || (heard_at_ && router_.runtime().now() - *heard_at_ < 2s);
}

// The clocks may have been set during a rest. This node's own then shows by how much.
ClusterTime ClockFollower::time() const {
  const Duration passed = router_.runtime().now() - heard_at_.value_or(Instant());
  const Duration shown = wall_time_at_rest_ ? router_.runtime().wall_time() - *wall_time_at_rest_ : passed;
  return time_.after(std::min(passed, shown), std::max(passed, shown));
}

bool ClockFollower::is_unused() const { return router_.runtime().now() - used_at_ >= kUnusedAfter; }

void ClockFollower::note_use() {
  used_at_ = router_.runtime().now();
  wake();
}

void ClockFollower::wake() {
  if (std::exchange(reading_.rests, false)) woken_.notify();
}

void ClockFollower::stop() {
  tasks_.cancel();
  changed_.notify();
}

std::optional<PartitionId> ClockFollower::head() {
  const Address& self = router_.rpc().self();
  const TablePtr table = router_.table(table_);
  const Branches& branches = router_.branches(*table);
  // The clock's own nodes are those whose wall clocks it can count on hearing. And since a head follows no
  // other, there is no circle, however placements differ.
  if (branches.is_flat() || std::ranges::count(table->clock, self) > 0 ||
      router_.runtime().now() < is_head_until_)
    return std::nullopt;
  const PartitionId agent = branches.agent(branches.of_node(self), kHeadSeed);
  if (!router_.reaches(*table, agent)) return std::nullopt;
  return router_.leader(*table, agent) == self ? std::nullopt : std::optional(agent);
}

FollowClock ClockFollower::make_request() {
  FollowClock request{table_, describe_(), reading_.version, {}, reading_.marks.restatements_done()};
  request.report.may_rest &= is_unused();
  request.report.node = router_.rpc().self();
  request.report.wall_time = router_.runtime().wall_time();
  if (const ClusterTime known = time(); known.is_sure()) request.report.remembered_time = known.earliest;
  asked_at_ = router_.runtime().now();
  for (auto& [node, held] : std::exchange(to_pass_on_, {})) {
    NodeReport& report = request.passed_on.emplace_back(std::move(held.second));
    const Duration waited = router_.runtime().now() - held.first;
    report.wall_time += waited;
    if (report.remembered_time) *report.remembered_time += waited;
  }
  return request;
}

Task<std::optional<ClockReading>> ClockFollower::next_reading() {
  const std::optional<PartitionId> agent = head();
  if (!agent) return ask_clock(router_, table_, 1s, [this] { return make_request(); });
  // One try at a time, since this node may meanwhile have become a head itself.
  return ask_role(router_, table_, *agent, 0s, kHeadWaitMax + 500ms,
                  [this] { return FollowHead{make_request()}; });
}

Task<FollowHead::Reply> ClockFollower::serve(FollowHead request) {
  FollowClock& follow = request.follow;
  follow.passed_on.push_back(std::move(follow.report));
  for (const NodeReport& report : follow.passed_on)
    to_pass_on_[report.node] = {router_.runtime().now(), report};

  if (!follow.leaves_at_rest(reading_.version)) wake();
  const Instant deadline = router_.runtime().now() + kHeadWaitMax;
  is_head_until_ = deadline + kHeadWaitMax;
  for (bool has_news = rests() || (in_touch() && reading_.version > follow.known_version); !has_news;) {
    if (!co_await changed_.wait_until(deadline)) co_return {};
    has_news = in_touch() && reading_.version >= follow.known_version;
  }
  ClockReading reading = reading_;
  reading.time = time();
  co_return {follow.without_known_changes(std::move(reading))};
}

Task<> ClockFollower::follow() {
  Runtime& runtime = router_.runtime();
  for (Duration pause = 0ms;; pause = jittered(runtime, 50ms)) {
    co_await sleep(runtime, pause);
    try {
      while (std::optional<ClockReading> reading = co_await next_reading()) {
        if (reading->version < reading_.version) break;  // From a deposed leader.
        if (reading->marks.restatements_done() == reading_.marks.restatements_done())
          reading->marks.restatements.changes = std::move(reading_.marks.restatements.changes);
        reading_ = std::move(*reading);
        // The answer was sent at some moment since the question, and may have been held up for all the rest.
        time_ = time().updated_by(reading_.time.after(0s, runtime.now() - asked_at_));
        heard_at_ = runtime.now();
        reading_.rests &= is_unused();
        wall_time_at_rest_ = rests() ? std::optional(runtime.wall_time()) : std::nullopt;
        changed_.notify();
        if (rests() && co_await woken_.wait_for(kRestPeriod - jittered(runtime, kRestPeriod / 8)))
          changed_.notify();
      }
      if (std::exchange(reading_.rests, false)) changed_.notify();
    } catch (const Error& error) {
      note_if_unexpected(router_.runtime().metrics(), error, {sqlstate::kUndefinedTable});
      continue;  // The table is being dropped, and this follower with it.
    }
  }
}

}  // namespace millrace::partition
