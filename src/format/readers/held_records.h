// Records wait here, in their order, while the times of some depend on rows that are yet to come.
#pragma once

#include "format/readers/ordered_times.h"
#include "format/readers/other_times.h"
#include "format/readers/record_reader.h"

namespace millrace::format {

class HeldRecords {
 public:
  HeldRecords(const ReadOptions& options, OrderedTimes& times, OtherTimes& others)
      : options_(options), times_(times), others_(others), spool_(options.make_spool_file) {}

  bool empty() const { return spool_.empty(); }
  // Takes the records, with the doubts that have come up since the last call. Gives them back if they need
  // not wait, and otherwise none. Throws as release() does.
  Records pass(Records records, std::vector<Doubt> other_doubts);
  // The oldest, once their times are placed or refused. Throws at one that is refused, unless those are kept.
  std::optional<Records> release();

 private:
  // `place_one` gives the time of a doubt in a row of the batch.
  void place(Records& records, size_t column, const std::vector<Doubt>& doubts,
             absl::FunctionRef<Result<int64_t>(const Doubt&, int64_t micros, uint32_t row)> place_one) const;
  void place_others(Records& records, const std::vector<Doubt>& doubts);

  const ReadOptions& options_;
  OrderedTimes& times_;
  OtherTimes& others_;
  Spool spool_;
  std::deque<uint64_t> stretches_needed_;  // For each piece of the spool, how many must have been settled.
};

}  // namespace millrace::format
