#include "publication/sender.h"

#include "base/bugs.h"
#include "format/print.h"
#include "partition/host/host.h"
#include "publication/health.h"
#include "publication/saved_window_hold.h"
#include "publication/sequence.h"
#include "publication/topic_sink.h"
#include "publication/webhook_sink.h"
#include "window/definition/changed_windows.h"
#include "window/definition/cursor.h"
#include "window/definition/demands.h"
#include "window/definition/end_set.h"
#include "window/definition/marks.h"
#include "window/definition/view.h"

namespace millrace::publication {
namespace {

using window::Cursor;
using window::Event;

constexpr Duration kSavingPeriod = 1s;
// How long the first batch waits for the windows in doubt, so that it is the same as its forerunner's last.
constexpr Duration kRepeatPatience = 3s;

}  // namespace

// From one claim to the next failure.
class Sender::Attempt {
 public:
  explicit Attempt(Sender& sender)
      : sender_(sender),
        surroundings_(sender.surroundings_),
        runtime_(sender.runtime_),
        def_(*sender.def_),
        checkpoint_(surroundings_.router, sender.table_, def_.id),
        saved_windows_(surroundings_.catalog, surroundings_.partitions, surroundings_.router, def_,
                       sender.table_),
        committed_(runtime_) {}

  // It ends only by throwing.
  Task<> run() {
    const std::shared_ptr<const catalog::State> state = surroundings_.catalog.state();
    const window::ViewPtr view = catalog::find(state->views, def_.view);
    if (!view) throw Error(sqlstate::kUndefinedTable, "its view has been dropped");
    format_ = std::make_shared<ViewFormat>(view);
    co_await window::announce_views(surroundings_.router, *state, sender_.table_);
    co_await checkpoint_.claim();
    sender_.status_.claim = checkpoint_.mark().progress.claim;
    cursor_ = first_cursor(state->cluster);
    const partition::ClockState marks =
        (co_await partition::read_clock(surroundings_.router, sender_.table_)).marks;
    co_await allow_for_loss(marks.restatements);
    cleared_through_ = cursor_.restated;
    note_delivered();

    sink_ = make_sink(fmt::format("millrace-{:016x}-{}", state->cluster, def_.id), marks.seal());
    in_doubt_ = co_await sink_->open(through());
    if (goes_to_kafka(def_)) sender_.status_.mode = checkpoint_.position().topic.is_log ? "append" : "upsert";
    // These cannot be computed again, so they stay as they are.
    const Timestamp first_claimed =
        std::max(through(), format_->shown(last_cut_by(cursor_.claims_from))) + 1us;
    in_doubt_.erase(in_doubt_.begin(), in_doubt_.lower_bound(first_claimed));
    sink_->start_over(first_claimed, *format_, cursor_.restated);
    last_end_ = in_doubt_.empty() ? through() : *in_doubt_.rbegin();
    // An accepted loss may have taken the position back.
    if (Timestamp& first_end = checkpoint_.position().first_end; !in_doubt_.empty())
      first_end = std::min(first_end, *in_doubt_.begin());
    // Only now, so that it has every restatement which an earlier sender has sent.
    subscription_ = surroundings_.windows.subscribe(
        {.views = {view},
         .emit = window::Emit::kChanges,
         .after = {cursor_.to_string()},
         .is_reading = [this] { return runtime_.now() - sender_.answered_at_ < window::kStall; },
         .copies_from = checkpoint_.position().first_end,
         .before_change = [this](Timestamp end) { return sink_->prepare(format_->shown(end)); }});
    std::vector<Task<>> tasks;
    tasks.push_back(deliver());
    tasks.push_back(keep_saving());
    tasks.push_back(saved_windows_.keep_releasing());
    tasks.push_back(await_eviction());
    co_await when_all(runtime_, std::move(tasks));
  }

