// Assembles one shard of the results of the views that one pane set serves.
#pragma once

#include "window/merging/merged_panes.h"
#include "window/merging/result_log_set.h"
#include "window/panes/assembler.h"

namespace millrace::window {

// A view that somebody follows.
struct Served {
  SharedBinding binding;
  SharedOutlet outlet;
};

// Moves a result log past the closed windows, so that followers compute those themselves. False if it was
// there.
bool pass_over(ResultLog& result_log, const Windows& windows, const partition::ClockState& marks);

class SlowView;

// Run one publish_finals() or prepare() at a time, in the order of the holdings. One revise() may run beside
// them.
class Publisher {
 private:
  struct Track;

 public:
  // The views of one kind of window, with a sum of panes of their own to look ahead from.
  struct Revision {
    std::vector<Served> views;
    std::shared_ptr<Track> track;
    std::shared_ptr<Slider> ahead;
  };

  // One that is for a set hands each view that exceeds its allowance to a SlowView, and does not wait for it.
  enum class For : uint8_t { kSet, kOneSlowView };

  Publisher(const Context& context, ResultLogSet& log_set, size_t piece_bytes_max, SharedSetCost cost,
            For audience = For::kSet);
  ~Publisher();

  // `views` are all that are followed.
  Task<> publish_finals(PaneSnapshot holding, partition::ClockState marks, std::vector<Served> views);

  Task<std::vector<Revision>> prepare(const PaneSet& set, std::vector<Served> views);
  // Publishes, in one step, the windows that have changed and end within a slide of `event_time`. Returns the
  // views that had any.
  Task<std::set<ViewId>> revise(PaneSnapshot holding, Timestamp event_time, bool is_whole,
                                std::vector<Revision> revisions);

  bool is_slow(ViewId view) const { return slow_.contains(view); }

  void drop_sums() { tracks_.clear(); }
  // Also stops the work on slow views.
  void clear();
  size_t memory_bytes() const;

 private:
  // What the views with one kind of window share.
  struct Track {
    Slider slider;  // At the last final.
    Assembler finals;
    Assembler revisions;
    std::atomic<size_t> finals_bytes = 0;
    std::atomic<size_t> revisions_bytes = 0;
  };

  // A view's windows that are mostly the same time as one whose revision came in pages. Such a revision costs
  // as much as a final, so they take turns, which every shard gives out alike.
  struct Paged {
    // The one of `ends` whose turn it is, if any.
    std::optional<Timestamp> due(const Windows& windows, const std::set<Timestamp>& ends,
                                 Timestamp event_time, Instant now) const;

    TimeRange starts;
    Timestamp revised_end;
    Instant revised_at;
  };

  std::shared_ptr<Track> track_for(const PaneSet& set, std::span<const Served> views);
  template <class Work>
  auto compute(const PaneSnapshot& holding, Priority usual, Work work) const;
  // Null if no other view waits.
  std::shared_ptr<ResultCpuBudget> dear_results() const;
  SlowView& set_aside(const Served& view);
  Task<> publish_finals(const PaneSnapshot& holding, const partition::ClockState& marks,
                        std::span<const Served> all);
  Task<> patch_sum(const PaneSnapshot& holding, const WindowSpec& window);
  Task<> revise(const PaneSnapshot& holding, Timestamp event_time, bool is_whole, const Revision& revision,
                std::vector<std::pair<const Served*, SharedWindowVersion>>& window_versions);

  const Context& context_;
  ResultLogSet& log_set_;
  size_t piece_bytes_max_;
  SharedSetCost cost_;  // Null for a slow view, which holds up no set.
  For audience_;
  std::map<WindowSpec, std::shared_ptr<Track>> tracks_;
  std::map<ViewId, std::unique_ptr<SlowView>> slow_;
  std::map<ViewId, Paged> paged_;
};

}  // namespace millrace::window
