// The one way that records enter a table: HTTP, COPY, INSERT, Kafka, `millrace feed` and the generator all
// use it. It partitions, sends to leaders, retries across failovers, and keeps each feed's progress.
#pragma once

#include <array>

#include "feed/sender.h"
#include "partition/clock/sample.h"

namespace millrace::feed {

using partition::Outcome;

inline constexpr std::array kAsideReasons = {Outcome::kLate, Outcome::kFuture, Outcome::kExpired,
                                             Outcome::kConflict, Outcome::kInvalid};

// What a sender says of its progress when a request ends.
struct Progress {
  enum class Kind : uint8_t {
    kFromRecords,  // The median of recent event times, less the lateness.
    kUnchanged,
    kNow,     // Caught up: the cluster's clock when the request arrived, less the lateness.
    kStated,  // `time`
  };

  Kind kind = Kind::kFromRecords;
  Timestamp time;
  std::optional<Instant> as_of;  // For kNow, if the request may have arrived before it began.

  // For kStated: the sender only presumes that nothing older will come, so finals name the feed.
  bool is_presumed = false;

  bool is_stated() const { return kind == Kind::kStated || kind == Kind::kNow; }
};

enum class Purpose : uint8_t {
  kDeliver,
  // The records have been sent before. The request neither opens its feed, holds the watermark nor moves any
  // progress. Its records are judged as any others, so one that is new after all is saved, unless it is late.
  kResend,
  // The request is unnamed and holds the watermark, but brings no record: it is an UPDATE or a DELETE, or a
  // transaction's own. So the table may be idle meanwhile, and no feed's silence grows by it.
  kHold,
};

// Throws if a resend may not end with `progress`.
void check_resend(Progress progress);

// Rows counted by outcome.
struct Tally {
  partition::OutcomeCounts rows{};

  uint64_t operator[](Outcome outcome) const { return rows[static_cast<size_t>(outcome)]; }
  void add(std::span<const Outcome> outcomes);
  // Those that the table has, or has a later version of, or has erased.
  uint64_t accepted() const {
    return stored() + (*this)[Outcome::kDuplicate] + (*this)[Outcome::kSuperseded] +
           (*this)[Outcome::kErased];
  }
  // Those of them that changed it.
  uint64_t stored() const { return (*this)[Outcome::kSaved] + (*this)[Outcome::kCorrected]; }
  uint64_t set_aside() const;
  // Such as "3 rows were set aside (2 late, 1 conflict)".
  std::string describe_aside() const;
  // A sentence to add to a message about those. Empty if none is late.
  std::string_view advice_on_late() const;
};

class ProgressReporter;

// One request of a feed: any number of writes, then finish(). Unless it resends, it holds the watermark while
// it lives. The watermark follows its progress only once every earlier request of the feed has ended, so many
// may be in flight.
class Request {
 public:
  // Waits for a majority, or for room, for as long as it takes.
  static constexpr Duration kForever = 24h * 365;

  Request(Request&&) noexcept;
  ~Request();

  const partition::TablePtr& table() const { return table_; }

  // An unnamed request keeps the watermark where it is, since it may yet write anything. If all its rows are
  // known, it holds only at the earliest, so that a busy table's watermark keeps moving. To get that, call
  // gather() at once, expect() before each write, and end_input() after the last expect().
  //
  // Has the writes wait a moment for end_input(), unless they are those of a named feed's own process.
  void gather();
  // The records will be written, and have no outcome while the result lives.
  [[nodiscard]] std::shared_ptr<void> expect(const Batch& records);
  // The same for records that may have any of these times.
  [[nodiscard]] std::shared_ptr<void> expect(TimeRange times);
  // No record will be written but those that are expected.
  void end_input();
  // Lets the writes begin although input remains. Call it before waiting for one of them.
  void stop_gathering();

  // Nothing may show that a request has begun before the table's clock knows of it. write() sees to that.
  //
  // Call before changing records in another way, and send unheard() with the changes.
  Task<> announce();
  partition::UnheardWrites unheard() const;
  // Call before telling a client to go ahead. On a busy table it may take a second: see partition::Holds.
  Task<> ask_to_begin();

