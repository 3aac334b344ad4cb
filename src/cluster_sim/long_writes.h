// Writes that last, on any node: streams, transactions and writes of known rows, with and without a feed.
// Each may begin before the last has ended. The watermark must pass none of them without naming it.
#pragma once

#include "cluster_sim/errands.h"

namespace millrace::simulation {

class LongWrites {
 public:
  explicit LongWrites(Stage& stage) : stage_(stage) {}

  void tick();
  bool finished() const { return errands_.are_done(); }

 private:
  Task<> write(size_t at);
  Task<> write_slowly(size_t at, partition::TablePtr table);
  Task<> send(size_t at, feed::Request& request, Row row);
  std::optional<Row> offer(Timestamp time);

  Stage& stage_;
  // They hold finals back, and in a mild run those must be on time.
  const bool is_drawn_ = !stage_.scenario.mild && stage_.random.chance(0.4);
  Duration chain_until_{};
  Errands errands_{stage_};
};

}  // namespace millrace::simulation
