// The result logs that one merger or combiner keeps, for as long as somebody follows them.
#pragma once

#include "window/definition/context.h"
#include "window/merging/protocol.h"

namespace millrace::window {

// One view's result log, and who wants it.
struct Outlet {
  struct Audience {
    int64_t subscribers = 0;
    bool wants_revisions = false;
    bool wants_changes = false;
    Instant until = Instant::max();
    Timestamp delivered = kEndOfTime;
  };

  bool wants_revisions() const;
  bool wants_changes() const;
  int64_t subscribers() const;
  // Some subscriber that keeps reading has yet to be sent the finals after this. So the log keeps them, and
  // the mergers keep their panes.
  Timestamp delivered() const;

  ResultLog result_log;
  Signal changed;
  // By the node that asks. This node's own subscribers have the empty address.
  std::map<Address, Audience> audiences;
  Instant revise_at;                     // On a merger: when its next revisions are due.
  std::optional<Instant> crowded_until;  // It does without revisions until then, for lack of memory.
  // On a merger: the end of the newest window that has failed there, and the last job of a Restater that it
  // had.
  Timestamp failed_through = kBeginningOfTime;
  uint64_t last_comparison = 0;
  // Followers may have provisional windows that the log lacks, from another merger or from before it was
  // crowded.
  bool has_unknown_revisions = false;
  // On a subscriber's node: the newest revision that comes in pages, until its channel fetches it.
  SharedWindowVersion paged_revision;
  // On a subscriber's node: what its subscribers fail with, since a bug has met its last news.
  std::optional<Error> failure;
};

using SharedOutlet = std::shared_ptr<Outlet>;

class ResultLogSet {
 public:
  // `on_demand` is called when views, subscribers or the wish for revisions have come or gone.
  ResultLogSet(const Context& context, std::function<void()> on_demand);

  const std::map<ViewId, SharedOutlet>& outlets() const { return outlets_; }
  // The groups that results are waiting for, in order.
  const std::vector<partition::PartitionId>& missing() const { return missing_; }

  // On every merger, whether or not it is among them: the shards that hold a view. Followers that took it to
  // be on others start again, and the view gets a new outlet. Say Spread() of a view that has gone.
  void set_spread(ViewId view, Spread spread);
  Spread spread_of(ViewId view) const;

  // A new outlet starts where `seen` is.
  SharedOutlet follow(const Address& node, const Seen& seen, Instant until);
  // Waits a while for news. Finals come first.
  Task<FollowReply> answer(Address node, Interest interest);
  // Has that node's request answered now, so that it can make another.
  void nudge(const Address& node);

  // Call these when result logs have changed.
  void announce() { news_.notify(); }
  void set_missing(std::vector<partition::PartitionId> missing);
  // Has every request answered now, and from now on.
  void close();

 private:
  // The views that a node follows, and how far it has come in each.
  struct Listing {
    struct Entry {
      Seen seen;
      SharedOutlet outlet;
    };

    uint64_t id;
    Instant until;
    std::vector<Entry> entries;      // By view.
    std::vector<ResultDelta> moved;  // The views that are not where the node takes them to be.
  };

  // Null if the request amends one that is not here.
  std::shared_ptr<const Listing> note(const Address& node, const Interest& interest);
  std::vector<ResultDelta> news_for(const Listing& listing) const;
  Task<> tend();
  void trim(Outlet& outlet) const;
  bool keep_in_bounds(size_t bytes);

  const Context& context_;
  std::function<void()> on_demand_;
  std::map<ViewId, SharedOutlet> outlets_;
  std::map<ViewId, Spread> spreads_;  // Unless they are all the shards.
  uint64_t spreads_version_ = 0;
  std::vector<partition::PartitionId> missing_;
  std::map<Address, std::shared_ptr<Listing>> listings_;
  std::set<Address> nudged_;
  bool is_closed_ = false;
  Signal news_;
  Charge charge_;
  TaskScope tasks_;
};

}  // namespace millrace::window
