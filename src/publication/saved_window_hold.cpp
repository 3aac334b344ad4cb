#include "publication/saved_window_hold.h"

#include <spdlog/spdlog.h>

#include "partition/clock/erasure_hold.h"
#include "partition/host/host.h"
#include "window/definition/erasures.h"

namespace millrace::publication {
namespace {

constexpr Duration kRetryDelay = 1s;
// It looks this often for a change of the view's retention, which can give it another table.
constexpr Duration kReviewEvery = 10s;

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
  // In layout 7 their clock keeps them all, and takes no release.
  return view && state->layout >= 8 ? window::erasable_windows_shown_by(*state, *view) : nullptr;
}

void SavedWindowHold::note_delivered(uint32_t restated) {
  if (std::exchange(delivered_through_, restated) != restated) delivered_.notify();
}

// Its failures must not interrupt the sending, which may well do without the saved windows.
Task<> SavedWindowHold::keep_releasing() {
  const std::shared_ptr<partition::ClockFollower> clock = partitions_.clock(table_);
  std::pair<partition::TableId, uint32_t> told;  // To which clock, and what it has taken.
  for (uint32_t seen = delivered_through_;;) {
    const bool has_advanced = std::exchange(seen, delivered_through_) != delivered_through_;
    const partition::TablePtr saved = saved_table();
    const uint32_t known = saved && saved->id == told.first ? told.second : 0;
    Duration pause = kReviewEvery;
    if (saved && known < std::min(seen, clock->reading().marks.restatements.last_erasure)) {
      try {
        partition::ErasureMarks marks =
            co_await partition::note_followed(router_, saved->id, publication_.id, seen, has_advanced);
        told = {saved->id, marks.followers[publication_.id].restated};
      } catch (const Error& error) {
        spdlog::debug("publication {} cannot release saved windows for now: {}", publication_.name,
                      error.message());
      }
      pause = kRetryDelay;
    }
    if (seen == delivered_through_) co_await delivered_.wait_for(pause);
  }
}

Task<bool> SavedWindowHold::has_missed_erasure() {
  const partition::TablePtr saved = saved_table();
  if (!saved) co_return false;
  partition::ErasureMarks marks =
      co_await partition::note_followed(router_, saved->id, publication_.id, 0, false);
  co_return marks.followers[publication_.id].overtaken_through > delivered_through_;
}

}  // namespace millrace::publication