 private:
  Cursor first_cursor(uint64_t cluster) {
    const std::string& saved = checkpoint_.position().cursor;
    Cursor cursor = saved.empty()
                        ? Cursor{.view = def_.view, .cluster = cluster, .clock_term = Cursor::kUnknownTerm}
                        : Cursor::parse(saved);
    cursor.through = std::max(cursor.through, def_.from);
    cursor.claims_from = std::max(cursor.claims_from, whole_from(def_.retained_from));
    cursor.began_after = def_.from;
    cursor.chose_beginning = true;
    // The destination may have later restatements than the one that was under way, and must not go back.
    cursor.restating = 0;
    cursor.restating_through = kBeginningOfTime;
    // So that a change brings its window whole, which takes away the keys that 0.5.0 may have sent.
    if (format_->has_former_keys() && window::kUsableTime.contains(cursor.through))
      cursor.former_rows_through = std::max(cursor.former_rows_through, cursor.through);
    return cursor;
  }

  // A loss of the table's clock takes the cursor back, perhaps to windows that were sent and have since
  // expired. Retention passes a window within the publication's hold only once that has been sent.
  Task<> allow_for_loss(const partition::RestatementLog& log) {
    partition::ClockFollower& clock = *sender_.clock_;
    if (std::ranges::none_of(log.losses_after(cursor_.restated), &partition::Loss::is_precaution)) co_return;
    co_await hear_through(log.losses.back().number);
    const Timestamp now = co_await latest_time();
    const Timestamp cutoff = clock.reading().marks.cutoff;
    const std::optional<Duration> kept = retention();
    if (checkpoint_.position().cursor.empty() ||
        (kept && cutoff > now - *kept - checkpoint_.mark().demand.hold(*kept)))
      cursor_.claims_from = std::max(cursor_.claims_from, whole_from(cutoff));
    // The cutoff was lost with it, and may take any time to come back.
    if (Position& position = checkpoint_.position(); kept && position.first_end == kEndOfTime)
      position.spared_before = whole_from(now - *kept);
  }

  Task<> hear_through(uint32_t restated) {
    partition::ClockFollower& clock = *sender_.clock_;
    while (clock.reading().marks.restatements.done < restated) co_await clock.changed().wait();
  }

  Task<Timestamp> latest_time() {
    partition::ClockFollower& clock = *sender_.clock_;
    while (!clock.time().is_known() || clock.time().latest == kEndOfTime)
      co_await clock.changed().wait_for(1s);
    co_return clock.time().latest;
  }

  std::optional<Duration> retention() const {
    return surroundings_.router.table(sender_.table_)->options.retention;
  }

  std::unique_ptr<Sink> make_sink(const std::string& id, Timestamp seal) {
    Sink::Observer& observer = sender_;
    if (!goes_to_kafka(def_)) {
      const auto advance = [this] {
        advance_sequence(checkpoint_.position(), def_.created_at,
                         surroundings_.catalog.state()->incarnations.size(), sender_.clock_->time().earliest);
      };
      return std::make_unique<WebhookSink>(runtime_, surroundings_.connectors,
                                           webhook_of(def_, surroundings_.vault),
                                           WebhookSink::Names{def_.name, id}, checkpoint_, advance, observer);
    }
    const size_t room =
        surroundings_.key_bytes_max / std::max<size_t>(surroundings_.catalog.state()->publications.size(), 4);
    const bool may_be_behind =
        !sender_.clock_->reading().marks.restatements.losses_after(cursor_.restated).empty();
    return std::make_unique<TopicSink>(
        runtime_,
        surroundings_.connectors.open_topic(
            {connection_of(def_, surroundings_.vault), def_.options.at(kTopic), id, room}),
        TopicSink::Options{
            .id = id,
            .topic = def_.options.at(kTopic),
            .mode = mode_of(def_),
            .has_sent = checkpoint_.position().first_end != kEndOfTime || may_be_behind,
            .may_be_behind = may_be_behind,
            .room = {room, surroundings_.windows.spill_space()},
            .closed_through = format_->shown(window::closed_through(format_->windows(), seal))},
        TopicSink::Progress{
            checkpoint_.position().topic, checkpoint_.position().topic_has_message,
            [this] { return format_->shown(Cursor::parse(checkpoint_.position().cursor).through); },
            [this] { return checkpoint_.save(); }, [this](TimeRange ends) { return vouch_for(ends); }},
        observer);
  }

