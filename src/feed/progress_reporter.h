// One process's account of one feed, and its reports to the table clock.
#pragma once

#include "feed/client.h"
#include "feed/pending_rows.h"
#include "partition/clock/protocol.h"

namespace millrace::feed {

class ProgressReporter {
 public:
  ProgressReporter(partition::Router& router, partition::TableId table, std::string feed);

  partition::Router& router() const { return router_; }
  const std::string& feed() const { return next_.feed; }
  // Whether destroying it would lose nothing.
  bool idle() const { return tasks_.size() == 0; }

  // Returns the new request's number.
  uint64_t begin(std::optional<Instant> arrived_at);
  // These four are as in Request.
  void gather(uint64_t request, bool is_of_node);
  [[nodiscard]] std::shared_ptr<void> expect(uint64_t request, Column event_times) {
    return accounts_.at(request).pending.add(std::move(event_times));
  }
  void end_input(uint64_t request);
  void stop_gathering(uint64_t request);
  // Returns once the clock knows to wait for the request, or has answered neither this sender nor other
  // nodes. Records do not wait for a clock that may be down, and go with unheard() instead.
  Task<> announce(uint64_t request);
  // The same for a transaction's hold, which may have to wait for the watermark to take its turn.
  Task<> announce_transaction(uint64_t hold);
  // What rows must tell their partitions if they are sent now. Empty while the clock answers.
  partition::UnheardWrites unheard() const;
  // Says that an unnamed request is a statement of a transaction. It never waits for a turn, since the turn
  // waits for the transaction. The first needs no announcement, as the transaction still holds everything.
  void note_statement(uint64_t request, bool is_first);
  // Keeps the feed and the request from being taken for silent while the result lives.
  [[nodiscard]] std::shared_ptr<void> note_write(uint64_t request);
  // Says where in time the request's latest write is. See FeedReport::typical.
  void note_typical(uint64_t request, Timestamp time);
  // Says that the request has input which it cannot send yet, so that its hold's timeout begins again.
  void renew_hold(uint64_t request) { accounts_.at(request).renewed_at = runtime_.now(); }
  Duration age_of(uint64_t request) const { return runtime_.now() - accounts_.at(request).began_at; }
  // Takes a write's records as evidence of how far the feed has come.
  void note_outcomes(uint64_t request, std::span<const int64_t> event_times,
                     std::span<const Outcome> outcomes);
  // Gives up that evidence, for report().
  partition::TimeSample take_times(uint64_t request);
  // Call before finish(). If the earlier requests had been silent for `timeout` when this one began, the feed
  // goes on without them until they write again, and finals say so.
  void pass_stalled(uint64_t request, std::optional<Duration> timeout);
  Task<> finish(uint64_t request, Progress progress);
  // As a request that ends with such records, but it does not open the feed. See pass_stalled().
  Task<> report(partition::TimeSample times, std::optional<Duration> timeout);
  // The same, without waiting for the clock.
  void report_later(partition::TimeSample times, std::optional<Duration> timeout);
  // Ends a request that has rows without an outcome.
  void abandon(uint64_t request);
  // As Client::leave().
  Task<> leave();

 private:
  struct Account {
    Instant began_at;
    // These two are readings of `watched_`.
    Duration began_after{};
    Duration wrote_after = began_after;
    size_t writes = 0;       // Under way.
    bool is_passed = false;  // Later requests do not wait for it.
    std::optional<Instant> renewed_at;
    partition::TimeSample times;
    // For a request that tells of its input.
    PendingRows pending;
    bool has_all_input = false;
    bool awaits_client = false;        // A node is reading it from a client, which may use other nodes too.
    std::shared_ptr<Signal> gathered;  // While its writes wait for the rest of its input.
    std::optional<Timestamp> first_typical;
    std::optional<Timestamp> typical;
    bool announced = false;
    bool is_transaction = false;
    bool is_statement = false;  // Of a transaction.
    // Rows of an earlier request were left unacknowledged while this one ran.
    bool overtakes = false;
    // Once finished.
    std::optional<Progress> progress;
    std::optional<Future<bool>> counts;
    std::optional<Future<Result<>>> heard;

    // How far it can take the feed's progress at most, once finished.
    std::optional<Timestamp> reach();
  };

  // Who waits for a report. A refusal of stated progress goes only to those who stated it.
  struct Waiter {
    Future<Result<>> heard;
    std::optional<Timestamp> stated;
  };

  bool named() const { return !feed().empty(); }
  // Whether a request had better leave its progress to the next periodic report.
  bool is_streaming() const;
  // The same, for a request with these records: the feed has kept pace with the clock for a while, and the
  // request leaves it within the step of event time that was last reported.
  bool note_step(partition::TimeSample& times);
  bool is_steady() const;
  uint64_t begin_report(partition::TimeSample times, std::optional<Duration> timeout);
  // Returns the account's `counts` and `heard`.
  std::pair<Future<bool>, Future<Result<>>> end(uint64_t request, Progress progress);
  void release_finished();
  void release(Account& account);
  void add_waiter(Waiter waiter);
  // Sends the next report now, and returns what a waiter hears.
  Task<Result<>> report_soon(Future<Result<>> heard, Duration patience);
  Task<> keep_reporting();
  // Fills in what a report says of the requests that are under way.
  void describe_requests(partition::FeedReport& report);
  Task<> ask_for_watermark();
  Task<Result<partition::ReportReceipt>> deliver(partition::FeedReport report,
                                                 std::optional<Instant> caught_up_at, bool durable);
  Task<std::optional<partition::ReportReceipt>> try_every_way(
      std::function<partition::ReportFeed()> make_request);
  void report_now();
  void wake();

  partition::Router& router_;
  Runtime& runtime_;
  partition::TableId table_;
  Instant created_at_ = runtime_.now();
  uint64_t last_number_ = 0;
  std::map<uint64_t, Account> accounts_;
  size_t writes_ = 0;
  // The time for which it has run, less pauses of this process, which are no sender's silence.
  Duration watched_{};

  // What the next report will say, and who waits for it.
  partition::FeedReport next_;
  std::optional<Instant> caught_up_at_;
  Instant last_began_at_;
  bool is_reporting_ = false;
  bool urgent_ = false;
  bool leaving_ = false;
  bool holding_ = false;  // The last report had requests under way.
  std::vector<Waiter> waiters_;

  Instant reported_at_ = Instant::min();  // On a request.
  // The last request's median, when that ended, and since when each has been close to the one before.
  Timestamp median_ = kBeginningOfTime;
  Instant stepped_at_;
  Instant steady_since_;
  std::optional<Instant> opened_at_;
  bool clock_reachable_ = true;
  bool is_cut_off_ = false;                      // The last report went through other nodes.
  std::vector<Future<Result<>>> announcements_;  // They wait only while the clock is reachable.
  // These two are from the last receipt.
  Timestamp watermark_ = kBeginningOfTime;
  std::set<uint64_t> deferred_;
  Instant asked_for_watermark_at_ = Instant::min();
  Signal wanted_;
  TaskScope tasks_;
};

}  // namespace millrace::feed
