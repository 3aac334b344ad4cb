#include "window/subscribe/change_follower.h"

#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "window/definition/marks.h"
#include "window/subscribe/history_walk.h"

namespace millrace::window {
namespace {

constexpr Duration kRetryDelay = 200ms;
// The windows of one round come due together, and are then read at once. So while any wait, rounds are few.
constexpr Duration kBusyRoundsEvery = ChangeFollower::kWholePeriod / 4;
// A late batch gets its first restatement at once, and the next has the rest of it. So windows are read only
// once that has come, or else they would be read twice. Changes that keep coming wait only at first.
constexpr Duration kBulkTime = 10min;
constexpr Duration kBatchEndsAfter = 3s;
constexpr Duration kBatchAwaitedMax = 7s;
constexpr Duration kBulkCountsFor = 15s;
constexpr size_t kWindowsAheadMax = 256;
// Runs of changed windows are read together within so many slides. Sender names fewer empty windows in more.
constexpr int kSlidesPerRead = 8192;
// Fewer empty messages cost less than finding out which of them are needed.
constexpr int kNeedlessWindowsMax = 16;
// Of a stretch that is sent again whole, so as not to show which of its windows have changed.
constexpr int kCoveringWindowsMax = 1500;

int64_t slides_in(const EndSet& ends, const View& view) {
  Duration all{};
  for (const TimeRange some : ends.ranges()) all += some.end - some.begin;
  return all / view.plan.window.slide;
}

EndSet in_both(const EndSet& a, const EndSet& b) { return a.without(a.without(b)); }

// Whether it is a roll-up, or is stacked on one.
bool shows_saved_windows(const Context& context, const catalog::ViewDef& view) {
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  return catalog::saved_windows_of(*state, view.id) || catalog::rollup_under(*state, view);
}

}  // namespace

ChangeFollower::ChangeFollower(const Context& context, SharedView view, Channel& channel, Outbox& outbox,
                               Sender& sender, Start start)
    : context_(context),
      view_(std::move(view)),
      channel_(channel),
      outbox_(outbox),
      sender_(sender),
      start_(start) {
  const ResultLog& result_log = channel.result_log();
  ahead_through_ = std::max(result_log.skipped_through(),
                            start.exact_after > 0 ? sender.cursor().through : kBeginningOfTime);
  if (result_log.through() <= ahead_through_ && ahead_through_ > kUsableTime.begin) {
    ahead_until_ = UINT32_MAX;
    tasks_.spawn(await_mergers());
  }
  tasks_.spawn(run());
  if (!sender.keeps_copy()) tasks_.spawn(announce_overdue());
}

// A merger that seals a window with a late record in it sees no change there.
Task<> ChangeFollower::await_mergers() {
  while (channel_.result_log().through() <= ahead_through_) co_await channel_.changed().wait();
  for (;; co_await sleep(context_.runtime, kRetryDelay)) {
    try {
      ahead_until_ = (co_await context_.clock_reads->get(view_->table())).marks.restatements.issued + 1;
      co_return;
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable)) co_return outbox_.fail(error);
    }
  }
}

Task<> ChangeFollower::run() {
  while (true) {
    try {
      while (true) co_await follow_next();
    } catch (const Error& error) {
      if (!may_pass(error) || outbox_.has_failed()) co_return outbox_.fail(error);
    }
    co_await sleep(context_.runtime, kRetryDelay);
  }
}

