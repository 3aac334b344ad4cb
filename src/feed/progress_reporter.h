// One process's account of one feed, and its reports to the table clock.
#pragma once

#include "feed/client.h"
#include "feed/pending_rows.h"
#include "partition/clock/protocol.h"

namespace millrace::feed {

class ProgressReporter {
 public:
  // `node` is as in FeedReport.
  ProgressReporter(partition::Router& router, partition::TableId table, std::string feed, Address node);

  partition::Router& router() const { return router_; }
  const std::string& feed() const { return next_.feed; }
  uint64_t sender() const { return next_.sender; }
  // Whether destroying it would lose nothing.
  bool idle() const { return tasks_.size() == 0; }

  // Returns the new request's number.
  uint64_t begin(std::optional<Instant> arrived_at, Purpose purpose);
  // These four are as in Request.
  void gather(uint64_t request, bool is_of_node);
  [[nodiscard]] std::shared_ptr<void> expect(uint64_t request, auto times) {
    Account& account = accounts_.at(request);
    return named() && !account.is_for_client ? nullptr : account.pending.add(std::move(times));
  }
  void end_input(uint64_t request);
  void stop_gathering(uint64_t request);
  // Returns once the clock knows to wait for the request, or has answered neither this sender nor other
  // nodes. Records do not wait for a clock that may be down, and go with unheard() instead.
  Task<> announce(uint64_t request);
  // The same before its client is told to go ahead, so it may have to wait for the watermark to take its
  // turn.
  Task<> ask_to_begin(uint64_t request);
  // The same before it writes rows of these times.
  Task<> announce_rows(uint64_t request, std::span<const int64_t> event_times);
  // What its rows must tell their partitions if they are sent now. Empty while the clock hears of it.
  partition::UnheardWrites unheard(uint64_t request) const;
  // Says that an unnamed request is a statement of a transaction. It never waits for a turn, since the turn
  // waits for the transaction. The first needs no announcement, as the transaction still holds everything.
  void note_statement(uint64_t request, bool is_first);
  // Keeps the feed and the request from being taken for silent while the result lives.
  [[nodiscard]] std::shared_ptr<void> note_write(uint64_t request);
  // Says where in time some writes of the request are. See FeedReport::typical.
  void note_typical(uint64_t request, const partition::TimeSample& writes) {
    accounts_.at(request).typical.add(writes);
  }
  // For a transaction: its edits are all before this. That stands in for those writes until it has any.
  void note_edits(uint64_t request, Timestamp before) { accounts_.at(request).edits_before = before; }
  // Says that the request has input which it cannot send yet, so that its hold's timeout begins again.
  void renew_hold(uint64_t request) { accounts_.at(request).renewed_at = runtime_.now(); }
  Duration age_of(uint64_t request) const { return runtime_.now() - accounts_.at(request).began_at; }
  // Takes a write's records as evidence of how far the feed has come.
  void note_outcomes(uint64_t request, std::span<const int64_t> event_times,
                     std::span<const Outcome> outcomes);
  void note_cluster_times(uint64_t request) { accounts_.at(request).times.has_cluster_times = true; }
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
    bool delivers = true;  // See Purpose::kHold.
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
    bool is_for_client = false;        // A node is reading it from a client, which may use other nodes too.
    std::shared_ptr<Signal> gathered;  // While its writes wait for the rest of its input.
    partition::TimeSample typical;
    Timestamp edits_before = kEndOfTime;
    bool has_begun = false;
    bool is_heard = false;               // By the clock. If that is out of reach, it begins all the same.
    std::optional<uint64_t> covered_by;  // The standing announcement under which it began.
    bool has_asked_to_begin = false;
    bool was_stream = false;    // It was in FeedReport::streams.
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

  // A report costs the cluster as much as several hundred records. So a feed's own process, while it is busy,
  // announces its next requests in advance: as one that is running, until they have ended.
  struct Standing {
    uint64_t number = 0;
    Instant until = Instant::min();  // Requests may begin under it before this.
  };

  // Who waits for a report. A refusal of stated progress goes only to those who stated it.
  struct Waiter {
    Future<Result<>> heard;
    std::optional<Timestamp> stated;
  };

  bool named() const { return !feed().empty(); }
  // As in FeedReport.
  bool is_busy() const;
  // Sends a report now. Returns whether the clock answered it.
  Task<bool> tell_clock();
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
  void describe_standing(partition::FeedReport& report);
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
  Address node_;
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
  bool holding_ = false;  // The last report had requests under way, or to come.
  std::vector<Waiter> waiters_;

  Instant reported_at_ = Instant::min();  // On a request.
  // The last request's median, when that ended, and since when each has been close to the one before.
  Timestamp median_ = kBeginningOfTime;
  Instant stepped_at_;
  Instant steady_since_;
  Instant idle_since_ = Instant::min();  // When a request last ended.
  bool follows_another_ = false;         // The last time without any request was short.
  Standing standing_;
  Standing next_standing_;  // In the report that is under way.
  bool wants_standing_ = false;
  bool clock_reachable_ = true;
  bool is_cut_off_ = false;                      // The last report went through other nodes.
  std::vector<Future<Result<>>> announcements_;  // They wait only while the clock is reachable.
  // These are from the last receipt.
  consensus::Term term_ = 0;
  Timestamp watermark_ = kBeginningOfTime;
  std::optional<Timestamp> live_from_;
  std::set<uint64_t> deferred_;
  Instant asked_for_watermark_at_ = Instant::min();
  Signal wanted_;
  TaskScope tasks_;
};

}  // namespace millrace::feed
