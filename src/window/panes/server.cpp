#include "window/panes/server.h"

#include "window/panes/pull.h"
#include "window/panes/scan.h"
#include "window/panes/survey.h"

namespace millrace::window {
namespace {

using partition::PartitionId;

constexpr size_t kReplyBytesMax = Network::kMessageBytesMax / 2;
// Finals and readers are in a hurry. Revisions are not, and have the most records to share.
constexpr Duration kUrgentLinger = 3ms;
constexpr Duration kRevisionLinger = 50ms;
// Busy mergers send their requests this far apart.
constexpr Duration kLongLinger = 400ms;

Duration linger_for(const PullPanes& request) {
  if (request.priority != Priority::kRevision) return kUrgentLinger;
  return request.can_wait ? kLongLinger : kRevisionLinger;
}

// The catalog may not have told this node of a new table yet.
uint32_t event_time_of(const Context& context, partition::TableId table) {
  try {
    return context.router.table(table)->event_time;
  } catch (const Error& error) {
    throw Error(sqlstate::kUnavailable, "{}", error.message());
  }
}

TimeRange around(Timestamp time, TimeRange range) {
  return time < range.begin ? TimeRange{.end = range.begin}
         : time < range.end ? range
                            : TimeRange{.begin = range.end};
}

Cuts cuts_for(const PullPanes& request, const PaneSetDef& def) {
  return [windows = std::vector<Windows>(def.windows.begin(), def.windows.end()), range = request.range,
          live = request.live](Timestamp time) {
    if (!range.contains(time)) return around(time, range);
    const TimeRange pane =
        intersection(intersection(between_edges(windows, time), range), around(time, live));
    const Timestamp start = floor_to(time, kLivePaneMax);
    return live.contains(time) ? intersection(pane, {start, start + kLivePaneMax}) : pane;
  };
}

Task<> run_scan(const Context& context, std::span<const PullPanes> requests,
                std::vector<partition::View> views, std::span<PullPanes::Reply> replies) {
  constexpr size_t kPanesMax = 8192;
  const Priority priority = requests[0].priority;
  TimeRange time = requests[0].range;
  std::vector<std::shared_ptr<Filler>> fillers;
  for (const PullPanes& request : requests) {
    const auto recipe = std::make_shared<Recipe>(from_bytes<PaneSetDef>(request.set));
    fillers.push_back(std::make_shared<Filler>(recipe, request.range, cuts_for(request, recipe->def)));
    time = hull(time, request.range);
  }
  const auto scan = std::make_shared<Scan>(fillers, time, event_time_of(context, requests[0].table));
  for (const partition::View& view : views) {
    const uint64_t after = requests[0].after.at(view.partition);
    if (after >= view.position || !view.records.extent(time)) continue;
    if (after > 0 && !view.records.can_scan_after(after, time))
      throw Error(kPositionLost, "the records have been flushed");
    scan->read(view.records, after);
  }
  Charge charge(context);
  for (bool has_more = true; has_more;) {
    has_more = co_await offload(context.runtime, priority, [scan] { return scan->step(); });
    size_t bytes = scan->memory_bytes();
    for (const auto& filler : fillers) {
      if (filler->pane_count() > kPanesMax) throw too_much();
      bytes += filler->memory_bytes();
    }
    charge.set(bytes);
    if (charge.is_excessive()) throw too_much();
  }
  context.runtime.metrics()["window_records_scanned_total"] += scan->records_read();
  for (size_t i = 0; i < fillers.size(); ++i) {
    const auto take = [filler = fillers[i]] { return filler->take_panes(1); };
    for (SplitPane& pane : co_await offload(context.runtime, priority, take))
      replies[i].panes.push_back(std::move(pane[0]));
    replies[i].records_read += scan->records_read();
  }
}

Task<std::vector<PullPanes::Reply>> scan_views(const Context& context, std::vector<PullPanes> requests,
                                               std::vector<partition::View> views) {
  std::vector<PullPanes::Reply> replies(requests.size());
  if (views.empty()) co_return replies;
  for (size_t i = 0; i < requests.size(); ++i) {
    for (const partition::View& view : views) {
      const partition::Header& header = view.header;
      const bool is_restating = header.restating && header.restating->overlaps(requests[i].range);
      replies[i].sources.push_back({view.partition, view.position, header.cutoff,
                                    header.restated == requests[i].level.restated && !is_restating});
    }
  }
  // Each scan returns cells of its own, so only history, which is long, is split among the workers.
  const size_t splits =
      requests[0].priority == Priority::kScan ? std::max<size_t>(context.runtime.worker_count(), 1) : 1;
  std::vector<std::vector<partition::View>> shares(std::min(splits, views.size()));
  for (size_t i = 0; i < views.size(); ++i) shares[i % splits].push_back(std::move(views[i]));
  std::vector<Task<>> running;
  running.reserve(shares.size());
  for (auto& share : shares) running.push_back(run_scan(context, requests, std::move(share), replies));
  co_await when_all(context.runtime, std::move(running));
  co_return replies;
}

}  // namespace

PaneServer::PaneServer(const Context& context) : context_(context) {
  const auto handler = [this](Caller, auto request) { return answer(std::move(request)); };
  handlers_ = {context.rpc.serve<PullPanes>(handler), context.rpc.serve<GatherPanes>(handler),
               context.rpc.serve<SurveyRecords>(handler), context.rpc.serve<GatherSurveys>(handler)};
}

Task<PullPanes::Reply> PaneServer::answer(PullPanes request) {
  const Future<Answer> answer(context_.runtime);
  if (request.priority == Priority::kScan) {
    // History goes alone, and so ends if its caller gives up.
    co_await serve({{std::move(request), answer}});
  } else {
    const partition::ReadLevel level = request.level;
    const Kind kind{request.table,   request.priority,     linger_for(request),
                    level.confirmed, level.sealed_through, level.restated};
    waiting_[kind].push_back({std::move(request), answer});
    if (waiting_[kind].size() == 1) tasks_.spawn(depart(kind));
  }
  PullPanes::Reply reply = or_throw(co_await answer);
  if (reply.bytes() > kReplyBytesMax) throw too_much();
  co_return reply;
}

Task<> PaneServer::depart(Kind kind) {
  co_await sleep(context_.runtime, std::get<Duration>(kind));
  co_await serve(std::move(waiting_.extract(kind).mapped()));
}

Task<> PaneServer::serve(std::vector<Waiter> waiters) {
  std::set<PartitionId> asked;
  std::map<std::map<PartitionId, uint64_t>, std::vector<Waiter>> by_positions;
  for (const Waiter& waiter : waiters) {
    for (const auto& [id, position] : waiter.request.after) asked.insert(id);
    by_positions[waiter.request.after].push_back(waiter);
  }
  partition::Views views;
  try {
    const PullPanes& any = waiters[0].request;
    views = co_await context_.partitions.read(any.table, {asked.begin(), asked.end()}, any.level);
  } catch (const Error& error) {
    for (const Waiter& waiter : waiters) waiter.answer.set(std::unexpected(error));
    co_return;
  }

  std::vector<Task<>> scans;
  for (auto& [positions, alike] : by_positions) {
    partition::Views some;
    const auto is_asked = [&](const auto& answer) { return positions.contains(answer.partition); };
    std::ranges::copy_if(views.served, std::back_inserter(some.served), is_asked);
    std::ranges::copy_if(views.redirected, std::back_inserter(some.redirected), is_asked);
    scans.push_back(scan_for(std::move(alike), std::move(some.served), std::move(some.redirected)));
  }
  co_await when_all(context_.runtime, std::move(scans));
}

Task<> PaneServer::scan_for(std::vector<Waiter> waiters, std::vector<partition::View> views,
                            partition::Redirects redirects) {
  std::vector<PullPanes> requests;
  requests.reserve(waiters.size());
  for (const Waiter& waiter : waiters) requests.push_back(waiter.request);
  try {
    std::vector<PullPanes::Reply> replies = co_await scan_views(context_, std::move(requests), views);
    for (size_t i = 0; i < waiters.size(); ++i) {
      replies[i].redirects = redirects;
      waiters[i].answer.set(std::move(replies[i]));
    }
    co_return;
  } catch (const Error& error) {
    // A damaged replica steps aside to be repaired, and another leader will answer.
    const bool is_storage = error.is(sqlstate::kDamaged) || error.is(sqlstate::kIo);
    if (waiters.size() == 1) {
      waiters[0].answer.set(
          std::unexpected(is_storage ? Error(sqlstate::kUnavailable, "{}", error.message()) : error));
      co_return;
    }
  }
  // One set's trouble must not be another's.
  for (const Waiter& waiter : waiters) co_await scan_for({waiter}, views, redirects);
}

Task<SurveyRecords::Reply> PaneServer::answer(SurveyRecords request) {
  partition::Views views =
      co_await context_.partitions.read(request.table, request.partitions, request.level);
  SurveyRecords::Reply reply{std::move(views.redirected)};
  for (const partition::View& view : views.served) {
    const std::optional<TimeRange> extent = view.records.extent(request.range);
    if (extent) widen(reply.extent, intersection(*extent, request.range));
  }
  co_return reply;
}

Task<GatherSurveys::Reply> PaneServer::answer(GatherSurveys request) {
  event_time_of(context_, request.survey.table);
  co_return co_await survey_leaders(context_, std::move(request.survey), request.patience);
}

Task<GatherPanes::Reply> PaneServer::answer(GatherPanes request) {
  event_time_of(context_, request.pull.table);
  GatherPanes::Reply reply = co_await pull_from_leaders(context_, request.pull, request.patience);
  if (reply.panes.size() < 2) co_return reply;
  reply.panes = co_await offload(context_.runtime, request.pull.priority,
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

}  // namespace millrace::window
