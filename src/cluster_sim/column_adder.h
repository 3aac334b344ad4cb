// A table that gains columns, and loses old ones. Each new one is at once written through every node, paused
// or just started as it may be, by whatever that node knows of the table. The records of a dropped one are
// sent again.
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
  // Checks that each acknowledged value is in its column, unless that may have been dropped. False if the
  // cluster could not answer.
  Task<bool> read_back(size_t at);

 private:
  Task<> add_column(size_t at);
  Task<> drop_column(size_t at);
  Task<> write(size_t at, size_t column);
  Task<> resend(size_t at, int32_t value, bool with_field);
  // Nothing if it failed.
  Task<std::optional<partition::Outcome>> send(size_t at, int32_t value, std::optional<size_t> column);

  Stage& stage_;
  size_t columns_ = 0;  // That are known to have been added.
  size_t dropped_ = 0;  // The oldest ones, which are known to have been dropped.
  size_t may_be_dropped_ = 0;
  std::map<size_t, size_t> written_;  // By node, how many there were at its last write.
  int32_t next_value_ = 0;
  std::map<int32_t, size_t> acknowledged_;  // Each value, with its column.
};

}  // namespace millrace::simulation
