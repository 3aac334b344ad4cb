#include "window/read/reader.h"

#include "base/bugs.h"
#include "base/stoppable.h"
#include "expr/rewrite.h"
#include "window/definition/cut_window.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"
#include "window/read/lost_windows.h"
#include "window/read/one_cut.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr uint32_t kWindowsWantedMax = 1024;
constexpr int kEmptyWindowsAtOnce = 256;
constexpr int kPatchedWindowsMax = 64;
constexpr size_t kSoughtKeysMax = 64;
// A leader that hands over takes its snapshots with it. No row has been given while a window goes to disk.
constexpr int kSpoolTriesMax = 4;
// A reader that will take what there is must not spend all its time waiting for the clock.
constexpr Duration kIncompleteClockPatience = 1500ms;
constexpr Duration kIncompleteMergerPatience = 2s;
constexpr Duration kMergerPatience = 6s;
constexpr Duration kWatchInterval = 500ms;
constexpr Duration kWatchPatience = 4s;
constexpr Duration kSealPatience = 2s;
constexpr Duration kClockMovedPatience = 8s;

// Whether storage can seek the groups' records.
bool names_few_keys(const View& view, const GroupTerms& groups, const partition::TableDef& table) {
  const auto first = std::ranges::find_if(table.key, [&](uint32_t key) { return key != table.event_time; });
  return std::ranges::any_of(on_records(view.plan, groups), [&](const expr::Expr& term) {
    const std::optional<expr::Bound> bound = expr::as_bound(term);
    return bound && first != table.key.end() && bound->column == *first &&
           bound->relation == expr::Bound::Relation::kEqual && bound->values.size() <= kSoughtKeysMax;
  });
}

// As a view of rows usually has. Computing such a window costs no more than patching it.
bool has_short_windows(const View& view) {
  return view.def->is_of_rows() && view.plan.window.slide <= kLivePaneMax;
}

struct Heard {
  partition::ClockReading reading;
  bool is_fresh = true;
};

Task<Heard> hear_clock(const Context& context, partition::TableId table, Duration patience) {
  const Future<Result<partition::ClockReading>> answer(context.runtime);
  const auto ask = [&]() -> Task<> {
    try {
      answer.set(co_await context.clock_reads->get(table));
    } catch (const std::exception& thrown) {
      const Error error = as_error(context.runtime, thrown);
      answer.set(std::unexpected(error));
    }
  };
  const Timer timer = context.runtime.after(patience, [answer] {
    answer.set(fail(sqlstate::kUnavailable, "the table's clock cannot be reached"));
  });
  TaskScope tasks;
  tasks.spawn(ask());
  Result<partition::ClockReading> reading = co_await answer;
  if (!reading && reading.error().is(sqlstate::kUnavailable)) {
    const std::shared_ptr<partition::ClockFollower> clock = context.partitions.clock(table);
    if (clock->reading().version > 0) co_return {clock->reading(), false};
  }
  co_return {or_throw(std::move(reading))};
}

bool is_for_changes(const std::optional<Required>& required) {
  return required && required->sends_after != UINT32_MAX;
}

// Hundreds of subscribers may read the windows that one restatement changed, and asking the clock takes a
// round of its replicas. They need only what this node has heard, since they will be told of any later
// change. Saved windows are trusted only by a reading that is confirmed.
std::optional<partition::ClockReading> sufficient_reading(const Context& context, const View& view,
                                                          const std::optional<Required>& required) {
  if (!is_for_changes(required) || required->counts_pending) return {};
  const std::shared_ptr<partition::ClockFollower> clock = context.partitions.clock(view.table());
  const partition::ClockState& marks = clock->reading().marks;
  if (!clock->in_touch() || clock->reading().version == 0 || marks.seal() < required->watermark ||
      marks.restatements.done < required->restated || marks.rollups.of_view(view.def->plan_id()) != nullptr)
    return {};
  return clock->reading();
}

// Partitions supply a dimension only while a view joins it. Without it they would pass for unavailable.
void check_still_joined(const Context& context, const catalog::ViewDef& view) {
  if (view.dimensions.empty()) return;
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  if (std::ranges::includes(state->views.dimensions_of(view.table),
                            std::set(view.dimensions.begin(), view.dimensions.end())))
    return;
  if (state->views.find(view.id))
    throw Error(sqlstate::kChangedMeanwhile, "view \"{}\" was replaced while it was read", view.name);
  throw Error(sqlstate::kUndefinedTable, "view \"{}\" has been dropped", view.name);
}

}  // namespace

Task<partition::ClockReading> latest_clock_reading(const Context& context, partition::TableId table) {
  co_return (co_await hear_clock(context, table, kClockPatience)).reading;
}

