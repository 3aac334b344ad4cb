// What a shard's replica does for as long as it leads: it carries out its PullPlanner's decisions, publishes
// the results, and answers for them.
#pragma once

#include "base/bugs.h"
#include "partition/host/table_metrics.h"
#include "window/merging/kept_cuts.h"
#include "window/merging/kept_pages.h"
#include "window/merging/read_blocks.h"
#include "window/merging/removals.h"
#include "window/merging/restater.h"
#include "window/merging/shard_reads.h"
#include "window/merging/suspensions.h"
#include "window/merging/widths.h"

namespace millrace::window {

// A view, and where it finds its panes. If it has no set, it is computed where it is read.
struct ViewInSet {
  SharedView view;
  std::optional<PaneSetId> set;
  SharedBinding binding;
  Spread spread;  // A merger outside it does nothing for the view.
};

class ShardLeader {
 public:
  // What it tells the replica. None is called after stop().
  struct Listener {
    std::function<void(PaneSetId, PaneCopy)> on_sealed;
    // The set should be that wide. It is urgent if it cannot go on otherwise.
    std::function<void(PaneSetId, Width, bool is_urgent)> on_too_narrow;
    std::function<void(PaneSetId)> on_too_few_shards;  // Though it is on all of them.
    std::function<void(const Error&)> on_bug;          // One that is no single set's. It must be made anew.
  };

  ShardLeader(const Context& context, partition::TableId table, Shard shard, Listener listener);
  // Ends its work. Requests that are waiting get no answer, and may keep it alive until they notice.
  void stop();

  // The set does nothing until it is restored.
  void add(const SharedPaneSet& set, Shard part);
  // Any views that it still has must be assigned again at once.
  void remove(PaneSetId id);
  // The members that have changed, with a null view for one that has gone. `set_count` is of all shards.
  void assign(const std::map<ViewId, ViewInSet>& members, size_t set_count);
  // For lack of memory.
  bool is_suspended(PaneSetId id) const { return merger_.phase(id) == PullPlanner::Phase::kSuspended; }
  bool is_restoring(PaneSetId id) const {
    return merger_.has(id) && merger_.phase(id) == PullPlanner::Phase::kRestoring;
  }
  const PaneSnapshot& holding(PaneSetId id) const { return sets_.at(id)->holding; }
  void restore(const SealedPanes& sealed_set);
  void refresh_now();
  void purge_through(uint32_t restated) {
    merger_.purge_through(restated);
    wake();
  }

  // These give nothing if it has stopped.
  Task<std::optional<FollowReply>> answer(Address node, Follow request);
  Task<std::optional<ReadWindows::Answer>> answer(Address node, ReadWindows request);
  Task<std::optional<Bytes>> answer(Address node, ReadPage request);
  Task<std::optional<DescribeShard::Answer>> answer(Address node, DescribeShard request);
  Task<std::optional<std::set<PaneSetId>>> answer(Address node, ShedLoad request);
  Task<std::optional<std::vector<uint64_t>>> answer(Address node, TakeChanges request);
  void nudge(const Address& node) { log_set_.nudge(node); }
  // How far the watermark is past the end of the first window that is not yet final.
  Duration finals_behind() const;
  // As in ShardGroup. Nothing while panes are being restored.
  std::optional<Timestamp> merged_through() const;
  // Whether a subscriber has long waited for a final that needs only work, and not a partition's leader.
  // With many views, the answer may be a moment old.
  bool finals_are_late();

 private:
  // From the watermark. Writes that are slowed from then on leave time to publish within the 5 s that are
  // promised.
  static constexpr Duration kLateAfter = 1500ms;
  // Whatever looks at every set or view rests this long for each afterwards. So it takes a small part of the
  // event loop, however many there are and however often the watermark moves.
  static constexpr Duration kRestPerLook = 40us;

  struct Set {
    Set(SharedPaneSet set, Restater::Shared& shared, size_t piece_bytes_max, Shard part, bool can_regroup);

    SharedPaneSet set;
    Shard part;
    size_t slice_bytes = 0;  // As in PartLoad.
    SharedSetCost cost;
    Duration processor_time{};  // Here and on the leaders.
    std::shared_ptr<MergedPanes> panes;
    PaneSnapshot holding;        // After the last edit that has been applied.
    std::vector<PaneId> copied;  // Those that the replica has, in order.
    KeptCuts cuts;
    Publisher publisher;
    Restater restater;
    std::set<ViewId> views;
    Turns edits;                      // For each edit, with the finals that follow from it.
    std::shared_ptr<Edit> last_edit;  // While it waits for its turn.
    Turns revisions;
    OpenVersion revised;  // Of all its open panes, at the last revision.
    bool wants_publishing = false;
    bool has_failed = false;     // Its panes may be half changed, so no edit counts until it starts again.
    Instant followers_known_at;  // Those of a former merger have had time to come by then.
    Charge charge;
  };

