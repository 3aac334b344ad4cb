#include "partition/admission/admission_queue.h"

#include "base/handle.h"

namespace millrace::partition {
namespace {

using Cause = Slowdown::Cause;

constexpr Duration kWatchPeriod = 20ms;
// Short of the longest that a sender waits for an answer.
constexpr Duration kWaitMax = 20s;
// Leaders leave a node whose disk is full or fails its flushes, so its senders should look for them.
constexpr Duration kDiskWaitMax = 1s;
constexpr Duration kInvitationLifetime = 1s;
constexpr Duration kSlowdownMin = 250ms;
constexpr size_t kSlowdownsMax = 256;

}  // namespace

AdmissionQueue::AdmissionQueue(Runtime& runtime, Shortage shortage, Pressure pressure,
                               std::function<bool()> is_stuck, FeedScheduler::FinalsAreLate finals_are_late,
                               std::function<bool()> takes_late_rows)
    : runtime_(runtime),
      shortage_(std::move(shortage)),
      pressure_(std::move(pressure)),
      is_stuck_(std::move(is_stuck)),
      takes_late_rows_(std::move(takes_late_rows)),
      feed_scheduler_(std::move(finals_are_late)),
      charge_(runtime.memory()) {}

AdmissionQueue::~AdmissionQueue() { std::exchange(invitations_, {}); }

Task<AdmissionQueue::Place> AdmissionQueue::admit(Request request, std::function<void()> let_go) {
  if (!invitations_.empty()) {
    if (auto invited = invitations_.extract({request.feed, request.working_bytes}))
      co_return std::move(invited.mapped().place);
  }
  if (request.frees_disk && shortage_() == Cause::kDiskSpace && working_bytes_ < working_bytes_max() / 2)
    co_return begin_work(request);
  const uint64_t number = ++last_number_;
  Place place;
  const Future<> answered(runtime_);
  waiting_bytes_ += request.waiting_bytes;
  waiters_.emplace(number, Waiter{std::move(request), runtime_.now(), &place, answered});
  line_up(number);
  let_in();
  if (place) co_return place;

  if (waiting_bytes_ > waiting_bytes_max()) {
    Waiter& waiter = waiters_.at(number);
    waiter.has_rows = false;
    waiting_bytes_ -= waiter.request.waiting_bytes;
    let_go();
    account();
    ++runtime_.metrics()["intake_requests_dropped_total"];
  }
  const std::shared_ptr<void> waiting = on_release([this, number] { stop_waiting(number); });
  co_await answered;
  co_return place;
}

void AdmissionQueue::line_up(uint64_t number) {
  const Waiter& waiter = waiters_.at(number);
  const Request& request = waiter.request;
  // Its way here may have taken as long again.
  feed_scheduler_.add(request.feed,
                      {number, request.working_bytes, request.time, waiter.arrived_at - 2 * request.age});
}

void AdmissionQueue::dismiss(TableId table) {
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    if (const auto& [number, waiter] = *next++; waiter.request.feed.table == table) stop_waiting(number);
  }
}

// A request's own size does not count, or small ones would starve large ones.
std::optional<Cause> AdmissionQueue::why_full() const {
  if (const std::optional<Cause> shortage = shortage_()) return shortage;
  // Half of the memory is for work that is stuck.
  const size_t moving_bytes = working_bytes_ - stuck_bytes_;
  if (working_bytes_ >= working_bytes_max() || moving_bytes >= working_bytes_max() / 2) return Cause::kMemory;
  if (moving_bytes >= WorkLimit::kBytesMin && moving_bytes >= limit_.bytes(runtime_.now()))
    return Cause::kLoad;
  if (runtime_.now() < pace_.due()) return Cause::kFlushes;
  return std::nullopt;
}

Cause AdmissionQueue::why_waiting(uint64_t number) const {
  if (held_.contains(number)) return Cause::kFinals;
  return feed_scheduler_.reined_by(waiters_.at(number).request.feed)
      .value_or(why_full().value_or(Cause::kEarlierWrites));
}

void AdmissionQueue::let_in() {
  if (!held_.empty() && takes_late_rows_()) {
    for (const uint64_t number : std::exchange(held_, {})) line_up(number);
  }
  while (!waiters_.empty() && !why_full() && let_one_in()) {
  }
  account();
  if (!watch_ && !(waiters_.empty() && invitations_.empty())) {
    watched_at_ = runtime_.now();
    watch_ = runtime_.after(kWatchPeriod, [this] { watch(); });
  }
}

