// Publishes how restatements change the closed windows of one shard of one pane set.
//
// Panes take in deltas whenever they are pulled, so the versions of a window that have been given out since
// the last restatement may all differ. It keeps the panes of each, and compares every one with the newest.
// Whoever has any of them ends up with the same rows. Where that cannot be done, it narrows the result log's
// cover.
#pragma once

#include "window/definition/turns.h"
#include "window/merging/publisher.h"
#include "window/panes/change_sweep.h"

namespace millrace::window {

class Restater {
 public:
  // What the restaters of a shard share.
  struct Shared {
    const Context& context;
    ResultLogSet& log_set;
    std::function<void()> on_due;
    std::function<void(const Error&)> on_bug;
    Turns turns{context.runtime, 1};  // So that they take one worker between them.
  };

  // `bytes_max` is for the row changes of one job.
  Restater(Shared& shared, size_t bytes_max);

  // Unless so, the set's groups must keep their numbers.
  bool may_renumber() const { return versions_.empty(); }
  // After each edit of the sealed panes, which ended at `sealed_through` before it.
  void note_edit(const MergedPanes::Applied& applied, Timestamp sealed_through);
  // These closed windows are given out from the panes as they are now.
  void note_given(const WindowSpec& window, TimeRange ends);
  // Other panes have given out the same windows. If they sealed one before a change and these after it, no
  // delta tells. So it vouches for no restatement until these have sealed as far as those can have.
  void doubt(const PaneSnapshot& holding);

  // Brings the logs of `views` to the restatement of `holding`, whose finals have just been published. Rows
  // are compared in the background, and only for views that `publisher` does not find slow.
  void publish(const PaneSnapshot& holding, const partition::ClockState& marks, std::vector<Served> views,
               const Publisher& publisher);
  // Whether a call of publish() found it busy, and can now be repeated.
  bool is_due() const { return is_due_ && !is_busy_; }
  void stop() { task_.cancel(); }

 private:
  // Panes from which windows were given out, before the deltas from `first_delta` on came.
  struct Version {
    SharedPanes panes;
    size_t first_delta;
    std::map<WindowSpec, TimeRanges> ends;
    // The ends that were sealed since the version before, or all for the first. Another merger may have given
    // those out.
    TimeRange sealed;
    size_t own_bytes = 0;  // Of the panes that the next version, or the store, no longer has.
  };

  // One view's part in a job.
  struct Target {
    Served served;
    Cover cover;
    std::vector<WindowChange> windows;
    bool is_compared = false;
  };

  // Views that agree on this are compared together.
  struct Likeness {
    WindowSpec window;
    std::vector<uint32_t> keys;
    bool has_siblings;
    bool takes_few_classes;  // Or such views' states would be added up for all the others' groups too.
    Timestamp covered_after;
    Timestamp whole_through;  // As in ChangeSweep.

    auto operator<=>(const Likeness&) const = default;
  };

  struct Job {
    PaneSnapshot holding;
    partition::ClockState marks;
    std::vector<Version> versions;
    std::vector<SharedPane> deltas;
    std::vector<Target> targets;
    size_t bytes = 0;  // Of their row changes.
  };

  static Likeness likeness_of(const Target& target, const PaneSet& set);
  Task<> run(Job job);
  Task<> compare(Job& job);
  Task<> compare(Job& job, ChangeSweep::Request request, std::span<Target* const> targets);
  void finish(Job& job);
  size_t weigh(const PaneSnapshot& holding);
  void forget_versions(const PaneSnapshot& holding);

  Shared& shared_;
  size_t bytes_max_;
  // Since the last job began.
  std::vector<Version> versions_;
  std::vector<SharedPane> deltas_;
  std::map<WindowSpec, TimeRanges> given_;  // Since the last of versions_.

  uint64_t last_job_;         // It starts at random, so that no other restater has the same.
  uint32_t restated_ = 0;     // By that job.
  uint32_t last_ = 0;         // As in its RowChanges.
  uint32_t exact_after_ = 0;  // For every view.
  bool is_in_doubt_ = true;
  std::optional<Timestamp> doubt_through_;  // Known from the next round.
  bool is_busy_ = false;
  bool is_due_ = false;
  uint64_t numbering_ = 0;
  std::map<std::vector<uint32_t>, std::shared_ptr<Siblings>> siblings_;  // By keys, for that numbering.
  Charge versions_charge_;
  Charge job_charge_;
  TaskScope task_;
};

}  // namespace millrace::window
