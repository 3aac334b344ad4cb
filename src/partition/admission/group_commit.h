// Decides when a node's leaders turn waiting writes into log entries.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/async.h"
#include "partition/admission/commit_interval.h"
#include "partition/admission/job_batcher.h"
#include "partition/admission/requests_in_flight.h"

namespace millrace::partition {

// An entry, a sync and a message each cost as much as hundreds of records. So when many requests bring many
// rows, all of a node's leaders wait a few milliseconds and then propose in the same turn. Nodes beat in
// step, by their wall clocks, so that one sync takes a node's entries and its peers'. A lone sender, or a
// trickle of rows, does not wait.
//
// Waking up costs as much again, since the processor's caches are cold by then. So under a flood,
// requests are left in their sockets until the beat, and are read, checked and logged in one go.
class GroupCommit {
 public:
  explicit GroupCommit(Runtime& runtime) : runtime_(runtime), requests_(runtime) {}

  // Counts a request that is being taken in, until the result is destroyed. Its `rows` are this node's share
  // of a sender's `batch_rows`.
  [[nodiscard]] std::shared_ptr<void> admit(size_t rows, size_t batch_rows);
  // Notes where a request came from.
  void hear(const Address& sender);
  // Notes a request that a relay has gathered for `period` already. The beat then comes at once, and the next
  // ones wait for that relay.
  void follow_relay(Duration period);

  Duration period() const { return std::max(own_period(), relay_period()); }

  // Has the next beat wait a moment, if need be, until the result is destroyed: more rows are about to join
  // it.
  [[nodiscard]] std::shared_ptr<void> delay_beat();
  // For the short searches that such rows need.
  JobBatcher& searches() { return searches_; }

  // Has the next beat come at once.
  void beat_now();
  // Calls `propose` at the next beat, unless it has been destroyed by then.
  void at_next_beat(std::weak_ptr<Callback> propose);
  // Returns then, so that another group's entry may share the beat's messages and sync.
  Task<> next_beat();

 private:
  enum class Phase : uint8_t {
    kResting,
    kWaiting,
    kDue,
    kDelayed,  // It waits for the results of delay_beat().
  };

  Duration own_period() const {
    return requests_.overlapped_within(CommitInterval::kMemory) ? commit_interval_.period() : 0ms;
  }
  Duration relay_period() const {
    return runtime_.now() - relayed_at_ <= CommitInterval::kMemory ? relay_period_ : 0ms;
  }
  bool is_flooded() const { return period() >= CommitInterval::kPeriodMax / 2; }
  void await_beat();
  void look_halfway(Instant due, Duration period);
  void collect();
  void beat();
  void release_idle_senders();

  Runtime& runtime_;
  RequestsInFlight requests_;
  CommitInterval commit_interval_;
  JobBatcher searches_{runtime_, Priority::kIntake};
  Duration relay_period_{};
  Instant relayed_at_;
  Phase phase_ = Phase::kResting;
  Timer timer_;
  std::vector<std::weak_ptr<Callback>> waiting_;
  size_t delays_ = 0;  // Results of delay_beat() that live.
  size_t rows_since_beat_ = 0;
  boost::unordered_flat_map<Address, Instant>
      quiet_senders_;  // From their second request. With when each was last heard.
  Instant swept_at_;
};

}  // namespace millrace::partition
