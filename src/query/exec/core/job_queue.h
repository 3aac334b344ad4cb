// Shares some workers' time equally among users.
#pragma once

#include <map>

#include "base/async.h"

namespace millrace::query {

// A free place goes to the waiting user whose jobs have taken least time, and among that user's queries
// the younger ones go first. A user earns nothing by being idle. Use it only on the loop. It must outlive its
// turns.
class JobQueue {
 public:
  // The place is held for as long as this lives.
  class Turn {
   public:
    virtual ~Turn() = default;
    virtual void charge(Duration time) = 0;
  };

  // A job that is slow or stuck loses its place after `turn_max`. It adds those who wait to `waiting`.
  JobQueue(Runtime& runtime, size_t places, Duration turn_max, Metrics::Value& waiting)
      : runtime_(runtime), places_(places), turn_max_(turn_max), waiting_(waiting) {}

  // `taken` is what the job's query has had so far.
  Task<std::unique_ptr<Turn>> enter(std::string user, Duration taken);

 private:
  class Ticket;

  struct User {
    Duration used{};  // On the queue's clock.
    size_t tickets = 0;
    std::multimap<Duration, Ticket*> line;
  };

  void admit();
  void admit_soon();

  Runtime& runtime_;
  size_t places_;
  Duration turn_max_;
  Metrics::Value& waiting_;
  std::map<std::string, User> users_;
  Duration clock_{};                     // What the user who was served last had used.
  std::map<uint64_t, Instant> running_;  // When each began, in that order.
  uint64_t started_ = 0;
  Timer lapse_;
  std::shared_ptr<bool> is_admitting_ = std::make_shared<bool>();
};

}  // namespace millrace::query
