// What it takes to make sure that a partition's log is still the one that was being read.
#pragma once

#include "kafka/message.h"

namespace millrace::kafka {

// What has been fetched may be used only once a second reading, from the last confirmed message on, has
// given the same: a log can be cut and grow again between any two fetches, and its later messages would move
// the feed's progress past those that were skipped.
//
// A backlog need not be read twice. Its beacon is a message near the log's end that was seen before the
// backlog was fetched. No cut before the beacon leaves it there, so whoever finds it again has read one log.
class Trail {
 public:
  // With nothing, it is read from its beginning.
  explicit Trail(std::optional<Bookmark> start) : fetched_(start) { confirm(); }

  void note_fetched(const Messages& messages) {
    if (messages.starts_at_beacon) unchecked_ = fresh_ = {};
    if (beacon_ && messages.next_offset > beacon_->offset) beacon_.reset();
    unchecked_.add(messages.digest);
    fresh_.add(messages.digest);
    fetched_ = Bookmark{*messages.next_offset, unchecked_.last};
  }

  // After it was seen, a check must have passed, and fetching must then start afresh.
  void set_beacon(std::optional<Landmark> beacon) { beacon_ = beacon; }
  const std::optional<Landmark>& beacon() const { return beacon_; }

  const std::optional<Bookmark>& fetched() const { return fetched_; }
  int64_t next_offset() const { return fetched_ ? fetched_->next_offset : 0; }
  bool has_moved() const { return fetched_ != confirmed_; }
  // What a check has to find, unless there is a beacon.
  const Digest& unchecked() const { return unchecked_; }
  // The same without the last committed message.
  const Digest& fresh() const { return fresh_; }

  // After a check. Gives what may be committed, once all that was fetched is saved.
  std::optional<Bookmark> confirm() {
    unchecked_ = fresh_ = {};
    if (fetched_ && fetched_->last_message) unchecked_.add(*fetched_->last_message);
    return confirmed_ = fetched_;
  }

 private:
  std::optional<Bookmark> confirmed_;
  std::optional<Bookmark> fetched_;
  std::optional<Landmark> beacon_;  // Until it is passed.
  Digest unchecked_;
  Digest fresh_;
};

}  // namespace millrace::kafka
