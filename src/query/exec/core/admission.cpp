#include "query/exec/core/admission.h"

#include "base/refusable.h"
#include "base/stoppable.h"

namespace millrace::query {
namespace {

// On each node.
constexpr Duration kCheapTime = 20ms;
// Handing a job over takes time too, and one that waits for the disk takes a worker.
constexpr Duration kJobTimeMin = 200us;
// A job that is slow or stuck gives up its turn, so that it holds up no other. By then, a dear query's has
// left its worker's place too.
constexpr Duration kCheapTurnMax = 25ms;
constexpr Duration kDearTurnMax = 300ms;

}  // namespace

Admission::Admission(Runtime& runtime)
    : runtime_(runtime),
      waiting_(runtime.metrics()["queries_waiting"]),
      queries_(runtime, kRunningMax, kRunningMax / 2, waiting_),
      trials_(runtime, kTrialsMax, 0, waiting_),
      limited_(runtime, SIZE_MAX, 0, runtime.metrics()["queries_at_limit"]),
      cheap_jobs_(runtime, runtime.worker_count(), kCheapTurnMax, runtime.metrics()["query_jobs_waiting"]),
      // One more, so that a worker has a job while the loop hands out its next.
      dear_jobs_(runtime, runtime.worker_count() + 1, kDearTurnMax, runtime.metrics()["query_jobs_waiting"]) {
}

void Admission::check_room() const {
  if (waiting_ >= static_cast<int64_t>(kWaitingMax))
    throw Error(sqlstate::kUnavailable, "{} queries are already waiting on this node", kWaitingMax);
}

Task<Admission::Turn> Admission::enter(std::string user) {
  if (!queries_.has_place_for(user)) check_room();
  return queries_.enter(std::move(user));
}

Task<Admission::Turn> Admission::enter_trial(std::string user) {
  if (!trials_.has_place_for(user)) check_room();
  return trials_.enter(std::move(user));
}

Task<Admission::Turn> Admission::enter_within_limit(std::string user, size_t queries_max) {
  if (limited_.waiting_of(user) >= kWaitingMax)
    throw Error(sqlstate::kUnavailable, "{} of your queries are already waiting on this node", kWaitingMax);
  return limited_.enter(std::move(user), queries_max);
}

Task<Duration> Admission::run_job(MemoryPtr query, std::function<void()> work) {
  JobQueue& queue = query->time_taken < kCheapTime ? cheap_jobs_ : dear_jobs_;
  const auto turn = co_await queue.enter(query->allowance().user, query->time_taken);
  auto job = [work = std::move(work), usage = query->usage(), held_bytes = query->used_bytes(),
              gives_way = query->gives_way] {
    const Duration before = processor_time();
    const auto count = [&] {
      const Duration spent = processor_time() - before;
      usage->processor_micros += spent.count();
      return spent;
    };
    try {
      gives_way ? Refusable::run(held_bytes, work) : work();
    } catch (...) {
      count();  // A job that is stopped may have been the longest.
      throw;
    }
    return count();
  };
  const Duration took = co_await offload_stoppable(runtime_, Priority::kScan, std::move(job));
  turn->charge(took);
  query->time_taken += std::max(took, kJobTimeMin);
  co_return took;
}

}  // namespace millrace::query
