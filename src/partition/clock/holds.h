// The writes that are under way, and how far they let the watermark go.
#pragma once

#include <deque>

#include "partition/clock/report_order.h"

namespace millrace::partition {

// For each sender whose writes hold the watermark, how much longer it may go unheard.
using HoldingSenders = std::map<uint64_t, Duration>;
// For each sender whose writes must not be passed in silence, its feed.
using WritingSenders = std::map<uint64_t, std::string>;

// The watermark passes no running write, unless finals then name it. That happens only after the table's
// feed_timeout, by CALL seal, or when the write's sender has stopped reporting.
//
// - An unnamed write whose rows are all known holds the watermark at its earliest row.
// - Any other unnamed write, or a transaction, holds it where it is, unless it is loading history.
// - A named feed's request holds it once another sender has reported progress for that feed, at the progress
//   from before. A sender keeps its own requests in order by itself.
//
// On a busy table some unnamed write may always be in the way. So the watermark takes its turn among them, as
// a writer does among the readers of a lock: new ones wait until the running ones have ended.
class Holds {
 public:
  // It stands for unnamed writes wherever a feed's name is shown.
  static constexpr std::string_view kWrites = "(unnamed write or transaction)";

  // The senders are those that the last leader knew of. Until one reports, it may be writing anything.
  Holds(const HoldingSenders& holding, const WritingSenders& writing, Instant now);

  // A stream whose typical time is before `history_before` is loading history. Returns the requests that must
  // not begin yet.
  std::set<uint64_t> hear(const FeedReport& report, Instant now, const TableOptions& options,
                          Timestamp watermark, std::optional<Timestamp> history_before);
  // Holds the watermark as an inherited sender does, unless its sender has reported since. Returns the times
  // that have been passed already.
  Absence hear(const UnheardWrite& write, Instant now, Timestamp watermark);
  // Call before a report raises its feed's progress from `progress`.
  void note_progress(const FeedReport& report, std::optional<Timestamp> progress);
  // Whether another sender has reported progress while one of FeedReport::failed ran. Call before hear().
  bool was_overtaken(const FeedReport& report) const;
  void forget(const std::string& feed) { feeds_.erase(feed); }
  // Notes which holds have timed out, and which senders have gone.
  void expire(Instant now, std::optional<Duration> timeout);

  // How far the watermark may go towards `due`, which is where it would be if nothing were being written.
  std::optional<Timestamp> allow(std::optional<Timestamp> watermark, std::optional<Timestamp> due,
                                 Instant now, std::optional<Duration> timeout);
  // Whether some hold keeps the watermark from moving at all.
  bool pins(std::optional<Timestamp> watermark) const;
  // The times within `crossed` for which records may still come.
  std::vector<Absence> passed_in(TimeRange crossed) const;
  // Whether a named feed has a write under way. Its progress waits for that, and so must idle_advance.
  bool any_named() const;

  // These two are for the next leader.
  HoldingSenders holding_senders(const TableOptions& options, Instant now) const;
  WritingSenders writing_senders() const;

 private:
  struct Hold {
    Instant heard_first_at;
    Instant timed_from = heard_first_at;
    // It may still write records of these times.
    TimeRange times;
    bool is_renewed = false;  // Its timeout has begun again since it began.
    bool is_named_if_passed = true;
    bool has_timed_out = false;
    bool has_asked = false;    // Its sender has asked whether it may begin.
    bool is_deferred = false;  // The answer was no, so it holds only from where the turn leads.
    // Set if its sender may be of 0.5.1, which cannot be made to wait. A turn then passes it as far as this.
    std::optional<Timestamp> gives_way_to;

    bool has_known_rows() const { return times.end < kEndOfTime; }
  };
  struct Sender {
    Instant heard_at;
    Duration patience{};
    bool is_inherited = false;  // From the last leader.
    bool is_gone = false;
    std::map<uint64_t, Hold> holds;

    bool is_waited_for(const Hold& hold) const { return !is_gone && !hold.has_timed_out; }
  };
  // A move of the watermark that only unnamed writes are keeping back.
  struct Turn {
    Timestamp to;
    Instant wanted_at;
    Timestamp last_wanted = to;       // It becomes `to` when the turn begins.
    std::optional<Instant> began_at;  // From then on, new writes that may have rows before `to` wait.

    bool is_on(Instant now) const;
  };

  // Removes what is known of the report's sender, and returns it.
  Sender take_sender(const FeedReport& report);
  // Calls `visit(feed, hold)` for each hold that the watermark waits for.
  void for_each_in_force(const auto& visit) const;
  void follow_turn(Timestamp allowed, Timestamp wanted, Instant now);
  void begin_turn_if_due(Instant now);

  Instant term_began_at_;
  ReportOrder order_;
  std::map<std::string, std::map<uint64_t, Sender>> feeds_;  // Unnamed writes are under the empty name.
  // Since when the watermark has been due at times that it has not reached, oldest first.
  std::deque<std::pair<Instant, Timestamp>> due_since_;
  Timestamp overdue_ = kBeginningOfTime;  // It has been due there for the whole timeout.
  std::optional<Turn> turn_;
  int turns_failed_ = 0;  // In a row.
};

}  // namespace millrace::partition
