#include "window/source/pass.h"

#include <ranges>

#include "base/bugs.h"
#include "base/handle.h"
#include "base/stoppable.h"
#include "window/scan/scan.h"
#include "window/source/paired_scans.h"

namespace millrace::window {
namespace {

constexpr size_t kPanesMax = 8192;
// What a scan takes before it has any groups: its cursors' blocks and its page.
constexpr size_t kScanBytesReserved = size_t{8} << 20;
// What the fillers hold is charged between steps.
constexpr size_t kStepBytes = size_t{24} << 20;

// A scan decodes its records and returns cells of its own, so each must have this much work for a record.
constexpr size_t kWorkPerScan = 1024;

// A scan that others wait for is judged once it has taken this long. Its dear sets go
// apart from the next, which costs them nothing.
constexpr Duration kTimedAfter = 750ms;
// They are left out of this one too.
constexpr Duration kDearLeftOutAfter = 1750ms;
// Beside this much for each record, a scan of its own costs little.
constexpr std::chrono::nanoseconds kDear = 2us;
// One that serves a reader goes sooner, since anybody may make those.
constexpr std::chrono::nanoseconds kDearForReaders = 500ns;
// The time of a shorter scan tells little of its records.
constexpr Duration kDearTimeMin = 5ms;
// With less, its time goes into fetching groups, and comes and goes with the machine's load.
constexpr uint64_t kDearWorkMin = 64;
// Small fillers are packed together, since a job for each would keep the event loop busy.
constexpr size_t kPackedAtOnceBytes = size_t{4} << 20;
// So many share no tasks.
constexpr size_t kFewSets = 3;
constexpr size_t kLargeFillerBytes = size_t{8} << 20;

struct Source {
  lsm::Snapshot records;
  partition::Dimensions dimensions;
  uint64_t after = 0;
  std::shared_ptr<const LoggedRows> logged;  // In their stead.
  PairedScans::Source pairs;                 // In the stead of either.
};

// Small scans share little, and must not outweigh large ones.
void note_cost(const CompiledPaneSet& set, Scan::Cost cost) {
  set.recent_work += cost.work - set.recent_work / 4;
  set.recent_records += cost.records - set.recent_records / 4;
}

// One scan, with a filler for each of its passes.
class Job {
 public:
  Job(const Context& context, std::span<Pass* const> passes, const Pace& pace)
      : context_(context), pace_(pace), is_limited_(!pace.is_apart), charge_(context) {
    for (Pass* pass : passes) fillers_.emplace_back(pass, filler_for(*pass));
  }

  // A table of millions of groups costs several times as much for each record as a small one, and a leader
  // may have no room for it. A few sets lose nothing by reading one partition after the other, and being
  // packed in between.
  Task<> run(std::vector<Source> sources, TimeRange time, uint32_t event_time) {
    const size_t count = pace_.is_long && fillers_.size() <= kFewSets ? 1 : sources.size();
    for (std::span left = sources; !left.empty() && !fillers_.empty(); left = left.subspan(count)) {
      co_await read({left.begin(), left.begin() + static_cast<ptrdiff_t>(count)}, time, event_time);
      if (left.size() > count) co_await pack_large();
    }
    co_await pack_all();
  }

 private:
  struct Target {
    Pass* pass;
    std::shared_ptr<Filler> filler;
    size_t place;  // In the scan.
    Scan::Cost noted;
  };

  static std::shared_ptr<Filler> filler_for(const Pass& pass) {
    return std::make_shared<Filler>(pass.compiled_set, pass.range, pass.cuts);
  }

