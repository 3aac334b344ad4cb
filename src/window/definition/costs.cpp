#include "window/definition/costs.h"

namespace millrace::window {
namespace {

// A final waits for the job under way, and then for its own.
constexpr Duration kLongJob = 2s;
constexpr Duration kLongJobCountsFor = 5s;
constexpr Duration kRestMin = 300ms;

}  // namespace

void SetCost::add(Work work, Duration time) {
  times_.at(std::to_underlying(work)) += time.count();
  unreported_ += time.count();
}

void SetCost::add_scan(Duration time, uint64_t records) {
  add(Work::kScanning, time);
  records_ += records;
}

SetCost::Spent SetCost::take_spent() {
  const auto take = [&](Work work) { return Duration(times_.at(std::to_underlying(work)).exchange(0)); };
  return {take(Work::kScanning), std::exchange(records_, 0), take(Work::kMerging), std::exchange(sealed_, {}),
          take(Work::kRevising)};
}

void SetCost::begin_job(Instant now) {
  if (jobs_++ == 0 && now - std::exchange(since_, now) >= kRestMin) behind_until_ = {};
}

void SetCost::end_job(Instant now) {
  if (--jobs_ == 0 && now - std::exchange(since_, now) >= kLongJob) behind_until_ = now + kLongJobCountsFor;
}

bool SetCost::is_behind(Instant now) const {
  if (jobs_ > 0) return now < behind_until_ || now - since_ >= kLongJob;
  return now < behind_until_ && now - since_ < kRestMin;
}

const SharedSetCost& Costs::of(partition::TableId table, PaneSetId set) {
  SharedSetCost& cost = by_table[table][set];
  if (!cost) cost = std::make_shared<SetCost>();
  return cost;
}

}  // namespace millrace::window
