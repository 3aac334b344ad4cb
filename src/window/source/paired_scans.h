// What scans read in place of records, for the sets that join each record to the previous one.
#pragma once

#include "window/scan/pair_changes.h"
#include "window/scan/pairing_cursor.h"
#include "window/source/pass.h"

namespace millrace::window {

class Scan;

// Holds a node's cache of last records within its memory. Use it only on the event loop.
class LastRecordKeeper {
 public:
  explicit LastRecordKeeper(const Context& context)
      : context_(context), charge_(context), crowded_(context.runtime) {}

  const std::shared_ptr<LastRecordCache>& cache() const { return cache_; }
  // Call it when a scan has taken records from the cache, or left some there.
  void account();

 private:
  Task<> tend();

  const Context& context_;
  std::shared_ptr<LastRecordCache> cache_ = std::make_shared<LastRecordCache>();
  Charge charge_;
  Signal crowded_;
  TaskScope tasks_;
};

// For one call of run_passes().
class PairedScans {
 public:
  // Gives a scan one partition's pairs. It is called on a worker.
  using Source = std::function<void(Scan&)>;

  PairedScans(const Context& context, partition::TableId table, std::span<const partition::Snapshot> views,
              const Pace& pace);

  // Whether two passes find the same pairs in the same rows.
  static bool can_share(const Pass& one, const Pass& other);

  // Turns the changed records of `passes` into pairs. Those for which that is too much are told so.
  Task<> find_changed_pairs(std::span<Pass* const> passes);
  // For a scan of `time`, whose first pass is this.
  std::vector<Source> sources_for(const Pass& pass, TimeRange time) const;

 private:
  using Found = std::vector<std::shared_ptr<PairChanges>>;

  Task<> find(const std::shared_ptr<const SeriesChanges>& changes, std::span<Pass* const> passes);
  Task<> search(std::shared_ptr<PairChanges> changes, std::span<Pass* const> passes);

  const Context& context_;
  partition::TablePtr table_;
  std::span<const partition::Snapshot> views_;
  const Pace& pace_;
  std::map<const SeriesChanges*, Found> found_;
  size_t bytes_ = 0;
  std::optional<Charge> charge_;
};

}  // namespace millrace::window
