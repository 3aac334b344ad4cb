// A load that comes as many requests to one table, as the statements of a SQL transaction do.
#pragma once

#include <deque>

#include "feed/client.h"
#include "partition/clock/sample.h"

namespace millrace::feed {

// It holds the watermark while it lives, and keeps its requests' progress back, so they may be in any order.
// Where late records are always saved, that progress counts however it ends, or at the table's feed_timeout.
// Elsewhere only commit() moves it, so that a load which fails part way can be sent again.
class Transaction {
 public:
  Transaction(Client& client, partition::TablePtr table);
  Transaction(const Transaction&) = delete;
  ~Transaction();

  // Returns once the clock knows of the hold. On a busy table that may take a second: see partition::Holds.
  Task<> announce();
  // Call after announce(), as each of its requests begins.
  void note_begin(Request& request);
  // Call just before the request's finish(), which then moves no progress.
  void take_progress(Request& request);

  // Moves the progress that has been kept back so far, and goes on holding the watermark.
  Task<> report();
  // Does that, and lets the watermark go. Neither throws: a hold lapses by itself.
  Task<> commit();

 private:
  // What the clock would have gone by: the second that came furthest, and the last few records of all.
  struct Kept {
    void add(const partition::TimeSample& times, Instant now);
    // Keeps the latest second as `furthest`, unless an earlier one came further.
    void weigh();

    std::deque<std::pair<Instant, partition::TimeSample>> last_second;
    partition::TimeSample furthest;
    Instant weighed_at = Instant::min();
  };

  bool always_counts() const { return !table_->options.allowed_lateness; }
  void report_later();
  void note_typical(const partition::TimeSample& writes) const;
  void note_edits(Timestamp before);

  Metrics& metrics_;
  partition::TablePtr table_;
  Request hold_;
  std::map<std::string, std::pair<std::shared_ptr<ProgressReporter>, Kept>> feeds_;
  // Its edits are all before these: those of its latest statement that has any, and those of the earlier
  // ones.
  Timestamp edits_before_ = kBeginningOfTime;
  Timestamp earlier_edits_before_ = kBeginningOfTime;
  bool is_overdue_ = false;
  bool has_had_request_ = false;
  Timer timeout_;
  std::shared_ptr<Transaction*> handle_ = std::make_shared<Transaction*>(this);  // A request may outlast it.
};

}  // namespace millrace::feed