WindowReader::WindowReader(const Context& context, SharedView view, ReadRequest request)
    : context_(context),
      view_(std::move(view)),
      request_(std::move(request)),
      groups_(terms_on_groups(view_->plan, request_.terms)),
      narrowed_(groups_.empty() ? view_ : narrowed(view_, groups_, *context.router.table(view_->table()))),
      recomputation_(context, narrowed_,
                     {.descending = request_.descending, .allow_incomplete = request_.allow_incomplete}),
      saved_reader_(context, view_, request_.descending),
      unsaved_(context, view_) {
  request_.ends = intersection(request_.ends, kUsableTime);
  // The mergers would assemble and send every group.
  sources_.prefers_saved = !groups_.empty();
  seeks_records_ = narrowed_ != view_ && !view_->is_stacked() &&
                   names_few_keys(*view_, groups_, *context.router.table(view_->table()));
  if (!view_->has_panes() || seeks_records_) sources_.unheld = {};
}

void WindowReader::serve_as_source(ReadDemands demands) {
  demands_ = std::move(demands);
  recomputation_.leave_out(demands_.missing);
  if (demands_.required) demands_.required->is_for_subscriber = false;
  is_source_ = sources_.prefers_saved = true;
  if (demands_.prefers_records || demands_.pin) sources_.unheld = {};
  if (demands_.prefers_records) pass_over_saved();
}

Duration WindowReader::clock_patience() const {
  if (std::ranges::binary_search(demands_.missing, context_.router.table(view_->table())->partition_ids()[0]))
    return 0s;
  return request_.allow_incomplete ? kIncompleteClockPatience : kClockPatience;
}

Task<> WindowReader::begin() {
  recomputation_.demand_of_source(demands_);
  co_await read_marks();
  if (is_empty(request_.ends)) co_return;
  std::vector<Task<>> surveys;
  const TimeRange changing{std::max(sources_.whole.begin, clock_.marks.cutoff), clock_.marks.seal() + 1us};
  if ((!demands_.required || demands_.required->counts_pending) &&
      !is_empty(intersection(request_.ends, changing)))
    surveys.push_back(find_pending());
  if (view_->windows.trimmed(request_.ends).end > clock_.marks.seal() + 1us)
    surveys.push_back(find_last_open());
  co_await when_all(context_.runtime, std::move(surveys));
}

Task<> WindowReader::read_marks() {
  // It comes here again only if that reading was too old.
  std::optional<partition::ClockReading> known;
  if (clock_.version == 0 && !is_source_) known = sufficient_reading(context_, *view_, demands_.required);
  Heard heard{known ? std::move(*known) : partition::ClockReading(), false};
  if (!known) heard = co_await hear_clock(context_, view_->table(), clock_patience());
  clock_is_fresh_ = heard.is_fresh;
  unsaved_.forget();  // There may have been a loss.
  if (heard.is_fresh || heard.reading.version > clock_.version) clock_ = std::move(heard.reading);
  const partition::ClockState& marks = clock_.marks;
  if (demands_.required &&
      (marks.seal() < demands_.required->watermark || marks.restatements.done < demands_.required->restated))
    throw Error(sqlstate::kUnavailable, "the table's clock cannot be reached");
  if (demands_.required) clock_.marks.cutoff = marks.cutoff_for_changes_after(demands_.required->sends_after);
  if (stuck_seal_) clock_.marks.watermark = std::min(*stuck_seal_, marks.seal());
  TimeRange& ends = request_.ends;
  if (request_.finals_only) ends.end = std::min(ends.end, marks.seal() + 1us);
  note_changes();
  find_sources();
}

// Only a partition knows of the late records that it has acknowledged since the last restatement. If the
// table saves none, and all from before are restated, one that does not answer can be done without.
Task<> WindowReader::find_pending() {
  const partition::TablePtr table = context_.router.table(view_->table());
  const bool needs_all = table->options.allowed_lateness != 0s || !clock_.marks.late_records_are_restated;
  const uint32_t done = clock_.marks.restatements.done;
  const Survey found = co_await survey_changes(
      context_, table->id, confirmed_for(*view_->def), done, needs_all ? kWatchPatience : kWatchInterval,
      demands_.required ? demands_.required->watermark : kBeginningOfTime, demands_.missing);
  if (needs_all && !found.missing.empty()) {
    left_out_ = unreachable(context_.router, table->id, found.missing, found.lacked_dimension);
    if (!request_.allow_incomplete) throw Error(*left_out_);
  }
  // A restatement is done only once every partition has logged it, so any one of them can rule that out.
  if (!clock_is_fresh_ && (found.missing.size() == table->partitions.size() || found.restated > done))
    saved_state_ = SavedState::kDoubted;
  pending_changes_ = found.changes;
  pending_ = changed_windows(*view_, found.changes, Copy::kSent).ends();
  note_changes();
  find_sources();
}

