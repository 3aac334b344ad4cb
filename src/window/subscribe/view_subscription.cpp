#include "window/subscribe/view_subscription.h"

#include <spdlog/spdlog.h>

#include "window/definition/marks.h"

namespace millrace::window {
namespace {

constexpr std::string_view kRetired = "72000";
constexpr Duration kTurn = 2s;
// A view may take any time to compute, so those who wait for a read of its history hold turns only this long.
constexpr Duration kSlowHistory = 3s;
constexpr Duration kRetryDelay = 200ms;
// Nobody knows which windows had the records that a loss took, so this many are announced even if empty.
constexpr int kEmptyWindowsMax = 10'000;

std::vector<std::string> waiting_for(const partition::ClockFollower& clock, const Channel* channel) {
  std::vector<std::string> causes;
  std::set<partition::PartitionId> partitions;
  if (clock.in_touch()) {
    for (const std::string& feed : clock.reading().holding_feeds) causes.push_back("feed " + feed);
    partitions.insert(clock.reading().unavailable.begin(), clock.reading().unavailable.end());
  } else {
    causes.emplace_back("table clock");
  }
  if (channel != nullptr) partitions.insert(channel->missing().begin(), channel->missing().end());
  for (const partition::PartitionId id : partitions) causes.push_back(partition::name_of_group(id));
  return causes;
}

}  // namespace

ViewSubscription::ViewSubscription(const Context& context, Channels& channels, Outbox& outbox,
                                   SharedView view, Options options)
    : context_(context),
      channels_(channels),
      outbox_(outbox),
      view_(std::move(view)),
      options_(options),
      posting_(context.runtime, 1),
      restatement_ended_(context.runtime) {}

Task<> ViewSubscription::run() {
  while (true) {
    try {
      while (true) {
        co_await outbox_.wait_for_room();
        if (SharedView successor = context_.views.successor_of(*view_))
          co_await move_to(std::move(successor));
        if (stage_ == Stage::kStarting) co_await start();
        if (co_await step()) continue;
        if (reported_through_ < cursor_.through) report_progress();
        co_await channel_->changed().wait();
      }
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable) || outbox_.has_failed()) co_return outbox_.fail(error);
    }
    co_await sleep(context_.runtime, kRetryDelay);
  }
}

Task<> ViewSubscription::start() {
  const partition::ClockState marks = (co_await latest_clock_reading(context_, view_->table())).marks;
  channel_ = channels_.join(view_, !options_.finals_only, marks, options_.after);
  renderer_ = channel_->renderer(outbox_.backlog(), view_, options_.filter);
  if (options_.after) {
    cursor_ = *options_.after;
    retained_from_ = std::max(retained_from_, std::exchange(cursor_.claims_from, kBeginningOfTime));
    const bool is_this_tables = cursor_.restated <= marks.restatements_issued();
    if (!is_this_tables && context_.partitions.clock(view_->table())->in_touch()) {
      throw Error(sqlstate::kInvalidParameter, "the cursor is not from view \"{}\"", view_->def->name);
    }
  } else {
    const Timestamp through = options_.from ? *options_.from : co_await before_newest_final(marks.seal());
    cursor_ = {view_->def->id, std::clamp(through, kBeginningOfTime, kEndOfTime - 1us),
               marks.restatements_done()};
    retained_from_ = marks.cutoff;
    began_after_ = cursor_.through;
  }
  // It has no claim to a replacement's windows that are cut, if it has lost none of the view before.
  if (std::exchange(replaced_from_, std::nullopt) >= marks.cutoff) retained_from_ = marks.cutoff;
  // Retention cuts into no open window that it knows of. If one is cut, all were before this query came.
  if (cursor_.through >= marks.cutoff && marks.seal() > kUsableTime.begin &&
      view_->windows.first_ending_after(marks.seal()).begin < marks.cutoff)
    retained_from_ = marks.cutoff;
  note_retention(marks);
  stage_ = Stage::kBetweenWindows;
}

void ViewSubscription::note_retention(const partition::ClockState& marks) {
  if (marks.restatements_done() <= cursor_.restated)
    restatable_from_ = std::max(marks.cutoff, marks.expiring_before);
}

