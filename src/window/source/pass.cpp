#include "window/source/pass.h"

#include "base/handle.h"
#include "base/stoppable.h"
#include "window/panes/scan.h"

namespace millrace::window {
namespace {

constexpr size_t kPanesMax = 8192;
// What a scan takes before it has any groups: its cursors' blocks and its pool.
constexpr size_t kScanBytesReserved = size_t{8} << 20;
// What the fillers hold is charged between steps.
constexpr size_t kStepBytes = size_t{24} << 20;

// A scan decodes its records and returns cells of its own, so each must have this much work for a record.
constexpr size_t kWorkPerScan = 1024;

// A scan that others wait for is timed when it has taken this long, and again as often. Its dear sets go
// apart from the next, which costs them nothing.
constexpr Duration kTimedAfter = 750ms;
// They are left out of this one too, and must then read their open records again.
constexpr Duration kDearLeftOutAfter = 1750ms;
// Beside this much for each record, a scan of its own costs little.
constexpr std::chrono::nanoseconds kDear = 2us;
// One that serves a reader goes sooner, since anybody may make those.
constexpr std::chrono::nanoseconds kDearForReaders = 500ns;
// With less, its time goes into fetching groups, and comes and goes with the machine's load.
constexpr uint64_t kDearWorkMin = 64;

struct Source {
  lsm::Snapshot records;
  uint64_t after;
  std::shared_ptr<const LoggedRows> logged;  // In their stead.
};

TimeRange around(Timestamp time, TimeRange range) {
  return time < range.begin ? TimeRange{.end = range.begin}
         : time < range.end ? range
                            : TimeRange{.begin = range.end};
}

// The room that the running steps of some jobs may need. Jobs that divide a scan grow at the same moments, so
// each must not count on the same room.
struct Growth {
  size_t bytes = 0;
  Signal lessened;
};

// One scan, with a filler for each of its passes.
class Job {
 public:
  // Only the first of the jobs that have a pass uses the pass's own filler.
  Job(const Context& context, std::span<Pass* const> passes, const Pace& pace, bool is_first, Growth& growth)
      : context_(context),
        growth_(growth),
        priority_(pace.priority),
        is_limited_(!pace.is_apart),
        charge_(context) {
    for (Pass* pass : passes)
      fillers_.emplace_back(pass,
                            is_first && pass->filler
                                ? pass->filler
                                : std::make_shared<Filler>(pass->compiled_set, pass->range, pass->cuts));
  }

  Task<> run(std::vector<Source> sources, TimeRange time, uint32_t event_time) {
    // That of a slow set has no pool, and there may be hundreds.
    const size_t reserved =
        std::min(kScanBytesReserved, context_.memory->limit_bytes / 32) / (is_limited_ ? 1 : 32);
    charge_.set(reserved);
    std::vector<std::shared_ptr<Filler>> fillers;
    fillers.reserve(fillers_.size());
    for (const auto& [pass, filler] : fillers_) fillers.push_back(filler);
    const auto scan =
        co_await offload(context_.runtime, priority_,
                         [fillers = std::move(fillers), sources, time, event_time, is_limited = is_limited_] {
                           auto opened = std::make_shared<Scan>(fillers, time, event_time, is_limited);
                           for (const auto& [records, after, logged] : sources)
                             logged ? opened->read(logged) : opened->read(records, after);
                           return opened;
                         });
    const size_t step_bytes = std::min(kStepBytes, context_.memory->limit_bytes / 16);
    for (bool has_more = true; has_more;) {
      const std::shared_ptr<void> room = co_await room_to_grow(*scan, reserved);
      const auto step = [scan, step_bytes] { return scan->step(step_bytes); };
      has_more = co_await (is_limited_ ? offload_stoppable(context_.runtime, priority_, step)
                                       : context_.slow_work->run(priority_, step));
      note_time(*scan);
      if (is_limited_ && has_more) watch_costs(*scan);
      keep_in_bounds(*scan, reserved);
    }
    const bool is_of_changes = sources[0].logged != nullptr;
    context_.runtime
        .metrics()[is_of_changes ? "window_changes_scanned_total" : "window_records_scanned_total"] +=
        scan->records_read();

    const std::shared_ptr<void> room = co_await room_to_grow(*scan, reserved);
    std::vector<Task<>> takings;
    for (const auto& [pass, filler] : fillers_) {
      note_cost(*filler);
      if (filler != pass->filler)
        takings.push_back(take_panes(context_.runtime, priority_, filler, pass->shard_count, kEndOfTime,
                                     pass->panes, pass->cost));
    }
    co_await when_all(context_.runtime, std::move(takings));
  }

