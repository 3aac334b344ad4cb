// Decides when to make sure that a partition's log is still the one that was being read.
#pragma once

#include "base/time.h"
#include "kafka/message.h"

namespace millrace::kafka {

// What has been fetched may be committed only once a second reading, from the last committed message on, has
// given the same: a log can be cut and grow again between any two fetches. A busy partition is checked every
// second. One that wakes up is checked before its messages are used, since they would move its feed's
// progress past any that were skipped.
//
// A backlog need not be read twice. Its beacon is a message near the log's end that was seen before the
// backlog was fetched. No cut before the beacon leaves it there, so whoever finds it again has read one log.
class Trail {
 public:
  // With nothing, it is read from its beginning.
  explicit Trail(std::optional<Bookmark> start) : fetched_(start) { confirm(Instant()); }

  void note_fetched(const Messages& messages, Instant now) {
    if (messages.starts_at_beacon) unchecked_ = fresh_ = {};
    if (beacon_ && messages.next_offset > beacon_->offset) beacon_.reset();
    unchecked_.add(messages.digest);
    fresh_.add(messages.digest);
    const Bookmark reached{*messages.next_offset, unchecked_.last};
    if (reached == fetched_) return;
    if (!fetched_at_ || now - *fetched_at_ >= kCheckPeriod) check_at_ = now;
    fetched_ = reached;
    fetched_at_ = now;
  }

  // After it was seen, a check must have passed, and fetching must then start afresh.
  void set_beacon(std::optional<Landmark> beacon) { beacon_ = beacon; }
  const std::optional<Landmark>& beacon() const { return beacon_; }

  const std::optional<Bookmark>& fetched() const { return fetched_; }
  int64_t next_offset() const { return fetched_ ? fetched_->next_offset : 0; }
  bool has_moved() const { return fetched_ != confirmed_; }
  bool is_due(Instant now) const { return has_moved() && now >= check_at_; }
  // What a check has to find, unless there is a beacon.
  const Digest& unchecked() const { return unchecked_; }
  // The same without the last committed message.
  const Digest& fresh() const { return fresh_; }

  // After a check. Gives what may be committed, once all that was fetched is saved.
  std::optional<Bookmark> confirm(Instant now) {
    check_at_ = now + kCheckPeriod;
    unchecked_ = fresh_ = {};
    if (fetched_ && fetched_->last_message) unchecked_.add(*fetched_->last_message);
    return confirmed_ = fetched_;
  }

 private:
  static constexpr Duration kCheckPeriod = 1s;

  std::optional<Bookmark> confirmed_;
  std::optional<Bookmark> fetched_;
  std::optional<Landmark> beacon_;  // Until it is passed.
  Digest unchecked_;
  Digest fresh_;
  std::optional<Instant> fetched_at_;
  Instant check_at_;
};

}  // namespace millrace::kafka
