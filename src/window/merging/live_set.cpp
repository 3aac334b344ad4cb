#include "window/merging/live_set.h"

#include <spdlog/spdlog.h>

#include "window/marks.h"

namespace millrace::window {
namespace {

constexpr Instant kNever = Instant::max();
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kSuspension = 1min;
// A set starts with the windows that closed this recently.
constexpr Duration kLookBack = 20s;
// If the watermark leaps further than this, the set starts again there, and what lies between is history.
constexpr Duration kLagMax = 10min;
// Larger pulls than this are a backlog, and give way to other sets' finals.
constexpr Duration kLiveLagMax = 1min;
// A backlog that takes longer than this to seal is a sign of overload.
constexpr Duration kSlowSeal = 2s;
// A set whose refreshes read this many records keeps in step with other sets, so as to share their scans.
constexpr uint64_t kHeavyRecords = 50'000;
// If it also refreshes no more often than this, a fraction of a second does not matter to it.
constexpr Duration kSeldom = 2s;
// After a cut, the family takes this long to learn who its peers are, and which sets they keep.
constexpr Duration kRejoining = 600ms;
constexpr int kRestPerRound = 8;
constexpr Duration kRoundTimeCountedMax = 4s;
constexpr Duration kPrefetchStep = 250ms;
// Event time may run far faster than the clock.
constexpr Duration kShelvingPause = 5s;

}  // namespace

LiveSet::LiveSet(const Context& context, SharedPaneSet set, const Duty& duty, Signal& news)
    : context_(context),
      set_(std::move(set)),
      duty_(duty),
      clock_(context.partitions.clock(set_->def.table)),
      keeper_(context, set_),
      publisher_(context.runtime, news),
      shelf_(context.runtime.disk(), duty.family, set_),
      woken_(context.runtime),
      progressed_(context.runtime) {
  tasks_.spawn(run());
}

void LiveSet::serve(std::vector<Served> views) {
  publisher_.serve(std::move(views));
  wake();
}

void LiveSet::wake() {
  is_woken_ = true;
  woken_.notify();
}

// The clock changes many times a second, and seldom in a way that matters.
void LiveSet::on_clock_changed() {
  note_watermark();
  const partition::ClockReading& reading = clock_->reading();
  const bool is_steady = is_warm_ && keeper_.sealable(watermark()) == target_ &&
                         reading.marks.restatements_issued() == keeper_.holding().restated &&
                         reading.unavailable.empty() && !publisher_.is_incomplete();
  if (!is_steady || (!round_ && prefetch_at_ == kNever && should_prefetch())) wake();
}

void LiveSet::stop() {
  tasks_.cancel();
  is_started_ = false;
  suspended_until_ = kNever;
  progressed_.notify();
}

bool LiveSet::is_cut_off() const {
  return (!keeper_.missing().empty() || !clock_->in_touch()) && now() >= excused_until_;
}

Timestamp LiveSet::sealed_through() const {
  if (now() < suspended_until_) return watermark();
  return is_warm_ ? keeper_.holding().sealed.end : kBeginningOfTime;
}

Task<> LiveSet::run() {
  while (true) {
    is_woken_ = false;
    std::optional<Instant> next;
    try {
      next = co_await step();
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable) && !error.is(sqlstate::kUndefinedTable)) {
        spdlog::warn("pane set {} is suspended, and its views are computed one by one: {}", set_->name(),
                     error.message());
        ++context_.runtime.metrics()["window_pane_sets_suspended_total"];
        suspended_until_ = now() + kSuspension;
      }
    }
    progressed_.notify();
    if (is_warm_ && shelve_at_ <= now() && shelf_.is_due(keeper_.holding(), shelved_)) tasks_.spawn(shelve());
    if (!next) {
      co_await sleep(context_.runtime, kRetryDelay);
    } else if (!is_woken_ && *next > now()) {
      co_await woken_.wait_until(std::min(*next, now() + 1h));
    }
  }
}

Task<Instant> LiveSet::step() {
  if (now() < suspended_until_) {
    if (std::exchange(is_started_, false)) {
      is_warm_ = false;
      publisher_.clear();
      keeper_.charge_also(0);
      co_await keeper_.start_at(kBeginningOfTime, 0);
    }
    publisher_.pass_over(clock_->reading().marks);
    co_return suspended_until_;
  }
  if (!std::exchange(has_unshelved_, true)) co_await unshelve();
  if (!duty_.acts) co_return co_await stand_by();
  if (clock_->reading().version == 0) co_return kNever;
  if (!is_started_) co_await start();
  co_return co_await act();
}