// The provisional rows that the subscriber has are taken back, and it goes on behind its last final.
Task<> ViewSubscription::move_to(SharedView successor) {
  const Turns::Turn posting = co_await posting_.take();
  restating_tasks_.cancel();
  restating_.reset();
  for (auto& [end, sent] : provisional_) {
    if (!sent.window_version) continue;
    WindowResult none = slice_of(sent.window_version->result, 0, 0);
    none.error.reset();
    co_await revise(sent, std::make_shared<WindowVersion>(std::move(none)));
    sent.window_version = nullptr;
  }
  if (stage_ != Stage::kStarting) {
    options_.after = cursor_;
    if (cursor_.through > kUsableTime.begin)
      replaced_from_ = view_->windows.first_ending_after(cursor_.through).begin;
  }
  stage_ = Stage::kStarting;
  view_ = std::move(successor);
}

// The newest final is that of the last closed window that has records, which may be long ago.
Task<Timestamp> ViewSubscription::before_newest_final(Timestamp watermark) {
  if (watermark == kBeginningOfTime) co_return watermark;
  const Windows& windows = view_->windows;
  Timestamp newest = closed_through(windows, watermark);
  // Usually it is the last closed window, and the channel shows that without asking every partition.
  while (channel_->result_log().through() < newest && context_.views.exists(view_->id()))
    co_await channel_->changed().wait();
  if (!channel_->result_log().final_after(newest - 1us)) {
    if (const std::optional<Timestamp> end = co_await channels_.records_end(view_->table(), newest))
      newest = std::min(newest, windows.last_starting_by(*end - 1us).end);
  }
  co_return closed_through(windows, newest - 1us);
}

// False if there is nothing to do until the channel changes.
Task<bool> ViewSubscription::step() {
  const ResultLog& result_log = channel_->result_log();
  if (!restating_ && cursor_.restated >= result_log.restated()) {
    overtaking_from_.reset();
  } else if (!can_overtake()) {
    co_await follow_restatements();
    co_return true;
  }
  if (cursor_.restated > result_log.restated()) co_return false;
  if (cursor_.through >= result_log.through()) co_return !options_.finals_only && co_await send_revision();

  const Timestamp live_from = std::clamp(unpaged_through_, result_log.from(), result_log.through());
  if (cursor_.through < live_from) {
    co_await send_history(live_from);
  } else if (const SharedWindowVersion final = result_log.final_after(cursor_.through)) {
    co_await send_live(final);
  } else {
    advance(result_log.through());
  }
  co_return true;
}

// Each is sent by a task of its own, which new finals may overtake without its losing its place.
Task<> ViewSubscription::follow_restatements() {
  if (restating_ && restating_->outcome) {
    Restating ended = *std::exchange(restating_, std::nullopt);
    or_throw(std::move(*ended.outcome));
    cursor_ = {cursor_.view, cursor_.through, ended.number};
    co_return;
  }
  if (!restating_ || checked_through_ < channel_->result_log().restated()) {
    const partition::ClockState marks = (co_await latest_clock_reading(context_, view_->table())).marks;
    lossless_through_ = marks.restatements.losses_after(cursor_.restated).empty() ? marks.restatements_done()
                                                                                  : cursor_.restated;
    checked_through_ = marks.restatements_done();
    if (!restating_) begin_restatement(marks);
  }
  if (!restating_->outcome && !can_overtake())
    co_await restatement_ended_.wait_until(context_.runtime.now() + kTurn / 10);
}

void ViewSubscription::begin_restatement(const partition::ClockState& marks) {
  if (marks.restatements_done() <= cursor_.restated)
    throw Error(sqlstate::kUnavailable, "the table's clock is behind");
  const partition::RestatementLog& log = marks.restatements;
  Restatement restatement{log.done, log.changes.after(cursor_.restated),
                          log.changes.retained_from_after(cursor_.restated)};
  for (const partition::Loss& loss : log.losses_after(cursor_.restated)) {
    if (loss.number > log.done) break;
    if (!restatement.loss) restatement.loss = loss;
    restatement.loss->watermark = std::min(restatement.loss->watermark, loss.watermark);
    restatement.loss->is_precaution &= loss.is_precaution;
  }
  // Where it had got to in a restatement that this one includes is of no use.
  if (cursor_.restated + 1 < restatement.number) cursor_ = {cursor_.view, cursor_.through, cursor_.restated};
  if (!overtaking_from_) overtaking_from_ = context_.runtime.now() + kTurn;
  restating_ = Restating{restatement.number};
  restating_tasks_.spawn(run_restatement(restatement));
}

