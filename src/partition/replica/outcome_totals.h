// A node's metrics of what became of records.
#pragma once

#include <fmt/format.h>

#include "base/metrics.h"
#include "partition/table/table.h"

namespace millrace::partition {

class OutcomeTotals {
 public:
  explicit OutcomeTotals(Metrics& metrics) {
    for (size_t i = 0; i < totals_.size(); ++i)
      totals_[i] = &metrics[fmt::format("records_total{{outcome=\"{}\"}}", name_of(static_cast<Outcome>(i)))];
  }

  void add(Outcome outcome, uint64_t records) {
    if (records > 0) *totals_[std::to_underlying(outcome)] += static_cast<int64_t>(records);
  }

 private:
  std::array<Metrics::Value*, kOutcomes> totals_{};
};

}  // namespace millrace::partition
