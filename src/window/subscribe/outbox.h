// A subscription's events that have yet to be taken.
#pragma once

#include <deque>
#include <variant>

#include "window/definition/spool.h"
#include "window/subscribe/backlog.h"

namespace millrace::window {

// Gives an error of the node's disk the code that tells a subscriber to resume. Any other stays as it is.
Error as_resumable(const Error& error);

class Outbox {
 public:
  Outbox(Runtime& runtime, Backlog& backlog, ReadingTest is_reading);

  bool has_room() const;
  // False if the deadline came first.
  Task<bool> wait_for_room(Instant deadline);
  Task<> wait_for_room();
  // Whether these may wait in memory. See Backlog::has_room_for().
  bool admits(std::span<const EventPtr> events, bool are_for_all) const;
  // If `more_follows`, the subscriber is not woken for it while there is room.
  void add(EventPtr event, bool more_follows = false);
  // Events of `view` that wait on disk. There is no room from this call until the last is taken.
  Task<> add(Task<SharedSpool> events, ViewPtr view);
  // Ends the subscription, once the events before have been taken.
  void fail(Error error);
  bool has_failed() const { return error_.has_value(); }
  // Also says that the subscriber is done with those taken before.
  Task<std::vector<EventPtr>> take();
  // Ends the subscription at once, and drops its events.
  void evict(Error error);
  Future<> evicted() const { return evicted_; }
  // Whether the subscriber waits for more, or has lately read some of what it has taken.
  bool is_reading() const { return !awaiting_.expired() || is_reading_(); }
  // These count an event or a spool once it is added, and once the subscriber is done with it.
  uint64_t added() const { return removed_ + queue_.size(); }
  uint64_t delivered() const { return delivered_; }
  // When take() last returned.
  Instant taken_at() const { return taken_at_; }
  Backlog& backlog() const { return backlog_; }

 private:
  struct Spooled {
    SharedSpool spool;
    ViewPtr view;
    size_t next = 0;
  };

  Task<std::vector<EventPtr>> take_spooled();

  Runtime& runtime_;
  Backlog& backlog_;
  ReadingTest is_reading_;
  Backlog::Account account_;
  Future<> evicted_;
  std::deque<std::variant<EventPtr, Spooled>> queue_;
  size_t taken_ = 0;
  uint64_t removed_ = 0;  // From the queue.
  uint64_t delivered_ = 0;
  Instant taken_at_ = runtime_.now();
  size_t rows_ = 0;
  size_t events_bytes_ = 0;
  bool has_spool_ = false;
  std::weak_ptr<bool> awaiting_;  // Lives while take() runs.
  std::optional<Error> error_;
  Signal filled_;
  Signal emptied_;
};

}  // namespace millrace::window
