// Whose request a full node takes next. It does no I/O.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "partition/table.h"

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
class Precedence {
 public:
  struct Request {
    uint64_t number = 0;  // Rises with each.
    size_t bytes = 0;
    std::optional<Timestamp> time;  // Empty if no window waits for its rows.
    // A line is in this order. A feed's progress waits for its first request, also if that has to be
    // repeated.
    Instant first_tried_at;
  };

  void add(const FeedKey& feed, Request request);
  void withdraw(const FeedKey& feed, uint64_t number);
  // The number of the request whose turn it is, which leaves its line. Empty if none may go.
  std::optional<uint64_t> take(Instant now);

  // A feed gets no turn until it has been resumed as often as suspended.
  void suspend(const FeedKey& feed);
  void resume(const FeedKey& feed);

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
    Share share;  // Its key in by_share_.

    bool may_go() const { return !requests.empty() && suspensions == 0; }
  };

  Line& line_of(const FeedKey& feed);
  static Age age_of(const Line& line);
  Share share_of(const Line& line) const;
  // Keeps the two orders right across `change`.
  void amend(Line& line, const auto& change);
  void fade(Instant now);

  std::map<FeedKey, Line> lines_;
  // The lines that may go.
  std::map<Age, Line*> by_age_;
  std::map<Share, Line*> by_share_;
  int64_t bytes_owed_to_oldest_ = 0;
  double bytes_per_event_micro_ = 0;  // Of the median feed.
  Instant faded_at_;
};

}  // namespace millrace::partition