  Task<> read(std::vector<Source> sources, TimeRange time, uint32_t event_time) {
    // That of a slow set sorts nothing, and there may be hundreds.
    const size_t reserved =
        std::min(kScanBytesReserved, context_.memory->limit_bytes / 32) / (is_limited_ ? 1 : 32);
    charge_.set(reserved);
    std::vector<std::shared_ptr<Filler>> fillers;
    fillers.reserve(fillers_.size());
    for (Target& target : fillers_) {
      target.place = fillers.size();
      target.noted = {};
      fillers.push_back(target.filler);
    }
    const ViewMemory& memory = *context_.memory;
    const size_t free_bytes = memory.room_bytes() - std::min(memory.used_bytes, memory.room_bytes());
    const size_t bytes =
        std::max(reserved, std::min({kScanBytesMax, memory.limit_bytes / 8, free_bytes / 4}));
    const auto scan = co_await offload(
        context_.runtime, priority(),
        [fillers = std::move(fillers), sources, time, event_time, bytes, is_limited = is_limited_,
         catalog = context_.catalog.state()] {
          auto opened = std::make_shared<Scan>(fillers, time, event_time, is_limited, bytes);
          opened->use_summaries(catalog);
          for (const auto& [records, dimensions, after, logged, pairs] : sources)
            pairs ? pairs(*opened) : logged ? opened->read(logged) : opened->read(records, dimensions, after);
          return opened;
        });
    const size_t step_bytes = std::min(kStepBytes, memory.limit_bytes / 16) / (is_limited_ ? 1 : 32);
    Duration counted{};
    for (bool has_more = true; has_more;) {
      if (const Duration rest = pace_.rest ? pace_.rest() : 0us; rest > 0us)
        co_await sleep(context_.runtime, rest);
      const std::shared_ptr<void> room = co_await room_to_grow(*scan, reserved, step_bytes);
      const Priority step_priority = priority();
      const auto step = [scan, step_bytes] { return scan->step(step_bytes); };
      has_more = co_await (is_limited_ ? offload_stoppable(context_.runtime, step_priority, step)
                                       : context_.slow_work->run(pace_.priority, step));
      // The node's load has to count it, though it ran with the queries.
      const Duration used = scan->processor_time() - counted;
      counted += used;
      if (pace_.priority != Priority::kScan && step_priority == Priority::kScan)
        context_.runtime.metrics()["window_background_micros_total"] += used.count();
      note_time(*scan);
      if (sources[0].pairs) pace_.last_records.account();
      if (is_limited_ && has_more) watch_costs(*scan);
      keep_in_bounds(*scan, reserved);
    }
    const bool is_of_changes = sources[0].logged != nullptr;
    context_.runtime
        .metrics()[is_of_changes ? "window_changes_scanned_total" : "window_records_scanned_total"] +=
        scan->records_read();
    context_.runtime.metrics()["window_summaries_scanned_total"] += scan->summaries_read();

    for (const Target& target : fillers_) {
      Scan::Cost cost = scan->cost_of(target.place);
      note_cost(*target.pass->compiled_set, cost);
      // A short scan has timed only one of its two ways.
      cost.least = cost.most;
      target.pass->is_still_slow |= !is_limited_ && cost.total >= kDearTimeMin && is_dear(*target.pass, cost);
      target.pass->scanned += share_of(scan->records_read(), target.pass->range, time);
    }
  }

  Priority priority() const { return pace_.step_priority ? pace_.step_priority() : pace_.priority; }

  Task<> pack_large() {
    for (Target& target : fillers_) {
      const size_t bytes = target.filler->memory_bytes();
      if (bytes < std::min(kLargeFillerBytes, context_.memory->limit_bytes / 32)) continue;
      co_await pack({{target.pass, std::exchange(target.filler, filler_for(*target.pass))}}, bytes);
    }
  }

  Task<> pack_all() {
    std::vector<Target> left = std::exchange(fillers_, {});
    std::erase_if(left, [](const Target& target) { return target.filler->pane_count() == 0; });
    std::vector<Task<>> jobs;
    for (auto next = left.begin(); next != left.end();) {
      std::vector<Target> some;
      size_t bytes = 0;
      while (next != left.end() && bytes < kPackedAtOnceBytes)
        bytes += some.emplace_back(std::move(*next++)).filler->memory_bytes();
      jobs.push_back(pack(std::move(some), bytes));
    }
    co_await when_all(context_.runtime, std::move(jobs));
  }

