// A node's copies of the small dimensions that views join.
//
// Such a dimension is a table with one partition, whose leader gives its rows to whoever lacks them.
#pragma once

#include <deque>

#include "base/shared_calls.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

class SmallDimension;

// Equal ones stand for the same rows.
using DimensionStamp = std::pair<consensus::Term, uint64_t>;

struct FetchDimension {
  struct Reply {
    Redirects redirected;
    DimensionStamp stamp;
    uint32_t restated = 0;  // These three are as in the dimension's Snapshot.
    ChangeHistory changes;
    consensus::Term last_loss = 0;
    Bytes rows;  // An encoded Batch, or nothing if the caller has them.
  };

  static constexpr std::string_view kName = "partition.fetch_dimension";

  TableId table;
  std::optional<DimensionStamp> held;
};

// All the rows of a small dimension. Not for the event loop.
Batch read_dimension(const TableDef& table, const lsm::Snapshot& records);

class DimensionCopies {
 public:
  // From one of this node's copies to the next.
  struct Step {
    DimensionVersion from;
    std::vector<TimeRange> differences;
  };

  struct Copy {
    Instant asked_at;  // It has every change that was acknowledged before this.
    DimensionStamp stamp;
    DimensionVersion version;
    ChangeHistory changes;  // The valid_from of the rows that changed.
    std::shared_ptr<const SmallDimension> rows;
    std::deque<Step> steps;  // The last few, oldest first.
  };

  explicit DimensionCopies(Router& router);

  // Brings them up to date with all that was acknowledged before the call. False if a leader did not answer.
  Task<bool> refresh(std::vector<TableId> dimensions);
  // Null if there is none. Valid until the next wait.
  const Copy* latest(TableId dimension) const;
  void forget_unless(const std::function<bool(TableId)>& is_needed);

  // The answer of the dimension's leader, from a confirmed snapshot.
  Task<FetchDimension::Reply> serve(FetchDimension request, Snapshot snapshot);

 private:
  Task<bool> fetch(TableId dimension);

  Router& router_;
  std::map<TableId, Copy> copies_;
  std::map<TableId, std::pair<DimensionStamp, Bytes>> served_;  // So that all nodes share one scan.
  SharedCalls<TableId, bool> fetches_;
};

}  // namespace millrace::partition
