// Follows one view from its first window, moving between nodes by its cursor, and sometimes not reading for a
// while.
#pragma once

#include "cluster_sim/results.h"
#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Subscriber {
 public:
  Subscriber(Stage& stage, const ViewSpec& view);

  void tick();
  Timestamp final_through() const { return final_through_; }
  // A window that ends by `through`, and of which it lacks the last word. Needs Model::close().
  std::optional<Timestamp> outdated(Timestamp through) const;
  const ViewSpec& view() const { return view_; }
  // Throws if a window was wrong. Needs Model::close().
  void judge_all() const;

 private:
  Task<> follow(node::Node& node, size_t at, window::ViewPtr view, uint64_t seat);
  void take(const window::Event& event);
  WindowRows with_changes(const window::Event& event);
  void take_final(Timestamp end, WindowRows rows);
  void take_restated(Timestamp end, WindowRows rows);
  void pass_through(Timestamp through);
  void check_timeliness() const;

  Stage& stage_;
  const ViewSpec& view_;
  const window::Emit emit_;
  const bool dawdles_;
  Seat seat_;
  std::optional<size_t> reading_on_;
  Duration reading_since_{};

  std::string cursor_;
  WindowRows partial_;                      // Of a window that comes in several events.
  WindowRows removed_;                      // Likewise.
  uint32_t restatement_ = 0;                // The highest that it has had.
  Timestamp owed_from_ = kBeginningOfTime;  // Retention may have taken windows that start earlier.
  Timestamp final_through_ = kBeginningOfTime;
  std::map<Timestamp, WindowRows> latest_;  // Final or restated, by end.
  // The closed windows that have come since it last resumed, and when each was last restated.
  std::map<Timestamp, std::optional<Duration>> had_here_;
  std::vector<TimeRange> changed_periods_;
  // Told to have changed since their last message, so that a subscriber may have any version of them.
  std::set<Timestamp> read_again_;
  std::vector<Sighting> sightings_;
};

}  // namespace millrace::simulation
