#include "window/subscribe/history_walk.h"

#include "base/handle.h"

namespace millrace::window {
namespace {

constexpr Duration kTurn = 2s;
// A view may take any time to compute, so those who wait for a read of its history hold turns only this long.
constexpr Duration kSlowHistory = 3s;

}  // namespace

Task<bool> HistoryWalk::run(Runtime& runtime, Channel& channel, Outbox& outbox) {
  Readers::Use& use = channel.use();
  const size_t for_finals = lane == Backlog::Lane::kFinals ? 1 : 0;
  use.awaiting_finals += for_finals;
  const std::shared_ptr<void> awaiting =
      on_release([&use, for_finals] { use.awaiting_finals -= for_finals; });
  Turns& turns = outbox.backlog().history_turns(lane);
  Turns::Turn turn = co_await turns.take();
  Instant turn_ends = runtime.now() + kTurn;
  if (!outbox.has_room()) co_return false;
  Timestamp retired_through = after;
  for (std::shared_ptr<History> history; after < through;) {
    if (!history || !history->can_go_on_from(after, terms)) history = channel.history(after, through, terms);
    if (after == history->windows().through()) {
      const Timer yielding = runtime.after(std::max(kSlowHistory - history->reading_for(), Duration()),
                                           [&turn] { turn = nullptr; });
      if (history->awaits_leaders()) turn = nullptr;
      co_await history->extend();
      if (!turn && !history->awaits_leaders()) {
        turn = co_await turns.take();
        turn_ends = runtime.now() + kTurn;
      }
      continue;
    }
    const std::optional<TimeRange> retired = history->last_retired();
    if (retired && retired->end > std::max(after, retired_through)) {
      retired_through = retired->end;
      co_await on_retired(*retired);
      continue;
    }
    const SharedWindowVersion window_version = history->windows().final_after(after);
    const Timestamp end = window_version ? window_version->result.window.end : history->windows().through();
    if (on_passed) {
      const Timestamp last_passed = std::min(window_version ? end - 1us : end, through);
      co_await on_passed({std::max(after, retired_through) + 1us, last_passed + 1us});
    }
    if (window_version && end <= through) {
      // Pages wait for the subscriber, which must not keep others from their turns.
      if (window_version->is_paged()) turn = nullptr;
      try {
        const Timer yielding = runtime.after(kSlowHistory, [&turn] { turn = nullptr; });
        co_await send(window_version);
      } catch (const Error&) {
        history->abandon();
        throw;
      }
    }
    after = std::min(end, through);
    if (for_finals > 0) use.final_through = std::max(use.final_through, after);
    if (after == through) break;
    if (!turn) turn = co_await turns.take();
    while (!co_await outbox.wait_for_room(runtime.now() + kTurn / 10)) {
      if (turns.waiting() > 0) co_return false;
    }
    if ((turns.waiting() > 0 || is_overtaken()) && runtime.now() >= turn_ends) co_return false;
  }
  co_return true;
}

}  // namespace millrace::window
