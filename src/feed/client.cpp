#include "feed/client.h"

#include <fmt/ranges.h>

#include "column/builder.h"
#include "feed/progress_reporter.h"
#include "format/printable.h"
#include "partition/clock/client.h"
#include "partition/routing/protocol.h"

namespace millrace::feed {
namespace {

// The median that a table's clock goes by, if there are records enough.
std::optional<Timestamp> reach_of(partition::TimeSample times) {
  constexpr size_t kRecordsMin = partition::TimeSample::kRecordsMin;
  if (times.records() >= kRecordsMin - 0.5) return times.median();
  if (times.latest.size() < kRecordsMin) return std::nullopt;
  std::ranges::sort(times.latest);
  return times.latest[kRecordsMin / 2];
}

}  // namespace

void check_resend(Progress progress) {
  if (progress.is_stated()) throw Error(sqlstate::kInvalidParameter, "a resend cannot state progress");
}

void Tally::add(std::span<const Outcome> outcomes) {
  std::ranges::transform(rows, partition::count_outcomes(outcomes), rows.begin(), std::plus());
}

uint64_t Tally::set_aside() const {
  uint64_t count = 0;
  for (const Outcome reason : kAsideReasons) count += (*this)[reason];
  return count;
}

std::string Tally::describe_aside() const {
  std::vector<std::string> reasons;
  for (const Outcome reason : kAsideReasons) {
    if ((*this)[reason] > 0) reasons.push_back(fmt::format("{} {}", (*this)[reason], name_of(reason)));
  }
  return fmt::format("{} {} set aside ({})", set_aside(), set_aside() == 1 ? "row was" : "rows were",
                     fmt::join(reasons, ", "));
}

void PendingProgress::weigh() {
  partition::TimeSample all;
  for (const auto& [at, times] : last_second_) {
    all.add(times);
    all.latest = times.latest;
  }
  if (reach_of(all) >= reach_of(furthest_)) furthest_ = std::move(all);
}

Request::Request(std::shared_ptr<ProgressReporter> reporter, partition::TablePtr table, Terms terms,
                 Purpose purpose)
    : reporter_(std::move(reporter)),
      table_(std::move(table)),
      sender_(reporter_->router(), table_, terms),
      number_(purpose == Purpose::kResend ? std::nullopt
                                          : std::optional(reporter_->begin(terms.arrived_at))) {}

Request::Request(Request&&) noexcept = default;

Request::~Request() {
  if (reporter_ && number_) reporter_->abandon(*number_);
}

Task<std::vector<Outcome>> Request::write(Batch records, Duration patience, Origin origin,
                                          format::Spellings spellings) {
  check_records(*table_, records);
  co_return co_await send(std::move(records), std::nullopt, patience, origin, std::move(spellings));
}

Task<std::vector<Outcome>> Request::write_invalid(std::vector<std::string> raw_rows, Duration patience,
                                                  bool has_unknown_fields) {
  ColumnBuilder texts({TypeId::kText});
  for (const std::string& raw : raw_rows) texts.add_string(format::printable(raw, SIZE_MAX));
  co_return co_await send({{texts.view()}, texts.size()}, Outcome::kInvalid, patience,
                          {.has_unknown_fields = has_unknown_fields});
}

Task<std::vector<Outcome>> Request::write_aside(Batch records, Outcome reason, Duration patience,
                                                Column matchings) {
  check_records(*table_, records);
  format::Spellings spellings;
  for (uint32_t row = 0; row < records.rows; ++row) {
    if (!matchings.is_null(row)) spellings.of_row[row] = fmt::format("\n{}", matchings.string(row));
  }
  co_return co_await send(std::move(records), reason, patience, {}, std::move(spellings));
}

Task<std::vector<Outcome>> Request::send(Batch rows, std::optional<Outcome> aside_as, Duration patience,
                                         Origin origin, format::Spellings spellings) {
  const std::shared_ptr<ProgressReporter> reporter = reporter_;
  const Instant deadline = reporter->router().runtime().now() + patience;
  const Column event_times = aside_as ? Column{} : rows.columns[table_->event_time];
  const auto times = aside_as ? std::span<const int64_t>() : event_times.as<int64_t>();
  const std::shared_ptr<void> writing = number_ ? reporter->note_write(*number_) : nullptr;
  if (number_) keep_hold(rows.rows);
  ++writes_unfinished_;
  if (number_) co_await reporter->announce(*number_);
  std::vector<Outcome> outcomes = co_await sender_.send({.feeds = {{reporter->feed()}},
                                                         .rows = std::move(rows),
                                                         .aside_as = aside_as,
                                                         .spellings = std::move(spellings)},
                                                        deadline, origin);
  --writes_unfinished_;
  tally_.add(outcomes);
  if (!number_ || aside_as) co_return outcomes;
  reporter->note_outcomes(*number_, times, outcomes);
  // Not the others, or one stale record that every request repeats would stop the watermark.
  int64_t earliest = micros(earliest_saved_);
  for (size_t row = 0; row < outcomes.size(); ++row) {
    if (outcomes[row] == Outcome::kSaved) earliest = std::min(earliest, times[row]);
  }
  reporter->hold_from(*number_, earliest_saved_ = timestamp(earliest));
  co_return outcomes;
}

// A request that is old and has begun to deliver is a stream, which must not stop the watermark for good.
void Request::keep_hold(size_t rows) {
  is_stream_ |= rows > 0 && is_overdue();
  if (rows == 0 && !is_stream_) reporter_->renew_hold(*number_);
}

Task<> Request::hold() { return reporter_->announce(number_.value()); }

std::shared_ptr<void> Request::note_wait() {
  if (!number_) return nullptr;
  return std::make_shared<std::pair<std::shared_ptr<ProgressReporter>, std::shared_ptr<void>>>(
      reporter_, reporter_->note_write(*number_));
}

void Request::hold_for(const Request& other) { reporter_->hold_from(number_.value(), other.earliest_saved_); }

bool Request::is_overdue() const {
  const std::optional<Duration> timeout = table_->options.feed_timeout;
  return timeout && reporter_->age_of(number_.value()) > *timeout;
}

// It keeps what the clock would have gone by: the second that came furthest, and the last few records of all.
void Request::leave_progress_to(PendingProgress& pending) {
  const partition::TimeSample own = number_ ? reporter_->take_times(*number_) : partition::TimeSample();
  if (own.empty()) return;
  auto& kept = pending.last_second_;
  partition::TimeSample times;
  if (!kept.empty()) times.latest = kept.back().second.latest;
  times.add(own);
  const Instant now = reporter_->router().runtime().now();
  if (!kept.empty() && now - kept.front().first > 1s && pending.weighed_at_ <= kept.front().first) {
    pending.weigh();
    pending.weighed_at_ = now;
  }
  kept.emplace_back(now, std::move(times));
  while (now - kept.front().first > 1s) kept.pop_front();
}

Task<> Request::finish(Progress progress) {
  const std::shared_ptr<ProgressReporter> reporter = std::move(reporter_);
  if (!number_) {
    check_resend(progress);
  } else if (writes_unfinished_ > 0 || tally_[Outcome::kUnacknowledged] > 0) {
    reporter->abandon(*number_);
  } else {
    reporter->pass_stalled(*number_, table_->options.feed_timeout);
    co_await reporter->finish(*number_, progress);
  }
}

Client::Client(partition::Router& router) : router_(router) {}

Client::~Client() = default;

Request Client::begin(partition::TablePtr table, const std::string& feed, Terms terms, Purpose purpose) {
  std::shared_ptr<ProgressReporter> reporter = reporter_of(table->id, feed);
  return {std::move(reporter), std::move(table), std::move(terms), purpose};
}

Task<> Client::report(partition::TableId table, std::string feed, PendingProgress pending) {
  pending.weigh();
  if (pending.furthest_.empty()) co_return;
  const std::shared_ptr<ProgressReporter> reporter = reporter_of(table, feed);
  co_await reporter->report(std::move(pending.furthest_));
}

std::shared_ptr<ProgressReporter> Client::reporter_of(partition::TableId table, const std::string& feed) {
  const auto key = std::pair(table, feed);
  if (!reporters_.contains(key)) {
    partition::check_feed_name(feed);
    if (reporters_.size() >= sweep_at_) {
      std::erase_if(reporters_, [](const auto& reporter) { return reporter.second->idle(); });
      sweep_at_ = 2 * reporters_.size() + 64;
    }
    reporters_[key] = std::make_shared<ProgressReporter>(router_, table, feed);
  }
  return reporters_[key];
}

Task<> Client::leave() {
  const auto reporters = reporters_;  // Others may come and go meanwhile.
  std::vector<Task<>> leaving;
  leaving.reserve(reporters.size());
  for (const auto& [key, reporter] : reporters) leaving.push_back(reporter->leave());
  co_await when_all(router_.runtime(), std::move(leaving));
}

}  // namespace millrace::feed
