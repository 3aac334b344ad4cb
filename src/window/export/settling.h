// Totals on top of a roll-up by the key keep an erased share once their records have expired, so they cannot
// be computed again after an erasure. Retention does not wait for them to save a change. Whoever is about to
// take rows from their source does: an erasure, a backup, whose restore applies later erasures, and the
// VACUUM that follows up the erasures from before an upgrade.
#pragma once

#include "catalog/model/state.h"
#include "partition/clock/reading.h"
#include "partition/routing/router.h"

namespace millrace::window {

struct Settling {
  partition::RollupMarks rollups;
  std::vector<std::string> behind;  // The views that did not get there in time.
};

// Of the last total that starts before the cutoff, or kBeginningOfTime if the table has no totals.
Timestamp end_of_cut_totals(const catalog::State& state, partition::TableId table, Timestamp cutoff);

// The cutoff stops at the last record that has gone, so the totals that it lies in may have none left either.
Task<std::optional<partition::EmptyTime>> find_empty_totals(partition::Router& router,
                                                            const catalog::State& state,
                                                            partition::TableId table,
                                                            partition::ClockState marks, Duration patience);
// Also tells the clock if so, and returns its state then. That lacks the news if a change has come in
// between.
Task<std::optional<partition::ClockState>> note_empty_totals(partition::Router& router,
                                                             const catalog::State& state,
                                                             partition::TableId table,
                                                             partition::ClockState marks, Duration patience);

// Hurries the savers, until the saved totals that end by `cutoff` are settled. See RollupMark::settled.
// `marks` are the last that the caller has read.
Task<Settling> settle_totals(partition::Router& router, const catalog::State& state, partition::TableId table,
                             partition::ClockState marks, Timestamp cutoff);

// Both in turn, for a caller that holds retention and is about to have saved windows computed again.
Task<Settling> settle_empty_totals(partition::Router& router, const catalog::State& state,
                                   partition::TableId table, partition::ClockState marks, Duration patience);

}  // namespace millrace::window
