// Analysts and an administrator: queries, view reads, schema changes and a restatement, each on a random
// node.
#pragma once

#include <set>

#include "cluster_sim/results.h"
#include "cluster_sim/stage.h"

namespace millrace::simulation {

class SqlClients {
 public:
  explicit SqlClients(Stage& stage);

  void tick();
  // Whether every view has been created, and a restatement that was begun has ended.
  bool finished() const;
  // Reads the table from `from` on, and checks it. False if the cluster could not answer.
  Task<bool> scan(size_t at, Timestamp from);
  Task<bool> scan_dimension(size_t at, Ledger& dimension);
  // Likewise for each meter's totals, which summaries can give.
  Task<bool> aggregate(size_t at, Timestamp from);
  Timestamp shown_through(const ViewSpec& view) const;
  Task<bool> read_view(size_t at, const ViewSpec& view, TimeRange ends);
  // Compares all its columns with what its query gives ad hoc, while nothing changes.
  Task<bool> recompute_view(size_t at, const ViewSpec& view);
  void judge_all() const;

 private:
  Task<> act(size_t at);
  Task<> scan_and_forget(size_t at, Timestamp from) { co_await scan(at, from); }
  Task<> create_view(size_t at, size_t view);
  Task<> churn_schema(size_t at);
  Task<> restate(size_t at);
  Task<> find_merger(size_t at);

  Stage& stage_;
  std::vector<bool> created_;
  std::set<size_t> may_be_dropped_;  // The added columns for which a DROP COLUMN was sent.
  std::optional<TimeRange> restating_;
  bool restated_ = false;
  std::vector<Sighting> sightings_;
};

}  // namespace millrace::simulation