  // The windows that may have lost rows since the cursor, by the changes through that restatement.
  window::EndSet reduced_ends(uint32_t restated) {
    if (!view_ || view_->def != format_->view())
      view_ = window::compile(format_->view(), *surroundings_.router.table(sender_.table_));
    const window::ChangedWindows changed =
        window::changed_windows(*surroundings_.catalog.state(), *view_, sender_.clock_->reading().marks,
                                {cursor_.restated, restated}, window::Copy::kSent);
    window::EndSet ends;
    if (changed.has_new_meaning || changed.reopened_after || cursor_.replacement != view_->def->replacement)
      ends.add({});
    ends.add({.end = format_->shown(cursor_.former_rows_through) + 1us});
    // A new record too can make a group fail HAVING, or push another out of the top.
    const bool selects_groups = view_->plan.having || view_->plan.top;
    for (const window::ChangedWindows::Stretch& stretch : changed.stretches) {
      if (stretch.may_remove_rows || selects_groups)
        ends.add({format_->shown(stretch.ends.begin), format_->shown(stretch.ends.end)});
    }
    return ends;
  }

  bool vouch_for(TimeRange ends) {
    if (reduced_ends(UINT32_MAX).overlaps(ends)) return false;
    vouched_for_.add(ends);
    return true;
  }

  // A window may have come with a change that had no number yet, and then does not come again for it.
  Task<> move_cursor(Cursor next) {
    if (!vouched_for_.empty() &&
        (next.restated > cursor_.restated || next.replacement != cursor_.replacement)) {
      co_await hear_through(next.restated);
      const window::EndSet reduced = reduced_ends(next.restated);
      if (std::ranges::any_of(vouched_for_.ranges(), [&](TimeRange ends) { return reduced.overlaps(ends); }))
        throw Error(sqlstate::kUnavailable, "a window has changed whose messages Kafka may have deleted");
    }
    cursor_ = next;
  }

  Timestamp through() const { return format_->shown(cursor_.through); }

  Timestamp next_end() const {
    if (!window::kUsableTime.contains(cursor_.through)) return through();
    return format_->shown(format_->windows().first_ending_after(cursor_.through).end);
  }

  Timestamp start_of(Timestamp end) const {
    const window::Windows& windows = format_->windows();
    return format_->shown(windows.last_ending_by(end + windows.spec().lag()).begin);
  }

  Task<> deliver() {
    for (std::optional<Instant> first_events_at;;) {
      const std::vector<window::EventPtr> events = co_await subscription_->next();
      if (!first_events_at) first_events_at = runtime_.now();
      for (const window::EventPtr& event : events) co_await take(event);
      const bool awaits_repeats = !in_doubt_.empty() && runtime_.now() - *first_events_at < kRepeatPatience;
      if (!is_within_window_ && !awaits_repeats) co_await commit();
    }
  }

  Task<> take(window::EventPtr event) {
    if (event->view != format_->view()) format_ = std::make_shared<ViewFormat>(event->view);
    if (event->restatement > cleared_through_) co_await clear_after_losses(*event);
    if (event->type == Event::Type::kWindow) co_await take_window(event);
    if (event->type == Event::Type::kChanged) co_await check_retired(event->window);
    if (event->type == Event::Type::kEmptied)
      co_await clear(window::intersection(event->window, {checkpoint_.position().first_end, last_end_ + 1us}),
                     *event);
    if (event->cursor.empty()) co_return;
    co_await move_cursor(Cursor::parse(event->cursor));
    if (in_doubt_.empty()) co_return;
    if (event->type == Event::Type::kWindow) in_doubt_.erase(event->window.end);
    // The cursor passes an empty window without a message, but that may have had rows when it was last sent.
    // One that ends before the next is of a former query, and may overlap the last that has been sent.
    for (; !in_doubt_.empty() && *in_doubt_.begin() < next_end(); in_doubt_.erase(in_doubt_.begin()))
      co_await take_window(emptied(*in_doubt_.begin(), *event));
    if (in_doubt_.empty()) co_await commit();
  }

