#include "window/read/reader.h"

#include "base/stoppable.h"
#include "window/definition/marks.h"
#include "window/merging/shard_combiner.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr uint32_t kWindowsWantedMax = 1024;
// A reader that will take what there is must not spend all its time waiting for the clock.
constexpr Duration kIncompleteClockPatience = 1500ms;
constexpr Duration kIncompleteMergerPatience = 2s;
constexpr Duration kMergerPatience = 6s;
constexpr Duration kWatchInterval = 500ms;
constexpr Duration kWatchPatience = 4s;
constexpr Duration kSealPatience = 2s;
constexpr Duration kRestatementPatience = 8s;

// The answers of shards that may have come differently far.
ReadWindows::Answer joined(const ReadWindows& request, std::span<const ReadWindows::Answer> shards) {
  ReadWindows::Answer all{.held = {}};
  for (const ReadWindows::Answer& shard : shards) all.held = intersection(all.held, shard.held);
  if (std::ranges::any_of(shards, [](const ReadWindows::Answer& shard) { return !shard.rest; })) return all;
  TimeRange done = request.ends;
  for (const ReadWindows::Answer& shard : shards) {
    if (is_empty(*shard.rest)) continue;
    done = intersection(
        done, request.descending ? TimeRange{.begin = shard.rest->end} : TimeRange{.end = shard.rest->begin});
  }
  all.rest =
      request.descending ? TimeRange{request.ends.begin, done.begin} : TimeRange{done.end, request.ends.end};

  std::map<Timestamp, std::vector<SharedWindowVersion>> by_end;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    for (const SharedWindowVersion& window_version : shards[shard].window_versions) {
      const Timestamp end = window_version->result.window.end;
      if (done.contains(end)) by_end.try_emplace(end, shards.size()).first->second[shard] = window_version;
    }
  }
  for (const auto& [end, window_versions] : by_end)
    all.window_versions.push_back(window::joined(window_versions));
  if (request.descending) std::ranges::reverse(all.window_versions);
  return all;
}

Task<ReadWindows::Answer> read_from(const Context& context, ReadWindows request,
                                    ShardCombiner::For audience) {
  const partition::TableId table = request.role.table;
  const auto sources = sources_for(context, table, audience);
  if (sources.empty()) co_return {};
  std::vector<ReadWindows::Answer> answers(sources.size());
  co_await for_each_index(context.runtime, sources.size(), sources.size(), [&](size_t i) -> Task<> {
    const auto& [group, role] = sources[i];
    ReadWindows own = request;
    own.role = role;
    std::optional<ReadWindows::Answer> answer = co_await partition::ask_role(
        context.router, table, group, request.patience, kAnswerTimeMax, [&] { return own; });
    if (!answer)
      throw partition::unreachable(*context.router.table(table), std::array{to_blame(context, table, group)});
    answers[i] = std::move(*answer);
  });
  co_return joined(request, answers);
}

Error loss_during_read(const View& view) {
  return {kClockMoved, "a loss was accepted while view \"{}\" was read", view.def->name};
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
    } catch (const Error& error) {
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

}  // namespace

Task<ReadWindows::Answer> read_shards(const Context& context, ReadWindows request) {
  return read_from(context, request, ShardCombiner::For::kBranch);
}

Task<partition::ClockReading> latest_clock_reading(const Context& context, partition::TableId table) {
  co_return (co_await hear_clock(context, table, kClockPatience)).reading;
}

WindowReader::WindowReader(const Context& context, SharedView view, ReadRequest request)
    : context_(context),
      view_(std::move(view)),
      request_(std::move(request)),
      recomputation_(context, view_,
                     {.descending = request_.descending, .allow_incomplete = request_.allow_incomplete}),
      saved_reader_(context, view_, request_.descending) {
  request_.ends = intersection(request_.ends, kUsableTime);
}

