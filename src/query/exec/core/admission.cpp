#include "query/exec/core/admission.h"

namespace millrace::query {
namespace {

// On each node.
constexpr Duration kCheapTime = 20ms;
// Handing a job over takes time too, and one that waits for the disk takes a worker.
constexpr Duration kJobTimeMin = 200us;
// A job that is slow or stuck gives up its turn, so that it holds up no other.
constexpr Duration kJobTurnMax = 50ms;

}  // namespace

Admission::Admission(Runtime& runtime)
    : runtime_(runtime),
      waiting_(runtime.metrics()["queries_waiting"]),
      queries_(runtime, kRunningMax, kRunningMax / 2, waiting_),
      trials_(runtime, kTrialsMax, 0, waiting_),
      jobs_(runtime, runtime.worker_count() + 1, 0, runtime.metrics()["query_jobs_waiting"]) {}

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

Task<Admission::Turn> Admission::enter_job(MemoryPtr query) {
  if (query->time_taken < kCheapTime) co_return nullptr;
  struct Lapsing {
    Turn turn;
    Timer timer;
  };
  const auto held = std::make_shared<Lapsing>(co_await jobs_.enter(query->allowance().user));
  held->timer = runtime_.after(kJobTurnMax, [&turn = held->turn] { turn.reset(); });
  co_return held;
}

void Admission::charge(QueryMemory& query, Duration processor_time) {
  query.time_taken += std::max(processor_time, kJobTimeMin);
}

}  // namespace millrace::query
