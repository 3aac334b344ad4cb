#include "feed/client.h"

#include <fmt/ranges.h>

#include "column/builder.h"
#include "feed/progress_reporter.h"
#include "format/printable.h"
#include "partition/clock/client.h"
#include "partition/routing/protocol.h"

namespace millrace::feed {
namespace {

// The median of a few, which a straggler or a wrong clock among them does not move.
Timestamp typical_of(std::span<const int64_t> times) {
  std::array<int64_t, 9> few{};
  for (size_t i = 0; i < few.size(); ++i) few[i] = times[(2 * i + 1) * times.size() / (2 * few.size())];
  std::ranges::sort(few);
  return timestamp(few[few.size() / 2]);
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

std::string_view Tally::advice_on_late() const {
  if ((*this)[Outcome::kLate] == 0) return {};
  return ". A row is late if it is further behind the watermark than the table's allowed_lateness, or before "
         "its frozen_before";
}

Request::Request(std::shared_ptr<ProgressReporter> reporter, partition::TablePtr table, Terms terms,
                 Purpose purpose)
    : reporter_(std::move(reporter)),
      table_(std::move(table)),
      sender_(reporter_->router(), table_, terms),
      is_of_node_(terms.authorise != nullptr) {
  if (purpose != Purpose::kResend) number_ = reporter_->begin(terms.arrived_at, purpose);
  if (number_ && terms.has_cluster_times) reporter_->note_cluster_times(*number_);
}

Request::Request(Request&&) noexcept = default;

Request::~Request() {
  if (reporter_ && number_) reporter_->abandon(*number_);
}

void Request::gather() {
  if (number_) reporter_->gather(*number_, is_of_node_);
}

std::shared_ptr<void> Request::expect(const Batch& records) {
  if (!number_ || records.rows == 0) return nullptr;
  return reporter_->expect(*number_, records.columns[table_->event_time]);
}

std::shared_ptr<void> Request::expect(TimeRange times) {
  if (tell_of_edits_ && times.begin < times.end && !table_->options.allowed_lateness)
    tell_of_edits_(times.end);
  return number_ ? reporter_->expect(*number_, times) : nullptr;
}

Task<> Request::announce() {
  if (number_) co_await reporter_->announce(*number_);
}

partition::UnheardWrites Request::unheard() const {
  return number_ ? reporter_->unheard(*number_) : partition::UnheardWrites();
}

Task<> Request::ask_to_begin() {
  if (number_) co_await reporter_->ask_to_begin(*number_);
}

void Request::end_input() {
  if (reporter_ && number_) reporter_->end_input(*number_);
}

void Request::stop_gathering() {
  if (reporter_ && number_) reporter_->stop_gathering(*number_);
}

Task<std::vector<Outcome>> Request::write(Batch records, Duration patience, Origin origin,
                                          format::Spellings spellings) {
  check_records(*table_, records);
  co_return co_await send(std::move(records), std::nullopt, patience, origin, std::move(spellings));
}

Task<std::vector<Outcome>> Request::write_invalid(std::vector<std::string> raw_rows, Duration patience,
                                                  bool has_unknown_fields, std::vector<std::string> causes) {
  ColumnBuilder texts({TypeId::kText});
  for (const std::string& raw : raw_rows) texts.add_string(format::printable(raw, SIZE_MAX));
  format::Spellings noted;
  for (uint32_t row = 0; row < causes.size(); ++row) noted.of_row[row] = '\n' + causes[row];
  raw_rows.clear();
  causes.clear();
  co_return co_await send({{texts.view()}, texts.size()}, Outcome::kInvalid, patience,
                          {.has_unknown_fields = has_unknown_fields}, std::move(noted));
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
  if (number_ && !times.empty() && !table_->options.allowed_lateness) {
    const partition::TimeSample typical{.points = {{typical_of(times), static_cast<double>(times.size())}}};
    reporter->note_typical(*number_, typical);
    if (tell_transaction_) tell_transaction_(typical);
  }
  ++writes_unfinished_;
  if (number_) co_await reporter->announce_rows(*number_, times);
  std::vector<Outcome> outcomes =
      co_await sender_.send({.feeds = {{reporter->feed()}},
                             .rows = std::move(rows),
                             .aside_as = aside_as,
                             .spellings = std::move(spellings),
                             .unheard = number_ ? reporter->unheard(*number_) : partition::UnheardWrites()},
                            deadline, origin);
  --writes_unfinished_;
  tally_.add(outcomes);
  for (size_t row = 0; table_->valid_from && row < times.size(); ++row) {
    if (outcomes[row] == Outcome::kSaved || outcomes[row] == Outcome::kCorrected)
      earliest_change_ = std::min(earliest_change_, timestamp(times[row]));
  }
  if (number_ && !aside_as) reporter->note_outcomes(*number_, times, outcomes);
  co_return outcomes;
}

// A request that is old and has begun to deliver is a stream, which must not stop the watermark for good.
void Request::keep_hold(size_t rows) {
  is_stream_ |= rows > 0 && is_overdue();
  if (rows == 0 && !is_stream_) reporter_->renew_hold(*number_);
}

std::shared_ptr<void> Request::note_wait() {
  if (!number_) return nullptr;
  return std::make_shared<std::pair<std::shared_ptr<ProgressReporter>, std::shared_ptr<void>>>(
      reporter_, reporter_->note_write(*number_));
}

bool Request::is_overdue() const {
  const std::optional<Duration> timeout = table_->options.feed_timeout;
  return timeout && reporter_->age_of(number_.value()) > *timeout;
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

std::shared_ptr<ProgressReporter> Client::reporter_of(partition::TableId table, const std::string& feed) {
  const auto key = std::pair(table, feed);
  if (!reporters_.contains(key)) {
    partition::check_feed_name(feed);
    if (reporters_.size() >= sweep_at_) {
      // A Transaction may have one that is idle, and report through it later.
      std::erase_if(reporters_,
                    [](const auto& known) { return known.second.use_count() == 1 && known.second->idle(); });
      sweep_at_ = 2 * reporters_.size() + 64;
    }
    reporters_[key] = std::make_shared<ProgressReporter>(router_, table, feed, node_);
  }
  return reporters_[key];
}

std::shared_ptr<void> Client::answer_clocks() {
  using partition::AskAfterWrites;
  node_ = router_.rpc().self();
  return router_.rpc().serve<AskAfterWrites>(
      [this](Caller /*caller*/, AskAfterWrites question) -> Task<AskAfterWrites::Reply> {
        for (const auto& reporter : std::views::values(reporters_)) {
          if (!reporter->idle()) question.senders.erase(reporter->sender());
        }
        co_return std::move(question.senders);
      });
}

Task<> Client::leave() {
  const auto reporters = reporters_;  // Others may come and go meanwhile.
  std::vector<Task<>> leaving;
  leaving.reserve(reporters.size());
  for (const auto& [key, reporter] : reporters) leaving.push_back(reporter->leave());
  co_await when_all(router_.runtime(), std::move(leaving));
}

}  // namespace millrace::feed
