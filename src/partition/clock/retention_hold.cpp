#include "partition/clock/retention_hold.h"

#include <spdlog/spdlog.h>

#include "partition/clock/protocol.h"

namespace millrace::partition {
namespace {

Task<> abandon(Router& router, TableId table, uint64_t holder, Timestamp from) {
  co_await sleep(router.runtime(), 0us);  // The process may be stopping.
  try {
    co_await release_records(router, table, holder, from);
  } catch (const Error& error) {
    spdlog::debug("a hold on retention is left to lapse: {}", error.message());
  }
}

}  // namespace

RetentionHold::RetentionHold(Router& router, TableId table, std::string reason)
    : router_(router), table_(table), reason_(std::move(reason)) {}

RetentionHold::~RetentionHold() {
  if (holder_ != 0) router_.spawn(abandon(router_, table_, holder_, from_));
}

Task<ClockState> RetentionHold::take() {
  holder_ = router_.runtime().random() | 1;
  ClockReading reading = co_await hold_records(router_, table_, holder_, reason_, from_);
  from_ = reading.marks.retained_from();
  renewal_.spawn(keep_renewing());
  co_return std::move(reading.marks);
}

Task<> RetentionHold::keep_renewing() {
  while (true) {
    co_await sleep(router_.runtime(), ClockCommand::HoldRecords::kLease / 6);
    try {
      co_await hold_records(router_, table_, holder_, reason_, from_);
    } catch (const Error& error) {
      spdlog::warn("{} cannot renew its hold on retention for now: {}", reason_, error.message());
    }
  }
}

Task<bool> RetentionHold::release() {
  renewal_.cancel();
  const ClockReading reading = co_await (holder_ == 0 ? read_clock(router_, table_)
                                                      : release_records(router_, table_, holder_, from_));
  holder_ = 0;
  co_return reading.marks.cutoff <= from_;
}

}  // namespace millrace::partition
