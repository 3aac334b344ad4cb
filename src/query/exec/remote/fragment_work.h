// What the lanes that run one fragment on one node share.
#pragma once

#include <list>
#include <mutex>

#include "catalog/model/state.h"
#include "query/exec/core/messages.h"
#include "query/exec/remote/wanted_series.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// Thread-safe.
class FragmentWork {
 public:
  // Throws kUnavailable if this node does not know all of the table that the fragment reads.
  FragmentWork(Engine& engine, Fragment fragment, const Allowance& allowance);

  void add(std::vector<Portion> portions);
  size_t portions_left() const;
  // For one of the leader's lanes.
  std::optional<Portion> take();
  size_t portions_taken() const { return portions_taken_; }  // By those.
  // For the helper with that number, which can read the parts that it `has`. It gets others only if the
  // fragment needs them in the same portion, and they are few enough to send.
  std::optional<Portion> take_for(uint32_t helper, const std::function<bool(const lsm::Part&)>& has);

  // The best cutoff that any lane has offered.
  std::optional<Column> tighten(const std::optional<Column>& offered);
  // Counts rows of the result. Once a LIMIT has enough, nothing more needs reading.
  void note_result(size_t rows) { rows_given_ += rows; }
  bool is_satisfied() const { return rows_given_ >= rows_wanted_; }

  // Adds this node's share to its metrics, and returns the total. Call it once, on the event loop.
  Scanned report_scanned(Runtime& runtime) const;

  size_t page_bytes_max() const { return std::min(size_t{1} << 20, memory->work_bytes() / 16); }
  // Of the records that go along with one portion.
  size_t sent_bytes_max() const { return std::min(Network::kMessageBytesMax / 2, memory->work_bytes() / 2); }

  const Fragment fragment;
  const std::shared_ptr<const catalog::State> catalog;
  const partition::TablePtr table;
  const MemoryPtr memory;
  const size_t lanes;  // The most that may run on this node.
  // A lane has its own groups, joins' indexes and best rows. This much work outweighs making and merging
  // them.
  const Duration lane_effort;
  // Of each partition that is read here, if the fragment needs any. They are set before any lane starts.
  std::map<partition::PartitionId, partition::Dimensions> dimensions;
  std::optional<WantedSeries> wanted_series;  // If it needs any.
  std::atomic<uint64_t> rows_scanned = 0;
  std::atomic<uint64_t> lookups_spared = 0;
  std::atomic<uint64_t> summaries_scanned = 0;
  Scanned scanned_elsewhere;  // By helpers, and for the partners of joins. Only on the event loop.

 private:
  using Place = std::list<Portion>::iterator;

  Portion remove(Place place);
  std::optional<Portion> share(Place place, const std::function<bool(const lsm::Part&)>& has);

  uint64_t rows_wanted_ = UINT64_MAX;
  std::atomic<uint64_t> rows_given_ = 0;
  std::atomic<size_t> portions_taken_ = 0;
  mutable std::mutex mutex_;
  std::list<Portion> portions_;
  std::optional<Column> cutoff_;
};

}  // namespace millrace::query