Task<Instant> LiveSet::stand_by() {
  publisher_.clear();
  keeper_.charge_also(0);
  if (round_ && round_->refresh) round_.reset();
  const Instant began = now();
  const Timestamp before = keeper_.holding().sealed.end;
  if (!duty_.peers.empty()) co_await copy_from(duty_.peers.front(), true);
  if (is_started_ && keeper_.holding().sealed.end >= keeper_.sealable(watermark())) is_warm_ = true;
  co_return keeper_.holding().sealed.end != before ? now() : began + kWaitMax;
}

// True if the peer has more.
Task<bool> LiveSet::copy_from(Address peer, bool waits) {
  const Holding& holding = keeper_.holding();
  const CopyPanes request{duty_.family, set_->id, is_started_ ? holding.sealed.end : kBeginningOfTime - 1us,
                          holding.restated, waits};
  Result<CopyPanes::Reply> reply = co_await context_.rpc.call(std::move(peer), request, kMergerTimeout);
  if (!reply || !*reply) co_return false;
  const bool has_more = (*reply)->has_more;
  ++context_.runtime.metrics()["window_pane_copies_total"];
  is_started_ = true;
  co_await keeper_.absorb(std::move(**reply));
  co_return has_more;
}

Task<CopyPanes::Reply> LiveSet::copy(CopyPanes request) {
  const Holding& holding = keeper_.holding();
  const auto has_news = [&] {
    return is_started_ &&
           std::pair(holding.restated, holding.sealed.end) > std::pair(request.restated, request.through);
  };
  const Instant deadline = now() + kWaitMax;
  while (!has_news()) {
    if (!request.waits || !co_await progressed_.wait_until(deadline)) co_return std::nullopt;
  }
  co_return co_await offload(context_.runtime, Priority::kRevision, [holding, request] {
    return copy_panes(holding, request.through, request.restated);
  });
}

// A peer's panes, if it has any, spare reading whole windows of records again.
Task<> LiveSet::copy_from_peers() {
  for (const Address& peer : std::vector(duty_.peers)) {
    while (co_await copy_from(peer, false)) continue;
    if (is_started_ && !is_cold()) co_return;
  }
}

// A node that was cut off may have started the set alone, while its peers went on.
Task<> LiveSet::catch_up_from_peers() {
  if (duty_.peers.empty()) keeper_.suspect_all();
  const size_t missed = keeper_.missing().size();
  co_await keeper_.check_missing();
  if (keeper_.missing().size() < missed) co_await sleep(context_.runtime, kRejoining);
  co_await copy_from_peers();
}

Task<> LiveSet::unshelve() {
  std::optional<PaneCopy> copy;
  try {
    copy = co_await offload(context_.runtime, Priority::kPane, [shelf = shelf_] { return shelf.load(); });
  } catch (const Error& error) {
    spdlog::warn("could not read the cached panes of set {}: {}", set_->name(), error.message());
  }
  if (!copy) co_return;
  ++context_.runtime.metrics()["window_pane_sets_loaded_total"];
  const ShelfMark mark{copy->range.end, copy->restated};
  is_started_ = true;
  co_await keeper_.absorb(std::move(*copy));
  shelved_ = mark;
  if (duty_.acts) co_await copy_from_peers();
}

Task<> LiveSet::shelve() {
  const Holding holding = keeper_.holding();
  shelve_at_ = kNever;
  try {
    co_await offload(
        context_.runtime, Priority::kMerge,
        [shelf = shelf_, holding, saved = std::exchange(shelved_, {})] { shelf.save(holding, saved); });
    shelved_ = {holding.sealed.end, holding.restated};
    shelve_at_ = now() + kShelvingPause;
  } catch (const Error& error) {
    spdlog::warn("could not cache the panes of set {}: {}", set_->name(), error.message());
    shelve_at_ = now() + kSuspension;
  }
}

Task<> LiveSet::start() {
  co_await copy_from_peers();
  if (is_started_) co_return;
  co_await keeper_.start_at(kBeginningOfTime, clock_->reading().marks.restatements_done());
  is_started_ = true;
}

void LiveSet::note_watermark() {
  has_leapt_ |= watermark() > last_watermark_ + kLagMax;
  last_watermark_ = watermark();
}

// A set that has fallen behind bit by bit goes on, or each subscriber would recompute the windows between.
Task<> LiveSet::skip_ahead(Timestamp watermark, bool has_leapt) {
  const Holding& holding = keeper_.holding();
  const bool is_pursuing = !has_leapt && holding.sealed.end == reached_;
  if (is_pursuing || watermark == kBeginningOfTime ||
      holding.sealed.end >= set_->needed_from(watermark - kLagMax))
    co_return;
  is_warm_ = false;
  reached_ = set_->needed_from(watermark - kLookBack);
  co_await keeper_.start_at(reached_, holding.restated);
}