bool AdmissionQueue::let_one_in() {
  const Instant now = runtime_.now();
  const std::optional<uint64_t> number = feed_scheduler_.take(now);
  if (!number) return false;
  if (waiters_.at(*number).request.is_late && !takes_late_rows_()) {
    held_.insert(*number);
    return true;
  }
  const Waiter waiter = std::move(waiters_.extract(*number).mapped());
  const Request& request = waiter.request;
  waiting_bytes_ -= waiter.held_bytes();
  if (waiter.has_rows) {
    *waiter.place = begin_work(request);
  } else {
    invitations_.emplace(std::pair(request.feed, request.working_bytes),
                         Invitation{begin_work(request), now});
  }
  waiter.answered.set();
  return true;
}

void AdmissionQueue::stop_waiting(uint64_t number) {
  const auto waiter = waiters_.extract(number);
  if (!waiter) return;
  held_.erase(number);
  feed_scheduler_.withdraw(waiter.mapped().request.feed, number);
  waiting_bytes_ -= waiter.mapped().held_bytes();
  waiter.mapped().answered.set();
  account();
}

AdmissionQueue::Place AdmissionQueue::begin_work(const Request& request) {
  const uint64_t number = ++last_number_;
  work_.emplace(number, Work{request.feed, request.working_bytes, working_bytes_, runtime_.now()});
  working_bytes_ += request.working_bytes;
  pace_.note_begun(request.waiting_bytes, pressure_(), runtime_.now());
  return on_release([this, number] { end_work(number); });
}

void AdmissionQueue::end_work(uint64_t number) {
  const Work work = std::move(work_.extract(number).mapped());
  working_bytes_ -= work.bytes;
  limit_.note_finished(work.bytes, std::max(work.bytes_before, working_bytes_), work.began_at,
                       runtime_.now());
  newest_finished_ = std::max(newest_finished_, number);
  if (number <= stuck_through_) stuck_bytes_ -= work.bytes;
  if (number <= overdue_through_) feed_scheduler_.resume(work.feed);
  let_in();
}

void AdmissionQueue::note_overdue_work(Instant now) {
  for (auto work = work_.upper_bound(overdue_through_);
       work != work_.end() && now - work->second.began_at >= limit_.overdue_after(); ++work) {
    overdue_through_ = work->first;
    feed_scheduler_.suspend(work->second.feed);
  }
  for (auto work = work_.upper_bound(stuck_through_);
       work != work_.end() && work->first <= std::min(overdue_through_, newest_finished_); ++work) {
    stuck_through_ = work->first;
    stuck_bytes_ += work->second.bytes;
  }
  // If all is overdue, one more request shows whether others would fare better.
  const bool all_overdue = !work_.empty() && work_.rbegin()->first <= overdue_through_;
  if (all_overdue && !shortage_() && working_bytes_ < working_bytes_max()) let_one_in();
}

void AdmissionQueue::watch() {
  const Instant now = runtime_.now();
  limit_.note_turn(now - watched_at_);
  note_overdue_work(now);
  const Duration wait_max = shortage_() == Cause::kDiskSpace || is_stuck_() ? kDiskWaitMax : kWaitMax;
  while (!waiters_.empty() && now - waiters_.begin()->second.arrived_at >= wait_max)
    stop_waiting(waiters_.begin()->first);

  // A place that ends lets others in, so not while the invitations are being gone through.
  std::vector<Place> unclaimed;
  std::erase_if(invitations_, [&](const auto& invitation) {
    if (now - invitation.second.sent_at < kInvitationLifetime) return false;
    unclaimed.push_back(invitation.second.place);
    return true;
  });
  unclaimed.clear();

  const Cause cause = waiters_.empty() ? Cause::kLoad : why_waiting(waiters_.begin()->first);
  runtime_.metrics()[fmt::format("intake_full_micros_total{{cause=\"{}\"}}", name_of(cause))] +=
      (now - watched_at_).count();
  watch_ = nullptr;
  let_in();
}

std::vector<Slowdown> AdmissionQueue::slowdowns(TableId table) const {
  const Instant now = runtime_.now();
  std::vector<Slowdown> slowed;
  std::set<std::string_view> named;
  const auto add = [&](const FeedKey& feed, Instant since, Cause cause) {
    if (feed.table == table && slowed.size() < kSlowdownsMax && named.insert(feed.feed).second)
      slowed.push_back({feed.feed, cause, now - since, runtime_.network().self()});
  };
  const std::optional<Cause> shortage = shortage_();
  for (const auto& [number, work] : work_) {
    if (now - work.began_at < limit_.overdue_after()) break;
    add(work.feed, work.began_at, shortage.value_or(Cause::kEarlierWrites));
  }
  for (const auto& [number, waiter] : waiters_) {
    const Instant since = waiter.arrived_at - waiter.request.age;
    if (now - since >= kSlowdownMin) add(waiter.request.feed, since, why_waiting(number));
  }
  return slowed;
}

}  // namespace millrace::partition
