// A table that gains columns. Each is at once written through every node, paused or just started as it may
// be, by whatever that node knows of the table.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class ColumnAdder {
 public:
  static constexpr const char* kCreateStatement =
      "CREATE TABLE widening (id int, ts timestamptz, extra jsonb, PRIMARY KEY (id, ts)) "
      "WITH (event_time = 'ts', open_column = 'extra', partitions = 1)";

  explicit ColumnAdder(Stage& stage) : stage_(stage) {}

  void tick();
  // Checks that each acknowledged value is in its column. False if the cluster could not answer.
  Task<bool> read_back(size_t at);

 private:
  Task<> add_column(size_t at);
  Task<> write(size_t at, size_t column);

  Stage& stage_;
  size_t columns_ = 0;                // That are known to have been added.
  std::map<size_t, size_t> written_;  // By node, how many there were at its last write.
  int32_t next_value_ = 0;
  std::set<int32_t> acknowledged_;
};

}  // namespace millrace::simulation
