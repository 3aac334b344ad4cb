// Keeps account of the scans that a table's writes may be slowed for.
#pragma once

#include <list>
#include <map>

#include "base/handle.h"
#include "partition/table.h"
#include "partition/throttle.h"

namespace millrace::window {

class Strains {
 public:
  struct Scan {
    Instant began_at;
    // Otherwise its length tells little of what is being written now, and writes are slowed only by degrees.
    bool has_only_new_records;
    size_t passes;
    uint64_t records = 0;  // Summed over those.
    Instant stepped_at = began_at;
    Duration processor_time{};
    bool counts = true;
  };

  explicit Strains(Runtime& runtime) : runtime_(runtime) {}

  // It runs for as long as the result lives.
  std::shared_ptr<Scan> begin(partition::TableId id, bool has_only_new_records, size_t passes) {
    Table& table = settled(id);
    const auto scan =
        table.scans.insert(table.scans.end(), Scan{runtime_.now(), has_only_new_records, passes});
    return {on_release([this, id, scan] { settled(id).scans.erase(scan); }), &*scan};
  }

  partition::Strain of(partition::TableId id) {
    if (!tables_.contains(id)) return {};
    const Table& table = settled(id);
    partition::Strain strain{table.busy};
    for (const Scan& scan : table.scans) {
      const std::chrono::duration<double> age = table.settled_at - scan.began_at;
      if (!counts(scan) || scan.passes == 0 || age == 0s) continue;
      if (strain.lag == 0s)
        strain.rows_per_second =
            static_cast<double>(scan.records) / static_cast<double>(scan.passes) / age.count();
      const Duration lag_max = scan.has_only_new_records ? Duration::max() : partition::Strain::kLagMax;
      strain.lag = std::max(strain.lag, std::min(table.settled_at - scan.began_at, lag_max));
      strain.processor_time += scan.processor_time;
    }
    return strain;
  }

 private:
  // Fewer writes would not help a scan that is stuck in one record.
  static constexpr Duration kStuckAfter = 15s;

  struct Table {
    std::list<Scan> scans;
    Duration busy{};
    Instant settled_at;
  };

  bool counts(const Scan& scan) const {
    return scan.counts && runtime_.now() - scan.stepped_at < kStuckAfter;
  }

  Table& settled(partition::TableId id) {
    Table& table = tables_[id];
    const Instant now = runtime_.now();
    if (std::ranges::any_of(table.scans, [&](const Scan& scan) { return counts(scan); }))
      table.busy += now - table.settled_at;
    table.settled_at = now;
    return table;
  }

  Runtime& runtime_;
  std::map<partition::TableId, Table> tables_;
};

}  // namespace millrace::window
