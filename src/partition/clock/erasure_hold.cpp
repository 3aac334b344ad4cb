#include "partition/clock/erasure_hold.h"

#include <spdlog/spdlog.h>

#include "partition/clock/protocol.h"

namespace millrace::partition {
namespace {

Task<> abandon(Router& router, TableId saved_in, ClockCommand::EndErasure end) {
  co_await sleep(router.runtime(), 0us);  // The process may be stopping.
  try {
    co_await command_clock(router, saved_in, end);
  } catch (const Error& error) {
    spdlog::debug("an erasure's hold on saved windows is left to lapse: {}", error.message());
  }
}

}  // namespace

ErasureHold::~ErasureHold() {
  if (call_ != 0) router_.spawn(abandon(router_, saved_in_, {call_, restated_}));
}

Task<bool> ErasureHold::try_take() {
  if (call_ == 0) call_ = router_.runtime().random() | 1;
  const ClockCommand::Answer answer =
      co_await command_clock(router_, saved_in_, ClockCommand::BeginErasure{call_});
  if (!answer.erasures.calls.contains(call_)) co_return false;
  cutoff_ = answer.reading.marks.cutoff;
  renewal_.spawn(keep_renewing());
  co_return true;
}

Task<> ErasureHold::keep_renewing() {
  while (true) {
    co_await sleep(router_.runtime(), ClockCommand::HoldRecords::kLease / 6);
    try {
      co_await command_clock(router_, saved_in_, ClockCommand::BeginErasure{call_, true});
    } catch (const Error& error) {
      spdlog::warn("an erasure cannot renew its hold on saved windows for now: {}", error.message());
    }
  }
}

Task<> ErasureHold::release(uint32_t restated) {
  renewal_.cancel();
  restated_ = restated;
  co_await command_clock(router_, saved_in_, ClockCommand::EndErasure{call_, restated});
  call_ = 0;
}

Task<ErasureMarks> note_followed(Router& router, TableId saved_in, uint32_t follower, uint32_t restated,
                                 bool has_advanced, uint64_t catalog_version) {
  co_return (
      co_await command_clock(router, saved_in,
                             ClockCommand::NoteFollowed{follower, restated, has_advanced, catalog_version}))
      .erasures;
}

Task<> end_abandoned_erasure(Router& router, TableId saved_in, uint64_t call, uint32_t restated) {
  co_await command_clock(router, saved_in, ClockCommand::EndErasure{call, restated, true});
}

}  // namespace millrace::partition
