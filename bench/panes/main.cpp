// Times what a leader does for views, from decoded records to packed panes, on one thread.
//
//   pane_bench [rate=250000] [seconds=30] [views=600] [seed=1] [scan=5] [LOAD...]
#include "planning.h"
#include "runtime/cpu_meter.h"
#include "window/scan/scan.h"
#include "window/source/pass.h"

namespace millrace::bench {
namespace {

using namespace window;

constexpr int kUntimedSeconds = 10;
constexpr uint32_t kShards = 2;

// A node does other work between two scans, so nothing stays in a core's own caches.
void evict_caches() {
  static std::vector<char> junk(16 << 20);
  for (size_t i = 0; i < junk.size(); i += 64) ++junk[i];
}

struct Totals {
  Duration scanning{};
  Duration packing{};
  size_t records = 0;
  size_t cells = 0;
  size_t panes = 0;
  size_t peak_bytes = 0;
};

void scan(const std::vector<std::shared_ptr<Filler>>& fillers, std::span<const Batch> seconds,
          Totals& totals) {
  TimeRange extent{kEndOfTime, kBeginningOfTime};
  for (const Batch& second : seconds) {
    const auto [first, last] = std::ranges::minmax(second.columns[kEventTime].as<int64_t>());
    extent = hull(extent, {timestamp(first), timestamp(last + 1)});
    totals.records += second.rows;
  }
  evict_caches();
  const Duration began = thread_cpu_time();
  {
    Scan scan(fillers, {}, kEventTime, true, kScanBytesMax);
    for (const Batch& second : seconds) scan.read(std::make_unique<Arrivals>(second, scan.spec(), extent));
    while (scan.step(size_t{24} << 20)) {
      size_t bytes = scan.memory_bytes();
      for (const auto& filler : fillers) bytes += filler->memory_bytes();
      totals.peak_bytes = std::max(totals.peak_bytes, bytes);
    }
  }
  totals.scanning += thread_cpu_time() - began;
}

void run(std::string_view name, const Size& size) {
  const Load load = make_load(name, size);
  std::vector<SharedPaneSet> sets;
  for (const PlannedSet& planned : sets_for(load)) sets.push_back(planned.set);
  std::vector<SharedCompiledPaneSet> compiled;
  compiled.reserve(sets.size());
  for (const SharedPaneSet& set : sets) compiled.push_back(std::make_shared<CompiledPaneSet>(set->def));

  Totals totals;
  const int per_scan = std::min(size.seconds_per_scan, load.seconds_per_refresh);
  for (int second = 0; second + load.seconds_per_refresh <= std::ssize(load.arrivals);) {
    if (second == kUntimedSeconds) totals = {};
    Duration began = thread_cpu_time();
    std::vector<std::shared_ptr<Filler>> fillers(sets.size());
    for (size_t i = 0; i < sets.size(); ++i) {
      fillers[i] = std::make_shared<Filler>(compiled[i], TimeRange(),
                                            cuts_for(*sets[i], {}, {{kStart - 20min, kStart + 20min}}));
    }
    totals.scanning += thread_cpu_time() - began;
    for (const int end = second + load.seconds_per_refresh; second < end; second += per_scan)
      scan(fillers, std::span(load.arrivals).subspan(second, per_scan), totals);
    began = thread_cpu_time();
    for (const auto& filler : std::exchange(fillers, {})) {
      for (const SplitPane& pane : filler->take_panes(kShards)) {
        ++totals.panes;
        for (const PackedPane& part : pane) totals.cells += part.cell_count;
      }
    }
    totals.packing += thread_cpu_time() - began;
  }
  const auto each = [&](Duration time) { return 1e3 * time.count() / totals.records; };
  fmt::print("{:13}{:9.1f} ns a record ({:.1f} to pack); {} sets, {} panes, {} cells, {} MiB\n", name,
             each(totals.scanning + totals.packing), each(totals.packing), sets.size(), totals.panes,
             totals.cells, totals.peak_bytes >> 20);
  std::fflush(stdout);
}

}  // namespace
}  // namespace millrace::bench

int main(int count, char** arguments) try {
  using namespace millrace::bench;
  Size size;
  std::vector<std::string> names;
  for (const std::string word : std::span(arguments, count).subspan(1)) {
    const auto take = [&](std::string_view prefix, auto& value) {
      if (word.starts_with(prefix)) value = std::stoi(word.substr(prefix.size()));
      return word.starts_with(prefix);
    };
    if (!take("rate=", size.records_per_second) && !take("seconds=", size.seconds) &&
        !take("views=", size.views) && !take("seed=", size.seed) && !take("scan=", size.seconds_per_scan))
      names.push_back(word);
  }
  for (const std::string& name : names.empty() ? load_names() : names) run(name, size);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
