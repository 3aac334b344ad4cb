#include "partition/clock/layout_5.h"

#include <algorithm>

namespace millrace::partition {
namespace {

struct Listed {
  TimeRange period;
  Timestamp watermark;
  bool done = false;
  std::vector<TimeRange> changed;
  Since<2> since_2;
  uint32_t number = 0;  // In layout 1, its place in the list.
  bool is_loss = false;
  Since<4> since_4;
  Timestamp retained_from = kBeginningOfTime;
};

}  // namespace

RestatementLog decode_listed_restatements(Reader& in) {
  RestatementLog log;
  for (Listed& listed : decode<std::vector<Listed>>(in)) {
    log.issued = std::max(listed.number, log.issued + 1);
    if (!listed.done && listed.period.begin < listed.period.end) listed.changed.push_back(listed.period);
    std::vector<Change> changes;
    changes.reserve(listed.changed.size());
    for (const TimeRange times : listed.changed) changes.push_back({times, listed.watermark});
    log.changes.add(log.issued, changes, RestatementLog::kLimits, listed.retained_from);
    if (listed.is_loss) {
      log.losses.push_back({log.issued, listed.watermark, log.changes.earliest_after(log.issued - 1),
                            listed.period.end == kBeginningOfTime});
    }
    if (!log.has_unfinished_loss() || listed.done) log.done = log.issued;
  }
  log.last_unlogged = log.issued;
  return log;
}

}  // namespace millrace::partition