void WindowReader::require(Timestamp watermark, uint32_t restated) {
  watermark_min_ = watermark;
  restated_min_ = restated;
}

Duration WindowReader::clock_patience() const {
  return request_.allow_incomplete ? kIncompleteClockPatience : kClockPatience;
}

Task<> WindowReader::read_marks() {
  Heard heard = co_await hear_clock(context_, view_->table(), clock_patience());
  clock_is_fresh_ = heard.is_fresh;
  clock_ = std::move(heard.reading);
  const partition::ClockState& marks = clock_.marks;
  if (marks.seal() < watermark_min_ || marks.restatements_done() < restated_min_) {
    throw Error(sqlstate::kUnavailable, "the table's clock cannot be reached");
  }
  // A subscriber or a saver says how far the clock must be, and comes to later restatements in turn.
  const bool may_be_behind = !heard.is_fresh && watermark_min_ == kBeginningOfTime &&
                             marks.rollups.of_view(view_->def->plan_id()) != nullptr;
  doubts_saved_ = may_be_behind && co_await may_have_missed_restatement();
  if (stuck_seal_) clock_.marks.watermark = std::min(*stuck_seal_, marks.seal());
  TimeRange& ends = request_.ends;
  if (request_.finals_only) ends.end = std::min(ends.end, marks.seal() + 1us);
  find_sources();
}

// A restatement is done only once every partition has finished it, so any one of them can rule that out.
Task<bool> WindowReader::may_have_missed_restatement() const {
  const partition::TablePtr table = context_.router.table(view_->table());
  const Survey found = co_await survey(
      context_, {table->id, table->partition_ids(), {kEndOfTime - 1us, kEndOfTime}, {.confirmed = true}},
      kWatchInterval);
  co_return found.missing.size() == table->partitions.size() ||
      found.restated > clock_.marks.restatements_done();
}

// Also passes over the windows that have no source.
void WindowReader::find_sources() {
  const partition::ClockState& marks = clock_.marks;
  const Windows& windows = view_->windows;
  whole_.begin = first_whole_end(windows, marks.cutoff);
  saved_ = {kEndOfTime, kEndOfTime};
  if (const partition::RollupMark* rollup = marks.rollups.of_view(view_->def->plan_id());
      rollup && !saved_unreachable_) {
    const bool is_current = !doubts_saved_ && !may_lack_saved_ && is_in_step(rollup->saved.restated, marks);
    saved_ = {std::max(first_whole_end(windows, rollup->from), saved_reader_.cutoff()),
              std::max(whole_.begin, is_current ? rollup->saved.through + 1us : kBeginningOfTime)};
  }
  TimeRange& ends = request_.ends;
  const TimeRange before = intersection(ends, {.end = std::min(whole_.begin, saved_.begin)});
  const TimeRange retired = is_empty(before) ? before : windows.trimmed(before);
  if (is_empty(retired)) return;
  last_retired_ = windows.last_ending_by(retired.end - 1us);
  ends.begin = retired.end;
}

// Open windows are read as far as subscribers get them, and far enough to show each saved record.
Task<> WindowReader::begin() {
  co_await read_marks();
  TimeRange& ends = request_.ends;
  if (is_empty(ends) || view_->windows.trimmed(ends).end <= clock_.marks.seal() + 1us) co_return;
  const std::optional<TimeRange> records = co_await recomputation_.find_records({.end = kUsableTime.end});
  const Timestamp reached = std::max({clock_.marks.seal(), clock_.event_time.value_or(kBeginningOfTime),
                                      records ? records->end - 1us : kBeginningOfTime});
  ends.end = std::min(ends.end, view_->windows.first_ending_after(reached).end + 1us);
}

