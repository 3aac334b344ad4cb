// Analysts and an administrator: queries, view reads, schema changes and a restatement, each on a random
// node.
#pragma once

#include "cluster_sim/feeds.h"
#include "cluster_sim/results.h"

namespace millrace::simulation {

std::string literal(Timestamp time);
// From rows of meter, ts and load.
std::vector<Reading> readings_in(std::span<const Batch> batches);

// Runs one statement on a node, and returns its rows. Throws as it fails.
Task<std::vector<Batch>> run_sql(node::Node& node, std::string sql);
// Empty if it failed. That fails the run too, unless faults excuse it.
Task<std::optional<std::vector<Batch>>> attempt_sql(Stage& stage, size_t at, std::string sql);

class SqlClients {
 public:
  SqlClients(Stage& stage, const Feeds& feeds);

  void tick();
  // Whether every view has been created, and a restatement that was begun has ended.
  bool finished() const;
  // Reads the table from `from` on, and checks it. False if the cluster could not answer.
  Task<bool> scan(size_t at, Timestamp from);
  // Likewise for each meter's totals, which summaries can give.
  Task<bool> aggregate(size_t at, Timestamp from);
  Task<bool> read_view(size_t at, const ViewSpec& view, TimeRange ends);
  // Needs Model::close().
  void judge_all() const;

 private:
  Task<> act(size_t at);
  Task<> scan_and_forget(size_t at, Timestamp from) { co_await scan(at, from); }
  Task<> create_view(size_t at, size_t view);
  Task<> churn_schema(size_t at);
  Task<> restate(size_t at);
  Task<> find_merger(size_t at);

  Stage& stage_;
  const Feeds& feeds_;
  std::vector<bool> created_;
  std::optional<TimeRange> restating_;
  bool restated_ = false;
  std::vector<Sighting> sightings_;
};

}  // namespace millrace::simulation
