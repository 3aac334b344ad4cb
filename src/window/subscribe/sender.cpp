#include "window/subscribe/sender.h"

#include <spdlog/spdlog.h>

#include "window/definition/end_set.h"
#include "window/subscribe/paged_window.h"

namespace millrace::window {
namespace {

constexpr Duration kReadingPatience = 100ms;
// It remembers the windows of restate_within, and a few more that the watermark may pass meanwhile.
constexpr int64_t kWindowsRememberedMax = 4096;
constexpr int64_t kWindowsRememberedBeyond = 64;
constexpr int kEmptyWindowsMax = 10'000;
constexpr size_t kPatchesMax = 256;
// No period begins earlier, since clients could not parse it.
constexpr Timestamp kYearOne = std::chrono::sys_days(std::chrono::year(1) / 1 / 1);

SharedWindowVersion empty_window(TimeRange window, Status status) {
  return std::make_shared<WindowVersion>(WindowResult{window, status});
}

bool has_given_up(const ResultLog& result_log, Timestamp end) {
  return end < result_log.revised_from() && !result_log.provisional().contains(end);
}

SentWindow::State state_after(bool has_failed) {
  return has_failed ? SentWindow::State::kInDoubt : SentWindow::State::kSent;
}

}  // namespace

TimeRange whole_days(TimeRange times) {
  return {std::max(floor_to(times.begin, 24h), kBeginningOfTime), floor_to(times.end - 1us, 24h) + 24h};
}

Sender::Sender(const Context& context, Outbox& outbox, Options options)
    : context_(context),
      outbox_(outbox),
      options_(std::move(options)),
      advanced_(context.runtime),
      sent_(context.runtime),
      posting_(context.runtime, 1) {}

void Sender::begin(SharedView view, Channel& channel, Cursor cursor, Timestamp retained_from,
                   bool is_resumed) {
  view_ = std::move(view);
  clock_ = context_.partitions.clock(view_->table());
  channel_ = &channel;
  renderer_ = channel.renderer(outbox_.backlog(), view_, options_.filter);
  cursor_ = cursor;
  cursor_.replacement = view_->def->replacement;
  if (is_resumed && cursor.replacement != cursor_.replacement && kUsableTime.contains(cursor_.through))
    cursor_.former_rows_through = std::max(cursor_.former_rows_through, cursor_.through);
  retained_from_ = retained_from;
  if (is_resumed && !given_through_) given_through_ = cursor.through;
  restatement_ = std::max(cursor.restated, cursor.restating);
  forget_windows();
}

void Sender::forget_windows() {
  const int64_t within =
      keeps_copy() ? kWindowsRememberedMax : view_->restate_within() / view_->plan.window.slide;
  sent_.begin(cursor_.through, std::min(within, kWindowsRememberedMax) + kWindowsRememberedBeyond);
}

Task<Turns::Turn> Sender::take_turn() {
  Turns::Turn turn = co_await posting_.take();
  restatement_ = std::max(cursor_.restated, cursor_.restating);
  co_return turn;
}

Delivery Sender::delivery_of(SharedWindowVersion window_version, uint32_t revision,
                             const Cursor& next) const {
  Delivery delivery{std::move(window_version), nullptr, revision, as_given(next), options_.json};
  delivery.deflates = options_.deflates;
  delivery.notes_failure = options_.policy.has_value();
  if (options_.emit == Emit::kChanges) delivery.restatement = restatement_;
  return delivery;
}

Cursor Sender::as_given(Cursor cursor) const {
  cursor.cluster = context_.catalog.state()->cluster;
  // It may be the end of a window in which only hidden rows have changed.
  if (options_.policy) cursor.restating_through = kBeginningOfTime;
  // A reading that is behind the cursor may have missed a resumption too.
  const partition::ClockState& marks = clock_->reading().marks;
  const bool is_covered = cursor.through <= marks.seal() &&
                          std::max(cursor.restated, cursor.restating) <= marks.restatements.issued;
  cursor.clock_term = is_covered ? marks.restatements.resumed_in() : Cursor::kUnknownTerm;
  if (retained_from_ > kUsableTime.begin &&
      cursor.through < view_->windows.last_starting_by(retained_from_ - 1us).end)
    cursor.claims_from = retained_from_;
  return cursor;
}

Task<> Sender::send_final(SharedWindowVersion window_version, Priority priority, bool more_follows) {
  const WindowResult& result = window_version->result;
  const Timestamp end = result.window.end;
  // The final has overtaken this node's reading, without which its cursor could show no loss.
  if (clock_->reading().marks.seal() < end) co_await clock_->changed().wait_for(kReadingPatience);
  const Turns::Turn turn = co_await take_turn();
  co_await close_emptied(end - 1us);
  retained_from_ = std::min(retained_from_, result.window.begin);
  const auto revised = provisional_.find(end);
  const uint32_t last_revision = revised == provisional_.end() ? 0 : revised->second.revision;
  // An empty window needs a message only to replace one that had rows.
  if (result.rows.rows > 0 || window_version->is_paged() || result.error || last_revision > 0) {
    Cursor next = cursor_;
    next.through = end;
    Delivery delivery = delivery_of(window_version, last_revision + 1, next);
    if (last_revision == 0 && !options_.gives_empty_finals) delivery.known_digest = 0;
    if (!co_await send_closed(std::move(delivery), priority, more_follows))
      sent_.note({.end = end, .digest = 0});
  }
  advance(end);
}

Task<> Sender::pass_empty(Timestamp through) {
  if (!provisional_.empty() && provisional_.begin()->first <= through) {
    const Turns::Turn turn = co_await take_turn();
    co_await close_emptied(through);
  }
  advance(through);
}

// These have lost all their records since they were revised. The caller has the turn.
Task<> Sender::close_emptied(Timestamp through) {
  while (!provisional_.empty() && provisional_.begin()->first <= through) {
    Cursor next = cursor_;
    next.through = provisional_.begin()->first;
    if (const uint32_t revision = provisional_.begin()->second.revision; revision > 0) {
      const SharedWindowVersion final =
          empty_window(view_->windows.last_ending_by(next.through), Status::kFinal);
      co_await send_closed(delivery_of(final, revision + 1, next), Priority::kPane);
    }
    advance(next.through);
  }
}

void Sender::advance(Timestamp through) {
  cursor_.through = through;
  provisional_.erase(provisional_.begin(), provisional_.upper_bound(through));
  advanced_.notify();
}

Task<> Sender::renew_cursor(Status status) {
  const Turns::Turn turn = co_await take_turn();
  const TimeRange window = view_->windows.last_ending_by(cursor_.through);
  if (window.end <= given_through_) co_return;
  co_await send_closed(delivery_of(empty_window(window, status), 1, cursor_), Priority::kPane);
}

void Sender::begin_restatement(uint32_t number) {
  if (std::exchange(cursor_.restating, number) != number) cursor_.restating_through = kBeginningOfTime;
}

void Sender::restate_through(Timestamp through) { cursor_ = after_restated(through); }

void Sender::end_restatement() {
  cursor_.restated = std::exchange(cursor_.restating, 0);
  cursor_.restating_through = kBeginningOfTime;
  advanced_.notify();
}

Cursor Sender::after_restated(Timestamp end) const {
  Cursor next = cursor_;
  if (next.restating != 0) next.restating_through = std::max(next.restating_through, end);
  return next;
}

// Rows that do not show their groups can be replaced only by `replaced`, which JSON alone has.
bool Sender::sends_rows() const {
  return options_.emit == Emit::kChanges && (options_.json || shows_groups(view_->plan));
}

TimeRange Sender::sent_even_if_empty(TimeRange ends) const {
  ends = intersection(ends, {.begin = ends.end - kEmptyWindowsMax * view_->plan.window.slide});
  return keeps_copy() ? intersection(ends, {.begin = first_copied()}) : ends;
}

TimeRange Sender::emptied_in_bulk(TimeRange ends) const {
  return intersection(ends, {keeps_copy() ? first_copied() : kEndOfTime, sent_even_if_empty(ends).begin});
}

Task<bool> Sender::send_restated(SharedWindowVersion window_version, std::function<void()> check) {
  const Timestamp end = window_version->result.window.end;
  if (options_.before_change) co_await options_.before_change(end);
  bool differs = true;
  if (window_version->is_paged() && sent_.find(end).digest) {
    const uint64_t digest = co_await digest_of_pages(window_version);
    differs = digest != sent_.find(end).digest;
  }
  if (differs) {
    const Turns::Turn turn = co_await take_turn();
    if (check) check();
    const SentWindow had = sent_.find(end);  // Only now, since a notice may have come meanwhile.
    Delivery delivery = delivery_of(window_version, had.revision + 1, after_restated(end));
    delivery.is_restated = true;
    if (!window_version->is_paged()) {
      delivery.known_digest = had.digest;
      if (had.has_baseline()) {
        delivery.previous = *had.baseline;
        for (const auto& [before, after] : had.patches)
          delivery.patches.push_back({window_version->result.window, *before, *after});
      }
    }
    differs = co_await send_closed(std::move(delivery), Priority::kScan);
  }
  restate_through(end);
  co_return differs;
}

bool Sender::has_baseline(Timestamp end) const { return sent_.find(end).has_baseline(); }

// The mergers may repeat a change that the subscriber has, which is harmless only if rows show their groups.
// A window from before the subscription resumed may have failed by its filter.
bool Sender::can_take_rows(Timestamp end, Timestamp began_after) const {
  const SentWindow had = sent_.find(end);
  if (!sends_rows() || !shows_groups(view_->plan) || had.state == SentWindow::State::kInDoubt ||
      end <= unsure_through())
    return false;
  return had.state == SentWindow::State::kSent || (end > began_after && !options_.filter);
}

Task<bool> Sender::send_rows(std::vector<WindowChange> changes) {
  const Timestamp end = changes.back().window.end;
  if (options_.before_change) co_await options_.before_change(end);
  const Turns::Turn turn = co_await take_turn();
  const SentWindow had = sent_.find(end);
  if (had.state == SentWindow::State::kInDoubt) co_return false;
  Delivery delivery = delivery_of(changes.back().after, had.revision + 1, after_restated(end));
  delivery.is_restated = true;
  // The rows that differ from none are all that there are, so a window's first message is whole.
  if (had.revision == 0) {
    delivery.known_digest = 0;
  } else {
    delivery.previous = changes.back().before;
    if (had.was_compared && had.has_baseline()) delivery.had = *had.baseline;
  }
  if (changes.size() > 1) delivery.changes = changes;
  const Posted posted = co_await post(delivery, Priority::kRevision);
  if (posted.reach != Posted::Reach::kNothing) {
    SentWindow sent{.end = end, .revision = delivery.revision, .state = state_after(posted.has_failed)};
    if (!posted.has_failed && (had.revision == 0 || had.has_baseline()) && had.patches.size() < kPatchesMax) {
      Baselines& baselines = outbox_.backlog().baselines();
      sent.baseline =
          had.revision == 0 ? baselines.keep(empty_window(changes[0].window, Status::kFinal)) : had.baseline;
      sent.patches = had.patches;
      for (const WindowChange& change : changes)
        sent.patches.emplace_back(baselines.keep(change.before), baselines.keep(change.after));
    }
    sent_.note(std::move(sent));
  }
  restate_through(end);
  co_return true;
}

TimeRange Sender::as_announced(TimeRange period) const {
  if (!options_.policy) return period;
  const Duration lag = view_->plan.window.lag();
  const TimeRange days = whole_days({period.begin - lag, period.end - lag});
  return {days.begin + lag, std::min(days.end + lag, std::max(period.end, cursor_.through))};
}

Task<> Sender::send_changed(TimeRange period, Timestamp restating_through) {
  const Turns::Turn turn = co_await take_turn();
  restate_through(restating_through);
  period = as_announced(period);
  sent_.doubt({period.begin + 1us, period.end + 1us});
  if (period.end > kYearOne) period.begin = std::max(period.begin, kYearOne + view_->plan.window.lag());
  notify({.type = Event::Type::kChanged, .window = period});
}

Task<> Sender::send_emptied(TimeRange ends) {
  if (is_empty(ends) || is_empty(view_->windows.trimmed(ends))) co_return;
  const Turns::Turn turn = co_await take_turn();
  sent_.doubt(ends);
  notify({.type = Event::Type::kEmptied, .window = view_->plan.window.shown(ends)});
}

Task<> Sender::withdraw(TimeRange window) {
  const Turns::Turn turn = co_await take_turn();
  const uint32_t revision = sent_.find(window.end).revision + 1;
  co_await send_closed(delivery_of(empty_window(window, Status::kRestated), revision, cursor_),
                       Priority::kScan);
}

Task<> Sender::go_back_to(Timestamp through) {
  const Turns::Turn turn = co_await take_turn();
  cursor_.through = through;
  cursor_.former_rows_through = std::min(cursor_.former_rows_through, through);
  if (given_through_) given_through_ = std::min(*given_through_, through);
}

void Sender::notify(Event event) {
  event.view = view_->def;
  if (event.type == Event::Type::kChanged) {
    event.window = view_->plan.window.shown(event.window);
    given_through_ = cursor_.through;
  }
  event.cursor = as_given(cursor_).to_string();
  if (options_.emit == Emit::kChanges) event.restatement = restatement_;
  outbox_.add(render_notice(std::move(event), options_.json));
}

// The caller has the turn. False if there was nothing to tell.
Task<bool> Sender::send_closed(Delivery delivery, Priority priority, bool more_follows) {
  const SharedWindowVersion window_version = delivery.window_version;
  const Posted posted = co_await (window_version->is_paged() ? post_pages(delivery, priority)
                                                             : post(delivery, priority, more_follows));
  if (posted.reach == Posted::Reach::kNothing) co_return false;
  SentWindow sent{.end = window_version->result.window.end,
                  .revision = delivery.revision,
                  .state = state_after(posted.has_failed || posted.is_in_doubt),
                  .digest = posted.digest,
                  .was_compared = delivery.previous != nullptr};
  if (sends_rows() && sent.state == SentWindow::State::kSent)
    sent.baseline = outbox_.backlog().baselines().keep(window_version);
  sent_.note(std::move(sent));
  co_return true;
}

Task<uint64_t> Sender::digest_of_pages(SharedWindowVersion window_version) {
  uint64_t digest = 0;
  for (PageReader pages(context_, view_, window_version); pages.has_more();)
    digest += co_await renderer_->digest_of(co_await pages.next());
  co_return digest;
}

Task<Sender::Posted> Sender::post_pages(Delivery delivery, Priority priority) {
  const Timestamp end = delivery.window_version->result.window.end;
  const Required required{end,
                          std::max(restatement_, delivery.window_version->basis.restated),
                          sends_rows(),
                          false,
                          cursor_.restated,
                          true};
  PagedWindow pages(context_, *channel_, view_, delivery.window_version, priority, required);
  Posted all;
  try {
    for (delivery.more = true; delivery.more && all.reach != Posted::Reach::kEnd;) {
      co_await outbox_.wait_for_room();
      const SharedPages::Part part = co_await pages.next();
      delivery.window_version = part.rows;
      delivery.more = part.more;
      const Posted page = co_await post(delivery, priority);
      if (page.reach == Posted::Reach::kNothing) continue;
      all = {page.reach, page.has_failed, all.digest + page.digest};
      is_within_window_ = page.reach == Posted::Reach::kPart;
      delivery.known_digest.reset();  // The last page must end the window, even if it has no rows.
    }
  } catch (const Error& error) {
    // A window that has been begun cannot be begun again, nor followed by another.
    if (is_within_window_) outbox_.fail(as_resumable(error));
    throw;
  }
  // No merger has given out that version, so no row changes lead on from it.
  if (pages.was_read_again()) sent_.doubt({end, end + 1us});
  all.is_in_doubt = pages.was_read_again();
  co_return all;
}

// Events for which other subscribers have left no memory wait on disk.
Task<Sender::Posted> Sender::post(Delivery delivery, Priority priority, bool more_follows) {
  const bool is_for_all = priority != Priority::kScan && !options_.filter;
  const Timestamp through = delivery.cursor.through;
  // It would keep subscribers from sharing, and is shown only if a filter's error ends the window here.
  if (delivery.more && !options_.filter) delivery.cursor = {};
  Posted posted;
  for (Turns::Turn with_memory;;) {
    auto [events, digest] = co_await renderer_->events_for(delivery, priority);
    with_memory = nullptr;
    if (events.empty()) co_return {};
    posted = {events.back()->more ? Posted::Reach::kPart : Posted::Reach::kEnd,
              events.back()->error.has_value(), digest};
    if (outbox_.admits(events, is_for_all)) {
      for (EventPtr& event : events) outbox_.add(std::move(event), more_follows);
      break;
    }
    events.clear();
    if (!outbox_.has_room()) {
      co_await outbox_.wait_for_room();
      continue;
    }
    try {
      co_await outbox_.add(renderer_->spool_for(delivery, priority), view_->def);
      break;
    } catch (const Error& error) {
      spdlog::debug("a subscriber's events cannot wait on disk: {}", error.message());
    }
    with_memory = co_await outbox_.backlog().wait_for_memory();
  }
  if (const WindowResult& result = delivery.window_version->result;
      posted.has_failed && delivery.notes_failure && is_closed(result.status))
    cursor_.note_failure(result.window.end);
  given_through_ = through;
  earliest_end_ = std::min(earliest_end_, delivery.window_version->result.window.end);
  co_return posted;
}

Task<bool> Sender::send_revision(const ResultLog& result_log, Timestamp ends_after, uint32_t last_erasure) {
  for (const auto& [end, latest] : result_log.provisional()) {
    const SharedWindowVersion window_version = latest;  // The result log may change meanwhile.
    if (end <= std::max(cursor_.through, ends_after) || window_version->basis.restated < last_erasure)
      continue;
    // It would lack the records that retention has taken, and its final would then say that it has no rows.
    if (window_version->result.window.begin < retained_from_) continue;
    Revised& revised = provisional_[end];
    if (revised.window_version == window_version) continue;
    const Turns::Turn turn = co_await take_turn();
    co_await revise(revised, window_version);
    co_return true;
  }
  for (auto& [end, revised] : provisional_) {
    if (!revised.window_version || !has_given_up(result_log, end)) continue;
    if (revised.rows_as_of) revised.baseline = outbox_.backlog().baselines().keep(revised.window_version);
    revised.window_version = nullptr;
  }
  co_return false;
}

std::optional<Timestamp> Sender::first_behind_erasure(const ResultLog& result_log, uint32_t erasure) const {
  for (const auto& [end, revised] : provisional_) {
    if (revised.rows_as_of.value_or(erasure) < erasure && has_given_up(result_log, end)) return end;
  }
  return std::nullopt;
}

Task<> Sender::withdraw_revision(Timestamp end, Status status) {
  const Turns::Turn turn = co_await take_turn();
  Revised& revised = provisional_.at(end);
  const SharedWindowVersion had = revised.had();
  if (revised.has_unknown_rows || (revised.rows_as_of && !had)) {
    const Error error(
        sqlstate::kUnavailable,
        "provisional rows that this subscription has sent are void: drop those of open windows, "
        "and resume from its last cursor");
    outbox_.fail(error);
    throw Error(error);
  }
  if (!had) co_return;
  WindowResult none = slice_of(had->result, 0, 0);
  none.error.reset();
  none.status = status;
  co_await revise(revised, std::make_shared<WindowVersion>(std::move(none)));
  revised.window_version = nullptr;
}

Task<> Sender::withdraw_revisions() {
  for (const auto& [end, revised] : provisional_) {
    const SharedWindowVersion had = revised.had();
    co_await withdraw_revision(end, had ? had->result.status : Status::kProvisional);
  }
}

Task<> Sender::revise(Revised& revised, SharedWindowVersion window_version) {
  Delivery delivery = delivery_of(window_version, revised.revision + 1, cursor_);
  delivery.previous = revised.had();
  revised.has_unknown_rows |= revised.rows_as_of && !delivery.previous;
  const bool has_rows = window_version->result.rows.rows > 0;
  if (delivery.previous || has_rows || window_version->result.error) {
    if ((co_await post(delivery, Priority::kRevision)).reach != Posted::Reach::kNothing)
      revised.revision = delivery.revision;
  }
  if (!revised.has_unknown_rows) {
    revised.rows_as_of =
        has_rows && revised.revision > 0 ? std::optional(window_version->basis.restated) : std::nullopt;
  }
  revised.baseline = nullptr;
  revised.window_version = std::move(window_version);
}

}  // namespace millrace::window
