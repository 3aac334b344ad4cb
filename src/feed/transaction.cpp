#include "feed/transaction.h"

#include "base/unexpected.h"
#include "feed/progress_reporter.h"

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

void Transaction::Kept::add(const partition::TimeSample& times, Instant now) {
  partition::TimeSample with_latest;
  if (!last_second.empty()) with_latest.latest = last_second.back().second.latest;
  with_latest.add(times);
  if (!last_second.empty() && now - last_second.front().first > 1s &&
      weighed_at <= last_second.front().first) {
    weigh();
    weighed_at = now;
  }
  last_second.emplace_back(now, std::move(with_latest));
  while (now - last_second.front().first > 1s) last_second.pop_front();
}

void Transaction::Kept::weigh() {
  partition::TimeSample all;
  for (const auto& [at, times] : last_second) {
    all.add(times);
    all.latest = times.latest;
  }
  if (reach_of(all) >= reach_of(furthest)) furthest = std::move(all);
}

Transaction::Transaction(Client& client, partition::TablePtr table)
    : metrics_(client.router().runtime().metrics()),
      table_(std::move(table)),
      hold_(client.begin(table_, "", {}, Purpose::kHold)) {
  if (!table_->options.feed_timeout) return;
  timeout_ = client.router().runtime().after(*table_->options.feed_timeout, [this] {
    is_overdue_ = true;
    if (always_counts()) report_later();
  });
}

Transaction::~Transaction() {
  if (always_counts()) report_later();
}

Task<> Transaction::announce() { return hold_.ask_to_begin(); }

void Transaction::note_begin(Request& request) {
  const bool is_first = !std::exchange(has_had_request_, true);
  if (request.number_ && request.reporter_ == hold_.reporter_)
    request.reporter_->note_statement(*request.number_, is_first);
  request.tell_transaction_ = [handle = std::weak_ptr(handle_)](const partition::TimeSample& typical) {
    if (const auto whole = handle.lock()) (*whole)->note_typical(typical);
  };
  earlier_edits_before_ = std::max(earlier_edits_before_, edits_before_);
  request.tell_of_edits_ = [handle = std::weak_ptr(handle_)](Timestamp before) {
    if (const auto whole = handle.lock()) (*whole)->note_edits(before);
  };
}

void Transaction::note_typical(const partition::TimeSample& writes) const {
  if (hold_.reporter_) hold_.reporter_->note_typical(*hold_.number_, writes);
}

// A statement first tells what its condition leaves, and then what it has found.
void Transaction::note_edits(Timestamp before) {
  edits_before_ = before;
  if (hold_.reporter_) hold_.reporter_->note_edits(*hold_.number_, std::max(earlier_edits_before_, before));
}

void Transaction::take_progress(Request& request) {
  table_ = request.table();
  if (!request.number_ || (is_overdue_ && always_counts())) return;
  const partition::TimeSample times = request.reporter_->take_times(*request.number_);
  if (times.empty()) return;
  auto& [reporter, kept] = feeds_[request.reporter_->feed()];
  reporter = request.reporter_;
  kept.add(times, reporter->router().runtime().now());
}

void Transaction::report_later() {
  for (auto& [name, feed] : std::exchange(feeds_, {})) {
    auto& [reporter, kept] = feed;
    kept.weigh();
    reporter->report_later(std::move(kept.furthest), table_->options.feed_timeout);
  }
}

Task<> Transaction::report() {
  for (auto& [name, feed] : std::exchange(feeds_, {})) {
    auto& [reporter, kept] = feed;
    kept.weigh();
    try {
      co_await reporter->report(std::move(kept.furthest), table_->options.feed_timeout);
    } catch (const Error& error) {
      note_if_unexpected(metrics_, error, {sqlstate::kUndefinedTable});
      continue;  // The table is gone.
    }
  }
}

Task<> Transaction::commit() {
  co_await report();
  try {
    co_await hold_.finish({Progress::Kind::kUnchanged});
  } catch (const Error& error) {
    note_if_unexpected(metrics_, error, {sqlstate::kUndefinedTable});
    co_return;  // Likewise.
  }
}

}  // namespace millrace::feed
