#include "feed/progress_reporter.h"

#include <algorithm>
#include <ranges>

#include "base/finalized.h"
#include "base/unexpected.h"
#include "feed/cut_links.h"
#include "partition/clock/client.h"
#include "partition/clock/report_order.h"
#include "partition/clock/turns_in_layout_7.h"

namespace millrace::feed {
namespace {

using partition::FeedReport;
using partition::ReportFeed;
using partition::ReportReceipt;

constexpr Duration kReportPeriod = 250ms;
// A report costs the cluster as much as several hundred records. The clock's median goes back this far.
constexpr Duration kSteadyAfter = 1s;
constexpr double kSteadyRecordsMin = 64;  // In a request, so that its median means something.
// A sender whose requests are closer together is busy. The clock waits much longer for one that falls silent.
constexpr Duration kBusyGap = 1s;
// A request that begins later than this after its arrival does not undo a close that came in between.
constexpr Duration kDelayMax = 1s;
// A request whose input takes longer than this to come is a stream.
constexpr Duration kGatherTime = kReportPeriod;
constexpr Duration kDeferralPause = 20ms;
constexpr Duration kWatermarkLifetime = 1s;
constexpr Duration kWaitForClock = 1500ms;
constexpr Duration kWaitToLeave = 3s;
constexpr Duration kWaitForStatedProgress = 4s;
// Progress that is still undelivered after this is left for the feed's next request to supersede.
constexpr Duration kDeliveryPatience = 30s;

Result<> verdict_on(std::optional<Timestamp> stated, const Result<ReportReceipt>& receipt) {
  if (!receipt) return std::unexpected(receipt.error());
  if (stated && receipt->refusals.contains(*stated)) return std::unexpected(receipt->refusals.at(*stated));
  return {};
}

}  // namespace

ProgressReporter::ProgressReporter(partition::Router& router, partition::TableId table, std::string feed,
                                   Address node)
    : router_(router),
      runtime_(router.runtime()),
      table_(table),
      node_(std::move(node)),
      next_{.feed = std::move(feed), .sender = runtime_.random()},
      wanted_(runtime_) {}

uint64_t ProgressReporter::begin(std::optional<Instant> arrived_at, Purpose purpose) {
  const Instant arrival = arrived_at.value_or(runtime_.now());
  if (accounts_.empty()) follows_another_ = runtime_.now() < idle_since_ + kBusyGap;
  const bool delivers = purpose == Purpose::kDeliver;
  accounts_[++last_number_] = {.began_at = runtime_.now(), .delivers = delivers, .began_after = watched_};
  next_.opens |= delivers;
  last_began_at_ = std::max(last_began_at_, runtime_.now() - arrival < kDelayMax ? runtime_.now() : arrival);
  wake();
  return last_number_;
}

void ProgressReporter::gather(uint64_t request, bool is_of_node) {
  Account& account = accounts_.at(request);
  account.is_for_client = is_of_node;
  if (!named() || is_of_node) account.gathered = std::make_shared<Signal>(runtime_);
}

void ProgressReporter::end_input(uint64_t request) {
  accounts_.at(request).has_all_input = true;
  stop_gathering(request);
}

void ProgressReporter::stop_gathering(uint64_t request) {
  if (const std::shared_ptr<Signal> gathered = std::exchange(accounts_.at(request).gathered, nullptr))
    gathered->notify();
}

Task<> ProgressReporter::announce(uint64_t request) {
  if (const std::shared_ptr<Signal> gathered = accounts_.at(request).gathered) {
    co_await gathered->wait_until(accounts_.at(request).began_at + kGatherTime);
    stop_gathering(request);
  }
  if (Account& account = accounts_.at(request); named() && !account.is_for_client && !account.is_heard) {
    wants_standing_ |= follows_another_ || accounts_.size() > 1;
    account.is_heard = runtime_.now() < standing_.until;
    if (account.is_heard) account.covered_by = standing_.number;
  }
  while (!accounts_.at(request).is_heard && co_await tell_clock()) {
    if (deferred_.contains(request)) {
      co_await sleep(runtime_, kDeferralPause);
    } else {
      accounts_.at(request).is_heard = true;
    }
  }
  accounts_.at(request).has_begun = true;
}

Task<bool> ProgressReporter::tell_clock() {
  report_now();
  if (!clock_reachable_) co_return false;
  const Future<Result<>> heard(runtime_);
  add_waiter({heard});
  std::erase_if(announcements_, [](const auto& other) { return other.ready(); });
  announcements_.push_back(heard);
  const Result<> verdict = co_await heard;
  if (!verdict && !verdict.error().is(sqlstate::kUnavailable)) throw Error(verdict.error());
  co_return verdict.has_value();
}

Task<> ProgressReporter::ask_to_begin(uint64_t request) {
  accounts_.at(request).has_asked_to_begin = true;
  stop_gathering(request);
  return announce(request);
}

Task<> ProgressReporter::announce_rows(uint64_t request, std::span<const int64_t> event_times) {
  co_await announce(request);
  if (!live_from_ || event_times.empty() || timestamp(std::ranges::max(event_times)) < *live_from_) co_return;
  next_.has_live_rows = true;
  co_await tell_clock();
}

partition::UnheardWrites ProgressReporter::unheard(uint64_t request) const {
  const Account& account = accounts_.at(request);
  if ((account.is_heard && clock_reachable_) || !is_finalized()) return {};
  const bool is_feeds_own = named() && !account.is_for_client;
  return {{feed(), next_.sender, runtime_.now() - created_at_, kEndOfTime, is_feeds_own ? "" : node_}};
}

bool ProgressReporter::is_busy() const {
  return follows_another_ && !leaving_ && (!accounts_.empty() || runtime_.now() < idle_since_ + kBusyGap);
}

void ProgressReporter::note_statement(uint64_t request, bool is_first) {
  accounts_.at(request).is_statement = true;
  accounts_.at(request).is_heard = is_first && clock_reachable_;
}

std::shared_ptr<void> ProgressReporter::note_write(uint64_t request) {
  next_.active = true;
  ++writes_;
  ++accounts_.at(request).writes;
  accounts_.at(request).is_passed = false;
  return {this, [request](ProgressReporter* reporter) {
            --reporter->writes_;
            const auto account = reporter->accounts_.find(request);
            if (account == reporter->accounts_.end()) return;
            --account->second.writes;
            account->second.wrote_after = reporter->watched_;
          }};
}

// A record from the future says only that a clock is wrong. Late and expired ones count although they are set
// aside: they can close no window that takes records, and without them a few wrong clocks would be the median
// of a feed that replays its past.
void ProgressReporter::note_outcomes(uint64_t request, std::span<const int64_t> event_times,
                                     std::span<const Outcome> outcomes) {
  partition::TimeSample& sample = accounts_.at(request).times;
  if (std::ranges::count(outcomes, Outcome::kFuture) == 0) return sample.add(event_times);
  std::vector<int64_t> credible;
  for (size_t row = 0; row < outcomes.size(); ++row) {
    if (outcomes[row] != Outcome::kFuture) credible.push_back(event_times[row]);
  }
  sample.add(credible);
}

partition::TimeSample ProgressReporter::take_times(uint64_t request) {
  Account& account = accounts_.at(request);
  return account.overtakes ? partition::TimeSample() : std::exchange(account.times, {});
}

uint64_t ProgressReporter::begin_report(partition::TimeSample times, std::optional<Duration> timeout) {
  accounts_[++last_number_] = {
      .began_at = runtime_.now(), .began_after = watched_, .times = std::move(times)};
  wake();
  pass_stalled(last_number_, timeout);
  return last_number_;
}

Task<> ProgressReporter::report(partition::TimeSample times, std::optional<Duration> timeout) {
  co_await finish(begin_report(std::move(times), timeout), {});
}

void ProgressReporter::report_later(partition::TimeSample times, std::optional<Duration> timeout) {
  end(begin_report(std::move(times), timeout), {});
}

void ProgressReporter::pass_stalled(uint64_t request, std::optional<Duration> timeout) {
  if (!named() || !timeout) return;
  const auto own = accounts_.find(request);
  for (auto& [number, account] : std::ranges::subrange(accounts_.begin(), own)) {
    if (account.progress || account.is_passed) continue;
    if (account.writes > 0 || own->second.began_after - account.wrote_after <= *timeout) return;
    account.is_passed = true;
  }
}

std::pair<Future<bool>, Future<Result<>>> ProgressReporter::end(uint64_t request, Progress progress) {
  const Future<bool> counts(runtime_);
  const Future<Result<>> heard(runtime_);
  accounts_.at(request).progress = progress;
  accounts_.at(request).counts = counts;
  accounts_.at(request).heard = heard;
  next_.active |= accounts_.at(request).delivers;
  idle_since_ = runtime_.now();
  release_finished();
  return {counts, heard};
}

Task<> ProgressReporter::finish(uint64_t request, Progress progress) {
  const bool is_within_step = note_step(accounts_.at(request).times);
  // Its client may close the feed next, and finals would name a stream that still seemed to be running.
  const bool may_wait = (is_within_step || is_streaming()) && !accounts_.at(request).was_stream;
  const auto [counts, heard] = end(request, progress);
  // A sender that states its progress may have nothing more to send, so it is told if that was not recorded.
  const bool stated = progress.is_stated();
  if (!stated && !counts.ready()) co_return;  // It is reported when those before it end.
  if (!stated && may_wait) co_return;
  const Timer timer =
      stated ? runtime_.after(kWaitForStatedProgress, [counts] { counts.set(false); }) : nullptr;
  if (!co_await counts && stated) {
    throw Error(sqlstate::kUnavailable,
                "an earlier request of this feed has rows without an outcome; state the progress again");
  }
  const Duration patience = stated ? kWaitForStatedProgress : clock_reachable_ ? kWaitForClock : 0ms;
  const Result<> verdict = co_await report_soon(heard, patience);
  if (!verdict && (stated || !verdict.error().is(sqlstate::kUnavailable))) throw Error(verdict.error());
}

// A wide table's clock would spend a core on a report for each request, and moves no more often for it.
bool ProgressReporter::is_streaming() const {
  return named() && runtime_.now() < reported_at_ + kReportPeriod &&
         router_.branches(*router_.table(table_)).is_wide();
}

// Steps end at the same event times for all feeds, so the watermark does not wait for the unluckiest. A load
// is never steady, since its last requests may be all that takes it past a window before it closes.
bool ProgressReporter::note_step(partition::TimeSample& times) {
  const Instant now = runtime_.now();
  const bool is_prompt = now - std::exchange(stepped_at_, now) <= kReportPeriod;
  const bool is_large = named() && times.records() >= kSteadyRecordsMin;
  const Timestamp before = is_large ? std::exchange(median_, times.median()) : median_;
  if (!is_prompt || !is_large || median_ < before || median_ - kReportPeriod > before) steady_since_ = now;
  return is_steady() && floor_to(median_, kReportPeriod) == floor_to(before, kReportPeriod);
}

bool ProgressReporter::is_steady() const {
  return stepped_at_ - steady_since_ >= kSteadyAfter && runtime_.now() - stepped_at_ <= kReportPeriod;
}

void ProgressReporter::abandon(uint64_t request) {
  if (const auto standing = accounts_.at(request).covered_by) next_.failed.insert(*standing);
  idle_since_ = runtime_.now();
  auto later = accounts_.erase(accounts_.find(request));
  for (; named() && later != accounts_.end(); ++later) later->second.overtakes = true;
  release_finished();
  // Its sender may go on through another node at once, and must find it gone.
  if (named()) next_.failed.insert(request);
  if (holding_) report_now();
}

Task<> ProgressReporter::leave() {
  leaving_ = true;
  standing_ = next_standing_ = {};
  if (accounts_.empty() && !holding_) co_return;
  const Future<Result<>> heard(runtime_);
  add_waiter({heard});
  std::ignore = co_await report_soon(heard, kWaitToLeave);
}

// Unnamed requests are unrelated, and each holds the watermark for itself. A named feed's count in order.
void ProgressReporter::release_finished() {
  bool has_passed_one = false;
  for (auto account = accounts_.begin(); account != accounts_.end();) {
    if (account->second.progress) {
      if (has_passed_one)
        next_.incomplete_through = std::max(next_.incomplete_through, account->second.reach());
      release(account->second);
      account = accounts_.erase(account);
    } else if (named() && !account->second.is_passed) {
      break;
    } else {
      has_passed_one |= account->second.is_passed;
      ++account;
    }
  }
}

std::optional<Timestamp> ProgressReporter::Account::reach() {
  if (progress->is_stated()) return progress->kind == Progress::Kind::kNow ? kEndOfTime : progress->time;
  return times.empty() ? std::nullopt : std::optional(times.median());
}

void ProgressReporter::release(Account& account) {
  account.counts->set(!account.overtakes);
  if (account.overtakes) {
    account.heard->set({});
    return;
  }
  const Progress& progress = *account.progress;
  const bool is_stated = progress.kind == Progress::Kind::kStated;
  add_waiter({*account.heard, is_stated ? std::optional(progress.time) : std::nullopt});
  if (progress.kind == Progress::Kind::kFromRecords) {
    next_.times.add(account.times);
    return;
  }
  if (!account.times.empty()) next_.event_time = std::max(next_.event_time, {account.times.median()});
  if (is_stated) next_.stated.insert(progress.time);
  if (progress.is_presumed) next_.incomplete_through = std::max(next_.incomplete_through, {progress.time});
  if (progress.kind == Progress::Kind::kNow)
    caught_up_at_ = std::max(caught_up_at_, {progress.as_of.value_or(account.began_at)});
}

void ProgressReporter::add_waiter(Waiter waiter) {
  std::erase_if(waiters_, [](const Waiter& other) { return other.heard.ready(); });
  waiters_.push_back(std::move(waiter));
}

Task<Result<>> ProgressReporter::report_soon(Future<Result<>> heard, Duration patience) {
  report_now();
  const Timer timer = runtime_.after(patience, [heard] {
    heard.set(
        fail(sqlstate::kUnavailable, "the table's clock has no majority, so progress was not recorded"));
  });
  co_return co_await heard;
}

void ProgressReporter::report_now() {
  urgent_ = true;
  wanted_.notify();
  wake();
}

void ProgressReporter::wake() {
  if (!std::exchange(is_reporting_, true)) tasks_.spawn(keep_reporting());
}

Task<> ProgressReporter::keep_reporting() {
  // The clock's leader answers from memory, and commits a little later. So that a failover cannot lose a
  // feed's last word, that is said again, durably, when the feed falls quiet.
  std::optional<FeedReport> uncommitted;
  Instant looked_at = runtime_.now();
  while (urgent_ || uncommitted || holding_ || !accounts_.empty() || next_.active) {
    // A steady feed's next step is about to ask for one.
    const Duration period = is_steady() ? kReportPeriod * 3 / 2 : kReportPeriod;
    if (!urgent_) co_await wanted_.wait_for(period);
    watched_ += std::min(runtime_.now() - looked_at, period);
    looked_at = runtime_.now();
    urgent_ = false;
    if (!waiters_.empty()) reported_at_ = runtime_.now();
    const std::vector<Waiter> waiters = std::exchange(waiters_, {});
    FeedReport report = std::exchange(next_, {.feed = feed(), .sender = next_.sender});
    report.active |= writes_ > 0;
    report.times.shrink();
    if (report.times.empty() && uncommitted && waiters.empty()) {
      report.times = std::exchange(uncommitted, std::nullopt)->times;
      report.repeats = true;
    }
    holding_ = false;
    const bool durable = report.repeats || !report.stated.empty() || caught_up_at_ || leaving_ ||
                         report.incomplete_through || report.has_live_rows;
    if (std::exchange(wants_standing_, false) && !leaving_)
      next_standing_ = {++last_number_, runtime_.now() + kBusyGap};

    const Result<ReportReceipt> receipt =
        co_await deliver(report, std::exchange(caught_up_at_, std::nullopt), durable);
    if (!receipt) next_.incomplete_through = std::max(next_.incomplete_through, report.incomplete_through);
    if (!receipt) next_.has_live_rows |= report.has_live_rows;
    if (receipt) live_from_ = receipt->live_from;
    if (const Standing next = std::exchange(next_standing_, {}); receipt && next.number != 0)
      standing_ = next;
    deferred_ = receipt ? receipt->deferred : std::set<uint64_t>();
    if (!deferred_.empty()) runtime_.metrics()["write_deferrals_total"] += std::ssize(deferred_);
    if (receipt && receipt->watermark) watermark_ = *receipt->watermark;
    if (!receipt || receipt->committed) {
      uncommitted.reset();
    } else if (!report.times.empty()) {
      uncommitted = std::move(report);
    }
    for (const Waiter& waiter : waiters) waiter.heard.set(verdict_on(waiter.stated, receipt));
    if (receipt && !receipt->watermark && !named() && accounts_.size() > 1 &&
        runtime_.now() >= asked_for_watermark_at_ + kWatermarkLifetime)
      tasks_.spawn(ask_for_watermark());
  }
  is_reporting_ = false;
  clock_reachable_ = true;  // Nothing would tell the next write that it is back.
}

// Receipts of layout 7 do not have it, and without it each write's stragglers would hold the watermark.
Task<> ProgressReporter::ask_for_watermark() {
  asked_for_watermark_at_ = runtime_.now();
  try {
    watermark_ = (co_await partition::known_feeds(router_, table_)).watermark.value_or(kBeginningOfTime);
  } catch (const Error& error) {
    note_if_unexpected(runtime_.metrics(), error, {sqlstate::kUndefinedTable, sqlstate::kNotAllowed});
  }
}

void ProgressReporter::describe_requests(FeedReport& report) {
  for (auto& [number, account] : accounts_) {
    if (account.gathered && age_of(number) < kGatherTime) continue;
    if (!named() && account.has_all_input) {
      const std::optional<TimeRange> span = account.pending.span_from(watermark_);
      if (!span) continue;
      report.earliest[number] = span->begin;
      report.typical[number] = span->end - 1us;
    } else if (!account.typical.empty() && !account.is_passed) {
      report.typical[number] = account.typical.median();
    } else if (account.edits_before < kEndOfTime) {
      report.typical[number] = account.edits_before - 1us;
    }
    // A stream that has not asked cannot wait, because its client has begun.
    const bool can_wait =
        !named() && !account.is_statement && (account.has_asked_to_begin || account.has_all_input);
    if (can_wait && !account.has_begun) report.waiting.insert(number);
    if (named()) {
      if (account.progress) continue;  // It only waits for those before it.
      report.renewed_ago[number] = account.writes > 0 ? 0s : watched_ - account.wrote_after;
      if (account.is_for_client && !account.has_all_input) {
        report.streams.insert(number);
        account.was_stream = true;
      } else if (const std::optional<TimeRange> span = account.pending.span_from(watermark_)) {
        report.ends[number] = span->end;
      }
    } else if (account.renewed_at) {
      report.renewed_ago[number] = runtime_.now() - *account.renewed_at;
    }
    report.running.push_back(number);
    report.ages[number] = age_of(number);
  }
  describe_standing(report);
  partition::layout_7::pack_waiting(report);
}

// Each is reported as one request, which is as old as the oldest that it covers, and as stalled as the least.
void ProgressReporter::describe_standing(FeedReport& report) {
  const auto describe = [&](uint64_t standing, Duration age, Duration renewed_ago) {
    const auto [known, is_new] = report.renewed_ago.try_emplace(standing, renewed_ago);
    if (is_new) report.running.push_back(standing);
    known->second = std::min(known->second, renewed_ago);
    report.ages[standing] = std::max(report.ages[standing], age);
  };
  for (const auto& [number, account] : accounts_) {
    if (account.covered_by && !account.progress)
      describe(*account.covered_by, age_of(number), report.renewed_ago.at(number));
  }
  for (const Standing& standing : {standing_, next_standing_}) {
    if (runtime_.now() < standing.until) describe(standing.number, 0s, 0s);
  }
}

// A clock that only this sender cannot reach goes on moving the watermark, and would pass its writes
// unawares.
Task<std::optional<ReportReceipt>> ProgressReporter::try_every_way(std::function<ReportFeed()> make_request) {
  std::optional<ReportReceipt> receipt;
  if (is_cut_off_ && !router_.reaches(*router_.table(table_), partition::kClock)) {
    receipt = co_await report_through_nodes(router_, make_request());
    if (receipt) co_return receipt;
  }
  is_cut_off_ = false;
  receipt = co_await report_directly(router_, table_, kWaitForClock, make_request);
  if (receipt) co_return receipt;
  receipt = co_await report_through_nodes(router_, make_request());
  is_cut_off_ = receipt.has_value();
  co_return receipt;
}

Task<Result<ReportReceipt>> ProgressReporter::deliver(FeedReport report, std::optional<Instant> caught_up_at,
                                                      bool durable) {
  const auto make_request = [&] {
    ReportFeed request{table_, report, durable};
    if (caught_up_at) request.report.caught_up_ago = runtime_.now() - *caught_up_at;
    request.report.opened_ago = runtime_.now() - last_began_at_;
    request.report.leaving = leaving_;
    request.report.term = term_;
    request.report.node = node_;
    request.report.is_busy = is_busy();
    describe_requests(request.report);
    partition::note_senders_age(request.report, runtime_.now() - created_at_);
    holding_ = !request.report.running.empty() || request.report.is_busy;
    return request;
  };
  try {
    if (router_.table(table_)->valid_from)
      co_return ReportReceipt{.committed = true};  // It has no watermark.
    for (const Instant deadline = runtime_.now() + kDeliveryPatience; runtime_.now() < deadline;) {
      std::optional<ReportReceipt> receipt = co_await try_every_way(make_request);
      // A receipt of an earlier layout has none.
      if (receipt && receipt->term != 0 && std::exchange(term_, receipt->term) != receipt->term) continue;
      clock_reachable_ = receipt.has_value();
      if (!receipt) {
        for (const auto& heard : std::exchange(announcements_, {}))
          heard.set(fail(sqlstate::kUnavailable, "the table's clock has no majority"));
        continue;
      }
      partition::layout_7::unpack_deferred(*receipt);
      co_return std::move(*receipt);
    }
    co_return std::unexpected(unreachable(*router_.table(table_), std::array{partition::kClock}));
  } catch (const Error& error) {
    co_return std::unexpected(error);
  }
}

}  // namespace millrace::feed