// The table is scanned only for windows that the mergers say they do not hold, or for a reader that will do
// without some partitions. It never is because a merger is slow.
Task<ReadWindows::Answer> WindowReader::ask_mergers(TimeRange ends) {
  if (view_->depends_on_window || stuck_seal_ || !recomputation_.missing().empty() ||
      !context_.views.exists(view_->id()))
    co_return {};
  const partition::ClockState& marks = clock_.marks;
  const ReadWindows request{{view_->table()},
                            view_->id(),
                            ends,
                            request_.descending,
                            windows_wanted_,
                            marks.seal(),
                            marks.restatements_done(),
                            request_.allow_incomplete ? kIncompleteMergerPatience : kMergerPatience};
  try {
    co_return co_await read_from(context_, request, ShardCombiner::For::kThisNode);
  } catch (const Error& error) {
    if (!request_.allow_incomplete || !error.is(sqlstate::kUnavailable)) throw;
  }
  co_return {};
}

// A partition whose log is full answers reads, but takes no watermark, so whoever needs that waits for room.
// Throws kClockMoved if so. The windows that it has not closed are then read as provisional, from the table.
Task<> WindowReader::check_seal() {
  const Timestamp seal = clock_.marks.seal();
  if (seal <= checked_seal_ || stuck_seal_ || watermark_min_ > kBeginningOfTime ||
      !recomputation_.missing().empty())
    co_return;
  const partition::TablePtr table = context_.router.table(view_->table());
  const SurveyRecords request{
      table->id, table->partition_ids(), {kEndOfTime - 1us, kEndOfTime}, {.confirmed = true}};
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
    } catch (const Error& error) {
      ended.set(std::unexpected(error));
    }
  };
  const auto watch = [&]() -> Task<> {
    try {
      while (true) {
        co_await sleep(context_.runtime, 2 * kWatchInterval);
        co_await check_seal();
      }
    } catch (const Error& error) {
      ended.set(std::unexpected(error));
    }
  };
  TaskScope tasks;
  tasks.spawn(ask());
  tasks.spawn(watch());
  or_throw(co_await ended);
  co_return answer;
}

Task<WindowReader::Stretch> WindowReader::take() {
  const TimeRange ends = request_.ends;
  const bool is_whole = whole_.contains(request_.descending ? ends.end - 1us : ends.begin);
  const TimeRange some = view_->windows.trimmed(intersection(ends, is_whole ? whole_ : saved_));
  Stretch stretch = co_await (is_whole ? take_whole(some) : take_saved(some));
  stretch.rest = left_of(ends, some, stretch.rest, request_.descending);
  co_return stretch;
}

Task<WindowReader::Stretch> WindowReader::take_saved(TimeRange ends) {
  const partition::ClockState& marks = clock_.marks;
  SavedReader::Stretch saved{.rest = ends};
  try {
    saved = co_await saved_reader_.take(marks.rollups.of_view(view_->def->plan_id())->saved_in, ends);
  } catch (const Error& error) {
    if (error.is(sqlstate::kUndefinedTable) && context_.views.exists(view_->id()))
      throw Error(kClockMoved, "view \"{}\" no longer saves its windows", view_->def->name);
    if (!request_.allow_incomplete || !error.is(sqlstate::kUnavailable)) throw;
    saved_unreachable_ = error;
  }
  if (has_new_loss(context_.partitions.clock(view_->table())->reading().marks))
    throw loss_during_read(*view_);
  Stretch stretch{.rest = saved.rest};
  for (WindowVersion& window_version : saved.window_versions) {
    if (window_version.result.status == Status::kFinal && is_restated(window_version.result.window, marks))
      window_version.result.status = Status::kRestated;
    stretch.window_versions.push_back(std::make_shared<WindowVersion>(std::move(window_version)));
  }
  co_return stretch;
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
  may_lack_saved_ = !heard.is_fresh;
  checked_loss_ = loss;
}