Task<> ChangeFollower::follow_next() {
  co_await outbox_.wait_for_room();
  if (begun_) co_return co_await send(*begun_);
  const Instant now = context_.runtime.now();
  const bool is_any_due = next_due() <= now;
  std::optional<Restatement> restatement = next_restatement();
  if (!restatement && !is_any_due) {
    if (waiting_.empty()) {
      co_await channel_.restated().wait();
    } else {
      co_await channel_.restated().wait_until(next_due());
    }
    co_return co_await outbox_.backlog().pacer().wait(Pacer::For::kNotices);
  }
  if (restatement && restatement->is_bulk && !restatement->to_read.empty() &&
      sender_.cursor().restating == 0 && std::exchange(bulk_counts_until_, now + kBulkCountsFor) <= now)
    co_return co_await await_rest_of_batch();
  if (!restatement) restatement = {.number = followed(), .place = place_};
  while (sender_.cursor().through < restatement->finals_through) co_await sender_.advanced().wait();
  if (restatement->number > followed())
    co_await (sender_.options().policy ? leave_out_hidden(*restatement) : leave_out_unchanged(*restatement));
  if (sender_.options().policy) co_await cover_overtaken(*restatement);
  while (!sent_whole_.empty() && now - sent_whole_.front().first >= kWholePeriod) sent_whole_.pop_front();

  // Messages of changes carry their restatement's number, so they cannot overtake each other.
  if (sender_.options().emit != Emit::kChanges && sender_.cursor().restating == 0) {
    leave_waiting(*restatement);
    begun_ = restatement;
  } else if (const Instant due =
                 next_due(restatement->to_read.within({sender_.cursor().restating_through + 1us}));
             due != Instant::max()) {
    restatement.reset();
    co_await hurried_.wait_until(due);
    co_return;
  }
  const bool was_busy = !waiting_.empty() && !restatement->to_read.empty();
  const Instant next_round_at = context_.runtime.now() + kBusyRoundsEvery;
  co_await send(std::move(*restatement));
  if (was_busy)
    co_await sleep(context_.runtime, std::max<Duration>(next_round_at - context_.runtime.now(), 0us));
}

Task<> ChangeFollower::await_rest_of_batch() {
  const Instant deadline = context_.runtime.now() + kBatchAwaitedMax;
  while (
      co_await channel_.restated().wait_until(std::min(context_.runtime.now() + kBatchEndsAfter, deadline)))
    continue;
}

void ChangeFollower::note_restated(Timestamp end) {
  note_told({end, end + 1us});
  if (sender_.options().emit != Emit::kChanges)
    sent_whole_.emplace_back(context_.runtime.now(), TimeRange{end, end + 1us});
}

// Other subscribers are promised that no window comes again within the period.
void ChangeFollower::hurry() {
  if (sender_.options().emit != Emit::kChanges) return;
  sent_whole_.clear();
  hurried_.notify();
}

void ChangeFollower::note_version(const WindowVersion& window_version) {
  if (sender_.options().emit != Emit::kChanges) return;
  last_moves_[window_version.result.window.end] = window_version.last_move;
  std::erase_if(last_moves_, [this](const auto& window) {
    return window.second <= followed() || window.first <= channel_.result_log().covered_after();
  });
  if (last_moves_.size() > kWindowsAheadMax)
    unknown_through_ = std::max(unknown_through_, last_moves_.extract(last_moves_.begin()).key());
}

ChangedWindows ChangeFollower::changed(ChangeSpan span) const {
  return changed_windows(*context_.catalog.state(), *view_, channel_.marks(), span, Copy::kSent);
}

