#include "grid/check/ledger.h"

#include <fmt/format.h>

namespace millrace::grid {

using partition::Outcome;

Outcome Ledger::expected(ReadingId id) const {
  const Fleet::Clock clock = workload_.fleet().clock(id.meter);
  if (clock == Fleet::Clock::kDaysBehind && !workload_.options().takes_stale) return Outcome::kLate;
  return clock == Fleet::Clock::kYearsAhead ? Outcome::kFuture : Outcome::kSaved;
}

void Ledger::report(std::span<const Delivery> deliveries, std::span<const Outcome> outcomes) {
  int64_t saved = 0;
  for (size_t i = 0; i < deliveries.size(); ++i) {
    const auto [id, resent, corrects] = deliveries[i];
    // A retry makes a duplicate of a first sending, and retention makes a late record an expired one.
    Outcome outcome = outcomes[i];
    if (outcome == Outcome::kDuplicate) outcome = Outcome::kSaved;
    if (corrects && outcome == Outcome::kCorrected) outcome = Outcome::kSaved;
    if (!corrects && outcome == Outcome::kSuperseded && is_corrected(id)) outcome = Outcome::kSaved;
    if (outcome == Outcome::kErased && workload_.topology().is_erased(id.meter)) continue;
    if (outcome == Outcome::kExpired) outcome = Outcome::kLate;
    if (outcome == Outcome::kSaved && !resent) ++saved;
    const Outcome right = expected(id);
    if (outcome == right) continue;

    const Record record = workload_.record(id);
    findings_.add(fmt::format("the reading of meter {} at {}{} is {} and should be {}", record[kMeter],
                              time_text(record[kTs]), resent ? ", sent again," : "", name_of(outcomes[i]),
                              name_of(right)));
    const std::scoped_lock lock(mutex_);
    if (!resent && (outcome == Outcome::kSaved || right == Outcome::kSaved)) opposite_.insert(id);
  }
  sent_ += std::ssize(deliveries);
  saved_ += saved;
}

bool Ledger::is_corrected(ReadingId id) const {
  return workload_.sendings(id).corrected < workload_.options().end;
}

bool Ledger::saved(ReadingId id) const {
  if (workload_.topology().is_erased(id.meter)) return false;
  if (workload_.sendings(id).first >= workload_.options().end) return false;
  return (expected(id) == Outcome::kSaved) != opposite_.contains(id);
}

}  // namespace millrace::grid
