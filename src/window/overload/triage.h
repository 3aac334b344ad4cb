// Decides what a node gives up when its pane sets need more processors than they get, and when it takes that
// up again. It is a state machine without I/O.
//
// Sets are *overloaded* if they are behind, and also need about all that they get. After a stall or a
// failover they are behind too, but get more than they need. The node first asks for revisions to be dropped,
// and then for the dearest of those sets to be suspended: soon if they need more than the whole node even
// once the feeds have caught up, and otherwise only if that lasts. It lets a set resume when its need
// fits, with room to spare, in what the sets got then. Since a shortage may have passed, it also resumes on
// trial whatever the workers could carry, and waits longer after each trial that fails.
#pragma once

#include <set>
#include <span>

#include "window/definition/costs.h"

namespace millrace::window {

class Triage {
 public:
  using Key = std::pair<partition::TableId, PaneSetId>;

  // The amounts are in processors.
  struct Load {
    Key set;
    double needed = 0;  // For its finals.
    double used = 0;
    double used_for_revisions = 0;
    bool is_behind = false;
    bool is_suspended = false;  // For any node.
    double speed = 1;           // Of event time. Above one, its feeds are probably catching up.
    bool may_hand_on = false;   // The node is one of many, and its partitions have lately changed.
  };

  explicit Triage(size_t workers) : workers_(workers) {}

  // Call it every second, with all the node's sets. Returns those that should be suspended too.
  std::vector<Key> judge(Instant now, std::span<const Load> loads);
  // Says that one of those has been.
  void hold(Key set) { held_.insert(set); }

  // The sets that stay suspended for this node's sake.
  const std::set<Key>& held() const { return held_; }
  bool drops_revisions(partition::TableId table) const { return without_revisions_.contains(table); }

 private:
  // Sums over the seconds for which it has lasted.
  struct Overload {
    int seconds = 0;
    double used = 0;  // By the sets that are behind.
    double used_by_others = 0;
  };

  void note_overload(Instant now);
  std::vector<Key> choose(std::vector<Load> behind);
  void relax(Instant now, std::span<const Load> loads);
  void begin_trial(Instant now, double needed_with_next);

  size_t workers_;
  std::set<Key> held_;
  std::set<partition::TableId> without_revisions_;
  Overload overload_;
  double affordable_ = 0;  // For all sets together.
  std::optional<Instant> overloaded_at_;
  Instant behind_at_;                // When a running set last was.
  std::optional<Instant> tried_at_;  // While a trial lasts.
  Instant resumes_from_;
  bool has_relaxed_ = false;  // Since then.
  int patience_ = 1;          // Multiplies each wait. It doubles whenever relaxing has proved wrong.
};

}  // namespace millrace::window