// False if it must wait for a partition.
Task<bool> LiveSet::seal(Timestamp target, const partition::Marks& marks) {
  const Instant began = now();
  const bool is_whole = !keeper_.has_open_panes();
  const bool is_backlog = target - keeper_.holding().sealed.end > (is_warm_ ? kLiveLagMax : kLookBack);
  if (!co_await keeper_.seal(target, is_backlog ? Priority::kScan : Priority::kPane)) co_return false;
  reached_ = keeper_.holding().sealed.end;
  co_await publisher_.publish_finals(keeper_.holding(), marks);
  if (!is_backlog) co_return true;

  // A refresh would read the whole backlog too, so revisions wait until the set has had time to spare.
  const Duration took = std::min(now() - began, kRoundTimeCountedMax);
  const Instant recovered = now() + (is_whole && took > kSlowSeal ? kRestPerRound : 1) * took;
  if (is_warm_) resting_until_ = std::max(resting_until_, recovered);
  excused_until_ = std::max(excused_until_, recovered);
  co_return true;
}

Task<Instant> LiveSet::act() {
  const partition::Marks marks = clock_->reading().marks;
  const Holding& holding = keeper_.holding();
  note_watermark();
  const bool has_leapt = std::exchange(has_leapt_, false);
  co_await keeper_.follow_restatements(marks);
  co_await skip_ahead(marks.seal(), has_leapt);
  if (is_cold()) co_await catch_up_from_peers();
  // A window that is still open when a restatement begins has no final to replace, so its first must wait.
  // So must windows from a peer's panes, if only the peer knows what a restatement changed.
  const bool is_restating =
      holding.restated != marks.restatements_issued() || holding.restated != marks.restatements_done();
  const Timestamp target = target_ = keeper_.sealable(marks.seal());
  bool is_stuck = is_restating || (is_cold() && !keeper_.missing().empty());
  if (holding.sealed.end < target && !is_stuck) is_stuck = !co_await seal(target, marks);
  if (!is_restating) co_await publisher_.publish_finals(holding, marks);
  keeper_.charge_also(publisher_.memory_bytes());
  if (holding.sealed.end >= target) is_warm_ = true;
  progressed_.notify();

  if (round_ && round_->refresh) co_await finish_round();
  // A refresh reads every open record again if the last was too slow to keep ahead of the flushes. Doing so
  // at once would take the time that finals need, and keep an overloaded cluster so.
  if (std::exchange(had_open_panes_, keeper_.has_open_panes()) && !had_open_panes_)
    resting_until_ = std::max(resting_until_, now() + kRestPerRound * round_time_);
  const bool is_behind = !is_stuck && holding.sealed.end < keeper_.sealable(watermark());
  if (!round_ && prefetch_at_ == kNever && should_prefetch())
    prefetch_at_ = cadence().next(now(), kPrefetchStep);
  if (!round_ && (is_warm_ || !is_behind) && refresh_due() <= now()) tasks_.spawn(start_round());
  co_return is_behind ? now()
                      : std::min(round_ ? kNever : refresh_due(), is_stuck ? now() + kRetryDelay : kNever);
}

bool LiveSet::is_cold() const {
  return !is_warm_ && keeper_.holding().sealed.end < keeper_.sealable(watermark()) - kLookBack;
}

Instant LiveSet::refresh_due() const {
  if (now() < unrefreshed_until_) return unrefreshed_until_;
  if (refreshes_done_ < refreshes_asked_) return {};
  Instant due = std::max(prefetch_at_, resting_until_);
  if (const std::optional<Instant> revisions = publisher_.revisions_due()) {
    due = std::min(due, std::max(*revisions, resting_until_));
    // A partition that is lost or back changes the status of every window, which should not wait its turn.
    const bool seems_incomplete = !keeper_.missing().empty() || !clock_->reading().unavailable.empty();
    if (seems_incomplete != publisher_.is_incomplete()) due = std::min(due, refreshed_at_ + 1s);
  }
  return std::max(due, refreshed_at_ + 50ms);
}

// Most of a pane's records are pulled once the feeds have passed it, which leaves only stragglers for the
// seal.
bool LiveSet::should_prefetch() const {
  const Timestamp sealed = keeper_.holding().sealed.end;
  if (sealed == kBeginningOfTime) return false;
  const Timestamp pane_end =
      std::min(set_->between_edges(sealed).end, floor_to(sealed, kLivePaneMax) + kLivePaneMax);
  const Timestamp nearly_full = pane_end - (pane_end - sealed) / 8;
  return refreshed_event_time_ < nearly_full && clock_->reading().event_time >= nearly_full;
}

