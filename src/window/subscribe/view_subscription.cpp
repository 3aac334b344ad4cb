#include "window/subscribe/view_subscription.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "base/handle.h"
#include "base/stoppable.h"
#include "catalog/model/rollups.h"
#include "format/print.h"
#include "partition/clock/client.h"
#include "window/definition/marks.h"
#include "window/definition/milestone.h"
#include "window/definition/replacement.h"
#include "window/definition/stacking.h"
#include "window/subscribe/history_walk.h"
#include "window/subscribe/loss_follower.h"

namespace millrace::window {
namespace {

constexpr std::string_view kRetired = "72000";
constexpr Duration kRetryDelay = 200ms;
// One that resumes gets the changes that it missed before the history that it missed, unless they take
// longer.
constexpr Duration kChangesFirstFor = 2s;
// New finals wait for the search for an old one, and then for the way back from it.
constexpr Duration kSearchPatience = 5s;

std::vector<std::string> waiting_for(const catalog::State& state, const partition::ClockFollower& clock,
                                     const Channel* channel) {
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
  if (channel != nullptr && channel->result_log().is_suspended()) causes.emplace_back("processors");
  if (const auto lacked = channel != nullptr ? channel->result_log().lacked_dimension() : std::nullopt) {
    if (const partition::TablePtr dimension = catalog::find(state.tables, *lacked))
      causes.push_back("dimension " + dimension->name);
  }
  return causes;
}

Error clock_is_behind() { return {sqlstate::kUnavailable, "the table's clock is behind"}; }

Error foreign_cursor(const View& view) {
  return {sqlstate::kInvalidParameter, "the cursor is not from view \"{}\"", view.def->name};
}

}  // namespace

ViewSubscription::ViewSubscription(const Context& context, Channels& channels, Outbox& outbox,
                                   SharedView view, Options options)
    : context_(context),
      channels_(channels),
      outbox_(outbox),
      view_(std::move(view)),
      after_(options.after),
      from_(options.from),
      began_after_(options.from.value_or(kBeginningOfTime)),
      chose_beginning_(options.chose_beginning),
      sender_(context, outbox, std::move(options.sending)) {}

Task<> ViewSubscription::run() {
  while (true) {
    try {
      while (true) {
        co_await outbox_.wait_for_room();
        if (SharedView successor = context_.views.successor_of(*view_))
          co_await move_to(std::move(successor));
        if (stage_ == Stage::kStarting) co_await start();
        if (channel_->failure()) throw Error(*channel_->failure());
        if (stage_ == Stage::kFollowing && lacks_loss()) co_await stop_following(Stage::kMending);
        if (stage_ == Stage::kMending) {
          co_await mend();
        } else if (!co_await step()) {
          if (reported_through_ < sender_.cursor().through) report_progress();
          co_await channel_->changed().wait();
          co_await outbox_.backlog().pacer().wait(Pacer::For::kResults);
        }
      }
    } catch (const Error& error) {
      if (!may_pass(error) || outbox_.has_failed()) co_return outbox_.fail(error);
    }
    co_await sleep(context_.runtime, kRetryDelay);
  }
}

Task<> ViewSubscription::start() {
  partition::ClockState marks = (co_await latest_clock_reading(context_, view_->table())).marks;
  if (after_) {
    if (after_->replacement > view_->def->replacement) {
      or_throw(co_await context_.catalog.sync());
      if (context_.views.successor_of(*view_))
        throw Error(sqlstate::kUnavailable, "the view has been replaced");
      throw foreign_cursor(*view_);
    }
    const partition::Sighting seen{after_->clock_term, after_->through,
                                   std::max(after_->restated, after_->restating)};
    if (marks.restatements.has_forgotten(seen)) {
      co_await partition::recall(context_.router, view_->table(), seen);
      throw clock_is_behind();
    }
    // Until it is done, nobody knows whether the cursor's finals still stand.
    if (marks.restatements.has_unfinished_loss()) throw clock_is_behind();
  }
  co_await hear_input_cutoff(context_, *view_, marks);
  const Timestamp cutoff = input_cutoff(context_, *view_, marks);
  channel_ = channels_.join(view_, sender_.options().emit, marks, after_, [this] {
    const bool keeps_up = stage_ == Stage::kFollowing && (outbox_.has_room() || outbox_.is_reading());
    return keeps_up ? sender_.cursor().through : kEndOfTime;
  });
  Cursor cursor;
  Timestamp retained_from = cutoff;
  if (after_) {
    check_edges(*after_, marks);
    cursor = *after_;
    cursor.old_edges_through = kBeginningOfTime;
    retained_from = std::max(sender_.retained_from(), std::exchange(cursor.claims_from, kBeginningOfTime));
    const uint32_t claimed = std::max(cursor.restated, cursor.restating);
    if (claimed > marks.restatements.issued && context_.partitions.clock(view_->table())->in_touch()) {
      // `marks` may be what this node last heard before the clock came back.
      const partition::ClockReading fresh = co_await partition::read_clock(context_.router, view_->table());
      if (fresh.marks.restatements.resumptions == marks.restatements.resumptions &&
          claimed > fresh.marks.restatements.issued)
        throw foreign_cursor(*view_);
    }
    if (claimed > marks.restatements.done) throw clock_is_behind();
  } else {
    const Timestamp through = from_ ? *from_ : co_await before_newest_final(marks.seal());
    cursor = {view_->def->id, std::clamp(through, kBeginningOfTime, kEndOfTime - 1us),
              marks.restatements.done};
    began_after_ = cursor.through;
  }
  // Retention cuts into no open window that it knows of. If one is cut, all were before this query came.
  if (cursor.through >= cutoff && marks.seal() > kUsableTime.begin &&
      view_->windows.first_ending_after(marks.seal()).begin < cutoff)
    retained_from = cutoff;
  sender_.begin(view_, *channel_, cursor, retained_from, after_.has_value());
  begin_following(marks);
}

// Before 0.6 a replacement could change a view's edges, and a subscriber kept the old windows until their
// records changed. A present window that overlaps them would count records twice, so the subscriber can go on
// only if it will never be sent one.
void ViewSubscription::check_edges(const Cursor& cursor, const partition::ClockState& marks) const {
  const Timestamp through =
      has_had_other_edges(*view_->def, cursor.replacement) ? cursor.through : cursor.old_edges_through;
  if (through <= std::max(began_after_, kUsableTime.begin) || through < sender_.options().copies_from) return;
  Timestamp shown_from = input_cutoff(context_, *view_, marks);
  if (const partition::RollupMark* rollup = marks.rollups.of_view(view_->def->plan_id())) {
    const Timestamp cutoff = context_.partitions.clock(rollup->saved_in)->reading().marks.cutoff;
    shown_from = std::min(shown_from, saved_from(view_->windows, *rollup, cutoff));
  }
  if (through <= shown_from) return;
  throw Error(kRetired, "view \"{}\" was given other windows after those through {} had been sent",
              view_->def->name, format::to_rfc3339(micros(through - view_->plan.window.lag())));
}

// The newest final is that of the last closed window that has records, which may be long ago.
Task<Timestamp> ViewSubscription::before_newest_final(Timestamp watermark) {
  if (watermark == kBeginningOfTime) co_return watermark;
  const Windows& windows = view_->windows;
  Timestamp newest = closed_through(windows, watermark);
  // Usually it is the last closed window, and the channel shows that without asking every partition.
  while (channel_->result_log().through() < newest && context_.views.exists(view_->id()))
    co_await channel_->changed().wait();
  if (sender_.options().policy) {
    newest = co_await newest_visible(newest);
  } else if (!channel_->result_log().final_after(newest - 1us)) {
    if (const std::optional<Timestamp> end = co_await channels_.records_end(view_->table(), newest))
      newest = std::min(newest, windows.last_starting_by(*end - 1us).end);
  }
  co_return closed_through(windows, newest - 1us);
}

// The end of the last window, up to `closed`, that has a row which the policy shows. Otherwise `closed`,
// since the end of the records would tell of hidden ones.
Task<Timestamp> ViewSubscription::newest_visible(Timestamp closed) {
  const auto is_visible = [&](WindowResult result) {
    return offload_stoppable(context_.runtime, Priority::kScan,
                             [view = view_, policy = sender_.options().policy, result = std::move(result)] {
                               return digest_of(*view, std::optional<expr::Evaluator>(policy), result) != 0;
                             });
  };
  const SharedWindowVersion last = channel_->result_log().final_after(closed - 1us);
  if (last && co_await is_visible(last->result)) co_return closed;

  Timestamp found = closed;
  Signal searched(context_.runtime);
  bool is_done = false;
  const auto search = [&]() -> Task<> {
    try {
      const ReadRequest request{view_->def, {.end = closed + 1us}, true, true, false, true};
      WindowReader reader(context_, view_, request);
      while (const std::optional<WindowResult> result = co_await reader.next()) {
        if (!co_await is_visible(*result)) continue;
        found = result->window.end;
        break;
      }
    } catch (const Error& error) {
      spdlog::debug("a subscriber's newest final could not be found: {}", error.message());
    }
    is_done = true;
    searched.notify();
  };
  TaskScope tasks;
  tasks.spawn(guarded(context_.runtime, search()));
  if (!is_done) co_await searched.wait_for(kSearchPatience);
  co_return found;
}

// `marks` has every restatement that the cursor claims.
void ViewSubscription::begin_following(const partition::ClockState& marks) {
  const Cursor& cursor = sender_.cursor();
  last_loss_ = last_loss(cursor.restated, marks);
  last_erasure_ = last_erasure(marks);
  if (last_loss(marks.restatements.done, marks) > cursor.restated) {
    stage_ = Stage::kMending;
    return;
  }
  if (cursor.restating == 0 && cursor.restated < marks.restatements.done)
    sender_.begin_restatement(marks.restatements.done);
  history_waits_until_ = context_.runtime.now() + kChangesFirstFor;
  if (after_) passed_through_ = marks.seal();
  // The cursor may be amid an older restatement, and the result log's finals may still have erased rows.
  const EndSet altered =
      changed_windows(*context_.catalog.state(), *view_, marks,
                      {.through = std::max({cursor.restated, cursor.restating, last_erasure_})}, Copy::kSent)
          .ends();
  history_through_ = altered.empty() ? kBeginningOfTime : altered.hull().end - 1us;
  changes_.emplace(
      context_, view_, *channel_, outbox_, sender_,
      ChangeFollower::Start{began_after_, chose_beginning_, after_ ? marks.restatements.issued + 1 : 0});
  stage_ = Stage::kFollowing;
}

Task<> ViewSubscription::stop_following(Stage next) {
  const Turns::Turn pause = co_await sender_.pause();
  changes_.reset();
  stage_ = next;
}

// The provisional rows that the subscriber has are taken back, and it goes on behind its last final.
Task<> ViewSubscription::move_to(SharedView successor) {
  if (stage_ != Stage::kStarting) {
    co_await stop_following(Stage::kStarting);
    after_ = sender_.cursor();
    after_->clock_term = Cursor::kUnknownTerm;
  }
  co_await sender_.withdraw_revisions();
  // A node that still runs 0.5.1 allows this.
  if (successor->plan.window != view_->plan.window)
    throw Error(kRetired, "view \"{}\" was given other windows", view_->def->name);
  view_ = std::move(successor);
}

bool ViewSubscription::lacks_loss() const {
  const partition::ClockState& marks = channel_->marks();
  return std::max(channel_->result_log().last_loss(), last_loss(marks.restatements.done, marks)) >
         sender_.cursor().restated;
}

std::optional<Timestamp> ViewSubscription::first_behind_erasure() const {
  return sender_.first_behind_erasure(channel_->result_log(), last_erasure(channel_->marks()));
}

bool ViewSubscription::has_followed(uint32_t restated) const {
  return changes_ && changes_->followed() >= restated && !first_behind_erasure();
}

void ViewSubscription::hurry_changes() {
  if (changes_) changes_->hurry();
}

Task<> ViewSubscription::mend() {
  const partition::ClockState marks = (co_await latest_clock_reading(context_, view_->table())).marks;
  if (last_loss(marks.restatements.done, marks) <= sender_.cursor().restated) throw clock_is_behind();
  co_await follow_losses(context_, view_, *channel_, outbox_, sender_, marks,
                         {began_after_, from_, chose_beginning_});
  closed_through_ = std::min(closed_through_, sender_.cursor().through);
  begin_following(marks);
}

// False if there is nothing to do until the channel changes.
Task<bool> ViewSubscription::step() {
  const ResultLog& result_log = channel_->result_log();
  const Timestamp through = sender_.cursor().through;
  if (result_log.last_loss() < last_loss_) co_return false;
  if (through >= result_log.through()) {
    if (needs_new_cursor()) {
      const bool was_reported =
          closed_through(view_->windows, through) <= std::max(reported_through_, passed_through_);
      if (was_reported) changes_->note_restated(closed_through(view_->windows, through));
      is_renewing_cursor_ = true;
      const std::shared_ptr<void> renewing = on_release([this] { is_renewing_cursor_ = false; });
      co_await sender_.renew_cursor(was_reported ? Status::kRestated : Status::kFinal);
      co_return true;
    }
    if (sender_.options().emit != Emit::kAll) co_return false;
    if (const std::optional<Timestamp> end = first_behind_erasure()) {
      co_await sender_.withdraw_revision(*end, Status::kIncomplete);
      co_return true;
    }
    // A window that progress may have passed is not revised, or a final would have to follow.
    co_return co_await sender_.send_revision(result_log, passed_through_, last_erasure_);
  }
  const Timestamp live_from = std::clamp(history_through_, result_log.from(), result_log.through());
  if (through < live_from) {
    co_await send_history(live_from);
  } else if (const SharedWindowVersion final = result_log.final_after(through)) {
    co_await send_live(final);
  } else {
    co_await sender_.pass_empty(result_log.through());
  }
  co_return true;
}

// A window that progress has passed must not come as a final. It has rows only by a change, which no
// restatement may have yet. Progress did not pass the first window that had rows all along.
Task<> ViewSubscription::send_final(SharedWindowVersion final, Priority priority, bool more_follows) {
  const WindowResult& result = final->result;
  if (result.window.end <= passed_through_ && result.status == Status::kFinal &&
      (result.rows.rows > 0 || final->is_paged())) {
    const std::vector<partition::Change> later =
        co_await channels_.changes_after(view_->table(), channel_->marks().restatements.done);
    if (is_restated(result.window, channel_->marks(), Dependencies::of(*view_)) ||
        changed_windows(*view_, later, Copy::kSent).ends().contains(result.window.end)) {
      final = as_restated(*final);
    } else {
      passed_through_ = kBeginningOfTime;
    }
  }
  if (final->result.window.end <= passed_through_ && final->result.status == Status::kRestated)
    changes_->note_restated(final->result.window.end);
  changes_->note_version(*final);
  co_await sender_.send_final(std::move(final), priority, more_follows);
}

Task<> ViewSubscription::send_live(SharedWindowVersion final) {
  const Timestamp end = final->result.window.end;
  const Instant began = context_.runtime.now();
  try {
    co_await send_final(final, Priority::kPane, channel_->result_log().final_after(end) != nullptr);
    log_milestone("sent", end, context_.runtime.now() - began);
  } catch (const Error&) {
    history_through_ = std::max(history_through_, end);
    throw;
  }
}

Task<> ViewSubscription::send_history(Timestamp through) {
  const Cursor& cursor = sender_.cursor();
  while (cursor.restating != 0 && context_.runtime.now() < history_waits_until_)
    co_await sender_.advanced().wait_until(history_waits_until_);
  HistoryWalk walk{
      cursor.through, through, {std::max(cursor.restated, cursor.restating), sender_.sends_rows()}};
  changes_->note_read(through);
  walk.send = [this](SharedWindowVersion final) {
    log_milestone("read_again", final->result.window.end);
    return send_final(std::move(final), Priority::kScan);
  };
  walk.on_retired = [this, retained_from = sender_.retained_from()](TimeRange last) -> Task<> {
    if (last.begin < retained_from) co_return;
    throw Error(kRetired, "retention has removed windows of view \"{}\" that the subscriber has not had",
                view_->def->name);
  };
  walk.is_overtaken = [this] { return lacks_loss(); };
  if (co_await walk.run(context_.runtime, *channel_, outbox_)) co_await sender_.pass_empty(through);
}

// A cursor is of no use once retention has cut into the window after it, even if that had no rows. So the
// subscriber of a quiet view is given a new one while the old has half of the retention left.
bool ViewSubscription::needs_new_cursor() const {
  const std::optional<Timestamp> given = sender_.given_through();
  const Timestamp through = sender_.cursor().through;
  if (!given || through > channel_->result_log().through() ||
      closed_through(view_->windows, through) <=
          std::max({*given, began_after_, sender_.cursor().former_rows_through}))
    return false;
  // That window has had no message because retention had cut into it, and not for lack of rows.
  if (view_->windows.last_ending_by(through).begin < sender_.retained_from()) return false;
  const std::shared_ptr<const catalog::State> state = context_.catalog.state();
  const partition::TablePtr table = catalog::find(state->tables, view_->table());
  if (!table) return false;
  const TimeRange next = view_->windows.first_ending_after(std::max(*given, kUsableTime.begin));
  const auto is_ageing = [&](std::optional<Duration> retention) {
    return retention && next.begin + *retention / 2 < channel_->clock().time().earliest;
  };
  if (!is_ageing(table->options.retention) && next.begin >= view_->def->whole_from(channel_->marks().cutoff))
    return false;
  const partition::TablePtr saved = catalog::saved_windows_of(*state, view_->def->id);
  return !saved || is_ageing(saved->rollup->retention);
}

void ViewSubscription::report_progress() {
  if (context_.views.successor_of(*view_)) {
    if (channel_) channel_->changed().notify();  // The mergers no longer will.
  } else if (!context_.views.exists(view_->id())) {
    return outbox_.fail(Error(sqlstate::kUndefinedTable, "view \"{}\" has been dropped", view_->def->name));
  }
  if (sender_.is_within_window() || is_renewing_cursor_) return;
  Event progress{.type = Event::Type::kProgress, .view = view_->def, .waiting_for = {"table clock"}};
  try {
    const std::shared_ptr<partition::ClockFollower> clock = context_.partitions.clock(view_->table());
    progress.watermark = clock->reading().marks.watermark;
    progress.waiting_for = waiting_for(*context_.catalog.state(), *clock, channel_.get());
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
  }
  if (stage_ == Stage::kStarting) {
    if (sender_.options().emit == Emit::kChanges)
      progress.restatement = after_ ? std::max(after_->restated, after_->restating) : 0;
    return outbox_.add(render_notice(std::move(progress), sender_.options().json));
  }
  if (needs_new_cursor() || first_behind_erasure()) channel_->changed().notify();
  reported_through_ = sender_.cursor().through;
  const Timestamp closed = closed_through_ = std::max(closed_through_, channel_->result_log().through());
  const Timestamp through = closed_through(view_->windows, std::min(reported_through_, closed));
  if (through != kBeginningOfTime) progress.final_through = through - view_->plan.window.lag();
  // This node may hear from the merger before it does from the clock.
  if (closed != kBeginningOfTime) progress.watermark = std::max(progress.watermark.value_or(closed), closed);
  sender_.send_progress(std::move(progress));
}

}  // namespace millrace::window
