#include "window/delivery/reader.h"

#include "partition/clock/client.h"
#include "window/marks.h"
#include "window/merging/protocol.h"
#include "window/panes/survey.h"

namespace millrace::window {
namespace {

constexpr uint32_t kWindowsWantedMax = 1024;
// A reader that will take what there is must not spend all its time waiting for the clock.
constexpr Duration kIncompleteClockPatience = 1500ms;
constexpr Duration kWatchInterval = 1s;
constexpr Duration kWatchPatience = 4s;
constexpr Duration kRestatementPatience = 8s;

}  // namespace

Task<partition::ClockReading> latest_clock_reading(const Context& context, partition::TableId table,
                                                   Duration patience) {
  const Future<Result<partition::ClockReading>> answer(context.runtime);
  const auto ask = [&]() -> Task<> {
    try {
      answer.set(co_await partition::read_clock(context.router, table));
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
    if (clock->reading().version > 0) co_return clock->reading();
  }
  co_return or_throw(std::move(reading));
}

WindowReader::WindowReader(const Context& context, Roster& roster, SharedView view, ReadRequest request)
    : context_(context),
      roster_(roster),
      view_(std::move(view)),
      request_(std::move(request)),
      recomputation_(context, view_,
                     {.descending = request_.descending, .allow_incomplete = request_.allow_incomplete}) {
  request_.ends = intersection(request_.ends, kUsableTime);
}

void WindowReader::require(Timestamp watermark, uint32_t restated, Timestamp retained_from) {
  watermark_min_ = watermark;
  restated_min_ = restated;
  retained_from_ = retained_from;
}

Task<> WindowReader::read_marks() {
  clock_ = co_await latest_clock_reading(
      context_, view_->table(), request_.allow_incomplete ? kIncompleteClockPatience : kClockPatience);
  const partition::Marks& marks = clock_.marks;
  if (marks.seal() < watermark_min_ || marks.restatements_done() < restated_min_) {
    throw Error(sqlstate::kUnavailable, "the table's clock cannot be reached");
  }
  TimeRange& ends = request_.ends;
  if (request_.finals_only) ends.end = std::min(ends.end, marks.seal() + 1us);
  if (marks.cutoff == kBeginningOfTime) co_return;
  const Windows& windows = view_->windows;
  const TimeRange retired =
      windows.trimmed(intersection(ends, {.end = windows.first_starting_from(marks.cutoff).end}));
  if (is_empty(retired)) co_return;
  if (windows.last_ending_by(retired.end - 1us).begin >= retained_from_) {
    throw Error(kRetired, "retention has removed windows of view \"{}\" that the subscriber has not had",
                view_->def->name);
  }
  ends.begin = retired.end;
}

// Open windows are read as far as subscribers get them, and far enough to show each record that is not from
// the future.
Task<> WindowReader::begin() {
  co_await read_marks();
  TimeRange& ends = request_.ends;
  if (is_empty(ends) || view_->windows.trimmed(ends).end <= clock_.marks.seal() + 1us) co_return;
  const Timestamp now = std::max(clock_.now, context_.runtime.wall_time());
  const std::optional<TimeRange> records = co_await recomputation_.find_records({.end = now + 1us});
  const Timestamp reached = std::max({clock_.marks.seal(), clock_.event_time.value_or(kBeginningOfTime),
                                      records ? records->end - 1us : kBeginningOfTime});
  ends.end = std::min(ends.end, view_->windows.first_ending_after(reached).end + 1us);
}

Task<Chunk> WindowReader::take() {
  const TimeRange ends = request_.ends;
  const bool descending = request_.descending;
  const Timestamp first = descending ? ends.end - 1us : ends.begin;
  const partition::Marks& marks = clock_.marks;
  if (!unheld_.contains(first) && !view_->depends_on_window && recomputation_.missing().empty()) {
    const ReadWindows request{view_->id(),     ends,         descending,
                              windows_wanted_, marks.seal(), marks.restatements_done()};
    const Result<ReadWindows::Reply> reply =
        co_await context_.rpc.call(roster_.merger_to_ask(*view_), request, kMergerTimeout);
    const TimeRange held = reply ? reply->held : TimeRange{kEndOfTime, kEndOfTime};
    if (reply && !reply->chunk.empty()) {
      windows_wanted_ = std::min(4 * windows_wanted_, kWindowsWantedMax);
      Chunk chunk = co_await offload(context_.runtime, Priority::kScan,
                                     [bytes = reply->chunk] { return from_bytes<Chunk>(bytes); });
      chunk.rest = left_of(ends, intersection(ends, held), chunk.rest, descending);
      co_return chunk;
    }
    unheld_ = is_empty(held) || held.contains(first) ? TimeRange()
              : first < held.begin                   ? TimeRange{.end = held.begin}
                                                     : TimeRange{.begin = held.end};
  }
  ++context_.runtime.metrics()["window_recomputations_total"];
  const TimeRange some = unheld_.contains(first) ? intersection(ends, unheld_) : ends;
  Chunk chunk = co_await recomputation_.take(some, marks);
  chunk.rest = left_of(ends, some, chunk.rest, descending);
  co_return chunk;
}

void WindowReader::add_empty(Chunk& chunk) const {
  const Timestamp passed = is_empty(chunk.rest) ? request_.ends.end : chunk.rest.begin;
  const TimeRange ends = intersection(including_empty_, {request_.ends.begin, passed});
  if (is_empty(ends)) return;
  const auto end_of = [](const WindowResult& result) { return result.window.end; };
  std::vector<WindowResult>& results = chunk.results;
  const std::ptrdiff_t with_records = std::ssize(results);
  for (TimeRange window = view_->windows.first_ending_after(ends.begin - 1us); window.end < ends.end;
       window = view_->windows.next(window)) {
    if (std::ranges::binary_search(results.begin(), results.begin() + with_records, window.end, {}, end_of))
      continue;
    annotate(results.emplace_back(window), clock_.marks);
  }
  std::ranges::sort(results, {}, end_of);
}

Task<std::optional<WindowResult>> WindowReader::next_with_records() {
  if (!std::exchange(has_begun_, true)) co_await begin();
  Instant deadline = context_.runtime.now() + kRestatementPatience;
  while (ready_.empty()) {
    request_.ends = view_->windows.trimmed(request_.ends);
    if (is_empty(request_.ends)) co_return std::nullopt;
    try {
      Chunk chunk = co_await take();
      add_empty(chunk);
      request_.ends = chunk.rest;
      std::ranges::move(chunk.results, std::back_inserter(ready_));
      deadline = context_.runtime.now() + kRestatementPatience;
      continue;
    } catch (const Error& error) {
      if (!error.is(kClockMoved)) throw;
      if (context_.runtime.now() >= deadline) throw Error(sqlstate::kUnavailable, "{}", error.message());
    }
    co_await sleep(context_.runtime, 50ms);
    co_await read_marks();
  }
  WindowResult result = std::move(ready_.front());
  ready_.pop_front();
  co_return result;
}

Task<std::optional<WindowResult>> WindowReader::next() {
  const Future<Outcome> outcome(context_.runtime);
  TaskScope tasks;
  tasks.spawn(find_next(outcome));
  if (!outcome.ready() && !request_.allow_incomplete) tasks.spawn(watch_partitions(outcome));
  co_return or_throw(co_await outcome);
}

Task<> WindowReader::find_next(Future<Outcome> outcome) {
  try {
    std::optional<WindowResult> result = co_await next_with_records();
    while (result && !result->error && result->rows.rows == 0) result = co_await next_with_records();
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
  if (recomputation_.missing().empty()) return {};
  return partition::unreachable(*context_.router.table(view_->table()), recomputation_.missing());
}

}  // namespace millrace::window