  // Gives each row's outcome. `records` has the columns of table(), in order. Writes may run side by side.
  // Rows are kUnacknowledged if their partition did not answer within `patience`. Throws, before sending
  // anything, if a column that is NOT NULL or in the key has a NULL; and if the table is dropped. A write of
  // no rows says that input is coming which cannot be sent yet, and keeps the watermark waiting for it.
  Task<std::vector<Outcome>> write(Batch records, Duration patience, Origin origin = {},
                                   format::Spellings spellings = {});

  // Sets aside rows that could not be parsed, given their raw bytes: each is kInvalid, kErased or
  // kUnacknowledged. If some have a field that is no column, this throws if the table has gained one.
  // `causes` has one for each row, or none.
  Task<std::vector<Outcome>> write_invalid(std::vector<std::string> raw_rows, Duration patience,
                                           bool has_unknown_fields = false,
                                           std::vector<std::string> causes = {});

  // Sets records aside without judging them, as a restore does. It needs an administrator. `matchings` are
  // as a backup has them, and travel in place of spellings.
  Task<std::vector<Outcome>> write_aside(Batch records, Outcome reason, Duration patience, Column matchings);

  // While the result lives, neither it nor its feed is taken for silent: its input is being kept waiting.
  [[nodiscard]] std::shared_ptr<void> note_wait();

  // Of all writes so far.
  const Tally& tally() const { return tally_; }
  // For a dimension: the least valid_from among the rows that have changed it. Otherwise kEndOfTime.
  Timestamp earliest_change() const { return earliest_change_; }

  // Call after the last write has returned. It moves the feed's progress unless a row is unacknowledged; a
  // request that is destroyed without it moves nothing. Throws if stated progress is ahead of the cluster's
  // clock or could not be recorded, or is stated by a resend.
  Task<> finish(Progress progress = {});

 private:
  friend class Client;
  friend class Transaction;

  Request(std::shared_ptr<ProgressReporter> reporter, partition::TablePtr table, Terms terms,
          Purpose purpose);

  Task<std::vector<Outcome>> send(Batch rows, std::optional<Outcome> aside_as, Duration patience,
                                  Origin origin = {}, format::Spellings spellings = {});
  void keep_hold(size_t rows);
  bool is_overdue() const;

  std::shared_ptr<ProgressReporter> reporter_;  // Null once finished.
  partition::TablePtr table_;
  Sender sender_;
  std::optional<uint64_t> number_;  // In the reporter, which is not told of a resend.
  Tally tally_;
  bool is_of_node_;
  Timestamp earliest_change_ = kEndOfTime;
  // Tells its transaction, if that is still open, where in time a write is.
  std::function<void(const partition::TimeSample&)> tell_transaction_;
  // Likewise, the time before which it changes records.
  std::function<void(Timestamp)> tell_of_edits_;
  bool is_stream_ = false;
  size_t writes_unfinished_ = 0;  // Those that threw or were cancelled stay counted.
};

// One per process, on its event loop.
class Client {
 public:
  explicit Client(partition::Router& router);
  ~Client();

  partition::Router& router() const { return router_; }

  // An empty `feed` makes an unnamed write. To close a feed, see partition/clock/client.h. Throws if the
  // name is longer than 200 bytes or is not printable UTF-8.
  Request begin(partition::TablePtr table, const std::string& feed, Terms terms = {},
                Purpose purpose = Purpose::kDeliver);

  // Tells the clocks, if that is quick, that this process is about to stop. They then wait for its requests
  // only as long as it takes their senders to begin again elsewhere.
  Task<> leave();

  // For a node, before its first request. While the result lives, clocks can ask after its writes.
  [[nodiscard]] std::shared_ptr<void> answer_clocks();

 private:
  std::shared_ptr<ProgressReporter> reporter_of(partition::TableId table, const std::string& feed);

  partition::Router& router_;
  std::map<std::pair<partition::TableId, std::string>, std::shared_ptr<ProgressReporter>> reporters_;
  size_t sweep_at_ = 64;
  Address node_;
};

}  // namespace millrace::feed
