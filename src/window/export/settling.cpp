#include "window/export/settling.h"

#include "partition/clock/client.h"
#include "window/definition/erasures.h"
#include "window/definition/marks.h"
#include "window/export/compaction_messages.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 1min;
constexpr Duration kPauseMax = 1s;

bool is_settled(const catalog::ViewDef& view, const partition::ClockState& marks, Timestamp cutoff) {
  const partition::RollupMark* rollup = marks.rollups.of_view(view.plan_id());
  const Timestamp through = rollup == nullptr ? kBeginningOfTime : std::min(cutoff, rollup->saved.through);
  return through <= kUsableTime.begin || rollup->needs_records ||
         rollup->settled >= closed_through(Windows(window_of(view.plan)), through);
}

Task<> hurry(Rpc& rpc, Address node, RewriteWindows request) {
  std::ignore = co_await rpc.call(std::move(node), request, kPauseMax);
}

std::vector<catalog::Views::Ptr> totals_of(const catalog::State& state, partition::TableId table) {
  std::vector<catalog::Views::Ptr> totals;
  for (const auto& [name, saved_in] : state.tables) {
    const catalog::Views::Ptr view = saved_in->rollup ? state.views.find(saved_in->rollup->view) : nullptr;
    if (view && view->table == table && keeps_erased_shares(state, *view)) totals.push_back(view);
  }
  return totals;
}

}  // namespace

Timestamp end_of_cut_totals(const catalog::State& state, partition::TableId table, Timestamp cutoff) {
  Timestamp end = kBeginningOfTime;
  for (const catalog::Views::Ptr& view : totals_of(state, table))
    end = std::max(end, Windows(window_of(view->plan)).last_starting_by(cutoff - 1us).end);
  return end;
}

Task<std::optional<partition::EmptyTime>> find_empty_totals(partition::Router& router,
                                                            const catalog::State& state,
                                                            partition::TableId table,
                                                            partition::ClockState marks, Duration patience) {
  if (state.layout < 7 || marks.cutoff <= kUsableTime.begin) co_return std::nullopt;
  const Timestamp from = marks.empty_before();
  Timestamp first_end = kEndOfTime;
  for (const catalog::Views::Ptr& view : totals_of(state, table)) {
    const TimeRange first = Windows(window_of(view->plan)).first_ending_after(from);
    if (first.begin < marks.cutoff) first_end = std::min(first_end, first.end);
  }
  if (first_end > marks.seal()) co_return std::nullopt;
  const Timestamp last_end = end_of_cut_totals(state, table, marks.cutoff);
  const Timestamp before =
      co_await partition::find_first_record(router, table, {from, last_end}, first_end, patience);
  if (before < first_end) co_return std::nullopt;
  co_return partition::EmptyTime{before, marks.restatements_done()};
}

Task<std::optional<partition::ClockState>> note_empty_totals(partition::Router& router,
                                                             const catalog::State& state,
                                                             partition::TableId table,
                                                             partition::ClockState marks, Duration patience) {
  const auto found = co_await find_empty_totals(router, state, table, std::move(marks), patience);
  if (!found) co_return std::nullopt;
  co_return (co_await partition::note_empty_time(router, table, *found)).marks;
}

Task<Settling> settle_totals(partition::Router& router, const catalog::State& state, partition::TableId table,
                             partition::ClockState marks, Timestamp cutoff) {
  std::vector<catalog::Views::Ptr> totals;
  if (state.layout >= 7) totals = totals_of(state, table);
  const Instant deadline = router.runtime().now() + kPatience;
  TaskScope calls;
  for (Duration pause = 20ms;; pause = std::min(pause + pause / 4, kPauseMax)) {
    std::erase_if(totals, [&](const catalog::Views::Ptr& view) { return is_settled(*view, marks, cutoff); });
    if (totals.empty() || router.runtime().now() >= deadline) break;
    // A roll-up saves no restatement before those under it have.
    std::set<partition::TableId> awaited;
    for (catalog::Views::Ptr view : totals) {
      for (; view; view = state.views.find(view->source)) {
        if (const partition::RollupMark* rollup = marks.rollups.of_view(view->plan_id()))
          awaited.insert(rollup->saved_in);
      }
    }
    for (const partition::TableId saved_in : awaited) {
      for (const catalog::NodeDef& node : state.nodes)
        calls.spawn(hurry(router.rpc(), node.address, {saved_in, {.saved = marks.restatements_done()}}));
    }
    co_await sleep(router.runtime(), pause);
    marks = (co_await partition::read_clock(router, table)).marks;
  }
  Settling settling{std::move(marks.rollups)};
  for (const catalog::Views::Ptr& view : totals) settling.behind.push_back(view->name);
  co_return settling;
}

Task<Settling> settle_empty_totals(partition::Router& router, const catalog::State& state,
                                   partition::TableId table, partition::ClockState marks, Duration patience) {
  const std::optional<partition::ClockState> noted =
      co_await note_empty_totals(router, state, table, marks, patience);
  // The change that took their last record may have had no number yet, and would pass for a new record.
  if (noted || marks.empty_before() > marks.cutoff) {
    co_await partition::await_restatement(router, table);
    const partition::ClockState later = (co_await partition::read_clock(router, table)).marks;
    marks = (co_await note_empty_totals(router, state, table, later, patience)).value_or(later);
  }
  co_return co_await settle_totals(router, state, table, marks, marks.empty_before());
}

}  // namespace millrace::window
