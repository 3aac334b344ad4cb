// The processor time that pane sets take on this node, as a leader and as a merger.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "base/exertion.h"
#include "partition/table/table.h"

namespace millrace::window {

enum class PaneSetId : uint64_t;

// Use it on the event loop, except where noted.
class SetCost {
 public:
  enum class Work : uint8_t { kScanning, kMerging, kRevising };

  struct Spent {
    Duration scanning{};
    uint64_t records = 0;  // That the scanning was for.
    Duration merging{};
    Duration sealed{};  // The event time that the merging was for.
    Duration revising{};
  };

  // Safe on any thread.
  void add(Work work, Duration time);
  void add_scan(Duration time, uint64_t records);
  void add_sealed(Duration span) { sealed_ += span; }
  // Each gives what has been added since its own last call.
  Spent take_spent();
  Duration take_unreported() { return Duration(unreported_.exchange(0)); }

  // These enclose each job that finals wait for. Catching up is none.
  void begin_job(Instant now);
  void end_job(Instant now);
  bool has_job() const { return jobs_ > 0; }
  // Whether such jobs follow each other without a rest, and take so long that finals will be late.
  bool is_behind(Instant now) const;

  // For lack of processors. A scan then leaves it out.
  bool is_suspended() const { return is_suspended_; }
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

 private:
  std::array<std::atomic<Duration::rep>, 3> times_{};  // By Work.
  std::atomic<Duration::rep> unreported_ = 0;
  uint64_t records_ = 0;
  Duration sealed_{};
  size_t jobs_ = 0;
  Instant since_;  // When `jobs_` last left zero, or came to it.
  Instant behind_until_;
  bool is_suspended_ = false;
};

using SharedSetCost = std::shared_ptr<SetCost>;

struct Costs {
  const SharedSetCost& of(partition::TableId table, PaneSetId set);

  std::map<partition::TableId, std::map<PaneSetId, SharedSetCost>> by_table;
};

// Adds to a cost the time that this thread uses while it lives.
class CostTimer {
 public:
  CostTimer(SetCost* cost, SetCost::Work work) : cost_(cost), work_(work) {}
  CostTimer(const CostTimer&) = delete;
  ~CostTimer() {
    if (cost_ != nullptr) cost_->add(work_, processor_time() - began_);
  }

 private:
  SetCost* cost_;
  SetCost::Work work_;
  Duration began_ = processor_time();
};

// A job for a worker, with its time added to `cost` unless that is null.
template <class Job>
auto timed(SharedSetCost cost, SetCost::Work work, Job job) {
  return [cost = std::move(cost), work, job = std::move(job)]() mutable {
    const CostTimer timer(cost.get(), work);
    return job();
  };
}

}  // namespace millrace::window
