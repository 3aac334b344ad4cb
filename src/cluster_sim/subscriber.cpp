#include "cluster_sim/subscriber.h"

#include <fmt/format.h>

#include "cluster_sim/statements.h"
#include "partition/clock/holds.h"
#include "window/definition/cursor.h"

namespace millrace::simulation {
namespace {

using window::Emit;
using window::Status;

constexpr std::array kEmits = {Emit::kAll, Emit::kFinal, Emit::kChanges};
constexpr Duration kFinalDelayMax = 5s;
// With a node that is further away, as only steady runs have, a final may take so many round trips more.
constexpr Duration kNearRoundTrip = 30ms;
constexpr int kFarRoundTrips = 25;
constexpr Duration kWholePeriod = 30s;
// A few seconds of unread messages can fill their eighth of this.
constexpr size_t kTinyMemoryBytes = 8 << 20;
constexpr Timestamp kBeforeAllWindows = Scenario::kBeforeAllWindows;

}  // namespace

Subscriber::Subscriber(Stage& stage, const ViewSpec& view)
    : stage_(stage),
      view_(view),
      emit_(stage.random.pick(kEmits)),
      dawdles_(stage.random.chance(0.3)),
      takes_cursors_of_progress_(stage.random.chance(0.5)),
      seat_(stage) {}

void Subscriber::tick() {
  if (stage_.random.chance(0.05)) stage_.check([&] { check_changes(); });
  const uint64_t seat = seat_.number();
  if (!seat_.keep()) {
    if (seat_.number() != seat) reading_on_.reset();
    stage_.check([&] { check_timeliness(); });
    return;
  }
  reading_on_.reset();
  const size_t at = seat_.node();
  node::Node& node = *stage_.nodes.node(at);
  if (const window::ViewPtr view = find_by_path(node.catalog.state()->views, view_.name)) {
    stage_.nodes.spawn(
        at, [this, &node, at, view, seat = seat_.number()] { return follow(node, at, view, seat); });
  } else {
    seat_.leave();
  }
}

Task<> Subscriber::follow(node::Node& node, size_t at, window::ViewPtr view, uint64_t seat) {
  if (seat != seat_.number()) co_return;
  sim::Machine& machine = stage_.nodes.machine(at);
  window::SubscribeRequest request{.views = {view}, .emit = emit_, .from = kBeforeAllWindows};
  request.json = request.deflates = seat % 4 == 1;
  // It hides nothing, but the node must then learn from the change logs which windows to send.
  if (seat % 3 == 2) request.policies[view->id] = expr::boolean(true);
  if (cursor_.empty()) {
    latest_.clear();
    passed_by_.reset();
    final_through_ = kBeginningOfTime;
  } else {
    request.after = {cursor_};
    ++stage_.counters["subscriptions_resumed"];
  }
  partial_.clear();
  removed_.clear();
  had_here_.clear();
  sent_through_ = cursor_.empty() ? kBeginningOfTime : window::Cursor::parse(cursor_).through;
  reading_on_ = at;
  const Duration subscribed_at = reading_since_ = stage_.world.elapsed();
  Duration stalled_for{};                   // Just before the present read.
  std::optional<Duration> window_begun_at;  // If some of its parts are yet to come.
  try {
    const auto subscription = node.windows.subscribe(std::move(request));
    while (seat == seat_.number()) {
      const std::vector<window::EventPtr> events = co_await subscription->next();
      if (seat != seat_.number() || !machine.running()) co_return;
      if (cursor_.empty()) began_at_ = stage_.model.now();
      for (const window::EventPtr& event : events) {
        if (event->type == window::Event::Type::kWindow)
          window_begun_at =
              event->more ? std::optional(window_begun_at.value_or(stage_.world.elapsed())) : std::nullopt;
        stage_.check([&] { take(*event); });
      }
      stalled_for = 0s;
      if (!dawdles_ || stage_.healed || !stage_.random.chance(0.05)) continue;
      ++stage_.counters["subscribers_stalled"];
      reading_since_ = Duration::max();
      const Duration stalled_at = stage_.world.elapsed();
      co_await sleep(machine.runtime(), stage_.random.between(1s, 15s));
      stalled_for = stage_.world.elapsed() - stalled_at;
      if (seat == seat_.number()) reading_since_ = stage_.world.elapsed();
    }
  } catch (const Error& error) {
    if (seat != seat_.number() || !machine.running()) co_return;
    if (error.message().starts_with("VACUUM has ended")) {
      // One that reads has a minute to catch up with an erasure, which is too little only amid faults.
      const Duration asked_by = stage_.world.elapsed() - 1min;
      const auto was_sent = [&](const Erasure& erasure) { return erasure.sent_at.elapsed <= asked_by; };
      const bool may_have_lagged = subscribed_at <= asked_by && asked_by < stage_.healed_at &&
                                   std::ranges::any_of(stage_.model.erasures(), was_sent);
      if (stalled_for < 5s && !may_have_lagged)
        stage_.fail("VACUUM has ended a subscriber that kept reading");
      ++stage_.counters["subscriptions_ended_by_vacuum"];
      co_return seat_.leave();
    }
    const bool may_be_evicted =
        stage_.scenario.has_spools()
            ? stalled_for > 0s
            : stage_.scenario.memory_bytes <= kTinyMemoryBytes && stalled_for >= window::kStall;
    if (may_be_evicted && error.is(sqlstate::kOutOfMemory)) {
      ++stage_.counters["subscribers_evicted"];
      co_return seat_.leave();
    }
    // Amid faults, the rest of a window that comes in pages may not be had in time.
    if (error.is(sqlstate::kUnavailable) && window_begun_at && stage_.was_disturbed(*window_begun_at)) {
      ++stage_.counters["subscriptions_ended_between_pages"];
      co_return seat_.leave();
    }
    if (error.is(sqlstate::kUnavailable) && error.message().starts_with("the node's disk has lost") &&
        !stage_.scenario.mild && stage_.was_disturbed(stage_.world.elapsed())) {
      ++stage_.counters["subscriptions_ended_by_a_disk"];
      co_return seat_.leave();
    }
    if (!error.is("72000") || final_through_ - view_.size >= stage_.model.shown_from(view_, kNever))
      stage_.fail("a subscription failed: " + error.message());
    ++stage_.counters["subscriptions_overtaken_by_retention"];
    cursor_.clear();
    seat_.leave();
  }
}

void Subscriber::take(const window::Event& event) {
  // Progress that was not kept in a cursor spoke of the former query. The new one goes on from the cursor,
  // and may have rows in the windows that were empty. Under one query, nothing ever comes behind progress.
  if (passed_by_ && *passed_by_ != event.view->replacement) {
    final_through_ = std::min(final_through_, sent_through_);
  }
  if (event.type == window::Event::Type::kProgress) return take_progress(event);
  if (event.type == window::Event::Type::kChanged) {
    // All windows are within restate_within, so their rows must follow unless retention takes them.
    spdlog::debug("{} has changed from {} to {}", view_.name, show(event.window.begin),
                  show(event.window.end));
    const TimeRange ends{std::max(event.window.begin, kBeforeAllWindows) + 1us,
                         std::min(event.window.end, final_through_) + 1us};
    for (const Timestamp end : view_.ends_in(ends)) told_.insert(end);
    for (const Timestamp end : std::views::keys(had_here_)) {
      if (event.window.begin < end && end <= event.window.end) read_again_.insert(end);
    }
    ++stage_.counters["periods_changed"];
    return take_cursor(event);
  }
  // What came by a former query is not compared with what comes by the new one.
  if (std::exchange(replacement_, event.view->replacement) != event.view->replacement) had_here_.clear();
  ++stage_.counters[fmt::format("windows_{}", name_of(event.status))];
  require(event.status != Status::kFailed, "a window failed: {}", event.error ? event.error->message() : "");
  for (size_t row = 0; row < event.rows.rows; ++row) add_row(partial_, event.rows, row);
  if (emit_ == Emit::kChanges) {
    for (size_t row = 0; row < event.removed.rows; ++row) add_row(removed_, event.removed, row);
  }
  if (event.more) return;
  if (emit_ == Emit::kChanges) partial_ = with_changes(event);
  spdlog::debug("{} has a {} window ending at {}", view_.name, name_of(event.status), show(event.window.end));
  take_cursor(event);
  sightings_.push_back(
      {&view_, event.window.end, event.status, std::exchange(partial_, {}), {}, stage_.model.now(), {}});
  if (event.status == Status::kFinal) {
    take_final(event.window.end, sightings_.back().rows);
  } else if (event.status == Status::kRestated) {
    take_restated(event.window.end, sightings_.back().rows);
  } else {
    require(emit_ == Emit::kAll && !latest_.contains(event.window.end),
            "the window of {} ending at {} was revised out of turn", view_.name, show(event.window.end));
  }
}

void Subscriber::take_progress(const window::Event& event) {
  spdlog::debug("{} is final through {}, the watermark is {}, and it waits for {}", view_.name,
                show(event.final_through.value_or(kBeginningOfTime)),
                show(event.watermark.value_or(kBeginningOfTime)), fmt::join(event.waiting_for, ", "));
  if (std::ranges::count(event.waiting_for, fmt::format("feed {}", partition::Holds::kWrites)) > 0)
    stage_.held_by_writes[event.watermark.value_or(kBeginningOfTime)] = stage_.world.elapsed();
  if (event.watermark) stage_.told_watermarks.try_emplace(*event.watermark, stage_.world.elapsed());
  if (event.final_through > final_through_ && !passed_by_) passed_by_ = event.view->replacement;
  pass_through(event.final_through.value_or(kBeginningOfTime));
  sent_through_ = std::max(sent_through_, event.final_through.value_or(kBeginningOfTime));
  if (takes_cursors_of_progress_) take_cursor(event);
}

void Subscriber::take_cursor(const window::Event& event) {
  if (event.cursor.empty()) return;
  cursor_ = event.cursor;
  const Timestamp through = window::Cursor::parse(cursor_).through;
  sent_through_ = std::max(sent_through_, through);
  if (through >= final_through_) passed_by_.reset();
}

WindowRows Subscriber::with_changes(const window::Event& event) {
  const std::string what =
      fmt::format("a change to the window of {} ending at {}", view_.name, show(event.window.end));
  require(std::exchange(restatement_, event.restatement.value()) <= event.restatement,
          "{} has a lower number", what);
  const WindowRows removed = std::exchange(removed_, {});
  if (event.whole) return partial_;
  require(event.status == Status::kRestated, "{} is {}", what, name_of(event.status));
  ++stage_.counters["changed_rows_sent"];
  WindowRows rows = latest_[event.window.end];
  for (const int32_t group : std::views::keys(removed)) rows.erase(group);
  for (const auto& [group, totals] : partial_) rows[group] = totals;
  return rows;
}

void Subscriber::take_final(Timestamp end, WindowRows rows) {
  require(end > final_through_, "the final of {} ending at {} came again, or after those through {}",
          view_.name, show(end), show(final_through_));
  pass_through(end - 1us);
  final_through_ = end;
  latest_[end] = std::move(rows);
  had_here_.try_emplace(end);
}

void Subscriber::take_restated(Timestamp end, WindowRows rows) {
  // A window that had changed before the subscriber reached it comes as restated the first time.
  if (end > final_through_) return take_final(end, std::move(rows));
  const Duration now = stage_.world.elapsed();
  if (const auto had = had_here_.find(end); had != had_here_.end() && emit_ != Emit::kChanges) {
    require(read_again_.erase(end) > 0 || rows != latest_[end],
            "the window of {} ending at {} came again unchanged", view_.name, show(end));
    // A stall or a pause may have held up the earlier message.
    const Duration steady_since = std::max(reading_since_, stage_.sound_since[*reading_on_].value_or(now));
    if (const std::optional<Duration> before = had->second; before && *before - 1s > steady_since) {
      require(now - *before >= kWholePeriod - 1s, "the window of {} ending at {} was restated after {} ms",
              view_.name, show(end), (now - *before) / 1ms);
    }
  }
  latest_[end] = std::move(rows);
  had_here_[end] = now;
  told_.erase(end);
}

// A window that is passed without a message had an empty final.
void Subscriber::pass_through(Timestamp through) {
  for (const Timestamp end :
       view_.ends_in({std::max(final_through_, kBeforeAllWindows) + 1us, through + 1us}))
    sightings_.push_back({&view_, end, Status::kFinal, {}, {}, stage_.model.now(), began_at_});
  final_through_ = std::max(final_through_, through);
}

bool Subscriber::reads_records_in_pages() const {
  const ViewSpec* view = &view_;
  while (!view->is_of_rows && view->source) view = &stage_.scenario.views[*view->source];
  return stage_.scenario.has_pages() && view->is_of_rows;
}

// Promise 3, for a subscriber that has been reading on a sound node ever since the watermark passed.
void Subscriber::check_timeliness() {
  if (!stage_.scenario.mild || !reading_on_ || !stage_.sound_since[*reading_on_]) return;
  // With a round trip for every few records, its past or a burst takes longer than that.
  if (reads_records_in_pages()) return;
  // Steady changes of dimensions have the whole table read again every few seconds, and there work takes
  // time.
  if (stage_.scenario.steady && stage_.scenario.has_dimensions) return;
  // A new view's past is its own work. That must go on, and its later finals are due once it has ended.
  if (const auto end = std::exchange(awaited_of_past_, std::nullopt); end && *end <= final_through_)
    past_came_at_ = stage_.world.elapsed();
  const Duration since = std::max({reading_since_, *stage_.sound_since[*reading_on_], past_came_at_});
  const Timestamp next_end = view_.end_after(std::max(final_through_, Scenario::kFirstEventTime));
  const auto passed = stage_.watermarks.lower_bound(next_end);
  if (passed == stage_.watermarks.end() || since == Duration::max()) return;
  if (!stage_.model.is_created(view_.name, Moment{passed->second})) awaited_of_past_ = next_end;
  const Duration round_trip = stage_.scenario.longest_round_trip();
  const Duration allowed = kFinalDelayMax + (round_trip > kNearRoundTrip ? kFarRoundTrips * round_trip : 0s);
  require(stage_.world.elapsed() - std::max(passed->second, since) <= allowed,
          "the watermark passed {} at {} ms, and {} on n{} is still not final there", show(next_end),
          passed->second / 1ms, view_.name, *reading_on_);
}

// Only wild faults take a majority away, and only spells of lag keep a partition from logging a restatement.
void Subscriber::check_changes() const {
  const Moment due{stage_.world.elapsed() - kChangeDelayMax};
  if (due.elapsed <
      (stage_.scenario.mild && !stage_.scenario.has_spells && !dawdles_ ? 0s : stage_.healed_at))
    return;
  const std::string fault = outdated(due, false);
  require(fault.empty(), "a subscriber has not heard of a change in time: {}", fault);
  ++stage_.counters["changes_timed"];
}

std::string Subscriber::outdated(Moment due, bool needs_last_word) const {
  const Model& model = stage_.model;
  for (const Timestamp end : view_.ends_in({kBeforeAllWindows, final_through_ + 1us})) {
    const Timestamp start = view_.start_of(end);
    if (start < model.shown_from(view_, began_at_)) continue;
    // Retention may take a window before its restatement is published.
    const bool needs_rows = needs_last_word && start >= model.shown_from(view_, kNever);
    if (!needs_rows && told_.contains(end)) continue;
    if (std::string fault = fault_of(model, view_, latest_, end, due); !fault.empty()) return fault;
  }
  return "";
}

void Subscriber::judge_all() const {
  for (const Sighting& sighting : sightings_) judge(stage_.model, sighting);
}

}  // namespace millrace::simulation