Task<WindowReader::Stretch> WindowReader::take_whole(TimeRange ends) {
  const bool descending = request_.descending;
  const Timestamp first = descending ? ends.end - 1us : ends.begin;
  if (!unheld_.contains(first)) {
    ReadWindows::Answer answer = co_await ask_mergers_while_sealing(ends);
    if (answer.rest) {
      windows_wanted_ = std::min(4 * windows_wanted_, kWindowsWantedMax);
      co_return {co_await offload_stoppable(
                     context_.runtime, Priority::kScan,
                     [view = view_, window_versions = std::move(answer.window_versions)]() mutable {
                       for (SharedWindowVersion& window_version : window_versions)
                         window_version = decoded(*view, *window_version);
                       return std::move(window_versions);
                     }),
                 *answer.rest};
    }
    const TimeRange held = answer.held;
    unheld_ = is_empty(held) || held.contains(first) ? TimeRange()
              : first < held.begin                   ? TimeRange{.end = held.begin}
                                                     : TimeRange{.begin = held.end};
  }
  TimeRange some = intersection(ends, unheld_);
  if (saved_.contains(first)) {
    some = intersection(some, saved_);
    Stretch stretch = co_await take_saved(some);
    co_await check_loss_of_saved();
    if (may_lack_saved_) co_return {.rest = ends};
    stretch.rest = left_of(ends, some, stretch.rest, descending);
    co_return stretch;
  }
  if (!is_empty(saved_) && descending && first >= saved_.end) some.begin = std::max(some.begin, saved_.end);
  co_await check_seal();
  ++context_.runtime.metrics()["window_recomputations_total"];
  Chunk chunk = co_await recomputation_.take(some, clock_.marks);
  Stretch stretch{.rest = left_of(ends, some, chunk.rest, descending)};
  for (WindowResult& result : chunk.results)
    stretch.window_versions.push_back(std::make_shared<WindowVersion>(std::move(result)));
  co_return stretch;
}

void WindowReader::add_empty(Stretch& stretch) const {
  const Timestamp passed = is_empty(stretch.rest) ? request_.ends.end : stretch.rest.begin;
  const TimeRange ends = intersection(including_empty_, {request_.ends.begin, passed});
  if (is_empty(ends)) return;
  const auto end_of = [](const SharedWindowVersion& window_version) {
    return window_version->result.window.end;
  };
  std::vector<SharedWindowVersion>& window_versions = stretch.window_versions;
  const std::ptrdiff_t with_records = std::ssize(window_versions);
  for (TimeRange window = view_->windows.first_ending_after(ends.begin - 1us); window.end < ends.end;
       window = view_->windows.next(window)) {
    if (std::ranges::binary_search(window_versions.begin(), window_versions.begin() + with_records,
                                   window.end, {}, end_of))
      continue;
    WindowResult empty{window};
    annotate(empty, clock_.marks);
    window_versions.push_back(std::make_shared<WindowVersion>(std::move(empty)));
  }
  std::ranges::sort(window_versions, {}, end_of);
}

Task<SharedWindowVersion> WindowReader::next_window_version() {
  if (!std::exchange(has_begun_, true)) co_await begin();
  Instant deadline = context_.runtime.now() + kRestatementPatience;
  while (ready_.empty()) {
    request_.ends = view_->windows.trimmed(request_.ends);
    if (is_empty(request_.ends)) co_return nullptr;
    try {
      Stretch stretch = co_await take();
      add_empty(stretch);
      request_.ends = stretch.rest;
      find_sources();
      std::ranges::move(stretch.window_versions, std::back_inserter(ready_));
      deadline = context_.runtime.now() + kRestatementPatience;
      continue;
    } catch (const Error& error) {
      if (!error.is(kClockMoved)) throw;
      if (context_.runtime.now() >= deadline) throw Error(sqlstate::kUnavailable, "{}", error.message());
    }
    co_await sleep(context_.runtime, 50ms);
    co_await read_marks();
  }
  SharedWindowVersion window_version = std::move(ready_.front());
  ready_.pop_front();
  co_return window_version;
}