Cadence LiveSet::cadence() const {
  return {is_heavy_ ? std::optional(clock_->now().time_since_epoch() - now().time_since_epoch())
                    : std::nullopt};
}

Task<> LiveSet::start_round() {
  round_ = {now(), refreshes_asked_, clock_->reading().event_time.value_or(kBeginningOfTime)};
  prefetch_at_ = kNever;
  try {
    // A cold set must first see whether its peers are back too.
    if (!is_cold()) co_await keeper_.check_missing();
    Keeper::Refresh refresh = co_await keeper_.pull_open_panes(
        refreshes_done_ < refreshes_asked_ ? Priority::kPane : Priority::kRevision,
        is_heavy_ && now() - refreshed_at_ >= kSeldom);
    round_->refresh = std::move(refresh);
  } catch (const Error& error) {
    spdlog::debug("pane set {} could not be refreshed: {}", set_->name(), error.message());
    round_.reset();
    // A pull can fail without suspending, so a reader that waits must not start the next one at once.
    unrefreshed_until_ = std::max(unrefreshed_until_, now() + kRetryDelay);
  }
  wake();
}

Task<> LiveSet::finish_round() {
  Round round = *std::exchange(round_, std::nullopt);
  std::vector<partition::PartitionId> missing;
  if (round.refresh->pulled) missing = round.refresh->pulled->missing;
  if (round.refresh->pulled && round.asked == refreshes_done_)
    is_heavy_ = round.refresh->pulled->records_read >= kHeavyRecords;
  const Keeper::Outcome outcome = co_await keeper_.absorb(std::move(*round.refresh));
  refreshed_at_ = now();
  if (outcome == Keeper::Outcome::kOutdated) co_return;
  refreshed_event_time_ = round.event_time;
  round_time_ = std::min(refreshed_at_ - round.started, kRoundTimeCountedMax);
  refreshes_done_ = round.asked;
  is_fresh_ = outcome == Keeper::Outcome::kRefreshed && missing.empty();
  progressed_.notify();
  if (outcome == Keeper::Outcome::kTooLarge) {
    ++context_.runtime.metrics()["window_open_panes_dropped_total"];
    unrefreshed_until_ = now() + kSuspension;
    co_return;
  }
  co_await publisher_.publish_revisions(keeper_.holding(), std::max(round.event_time, watermark()),
                                        std::move(missing), round.started, cadence());
}

Task<ReadWindows::Reply> LiveSet::read(SharedBinding binding, ReadWindows request) {
  const Windows& windows = binding->view->windows;
  const Timestamp last = windows.last_ending_by(request.ends.end - 1us).end;
  const Timestamp first =
      request.descending ? last : windows.first_ending_after(request.ends.begin - 1us).end;
  const Timestamp closed = std::min(last, closed_through(windows, request.watermark));
  const Holding& holding = keeper_.holding();
  const Instant deadline = now() + kWaitMax;
  const auto is_up_to_date = [&] {
    return is_started_ && holding.restated >= request.restated &&
           std::min(holding.sealed.end, watermark()) >= closed &&
           clock_->reading().marks.restatements_issued() == holding.restated &&
           clock_->reading().marks.restatements_done() ==
               holding.restated;  // Or its windows would lack their label.
  };
  while (!is_up_to_date()) {
    if (now() < suspended_until_ || !co_await progressed_.wait_until(deadline)) co_return {};
  }

  bool has_open = false;
  if (first > std::min(holding.sealed.end, watermark()) && now() >= unrefreshed_until_) {
    const uint64_t asked = ++refreshes_asked_;
    wake();
    while (refreshes_done_ < asked && is_started_ && co_await progressed_.wait_until(deadline + kWaitMax))
      continue;
    if (!is_up_to_date()) co_return {};
    has_open = refreshes_done_ >= asked && is_fresh_ && keeper_.has_open_panes();
  }

  const Timestamp sealed = std::min(holding.sealed.end, watermark());
  ReadWindows::Reply reply{
      .held = {holding.unheld_through(windows) + 1us, has_open ? kEndOfTime : sealed + 1us}};
  if (!reply.held.contains(first)) co_return reply;
  const SweepRequest sweep{intersection(request.ends, reply.held), request.descending, request.windows_max,
                           sealed};
  reply.chunk = co_await offload(context_.runtime, Priority::kScan,
                                 [panes = holding.panes, binding, sweep, marks = clock_->reading().marks] {
                                   Chunk chunk = Sweeper(*panes->set, binding).sweep(*panes, sweep);
                                   for (WindowResult& result : chunk.results) annotate(result, marks);
                                   return to_bytes(chunk);
                                 });
  co_return reply;
}

}  // namespace millrace::window
