// The order in which a node works on queries: cheap ones at once, and dear ones in turns that users share.
#pragma once

#include "query/exec/core/fair_queue.h"
#include "query/exec/core/job_queue.h"
#include "query/exec/core/memory.h"

namespace millrace::query {

// Nothing is estimated: a query is cheap until it has taken some time.
class Admission {
 public:
  using Turn = FairQueue::Turn;

  static constexpr size_t kRunningMax = 16;
  static constexpr size_t kWaitingMax = 1000;
  static constexpr Duration kTrialTime = 250ms;
  static constexpr size_t kTrialsMax = 8;

  explicit Admission(Runtime& runtime);

  // A query that this node coordinates holds a turn only while it computes, never while its client reads, so
  // an idle cursor blocks nobody. One that would have to wait first gets a trial, in which it may end. Both
  // throw kUnavailable if too many wait.
  bool has_turn_for(const std::string& user) const { return queries_.has_place_for(user); }
  Task<Turn> enter(std::string user);
  Task<Turn> enter_trial(std::string user);
  // Ahead of those, for a user who has a limit. Only their own queries make them wait here, or fill the
  // queue.
  Task<Turn> enter_within_limit(std::string user, size_t queries_max);

  // Runs a job of any query on one of this node's workers, as offload_stoppable() would. Jobs wait here, and
  // not in the workers' queue. Cheap and dear queries have places of their own, so neither wait for the
  // others. Returns the job's processor time, which is added to QueryMemory::time_taken, to the query log and
  // to the user's share.
  Task<Duration> run_job(MemoryPtr query, std::function<void()> work);

 private:
  void check_room() const;

  Runtime& runtime_;
  Metrics::Value& waiting_;
  FairQueue queries_;
  FairQueue trials_;
  FairQueue limited_;
  JobQueue cheap_jobs_;
  JobQueue dear_jobs_;
};

}  // namespace millrace::query
