// Decides when to make sure that a partition's log is still the one that was being read.
#pragma once

#include "base/time.h"
#include "kafka/bookmark.h"

namespace millrace::kafka {

// What has been fetched may be committed only once a second reading, from the last committed message on, has
// given the same: a log can be cut and grow again between any two fetches. A busy partition is checked every
// second. One that wakes up is checked before its messages are used, since they would move its feed's
// progress past any that were skipped.
class Trail {
 public:
  // With nothing, it is read from its beginning.
  explicit Trail(std::optional<Bookmark> start) : fetched_(start) { confirm(Instant()); }

  void note_fetched(int64_t next_offset, const Digest& messages, Instant now) {
    unchecked_.add(messages);
    fresh_.add(messages);
    const Bookmark reached{next_offset, unchecked_.last};
    if (reached == fetched_) return;
    if (!fetched_at_ || now - *fetched_at_ >= kCheckPeriod) check_at_ = now;
    fetched_ = reached;
    fetched_at_ = now;
  }

  const std::optional<Bookmark>& fetched() const { return fetched_; }
  bool has_moved() const { return fetched_ != confirmed_; }
  bool is_due(Instant now) const { return has_moved() && now >= check_at_; }
  // What a check has to find.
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
  Digest unchecked_;
  Digest fresh_;
  std::optional<Instant> fetched_at_;
  Instant check_at_;
};

}  // namespace millrace::kafka
