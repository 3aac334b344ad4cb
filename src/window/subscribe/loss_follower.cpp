#include "window/subscribe/loss_follower.h"

#include "window/definition/marks.h"
#include "window/subscribe/history_walk.h"

namespace millrace::window {
namespace {

// Those of the windows that end in `ends` which are sent even if they are empty.
TimeRange worth_announcing(TimeRange ends, const Sender& sender, std::optional<Timestamp> from) {
  return intersection(sender.sent_even_if_empty(ends), {.begin = from.value_or(kBeginningOfTime) + 1us});
}

// The subscriber may have had these, and would otherwise keep their lost rows. Only those that end after
// `first` are read again.
EndSet unsent_if_empty(const EndSet& altered, Timestamp first, const Windows& windows, const Sender& sender,
                       const SubscriptionStart& start) {
  const EndSet wanted =
      altered.within({(start.chose_beginning ? start.began_after : kBeginningOfTime) + 1us});
  EndSet unsent;
  for (const TimeRange ends : wanted.ranges()) {
    const Timestamp sent_from = std::max(first + 1us, worth_announcing(ends, sender, start.from).begin);
    unsent.add_windows(intersection(ends, {.end = sent_from}), windows);
  }
  return unsent;
}

// A table clock that has lost its last states opens windows again. Their finals are void, and will come anew.
Task<> withdraw_after(Timestamp watermark, const Context& context, const View& view, Outbox& outbox,
                      Sender& sender, std::optional<Timestamp> from) {
  const Windows& windows = view.windows;
  // Those that retention has cut into cannot, so they stay as they were sent.
  const partition::ClockState marks = (co_await latest_clock_reading(context, view.table())).marks;
  if (const Timestamp cut = view.def->whole_from(std::max(marks.cutoff, marks.expiring_before));
      cut > kUsableTime.begin)
    watermark = std::max(watermark, windows.last_starting_by(cut - 1us).end);
  const Timestamp through = sender.cursor().through;
  if (from >= through || through <= watermark) co_return;
  co_await sender.send_emptied(
      sender.emptied_in_bulk({std::max(watermark, sender.cursor().began_after) + 1us, through + 1us}));
  const TimeRange ends = worth_announcing({watermark + 1us, through + 1us}, sender, from);
  for (TimeRange window = windows.first_ending_after(std::min(ends.begin, ends.end) - 1us);
       window.end < ends.end; window = windows.next(window)) {
    co_await outbox.wait_for_room();
    co_await sender.withdraw(window);
  }
  co_await sender.go_back_to(std::max(watermark, from.value_or(watermark)));
}

}  // namespace

Task<> follow_losses(const Context& context, SharedView view, Channel& channel, Outbox& outbox,
                     Sender& sender, partition::ClockState marks, SubscriptionStart start) {
  const partition::RestatementLog& log = marks.restatements;
  const uint32_t restated = sender.cursor().restated;
  const ChangedWindows changed =
      changed_windows(*context.catalog.state(), *view, marks, {restated, log.done}, Copy::kSent);
  const Timestamp watermark = changed.reopened_after.value_or(kEndOfTime);
  // It goes on with one that it had begun only if that has these very losses.
  const uint32_t begun = sender.cursor().restating;
  const bool goes_on = begun > restated && begun <= log.done && last_loss(log.done, marks) <= begun;
  sender.begin_restatement(goes_on ? begun : log.done);
  sender.forget_windows();

  const Timestamp first =
      std::max(sender.cursor().restating_through, std::min(start.began_after, sender.earliest_end() - 1us));
  const TimeRange standing{.end = std::min(sender.cursor().through, watermark) + 1us};
  EndSet altered = changed.ends().within(standing);
  if (sender.cursor().restating_through == kBeginningOfTime && !sender.keeps_copy()) {
    // The cursor moves, so that one who resumes is not told again.
    if (const EndSet unsent = unsent_if_empty(altered, first, view->windows, sender, start); !unsent.empty())
      co_await sender.send_changed(view->windows.covered_by(unsent.hull()), kBeginningOfTime + 1us);
  }
  altered = altered.within({.begin = first + 1us});
  for (const TimeRange ends : altered.ranges()) {
    HistoryWalk walk{ends.begin - 1us,
                     ends.end - 1us,
                     {log.done, sender.sends_rows(), worth_announcing(ends, sender, start.from)}};
    walk.send = [&](SharedWindowVersion window_version) -> Task<> {
      co_await sender.send_restated(std::move(window_version));
    };
    walk.on_passed = [&sender, copied = sender.emptied_in_bulk(ends)](TimeRange passed) {
      return sender.send_emptied(intersection(passed, copied));
    };
    walk.on_retired = [](TimeRange) -> Task<> { co_return; };
    while (!co_await walk.run(context.runtime, channel, outbox)) co_await outbox.wait_for_room();
  }
  co_await withdraw_after(watermark, context, *view, outbox, sender, start.from);
  sender.end_restatement();
}

}  // namespace millrace::window