// Open windows are read as far as subscribers get them, and far enough to show each record that is not from
// the future.
Task<> WindowReader::find_last_open() {
  TimeRange& ends = request_.ends;
  const std::optional<TimeRange> records = co_await recomputation_.find_records({.end = kUsableTime.end});
  const Timestamp reached = std::max({clock_.marks.seal(), clock_.event_time.value_or(kBeginningOfTime),
                                      records ? records->end - 1us : kBeginningOfTime});
  ends.end = std::min(ends.end, view_->windows.first_ending_after(reached).end + 1us);
}

void WindowReader::note_changes() {
  const partition::ClockState& marks = clock_.marks;
  const std::shared_ptr<const catalog::State> state = context_.catalog.state();
  using enum ChangedWindows::Cause;
  // Whoever follows the restatements hears of the pending changes later.
  ChangeSpan all{.with_saved_rows = false};
  if (!demands_.required) all.pending = pending_changes_;
  altered_ = changed_windows(*state, *view_, marks, all, Copy::kSent).ends();
  const partition::RollupMark* rollup = marks.rollups.of_view(view_->def->plan_id());
  if (rollup == nullptr) return;
  const uint32_t saved = rollup->saved.restated;
  const ChangedWindows unsaved =
      changed_windows(*state, *view_, marks, {.after = saved, .pending = pending_changes_}, Copy::kSaved);
  sources_.outdated = unsaved.ends(kLoss | kSavedRows);
  // A view on this one may need only an earlier restatement.
  if (!is_source_ || !demands_.required || demands_.required->counts_pending ||
      saved < demands_.required->restated)
    sources_.outdated.merge(unsaved.ends(kLogged | kUnlogged).without(unsaved_.patched()));
}

// Also passes over the windows that have no source.
void WindowReader::find_sources() {
  const partition::ClockState& marks = clock_.marks;
  const Windows& windows = view_->windows;
  const Timestamp cutoff = input_cutoff_ = input_cutoff(context_, *view_, marks);
  const Timestamp first_whole = sources_.whole.begin = first_whole_end(windows, cutoff);
  sources_.saved = {kEndOfTime, kEndOfTime};
  if (const partition::RollupMark* rollup = marks.rollups.of_view(view_->def->plan_id());
      rollup && saved_state_ != SavedState::kUnreachable) {
    const bool is_trusted = saved_state_ == SavedState::kTrusted;
    sources_.saved = {std::max(first_whole_end(windows, rollup->from == kEndOfTime ? cutoff : rollup->from),
                               saved_reader_.cutoff()),
                      std::max(first_whole, is_trusted ? rollup->saved.through + 1us : kBeginningOfTime)};
  }
  TimeRange& ends = request_.ends;
  const TimeRange before = intersection(ends, {.end = std::min(first_whole, sources_.saved.begin)});
  const TimeRange retired = is_empty(before) ? before : windows.trimmed(before);
  if (is_empty(retired)) return;
  last_retired_ = windows.last_ending_by(retired.end - 1us);
  ends.begin = retired.end;
}

// The table is scanned only for windows that the mergers say they do not hold, or for a reader that will do
// without some partitions. It never is because a merger is slow.
Task<ReadWindows::Answer> WindowReader::ask_mergers(TimeRange ends) {
  if (!view_->has_panes() || demands_.pin || stuck_seal_ || !recomputation_.missing().empty() ||
      !context_.views.exists(view_->id()))
    co_return {};
  const partition::ClockState& marks = clock_.marks;
  ReadWindows request{{view_->table()},
                      view_->id(),
                      ends,
                      request_.descending,
                      windows_wanted_,
                      marks.seal(),
                      marks.restatements_done(),
                      request_.allow_incomplete ? kIncompleteMergerPatience : kMergerPatience,
                      pending_.overlaps(ends),
                      demands_.required && demands_.required->is_for_subscriber,
                      view_->shows_states};
  request.awaits_panes = demands_.required && demands_.required->awaits_panes;
  try {
    ReadWindows::Answer answer =
        co_await read_at_one_cut(context_, request, is_for_changes(demands_.required));
    // The panes of a named cut may be older than those that the mergers' row changes lead on from.
    if (request.cut && request.is_for_subscriber) {
      for (SharedWindowVersion& one : answer.window_versions)
        off_record_.add({one->result.window.end, one->result.window.end + 1us});
    }
    co_return answer;
  } catch (const Error& error) {
    if (!request_.allow_incomplete || !error.is(sqlstate::kUnavailable)) throw;
  }
  co_return {};
}

