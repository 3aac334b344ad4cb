// Bounds what a node holds for all its subscribers together, however many stop reading.
#pragma once

#include <list>
#include <unordered_map>

#include "window/context.h"
#include "window/event.h"
#include "window/turns.h"

namespace millrace::window {

class Backlog {
 public:
  // A subscriber that has left its events untaken for this long has stalled.
  static constexpr Duration kStall = 2s;

  // The events that one subscriber has yet to be done with. Those that several share count once.
  class Account {
   public:
    // `evict` is called if the node is over its limit and this subscriber has stalled for longest. Its events
    // no longer count from then on, so it must let go of them.
    Account(Backlog& backlog, std::function<void()> evict);
    Account(const Account&) = delete;
    ~Account();

    void add(EventPtr event);
    // The subscriber is done with the oldest `count`.
    void settle(size_t count);

   private:
    friend class Backlog;

    Backlog& backlog_;
    std::function<void()> evict_;
    std::vector<EventPtr> events_;
    Instant owing_since_;
    std::optional<std::list<Account*>::iterator> place_;  // In debtors_, while it has events.
  };

  explicit Backlog(Runtime& runtime);

  // Waits until there is room to read history. The turn lasts as long as the result.
  Task<Turns::Turn> take_turn() { return turns_.take(); }
  bool has_queue() const { return turns_.waiting() > 0; }

 private:
  // One subscriber alone may have a window of any size.
  bool is_over_limit() const { return charge_.bytes() > limit_bytes_ && debtors_.size() > 1; }
  Task<> evict_stalled();

  Runtime& runtime_;
  size_t limit_bytes_;
  Turns turns_;
  std::unordered_map<const Event*, uint32_t> holders_;
  std::list<Account*> debtors_;  // By owing_since_.
  MemoryCharge charge_;
  TaskScope tasks_;
};

}  // namespace millrace::window