// One that was begun is finished first, so that a subscriber which keeps losing its node still gets ahead.
std::optional<ChangeFollower::Restatement> ChangeFollower::next_restatement() const {
  const Cursor& cursor = sender_.cursor();
  const partition::ClockState& marks = channel_.marks();
  const ResultLog& result_log = channel_.result_log();
  const bool follows_rows = sender_.options().emit == Emit::kChanges;
  const uint32_t latest = follows_rows ? result_log.restated() : marks.restatements.done;
  Restatement next{.number = cursor.restating != 0 ? cursor.restating : latest, .place = place_};
  if (next.number <= followed() || next.number > std::min(latest, marks.restatements.done) ||
      last_loss(marks.restatements.done, marks) > cursor.restated)
    return std::nullopt;

  const Timestamp covered_after =
      follows_rows && cursor.restated >= std::max(start_.exact_after, result_log.exact_after())
          ? std::max({result_log.covered_after(), unknown_through_, sender_.unsure_through(),
                      cursor.restated < ahead_until_ ? ahead_through_ : kBeginningOfTime})
          : kEndOfTime;
  const Timestamp wanted_after = start_.chose_beginning ? start_.began_after : kBeginningOfTime;
  for (const ChangedWindows::Stretch& stretch : changed({followed(), next.number}).stretches) {
    if (is_empty(stretch.ends)) continue;
    next.is_bulk |= !stretch.may_remove_rows && stretch.times.begin < stretch.times.end - kBulkTime;
    const Timestamp horizon = horizon_at(stretch.seal);
    if (!sender_.keeps_copy())
      next.announced.add_windows(intersection(stretch.ends, {.end = horizon + 1us}), view_->windows);
    // No merger knows what has become of saved rows.
    (stretch.cause == ChangedWindows::kSavedRows ? next.to_read : next.altered)
        .add_windows(intersection(stretch.ends, {.begin = horizon + 1us}), view_->windows);
    if (cursor.restating == 0) next.finals_through = std::max(next.finals_through, stretch.ends.end - 1us);
  }
  next.to_read.merge(next.altered.within({.end = covered_after + 1us}));
  next.to_read.merge(emptied_early(next));
  // The mergers may still hold the panes of a saved window that retention has cut into. An erasure changes
  // those, but the window stays as it was saved.
  const Timestamp whole_from = marks.rollups.of_view(view_->def->plan_id()) != nullptr
                                   ? view_->def->whole_from(marks.retained_from())
                                   : kBeginningOfTime;
  for (Stamp place = next.place; follows_rows; next.place = place) {
    const SharedRowChanges changes = result_log.next_changes(cursor.restated, place);
    if (!changes || changes->number > next.number) break;
    next.finals_through = std::max(next.finals_through, changes->through);
    for (const WindowChange& change : changes->windows) {
      // The mergers may have yet to hear of a shorter restate_within.
      const Timestamp end = change.window.end;
      if (end <= wanted_after || (!next.altered.contains(end) && next.announced.contains(end))) continue;
      next.rows[end].push_back(change.window.begin < whole_from ? WindowChange{change.window} : change);
    }
  }
  // A change from before a loss may have been folded into a later one, and its windows opened again.
  next.finals_through = std::min(next.finals_through, closed_through(view_->windows, marks.seal()));
  return next;
}

// A read may have later changes than its restatement, and passes over a window that those have emptied. The
// mergers take it that the subscriber has what was read, so their row changes may not remove its rows.
EndSet ChangeFollower::emptied_early(const Restatement& restatement) const {
  EndSet emptied;
  const EndSet altered = in_both(passed_over_, restatement.altered);
  if (altered.empty()) return emptied;
  const EndSet reduced = in_both(altered, changed({followed(), restatement.number}).reduced_ends());
  for (const TimeRange ends : reduced.ranges()) {
    for (Timestamp end = view_->windows.first_ending_after(ends.begin - 1us).end; end < ends.end;
         end = view_->windows.first_ending_after(end).end) {
      if (!sender_.has_empty(end)) emptied.add_windows({end, end + 1us}, view_->windows);
    }
  }
  return emptied;
}

// Of a change that was made under `seal`, the subscriber is sent the windows that end after this.
Timestamp ChangeFollower::horizon_at(Timestamp seal) const {
  const Timestamp wanted_after = start_.chose_beginning ? start_.began_after : kBeginningOfTime;
  // Its options can change while its results stay.
  const SharedView current = context_.views.find(view_->id());
  return sender_.keeps_copy() ? wanted_after
                              : std::max(seal - (current ? current : view_)->restate_within(), wanted_after);
}

Task<TouchedWindows> ChangeFollower::find_touched(uint32_t after, uint32_t through) {
  TouchedWindows found = co_await channel_.touched_windows().find(
      after, through, sender_.options().policy.value_or(expr::boolean(true)));
  found.unknown.add({kBeginningOfTime, sender_.cursor().former_rows_through + 1us});
  co_return found;
}

