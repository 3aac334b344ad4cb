// Bounds what a node holds for all its subscribers together, however many stop reading.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "window/context.h"
#include "window/event.h"
#include "window/service.h"
#include "window/turns.h"

namespace millrace::window {

class Backlog {
 public:
  // The events that one subscriber has yet to be done with. Those that several share count once.
  class Account {
   public:
    // `evict` is called if the node is over its limit and this subscriber has stalled for longest. Its events
    // no longer count from then on, so it must let go of them.
    Account(Backlog& backlog, ReadingTest is_reading, std::function<void()> evict);
    Account(const Account&) = delete;
    ~Account();

    void add(EventPtr event);
    // The subscriber is done with the oldest `count`.
    void settle(size_t count);

   private:
    friend class Backlog;

    void renew();

    Backlog& backlog_;
    ReadingTest is_reading_;
    std::function<void()> evict_;
    std::vector<EventPtr> events_;
    Instant owing_since_;
    std::optional<std::list<Account*>::iterator> place_;  // In debtors_, while it has events.
  };

  explicit Backlog(Runtime& runtime);

  // A turn to read history, which lasts as long as the result.
  Task<Turns::Turn> take_turn() { return turns_.take(); }
  // One in which events of any size may be added. Slow subscribers can make that a long wait.
  Task<Turns::Turn> take_turn_with_room() { return turns_with_room_.take(); }
  bool has_queue() const { return turns_.waiting() > 0 || turns_with_room_.waiting() > 0; }
  // Whether these may be added without such a turn: there is room, or they are small, or held already.
  bool admits(std::span<const EventPtr> events) const;
  bool admits(size_t new_bytes) const;

 private:
  // One subscriber alone may have a window of any size.
  bool is_over_limit() const { return charge_.bytes() > limit_bytes_ && debtors_.size() > 1; }
  bool is_far_over_limit() const { return charge_.bytes() > 2 * limit_bytes_ && debtors_.size() > 1; }
  Task<> evict_stalled();

  Runtime& runtime_;
  size_t limit_bytes_;
  Turns turns_;
  Turns turns_with_room_;
  boost::unordered_flat_map<std::pair<const void*, size_t>, uint32_t> holders_;  // By address and size.
  std::list<Account*> debtors_;                                                  // By owing_since_.
  MemoryCharge charge_;
  TaskScope tasks_;
};

}  // namespace millrace::window
