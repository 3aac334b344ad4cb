// A subscriber that applies a view's changes, and moves from node to node by its cursor. It needs no model:
// in the end it must hold what a read gives.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class ChangeFollower {
 public:
  // The view's first column is window_end, and its second is its one key.
  ChangeFollower(Stage& stage, std::string view) : stage_(stage), view_(std::move(view)), seat_(stage) {}

  void tick();
  // Whether it has just the closed windows that a read on that node shows.
  Task<bool> is_up_to_date(size_t at);

 private:
  // The hash of each row, by that of its key.
  using Window = std::map<uint64_t, uint64_t>;

  Task<> follow(size_t at, window::ViewPtr view, uint64_t seat);
  void take(const window::Event& event);

  Stage& stage_;
  std::string view_;
  Seat seat_;
  std::string cursor_;
  std::map<Timestamp, Window> windows_;  // Those that have rows.
};

}  // namespace millrace::simulation
