// A combiner's copies of one view's result logs, one for each shard that has some of its groups.
#pragma once

#include "window/merging/result_log_set.h"

namespace millrace::window {

class ShardCopies {
 public:
  // They start where `whole` is. That is the log which join() is for.
  ShardCopies(Spread spread, size_t count, const ResultLog& whole, size_t unjoined_bytes_max)
      : spread_(spread),
        unjoined_bytes_max_(unjoined_bytes_max),
        copies_(count, ResultLog(whole.through(), whole.restated(), whole.last_loss())) {}

  Spread spread() const { return spread_; }
  size_t count() const { return copies_.size(); }
  size_t memory_bytes() const;
  // Finals that are ahead of another shard's wait on their merger, which holds them once for all combiners.
  bool is_full(size_t part) const;
  Seen seen(size_t part, ViewId view, const Outlet& outlet) const;
  void take(size_t part, ResultDelta news, Instant now);
  // Call it when the outlet's audience has changed.
  void follow_demand(const Outlet& outlet);
  // As ResultLog::trim(), with `bytes_max` for all together.
  void trim(Instant added_by, size_t bytes_max, Timestamp kept_after);
  // What `whole` lacks. A window is joined when every shard has passed it.
  ResultDelta join(ViewId view, const ResultLog& whole, Metrics& metrics);

 private:
  void join_revisions(ResultDelta& news);

  Spread spread_;
  size_t unjoined_bytes_max_;  // As in Tuning.
  std::vector<ResultLog> copies_;
  // What the provisional windows were last joined from, by end.
  std::map<Timestamp, std::vector<Basis>> joined_;
  bool has_new_revisions_ = true;
};

}  // namespace millrace::window