Task<> ViewSubscription::run_restatement(Restatement restatement) {
  Result<> outcome;
  try {
    co_await send_restated(std::move(restatement));
  } catch (const Error& error) {
    outcome = std::unexpected(error);
  }
  restating_->outcome = std::move(outcome);
  restatement_ended_.notify();
}

// Not a loss, which may void finals.
bool ViewSubscription::can_overtake() const {
  const ResultLog& result_log = channel_->result_log();
  return restating_ && !restating_->outcome && cursor_.through < result_log.through() &&
         restating_->number <= result_log.restated() && result_log.restated() <= lossless_through_ &&
         context_.runtime.now() >= *overtaking_from_;
}

Cursor ViewSubscription::cursor_after_final(Timestamp end) const {
  return {cursor_.view, end, cursor_.restated, cursor_.restating_through, cursor_.restating};
}

Task<> ViewSubscription::send_live(SharedWindowVersion final) {
  const Timestamp end = final->result.window.end;
  try {
    const Turns::Turn posting = co_await posting_.take();
    co_await send_closed(final, cursor_after_final(end), Priority::kPane);
  } catch (const Error&) {
    unpaged_through_ = end;
    throw;
  }
}

Task<> ViewSubscription::send_history(Timestamp through) {
  const auto cursor_after = [&](Timestamp end) { return cursor_after_final(end); };
  const History::Terms terms{restating_ ? restating_->number : cursor_.restated};
  if (co_await send_all(cursor_.through, through, terms, retained_from_, cursor_after)) advance(through);
}

Task<> ViewSubscription::send_restated(Restatement restatement) {
  const bool is_loss = restatement.loss.has_value();
  const Timestamp last = std::min(cursor_.through, is_loss ? restatement.loss->watermark : kEndOfTime);
  const Timestamp retained_from =
      is_loss ? kEndOfTime : std::max(restatable_from_, restatement.retained_from);
  const Timestamp first = is_loss && restatement.loss->is_precaution ? began_after_ : kBeginningOfTime;
  for (const auto& [changed, seal] : restatement.changes) {
    const TimeRange ends{
        std::max({changed.begin, cursor_.restating_through, first}) + 1us,
        std::min({view_->windows.last_starting_by(changed.end - 1us).end, last, seal}) + 1us};
    if (is_empty(ends)) continue;
    History::Terms terms{restatement.number};
    if (is_loss) terms.including_empty = worth_announcing(ends);
    const auto cursor_after = [&](Timestamp end) {
      return Cursor{cursor_.view, cursor_.through, cursor_.restated, end};
    };
    while (!co_await send_all(std::max(ends.begin - 1us, cursor_.restating_through), ends.end - 1us, terms,
                              retained_from, cursor_after))
      co_await outbox_.wait_for_room();
  }
  if (is_loss) co_await withdraw_after(restatement.loss->watermark);
}

TimeRange ViewSubscription::worth_announcing(TimeRange ends) const {
  const Timestamp newest = ends.end - kEmptyWindowsMax * view_->windows.spec().slide;
  return intersection(ends, {.begin = std::max(newest, options_.from.value_or(kBeginningOfTime) + 1us)});
}

// A table clock that has lost its last states opens windows again. Their finals are void, and will come anew.
Task<> ViewSubscription::withdraw_after(Timestamp watermark) {
  const Windows& windows = view_->windows;
  // Those that retention has cut into cannot, so they stay as they were sent.
  const partition::ClockState marks = (co_await latest_clock_reading(context_, view_->table())).marks;
  if (const Timestamp cut = std::max(marks.cutoff, marks.expiring_before); cut > kUsableTime.begin)
    watermark = std::max(watermark, windows.last_starting_by(cut - 1us).end);
  if (options_.from >= cursor_.through || cursor_.through <= watermark) co_return;
  const TimeRange ends = worth_announcing({watermark + 1us, cursor_.through + 1us});
  for (TimeRange window = windows.first_ending_after(ends.begin - 1us); window.end < ends.end;
       window = windows.next(window)) {
    co_await outbox_.wait_for_room();
    const Turns::Turn posting = co_await posting_.take();
    co_await send_closed(std::make_shared<WindowVersion>(WindowResult{window, Status::kRestated}), cursor_,
                         Priority::kScan);
  }
  cursor_.through = closed_through_ = std::max(watermark, options_.from.value_or(watermark));
}

