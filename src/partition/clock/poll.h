// The wall clocks of a large cluster, for the clocks of tables that only some of its nodes report to.
#pragma once

#include <map>

#include "base/rpc.h"

namespace millrace::partition {

struct ReadWallClock {
  static constexpr std::string_view kName = "clock.read_wall";
  using Reply = Timestamp;
};

// Answered once most nodes have been read, or after a moment.
struct ReadWallClocks {
  static constexpr std::string_view kName = "clock.read_walls";
  using Reply = std::vector<Timestamp>;
};

// One node reads every node's clock, and those that want the readings fetch them from it, so the cost does
// not grow with the tables. Any node can be that one, so no group needs a majority. Nothing is sent unless
// readings are wanted.
class ClockPoll {
 public:
  explicit ClockPoll(Rpc& rpc);

  // The first few are asked to do the reading.
  void follow_nodes(std::vector<Address> nodes) { nodes_ = std::move(nodes); }
  const std::vector<Address>& nodes() const { return nodes_; }

  // What the clocks that were read lately show now. Asking keeps them fresh for a while, so the first call
  // gives none.
  std::vector<Timestamp> times();

 private:
  struct Reading {
    Instant at;
    Timestamp time;
  };

  Duration period() const;
  bool are_most(size_t clocks) const { return clocks > nodes_.size() / 2; }
  Task<> keep_fetching();
  Task<> fetch();
  Task<std::vector<Timestamp>> serve();
  Task<> keep_reading();
  Task<> read(Address node);

  Rpc& rpc_;
  Runtime& runtime_;
  std::vector<Address> nodes_;

  Instant fetch_until_ = Instant::min();
  bool is_fetching_ = false;
  size_t preferred_reader_ = 0;
  Instant fetched_at_;
  std::vector<Timestamp> fetched_;

  Instant read_until_ = Instant::min();
  bool is_reading_ = false;
  std::map<Address, Reading> readings_;
  Signal has_most_;

  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::partition
