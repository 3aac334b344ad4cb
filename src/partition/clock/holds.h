// The writes that are under way, and how far they let the watermark go.
#pragma once

#include <deque>

#include "partition/clock/report_order.h"

namespace millrace::partition {

// For each sender whose writes hold the watermark, how much longer it may go unheard.
using HoldingSenders = std::map<uint64_t, Duration>;
// For each sender whose writes must not be passed in silence, its feed.
using WritingSenders = std::map<uint64_t, std::string>;

struct WriterDetail {
  Address node;                   // As in FeedReport.
  Timestamp before = kEndOfTime;  // Its writes have no record from this time on.

  bool operator==(const WriterDetail&) const = default;
};
using WriterDetails = std::map<uint64_t, WriterDetail>;

// The watermark passes no running write, unless finals then name it. A write begins only once it is known
// here, and the clock's log has its sender. It is then named until it is known to have ended, or its sender
// has been silent for the table's feed_timeout. Everything else decides only how long it is waited for:
//
// - An unnamed write whose rows are all known holds the watermark at its earliest row.
// - Any other unnamed write, or a transaction, holds it where it is, unless it is loading history.
// - A named feed's request holds it once another sender has reported progress for that feed, at the progress
//   from before. A sender keeps its own requests in order by itself.
// - None holds it beyond the feed_timeout, against CALL seal, or for long once its sender is silent.
//
// On a busy table some unnamed write may always be in the way. So the watermark takes its turn among them, as
// a writer does among the readers of a lock: new ones wait until the running ones have ended.
class Holds {
 public:
  // It stands for unnamed writes wherever a feed's name is shown.
  static constexpr std::string_view kWrites = "(unnamed write or transaction)";

  // The senders are those that the last leader knew of. Until one reports, it may be writing anything.
  Holds(const HoldingSenders& holding, const WritingSenders& writing, const WriterDetails& details,
        Instant now);

  // Returns the requests that must not begin yet.
  std::set<uint64_t> hear(const FeedReport& report, Instant now, const TableOptions& options,
                          std::optional<Timestamp> watermark);
  // Holds the watermark as an inherited sender does, unless its sender has reported since. Returns the times
  // that have been passed already.
  Absence hear(const UnheardWrite& write, Instant now, Timestamp watermark);
  // Call before a report raises its feed's progress from `progress`.
  void note_progress(const FeedReport& report, std::optional<Timestamp> progress, Instant now);
  // Whether another sender has reported progress while one of FeedReport::failed ran. Call before hear().
  bool was_overtaken(const FeedReport& report) const;
  // Nothing of a closed feed is waited for, but finals name the streams that it still has.
  void note_closed(const std::string& feed);
  bool knows(const FeedReport& report) const { return find(report) != nullptr; }
  // For the writes that began before the table had a watermark: how far its named feeds have come.
  void note_first_progress(Timestamp progress, Instant now);
  // Notes which holds have timed out, and which senders have gone.
  void expire(Instant now, std::optional<Duration> timeout);

  // The senders that have missed a report, by their nodes.
  std::map<Address, std::set<uint64_t>> silent_senders(Instant now) const;
  // Their node has said that they write no more. Returns the times in which a named feed's progress may have
  // overtaken one of their requests.
  std::vector<Absence> note_ended(const std::set<uint64_t>& ended, Instant asked_at);
  // It has left the cluster, and so will never say that.
  void forget_node(const Address& node);

  // How far the watermark may go towards `due`, which is where it would be if nothing were being written.
  std::optional<Timestamp> allow(std::optional<Timestamp> watermark, std::optional<Timestamp> due,
                                 Instant now, std::optional<Duration> timeout);
  // Whether some hold keeps the watermark from moving at all.
  bool pins(std::optional<Timestamp> watermark) const;
  // The times within `crossed` for which records may still come.
  std::vector<Absence> passed_in(TimeRange crossed) const;
  // Whether a named feed has a write under way. Its progress waits for that, and so must idle_advance.
  bool any_named() const;
  // Whether a client may have more input for a request of that feed.
  bool has_stream(const std::string& feed) const;

  // These are for the next leader.
  HoldingSenders holding_senders(const TableOptions& options, Instant now) const;
  std::pair<WritingSenders, WriterDetails> writing_senders() const;
  // WriterDetail::before of the report's sender, or kBeginningOfTime if it is not among those.
  Timestamp writes_before(const FeedReport& report) const;

 private:
  struct Hold {
    Instant heard_first_at;
    Instant timed_from = heard_first_at;
    // It may still write records of these times.
    TimeRange times;
    bool is_renewed = false;  // Its timeout has begun again since it began.
    // Once its sender has gone, finals name it only before this.
    Timestamp named_before = kEndOfTime;
    // Of one whose rows are not known: their median so far, and the watermark at its start.
    std::optional<Timestamp> typical;
    std::optional<Timestamp> live_from;
    bool has_timed_out = false;
    bool is_of_closed_feed = false;
    bool has_asked = false;    // Its sender has asked whether it may begin.
    bool is_deferred = false;  // The answer was no, so it holds only from where the turn leads.
    // Set if its sender may be of 0.5.1, which cannot be made to wait. A turn then passes it as far as this.
    std::optional<Timestamp> gives_way_to;

    bool has_known_rows() const { return times.end < kEndOfTime; }
    bool loads_history() const { return typical && typical < live_from; }
  };
  struct Sender {
    Instant heard_at;
    Duration patience{};
    bool is_inherited = false;  // From the last leader.
    bool is_gone = false;
    std::map<uint64_t, Hold> holds;
    // For the log. It also covers the writes that the sender is likely to begin next.
    WriterDetail detail{.before = kBeginningOfTime};
    bool is_busy = false;
    bool shares_name = false;  // A feed's own process, beside which another sender has reported progress.

    bool is_waited_for(const Hold& hold) const {
      return !is_gone && !hold.has_timed_out && !hold.is_of_closed_feed && !hold.loads_history();
    }
    // Its holds have no record from this time on for which finals must name them.
    Timestamp holds_before() const;
  };
  // A move of the watermark that only unnamed writes are keeping back.
  struct Turn {
    Timestamp to;
    Instant wanted_at;
    Timestamp last_wanted = to;       // It becomes `to` when the turn begins.
    std::optional<Instant> began_at;  // From then on, new writes that may have rows before `to` wait.

    bool is_on(Instant now) const;
  };

  const Sender* find(const FeedReport& report) const;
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