  // A loss may take the position back, so the destination may have windows before the first and after the
  // last that are known to be sent. The subscription gives those between them again.
  Task<> clear_after_losses(const Event& next) {
    const uint32_t restated = next.restatement.value();
    co_await hear_through(restated);
    if (window::last_loss(restated, sender_.clock_->reading().marks) <=
        std::exchange(cleared_through_, restated))
      co_return;
    const Timestamp first = first_end_to_clear();
    const Timestamp first_sent = std::min(checkpoint_.position().first_end, last_end_ + 1us);
    co_await clear({first, first_sent}, next);
    // Those in doubt that are open again may never be passed by the cursor.
    const Timestamp closed = std::max(format_->shown(sender_.clock_->reading().marks.seal()), through());
    co_await clear({.begin = std::max(first, std::min(last_end_, closed) + 1us)}, next);
  }

  Task<> clear(TimeRange ends, const Event& cause) {
    if (ends.begin >= ends.end) co_return;
    const std::set<Timestamp> left = co_await sink_->clear(ends, cause);
    for (const Timestamp end : left) co_await sink_->add({emptied(end, cause), format_});
  }

  // Windows that retention has cut into could not be sent again, so they stay as they are.
  Timestamp first_end_to_clear() {
    const partition::ClockState& marks = sender_.clock_->reading().marks;
    const Timestamp cut = whole_from(std::max({marks.cutoff, marks.expiring_before, def_.retained_from}));
    return format_->shown(std::max(def_.from, last_cut_by(cut))) + 1us;
  }

  Timestamp whole_from(Timestamp cutoff) const { return format_->view()->whole_from(cutoff); }

  Timestamp last_cut_by(Timestamp cut) {
    cut = std::max(cut, checkpoint_.position().spared_before);
    return cut > window::kUsableTime.begin ? format_->windows().last_starting_by(cut - 1us).end
                                           : kBeginningOfTime;
  }

  window::EventPtr emptied(Timestamp end, const Event& passed_by) const {
    return std::make_shared<Event>(Event{.view = passed_by.view,
                                         .restatement = passed_by.restatement,
                                         .window = {start_of(end), end},
                                         .status = window::Status::kRestated,
                                         .whole = true});
  }

  Task<> take_window(window::EventPtr event) {
    const WindowPart part{event, format_, !is_within_window_};
    // So that the windows before it wait neither for a large one nor for one that stops the publication.
    if (part.is_first && (event->more || event->error)) co_await commit();
    const Timestamp end = event->window.end;
    Timestamp& first_end = checkpoint_.position().first_end;
    if (part.size() == 0 && !event->error && !event->more && (end < first_end || end > last_end_)) co_return;
    if (end < first_end) {
      first_end = end;
      co_await checkpoint_.save();
    }
    last_end_ = std::max(last_end_, end);
    is_within_window_ = event->more;
    co_await sink_->add(part);
  }

  // A record can change in a window that has already lost others to retention. No reader could be given that.
  Task<> check_retired(TimeRange period) {
    co_await commit();
    co_await checkpoint_.save();
    const bool is_overtaken = checkpoint_.mark().overtaken_through > cursor_.restated;
    if (!is_overtaken && !co_await saved_windows_.has_missed_erasure()) co_return;
    throw Error(kWouldSkip, "retention has removed windows through {} whose changes were not sent",
                format::to_rfc3339(micros(period.end)));
  }

