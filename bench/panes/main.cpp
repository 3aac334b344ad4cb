// Times what a leader does for views, from decoded records to packed panes, on one thread. It scans each
// slice a second after that has ended. Every 10 s it scans the stragglers of the earlier slices, and 4 s
// later those that the seal still lacks.
//
//   pane_bench [rate=250000] [seconds=30] [views=600] [seed=1] [scan=5] [repeats=1] [only=1|2] [top=0]
//              [LOAD...]
#include "base/exertion.h"
#include "column/builder.h"
#include "column/flags.h"
#include "planning.h"
#include "runtime/cpu_meter.h"
#include "window/scan/scan.h"
#include "window/source/pass.h"

namespace millrace::bench {
namespace {

using namespace window;

// Stands in for a worker, so that a scan can tell each set's cost.
class Stopwatch final : public Supervisor {
 public:
  void note_progress(size_t /*units*/) override {}
  bool has_had_its_turn() const override { return false; }
  Duration processor_time() const override { return thread_cpu_time(); }
  bool set_scratch(size_t /*bytes*/) override { return true; }
};

struct Set : PlannedSet {
  SharedCompiledPaneSet compiled = std::make_shared<CompiledPaneSet>(set->def);
  // Of all scans.
  std::chrono::nanoseconds time{};
  size_t bytes = 0;
};

// A node does other work between two scans, so nothing stays in a core's own caches.
void evict_caches() {
  static std::vector<char> junk(16 << 20);
  for (size_t i = 0; i < junk.size(); i += 64) ++junk[i];
}

struct Totals {
  Duration scanning{};
  Duration packing{};
  size_t scans = 0;
  size_t records = 0;
  size_t bytes = 0;
  size_t cells = 0;
  size_t panes = 0;
  size_t peak_bytes = 0;
};

// Those of `seconds` that lie in `time`.
Batch records_within(TimeRange time, std::span<const Batch> seconds) {
  BatchBuilder found(types_of(seconds[0]));
  for (const Batch& second : seconds) {
    const std::span<const int64_t> times = second.columns[kEventTime].as<int64_t>();
    found.append(second,
                 rows_where(second.rows, [&](size_t row) { return time.contains(timestamp(times[row])); }));
  }
  return found.view();
}

void scan(std::span<Set> sets, TimeRange time, const Batch& records, uint32_t shards, Totals& totals) {
  if (records.rows == 0) return;
  const auto [first, last] = std::ranges::minmax(records.columns[kEventTime].as<int64_t>());
  totals.records += records.rows;
  ++totals.scans;
  evict_caches();
  Duration began = thread_cpu_time();
  std::vector<std::shared_ptr<Filler>> fillers;
  for (const Set& set : sets)
    fillers.push_back(std::make_shared<Filler>(set.compiled, time, cuts_for(*set.set, time)));
  {
    Scan scan(fillers, time, kEventTime, true, kScanBytesMax);
    scan.read(
        std::make_unique<Arrivals>(records, scan.spec(), TimeRange{timestamp(first), timestamp(last + 1)}));
    while (scan.step(size_t{24} << 20)) {
      size_t bytes = scan.memory_bytes();
      for (const auto& filler : fillers) bytes += filler->memory_bytes();
      totals.peak_bytes = std::max(totals.peak_bytes, bytes);
    }
    for (size_t i = 0; i < sets.size(); ++i) {
      sets[i].time += scan.cost_of(i).total;
      sets[i].bytes = std::max(sets[i].bytes, fillers[i]->memory_bytes());
    }
  }
  totals.scanning += thread_cpu_time() - began;
  began = thread_cpu_time();
  for (const auto& filler : std::exchange(fillers, {})) {
    for (const SplitPane& pane : filler->take_panes(shards)) {
      ++totals.panes;
      for (const PackedPane& part : pane) {
        totals.cells += part.cell_count;
        totals.bytes += part.cells.size();
      }
    }
  }
  totals.packing += thread_cpu_time() - began;
}

void print(std::string_view name, const Totals& totals) {
  if (totals.scans == 0) return;
  fmt::print(
      "  {:6}{:9.2f} ms to scan and {:.2f} to pack {} records: {} panes, {} cells, {} kB; {} MiB at most\n",
      name, totals.scanning / 1.0ms / totals.scans, totals.packing / 1.0ms / totals.scans,
      totals.records / totals.scans, totals.panes / totals.scans, totals.cells / totals.scans,
      totals.bytes / totals.scans / 1000, totals.peak_bytes >> 20);
}

void run(std::string_view name, const Size& size) {
  const Load load = make_load(name, size);
  std::vector<Set> sets;
  for (PlannedSet& planned : sets_for(load)) sets.push_back({std::move(planned)});

  const Stopwatch stopwatch;
  Totals bases;
  Totals deltas;
  Totals seals;
  const std::span arrivals = load.arrivals;
  const int slice = std::min(size.seconds_per_scan, load.seconds_per_scan_max);
  for (int repeat = 0; repeat < size.repeats; ++repeat) {
    for (int second = 0; second + slice < std::ssize(arrivals); second += slice) {
      if (second == slice && repeat == 0) bases = deltas = seals = {};
      const TimeRange time{kStart + second * 1s, kStart + (second + slice) * 1s};
      const TimeRange held{kStart - 1h, time.begin};
      const int round = kLivePaneMax / 1s;
      if (size.only != 1 && second >= round && second % round == 0) {
        std::vector<Batch> stragglers;
        for (int from = second - round; from < second; from += slice) {
          const TimeRange read{held.begin, kStart + from * 1s};
          stragglers.push_back(records_within(read, arrivals.subspan(from + 1, slice)));
        }
        scan(sets, held, records_within(held, stragglers), load.shards, deltas);
        const TimeRange sealed{time.begin - 40s, time.begin - 30s};
        scan(sets, sealed, records_within(sealed, arrivals.subspan(second - 3, 4)), load.shards, seals);
      }
      if (size.only != 2)
        scan(sets, time, records_within(time, arrivals.first(second + slice + 1)), load.shards, bases);
    }
  }
  const Duration time =
      bases.scanning + bases.packing + deltas.scanning + deltas.packing + seals.scanning + seals.packing;
  fmt::print("{:13}{:9.1f} ns a record; {} sets\n", name,
             1e3 * time.count() / (bases.records + deltas.records), sets.size());
  print("base", bases);
  print("delta", deltas);
  print("seal", seals);
  std::ranges::sort(sets, std::greater(), &Set::time);
  for (const Set& set : sets | std::views::take(size.top)) {
    fmt::print("  {:7.1f} ms {:6} kB, {} classes, {} states: {}\n", set.time / 1.0ms, set.bytes / 1000,
               set.set->def.classes.count, set.set->def.states.size(), set.first_sql);
  }
  std::fflush(stdout);
}

}  // namespace
}  // namespace millrace::bench

int main(int count, char** arguments) try {
  using namespace millrace::bench;
  millrace::activate_layout(millrace::newest_layout());
  Size size;
  std::vector<std::string> names;
  for (const std::string word : std::span(arguments, count).subspan(1)) {
    const auto take = [&](std::string_view prefix, auto& value) {
      if (word.starts_with(prefix)) value = std::stoi(word.substr(prefix.size()));
      return word.starts_with(prefix);
    };
    if (!take("rate=", size.records_per_second) && !take("seconds=", size.seconds) &&
        !take("views=", size.views) && !take("seed=", size.seed) && !take("scan=", size.seconds_per_scan) &&
        !take("repeats=", size.repeats) && !take("only=", size.only) && !take("top=", size.top))
      names.push_back(word);
  }
  for (const std::string& name : names.empty() ? load_names() : names) run(name, size);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