// False if it gave up its turn early, because the subscriber stalled or others wait. The cursor says where.
// It fails if retention has cut into a window that starts at or after `retained_from`.
Task<bool> ViewSubscription::send_all(Timestamp after, Timestamp through, History::Terms terms,
                                      Timestamp retained_from,
                                      std::function<Cursor(Timestamp end)> cursor_after) {
  Turns::Turn turn = co_await outbox_.backlog().take_turn();
  const Instant turn_ends = context_.runtime.now() + kTurn;
  if (!outbox_.has_room()) co_return false;
  for (std::shared_ptr<History> history; after < through;) {
    if (!history || !history->can_go_on_from(after, terms))
      history = channel_->history(after, through, terms);
    if (after == history->windows().through()) {
      const Timer yielding = context_.runtime.after(
          std::max(kSlowHistory - history->reading_for(), Duration()), [&turn] { turn = nullptr; });
      co_await history->extend();
      if (!turn) turn = co_await outbox_.backlog().take_turn();
      continue;
    }
    const std::optional<TimeRange> retired = history->last_retired();
    if (retired && retired->end > after && retired->begin >= retained_from) {
      throw Error(kRetired, "retention has removed windows of view \"{}\" that the subscriber has not had",
                  view_->def->name);
    }
    const SharedWindowVersion window_version = history->windows().final_after(after);
    after = window_version ? window_version->result.window.end : history->windows().through();
    if (!window_version || after > through) continue;
    // Pages wait for the subscriber, which must not keep others from their turns.
    if (window_version->is_paged()) turn = nullptr;
    try {
      const Timer yielding = context_.runtime.after(kSlowHistory, [&turn] { turn = nullptr; });
      const Turns::Turn posting = co_await posting_.take();
      co_await send_closed(window_version, cursor_after(after), Priority::kScan);
    } catch (const Error&) {
      history->abandon();
      throw;
    }
    if (!turn) turn = co_await outbox_.backlog().take_turn();
    while (!co_await outbox_.wait_for_room(context_.runtime.now() + kTurn / 10)) {
      if (outbox_.backlog().has_queue()) co_return false;
    }
    const bool restatement_waits =
        restating_ ? restating_->outcome.has_value() : cursor_.restated < channel_->result_log().restated();
    if ((outbox_.backlog().has_queue() || restatement_waits) && context_.runtime.now() >= turn_ends)
      co_return false;
  }
  co_return true;
}

// The caller has the turn of posting_.
Task<> ViewSubscription::send_closed(SharedWindowVersion window_version, Cursor next, Priority priority) {
  const WindowResult& result = window_version->result;
  retained_from_ = std::min(retained_from_, result.window.begin);
  const auto sent = provisional_.find(result.window.end);
  const bool is_restated = result.window.end <= cursor_.through;
  const uint32_t last_revision = is_restated                  ? std::max(revision_max_, 1U)
                                 : sent == provisional_.end() ? 0
                                                              : sent->second.revision;
  // An empty window needs a message only to replace one that had rows.
  if (result.rows.rows > 0 || window_version->is_paged() || result.error || last_revision > 0) {
    const Delivery delivery{window_version, nullptr, last_revision + 1, as_given(next), options_.json};
    if (window_version->is_paged()) {
      try {
        co_await send_pages(delivery);
      } catch (const Error& error) {
        // A window that has been begun cannot be begun again, nor followed by another.
        if (stage_ == Stage::kWithinWindow) outbox_.fail(error);
        throw;
      }
    } else {
      const bool more_follows =
          priority == Priority::kPane && channel_->result_log().final_after(next.through);
      co_await post(delivery, priority, more_follows);
    }
    revision_max_ = std::max(revision_max_, delivery.revision);
  }
  if (is_restated) {
    cursor_.restating_through = next.restating_through;
  } else {
    advance(next.through);
  }
}

Task<> ViewSubscription::send_pages(Delivery delivery) {
  for (PageReader pages(context_, view_, delivery.window_version); pages.has_more();) {
    co_await outbox_.wait_for_room();
    delivery.window_version = std::make_shared<WindowVersion>(co_await pages.next());
    delivery.more = pages.has_more();
    const Posted posted = co_await post(delivery, Priority::kScan);
    if (posted == Posted::kNothing) continue;
    stage_ = posted == Posted::kPart ? Stage::kWithinWindow : Stage::kBetweenWindows;
    if (posted == Posted::kEnd) co_return;  // Also if the window has failed.
  }
}

