// One node's replica of one shard of a table's views.
//
// The shard's Raft group elects one of its three replicas, which then merges it: see ShardLeader. The other
// two copy its sealed panes. So only three nodes can ever merge a shard, all are warm, and a failover is an
// election.
//
// It knows all the table's pane sets, and holds a part of those whose Spread has this shard. When that part
// changes, it starts anew, and the merger takes its panes from a shard that had a wider part before.
#pragma once

#include "base/bugs.h"
#include "window/merging/layout_keeper.h"
#include "window/merging/pane_files.h"
#include "window/merging/shard_leader.h"

namespace millrace::window {

// Requests keep it alive while they run, even after stop().
class ShardReplica {
 public:
  ShardReplica(const Context& context, partition::TableId table, Shard shard,
               std::shared_ptr<partition::ShardGroup> group);
  ~ShardReplica() { stop(); }
  void stop();

  const std::shared_ptr<partition::ShardGroup>& group() const { return group_; }
  // By a bug. All that it holds can be computed again, so it is to be replaced.
  bool is_broken() const { return is_broken_; }
  uint32_t shard_count() const { return shard_.count; }
  bool knows_its_sets() const { return !planned_.empty() || context_.views.of_table(table_).empty(); }
  // Call when the catalog has changed.
  void follow_catalog(uint32_t shard_count);
  void ask_for_layout();
  // Call with what a node asks to follow.
  void compare_spreads(const Address& node, std::span<const Seen> views);

  // Null unless this node merges that shard.
  std::shared_ptr<ShardLeader> shard_leader(Shard shard) const {
    return shard == shard_ ? shard_leader_ : nullptr;
  }
  // Nothing unless this node merges the first shard.
  Task<std::optional<GetLayout::Answer>> answer(GetLayout request);
  Task<CopyPanes::Reply> answer(CopyPanes request) const;
  void add_pane_files_directories(std::set<std::string>& directories) const;
  // See purge.h. Returns whether that is done.
  bool purge_through(uint32_t restated);

 private:
  // The part of a set that it holds.
  struct Set {
    Set(const Context& context, const SharedPaneSet& set, Shard part, Shard shard, Site site)
        : sealed_set(set, key_of(set->id, part, shard)),
          part(part),
          site(site),
          charge(context, Charge::For::kPanes) {}

    PaneSetId id() const { return sealed_set.set()->id; }

    SealedPanes sealed_set;
    Shard part;
    Site site;
    bool is_loading = true;
    Charge charge;
  };

  using SharedSet = std::shared_ptr<Set>;

  struct KnownSet {
    SharedPaneSet set;
    Site site;
    int uses = 0;  // In planned_ and serving_.
  };

  // A part that it held before, for the shards among which that has been divided.
  struct FormerPart {
    SharedSet set;
    std::optional<PaneSnapshot> holding;  // If it was merged here.
    Instant until;
  };

  struct LaidOut {
    PaneSetId set;
    Bytes def;
    Site site;
  };

  Task<> follow_group();
  void start_shard_leader();
  void end_shard_leader();

  Layout adopted_layout() const;
  Task<> follow_layout();
  std::set<ViewId> lay_out(const std::map<PaneSetId, Layout::Set>& sets);
  Task<> adopt(std::set<ViewId> views);
  std::set<PaneSetId> follow_sites();
  void retire(PaneSetId id);
  ViewInSet member_for(ViewId view) const;
  void record(std::map<ViewId, ViewInSet>& members, ViewId id, const ViewInSet& member,
              std::set<PaneSetId>& left);
  void assign(const std::map<ViewId, ViewInSet>& planned, const std::set<PaneSetId>& changed_parts = {});
  void ask_for_width(PaneSetId id, Width width, bool is_urgent);

  Task<> ask_for_more_shards(PaneSetId id);

  Task<> tend();
  Task<> watch_gatherers();
  Task<> load(SharedSet set);
  Task<> keep_files();
  Task<Duration> save_if_due();
  Task<> remove_files();
  static void absorb(Set& set, PaneCopy copy);

  // These are in shard_replica_copying.cpp.
  std::optional<PaneSnapshot> holding_of(PaneSetId id) const;
  bool is_held(const SharedSet& set) const;
  Task<bool> copy_from(Address node, std::vector<SharedSet> sets);
  Task<> restore_sets();
  Task<> restore(std::vector<SharedSet> sets);
  void restore_those(std::vector<SharedSet>& sets, bool only_warm);
  bool has_names_for(const Set& set) const;
  Task<> await_names(std::vector<SharedSet> sets);
  Task<> inherit(std::vector<SharedSet> sets);
  Task<> inherit_from(Shard former, uint32_t width, std::vector<SharedSet> sets);

  const Context& context_;
  partition::TableId table_;
  Shard shard_;
  std::shared_ptr<partition::ShardGroup> group_;
  std::shared_ptr<partition::ClockFollower> clock_;

  std::map<PaneSetId, KnownSet> known_;
  std::map<PaneSetId, SharedSet> sets_;
  Layout adopted_;  // Without its sets, which the next has by view.
  std::map<ViewId, LaidOut> laid_out_;
  std::map<ViewId, Site> sites_;  // As they were there when each view was last adopted.
  Widenings widenings_;           // To ask for.
  Instant layout_due_at_;
  std::map<std::pair<Address, ViewId>, int> disputes_;  // Of a view's spread, since the layout was asked for.
  std::map<ViewId, ViewInSet> planned_;                 // As the layout has it.
  std::map<ViewId, ViewInSet> serving_;  // A view stays with its old set until the new one has caught up.
  std::set<ViewId> moving_;              // Those that do.
  std::vector<FormerPart> former_parts_;
  std::shared_ptr<const PaneFiles> files_;  // Null until they have been opened.
  std::set<PaneSetId> damaged_;             // There, by key.
  uint32_t files_purged_ = 0;               // The least ChangesHeld::purged of the panes that they may have.
  uint32_t purge_wanted_ = 0;               // They are to be removed if that is less.
  uint32_t purge_to_ask_ = 0;               // Of the leader, whose panes this replica copies.

  std::optional<consensus::Term> term_;
  std::shared_ptr<ShardLeader> shard_leader_;
  std::shared_ptr<LayoutKeeper> layout_keeper_;  // With that of the first shard.
  Signal catalog_changed_;
  Signal sets_changed_;
  Signal files_opened_;
  Signal purge_asked_;
  bool is_broken_ = false;
  Timer stopping_;
  std::function<void(const Error&)> on_bug_ = [this](const Error&) {
    is_broken_ = true;
    stopping_ = context_.runtime.after(0s, [this] { stop(); });
  };
  GuardedScope shard_leader_tasks_{context_.runtime, on_bug_};
  GuardedScope files_task_{context_.runtime, on_bug_};
  GuardedScope tasks_{context_.runtime, on_bug_};
};

}  // namespace millrace::window