// A partition whose log is full answers reads, but takes no watermark, so whoever needs that waits for room.
// Throws kClockMoved if so. The windows that it has not closed are then read as provisional, from the table.
Task<> WindowReader::check_seal() {
  const Timestamp seal = clock_.marks.seal();
  if (seal <= checked_seal_ || stuck_seal_ || demands_.required || !recomputation_.missing().empty())
    co_return;
  const partition::TablePtr table = context_.router.table(view_->table());
  const SurveyRecords request{
      table->id, table->partition_ids(), {kEndOfTime - 1us, kEndOfTime}, confirmed_for(*view_->def)};
  for (const Instant deadline = context_.runtime.now() + kSealPatience;;
       co_await sleep(context_.runtime, 50ms)) {
    const Survey found = co_await survey(context_, request, kWatchInterval);
    if (!found.missing.empty()) co_return;
    if (found.seal >= seal) break;
    if (context_.runtime.now() < deadline) continue;
    stuck_seal_ = found.seal;
    throw Error(kClockMoved, "a partition has not logged the watermark");
  }
  checked_seal_ = seal;
}

Task<ReadWindows::Answer> WindowReader::ask_mergers_while_sealing(TimeRange ends) {
  ReadWindows::Answer answer;
  const Future<Result<>> ended(context_.runtime);
  const auto ask = [&]() -> Task<> {
    try {
      answer = co_await ask_mergers(ends);
      ended.set({});
    } catch (const std::exception& thrown) {
      const Error error = as_error(context_.runtime, thrown);
      ended.set(std::unexpected(error));
    }
  };
  const auto watch = [&]() -> Task<> {
    try {
      while (true) {
        co_await sleep(context_.runtime, 2 * kWatchInterval);
        co_await check_seal();
      }
    } catch (const std::exception& thrown) {
      const Error error = as_error(context_.runtime, thrown);
      ended.set(std::unexpected(error));
    }
  };
  TaskScope tasks;
  tasks.spawn(ask());
  tasks.spawn(watch());
  or_throw(co_await ended);
  co_return answer;
}

// It takes nothing if it has only learnt that the source will not do.
Task<WindowReader::Stretch> WindowReader::take() {
  const TimeRange ends = request_.ends;
  const SourceChoice choice = choose_source(sources_, ends, request_.descending);
  TimeRange some = view_->windows.trimmed(choice.ends);
  const bool reads_across_saved = choice.source == Source::kRecords && !only_ && has_short_windows(*view_);
  if (reads_across_saved) {
    // A read for each outdated window, and one for each gap, may cost far more than the gaps' records.
    const TimeRange reached = request_.descending ? TimeRange{some.begin - reach_, some.end}
                                                  : TimeRange{some.begin, some.end + reach_};
    some = view_->windows.trimmed(
        intersection(intersection(reached, ends), intersection(sources_.whole, sources_.unheld)));
  } else if (choice.source == Source::kRecords) {
    const Timestamp first = request_.descending ? some.end - 1us : some.begin;
    some = view_->windows.trimmed(intersection(some, unsaved_.tried().stretch_around(first)));
    if (const TimeRange outdated = worth_patching(some); outdated.contains(first)) {
      // A dimension's change may reach back for centuries before the first record.
      TimeRange rest = some;
      if (outdated != some) {
        co_await check_seal();
        rest = view_->windows.trimmed(co_await recomputation_.skip_empty(some, clock_.marks));
      }
      if (!is_empty(rest) && !is_empty(worth_patching(rest))) {
        const TimeRange patched = worth_patching(rest);
        co_await unsaved_.find(patched, clock_.marks, demands_);
        co_await check_cutoff(patched.begin);
        note_changes();
      }
      co_return {.rest = left_of(ends, some, rest, request_.descending)};
    }
  }
  some = within_reach(some, choice.source);
  const Instant began = context_.runtime.now();
  Stretch stretch = co_await (choice.source == Source::kMergers ? take_from_mergers(some)
                              : choice.source == Source::kSaved ? take_saved(some)
                                                                : take_recomputed(some));
  if (only_ ? !stretch.window_versions.empty() : reads_across_saved)
    note_pace(context_.runtime.now() - began);
  // They may be ahead of row changes that the mergers published while they still held these windows.
  if (choice.source != Source::kMergers && view_->has_panes() && demands_.required &&
      demands_.required->is_for_subscriber && !stretch.window_versions.empty())
    disputed_.add({some.begin, stretch.window_versions.back()->result.window.end + 1us});
  stretch.rest = left_of(ends, some, stretch.rest, request_.descending);
  for (SharedWindowVersion& window_version : stretch.window_versions) {
    if (lacks_label(window_version->result)) window_version = as_restated(*window_version);
  }
  co_return stretch;
}

// The records of unwanted windows are scanned only if those are short. From any other source, each read costs
// many round trips.
TimeRange WindowReader::within_reach(TimeRange ends, Source source) const {
  if (!only_ || is_empty(ends) || !only_->contains(ends.begin)) return ends;
  const bool has_dear_gaps = source == Source::kRecords && !view_->is_stacked() && !has_short_windows(*view_);
  const Duration reach = has_dear_gaps ? 0us : reach_;
  const Timestamp end =
      std::max(only_->stretch_around(ends.begin).end, ends.begin + std::min(reach, ends.end - ends.begin));
  return view_->windows.trimmed(only_->within(intersection(ends, {.end = end})).hull());
}