  Task<> pack(std::vector<Target> targets, size_t bytes) {
    const std::shared_ptr<void> room = co_await pace_.growth.reserve(bytes, true);
    std::vector<std::move_only_function<std::vector<SplitPane>()>> works;
    works.reserve(targets.size());
    for (auto& [pass, filler, place, noted] : targets)
      works.emplace_back(
          timed(pass->cost, pass->work,
                [filler = std::move(filler), count = pass->shard_count, is_by_value = pass->is_by_value] {
                  if (!is_by_value) return filler->take_panes(count);
                  std::vector<SplitPane> panes = filler->take_panes(1);
                  for (SplitPane& pane : panes)
                    pane = split_by_value(filler->compiled_set().def, pane[0], count);
                  return panes;
                }));
    auto packed = co_await offload(context_.runtime, priority(), [works = std::move(works)]() mutable {
      std::vector<std::vector<SplitPane>> all;
      all.reserve(works.size());
      for (auto& work : works) all.push_back(std::exchange(work, {})());
      return all;
    });
    for (size_t i = 0; i < targets.size(); ++i) {
      for (const PackedPane& pane : packed[i] | std::views::join) packed_bytes_ += pane.cells.size();
      std::ranges::move(packed[i], std::back_inserter(targets[i].pass->panes));
    }
  }

  void note_time(const Scan& scan) {
    for (auto& [pass, filler, place, noted] : fillers_) {
      const Scan::Cost cost = scan.cost_of(place);
      const Duration time = std::max(std::chrono::round<Duration>(cost.total - noted.total), 0us);
      noted.total += time;
      const uint64_t records = cost.records - std::exchange(noted.records, cost.records);
      pass->work == SetCost::Work::kScanning ? pass->cost->add_scan(time, records)
                                             : pass->cost->add(pass->work, time);
    }
  }

  // No allowance bounds the sum of many sets' work, and units tell little of time. So the clock decides.
  void watch_costs(const Scan& scan) {
    const Duration taken = context_.runtime.now() - began_at_;
    if (scan.processor_time() >= kTimedAfter / 4 && taken >= kTimedAfter) mark_dear(scan);
    if (taken < kDearLeftOutAfter) return;
    for (const Target& target : fillers_) target.pass->is_too_much |= target.pass->is_slow;
  }

  bool is_dear(const Pass& pass, const Scan::Cost& cost) const {
    return cost.work >= kDearWorkMin * cost.records &&
           (cost.least >= kDear || (pass.is_unprivileged && pace_.priority != Priority::kScan &&
                                    (cost.least >= kDearForReaders || cost.most >= kDear)));
  }

  // Only if that takes the greater part of the work from the others.
  void mark_dear(const Scan& scan) const {
    std::vector<Pass*> dear;
    std::chrono::nanoseconds balance{};
    for (const auto& [pass, filler, place, noted] : fillers_) {
      const Scan::Cost cost = scan.cost_of(place);
      balance += (cost.least + cost.most) * (is_dear(*pass, cost) ? 1 : -1);
      if (is_dear(*pass, cost)) dear.push_back(pass);
    }
    for (Pass* pass : dear) pass->is_slow |= balance.count() > 0;
  }

  // A step may end with the largest filler's tables doubling.
  Task<std::shared_ptr<void>> room_to_grow(Scan& scan, size_t reserved, size_t step_bytes) {
    size_t largest = 0;
    for (const Target& target : fillers_) largest = std::max(largest, target.filler->memory_bytes());
    std::shared_ptr<void> room = co_await pace_.growth.reserve(step_bytes + largest, is_limited_);
    // Others may have grown meanwhile.
    keep_in_bounds(scan, reserved);
    co_return room;
  }

