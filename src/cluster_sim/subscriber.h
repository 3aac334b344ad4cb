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
  // Empty if its windows have all that was known by `due`. Otherwise, which has not. Unless it must have the
  // last word, it is enough to have been told of a window's period.
  std::string outdated(Moment due, bool needs_last_word) const;
  // Whether each few records of its windows take a round trip, so that rows may follow long after a notice.
  bool reads_records_in_pages() const;
  // Throws if a window was wrong.
  void judge_all() const;

 private:
  Task<> follow(node::Node& node, size_t at, window::ViewPtr view, uint64_t seat);
  void take(const window::Event& event);
  void take_progress(const window::Event& event);
  void take_cursor(const window::Event& event);
  WindowRows with_changes(const window::Event& event);
  void take_final(Timestamp end, WindowRows rows);
  void take_restated(Timestamp end, WindowRows rows);
  void pass_through(Timestamp through);
  void check_timeliness();
  void check_changes() const;

  Stage& stage_;
  const ViewSpec& view_;
  const window::Emit emit_;
  const bool dawdles_;
  const bool takes_cursors_of_progress_;  // As a browser does.
  Seat seat_;
  std::optional<size_t> reading_on_;
  // The next window, if that had closed before the view was made, and when the last such one came.
  std::optional<Timestamp> awaited_of_past_;
  Duration past_came_at_{};
  Duration reading_since_{};

  std::string cursor_;
  WindowRows partial_;        // Of a window that comes in several events.
  WindowRows removed_;        // Likewise.
  uint32_t restatement_ = 0;  // The highest that it has had.
  uint32_t replacement_ = 0;  // Of the view in its last window.
  Moment began_at_;           // Retention may have taken windows until then.
  Timestamp final_through_ = kBeginningOfTime;
  // Of the view whose progress first went beyond `cursor_`, if any has.
  std::optional<uint32_t> passed_by_;
  Timestamp sent_through_ = kBeginningOfTime;  // By the present subscription, which began at `cursor_`.
  Windows latest_;
  // The closed windows that have come since it last resumed, and when each was last restated.
  std::map<Timestamp, std::optional<Duration>> had_here_;
  std::set<Timestamp> told_;  // To have changed, since they last came.
  // Told to have changed since their last message, so that a subscriber may have any version of them.
  std::set<Timestamp> read_again_;
  std::vector<Sighting> sightings_;
};

}  // namespace millrace::simulation