void WindowReader::note_pace(Duration taken) {
  quickest_ = std::min(quickest_, taken);
  const Duration slide = view_->plan.window.slide;
  reach_ = taken <= 3 * quickest_ ? slide * std::clamp<int64_t>(4 * (reach_ / slide), 4, kWindowsWantedMax)
                                  : reach_ / 4;
}

// Some of the first of these windows, which would otherwise be computed from their records.
TimeRange WindowReader::worth_patching(TimeRange ends) const {
  const partition::RollupMark* rollup = clock_.marks.rollups.of_view(view_->def->plan_id());
  if (rollup == nullptr || saved_state_ != SavedState::kTrusted || lacks_loss(rollup->saved, clock_.marks) ||
      unsaved_.tried().overlaps(ends) || seeks_records_ || warning())
    return {kEndOfTime, kEndOfTime};
  const Duration span = std::min(kPatchedWindowsMax * view_->plan.window.slide, ends.end - ends.begin);
  return intersection(sources_.saved, request_.descending ? TimeRange{ends.end - span, ends.end}
                                                          : TimeRange{ends.begin, ends.begin + span});
}

bool WindowReader::lacks_label(const WindowResult& result) const {
  return result.status == Status::kFinal && altered_.contains(result.window.end);
}

// Leaves the windows from the first whose pieces do not agree.
void WindowReader::keep_consistent(ReadWindows::Answer& answer, TimeRange ends) {
  std::vector<SharedWindowVersion>& all = answer.window_versions;
  std::optional<TimeRange> disputed;
  for (const SharedWindowVersion& one : all) {
    if (!one->is_consistent())
      widen(disputed, TimeRange{one->result.window.end, one->result.window.end + 1us});
  }
  if (!disputed) return;
  disputed_.add(*disputed);
  all.erase(std::ranges::find_if_not(all, &WindowVersion::is_consistent), all.end());
  answer.rest =
      request_.descending ? TimeRange{ends.begin, disputed->end} : TimeRange{disputed->begin, ends.end};
}

// No merger knows such a version, so no row changes lead on from it.
SharedWindowVersion WindowReader::marked_if_disputed(SharedWindowVersion window_version) const {
  const Timestamp end = window_version->result.window.end;
  if (!disputed_.contains(end) && !off_record_.contains(end)) return window_version;
  const auto marked = std::make_shared<WindowVersion>(*window_version);
  marked->last_move = UINT32_MAX;
  return marked;
}

Task<WindowReader::Stretch> WindowReader::take_from_mergers(TimeRange ends) {
  const Timestamp first = request_.descending ? ends.end - 1us : ends.begin;
  if (disputed_.contains(first)) {
    const TimeRange some = view_->windows.trimmed(intersection(ends, disputed_.stretch_around(first)));
    ++context_.runtime.metrics()["window_disputes_recomputed_total"];
    Stretch stretch = co_await take_recomputed(some);
    stretch.rest = left_of(ends, some, stretch.rest, request_.descending);
    co_return stretch;
  }
  ReadWindows::Answer answer = co_await ask_mergers_while_sealing(ends);
  if (!answer.rest) {
    const TimeRange held = answer.held;
    sources_.unheld = is_empty(held) || held.contains(first) ? TimeRange()
                      : first < held.begin                   ? TimeRange{.end = held.begin}
                                                             : TimeRange{.begin = held.end};
    co_return {.rest = ends};
  }
  keep_consistent(answer, ends);
  windows_wanted_ = std::min(4 * windows_wanted_, kWindowsWantedMax);
  const auto decode = [view = view_, encoded = std::move(answer.window_versions)] {
    std::vector<SharedWindowVersion> window_versions;
    window_versions.reserve(encoded.size());
    for (const SharedWindowVersion& one : encoded) window_versions.push_back(decoded(*view, *one));
    return window_versions;
  };
  co_return {co_await offload_stoppable(context_.runtime, Priority::kScan, decode), *answer.rest};
}