  // One set's size must not be another's trouble, so only the largest is given up.
  void keep_in_bounds(Scan& scan, size_t reserved) {
    size_t bytes = std::max(reserved, scan.memory_bytes()) + packed_bytes_;
    std::pair<size_t, Pass*> largest;
    for (const auto& [pass, filler, place, noted] : fillers_) {
      const size_t own = filler->memory_bytes();
      bytes += own;
      if (own > largest.first) largest = {own, pass};
      if (filler->bug()) pass->error = note_bug(context_.runtime, *filler->bug());
      pass->is_slow |= filler->is_slow();
      pass->is_too_much |= filler->pane_count() > kPanesMax || filler->has_failed() || filler->is_slow() ||
                           pass->cost->is_suspended();
    }
    charge_.set(bytes);
    // A filler takes as much again when its tables double, and when its panes are packed.
    const bool is_over = charge_.is_excessive() || !context_.memory->has_room_for(largest.first);
    if (is_over && largest.second != nullptr) largest.second->is_too_much = true;
    std::erase_if(fillers_, [&](const Target& target) {
      if (!target.pass->is_too_much) return false;
      note_cost(*target.pass->compiled_set, scan.cost_of(target.place));
      scan.leave_out(target.place);
      return true;
    });
  }

  const Context& context_;
  const Pace& pace_;
  bool is_limited_;
  Instant began_at_ = context_.runtime.now();
  std::vector<Target> fillers_;
  size_t packed_bytes_ = 0;
  Charge charge_;
};

size_t work_per_record(const Pass& pass) {
  return pass.compiled_set->recent_work / (pass.compiled_set->recent_records + 1);
}

struct Team {
  std::vector<Pass*> passes;
  size_t work_per_record = 0;
};

// As many as the work is worth, each with about as much.
std::vector<Team> in_teams(std::span<Pass* const> passes, size_t count_max) {
  size_t work = 0;
  for (const Pass* pass : passes) work += work_per_record(*pass);
  std::vector<Team> teams(std::clamp<size_t>(work / kWorkPerScan, 1, count_max));
  for (Pass* pass : passes) {
    Team& team = *std::ranges::min_element(teams, {}, &Team::work_per_record);
    team.passes.push_back(pass);
    team.work_per_record += work_per_record(*pass);
  }
  std::erase_if(teams, [](const Team& team) { return team.passes.empty(); });
  return teams;
}

// `passes` read the same rows, and between them cover `time`.
Task<> scan_for(const Context& context, std::vector<Pass*> passes, TimeRange time,
                std::span<const partition::Snapshot> views, uint32_t event_time, Pace pace,
                const PairedScans& paired) {
  // Finding pairs is most of such a scan's work, so only its partitions are divided.
  if (passes[0]->compiled_set->reach > 0us) {
    const std::vector<PairedScans::Source> all = paired.sources_for(*passes[0], time);
    std::vector<std::vector<Source>> shares(std::min(pace.workers, all.size()));
    for (size_t i = 0; i < all.size(); ++i)
      shares[i % shares.size()].push_back({.logged = passes[0]->logged, .pairs = all[i]});
    co_return co_await for_each_index(context.runtime, shares.size(), shares.size(), [&](size_t i) -> Task<> {
      Job job(context, passes, pace);
      co_await job.run(std::move(shares[i]), time, event_time);
    });
  }
  std::vector<Source> sources;
  for (const partition::Snapshot& view : views) {
    const auto known = passes[0]->after.find(view.partition);
    const uint64_t after = known == passes[0]->after.end() ? 0 : known->second;
    if (!passes[0]->logged && after < view.position && view.records.extent(time))
      sources.push_back({view.records, view.dimensions, after});
  }
  if (passes[0]->logged) sources.push_back({.logged = passes[0]->logged});
  if (sources.empty()) co_return;
  // The workers divide the partitions of history, which is long. Otherwise they first divide the passes.
  const bool is_history = pace.is_long;
  const std::vector<Team> teams =
      in_teams(passes, is_history ? (pace.workers + sources.size() - 1) / sources.size() : pace.workers);
  std::list<Job> jobs;
  std::vector<Task<>> running;
  for (const Team& team : teams) {
    const size_t worth = is_history
                             ? pace.workers
                             : std::min(team.work_per_record / kWorkPerScan, pace.workers / teams.size());
    std::vector<std::vector<Source>> shares(std::clamp<size_t>(worth, 1, sources.size()));
    for (size_t i = 0; i < sources.size(); ++i) shares[i % shares.size()].push_back(sources[i]);
    for (std::vector<Source>& share : shares)
      running.push_back(
          jobs.emplace_back(context, team.passes, pace).run(std::move(share), time, event_time));
  }
  co_await when_all(context.runtime, std::move(running));
}

// `range`, or all the time before or after it, whichever has `time`.
TimeRange around(Timestamp time, TimeRange range) {
  return time < range.begin ? TimeRange{.end = range.begin}
         : time < range.end ? range
                            : TimeRange{.begin = range.end};
}

}  // namespace

Cuts cuts_for(const PaneSet& set, TimeRange range, std::vector<TimeRange> fine) {
  for (TimeRange& zone : fine) zone = {floor_to(zone.begin, kLivePaneMax), floor_to(zone.end, kLivePaneMax)};
  return [windows = set.windows, range, fine = std::move(fine)](Timestamp time) {
    if (!range.contains(time)) return around(time, range);
    TimeRange pane = intersection(between_edges(windows, time), range);
    const Timestamp start = floor_to(time, kLivePaneMax);
    for (const TimeRange zone : fine)
      pane = intersection(pane,
                          zone.contains(time) ? TimeRange{start, start + kLivePaneMax} : around(time, zone));
    return pane;
  };
}

uint64_t share_of(uint64_t records, TimeRange part, TimeRange whole) {
  const auto length = [](TimeRange time) {
    return static_cast<double>(micros(time.end)) - static_cast<double>(micros(time.begin));
  };
  return part == whole ? records
                       : static_cast<uint64_t>(static_cast<double>(records) * length(part) / length(whole));
}

const partition::Snapshot& view_of(std::span<const partition::Snapshot> views,
                                   partition::PartitionId partition) {
  const auto found = std::ranges::lower_bound(views, partition, {}, &partition::Snapshot::partition);
  invariant(found != views.end() && found->partition == partition,
            "a pass reads partitions that the node leads");
  return *found;
}

Task<> run_passes(const Context& context, partition::TableId table, std::vector<Pass*> passes,
                  std::span<const partition::Snapshot> views, Pace pace) {
  const uint32_t event_time = context.router.table(table)->event_time;
  PairedScans paired(context, table, views, pace);
  co_await paired.find_changed_pairs(passes);
  std::ranges::sort(passes, {}, &Pass::range);
  std::vector<std::pair<std::vector<Pass*>, TimeRange>> groups;
  for (Pass* pass : passes) {
    const auto shared = std::ranges::find_if(groups, [pass](const auto& group) {
      return group.first[0]->logged == pass->logged && group.first[0]->after == pass->after &&
             (pass->logged || pass->range.begin < group.second.end) &&
             PairedScans::can_share(*group.first[0], *pass);
    });
    auto& [members, time] =
        shared != groups.end() ? *shared : groups.emplace_back(std::vector<Pass*>(), pass->range);
    members.push_back(pass);
    time = hull(time, pass->range);
  }
  std::vector<Task<>> scans;
  scans.reserve(groups.size());
  for (auto& [members, time] : groups)
    scans.push_back(scan_for(context, std::move(members), time, views, event_time, pace, paired));
  co_await when_all(context.runtime, std::move(scans));
  for (const Pass* pass : passes) {
    if (pass->logged || pass->work != SetCost::Work::kScanning) continue;
    size_t& cells = pass->compiled_set->recent_cells = 0;
    for (const PackedPane& part : pass->panes | std::views::join) cells += part.cell_count;
  }
}

}  // namespace millrace::window
