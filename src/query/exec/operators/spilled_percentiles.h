// Exact percentiles of groups whose values do not fit in memory. They are taken from the states and sorted.
#pragma once

#include "expr/aggregation.h"
#include "expr/percentiles.h"
#include "query/exec/core/stage.h"

namespace millrace::query {

class SpilledPercentiles {
 public:
  SpilledPercentiles(const Aggregate& aggregate, const Room& room);

  // Always from the same table, whose groups stay.
  void take_values(expr::Aggregation& groups);
  void take_last_values(expr::Aggregation& groups);
  // After that, one step. False once there is no more to do.
  bool work();
  // After that, into all of the table's finished groups.
  void put_results(Batch& finished);

  size_t memory_bytes() const;

 private:
  struct Percentile {
    size_t state;
    std::unique_ptr<Stage> sort;  // Until it has given all.
    std::vector<int64_t> counts;  // Of each group's values.
    std::optional<expr::PercentilePicker> picker;
  };

  size_t key_count_;
  std::vector<Percentile> percentiles_;
};

}  // namespace millrace::query
