// The writes that are under way, and how far they let the watermark go.
#pragma once

#include "partition/clock/protocol.h"

namespace millrace::partition {

// For each sender that has a write under way, how long it may go unheard.
using HoldingSenders = std::map<uint64_t, Duration>;

// A running write keeps the watermark where it is. Only in a long chain of overlapping writes, which would
// keep it there for good, does a write let it come to where the feeds were when it began, though not past
// FeedReport::earliest. One whose FeedReport::typical is behind the watermark holds nothing.
class Holds {
 public:
  // `senders` are those that the last leader waited for. Each holds the watermark until it reports.
  Holds(const HoldingSenders& senders, Instant now);

  // `progress` is the least of the feeds'.
  void hear(const FeedReport& report, Instant now, std::optional<Timestamp> watermark,
            std::optional<Timestamp> progress);
  // Forgets the senders that have gone, and ends the holds that are older than `timeout`.
  void expire(Instant now, std::optional<Duration> timeout);

  HoldingSenders senders() const;
  // Whether a named feed has a write under way. Its progress waits for that, and so must idle_advance.
  bool any_named() const;
  std::optional<Timestamp> limited(std::optional<Timestamp> watermark) const;

 private:
  struct Hold {
    Instant began_at;
    std::optional<Timestamp> limit;  // Without one, the watermark stays where it is.
    // 0 if no other write held it when this began, and otherwise one more than the least of theirs.
    uint64_t depth = 0;
    bool expired = false;
    bool is_behind = false;
  };
  struct Sender {
    Instant heard_at;
    Duration patience;
    bool named = false;
    std::map<uint64_t, Hold> holds;
  };

  // Of the senders that are named, or of those that are not.
  auto in_force(bool named) const;

  Instant term_began_at_;
  std::map<uint64_t, Sender> senders_;
};

}  // namespace millrace::partition