 private:
  struct Target {
    Pass* pass;
    std::shared_ptr<Filler> filler;
  };

  static void note_cost(const Filler& filler) {
    if (filler.records_seen() == 0) return;
    filler.compiled_set().work_per_record = filler.work() / filler.records_seen();
  }

  void note_time(Scan& scan) {
    const uint64_t records = scan.records_added() - records_noted_;
    records_noted_ += records;
    for (size_t i = 0; const Duration time : scan.take_processor_times()) {
      processor_time_ += time;
      if (const SharedSetCost& cost = fillers_.at(i++).pass->cost) cost->add_scan(time, records);
    }
  }

  // No allowance bounds the sum of many sets' work, and units tell little of time. So the clock decides.
  void watch_costs(Scan& scan) {
    if (const std::optional<Scan::Costs> costs = scan.end_timing()) mark_dear(*costs);
    const Instant now = context_.runtime.now();
    if (processor_time_ >= kTimedAfter / 4 && now - timed_at_ >= kTimedAfter) {
      timed_at_ = now;
      scan.begin_timing();
    }
    if (now - began_at_ < kDearLeftOutAfter) return;
    for (const auto& [pass, filler] : fillers_) pass->is_too_much |= pass->is_slow;
  }

  // Only if that takes the greater part of the work from the others.
  void mark_dear(const Scan::Costs& costs) const {
    std::vector<Pass*> dear;
    std::chrono::nanoseconds balance{};
    for (const auto& [pass, filler] : fillers_) {
      const Scan::Cost& cost = costs.at(filler.get());
      const bool is_dear = cost.work >= kDearWorkMin &&
                           (cost.least >= kDear || (pass->is_unprivileged && priority_ != Priority::kScan &&
                                                    (cost.least >= kDearForReaders || cost.most >= kDear)));
      balance += (cost.least + cost.most) * (is_dear ? 1 : -1);
      if (is_dear) dear.push_back(pass);
    }
    for (Pass* pass : dear) pass->is_slow |= balance.count() > 0;
  }

  // The room lasts as long as the result. One job at a time always has it.
  Task<std::shared_ptr<void>> room_to_grow(Scan& scan, size_t reserved) {
    const auto needed = [this] {
      size_t bytes = 0;
      for (const auto& [pass, filler] : fillers_) bytes = std::max(bytes, filler->memory_bytes());
      return bytes;
    };
    while (growth_.bytes > 0 && !context_.memory->has_room_for(growth_.bytes + needed())) {
      co_await growth_.lessened.wait();
      keep_in_bounds(scan, reserved);
    }
    const size_t bytes = needed();
    growth_.bytes += bytes;
    co_return on_release([&growth = growth_, bytes] {
      growth.bytes -= bytes;
      growth.lessened.notify();
    });
  }

  // One set's size must not be another's trouble, so only the largest is given up.
  void keep_in_bounds(Scan& scan, size_t reserved) {
    size_t bytes = std::max(reserved, scan.memory_bytes());
    std::pair<size_t, Pass*> largest;
    for (const auto& [pass, filler] : fillers_) {
      const size_t own = filler->memory_bytes();
      bytes += own;
      if (own > largest.first) largest = {own, pass};
      pass->is_slow |= filler->is_slow();
      pass->is_too_much |= filler->pane_count() > kPanesMax || filler->has_failed() || filler->is_slow() ||
                           (pass->cost && pass->cost->is_suspended());
    }
    charge_.set(bytes);
    // A filler takes as much again when its tables double, and when its panes are packed.
    const bool is_over = charge_.is_excessive() || !context_.memory->has_room_for(largest.first);
    if (is_over && largest.second != nullptr) largest.second->is_too_much = true;
    std::erase_if(fillers_, [&](const Target& target) {
      if (!target.pass->is_too_much) return false;
      note_cost(*target.filler);
      scan.leave_out(*target.filler);
      return true;
    });
  }

