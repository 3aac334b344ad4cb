#include "window/panes/pass.h"

#include "base/stoppable.h"
#include "window/panes/scan.h"

namespace millrace::window {
namespace {

constexpr size_t kPanesMax = 8192;
// What a scan takes before it has any groups: its cursors' blocks and its pool.
constexpr size_t kScanBytesReserved = size_t{8} << 20;

struct Source {
  lsm::Snapshot records;
  uint64_t after;
};

TimeRange around(Timestamp time, TimeRange range) {
  return time < range.begin ? TimeRange{.end = range.begin}
         : time < range.end ? range
                            : TimeRange{.begin = range.end};
}

// One scan, with a filler for each of its passes.
class Job {
 public:
  Job(const Context& context, std::span<Pass* const> passes, Priority priority)
      : context_(context), priority_(priority), charge_(context) {
    for (Pass* pass : passes)
      fillers_.emplace_back(pass, pass->filler
                                      ? pass->filler
                                      : std::make_shared<Filler>(pass->recipe, pass->range, pass->cuts));
  }

  Task<> run(std::vector<Source> sources, TimeRange time, uint32_t event_time) {
    const size_t reserved = std::min(kScanBytesReserved, context_.memory->limit_bytes / 32);
    charge_.set(reserved);
    std::vector<std::shared_ptr<Filler>> fillers;
    fillers.reserve(fillers_.size());
    for (const auto& [pass, filler] : fillers_) fillers.push_back(filler);
    const auto scan = co_await offload(context_.runtime, priority_,
                                       [fillers = std::move(fillers), sources, time, event_time] {
                                         auto opened = std::make_shared<Scan>(fillers, time, event_time);
                                         for (const Source& source : sources)
                                           opened->read(source.records, source.after);
                                         return opened;
                                       });
    for (bool has_more = true; has_more;) {
      has_more = co_await offload_stoppable(context_.runtime, priority_, [scan] { return scan->step(); });
      keep_in_bounds(*scan, std::max(reserved, scan->memory_bytes()));
    }
    context_.runtime.metrics()["window_records_scanned_total"] += scan->records_read();

    std::vector<Task<>> takings;
    for (const auto& [pass, filler] : fillers_) {
      if (!pass->filler)
        takings.push_back(
            take_panes(context_.runtime, priority_, filler, pass->shard_count, kEndOfTime, pass->panes));
    }
    co_await when_all(context_.runtime, std::move(takings));
  }

 private:
  struct Target {
    Pass* pass;
    std::shared_ptr<Filler> filler;
  };

  // One set's size must not be another's trouble, so only the largest is given up.
  void keep_in_bounds(Scan& scan, size_t other_bytes) {
    size_t bytes = other_bytes;
    std::pair<size_t, Pass*> largest;
    for (const auto& [pass, filler] : fillers_) {
      const size_t own = filler->memory_bytes();
      bytes += own;
      if (own > largest.first) largest = {own, pass};
      pass->is_too_much |= filler->pane_count() > kPanesMax || filler->has_failed();
    }
    charge_.set(bytes);
    if (charge_.is_excessive() && largest.second != nullptr) largest.second->is_too_much = true;
    std::erase_if(fillers_, [&](const Target& target) {
      if (target.pass->is_too_much) scan.leave_out(*target.filler);
      return target.pass->is_too_much;
    });
  }

  const Context& context_;
  Priority priority_;
  std::vector<Target> fillers_;
  Charge charge_;
};

// `passes` agree on their positions, and between them cover `time`.
Task<> scan_for(const Context& context, std::vector<Pass*> passes, TimeRange time,
                std::span<const partition::View> views, uint32_t event_time, Priority priority) {
  // Each scan returns cells of its own, so only history, which is long, is split among the workers.
  const size_t splits = priority == Priority::kScan ? std::max<size_t>(context.runtime.worker_count(), 1) : 1;
  std::vector<std::vector<Source>> shares(splits);
  size_t sources = 0;
  for (const auto& [partition, after] : passes[0]->after) {
    const partition::View& view = view_of(views, partition);
    if (after < view.position && view.records.extent(time))
      shares[sources++ % splits].push_back({view.records, after});
  }
  std::list<Job> jobs;
  std::vector<Task<>> running;
  for (std::vector<Source>& share : shares) {
    if (!share.empty())
      running.push_back(jobs.emplace_back(context, passes, priority).run(std::move(share), time, event_time));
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
                  Timestamp through, std::vector<SplitPane>& panes) {
  if (filler->pane_count() == 0) co_return;
  std::vector<SplitPane> taken =
      co_await offload(runtime, priority, [=] { return filler->take_panes(shard_count, through); });
  std::ranges::move(taken, std::back_inserter(panes));
}

const partition::View& view_of(std::span<const partition::View> views, partition::PartitionId partition) {
  const auto found = std::ranges::lower_bound(views, partition, {}, &partition::View::partition);
  invariant(found != views.end() && found->partition == partition,
            "a pass reads partitions that the node leads");
  return *found;
}

Task<> run_passes(const Context& context, partition::TableId table, std::vector<Pass*> passes,
                  std::span<const partition::View> views, Priority priority) {
  const uint32_t event_time = context.router.table(table)->event_time;
  std::ranges::sort(passes, {}, [](const Pass* pass) { return std::tie(pass->after, pass->range); });
  std::vector<Task<>> scans;
  for (auto first = passes.begin(); first != passes.end();) {
    TimeRange time = (*first)->range;
    auto last = std::next(first);
    for (; last != passes.end() && (*last)->after == (*first)->after && (*last)->range.begin < time.end;
         ++last)
      time = hull(time, (*last)->range);
    scans.push_back(scan_for(context, {first, last}, time, views, event_time, priority));
    first = last;
  }
  co_await when_all(context.runtime, std::move(scans));
}

}  // namespace millrace::window
