// What the programs here need of a node: views planned from their SQL, and records to scan.
#pragma once

#include "loads.h"
#include "lsm/snapshot.h"
#include "window/sharing/pane_set.h"

namespace millrace::bench {

inline constexpr uint32_t kEventTime = 1;

struct PlannedSet {
  window::SharedPaneSet set;
  std::vector<window::SharedView> views;
  std::string first_sql;
};

// As a cluster plans views that are created together.
std::vector<PlannedSet> sets_for(const Load& load);

class Arrivals final : public lsm::Cursor {
 public:
  Arrivals(const Batch& records, const lsm::ScanSpec& spec, TimeRange extent)
      : records_{.rows = records.rows}, extent_(extent) {
    for (const uint32_t column : spec.columns) records_.columns.push_back(records.columns[column]);
  }

  TimeRange extent() const override { return extent_; }
  std::optional<Batch> next() override {
    if (next_ == records_.rows) return {};
    const size_t first = std::exchange(next_, std::min(next_ + kBatchRows, records_.rows));
    return records_.slice(first, next_);
  }

 private:
  static constexpr size_t kBatchRows = 4096;

  Batch records_;
  TimeRange extent_;
  size_t next_ = 0;
};

}  // namespace millrace::bench