  using SharedSet = std::shared_ptr<Set>;

  PullPlanner::Moment moment() const;
  const partition::ClockState& marks() const { return clock_->reading().marks; }
  void wake();
  Task<> run();
  Task<> follow_clock();
  void note_seal();
  void follow_demand();
  void note_demand(const Set& set);
  std::vector<ViewId> unserved() const;
  void pass_over_unserved();
  Task<> confirm_seals();
  std::vector<Served> followed(const Set& set) const;

  Task<> run_round(PullPlanner::Round round);
  Task<> merge(const PullPlanner::Round& round, std::vector<Edit> edits);
  Task<Result<Pulled>> pull_for(const PullPlanner::Round& round);
  static size_t bytes_to_join(const Panes& held, std::span<const PackedPane> added);
  void refuse_excess(const PullPlanner::Round& round, Pulled& pulled) const;
  Task<> settle(PullPlanner::Round round, Result<Pulled> pulled, Instant pulled_at);
  Task<> plan_changes(const PullPlanner::Round& round, Pulled& pulled);
  Task<> run_errand(Errand errand, PullPlanner::Round round, Result<Pulled> pulled, Instant pulled_at);
  Task<> absorb(const PullPlanner::Round& round, Result<Pulled> pulled, Instant pulled_at);
  Task<> apply(SharedSet set, Edit edit);
  bool reserve_sums(Set& set);
  Task<> publish_finals(Set& set);
  Task<> publish_soon(SharedSet set);
  Task<> refresh(SharedSet set, Edit edit, const PullPlanner::Round& round, bool is_idle);
  Task<> apply_in_turn(Set& set, Edit edit);
  Task<> copy_to_replica(Set& set);
  void note_start(Set& set);
  void ask_for_room(const Set& set, Edit::Kind kind);
  bool ask_for_all_shards(const Set& set) const;
  void shed(Set& set, Edit::Kind kind);
  void suspend(Set& set);
  void give_up(Set& set, const Error& error);
  bool is_current(const Set& set) const;

  void note_lacked_dimensions();
  void follow_suspensions(bool has_new_views);
  std::string names_of_views(std::span<const PaneSetId> sets) const;
  Duration finals_behind(const View& view, const Set& set) const;
  void measure_finals(const Set& set, Timestamp final_before);
  DescribeShard::Standing standing_of(const ViewInSet& member) const;

  TimeRange undelivered(const Set& set) const;
  void note_former_merger(const Seen& seen);
  SharedSet set_of(ViewId view) const;
  Task<ReadWindows::Answer> answer_from(Set& set, ShardRead read, Readiness ready);

  const Context& context_;
  partition::TableId table_;
  Shard shard_;
  Listener listener_;
  std::shared_ptr<partition::ClockFollower> clock_;
  std::shared_ptr<partition::TableMetrics> metrics_;
  size_t window_bytes_max_;
  size_t table_sets_ = 0;
  PullPlanner merger_;
  ResultLogSet log_set_;
  Restater::Shared restating_;
  std::map<PaneSetId, SharedSet> sets_;
  std::map<ViewId, ViewInSet> members_;
  std::set<ViewId> without_set_;
  KeptPages pages_;
  ReadBlocks read_blocks_{context_};
  Errands errands_{context_};
  Suspensions suspensions_;
  std::set<PaneSetId> paused_sets_;  // As the result logs say.
  bool are_finals_late_ = false;
  Instant lateness_known_until_;
  std::deque<std::pair<Instant, Timestamp>> recent_seals_;  // When each was heard of.
  // Every partition has shown that it has logged this seal. It moves only while some view is unserved.
  Timestamp confirmed_seal_ = kBeginningOfTime;
  bool is_stopped_ = false;
  bool is_woken_ = false;
  bool has_new_demand_ = false;
  bool has_new_members_ = false;
  Signal woken_;
  Signal stepped_;
  Signal progressed_;
  Signal loss_accepted_;
  Signal set_removed_;
  GuardedScope tasks_{context_.runtime, listener_.on_bug};
  std::map<PaneSetId, TaskScope> rounds_apart_;  // They may never end, so they go with their set.
};

}  // namespace millrace::window
