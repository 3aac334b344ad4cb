// Layout 7 has neither FeedReport::waiting nor ReportReceipt::deferred. So that busy tables get their finals
// before an upgrade is finalized, the two travel in older fields, where 0.5.1 takes no notice of them:
//
// - A request that is waiting has no age.
// - A request that is deferred has a refusal, under its number as a time.
#pragma once

#include "base/finalized.h"
#include "partition/clock/protocol.h"

namespace millrace::partition::layout_7 {

inline void pack_waiting(FeedReport& report) {
  if (has_layout_8()) return;
  for (const uint64_t request : report.waiting) report.ages.erase(request);
}

// Returns whether the report was packed, in which case its receipt must be too.
inline bool unpack_waiting(FeedReport& report) {
  if (report.ages.size() == report.running.size()) return false;
  for (const uint64_t request : report.running) {
    if (!report.ages.contains(request)) report.waiting.insert(request);
  }
  return true;
}

inline void pack_deferred(ReportReceipt& receipt) {
  for (const uint64_t request : receipt.deferred)
    receipt.refusals.emplace(timestamp(static_cast<int64_t>(request)), Error(sqlstate::kBusy, "deferred"));
}

inline void unpack_deferred(ReportReceipt& receipt) {
  std::erase_if(receipt.refusals, [&](const auto& refusal) {
    if (!refusal.second.is(sqlstate::kBusy)) return false;
    receipt.deferred.insert(static_cast<uint64_t>(micros(refusal.first)));
    return true;
  });
}

}  // namespace millrace::partition::layout_7
