#include "query/exec/remote/fragment_work.h"

#include "column/kernels.h"
#include "query/engine.h"

namespace millrace::query {
namespace {

// Each lane has its own groups and buffers. So beyond a few, each needs this much of the query's memory.
constexpr size_t kFewLanes = 8;
constexpr size_t kLaneBytes = size_t{32} << 20;
// That makes 12 ms, and less in tests, whose small blocks stand for large ones.
constexpr Duration kLaneEffortPerBlockRow = 3us;

}  // namespace

FragmentWork::FragmentWork(Engine& engine, Fragment fragment, const Allowance& allowance)
    : fragment(std::move(fragment)),
      catalog(engine.catalog.state()),
      table(catalog::find(catalog->tables, this->fragment.table)),
      memory(engine.memory_for(allowance)),
      lanes(
          std::min(engine.runtime().worker_count(), std::max(kFewLanes, memory->limit_bytes() / kLaneBytes))),
      lane_effort(kLaneEffortPerBlockRow * engine.partitions.tuning().block_rows) {
  if (!table || table->schema.size() < this->fragment.table_width)
    throw Error(sqlstate::kUnavailable, "{} does not know the table yet", engine.rpc.self());
  if (this->fragment.joins_colocated()) wanted_series.emplace(this->fragment, table->event_time);
  const std::vector<Op>& ops = this->fragment.ops;
  if (const auto* limit = ops.empty() ? nullptr : std::get_if<Limit>(&ops.back()))
    rows_wanted_ = row_count(*limit).value_or(UINT64_MAX);
}

Scanned FragmentWork::report_scanned(Runtime& runtime) const {
  runtime.metrics()["query_rows_scanned_total"] += static_cast<int64_t>(rows_scanned);
  runtime.metrics()["query_summaries_scanned_total"] += static_cast<int64_t>(summaries_scanned);
  runtime.metrics()["query_lookups_spared_total"] += static_cast<int64_t>(lookups_spared);
  return Scanned{rows_scanned, summaries_scanned} += scanned_elsewhere;
}

void FragmentWork::add(std::vector<Portion> portions) {
  const std::scoped_lock lock(mutex_);
  std::ranges::move(portions, std::back_inserter(portions_));
}

size_t FragmentWork::portions_left() const {
  const std::scoped_lock lock(mutex_);
  return is_satisfied() ? 0 : portions_.size();
}

// Each node takes its own portions in order, and then those that the others would come to last.
std::optional<Portion> FragmentWork::take() {
  const std::scoped_lock lock(mutex_);
  if (portions_.empty()) return std::nullopt;
  ++portions_taken_;
  const auto own = std::ranges::find(portions_, 0, &Portion::home);
  return remove(own != portions_.end() ? own : std::prev(own));
}

std::optional<Portion> FragmentWork::take_for(uint32_t helper,
                                              const std::function<bool(const lsm::Part&)>& has) {
  const std::scoped_lock lock(mutex_);
  for (auto place = portions_.begin(); place != portions_.end(); ++place) {
    if (place->home != helper) continue;
    if (std::optional<Portion> portion = share(place, has)) return portion;
    place->home = 0;
  }
  for (auto place = portions_.end(); place != portions_.begin();) {
    if (std::optional<Portion> portion = share(--place, has)) return portion;
  }
  return std::nullopt;
}

Portion FragmentWork::remove(Place place) {
  Portion portion = std::move(*place);
  portions_.erase(place);
  return portion;
}

std::optional<Portion> FragmentWork::share(Place place, const std::function<bool(const lsm::Part&)>& has) {
  std::vector<lsm::Part> held;
  std::vector<lsm::Part> lacked;
  std::ranges::partition_copy(place->parts, std::back_inserter(held), std::back_inserter(lacked), has);
  if (held.empty()) return std::nullopt;
  if (lacked.empty()) return remove(place);
  if (fragment.per_partition) {
    const uint64_t rows = rows_of(lacked);
    const bool are_few =
        rows <= rows_of(held) && 2 * rows * lsm::slot_bytes(fragment.scan_types) <= sent_bytes_max();
    return are_few ? std::optional(remove(place)) : std::nullopt;
  }
  place->parts = std::move(lacked);
  place->home = 0;
  return Portion{place->partition, std::move(held)};
}

std::optional<Column> FragmentWork::tighten(const std::optional<Column>& offered) {
  const std::scoped_lock lock(mutex_);
  if (offered && (!cutoff_ || (compare_values(*offered, 0, *cutoff_, 0) > 0) == fragment.race->descending))
    cutoff_ = offered;
  return cutoff_;
}

}  // namespace millrace::query