// A removal from a view of rows can reach thousands of windows. Each would get an empty message if this node
// does not know what the subscriber has, and the oldest would only be announced.
Task<> ChangeFollower::leave_out_unchanged(Restatement& restatement) {
  if (!view_->def->is_of_rows() || restatement.to_read.empty()) co_return;
  const TimeRange all = restatement.to_read.hull();
  const Timestamp announced_before = sender_.keeps_copy() ? all.begin : sender_.sent_even_if_empty(all).begin;
  const EndSet doubted =
      restatement.to_read.within({.end = std::max(sender_.unknown_through() + 1us, announced_before)});
  const EndSet reduced = changed({followed(), restatement.number}).reduced_ends();
  if (slides_in(in_both(doubted, reduced), *view_) <= kNeedlessWindowsMax) co_return;
  TouchedWindows found = co_await find_touched(followed(), restatement.number);
  for (const Timestamp end : std::views::keys(restatement.rows))
    found.touched.add_windows({end, end + 1us}, view_->windows);
  restatement.to_read = restatement.to_read.without(doubted.without(found.touched).without(found.unknown));
}

EndSet ChangeFollower::all_waiting() const {
  EndSet waiting;
  for (const EndSet& ends : std::views::values(waiting_)) waiting.merge(ends);
  return waiting;
}

// Announcing a day puts its windows in doubt, so those count as unknown already.
Timestamp ChangeFollower::unknown_after(const Restatement& restatement) const {
  if (!has_windows(restatement.announced)) return sender_.unknown_through();
  return std::max(sender_.unknown_through(), sender_.as_announced(period_of(restatement.announced)).end);
}

Task<> ChangeFollower::leave_out_hidden(Restatement& restatement) {
  tellable_ = in_both(tellable_, all_waiting());
  for (Timestamp through = sender_.unknown_through();;) {
    co_await leave_out_hidden(restatement, {.end = through + 1us});
    const Timestamp doubted_through = unknown_after(restatement);
    if (doubted_through <= through) co_return;
    through = doubted_through;
  }
}

// A window that is known to be as the subscriber has it sends nothing. Any other window would, so it is left
// out unless a visible row has changed. Where nobody can tell, whole days are sent again or announced.
Task<> ChangeFollower::leave_out_hidden(Restatement& restatement, TimeRange unknown) {
  // The mergers' rows do not lead on from such a window, even if they cover it.
  restatement.to_read.merge(restatement.altered.within(unknown));
  std::erase_if(restatement.rows, [&](const auto& rows) { return unknown.contains(rows.first); });
  EndSet doubted = restatement.to_read.within(unknown);
  if (doubted.empty() && restatement.announced.empty()) co_return;
  const TouchedWindows found = co_await find_touched(followed(), restatement.number);
  tellable_.merge(found.touched);
  const EndSet untouched = doubted.without(found.touched);
  restatement.to_read = restatement.to_read.without(untouched);
  restatement.altered = restatement.altered.without(untouched);
  restatement.announced =
      restatement.announced.without(restatement.announced.without(found.touched).without(found.unknown));
  cover(restatement, in_both(doubted, found.unknown), unknown);
}

// leave_out_hidden() lets known windows pass, but a later announcement may overtake them while they wait.
Task<> ChangeFollower::cover_overtaken(Restatement& restatement) {
  const TimeRange unknown{.end = unknown_after(restatement) + 1us};
  const EndSet overtaken = all_waiting().within(unknown).without(tellable_);
  if (!has_windows(overtaken)) co_return;
  const EndSet unexplained = co_await reconsider(overtaken, restatement.number);
  cover(restatement, unexplained, unknown);
}

// Has the days of `unexplained` sent again, or else announced.
void ChangeFollower::cover(Restatement& restatement, const EndSet& unexplained, TimeRange unknown) {
  if (!has_windows(unexplained)) return;
  const TimeRange ends = view_->windows.trimmed(unexplained.hull());
  const TimeRange days = whole_days({ends.begin - 1us, ends.end - 1us});
  const Timestamp horizon = horizon_at(channel_.marks().seal());
  EndSet covering;
  covering.add_windows(intersection({days.begin + 1us, days.end + 1us}, {horizon + 1us, unknown.end}),
                       view_->windows);
  if (slides_in(covering, *view_) > kCoveringWindowsMax) covering = {};
  restatement.to_read.merge(covering);
  restatement.covering.merge(covering);
  restatement.announced.merge(unexplained.without(covering));
}