  const Context& context_;
  Growth& growth_;
  Priority priority_;
  bool is_limited_;
  Instant began_at_ = context_.runtime.now();
  Instant timed_at_ = began_at_;
  Duration processor_time_{};
  uint64_t records_noted_ = 0;
  std::vector<Target> fillers_;
  Charge charge_;
};

struct Team {
  std::vector<Pass*> passes;
  size_t work_per_record = 0;
};

// As many as the work is worth, each with about as much.
std::vector<Team> in_teams(std::span<Pass* const> passes, size_t count_max) {
  size_t work = 0;
  for (const Pass* pass : passes) work += pass->compiled_set->work_per_record;
  std::vector<Team> teams(std::clamp<size_t>(work / kWorkPerScan, 1, count_max));
  for (Pass* pass : passes) {
    Team& team = *std::ranges::min_element(teams, {}, &Team::work_per_record);
    team.passes.push_back(pass);
    team.work_per_record += pass->compiled_set->work_per_record;
  }
  std::erase_if(teams, [](const Team& team) { return team.passes.empty(); });
  return teams;
}

// `passes` agree on their positions, and between them cover `time`.
Task<> scan_for(const Context& context, std::vector<Pass*> passes, TimeRange time,
                std::span<const partition::Snapshot> views, uint32_t event_time, Pace pace) {
  std::vector<Source> sources;
  for (const auto& [partition, after] : passes[0]->after) {
    const partition::Snapshot& view = view_of(views, partition);
    if (!passes[0]->logged && after < view.position && view.records.extent(time))
      sources.push_back({view.records, after});
  }
  if (passes[0]->logged) sources.push_back({.logged = passes[0]->logged});
  if (sources.empty()) co_return;
  // The workers divide the partitions of history, which is long. Otherwise they first divide the passes.
  const bool is_history = pace.priority == Priority::kScan;
  const std::vector<Team> teams =
      in_teams(passes, is_history ? (pace.workers + sources.size() - 1) / sources.size() : pace.workers);
  Growth growth{.lessened = Signal(context.runtime)};
  std::list<Job> jobs;
  std::vector<Task<>> running;
  for (const Team& team : teams) {
    const size_t worth = is_history
                             ? pace.workers
                             : std::min(team.work_per_record / kWorkPerScan, pace.workers / teams.size());
    std::vector<std::vector<Source>> shares(std::clamp<size_t>(worth, 1, sources.size()));
    for (size_t i = 0; i < sources.size(); ++i) shares[i % shares.size()].push_back(sources[i]);
    for (size_t i = 0; i < shares.size(); ++i) {
      Job& job = jobs.emplace_back(context, team.passes, pace, i == 0, growth);
      running.push_back(job.run(std::move(shares[i]), time, event_time));
    }
  }
  co_await when_all(context.runtime, std::move(running));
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

Task<> take_panes(Runtime& runtime, Priority priority, std::shared_ptr<Filler> filler, uint32_t shard_count,
                  Timestamp through, std::vector<SplitPane>& panes, SharedSetCost cost) {
  if (filler->pane_count() == 0) co_return;
  std::vector<SplitPane> taken =
      co_await offload(runtime, priority, timed(std::move(cost), SetCost::Work::kScanning, [=] {
                         return filler->take_panes(shard_count, through);
                       }));
  std::ranges::move(taken, std::back_inserter(panes));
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
  std::ranges::sort(passes, {}, [](const Pass* pass) { return std::tie(pass->after, pass->range); });
  std::vector<Task<>> scans;
  for (auto first = passes.begin(); first != passes.end();) {
    TimeRange time = (*first)->range;
    auto last = std::next(first);
    for (; last != passes.end() && (*last)->after == (*first)->after && (*last)->logged == (*first)->logged &&
           (*last)->range.begin < time.end;
         ++last)
      time = hull(time, (*last)->range);
    scans.push_back(scan_for(context, {first, last}, time, views, event_time, pace));
    first = last;
  }
  co_await when_all(context.runtime, std::move(scans));
}

}  // namespace millrace::window
