// Whose request a full node takes next. It does no I/O.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "partition/admission/slowdown.h"
#include "partition/table/table.h"

namespace millrace::partition {

struct FeedKey {
  TableId table = 0;
  std::string feed;
  Address sender;  // Only of unnamed writes, which count as a feed for each sender.

  auto operator<=>(const FeedKey&) const = default;
};

// Each feed's requests wait in a line, and two rules share the node equally, by bytes, in choosing a line.
//
// One takes the oldest event time. That is what the watermark waits for, and it keeps feeds together, so that
// they fill the same few slices and nothing is flushed under a slower one.
//
// The other takes the feed that has lately been let through the least event time. That is a live feed while
// others catch up. Yet when all are behind it lets none get ahead, as equal shares of bytes would the small.
//
// A feed that outruns the wall clock can also be reined in, and then waits though the node has room:
// - While its table's finals are late. That slows the watermark, and leaves the processors to the windows.
// - While others contend for the node, and it is ahead of the oldest and gaining. Or else it would fill the
// node
//   whenever the oldest's next requests were still on their way, and those would always wait.
class FeedScheduler {
 public:
  struct Request {
    uint64_t number = 0;  // Rises with each.
    size_t bytes = 0;
    std::optional<Timestamp> time;  // Empty if no window waits for its rows.
    // A line is in this order. A feed's progress waits for its first request, also if that has to be
    // repeated.
    Instant first_tried_at;
  };

  using FinalsAreLate = std::function<bool(TableId)>;

  explicit FeedScheduler(FinalsAreLate finals_are_late) : finals_are_late_(std::move(finals_are_late)) {}

  void add(const FeedKey& feed, Request request);
  void withdraw(const FeedKey& feed, uint64_t number);
  // The number of the request whose turn it is, which leaves its line. Empty if none may go.
  std::optional<uint64_t> take(Instant now);

  // A feed gets no turn until it has been resumed as often as suspended.
  void suspend(const FeedKey& feed);
  void resume(const FeedKey& feed);
  // Why it gets no turn even if the node has room, if it is reined in.
  std::optional<Slowdown::Cause> reined_by(const FeedKey& feed) const;

 private:
  // Both end in the number of a line's first request.
  using Age = std::tuple<TableId, Timestamp, uint64_t>;
  using Share = std::pair<double, uint64_t>;

  // What has been let through lately.
  struct Usage {
    double bytes = 0;
    double event_micros = 0;
  };

  struct Line {
    TableId table = 0;
    std::deque<Request> requests;
    size_t suspensions = 0;
    Usage usage;
    std::optional<Timestamp> reached;
    bool is_at_front = false;
    std::optional<Slowdown::Cause> reined_by;
    Share share;  // Its key in by_share_.

    bool may_go() const { return !requests.empty() && suspensions == 0 && !reined_by; }
  };

  // The greatest shares that a table's feeds may have.
  struct Reins {
    std::optional<double> for_finals;
    std::optional<double> for_leaders;
    Timestamp leaders_after;
  };

  Line& line_of(const FeedKey& feed);
  static Age age_of(const Line& line);
  double share_of(const Line& line, bool is_awaited) const;
  std::optional<Slowdown::Cause> reined_by(const Line& line) const;
  // Keeps the two orders right across `change`.
  void amend(Line& line, const auto& change);
  void fade(Instant now);
  void adjust_reins(TableId table, const Line& oldest, double kept, Instant now);

  FinalsAreLate finals_are_late_;
  std::map<FeedKey, Line> lines_;
  // The lines that may go.
  std::map<Age, Line*> by_age_;
  std::map<Share, Line*> by_share_;
  int64_t bytes_owed_to_oldest_ = 0;
  double bytes_per_event_micro_ = 0;  // Of the median feed.
  std::map<TableId, Reins> reins_;
  Instant contended_until_;
  Instant faded_at_;
};

}  // namespace millrace::partition