// Whether sending the window could tell that hidden rows have changed in it.
bool ChangeFollower::must_withhold(Timestamp end) const {
  return sender_.options().policy && end <= sender_.unknown_through() && !tellable_.contains(end);
}

// For windows that had passed as known. Those with a visible change may come. Returns those of which nobody
// can tell.
Task<EndSet> ChangeFollower::reconsider(EndSet ends, uint32_t number) {
  const TouchedWindows found = co_await find_touched(sender_.cursor().restated, number);
  tellable_.merge(in_both(ends, found.touched));
  co_return in_both(ends, found.unknown).without(tellable_);
}

void ChangeFollower::note_told(TimeRange ends) {
  if (!sender_.options().policy || sender_.options().emit == Emit::kChanges) return;
  const Instant now = context_.runtime.now();
  while (!told_whole_.empty() && now - told_whole_.front().first >= kWholePeriod) told_whole_.pop_front();
  told_whole_.emplace_back(now, ends);
}

// Has the restatement planned anew, from its first window.
void ChangeFollower::start_over() {
  const uint32_t number = begun_ ? 0 : sender_.cursor().restating;
  begun_.reset();
  tellable_ = {};
  sender_.begin_restatement(0);
  sender_.begin_restatement(number);
  throw Error(sqlstate::kUnavailable, "a window has come into doubt while its change was being sent");
}

void ChangeFollower::leave_waiting(Restatement& restatement) const {
  Waiting changed = waiting_;
  if (sender_.options().policy) {
    const EndSet only_announced = restatement.announced.without(tellable_).without(restatement.covering);
    for (EndSet& ends : std::views::values(changed)) ends = ends.without(only_announced);
  }
  changed[followed()].merge(std::exchange(restatement.to_read, {}));
  // A window that was read for a hidden change would stand out if it came later than the rest of its day.
  EndSet lately_told;
  for (const auto& [told_at, ends] : told_whole_) {
    if (context_.runtime.now() - told_at < kWholePeriod) lately_told.add_windows(ends, view_->windows);
  }
  const EndSet lately_sent = sent_lately().without(restatement.covering.without(lately_told));
  for (const auto& [had, all] : changed) {
    for (TimeRange ends : all.ranges()) {
      while (!is_empty(ends)) {
        const TimeRange some = intersection(ends, lately_sent.stretch_around(ends.begin));
        if (!is_empty(view_->windows.trimmed(some)))
          (lately_sent.contains(some.begin) ? restatement.waiting[had] : restatement.to_read).add(some);
        ends.begin = some.end;
      }
    }
  }
}

// When the first period that holds back any of `ends` passes. Never, if none does.
Instant ChangeFollower::next_due(const EndSet& ends) const {
  for (const auto& [sent_at, sent] : sent_whole_) {
    if (ends.overlaps(sent)) return sent_at + kWholePeriod;
  }
  return Instant::max();
}

// When the first of the waiting windows may come.
Instant ChangeFollower::next_due() const {
  const EndSet waiting = all_waiting();
  // A round that was given up leaves windows that nothing holds back, beside those that it has just sent.
  const EndSet free = waiting.without(sent_lately());
  const auto holds_a_window = [this](TimeRange ends) { return !is_empty(view_->windows.trimmed(ends)); };
  return std::ranges::any_of(free.ranges(), holds_a_window) ? Instant::min() : next_due(waiting);
}

EndSet ChangeFollower::sent_lately() const {
  EndSet all;
  for (const auto& [sent_at, ends] : sent_whole_) all.add_windows(ends, view_->windows);
  return all;
}