// Events for which other subscribers have left no memory wait on disk.
Task<ViewSubscription::Posted> ViewSubscription::post(Delivery delivery, Priority priority,
                                                      bool more_follows) {
  const bool is_for_all = priority != Priority::kScan && !options_.filter;
  for (Turns::Turn with_memory;;) {
    std::vector<EventPtr> events = co_await renderer_->events_for(delivery, priority);
    with_memory = nullptr;
    if (events.empty()) co_return Posted::kNothing;
    const Posted posted = events.back()->more ? Posted::kPart : Posted::kEnd;
    if (outbox_.admits(events, is_for_all)) {
      for (EventPtr& event : events) outbox_.add(std::move(event), more_follows);
      co_return posted;
    }
    events.clear();
    if (!outbox_.has_room()) {
      co_await outbox_.wait_for_room();
      continue;
    }
    try {
      co_await outbox_.add(renderer_->spool_for(delivery, priority), view_->def);
      co_return posted;
    } catch (const Error& error) {
      spdlog::debug("a subscriber's events cannot wait on disk: {}", error.message());
    }
    with_memory = co_await outbox_.backlog().wait_for_memory();
  }
}

Cursor ViewSubscription::as_given(Cursor cursor) const {
  cursor.cluster = context_.catalog.state()->cluster;
  if (retained_from_ > kUsableTime.begin &&
      cursor.through < view_->windows.last_starting_by(retained_from_ - 1us).end)
    cursor.claims_from = retained_from_;
  return cursor;
}

void ViewSubscription::advance(Timestamp through) {
  cursor_.through = through;
  provisional_.erase(provisional_.begin(), provisional_.upper_bound(through));
}

// Sends the first provisional window that the subscriber has an older window version of. False if there is
// none.
Task<bool> ViewSubscription::send_revision() {
  for (const auto& [end, latest] : channel_->result_log().provisional()) {
    const SharedWindowVersion window_version = latest;  // The result log may change meanwhile.
    if (end <= cursor_.through) continue;
    Sent& sent = provisional_[end];
    if (sent.window_version == window_version) continue;
    co_await revise(sent, window_version);
    co_return true;
  }
  // Windows that the result log has given up revising need only their revision numbers.
  for (auto& [end, sent] : provisional_) {
    if (end < channel_->result_log().revised_from()) sent.window_version = nullptr;
  }
  co_return false;
}

Task<> ViewSubscription::revise(Sent& sent, SharedWindowVersion window_version) {
  const Delivery delivery{window_version, sent.window_version, sent.revision + 1, as_given(cursor_),
                          options_.json};
  if (sent.window_version || window_version->result.rows.rows > 0 || window_version->result.error) {
    if (co_await post(delivery, Priority::kRevision) != Posted::kNothing) sent.revision = delivery.revision;
  }
  sent.window_version = std::move(window_version);
}

void ViewSubscription::report_progress() {
  if (context_.views.successor_of(*view_)) {
    if (channel_) channel_->changed().notify();  // The mergers no longer will.
  } else if (!context_.views.exists(view_->id())) {
    return outbox_.fail(Error(sqlstate::kUndefinedTable, "view \"{}\" has been dropped", view_->def->name));
  }
  if (stage_ == Stage::kWithinWindow) return;
  Event progress{.type = Event::Type::kProgress, .view = view_->def, .waiting_for = {"table clock"}};
  try {
    const std::shared_ptr<partition::ClockFollower> clock = context_.partitions.clock(view_->table());
    progress.watermark = clock->reading().marks.watermark;
    progress.waiting_for = waiting_for(*clock, channel_.get());
    if (stage_ != Stage::kStarting) note_retention(clock->reading().marks);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
  }
  if (stage_ != Stage::kStarting) {
    reported_through_ = cursor_.through;
    progress.cursor = as_given(cursor_).to_string();
    const Timestamp closed = closed_through_ = std::max(closed_through_, channel_->result_log().through());
    const Timestamp through = closed_through(view_->windows, std::min(cursor_.through, closed));
    if (through != kBeginningOfTime) progress.final_through = through - view_->plan.window.lag();
    // This node may hear from the merger before it does from the clock.
    if (closed != kBeginningOfTime)
      progress.watermark = std::max(progress.watermark.value_or(closed), closed);
  }
  outbox_.add(render_progress(std::move(progress), options_.json));
}

}  // namespace millrace::window
