// Joins the shards' results of one table's views, for this node's subscribers or for the nodes of its branch.
//
// In a small cluster each node follows every merger itself. In a large one only the combiner of each branch
// does, and the other nodes follow that. So a merger's load depends neither on subscribers nor on failures.
// Pieces pass through a branch's combiner as they were encoded. A view whose results are large gains nothing
// by that, and its subscribers' nodes follow the mergers for it.
#pragma once

#include "window/merging/shard_copies.h"

namespace millrace::window {

// Requests keep it alive while they run, even after stop().
class ShardCombiner {
 public:
  enum class For : uint8_t { kThisNode, kBranch };

  ShardCombiner(const Context& context, partition::TableId table, For audience);
  void stop();

  // Its result logs are of whole views. For this node, their window versions are decoded.
  ResultLogSet& log_set() { return log_set_; }
  // With the rows of an Outlet::paged_revision.
  void revise(Outlet& outlet, SharedWindowVersion window_version) const;

 private:
  // A role that it follows.
  struct Source {
    partition::PartitionId group;
    Role role;
    std::set<ViewId> views;
    std::set<ViewId> unlisted;  // Those of which an answer that is on its way tells nothing.
    std::vector<partition::PartitionId> missing;
    Address asked;  // While a request waits there.
    // The last list of all views that it was sent. While it is known to have that, requests list only the
    // views that it has had news of.
    uint64_t listing = 0;
    Instant listing_due_at;
    std::optional<std::vector<ViewId>> to_amend;
    std::set<ViewId> full;  // The views of which it has been told to send no finals.
  };

  // One view, as each of its sources has it.
  struct Parts {
    size_t first_source;
    ShardCopies copies;
    bool has_given_finals = false;
    std::optional<Spread> next;  // The mergers that it is to be followed at instead.
    Instant moves_from;
    TaskScope decoding;  // News that would hold up the other views'. More waits for it.
  };

  void wake();
  Task<> run();
  void choose_sources();
  void follow_demand();
  // At the mergers of `spread`, or else at the branch's combiner.
  Parts& start(ViewId view, const ResultLog& whole, std::optional<Spread> spread);
  void move(ViewId view, ResultLog& whole);
  void stop_following(ViewId view);
  void ask_again(Source& source);
  Task<> follow(size_t source);
  Follow request_to(size_t index);
  void take(size_t index, ResultDelta news);
  void note_missing();
  Task<> join_changed();
  ResultDelta join(ViewId view, Parts& parts, const ResultLog& whole);
  Task<> decode_alone(SharedView view, ResultDelta news);
  void apply(ResultDelta news);
  void fail_view(ViewId view, const Error& error);
  void start_failed_anew();
  void label(Outlet& outlet) const;
  void withdraw_behind_erasure();

  const Context& context_;
  partition::TableId table_;
  For audience_;
  ResultLogSet log_set_;
  std::vector<Source> sources_;  // The mergers by shard, and then the branch's combiner if it uses one.
  size_t shard_count_ = 0;
  bool bypasses_combiner_ = false;  // For large views.
  std::map<ViewId, Parts> parts_;
  std::set<ViewId> changed_;
  std::set<ViewId> failed_;  // Their copies wait to be made anew.
  uint32_t erasure_ = 0;     // The last that it knew of at `erasure_noted_at_`.
  Instant erasure_noted_at_;
  bool has_new_demand_ = false;
  bool is_woken_ = false;
  Signal woken_;
  Signal demand_;
  Timer moving_;  // While some view waits to move.
  Charge charge_;
  TaskScope following_;
  TaskScope tasks_;
};

// The roles that results come from: the mergers, or in a large cluster and for this node, its branch's
// combiner.
std::vector<std::pair<partition::PartitionId, Role>> sources_for(const Context& context,
                                                                 partition::TableId table,
                                                                 ShardCombiner::For audience);
// For a role that does not answer. A shard that lives with a partition has lost its majority only if that
// has.
partition::PartitionId to_blame(const Context& context, partition::TableId table,
                                partition::PartitionId group);

}  // namespace millrace::window
