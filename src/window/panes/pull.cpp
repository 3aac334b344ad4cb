#include "window/panes/pull.h"

#include "window/panes/scan.h"

namespace millrace::window {
namespace {

using partition::PartitionId;

// Silence ends a call long before this. It bounds only a scan that makes progress.
constexpr Duration kScanTimeMax = 1h;
constexpr size_t kPanesMax = 8192;
constexpr size_t kReplyBytesMax = Network::kMessageBytesMax / 2;

struct PullPanes {
  static constexpr std::string_view kName = "window.pull";

  struct Source {
    PartitionId partition;
    uint64_t position;
    Timestamp cutoff;
    bool is_consistent;
  };

  struct Reply {
    partition::Redirects redirects;
    std::vector<Source> sources;
    std::vector<PackedPane> panes;
  };

  partition::TableId table;
  Bytes set;
  TimeRange range;
  TimeRange live;
  partition::ReadLevel level;
  std::map<PartitionId, uint64_t> after;
  Priority priority;
};

struct SurveyRecords {
  static constexpr std::string_view kName = "window.survey";

  struct Reply {
    partition::Redirects redirects;
    std::optional<TimeRange> extent;
  };

  partition::TableId table;
  std::vector<PartitionId> partitions;
  TimeRange range;
  partition::ReadLevel level;
};

void widen(std::optional<TimeRange>& extent, std::optional<TimeRange> part) {
  if (part && !is_empty(*part)) extent = hull(extent.value_or(*part), *part);
}

size_t packed_bytes(std::span<const PackedPane> panes) {
  size_t bytes = 0;
  for (const PackedPane& pane : panes) bytes += pane.cells.size();
  return bytes;
}

Error too_much() { return Error(kTooMuch, "the panes do not fit in memory"); }

// The catalog may not have told this node of a new table yet.
uint32_t event_time_of(const Context& context, partition::TableId table) {
  try {
    return context.router.table(table)->event_time;
  } catch (const Error& error) {
    throw Error(sqlstate::kUnavailable, "{}", error.message());
  }
}

Task<> run_scan(const Context& context, std::shared_ptr<Scan> scan, Priority priority, std::vector<PackedPane>& panes) {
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

  const auto plan = std::make_shared<ScanPlan>(std::make_shared<PaneSet>(from_bytes<PaneSetDef>(request.set)),
                                               event_time_of(context, request.table), request.range, request.live);
  // Each scan returns cells of its own, so only history, which is long, is spread over the workers.
  const size_t scan_count = request.priority == Priority::kScan ? context.runtime.worker_count() : 1;
  std::vector<std::vector<std::unique_ptr<lsm::Cursor>>> cursors(std::clamp<size_t>(scan_count, 1, views.served.size()));
  for (const partition::View& view : views.served) {
    const partition::Header& header = view.header;
    lsm::ScanSpec spec = plan->spec();
    if (const uint64_t after = request.after[view.partition]; after > 0) {
      if (!view.records.can_scan_after(after, request.range)) throw Error(kPositionLost, "the records have been flushed");
      spec.after = after;
    }
    std::ranges::move(view.records.scan(spec), std::back_inserter(cursors[reply.sources.size() % cursors.size()]));
    const bool is_restating = header.restating && header.restating->overlaps(request.range);
    reply.sources.push_back({view.partition, view.position, header.cutoff,
                             header.restated == request.level.restated && !is_restating});
  }
  views.served.clear();

  std::vector<Task<>> scans;
  for (auto& share : cursors) {
    if (share.empty()) continue;
    scans.push_back(run_scan(context, std::make_shared<Scan>(plan, std::move(share)), request.priority, reply.panes));
  }
  co_await when_all(context.runtime, std::move(scans));
  if (packed_bytes(reply.panes) > kReplyBytesMax) throw too_much();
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

void count_arrival(Metrics& metrics, std::span<const PackedPane> panes) {
  int64_t cells = 0;
  for (const PackedPane& pane : panes) cells += pane.cell_count;
  metrics["window_cells_merged_total"] += cells;
  metrics["window_bytes_merged_total"] += packed_bytes(panes);
}

}  // namespace

std::vector<PartitionId> partitions_except(const partition::TableDef& table, std::span<const PartitionId> left_out) {
  std::vector<PartitionId> partitions = table.partition_ids();
  std::erase_if(partitions, [&](PartitionId id) { return std::ranges::binary_search(left_out, id); });
  return partitions;
}

Task<Pulled> pull(const Context& context, Pull request) {
  const partition::TablePtr table = context.router.table(request.set->def.table);
  Pulled pulled{.positions = std::move(request.after)};
  pulled.positions.resize(table->partitions.size());
  Charge charge(context);

  const auto attempt = [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<partition::Redirects>> {
    PullPanes message{table->id, request.set->encoded, request.range, request.live, request.level, {}, request.priority};
    for (const PartitionId id : partitions) message.after[id] = pulled.positions[id];
    Result<PullPanes::Reply> reply = co_await context.rpc.call(std::move(node), message, kScanTimeMax);
    if (!reply) co_return std::unexpected(reply.error());
    for (const PullPanes::Source& source : reply->sources) {
      // A deposed leader may be behind, and then had nothing to add.
      pulled.positions[source.partition] = std::max(pulled.positions[source.partition], source.position);
      pulled.cutoff = std::max(pulled.cutoff, source.cutoff);
      pulled.is_consistent &= source.is_consistent;
    }
    count_arrival(context.runtime.metrics(), reply->panes);
    std::ranges::move(reply->panes, std::back_inserter(pulled.panes));
    charge.set(packed_bytes(pulled.panes));
    if (charge.is_excessive()) co_return std::unexpected(too_much());
    co_return std::move(reply->redirects);
  };
  pulled.missing = co_await partition::scatter(context.router, table->id, partitions_except(*table, request.left_out),
                                               request.patience, attempt);
  pulled.missing.insert(pulled.missing.end(), request.left_out.begin(), request.left_out.end());
  std::ranges::sort(pulled.missing);
  co_return pulled;
}

Task<Survey> survey(const Context& context, partition::TableId table, std::vector<PartitionId> partitions,
                    TimeRange range, partition::ReadLevel level, Duration patience) {
  Survey found;
  const auto attempt = [&](Address node, std::vector<PartitionId> some) -> Task<Result<partition::Redirects>> {
    const SurveyRecords message{table, std::move(some), range, level};
    Result<SurveyRecords::Reply> reply = co_await context.rpc.call(std::move(node), message, patience + 2s);
    if (!reply) co_return std::unexpected(reply.error());
    widen(found.extent, reply->extent);
    co_return std::move(reply->redirects);
  };
  found.missing = co_await partition::scatter(context.router, table, std::move(partitions), patience, attempt);
  co_return found;
}

std::vector<std::shared_ptr<void>> serve_panes(const Context& context) {
  const auto handler = [&context](Caller, auto request) { return answer(context, std::move(request)); };
  return {context.rpc.serve<PullPanes>(handler), context.rpc.serve<SurveyRecords>(handler)};
}

}  // namespace millrace::window