// In the order of the windows' ends, so that the cursor can say how far it has come.
Task<> ChangeFollower::send(Restatement restatement) {
  tellable_.merge(restatement.covering);
  const bool moves_cursor = restatement.completes() > sender_.cursor().restated;
  if (moves_cursor) sender_.begin_restatement(restatement.completes());
  const TimeRange left{std::max(sender_.cursor().restating_through, restatement.sent_through) + 1us,
                       sender_.cursor().through + 1us};
  for (const auto& [end, changes] : restatement.rows) {
    if (!sender_.can_take_rows(end, start_.began_after) || (end <= read_through_ && sender_.has_empty(end)) ||
        std::ranges::any_of(changes, &WindowChange::must_be_read))
      restatement.to_read.add_windows({end, end + 1us}, view_->windows);
  }
  for (const auto& [end, last_move] : last_moves_) {
    if (last_move > restatement.number &&
        (restatement.altered.contains(end) || restatement.rows.contains(end)))
      restatement.to_read.add_windows({end, end + 1us}, view_->windows);
  }
  const EndSet to_read = restatement.to_read.within(left);
  std::erase_if(restatement.rows,
                [&](const auto& rows) { return !left.contains(rows.first) || to_read.contains(rows.first); });

  if (const EndSet announced = restatement.announced.within(left); has_windows(announced)) {
    const Timestamp first_sent =
        std::min(to_read.empty() ? kEndOfTime : to_read.ranges().front().begin,
                 restatement.rows.empty() ? kEndOfTime : restatement.rows.begin()->first);
    const TimeRange period = period_of(announced);
    co_await sender_.send_changed(period, std::min(period.end, first_sent - 1us));
  }
  for (std::span runs = to_read.ranges(); !runs.empty();) {
    const Timestamp begin = runs.front().begin;
    co_await send_rows_before(begin, restatement);
    const Timestamp next_rows = restatement.rows.empty() ? kEndOfTime : restatement.rows.begin()->first;
    EndSet together;
    do {
      together.add(runs.front());
      runs = runs.subspan(1);
    } while (!runs.empty() && runs.front().begin < next_rows &&
             (runs.front().end - begin) / view_->plan.window.slide < kSlidesPerRead);
    co_await send_read(std::move(together), restatement.number);
  }
  co_await send_rows_before(kEndOfTime, restatement);
  if (moves_cursor) sender_.end_restatement();
  followed_ = restatement.number;
  waiting_ = std::move(restatement.waiting);
  begun_.reset();
  place_ = restatement.place;
}

Task<> ChangeFollower::send_rows_before(Timestamp end, Restatement& restatement) {
  for (auto& rows = restatement.rows; !rows.empty() && rows.begin()->first < end; rows.erase(rows.begin())) {
    co_await outbox_.wait_for_room();
    const auto& [first, changes] = *rows.begin();
    if (co_await sender_.send_rows(changes)) continue;
    EndSet whole;
    whole.add({first, first + 1us});
    co_await send_read(std::move(whole), restatement.number);
  }
}