Task<std::optional<WindowResult>> WindowReader::next_whole() {
  const SharedWindowVersion window_version = co_await next_window_version();
  if (!window_version || !window_version->is_paged())
    co_return window_version ? std::optional(window_version->result) : std::nullopt;
  co_return co_await PageReader(context_, view_, window_version).whole();
}

// Whether it is closed and has all its records, but its rows did not fit in memory.
bool WindowReader::needs_parts(const WindowResult& result) const {
  return result.error && result.error->is(sqlstate::kOutOfMemory) && whole_.contains(result.window.end) &&
         result.window.end <= clock_.marks.seal() && recomputation_.missing().empty();
}

Task<SharedWindowVersion> WindowReader::next_of_any_size() {
  const SharedWindowVersion window_version = co_await next_window_version();
  if (!window_version || !needs_parts(window_version->result)) co_return window_version;
  try {
    co_return co_await Recomputation(context_, view_, {}).spool(window_version->result.window, clock_.marks);
  } catch (const Error& error) {
    throw error.is(kClockMoved) ? Error(sqlstate::kUnavailable, "{}", error.message()) : error;
  }
}

Task<WindowResult> WindowReader::next_part() {
  try {
    Recomputation::Part part = co_await parts_->take_part(parted_window_, clock_.marks);
    if (part.is_last) parts_.reset();
    co_return std::move(part.result);
  } catch (const Error& error) {
    // The parts that were given cannot be taken back.
    if (error.is(kClockMoved)) throw Error(sqlstate::kUnavailable, "{}", error.message());
    throw;
  }
}

Task<std::optional<WindowResult>> WindowReader::next_rows() {
  if (!request_.in_parts) co_return co_await next_whole();
  if (parts_) co_return co_await next_part();
  if (!pages_) {
    const SharedWindowVersion window_version = co_await next_window_version();
    if (window_version && needs_parts(window_version->result)) {
      parts_.emplace(context_, view_, Recomputation::Options());
      parted_window_ = window_version->result.window;
      co_return co_await next_part();
    }
    if (!window_version || !window_version->is_paged())
      co_return window_version ? std::optional(window_version->result) : std::nullopt;
    pages_.emplace(context_, view_, window_version);
  }
  WindowResult part = co_await pages_->next();
  if (!pages_->has_more()) pages_.reset();
  co_return part;
}

bool WindowReader::has_ready() const {
  return !pages_ && !parts_ && !ready_.empty() && ready_.front()->result.rows.rows > 0;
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
    std::optional<WindowResult> result = co_await next_rows();
    while (result && !result->error && result->rows.rows == 0) result = co_await next_rows();
    if (result && result->error) throw Error(*result->error);
    outcome.set(std::move(result));
  } catch (const Error& error) {
    outcome.set(std::unexpected(error));
  }
}

// A read may rightly take long, and it waits for the clock, the merger and the leaders in turn. This bounds
// the time that it takes to fail, whichever of them it is waiting for.
Task<> WindowReader::watch_partitions(Future<Outcome> outcome) const {
  try {
    while (true) {
      co_await sleep(context_.runtime, kWatchInterval);
      const std::shared_ptr<partition::ClockFollower> clock = context_.partitions.clock(view_->table());
      if (clock->in_touch() && clock->reading().unavailable.empty()) continue;
      const partition::TablePtr table = context_.router.table(view_->table());
      const Survey found = co_await survey(
          context_, {table->id, table->partition_ids(), {kEndOfTime - 1us, kEndOfTime}, {.confirmed = true}},
          kWatchPatience);
      if (!found.missing.empty()) throw partition::unreachable(*table, found.missing);
    }
  } catch (const Error& error) {
    outcome.set(std::unexpected(error));
  }
}

std::optional<Error> WindowReader::warning() const {
  if (recomputation_.missing().empty()) return saved_unreachable_;
  return partition::unreachable(*context_.router.table(view_->table()), recomputation_.missing());
}

}  // namespace millrace::window
