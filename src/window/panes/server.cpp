#include "window/panes/server.h"

#include "window/panes/pull.h"
#include "window/panes/scan.h"

namespace millrace::window {
namespace {

using partition::PartitionId;

constexpr size_t kPanesMax = 8192;
constexpr size_t kReplyBytesMax = Network::kMessageBytesMax / 2;

// The catalog may not have told this node of a new table yet.
uint32_t event_time_of(const Context& context, partition::TableId table) {
  try {
    return context.router.table(table)->event_time;
  } catch (const Error& error) {
    throw Error(sqlstate::kUnavailable, "{}", error.message());
  }
}

// Up to `count` scans, which between them read the records asked for.
std::vector<std::shared_ptr<Scan>> open_scans(const PullPanes& request, uint32_t event_time,
                                              std::span<const partition::View> views, size_t count) {
  std::shared_ptr<const ScanPlan> plan;
  std::vector<std::vector<std::unique_ptr<lsm::Cursor>>> cursors(count);
  for (size_t i = 0; i < views.size(); ++i) {
    const lsm::Snapshot& records = views[i].records;
    const uint64_t after = request.after.at(views[i].partition);
    if (after >= views[i].position || !records.extent(request.range)) continue;
    if (after > 0 && !records.can_scan_after(after, request.range))
      throw Error(kPositionLost, "the records have been flushed");
    if (!plan) {
      const auto set = std::make_shared<PaneSet>(from_bytes<PaneSetDef>(request.set));
      plan = std::make_shared<ScanPlan>(set, event_time, request.range, request.live);
    }
    lsm::ScanSpec spec = plan->spec();
    if (after > 0) spec.after = after;
    std::ranges::move(records.scan(spec), std::back_inserter(cursors[i % count]));
  }
  std::vector<std::shared_ptr<Scan>> scans;
  for (auto& share : cursors) {
    if (!share.empty()) scans.push_back(std::make_shared<Scan>(plan, std::move(share)));
  }
  return scans;
}

Task<> run_scan(const Context& context, std::shared_ptr<Scan> scan, Priority priority,
                std::vector<PackedPane>& panes) {
  struct Progress {
    size_t memory_bytes;
    std::optional<std::vector<PackedPane>> panes;
  };
  Charge charge(context);
  Progress progress;
  while (!progress.panes) {
    try {
      progress = co_await offload(context.runtime, priority, [scan]() -> Progress {
        const bool more = scan->step();
        if (scan->pane_count() > kPanesMax) throw too_much();
        if (more) return {scan->memory_bytes()};
        return {0, scan->packed()};
      });
    } catch (const Error& error) {
      // The replica steps aside to be repaired, and another leader will answer.
      if (!error.is(sqlstate::kDamaged) && !error.is(sqlstate::kIo)) throw;
      throw Error(sqlstate::kUnavailable, "{}", error.message());
    }
    charge.set(progress.memory_bytes);
    if (charge.is_excessive()) throw too_much();
  }
  context.runtime.metrics()["window_records_scanned_total"] += scan->records_read();
  std::ranges::move(*progress.panes, std::back_inserter(panes));
}

Task<PullPanes::Reply> answer(const Context& context, PullPanes request) {
  std::vector<PartitionId> ids;
  for (const auto& [id, position] : request.after) ids.push_back(id);
  partition::Views views = co_await context.partitions.read(request.table, std::move(ids), request.level);
  PullPanes::Reply reply{std::move(views.redirected)};
  if (views.served.empty()) co_return reply;

  for (const partition::View& view : views.served) {
    const partition::Header& header = view.header;
    const bool is_restating = header.restating && header.restating->overlaps(request.range);
    reply.sources.push_back({view.partition, view.position, header.cutoff,
                             header.restated == request.level.restated && !is_restating});
  }
  // Each scan returns cells of its own, so only history, which is long, is spread over the workers.
  const Priority priority = request.priority;
  const size_t scan_count =
      priority == Priority::kScan ? std::max<size_t>(context.runtime.worker_count(), 1) : 1;
  const std::vector<std::shared_ptr<Scan>> scans = co_await offload(
      context.runtime, priority,
      [event_time = event_time_of(context, request.table), request, views = std::move(views.served),
       scan_count] { return open_scans(request, event_time, views, scan_count); });
  std::vector<Task<>> running;
  for (const std::shared_ptr<Scan>& scan : scans)
    running.push_back(run_scan(context, scan, priority, reply.panes));
  co_await when_all(context.runtime, std::move(running));
  if (reply.bytes() > kReplyBytesMax) throw too_much();
  co_return reply;
}

Task<SurveyRecords::Reply> answer(const Context& context, SurveyRecords request) {
  partition::Views views = co_await context.partitions.read(request.table, request.partitions, request.level);
  SurveyRecords::Reply reply{std::move(views.redirected)};
  for (const partition::View& view : views.served) {
    const std::optional<TimeRange> extent = view.records.extent(request.range);
    if (extent) widen(reply.extent, intersection(*extent, request.range));
  }
  co_return reply;
}

Task<GatherPanes::Reply> answer(const Context& context, GatherPanes request) {
  event_time_of(context, request.pull.table);
  GatherPanes::Reply reply = co_await pull_from_leaders(context, request.pull, request.patience);
  if (reply.panes.size() < 2) co_return reply;
  reply.panes = co_await offload(context.runtime, request.pull.priority,
                                 [def = request.pull.set, parts = std::move(reply.panes)] {
                                   PaneStore store(std::make_shared<PaneSet>(from_bytes<PaneSetDef>(def)));
                                   store.add(parts);
                                   store.compact({}, {.only_overlapping = true});
                                   const SharedPanes combined = store.snapshot();
                                   std::vector<PackedPane> packed;
                                   for (const SharedPane& pane : combined->list)
                                     packed.push_back(combined->packed(*pane));
                                   return packed;
                                 });
  if (reply.bytes() > kReplyBytesMax) throw too_much();
  co_return reply;
}

}  // namespace

std::vector<std::shared_ptr<void>> serve_panes(const Context& context) {
  const auto handler = [&context](Caller, auto request) { return answer(context, std::move(request)); };
  return {context.rpc.serve<PullPanes>(handler), context.rpc.serve<GatherPanes>(handler),
          context.rpc.serve<SurveyRecords>(handler)};
}

}  // namespace millrace::window
