// Records wait here, in their order, while the times of some depend on rows that are yet to come.
#pragma once

#include "format/readers/local_times.h"
#include "format/readers/record_reader.h"

namespace millrace::format {

class HeldRecords {
 public:
  HeldRecords(const ReadOptions& options, LocalTimes& times)
      : options_(options), times_(times), spool_(options.make_spool_file) {}

  bool empty() const { return spool_.empty(); }
  // Takes the records, with the doubts that have come up since the last call. Gives them back if they need
  // not wait, and otherwise none.
  Records pass(Records records);
  // The oldest, once their times are placed or refused. Throws at one that is refused, unless those are kept.
  std::optional<Records> release();

 private:
  void place(Records& records, std::vector<Doubt> doubts);

  const ReadOptions& options_;
  LocalTimes& times_;
  Spool spool_;
  std::deque<uint64_t> stretches_needed_;  // For each piece of the spool, how many must have been settled.
};

}  // namespace millrace::format
