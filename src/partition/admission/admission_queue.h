// The door through which writes enter a node.
#pragma once

#include <functional>

#include "base/async.h"
#include "partition/admission/feed_scheduler.h"
#include "partition/admission/memory_turns.h"
#include "partition/admission/slowdown.h"
#include "partition/admission/work_limit.h"
#include "partition/admission/write_pace.h"

namespace millrace::partition {

// A node works on no more than its WorkLimit, and no faster than its WritePace. Other requests wait here, in
// order of FeedScheduler, before anything has been spent on them. One that there is no memory to keep waits
// without its rows, and is asked for again when its turn has come.
//
// A late request also waits while the mergers have many changes to take. It is then out of its feed's line,
// and holds up no other.
class AdmissionQueue {
 public:
  // Counts a request as being worked on, until it is destroyed.
  using Place = std::shared_ptr<void>;
  // Why the node can take nothing at all, if so.
  using Shortage = std::function<std::optional<Slowdown::Cause>()>;
  // As in WritePace.
  using Pressure = std::function<double()>;

  struct Request {
    FeedKey feed;
    std::optional<Timestamp> time;  // As in FeedScheduler.
    size_t waiting_bytes = 0;
    size_t working_bytes = 0;
    Duration age{};           // Since its sender first tried.
    bool frees_disk = false;  // Retention waits for it, so it does not wait for disk space.
    bool is_late = false;     // Its rows are mostly behind the seal of a table with views.
  };

  // While it `is_stuck`, a shortage of memory will not end by itself.
  AdmissionQueue(Runtime& runtime, Shortage shortage, Pressure pressure, std::function<bool()> is_stuck,
                 FeedScheduler::FinalsAreLate finals_are_late, std::function<bool()> takes_late_rows = {});
  ~AdmissionQueue();

  // Null if the request is to be sent again now: because `let_go` was called, or it has waited too long.
  Task<Place> admit(Request request, std::function<void()> let_go);
  // Has the table's waiting requests sent again now, since some of their rows have another leader.
  void dismiss(TableId table);

  // The table's feeds that are kept waiting, or some hundreds of them.
  std::vector<Slowdown> slowdowns(TableId table) const;

  // For copying the records that corrections replace, which a request's own size says nothing of.
  MemoryTurns& copying_turns() { return copying_turns_; }

 private:
  struct Waiter {
    Request request;
    Instant arrived_at;
    Place* place;  // Where its coroutine expects one.
    Future<> answered;
    bool has_rows = true;

    size_t held_bytes() const { return has_rows ? request.waiting_bytes : 0; }
  };

  struct Work {
    FeedKey feed;
    size_t bytes;
    size_t bytes_before;
    Instant began_at;
  };

  // A place that is kept for a request that has been asked for again.
  struct Invitation {
    Place place;
    Instant sent_at;
  };

  size_t working_bytes_max() const { return runtime_.memory().limit_bytes() / 20; }
  size_t waiting_bytes_max() const { return runtime_.memory().limit_bytes() / 40; }
  std::optional<Slowdown::Cause> why_full() const;
  Slowdown::Cause why_waiting(uint64_t number) const;
  void line_up(uint64_t number);
  void let_in();
  bool let_one_in();
  void stop_waiting(uint64_t number);
  Place begin_work(const Request& request);
  void end_work(uint64_t number);
  void watch();
  void note_overdue_work(Instant now);
  void account() { charge_.set(waiting_bytes_ + working_bytes_); }

  Runtime& runtime_;
  Shortage shortage_;
  Pressure pressure_;
  std::function<bool()> is_stuck_;
  std::function<bool()> takes_late_rows_;
  FeedScheduler feed_scheduler_;
  WorkLimit limit_;
  WritePace pace_;
  uint64_t last_number_ = 0;

  // These two are by number, so the oldest come first.
  std::map<uint64_t, Waiter> waiters_;
  std::map<uint64_t, Work> work_;
  std::set<uint64_t> held_;  // The waiters that are out of their lines.
  size_t waiting_bytes_ = 0;
  size_t working_bytes_ = 0;
  // Work with numbers up to this has taken too long, and its feeds get no more turns meanwhile.
  uint64_t overdue_through_ = 0;
  // And up to this, later work has finished too. So it is not the node that is slow, and others may go on.
  uint64_t stuck_through_ = 0;
  size_t stuck_bytes_ = 0;
  uint64_t newest_finished_ = 0;

  MemoryCharge charge_;
  MemoryTurns copying_turns_{runtime_, runtime_.memory().limit_bytes() / 8};
  Timer watch_;
  Instant watched_at_;
  std::multimap<std::pair<FeedKey, size_t>, Invitation> invitations_;  // By feed and working bytes.
};

}  // namespace millrace::partition
