// Decides when to make sure that a partition's log is still the one that was being read.
#pragma once

#include "base/time.h"
#include "kafka/bookmark.h"

namespace millrace::kafka {

// What has been fetched may be committed only once an earlier landmark has been found again. A busy partition
// is checked every second. One that wakes up is checked before its messages are used, since they would move
// its feed's progress past any that were skipped.
class Trail {
 public:
  // With nothing, it is read from its beginning.
  explicit Trail(std::optional<Bookmark> start) : confirmed_(start), fetched_(start) {}

  // `reached` has no landmark if no message came.
  void note_fetched(Bookmark reached, Instant now) {
    if (!reached.last_message && fetched_) reached.last_message = fetched_->last_message;
    if (reached == fetched_) return;
    if (!fetched_at_ || now - *fetched_at_ >= kCheckPeriod) check_at_ = now;
    fetched_ = reached;
    fetched_at_ = now;
  }

  bool has_moved() const { return fetched_ != confirmed_; }
  bool is_due(Instant now) const { return has_moved() && now >= check_at_; }
  // What a check has to find.
  std::optional<Landmark> landmark() const { return confirmed_ ? confirmed_->last_message : std::nullopt; }

  // After a check. Gives what may be committed, once all that was fetched is saved.
  std::optional<Bookmark> confirm(Instant now) {
    check_at_ = now + kCheckPeriod;
    return confirmed_ = fetched_;
  }

 private:
  static constexpr Duration kCheckPeriod = 1s;

  std::optional<Bookmark> confirmed_;
  std::optional<Bookmark> fetched_;
  std::optional<Instant> fetched_at_;
  Instant check_at_;
};

}  // namespace millrace::kafka