Task<WindowReader::Stretch> WindowReader::take_saved(TimeRange ends) {
  Stretch stretch{.rest = ends};
  try {
    const partition::RollupMark& rollup = *clock_.marks.rollups.of_view(view_->def->plan_id());
    const partition::TableId saved_in = rollup.saved_in;
    if (lacks_loss(rollup.saved, clock_.marks) &&
        !is_empty(intersection(ends, co_await find_lost_windows(context_, view_, clock_.marks))))
      throw Error(kClockMoved, "view \"{}\" has yet to mark the windows that a loss took", view_->def->name);
    auto [windows, rest] = co_await saved_reader_.list(saved_in, ends);
    if (sources_.whole.contains(ends.begin) &&
        std::ranges::any_of(windows, std::bind_front(&WindowReader::may_be_later_than_pin, this))) {
      pass_over_saved();
      co_return stretch;
    }
    for (SavedWindow& window : windows) window.forget_erased_values(clock_.marks, view_->def->reach);
    stretch.window_versions = co_await unsaved_.load(saved_reader_, saved_in, windows, groups_);
    if (stretch.window_versions.size() == windows.size()) stretch.rest = rest;
  } catch (const Error& error) {
    if (!request_.allow_incomplete || !error.is(sqlstate::kUnavailable)) throw;
    saved_state_ = SavedState::kUnreachable;
    left_out_ = error;
  }
  if (has_new_loss(context_.partitions.clock(view_->table())->reading().marks))
    throw loss_during_read(*view_);
  if (sources_.whole.contains(ends.begin)) {
    co_await check_loss_of_saved();
    if (saved_state_ != SavedState::kTrusted) co_return {.rest = ends};
  }
  co_return stretch;
}

// A saved window can be patched up to the pinned moment, but not taken back to it.
bool WindowReader::may_be_later_than_pin(const SavedWindow& window) const {
  if (!demands_.pin) return false;
  const partition::ClockState& marks = demands_.pin->marks();
  const partition::RollupMark* rollup = marks.rollups.of_view(view_->def->plan_id());
  const bool was_saved_before = rollup != nullptr && window.record.window_end <= rollup->saved.through &&
                                window.record.restated() <= rollup->saved.restated;
  return !was_saved_before && window.head.counted_through > marks.restatements.done;
}

Task<WindowReader::Stretch> WindowReader::take_recomputed(TimeRange ends) {
  co_await check_seal();
  ++context_.runtime.metrics()["window_recomputations_total"];
  const bool goes_on = only_ && only_->overlaps({ends.end, request_.ends.end});
  Chunk chunk = co_await recomputation_.take(ends, clock_.marks, goes_on);
  co_await check_cutoff(ends.begin);
  Stretch stretch{.rest = chunk.rest};
  for (WindowResult& result : chunk.results)
    stretch.window_versions.push_back(std::make_shared<WindowVersion>(std::move(result)));
  co_return stretch;
}

// A roll-up's window stays as it was saved once retention has cut into it. But the leaders still give its
// records for a while, and later changes with them, and only the clock knows at once of a new cutoff. So call
// this after reading the records of the windows that end from `first` on. It throws kClockMoved.
Task<> WindowReader::check_cutoff(Timestamp first) {
  if (view_->is_stacked() || saved_state_ != SavedState::kTrusted || demands_.pin || first > seal() ||
      clock_.marks.rollups.of_view(view_->def->plan_id()) == nullptr)
    co_return;
  const Heard heard = co_await hear_clock(context_, view_->table(), clock_is_fresh_ ? clock_patience() : 0s);
  clock_is_fresh_ &= heard.is_fresh;
  const partition::ClockState& marks = heard.reading.marks;
  const Timestamp cutoff =
      demands_.required ? marks.cutoff_for_changes_after(demands_.required->sends_after) : marks.cutoff;
  if (first < first_whole_end(view_->windows, view_->def->whole_from(cutoff)))
    throw Error(kClockMoved, "retention has cut into a window of view \"{}\" while it was read",
                view_->def->name);
}

// Such a loss may have taken windows that `clock_` calls saved.
bool WindowReader::has_new_loss(const partition::ClockState& marks) const {
  return !marks.restatements.losses_after(clock_.marks.restatements_issued()).empty();
}

// A loss is announced before its partition answers again, so the clock now knows of any that the last answer
// told of. Without the clock, the windows that have their records are recomputed.
Task<> WindowReader::check_loss_of_saved() {
  const consensus::Term loss = saved_reader_.last_loss();
  if (loss == checked_loss_) co_return;
  Heard heard{.is_fresh = false};
  if (clock_is_fresh_) heard = co_await hear_clock(context_, view_->table(), clock_patience());
  if (has_new_loss(heard.reading.marks)) throw loss_during_read(*view_);
  if (!heard.is_fresh && saved_state_ == SavedState::kTrusted) saved_state_ = SavedState::kDoubted;
  checked_loss_ = loss;
}