  Task<> commit() {
    co_await sink_->commit();
    note_delivered();
    committed_.notify();
    if (sender_.forgets_after_ && cursor_.restated >= *sender_.forgets_after_) {
      sender_.forgets_after_.reset();
      sink_->forget();
    }
    if (sender_.lag().value_or(0s) == 0s &&
        cursor_.restated >= sender_.clock_->reading().marks.restatements.done)
      note_recovery(def_.name, sender_.status_);
  }

  void note_delivered() {
    Position& position = checkpoint_.position();
    position.cursor = cursor_.to_string();
    saved_windows_.note_delivered(cursor_.restated);
    position.in_doubt.erase(position.in_doubt.begin(), position.in_doubt.upper_bound(through()));
    if (cursor_.through <= window::kUsableTime.begin) return;
    const TimeRange next = format_->windows().first_ending_after(cursor_.through);
    checkpoint_.release(next.begin - format_->view()->reach, cursor_.restated);
    sender_.next_end_ = next.end;
    sender_.status_.sent_through = format_->shown(format_->windows().previous(next).end);
  }

  Task<> keep_saving() {
    while (true) {
      while (checkpoint_.is_saved()) co_await committed_.wait();
      co_await checkpoint_.save();
      co_await sleep(runtime_, kSavingPeriod);
    }
  }

  Task<> await_eviction() {
    co_await subscription_->evicted();
    throw Error(sqlstate::kOutOfMemory,
                "the destination was too slow for a VACUUM, or for a node that is short of memory");
  }

  Sender& sender_;
  const Surroundings& surroundings_;
  Runtime& runtime_;
  const catalog::PublicationDef& def_;
  Checkpoint checkpoint_;
  SavedWindowHold saved_windows_;
  Signal committed_;
  std::shared_ptr<const ViewFormat> format_;
  window::SharedView view_;  // Compiled only once it is needed.
  window::EndSet vouched_for_;
  std::unique_ptr<Sink> sink_;
  std::unique_ptr<window::Subscription> subscription_;
  Cursor cursor_;                 // The sink has been given all that came before it.
  std::set<Timestamp> in_doubt_;  // Windows after the cursor that an earlier sender may have sent.
  Timestamp last_end_;            // No later window has been sent.
  uint32_t cleared_through_ = 0;  // The restatements whose losses have been dealt with.
  bool is_within_window_ = false;
};

Sender::Sender(const Surroundings& surroundings, Def def, partition::TableId table)
    : surroundings_(surroundings),
      runtime_(surroundings.router.runtime()),
      def_(std::move(def)),
      table_(table),
      clock_(surroundings.partitions.clock(table)),
      status_{.node = surroundings.router.rpc().self()} {
  tasks_.spawn(keep_sending());
}

Task<> Sender::keep_sending() {
  for (Backoff backoff(kBackoffMax);; co_await backoff.wait(runtime_)) {
    try {
      Attempt attempt(*this);
      co_await attempt.run();
    } catch (const std::exception& thrown) {
      const Error error = as_error(runtime_, thrown);
      if (!status_.is_troubled()) backoff = Backoff(kBackoffMax);
      note_error(error);
    }
  }
}

void Sender::forget_erased(partition::TableId table, uint32_t restated) {
  if (table == table_) forgets_after_ = std::max(forgets_after_.value_or(0), restated);
}

void Sender::note_answer(uint64_t rows) {
  answered_at_ = runtime_.now();
  note_rows(runtime_, rows, status_);
  if (rows > 0) note_recovery(def_->name, status_);
}

void Sender::note_error(const Error& error) { publication::note_error(runtime_, def_->name, error, status_); }

std::optional<Duration> Sender::lag() {
  const Timestamp watermark = clock_->reading().marks.seal();
  if (watermark == kBeginningOfTime) return std::nullopt;
  // One that is older than the table's watermark does not know where its first window ends.
  if (!next_end_) next_end_ = watermark - 1us;
  return watermark < *next_end_ ? 0us : std::max<Duration>(watermark - *next_end_, 1us);
}

SenderStatus Sender::status() {
  status_.lag = lag();
  return status_;
}

}  // namespace millrace::publication
