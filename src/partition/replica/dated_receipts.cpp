#include "partition/replica/dated_receipts.h"

#include "partition/clock/cluster_time.h"

namespace millrace::partition {

Timestamp earliest_date_of(const lsm::RuleTerms& rule, const TableDef& table) {
  if (rule.times.begin > kBeginningOfTime) return rule.made_at;
  return std::max(rule.made_at, rule.times.end - table.options.max_ahead);
}

void DatedReceipts::add(const Batch& receipts, const TableDef& table, Timestamp now) {
  Rows past;
  Rows future;
  for (uint32_t row = 0; row < receipts.rows; ++row) {
    // A rule of saved windows lapses by itself.
    const Timestamp credible_from =
        table.rollup ? kBeginningOfTime
                     : earliest_date_of(lsm::RuleTerms::of(receipts, row), table) - ClusterTime::kLeapMin;
    if (credible_from <= now) {
      past.push_back(row);
      same_within.begin = std::max(same_within.begin, credible_from);
    } else {
      future.push_back(row);
      same_within.end = std::min(same_within.end, credible_from);
    }
  }
  erased.add(future.empty() ? receipts : receipts.take(past));
  if (!future.empty()) misdated.add(receipts.take(future));
}

}  // namespace millrace::partition
