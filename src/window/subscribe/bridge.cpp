#include "window/subscribe/bridge.h"

#include "window/definition/stacking.h"
#include "window/merging/protocol.h"
#include "window/read/recomputation.h"

namespace millrace::window {
namespace {

SharedView with_window(const View& view, TimeRange window, const partition::TableDef& table) {
  ViewPlan plan = view.plan;
  const Duration size = window.end - window.begin;
  const Timestamp start = plan.window.shown(window).begin;
  plan.window = {.size = size,
                 .slide = size,
                 .offset = start - floor_to(start, size),
                 .is_closed_right = plan.window.is_closed_right};
  return std::make_shared<View>(view.def, std::move(plan), table);
}

}  // namespace

std::optional<TimeRange> find_bridge(const Context& context, const View& view, const FormerEdges& former,
                                     const Cursor& cursor, const partition::ClockState& marks) {
  const std::optional<Timestamp> start = former.first_former_edge(input_cutoff(context, view, marks), cursor);
  if (!start) return std::nullopt;
  const TimeRange around = view.windows.first_ending_after(*start);
  // Edges that differ only by the side on which windows are closed are shown alike.
  if (around.end - *start <= 1us) return TimeRange{around.end, around.end};
  if (*start - around.begin <= 1us) return TimeRange{*start, *start};
  if (view.is_stacked() && source_of(context, view)->windows.last_starting_by(*start).begin != *start)
    return std::nullopt;
  return TimeRange{*start, around.end};
}

Task<SharedWindowVersion> read_bridge(const Context& context, SharedView view, TimeRange bridge,
                                      partition::ClockState marks) {
  view = with_window(*view, bridge, *context.router.table(view->table()));
  try {
    Chunk chunk{.rest = {bridge.end, bridge.end + 1us}};
    for (Recomputation recomputation(context, view, {}); chunk.results.empty() && !is_empty(chunk.rest);)
      chunk = co_await recomputation.take(chunk.rest, marks);
    WindowResult result =
        chunk.results.empty() ? WindowResult{bridge, Status::kRestated} : std::move(chunk.results[0]);
    if (result.error && result.error->is(sqlstate::kOutOfMemory))
      co_return co_await Recomputation(context, view, {}).spool(bridge, marks);
    co_return std::make_shared<WindowVersion>(std::move(result));
  } catch (const Error& error) {
    throw error.is(kClockMoved) ? Error(sqlstate::kUnavailable, "{}", error.message()) : error;
  }
}

}  // namespace millrace::window
