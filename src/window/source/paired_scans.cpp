#include "window/source/paired_scans.h"

#include "base/bugs.h"
#include "window/scan/scan.h"

namespace millrace::window {
namespace {

using partition::Snapshot;

constexpr Duration kTendEvery = 5s;
// No change log could bring older ones up to date.
constexpr int kPeriodsKept = partition::ChangeLogTuning().kept_for / kTendEvery;
// A changed record takes about this much while its pairs are found.
constexpr size_t kBytesPerChange = 256;

Duration reach_of(const Pass& pass) { return pass.compiled_set->reach; }

size_t rows_in(const SeriesChanges& changes) {
  size_t rows = 0;
  for (const LoggedRows* logged :
       {changes.added.get(), changes.removed.get(), &changes.added_later, &changes.removed_later}) {
    for (const partition::LoggedChanges& entry : logged->entries)
      rows += entry.rows.empty() ? 0 : Batch::encoded_rows(entry.rows.view());
  }
  return rows;
}

}  // namespace

void LastRecordKeeper::account() {
  charge_.set(cache_->memory_bytes());
  context_.runtime.metrics()["window_last_records_bytes"] = static_cast<int64_t>(cache_->memory_bytes());
  context_.runtime.metrics()["window_predecessors_scanned_total"] +=
      static_cast<int64_t>(cache_->records_read_back.exchange(0));
  if (cache_->memory_bytes() > 0 && tasks_.size() == 0)
    tasks_.spawn(keep_running(context_.runtime, [this] { return tend(); }));
  if (cache_->memory_bytes() > 0 && charge_.is_excessive()) crowded_.notify();
}

Task<> LastRecordKeeper::tend() {
  for (Instant aged_at = context_.runtime.now(); cache_->memory_bytes() > 0; account()) {
    if (!charge_.is_excessive()) co_await crowded_.wait_until(aged_at + kTendEvery);
    const bool ages = context_.runtime.now() >= aged_at + kTendEvery;
    if (ages) aged_at = context_.runtime.now();
    co_await offload(context_.runtime, Priority::kPane,
                     [cache = cache_, ages, drops = charge_.is_excessive()] {
                       if (ages) cache->age(kPeriodsKept);
                       if (drops) cache->drop_oldest();
                     });
  }
}

PairedScans::PairedScans(const Context& context, partition::TableId table, std::span<const Snapshot> views,
                         const Pace& pace)
    : context_(context), table_(context.router.table(table)), views_(views), pace_(pace) {}

bool PairedScans::can_share(const Pass& one, const Pass& other) {
  // Each stretch of stored records goes on from the last records that the one before it has left.
  return reach_of(one) == reach_of(other) &&
         (reach_of(one) == 0us || one.logged || (one.range == other.range && one.goes_on == other.goes_on));
}

Task<> PairedScans::find_changed_pairs(std::span<Pass* const> passes) {
  for (const Pass* first : passes) {
    if (!first->series || found_.contains(first->series.get())) continue;
    std::vector<Pass*> alike;
    std::ranges::copy_if(passes, std::back_inserter(alike),
                         [first](const Pass* pass) { return pass->series == first->series; });
    co_await find(first->series, alike);
  }
}

Task<> PairedScans::find(const std::shared_ptr<const SeriesChanges>& changes, std::span<Pass* const> passes) {
  Found& found = found_[changes.get()];
  const size_t rows = rows_in(*changes);
  if (rows == 0) co_return;
  if (!charge_) charge_.emplace(context_);
  charge_->set(bytes_ += rows * kBytesPerChange);
  if (charge_->is_excessive()) {
    charge_->set(bytes_ -= rows * kBytesPerChange);
    for (Pass* pass : passes) pass->is_too_much = true;
    co_return;
  }

  std::set<uint32_t> columns;
  TimeRange time = passes.front()->range;
  for (const Pass* pass : passes) {
    add_pair_columns(*pass->compiled_set, columns);
    time = hull(time, pass->range);
  }
  const PairChanges::Terms terms{{*table_, Rows(columns.begin(), columns.end())},
                                 reach_of(*passes.front()),
                                 time,
                                 context_.tuning.rows_per_seek};
  Found all = co_await offload(
      context_.runtime, pace_.priority,
      timed(passes.front()->cost, passes.front()->work,
            [changes, terms, table = table_, views = std::vector(views_.begin(), views_.end())] {
              return PairChanges::of(*changes, terms, *table, views);
            }));
  bytes_ -= rows * kBytesPerChange;
  co_await for_each_index(context_.runtime, all.size(), pace_.workers,
                          [&](size_t i) { return search(all[i], passes); });
  if (!std::ranges::all_of(passes, &Pass::is_too_much)) found = std::move(all);
}

Task<> PairedScans::search(std::shared_ptr<PairChanges> changes, std::span<Pass* const> passes) {
  size_t counted = 0;
  for (bool has_more = true; has_more && !std::ranges::all_of(passes, &Pass::is_too_much);) {
    has_more = co_await offload(
        context_.runtime, pace_.priority,
        timed(passes.front()->cost, passes.front()->work, [changes] { return changes->step(); }));
    const size_t bytes = changes->memory_bytes();
    charge_->set(bytes_ += bytes - std::exchange(counted, bytes));
    for (Pass* pass : passes) pass->is_too_much |= charge_->is_excessive();
  }
  context_.runtime.metrics()["window_neighbours_scanned_total"] += changes->records_read();
}

std::vector<PairedScans::Source> PairedScans::sources_for(const Pass& pass, TimeRange time) const {
  std::vector<Source> sources;
  if (pass.logged) {
    const bool removed = pass.logged == pass.series->removed;
    for (const std::shared_ptr<PairChanges>& changes : found_.at(pass.series.get())) {
      if (changes->runs(removed).empty()) continue;
      sources.emplace_back([changes, removed](Scan& scan) {
        for (const PairChanges::Run& run : changes->runs(removed))
          scan.read(changes->scan(run, scan.spec()), run.dimensions);
      });
    }
    return sources;
  }
  invariant(pass.after.empty(), "a set with a reach reads all of a stretch's records together");
  const Pairing pairing{table_,
                        reach_of(pass),
                        pace_.last_records.cache(),
                        pass.goes_on,
                        std::min(context_.tuning.paired_chunk_bytes, context_.memory->limit_bytes / 16),
                        context_.tuning.rows_per_seek};
  for (const Snapshot& view : views_) {
    // Even without records, the cache must move on before the change log forgets what it lacks.
    if (!view.records.extent(time) && (!pass.goes_on || pairing.cache->memory_bytes() == 0)) continue;
    sources.emplace_back([view, pairing](Scan& scan) {
      scan.read(scan_pairs(view, scan.spec(), pairing, scan.cursor_bytes()), view.dimensions);
    });
  }
  return sources;
}

}  // namespace millrace::window
