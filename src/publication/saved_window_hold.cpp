#include "publication/saved_window_hold.h"

#include <spdlog/spdlog.h>

#include "partition/clock/client.h"
#include "partition/host/host.h"
#include "window/definition/erasures.h"

namespace millrace::publication {
namespace {

constexpr Duration kRetryDelay = 1s;
// It looks this often for a change of the view's retention, which can give it another table.
constexpr Duration kReviewEvery = 10s;
// The windows are still shown while they wait, as through an outage of the destination, so the erasures of
// that time are sent too. A stream of erasures must not keep them for good, though.
constexpr int kRoundsMax = 3;

}  // namespace

SavedWindowHold::SavedWindowHold(catalog::Service& catalog, partition::Host& partitions,
                                 partition::Router& router, const catalog::PublicationDef& publication,
                                 partition::TableId table)
    : catalog_(catalog),
      partitions_(partitions),
      router_(router),
      publication_(publication),
      table_(table),
      delivered_(router.runtime()) {}

partition::TablePtr SavedWindowHold::saved_table() const {
  const std::shared_ptr<const catalog::State> state = catalog_.state();
  const catalog::Views::Ptr view = catalog::find(state->views, publication_.view);
  return view ? window::erasable_windows_shown_by(*state, *view) : nullptr;
}

void SavedWindowHold::note_delivered(uint32_t restated) {
  if (std::exchange(delivered_through_, restated) != restated) delivered_.notify();
}

// Its failures must not interrupt the sending, which may well do without the saved windows.
Task<> SavedWindowHold::keep_releasing() {
  while (true) {
    const partition::TablePtr saved = saved_table();
    if (!saved) {
      co_await catalog_.changes().wait();
      continue;
    }
    try {
      co_await follow(saved->id);
    } catch (const Error& error) {
      spdlog::debug("publication {} cannot release saved windows for now: {}", publication_.name,
                    error.message());
    }
    co_await sleep(router_.runtime(), kRetryDelay);
  }
}

// For as long as that is the table.
Task<> SavedWindowHold::follow(partition::TableId saved_in) {
  const std::shared_ptr<partition::ClockFollower> clock = partitions_.clock(saved_in);
  for (uint64_t seen = 0;;) {
    const partition::TablePtr saved = saved_table();
    if (!saved || saved->id != saved_in) co_return;
    if (std::exchange(seen, clock->reading().version) == clock->reading().version) {
      co_await clock->changed().wait_for(kReviewEvery);
    } else if (const Timestamp due_before = clock->reading().marks.retained_from();
               due_before > kBeginningOfTime) {
      co_await release(saved_in, due_before);
    }
  }
}

// No sender claims the publication at this clock, since what any of them has delivered stays delivered. So a
// report with the number zero changes nothing.
Task<partition::PublicationProgress> SavedWindowHold::read_progress(partition::TableId saved_in) {
  co_return (co_await partition::note_published(router_, saved_in, publication_.id, {})).progress;
}

Task<> SavedWindowHold::release(partition::TableId saved_in, Timestamp before) {
  partition::PublicationProgress progress = co_await read_progress(saved_in);
  if (progress.needed_from >= before) co_return;
  for (int round = 0; round < kRoundsMax; ++round) {
    const uint32_t last_erasure =
        (co_await partition::read_clock(router_, table_)).marks.restatements.last_erasure;
    if (delivered_through_ >= last_erasure) break;
    while (delivered_through_ < last_erasure) co_await delivered_.wait();
  }
  ++progress.number;
  progress.needed_from = before;
  const partition::PublicationMark mark =
      co_await partition::note_published(router_, saved_in, publication_.id, progress);
  if (mark.progress.needed_from < before)
    throw Error(sqlstate::kUnavailable, "another sender or a longer retention has come between");
}

Task<bool> SavedWindowHold::has_missed_erasure(Timestamp retired_end) {
  const partition::TablePtr saved = saved_table();
  if (!saved) co_return false;
  const partition::ClockState marks = (co_await partition::read_clock(router_, table_)).marks;
  if (marks.restatements.erased_windows.last() <= delivered_through_) co_return false;
  // In this order, a release that the cutoff has followed is seen too.
  const Timestamp cutoff = (co_await partition::read_clock(router_, saved->id)).marks.cutoff;
  const Timestamp released_before = (co_await read_progress(saved->id)).needed_from;
  co_return released_before < cutoff&& released_before <= retired_end;
}

}  // namespace millrace::publication