void WindowReader::make_some_ready() {
  const auto move_through = [this](Timestamp end) {
    for (; !taken_.empty() && taken_.front()->result.window.end <= end; taken_.pop_front())
      ready_.push_back(std::move(taken_.front()));
  };
  for (int count = 0; count < kEmptyWindowsAtOnce && !is_empty(empty_due_); ++count) {
    WindowResult empty{view_->windows.first_ending_after(empty_due_.begin - 1us)};
    const Timestamp end = empty.window.end;
    empty_due_.begin = end + 1us;
    if (end >= empty_due_.end) break;
    move_through(end);
    if (!ready_.empty() && ready_.back()->result.window.end == end) continue;
    annotate(empty, clock_.marks, Dependencies::of(*view_));
    ready_.push_back(std::make_shared<WindowVersion>(std::move(empty)));
  }
  if (is_empty(empty_due_)) move_through(kEndOfTime);
  if (!only_) return;
  std::erase_if(ready_,
                [this](const SharedWindowVersion& one) { return !only_->contains(one->result.window.end); });
  if (ready_.empty() && !is_empty(empty_due_)) make_some_ready();
}

Task<SharedWindowVersion> WindowReader::next_window_version() {
  if (std::exchange(stage_, Stage::kReading) == Stage::kUnbegun) co_await begin();
  Instant deadline = context_.runtime.now() + kClockMovedPatience;
  if (ready_.empty()) make_some_ready();
  while (ready_.empty()) {
    request_.ends = view_->windows.trimmed(request_.ends);
    if (is_empty(request_.ends)) co_return nullptr;
    if (only_ && !only_->contains(request_.ends.begin)) {
      request_.ends.begin = std::min(only_->stretch_around(request_.ends.begin).end, request_.ends.end);
      continue;
    }
    try {
      Stretch stretch = co_await take();
      const Timestamp passed = is_empty(stretch.rest) ? request_.ends.end : stretch.rest.begin;
      empty_due_ = intersection(including_empty_, {request_.ends.begin, passed});
      request_.ends = stretch.rest;
      find_sources();
      std::ranges::move(stretch.window_versions, std::back_inserter(taken_));
      make_some_ready();
      deadline = context_.runtime.now() + kClockMovedPatience;
      continue;
    } catch (const Error& error) {
      // Resetting a view's retention drops the table of its saved windows, a moment before the clock says so.
      const bool lost_saved_table = error.is(sqlstate::kUndefinedTable) && context_.views.exists(view_->id());
      if (!error.is(kClockMoved) && !lost_saved_table) throw;
      if (context_.runtime.now() >= deadline) throw Error(sqlstate::kUnavailable, "{}", error.message());
    }
    co_await sleep(context_.runtime, 50ms);
    co_await read_marks();
  }
  SharedWindowVersion window_version = std::move(ready_.front());
  ready_.pop_front();
  co_return marked_if_disputed(std::move(window_version));
}

Task<std::optional<WindowResult>> WindowReader::next_whole() {
  const SharedWindowVersion window_version = co_await next_window_version();
  if (!window_version || !window_version->is_paged())
    co_return window_version ? std::optional(window_version->result) : std::nullopt;
  co_return co_await pages_of(window_version).whole();
}

// Another reader could not tell this one's caller what it has left out, so it leaves out nothing.
LastingPages WindowReader::pages_of(SharedWindowVersion window_version) const {
  const auto make_reader = [this](TimeRange ends) {
    auto reader = std::make_unique<WindowReader>(
        context_, view_, ReadRequest{.view = request_.view, .ends = ends, .terms = request_.terms});
    reader->demands_ = demands_;
    if (is_source_) reader->serve_as_source(demands_);
    return reader;
  };
  return {context_, view_, std::move(window_version), make_reader};
}

// Whether it has all its records, but its rows did not fit in memory.
bool WindowReader::needs_parts(const WindowResult& result) const {
  return result.error && result.error->is(sqlstate::kOutOfMemory) &&
         sources_.whole.contains(result.window.end) && !recomputation_.is_incomplete();
}

Task<SharedWindowVersion> WindowReader::next_of_any_size() {
  const SharedWindowVersion window_version = co_await next_window_version();
  co_return window_version ? co_await secured(window_version) : nullptr;
}

// The same window, in a form that LastingPages can read to its end.
Task<SharedWindowVersion> WindowReader::secured(SharedWindowVersion window_version) {
  const WindowResult& result = window_version->result;
  if (needs_parts(result)) co_return co_await recompute_to_disk(result.window);
  if (!needs_spooling(context_, *view_, *window_version)) co_return window_version;
  std::optional<Error> loss;
  try {
    co_return co_await PageReader(context_, view_, window_version).spooled();
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
    loss = error;
  }
  disputed_.add({result.window.end, result.window.end + 1us});
  try {
    co_return co_await recompute_to_disk(result.window);
  } catch (const Error& error) {
    // The window is not known to need the disk, so another try may do without it.
    if (error.is(SpillSpace::kDiskFull)) throw Error(*loss);
    throw;
  }
}