Task<> ChangeFollower::send_read(EndSet runs, uint32_t number) {
  const TimeRange ends = runs.hull();
  const Cursor& cursor = sender_.cursor();
  if (is_empty(view_->windows.trimmed(ends))) co_return;
  EndSet reduced = changed({cursor.restated, number}).reduced_ends();
  reduced.add({kBeginningOfTime + 1us, cursor.former_rows_through + 1us});
  // Or the windows that come would tell which have hidden rows.
  if (sender_.options().policy) reduced.add({kBeginningOfTime + 1us, sender_.unknown_through() + 1us});
  reduced = in_both(reduced, runs);
  History::Terms terms{number, sender_.sends_rows()};
  if (runs.ranges().size() > 1) terms.only = runs;
  // A saved window has every change from before the cutoff passed it.
  if (!shows_saved_windows(context_, *view_->def)) terms.sends_after = cursor.restated;
  if (!reduced.empty()) {
    terms.including_empty = sender_.sent_even_if_empty(reduced.hull());
    const TimeRange older{reduced.hull().begin, terms.including_empty.begin};
    if (!sender_.keeps_copy() && !is_empty(view_->windows.trimmed(older)))
      co_await sender_.send_changed(view_->windows.covered_by(older), ends.begin - 1us);
  }
  HistoryWalk walk{ends.begin - 1us, ends.end - 1us, terms, Backlog::Lane::kChanges};
  note_read(walk.through);
  if (sender_.options().emit == Emit::kChanges) {
    passed_over_.merge(runs.without(reduced));
    // The others are read for every change.
    passed_over_ = passed_over_.within({.begin = channel_.result_log().covered_after() + 1us});
  }
  EndSet settled = reduced;  // The subscriber gets these as they are read, even if they are empty.
  std::optional<EndSet> unexplained;
  walk.send = [&](SharedWindowVersion window_version) -> Task<> {
    const Timestamp end = window_version->result.window.end;
    if (must_withhold(end) && !unexplained)
      unexplained = co_await reconsider(runs.within({.begin = end}), number);
    if (must_withhold(end)) {
      if (unexplained->contains(end)) start_over();
      co_return;
    }
    const bool is_large = window_version->is_paged() || window_version->result.rows.rows > Event::kRowsMax;
    const bool was_sent = co_await sender_.send_restated(window_version, [this, end] {
      if (must_withhold(end)) start_over();
    });
    note_version(*window_version);
    settled.add_windows({end, end + 1us}, view_->windows);
    if (begun_) begun_->sent_through = end;
    if (was_sent) note_told({end, end + 1us});
    if (was_sent && (sender_.options().emit != Emit::kChanges || (is_large && !sender_.has_baseline(end))))
      sent_whole_.emplace_back(context_.runtime.now(), TimeRange{end, end + 1us});
  };
  if (sender_.keeps_copy()) {
    const TimeRange copied =
        reduced.empty() ? TimeRange{kEndOfTime, kEndOfTime} : sender_.emptied_in_bulk(reduced.hull());
    walk.on_passed = [this, copied, &runs](TimeRange passed) -> Task<> {
      const EndSet emptied = runs.within(intersection(passed, copied));
      for (const TimeRange some : emptied.ranges()) co_await sender_.send_emptied(some);
    };
  }
  walk.on_retired = [this, &walk](TimeRange last) -> Task<> {
    const TimeRange period =
        view_->windows.covered_by({walk.after + 1us, std::min(last.end, walk.through) + 1us});
    if (period.end > walk.after) co_await sender_.send_changed(period, period.end);
  };
  while (!co_await walk.run(context_.runtime, channel_, outbox_)) co_await outbox_.wait_for_room();
  passed_over_ = passed_over_.without(settled);
  // A window that comes out unchanged or empty has cost as much, and a meter with a wrong clock changes the
  // same old windows in every restatement.
  if (sender_.options().emit != Emit::kChanges) {
    const auto is_within_a_run = [&](TimeRange sent) {
      return runs.contains(sent.begin) && sent.end <= runs.stretch_around(sent.begin).end;
    };
    while (!sent_whole_.empty() && is_within_a_run(sent_whole_.back().second)) sent_whole_.pop_back();
    for (const TimeRange run : runs.ranges()) sent_whole_.emplace_back(context_.runtime.now(), run);
    const EndSet told = in_both(runs, tellable_);
    for (const TimeRange run : told.ranges()) note_told(run);
  }
  sender_.restate_through(walk.through);
}

bool ChangeFollower::has_windows(const EndSet& ends) const {
  return !ends.empty() && !is_empty(view_->windows.trimmed(ends.hull()));
}

TimeRange ChangeFollower::period_of(const EndSet& ends) const {
  return view_->windows.covered_by(ends.hull());
}

Task<> ChangeFollower::announce_overdue() {
  std::deque<std::pair<Instant, uint32_t>> untold;  // The restatements that it has heard of, and when.
  for (uint32_t told = 0;;) {
    const partition::RestatementLog& log = channel_.marks().restatements;
    const Instant now = context_.runtime.now();
    told = std::max(told, sender_.cursor().restated);
    while (!untold.empty() && untold.front().second <= told) untold.pop_front();
    if (log.done > (untold.empty() ? told : untold.back().second)) untold.emplace_back(now, log.done);
    if (untold.empty()) {
      co_await channel_.restated().wait();
    } else if (now < untold.front().first + kAnnounceAfter) {
      co_await channel_.restated().wait_until(untold.front().first + kAnnounceAfter);
    } else {
      const EndSet altered = changed({told}).ends();
      told = log.done;
      untold.clear();  // Also those with higher numbers, which a loss of the clock has taken back.
      if (!altered.empty()) co_await sender_.send_changed(period_of(altered), kBeginningOfTime);
      co_await outbox_.wait_for_room();
    }
  }
}

}  // namespace millrace::window
