#include "feed/channel.h"

namespace millrace::feed {
namespace {

using partition::FeedReport;
using partition::ReportFeed;

constexpr Duration kReportPeriod = 250ms;
// A named feed that the clock has heard open this recently need not be announced again before a write.
constexpr Duration kOpenLifetime = 1s;
constexpr Duration kWaitForClock = 1500ms;
constexpr Duration kWaitForStatedProgress = 4s;
// Progress that is still undelivered after this is left for the feed's next request to supersede.
constexpr Duration kDeliveryPatience = 30s;

}  // namespace

Channel::Channel(partition::Router& router, partition::TableId table, std::string feed)
    : router_(router),
      runtime_(router.runtime()),
      table_(table),
      next_{.feed = std::move(feed), .sender = runtime_.random()},
      wanted_(runtime_) {}

uint64_t Channel::begin() {
  const bool known_open = named() && opened_at_ && runtime_.now() - *opened_at_ < kOpenLifetime;
  accounts_[++last_number_] = {.began_at = runtime_.now(), .announced = known_open};
  next_.opens = true;
  wake();
  return last_number_;
}

Task<> Channel::announce(uint64_t request) {
  if (accounts_.at(request).announced) co_return;
  const Result<> heard = co_await report_soon(false, clock_reachable_ ? kWaitForClock : 0ms);
  if (!heard && !heard.error().is(sqlstate::kUnavailable)) throw Error(heard.error());
  accounts_.at(request).announced = true;
}

std::shared_ptr<void> Channel::note_write(uint64_t request, std::span<const int64_t> event_times) {
  accounts_.at(request).times.add(event_times);
  next_.active = true;
  ++writes_;
  return {this, [](Channel* channel) { --channel->writes_; }};
}

Task<> Channel::finish(uint64_t request, Progress progress) {
  const Future<bool> counts(runtime_);
  accounts_.at(request).progress = progress;
  accounts_.at(request).counts = counts;
  next_.active = true;
  release_finished();

  // A sender that states its progress may have nothing more to send, so it is told if that was not recorded.
  const bool stated = progress.kind == Progress::Kind::kStated || progress.kind == Progress::Kind::kNow;
  if (!stated && !counts.ready()) co_return;  // It is reported when those before it end.
  const Timer timer =
      stated ? runtime_.after(kWaitForStatedProgress, [counts] { counts.set(false); }) : nullptr;
  if (!co_await counts && stated) {
    throw Error(sqlstate::kUnavailable,
                "an earlier request of this feed has rows without an outcome; state the progress again");
  }
  const Duration patience = stated ? kWaitForStatedProgress : clock_reachable_ ? kWaitForClock : 0ms;
  const Result<> heard = co_await report_soon(stated, patience);
  if (!heard && (stated || !heard.error().is(sqlstate::kUnavailable))) throw Error(heard.error());
}

void Channel::abandon(uint64_t request) {
  auto later = accounts_.erase(accounts_.find(request));
  for (; named() && later != accounts_.end(); ++later) later->second.overtakes = true;
  release_finished();
}

// Unnamed requests are unrelated, and each holds the watermark for itself. A named feed's count in order.
void Channel::release_finished() {
  for (auto account = accounts_.begin(); account != accounts_.end();) {
    if (account->second.progress) {
      release(account->second);
      account = accounts_.erase(account);
    } else if (named()) {
      break;
    } else {
      ++account;
    }
  }
}

void Channel::release(Account& account) {
  account.counts->set(!account.overtakes);
  if (account.overtakes) return;
  const Progress& progress = *account.progress;
  if (progress.kind == Progress::Kind::kFromRecords) {
    next_.times.add(account.times);
    return;
  }
  if (!account.times.empty()) next_.event_time = std::max(next_.event_time, {account.times.median()});
  if (progress.kind == Progress::Kind::kStated) next_.stated = std::max(next_.stated, {progress.time});
  if (progress.kind == Progress::Kind::kNow) caught_up_at_ = std::max(caught_up_at_, {account.began_at});
}

Task<Result<>> Channel::report_soon(bool durable, Duration patience) {
  const Future<Result<>> heard(runtime_);
  std::erase_if(waiters_, [](const Future<Result<>>& waiter) { return waiter.ready(); });
  waiters_.push_back(heard);
  urgent_ = true;
  durable_ |= durable;
  wanted_.notify();
  wake();
  const Timer timer = runtime_.after(patience, [heard] {
    heard.set(
        fail(sqlstate::kUnavailable, "the table's clock has no majority, so progress was not recorded"));
  });
  co_return co_await heard;
}

void Channel::wake() {
  if (idle()) tasks_.spawn(keep_reporting());
}

Task<> Channel::keep_reporting() {
  // The clock's leader answers from memory, and commits a little later. So that a failover cannot lose a
  // feed's last word, that is said again, durably, when the feed falls quiet.
  std::optional<FeedReport> uncommitted;
  while (urgent_ || uncommitted || !accounts_.empty() || next_.active) {
    if (!urgent_) co_await wanted_.wait_for(kReportPeriod);
    urgent_ = false;
    bool durable = std::exchange(durable_, false);
    const std::vector<Future<Result<>>> waiters = std::exchange(waiters_, {});
    FeedReport report = std::exchange(next_, {.feed = feed(), .sender = next_.sender});
    report.active |= writes_ > 0;
    report.times.shrink();
    if (report.times.empty() && uncommitted && waiters.empty()) {
      report.times = std::exchange(uncommitted, std::nullopt)->times;
      report.repeats = durable = true;
    }
    durable |= report.stated || caught_up_at_;

    const Result<bool> committed =
        co_await deliver(report, std::exchange(caught_up_at_, std::nullopt), durable);
    if (committed && report.opens) opened_at_ = runtime_.now();
    if (!committed || *committed) {
      uncommitted.reset();
    } else if (!report.times.empty()) {
      uncommitted = std::move(report);
    }
    for (const Future<Result<>>& waiter : waiters) {
      waiter.set(committed ? Result<>() : std::unexpected(committed.error()));
    }
  }
}

Task<Result<bool>> Channel::deliver(FeedReport report, std::optional<Instant> caught_up_at, bool durable) {
  const auto make_request = [&] {
    if (caught_up_at) report.caught_up_ago = runtime_.now() - *caught_up_at;
    report.running.clear();
    if (!named()) std::ranges::copy(std::views::keys(accounts_), std::back_inserter(report.running));
    return ReportFeed{table_, report, durable};
  };
  try {
    for (const Instant deadline = runtime_.now() + kDeliveryPatience; runtime_.now() < deadline;) {
      const std::optional<bool> committed = co_await ask_clock(router_, table_, kWaitForClock, make_request);
      clock_reachable_ = committed.has_value();
      if (committed) co_return *committed;
    }
    co_return std::unexpected(unreachable(*router_.table(table_), std::array{partition::kClock}));
  } catch (const Error& error) {
    co_return std::unexpected(error);
  }
}

}  // namespace millrace::feed