Task<SharedWindowVersion> WindowReader::recompute_to_disk(TimeRange window) {
  for (int tries = 1;; ++tries) {
    SharedWindowVersion spooled;
    try {
      spooled =
          co_await Recomputation(context_, narrowed_, {.of_source = demands_}).spool(window, clock_.marks);
      co_await check_cutoff(window.end);
      co_return marked_if_disputed(std::move(spooled));
    } catch (const Error& error) {
      if (!error.is(kClockMoved)) throw;
      if (spooled || tries == kSpoolTriesMax) throw Error(sqlstate::kUnavailable, "{}", error.message());
    }
  }
}

Task<WindowResult> WindowReader::next_part() {
  try {
    auto& parts = std::get<InParts>(in_hand_);
    Recomputation::Part part = co_await parts.recomputation.take_part(parts.window, clock_.marks);
    co_await check_cutoff(parts.window.end);
    if (part.is_last) in_hand_.emplace<std::monostate>();
    if (lacks_label(part.result)) part.result.status = Status::kRestated;
    co_return std::move(part.result);
  } catch (const Error& error) {
    // The parts that were given cannot be taken back.
    if (error.is(kClockMoved)) throw Error(sqlstate::kUnavailable, "{}", error.message());
    throw;
  }
}

Task<std::optional<WindowResult>> WindowReader::next_rows() {
  if (!request_.in_parts) co_return co_await next_whole();
  if (std::holds_alternative<std::monostate>(in_hand_)) {
    SharedWindowVersion window_version = co_await next_window_version();
    if (!window_version) co_return std::nullopt;
    // Each part would read all of a stacked view's source again, and an open window changes between them.
    const bool spools = view_->is_stacked() || window_version->result.window.end > clock_.marks.seal();
    if (!spools && needs_parts(window_version->result)) {
      in_hand_.emplace<InParts>(context_, narrowed_, window_version->result.window);
    } else {
      window_version = co_await secured(window_version);
      if (!window_version->is_paged()) co_return window_version->result;
      in_hand_.emplace<LastingPages>(pages_of(window_version));
    }
  }
  auto* pages = std::get_if<LastingPages>(&in_hand_);
  if (pages == nullptr) co_return co_await next_part();
  WindowResult part = co_await pages->next();
  if (!pages->has_more()) in_hand_.emplace<std::monostate>();
  co_return part;
}

bool WindowReader::has_ready() const {
  return std::holds_alternative<std::monostate>(in_hand_) && !ready_.empty() &&
         ready_.front()->result.rows.rows > 0;
}

Task<std::optional<WindowResult>> WindowReader::next() {
  if (has_ready()) co_return (co_await next_window_version())->result;
  const Future<Outcome> outcome(context_.runtime);
  TaskScope tasks;
  tasks.spawn(find_next(outcome));
  if (!outcome.ready() && !request_.allow_incomplete) tasks.spawn(watch_partitions(outcome));
  co_return or_throw(co_await outcome);
}

Task<> WindowReader::find_next(Future<Outcome> outcome) {
  try {
    check_still_joined(context_, *view_->def);
    std::optional<WindowResult> result = co_await next_rows();
    while (result && !result->error && result->rows.rows == 0) result = co_await next_rows();
    if (result && result->error) throw Error(*result->error);
    if (is_incomplete()) check_still_joined(context_, *view_->def);
    outcome.set(std::move(result));
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    outcome.set(std::unexpected(error));
  }
}

// A read may rightly take long, and it waits for the clock, the merger and the leaders in turn. This bounds
// the time that it takes to fail, whichever of them it is waiting for.
Task<> WindowReader::watch_partitions(Future<Outcome> outcome) const {
  try {
    while (true) {
      co_await sleep(context_.runtime, kWatchInterval);
      check_still_joined(context_, *view_->def);
      const std::shared_ptr<partition::ClockFollower> clock = context_.partitions.clock(view_->table());
      if (clock->in_touch() && clock->reading().unavailable.empty()) continue;
      const partition::TablePtr table = context_.router.table(view_->table());
      const Survey found = co_await survey(
          context_,
          {table->id, table->partition_ids(), {kEndOfTime - 1us, kEndOfTime}, confirmed_for(*view_->def)},
          kWatchPatience);
      if (!found.missing.empty())
        throw unreachable(context_.router, table->id, found.missing, found.lacked_dimension);
    }
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    outcome.set(std::unexpected(error));
  }
}

std::optional<Error> WindowReader::warning() const {
  return recomputation_.warning().or_else([&] { return left_out_; });
}

std::string WindowReader::cut_window_warning() const {
  return warning_of_cut_window(view_->def->name, view_->windows, input_cutoff_, clock_,
                               context_.router.table(view_->table())->options.retention);
}

bool WindowReader::is_incomplete() const {
  return recomputation_.is_incomplete() || (saved_state_ == SavedState::kUnreachable && last_retired_);
}

}  // namespace millrace::window
