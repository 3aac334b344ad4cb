// Totals on top of a roll-up by the key keep an erased share once their records have expired, so they cannot
// be computed again after an erasure. Retention does not wait for them to save a change. Whoever is about to
// take rows from their source does: an erasure, and a backup, whose restore applies later erasures.
#pragma once

#include "catalog/model/state.h"
#include "partition/clock/reading.h"
#include "partition/routing/router.h"

namespace millrace::window {

struct Settling {
  partition::RollupMarks rollups;
  std::vector<std::string> behind;  // The views that did not get there in time.
};

// Hurries the savers, until the saved totals that end by `cutoff` are settled. See RollupMark::settled.
// `marks` are the last that the caller has read.
Task<Settling> settle_totals(partition::Router& router, const catalog::State& state, partition::TableId table,
                             partition::ClockState marks, Timestamp cutoff);

}  // namespace millrace::window
