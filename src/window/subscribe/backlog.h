// Bounds what a node holds for all its subscribers together, however many read slowly or stop.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "window/definition/context.h"
#include "window/definition/event.h"
#include "window/definition/turns.h"
#include "window/service.h"
#include "window/subscribe/baselines.h"
#include "window/subscribe/pacer.h"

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
    // As add(), for events that come before all the others.
    void add_first(std::span<const EventPtr> events);
    // What it has waiting on disk is no part of the limit, but counts against those who stall.
    void set_spooled(uint64_t bytes);

   private:
    friend class Backlog;

    void count(const Event& event);
    void take_place();
    void renew();

    Backlog& backlog_;
    ReadingTest is_reading_;
    std::function<void()> evict_;
    std::vector<EventPtr> events_;
    uint64_t spooled_bytes_ = 0;
    Instant owing_since_;
    std::optional<std::list<Account*>::iterator> place_;  // In debtors_, while it has events.
  };

  explicit Backlog(Runtime& runtime, const Tuning& tuning = {});

  // Reads of changed windows take turns apart, so that no final waits for one.
  enum class Lane : uint8_t { kFinals, kChanges };

  Turns& history_turns(Lane lane) { return lane == Lane::kFinals ? turns_ : change_turns_; }
  Pacer& pacer() { return pacer_; }
  Baselines& baselines() { return baselines_; }
  // For events that cannot wait on disk: a turn that comes once there is room, or it is time to try the disk
  // again.
  Task<Turns::Turn> wait_for_memory();
  // Whether any subscriber may add these: there is room, or they are held already. There is twice the room
  // for those that all subscribers of a view are about to get.
  bool has_room_for(std::span<const EventPtr> events, bool are_for_all) const;
  // What each subscriber may have waiting in memory, whatever the others have.
  size_t share_bytes() const;
  // Counts events that are kept in case another subscriber wants them, for as long as the result lives.
  // `drop` must release that. It is called, oldest first, when newer ones need the room.
  std::shared_ptr<void> keep(std::span<const EventPtr> events, size_t other_bytes,
                             std::function<void()> drop);

 private:
  // One subscriber alone may have a window of any size.
  bool is_over(size_t bytes) const { return charge_.bytes() > bytes && debtors_.size() > 1; }
  bool is_short() const { return charge_.bytes() + spooled_bytes_ > limit_bytes_ && debtors_.size() > 1; }
  Task<> evict_stalled();

  Runtime& runtime_;
  size_t limit_bytes_;
  size_t share_bytes_min_;
  Turns turns_;
  Turns change_turns_;
  Turns memory_turns_;
  Signal freed_;
  uint64_t spooled_bytes_ = 0;
  boost::unordered_flat_map<std::pair<const void*, size_t>, uint32_t> holders_;  // By address and size.
  std::list<Account*> debtors_;                                                  // By owing_since_.
  MemoryCharge charge_;
  std::list<std::function<void()>> kept_;
  MemoryCharge kept_charge_;
  Baselines baselines_;
  Pacer pacer_{runtime_};
  TaskScope tasks_;
};

}  // namespace millrace::window
