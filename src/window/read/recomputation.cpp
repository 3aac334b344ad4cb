#include "window/read/recomputation.h"

#include "base/stoppable.h"
#include "expr/rewrite.h"
#include "window/definition/marks.h"
#include "window/merging/protocol.h"
#include "window/read/pages.h"
#include "window/sharing/sharing.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 4s;
constexpr Duration kPullSpanMin = 100ms;
constexpr int kFirstChunkSlides = 4;
constexpr Duration kChunkSpanMax = 100 * WindowSpec::kSizeMax;
constexpr uint32_t kChunkWindowsMax = 1024;
// With panes, so few windows cost little one by one.
constexpr int kUnrolledWindowsMin = 64;
// With more records than this in each, the panes cost nothing beside the records, and share more of a scan.
constexpr uint64_t kUnrolledRecordsMax = 4096;
// The older the windows are, the longer they may wait for other views' to be read with them.
constexpr int kAgePerPatience = 60;
constexpr Duration kConvoyPatienceMin = 100ms;
constexpr Duration kConvoyPatienceMax = 10s;
constexpr uint32_t kSlicesMax = 64;
// For a slice that others leave no room for. Their scans and merges take seconds, but panes may stay for
// good.
constexpr Duration kShortagePatience = 30s;
constexpr Duration kShortagePause = 500ms;
constexpr size_t kSmallChunkBytes = size_t{4} << 20;
// No caller gets these. The first says that a stacked view's source must be read again. The second goes from
// the source to the view above it, whose pinned snapshots are gone.
constexpr std::string_view kSourceChanged = "40000";
constexpr std::string_view kPinLost = "40002";
// The readers in convoys have too little memory between them.
constexpr std::string_view kCrowded = "40004";

// The longest stride within `span`, or the shortest. Each divides the next, and most windows' edges fall on
// them, so views of any kind stop at the same times.
Duration stride_within(Duration span) {
  constexpr Duration kStrides[] = {10ms, 50ms, 250ms, 1s, 5s, 15s, 1min, 5min, 15min, 1h, 4h, 24h};
  Duration stride = kStrides[0];
  for (const Duration next : kStrides) stride = next <= span ? next : stride;
  while (stride >= 24h && stride <= span / 4) stride *= 4;
  return stride;
}

// Storage then seeks its records, but only in a scan for it alone.
bool names_keys(const View& view, const partition::TableDef& table) {
  const auto first = std::ranges::find_if(table.key, [&](uint32_t key) { return key != table.event_time; });
  return first != table.key.end() && std::ranges::any_of(view.terms, [&](const expr::Expr& term) {
           const std::optional<expr::Bound> bound = expr::as_bound(term);
           return bound && bound->column == *first && bound->relation == expr::Bound::Relation::kEqual;
         });
}

Task<Chunk> ranked(Runtime& runtime, SharedView view, Chunk chunk) {
  co_return co_await offload_stoppable(runtime, Priority::kScan, [view, chunk = std::move(chunk)]() mutable {
    for (WindowResult& result : chunk.results) result = view->finished(std::move(result));
    return std::move(chunk);
  });
}

bool grows_with_records(const expr::State& state) {
  return state.distinct || state.kind >= expr::State::Kind::kDistinctSketch;
}

}  // namespace

Error loss_during_read(const View& view) {
  return {kClockMoved, "a loss was accepted while view \"{}\" was read", view.def->name};
}

Error too_large(const View& view) {
  return Error(sqlstate::kOutOfMemory, "a window of view \"{}\" has too many groups for the node's memory",
               view.def->name);
}

Recomputation::Recomputation(const Context& context, SharedView view, Options options)
    : context_(context),
      view_(std::move(view)),
      options_(std::move(options)),
      chunk_span_(kFirstChunkSlides * view_->plan.window.slide),
      seat_(context, view_) {
  if (view_->is_stacked()) source_.emplace(context, view_, options_.allow_incomplete);
  may_unroll_ = !options_.each_alone && !source_ && UnrolledView::suits(*view_);
  if (!options_.each_alone && !source_ && !names_keys(*view_, *context.router.table(view_->table())))
    pacing_.reader = context.runtime.random() | 1;
  options_.each_alone |= view_->depends_on_window;
}

void Recomputation::join_convoys(std::function<void()> before_waiting) {
  if (pacing_.reader != 0) before_waiting_ = std::move(before_waiting);
}

void Recomputation::hold(size_t bytes) {
  seat_.set(bytes);
  if (seat_.is_crowding()) throw Error(kCrowded, "other views need the memory");
}

// A chunk of this size can grow fourfold, and be assembled.
size_t Recomputation::small_chunk_bytes() const {
  return before_waiting_ ? std::min(kSmallChunkBytes, Readers::of(context_).share_bytes() / 8)
                         : kSmallChunkBytes;
}

// Runs it on a worker, at the view's expense.
template <class Job>
auto Recomputation::work(Job job) const {
  return offload_stoppable(context_.runtime, Priority::kScan,
                           timed(seat_.cost(), SetCost::Work::kMerging, std::move(job)));
}

std::optional<Error> Recomputation::warning() const {
  if (!missing_.empty()) return unreachable(context_.router, view_->table(), missing_, lacked_dimension_);
  return source_ ? source_->warning() : std::nullopt;
}

void Recomputation::annotate(WindowResult& result, const partition::ClockState& marks) const {
  window::annotate(result, marks, Dependencies::of(*view_));
  // A partition may have told the clock of a write since, just before it answered. See UnheardWrite.
  const partition::ClockState& latest = context_.partitions.clock(view_->table())->reading().marks;
  if (is_closed(result.status) && result.window.end <= latest.seal()) {
    std::vector<std::string>& names = result.missing_feeds;
    for (std::string& name : latest.missing_feeds(result.window)) {
      if (!std::ranges::binary_search(names, name))
        names.insert(std::ranges::lower_bound(names, name), std::move(name));
    }
  }
  if (source_) source_->annotate(result);
}

SharedWindowVersion Recomputation::failed(WindowResult result, const partition::ClockState& marks) const {
  result.status = result.window.end <= marks.seal() ? Status::kFailed : Status::kProvisional;
  annotate(result, marks);
  return std::make_shared<WindowVersion>(std::move(result));
}

void Recomputation::start_over(const SharedView& view) {
  set_ = unshared(view);
  SharedBinding binding = window::bind(view, *set_);
  // Slices are of one window, so no edge need cut it into panes, each of which would repeat the groups.
  if (slice_.count > 1) {
    PaneSetDef uncut = set_->def;
    uncut.windows.clear();
    set_ = std::make_shared<PaneSet>(std::move(uncut));
  }
  workspace_ = std::make_shared<Workspace>(set_, std::move(binding));
  panes_ = workspace_->store.snapshot();
  held_ = {kEndOfTime, kEndOfTime};
  seat_.set(0);
}

// A view's source has the pin of the view above it, if that has one.
Task<> Recomputation::pin(const partition::ClockState& marks) {
  pin_ = options_.of_source.pin;
  if (pin_) co_return;
  pin_ = std::make_shared<PinnedRead>(context_, view_, marks, missing_);
  co_await pin_->begin();
}

Task<> Recomputation::begin_slices(const partition::ClockState& marks) {
  if (source_) co_return source_->begin_slices();
  co_await pin(marks);
}

Error Recomputation::changed_during_read() const {
  return {options_.of_source.pin ? kPinLost : kClockMoved,
          "a window of view \"{}\" changed while it was read", view_->def->name};
}

ReadDemands Recomputation::demands_of_source() const {
  ReadDemands demands = options_.of_source;
  if (!missing_.empty()) demands.missing = missing_;
  if (source_counts_pending_ && demands.required) demands.required->counts_pending = true;
  if (!pins_source_) return demands;
  demands.pin = pin_;
  demands.subtotals = nullptr;
  return demands;
}

// A stacked view's source windows are read one after another, from wherever is cheapest. They join one state
// of the dimensions if they count all changes up to some moment, and no change comes until the last is read.
// If one does, this throws kSourceChanged, and from then on it has the source read at a pinned moment.
template <class T>
Task<T> Recomputation::at_one_state(TimeRange time, const partition::ClockState& marks,
                                    std::function<Task<T>()> work) {
  if (!source_ || options_.of_source.pin || !can_dimensions_change(time, marks)) {
    // The pin of an earlier try may be lost, or be older than some records of windows that have closed since.
    pins_source_ = false;
    co_return co_await work();
  }
  if (!pins_source_) {
    const std::optional<DimensionStamp> before = co_await survey_dimensions(time);
    if (!before) co_return co_await work();
    if (before->any_time != pulled_stamp_.any_time) workspace_ = nullptr;
    pulled_stamp_ = *before;
    T result = co_await work();
    const std::optional<DimensionStamp> after = co_await survey_dimensions(time);
    if (after && after->before_end == before->before_end) co_return result;
    pins_source_ = source_counts_pending_ = true;
    throw Error(kSourceChanged, "a dimension has changed");
  }
  ++context_.runtime.metrics()["window_pinned_sources_total"];
  workspace_ = nullptr;
  co_await pin(marks);
  TaskScope keeping;
  keeping.spawn(pin_->keep_pinned());
  try {
    co_return co_await work();
  } catch (const Error& error) {
    throw error.is(kPinLost) ? changed_during_read() : error;
  }
}

// Windows stay as they are once their records have expired, or their time is closed to changes.
bool Recomputation::can_dimensions_change(TimeRange time, const partition::ClockState& marks) const {
  const bool is_closed = context_.router.table(view_->table())->options.allowed_lateness == 0s &&
                         marks.late_records_are_restated && time.end <= marks.seal();
  return !view_->def->dimensions.empty() && time.end > marks.cutoff && !is_closed;
}

// Also finds out whether the source has changes that a reader which follows the restatements would leave out.
Task<std::optional<DimensionStamp>> Recomputation::survey_dimensions(TimeRange time) {
  const std::optional<Required>& required = options_.of_source.required;
  const partition::TablePtr table = context_.router.table(view_->table());
  Survey found = co_await survey(context_,
                                 {table->id,
                                  without(table->partition_ids(), missing_),
                                  {time.end - 1us, time.end},
                                  confirmed_for(*view_->def),
                                  required ? required->restated : UINT32_MAX},
                                 kPatience);
  leave_out(std::move(found.missing), found.lacked_dimension);
  source_counts_pending_ = std::ranges::any_of(found.changes, [&](const partition::Change& change) {
    const std::optional<partition::Change> effect = effect_of(change, Dependencies::of(*view_));
    return effect && effect->removes && effect->times.overlaps(time);
  });
  co_return found.joined.transform([](const JoinedState& joined) { return joined.stamp; });
}

void Recomputation::leave_out(std::vector<partition::PartitionId> missing,
                              std::optional<partition::TableId> lacked_dimension) {
  if (missing.empty()) return;
  if (!options_.allow_incomplete)
    throw unreachable(context_.router, view_->table(), missing, lacked_dimension);
  if (lacked_dimension) lacked_dimension_ = lacked_dimension;
  std::vector<partition::PartitionId> all;
  std::ranges::set_union(missing_, missing, std::back_inserter(all));
  missing_ = std::move(all);
}

Task<std::optional<TimeRange>> Recomputation::find_records(TimeRange range, Timestamp sealed_through) {
  const partition::TablePtr table = context_.router.table(view_->table());
  const partition::ReadLevel level{.confirmed = true, .sealed_through = sealed_through};
  // Where the open windows end, each reader asks for itself, so that it fails in time if a partition is down.
  const auto ask = sealed_through == kBeginningOfTime ? survey : shared_survey;
  Survey found =
      co_await ask(context_, {table->id, without(table->partition_ids(), missing_), range, level}, kPatience);
  leave_out(std::move(found.missing));
  widen(found.extent, intersection(range, {.end = found.cutoff}));
  co_return found.extent;
}

// A partition takes records before the watermark until it has logged it, so only then does a closed window
// stay empty.
Task<TimeRange> Recomputation::skip_empty(TimeRange ends, const partition::ClockState& marks) {
  const Windows& windows = view_->windows;
  const TimeRange covered = windows.covered_by(ends);
  std::optional<TimeRange> records;
  if (source_ && covered.begin < marks.cutoff) records = co_await source_->find_saved(covered, marks);
  if (const TimeRange stored = intersection(covered, {.begin = source_ ? marks.cutoff : kBeginningOfTime});
      !is_empty(stored))
    widen(records, co_await find_records(stored, std::min(covered.end, marks.seal())));
  if (!records) co_return {ends.end, ends.end};
  co_return intersection(ends,
                         {records->begin + 1us, windows.last_starting_by(records->end - 1us).end + 1us});
}

Task<Chunk> Recomputation::take(TimeRange ends, partition::ClockState marks, bool goes_on) {
  const Windows& windows = view_->windows;
  if (before_waiting_) before_waiting_();
  // Panes that were pulled while they were open may lack records.
  if (std::exchange(watermark_, marks.seal()) != marks.seal()) workspace_ = nullptr;
  // A survey costs about as much as the one pull that it could spare.
  if (std::exchange(should_skip_, false) && ends.begin + kFirstChunkSlides * windows.spec().slide < ends.end)
    ends = co_await skip_empty(ends, marks);
  ends = windows.trimmed(ends);
  if (is_empty(ends)) co_return {.rest = ends};

  const Duration slide = windows.spec().slide;
  const bool unrolls =
      may_unroll_ && slice_.count == 1 &&
      (view_->depends_on_window || (has_few_records_ && chunk_span_ >= kUnrolledWindowsMin * slide));
  const bool is_one_by_one = (options_.each_alone && !unrolls) || slice_.count > 1;
  Duration span = is_one_by_one ? 1us : std::min(chunk_span_, ends.end - ends.begin);
  bool is_whole_stride = true;
  if (before_waiting_ && !is_one_by_one) {
    const Duration stride = stride_within(chunk_span_);
    const Duration to_stop = floor_to(ends.begin - 1us, stride) + stride + 1us - ends.begin;
    span = std::min(to_stop, ends.end - ends.begin);
    is_whole_stride = 2 * (span + slide) > stride;
  }
  const TimeRange some = windows.trimmed(options_.descending ? TimeRange{ends.end - span, ends.end}
                                                             : TimeRange{ends.begin, ends.begin + span});
  const TimeRange needed = windows.covered_by(some);
  const bool is_one_window = some.end - some.begin == 1us;
  if (before_waiting_) {
    seat_.join_crowd();
    pacing_.patience = std::clamp(std::max(pacing_.patience, (marks.seal() - ends.begin) / kAgePerPatience),
                                  kConvoyPatienceMin, kConvoyPatienceMax);
    read_ahead_to_ = some.end < ends.end ? ends.begin + span - 1us : needed.end;
    pacing_.stop = some.end < ends.end || goes_on ? read_ahead_to_ : kEndOfTime;
  }
  const Timestamp sealed = is_incomplete() ? kBeginningOfTime : marks.seal();
  Chunk chunk{.rest = {some.end, some.begin}};
  bool is_crowded = false;
  try {
    bool may_grow = false;
    if (unrolls) {
      std::optional<Chunk> unrolled = co_await sweep_unrolled(some, marks);
      may_unroll_ = unrolled.has_value();
      if (!unrolled) co_return {.rest = ends};
      chunk = std::move(*unrolled);
      may_grow = seat_.bytes() < 8 * small_chunk_bytes();
    } else {
      chunk = co_await at_one_state<Chunk>(needed, marks, [&] {
        return slice_.count > 1 ? sweep_in_slices(some, marks) : sweep(some, marks);
      });
      const bool is_short = span < std::min(view_->plan.window.size, 32 * slide);
      may_grow = is_empty(chunk.rest) && (panes_->memory_bytes < small_chunk_bytes() || is_short);
      has_few_records_ = panes_->records_within(needed) / kUnrolledRecordsMax <=
                         static_cast<uint64_t>((needed.end - needed.begin) / slide);
      if (view_->ranking) chunk = co_await ranked(context_.runtime, view_, std::move(chunk));
    }
    if (may_grow && is_whole_stride) chunk_span_ = std::min(chunk_span_ * 4, kChunkSpanMax);
    should_skip_ = chunk.results.empty();
  } catch (const Error& error) {
    workspace_ = nullptr;
    if (error.is(kSourceChanged)) co_return {.rest = ends};
    is_crowded = error.is(kCrowded);
    if (!is_crowded) {
      if (unrolls || !error.is(sqlstate::kOutOfMemory)) throw;
      chunk_span_ = span / 8 + 1us;
      if (!is_one_window) co_return {.rest = ends};
      if (slice_.count < kSlicesMax) {
        slice_.count *= 4;
        pull_span_ = kEndOfTime - Timestamp();
        co_return {.rest = ends};
      }
      slice_ = {};
      chunk.results.push_back({.window = needed,
                               .status = needed.end <= sealed ? Status::kFailed : Status::kProvisional,
                               .error = error});
    }
  }
  if (!is_crowded) co_return finished(std::move(chunk), ends, some, marks);
  co_await give_way(span);
  co_return {.rest = ends};
}

// Takes fewer windows at a time if that would help, and otherwise waits until others are done.
Task<> Recomputation::give_way(Duration span) {
  ++context_.runtime.metrics()["window_readers_crowded_total"];
  const size_t wanted = seat_.bytes();
  panes_ = nullptr;
  seat_.set(0);
  const WindowSpec& window = view_->plan.window;
  if (span > std::max(window.size, kFirstChunkSlides * window.slide)) {
    chunk_span_ = span / 4;
  } else {
    co_await seat_.await_room(2 * wanted);
  }
}

Chunk Recomputation::finished(Chunk chunk, TimeRange ends, TimeRange some,
                              const partition::ClockState& marks) const {
  for (WindowResult& result : chunk.results) annotate(result, marks);
  chunk.rest = left_of(ends, some, chunk.rest, options_.descending);
  return chunk;
}

Task<std::optional<Chunk>> Recomputation::sweep_unrolled(TimeRange some, const partition::ClockState& marks,
                                                         bool is_pinned) {
  if (!unrolled_) unrolled_ = std::make_shared<UnrolledView>(*view_, *context_.router.table(view_->table()));
  workspace_ = nullptr;
  if (is_pinned) co_await pin(marks);
  std::optional<std::vector<PackedPane>> panes =
      co_await pull_part(unrolled_->layers(some), marks, is_pinned);
  if (!panes) co_return std::nullopt;
  if (pulled_stamp_.has_several_versions() ||
      (pulled_stamp_.is_mixed && !is_pinned &&
       co_await may_have_lost_records(view_->windows.covered_by(some), marks.restatements_done()))) {
    if (is_pinned) throw changed_during_read();
    panes.reset();
    co_return co_await sweep_unrolled(some, marks, true);
  }
  // Assembling takes several times what travels.
  hold(8 * PanesFound{*panes}.bytes());
  if (seat_.is_excessive()) co_return std::nullopt;
  std::optional<std::vector<WindowResult>> results =
      co_await work([unrolled = unrolled_, panes = std::move(*panes)] { return unrolled->assemble(panes); });
  if (!results) co_return std::nullopt;
  for (WindowResult& result : *results) {
    if (!missing_.empty() || result.window.end > marks.seal())
      result.status = missing_.empty() ? Status::kProvisional : Status::kIncomplete;
  }
  if (options_.descending) std::ranges::reverse(*results);
  co_return Chunk{std::move(*results), {some.end, some.begin}};
}

// A refusal for memory says that the window is too large only if the slice could have had the half of the
// room that one user may take. If it could not, and no smaller slices are left to try, it waits for the
// others.
Task<Chunk> Recomputation::sweep(TimeRange some, const partition::ClockState& marks) {
  const ViewMemory& memory = *context_.memory;
  for (std::optional<Instant> deadline;;) {
    try {
      co_return co_await sweep_once(some, marks);
    } catch (const Error& error) {
      if (!error.is(sqlstate::kOutOfMemory)) throw;
      const size_t half = memory.room_bytes() / 2;
      const bool is_too_large = seat_.bytes() > half;
      workspace_ = nullptr;
      panes_ = nullptr;
      seat_.set(0);
      if (slice_.count < kSlicesMax || is_too_large || memory.has_room_for(half)) throw;
      deadline = deadline.value_or(context_.runtime.now() + kShortagePatience);
      if (context_.runtime.now() >= *deadline) throw;
    }
    ++context_.runtime.metrics()["window_readers_crowded_total"];
    pull_span_ = kEndOfTime - Timestamp();
    co_await sleep(context_.runtime, jittered(context_.runtime, kShortagePause));
  }
}

Task<Chunk> Recomputation::sweep_once(TimeRange some, const partition::ClockState& marks) {
  const TimeRange needed = view_->windows.covered_by(some);
  const SharedView view = view_->depends_on_window
                              ? for_one_window(*view_, needed, *context_.router.table(view_->table()))
                              : view_;
  if (!workspace_ || options_.each_alone || slice_.count > 1 ||
      last_loss_ != last_loss(marks.restatements.done, marks))
    start_over(view);
  last_loss_ = last_loss(marks.restatements.done, marks);
  const bool slices_source = source_ && slice_.count > 1;
  if (slices_source) co_await source_->begin_slice(needed, demands_of_source());
  const TimeRange loaded{needed.begin, std::max(needed.end, read_ahead_to_)};
  if (!co_await load(loaded, marks, false)) {
    start_over(view);
    if (!has_pinned_slices()) co_await pin(marks);
    if (!co_await load(loaded, marks, true)) throw changed_during_read();
  }
  if (slices_source && !source_->end_slice()) throw Error(kSourceChanged, "a view's source has changed");
  const SweepRequest request{some, options_.descending, kChunkWindowsMax,
                             is_incomplete() ? kBeginningOfTime : marks.seal(),
                             is_incomplete() ? Status::kIncomplete : Status::kProvisional};
  co_return co_await work([workspace = workspace_, panes = panes_, request, condense = options_.condense] {
    Chunk chunk = workspace->sweeper.sweep(*panes, request);
    if (condense != nullptr) std::ranges::for_each(chunk.results, condense);
    return chunk;
  });
}

// `some` is one window. Its rows must still fit, but those are few if it has a HAVING.
Task<Chunk> Recomputation::sweep_in_slices(TimeRange some, const partition::ClockState& marks) {
  co_await begin_slices(marks);
  std::vector<WindowResult> slices;
  Charge charge(context_);
  size_t bytes = 0;
  for (slice_.index = 0; slice_.index < slice_.count; ++slice_.index) {
    for (WindowResult& result : (co_await sweep(some, marks)).results) {
      charge.set(bytes += 2 * (result.rows.memory_bytes() + result.keys.memory_bytes()));
      slices.push_back(std::move(result));
    }
    if (!charge.is_excessive()) continue;
    slice_.count = kSlicesMax;
    throw too_large(*view_);
  }
  Chunk chunk{.rest = {some.end, some.begin}};
  if (slices.empty()) co_return chunk;
  // A partition may have gone missing on the way.
  const Status status = slices.back().status;
  WindowResult& all = chunk.results.emplace_back(co_await offload(
      context_.runtime, Priority::kScan, [slices = std::move(slices)] { return united(slices); }));
  if (status == Status::kIncomplete) all.status = status;
  co_return chunk;
}

Task<Recomputation::Part> Recomputation::take_part(TimeRange window, partition::ClockState marks) {
  if (!pin_) co_await begin_slices(marks);
  for (slice_.count = std::max(slice_.count, 4U);; slice_.count *= 4) {
    try {
      Part part = co_await (view_->ranking ? sweep_part_of_top(window, marks) : sweep_part(window, marks));
      const Batch& keys = part.result.keys;
      if (keys.rows > 0) last_key_ = keys.take(Rows{static_cast<uint32_t>(keys.rows - 1)});
      annotate(part.result, marks);
      co_return part;
    } catch (const Error& error) {
      if (!error.is(sqlstate::kOutOfMemory) || slice_.count >= kSlicesMax) throw;
    }
    pull_span_ = kEndOfTime - Timestamp();
  }
}

Task<SharedWindowVersion> Recomputation::spool(TimeRange window, partition::ClockState marks) {
  for (slice_.count = 4;;) {
    try {
      co_return co_await at_one_state<SharedWindowVersion>(window, marks,
                                                           [&] { return spool_parts(window, marks); });
    } catch (const Error& error) {
      if (error.is(kSourceChanged)) continue;
      if (error.is(SpillSpace::kDiskFull)) {
        throw Error(error.code(), "a window of view \"{}\" fits neither the node's memory nor its disk",
                    view_->def->name);
      }
      if (!error.is(sqlstate::kOutOfMemory)) throw;
      if (slice_.count >= kSlicesMax) co_return failed({.window = window, .error = error}, marks);
    }
    slice_.count *= 4;
    pull_span_ = kEndOfTime - Timestamp();
  }
}

// Each slice is a piece, which its reader merges with the others as it would a shard's. A top is one piece.
Task<SharedWindowVersion> Recomputation::spool_parts(TimeRange window, const partition::ClockState& marks) {
  const auto spool = co_await offload(context_.runtime, Priority::kScan,
                                      [space = context_.spill] { return std::make_shared<Spool>(space); });
  WindowVersion window_version{
      .result = {window, window.end <= marks.seal() ? Status::kFinal : Status::kProvisional}, .spool = spool};
  annotate(window_version.result, marks);
  co_await begin_slices(marks);
  ranked_ = {};
  ranked_records_.clear();
  const size_t page_rows = std::max<size_t>(2 * context_.tuning.page_rows / slice_.count, 1);
  bool is_last = false;
  for (uint32_t index = 0; !is_last; ++index) {
    Part part{window_version.result, index + 1 == slice_.count};
    if (view_->ranking) {
      part = co_await sweep_part_of_top(window, marks);
    } else {
      slice_.index = index;
      for (WindowResult& slice : (co_await sweep({window.end, window.end + 1us}, marks)).results)
        part.result = std::move(slice);
    }
    if (part.result.error) co_return failed(std::move(part.result), marks);
    is_last = part.is_last;
    if (part.result.rows.rows == 0) continue;
    annotate(part.result, marks);
    if (window_version.pieces.empty() || !view_->ranking)
      window_version.pieces.push_back({to_bytes(window_version.result)});
    window_version.pieces.back().pages +=
        co_await offload(context_.runtime, Priority::kScan, [spool, all = std::move(part.result), page_rows] {
          uint32_t pages = 0;
          for (size_t first = 0; first < all.rows.rows; first += page_rows, ++pages)
            spool->add(to_bytes(slice_of(all, first, first + page_rows)));
          return pages;
        });
  }
  co_return std::make_shared<WindowVersion>(std::move(window_version));
}

// Slices go by hash, so any of them may have the next rows.
Task<Recomputation::Part> Recomputation::sweep_part(TimeRange window, const partition::ClockState& marks) {
  const size_t bytes_max = context_.memory->room_bytes() / 6;
  Part part{{window, Status::kFinal}};
  Charge charge(context_);
  Batch bound;  // The least key that has been left for a later part.
  for (slice_.index = 0; slice_.index < slice_.count; ++slice_.index) {
    for (WindowResult& slice : (co_await sweep({window.end, window.end + 1us}, marks)).results) {
      if (slice.error) co_return Part{std::move(slice)};
      slice = after_key(slice, last_key_);
      const auto rows = std::views::iota(size_t{0}, slice.rows.rows);
      const auto is_in_reach = [&](size_t row) {
        return bound.rows == 0 || KeyedRow{&slice.keys, row} < KeyedRow{&bound, 0};
      };
      std::vector both{std::move(part.result),
                       slice_of(slice, 0, std::ranges::partition_point(rows, is_in_reach) - rows.begin())};
      WindowResult& all = part.result = co_await offload(context_.runtime, Priority::kScan,
                                                         [both = std::move(both)] { return united(both); });
      const size_t bytes = all.rows.memory_bytes() + all.keys.memory_bytes();
      charge.set(2 * bytes);
      if (bytes <= bytes_max || all.rows.rows < 2) continue;
      const size_t kept = std::max<size_t>(all.rows.rows * bytes_max / bytes, 1);
      bound = all.keys.take(Rows{static_cast<uint32_t>(kept)});
      all = slice_of(all, 0, kept);
    }
  }
  part.is_last = bound.rows == 0;
  co_return part;
}

// The same, in the order of ranks. The nominees that are kept only ever get fewer, so none is passed over.
Task<Recomputation::Part> Recomputation::sweep_part_of_top(TimeRange window,
                                                           const partition::ClockState& marks) {
  const size_t bytes_max = context_.memory->room_bytes() / 6;
  Charge charge(context_);
  Batch next;
  size_t rows_max = SIZE_MAX;
  const bool is_first = ranked_records_.empty();
  std::set<uint64_t> records = ranked_records_;
  for (slice_.index = 0; slice_.index < slice_.count; ++slice_.index) {
    Chunk chunk = co_await sweep({window.end, window.end + 1us}, marks);
    // A change could move a group past the ranks that were given, so that it came twice or never.
    records.insert(panes_->records_within(window) + panes_->changes_within(window));
    if (!is_first && records.size() > 1)
      throw Error(kClockMoved, "a large top of view \"{}\" changed while it was read", view_->def->name);
    for (WindowResult& slice : chunk.results) {
      if (slice.error) co_return Part{std::move(slice)};
      if (slice.rows.rows == 0) continue;
      rows_max = std::min(rows_max, 1 + bytes_max / (1 + slice.rows.memory_bytes() / slice.rows.rows));
      next = co_await offload(context_.runtime, Priority::kScan,
                              [view = view_, next, more = std::move(slice.rows), ranked = ranked_, rows_max] {
                                return view->ranking->next_of(next, more, ranked, rows_max);
                              });
      charge.set(2 * next.memory_bytes());
    }
  }
  ranked_records_ = std::move(records);
  Part part{{.window = window, .status = Status::kFinal}, next.rows < rows_max};
  part.result.rows = std::move(next);
  std::tie(part.result, ranked_) = co_await offload(
      context_.runtime, Priority::kScan, [view = view_, nominees = part.result, ranked = ranked_]() mutable {
        WindowResult result = view->ranking->decide_next(std::move(nominees), ranked);
        return std::pair(std::move(result), std::move(ranked));
      });
  co_return part;
}

// Whether a record could move between two slices, or they could join other rows, so that they must be of one
// moment.
bool Recomputation::has_pinned_slices() const {
  return slice_.count > 1 &&
         (!set_->dimensions.empty() || set_->can_regroup(*context_.router.table(view_->table())));
}

// Makes the store hold just the panes of `needed`. False if they join several states of a dimension, or
// only some of them have an erasure, a deletion or a correction.
Task<bool> Recomputation::load(TimeRange needed, const partition::ClockState& marks, bool is_repeated) {
  held_ = intersection(held_, needed);
  if (is_empty(held_)) held_ = {needed.begin, needed.begin};
  while (held_ != needed) {
    const TimeRange part =
        held_.end < needed.end
            ? TimeRange{held_.end, held_.end + std::min(pull_span_, needed.end - held_.end)}
            : TimeRange{held_.begin - std::min(pull_span_, held_.begin - needed.begin), held_.begin};
    std::optional<std::vector<PackedPane>> pulled =
        co_await pull_part({{set_, part}}, marks, has_pinned_slices() || is_repeated);
    if (pulled) hold(panes_->memory_bytes + bytes_to_unpack(*panes_, *pulled));
    if (!pulled || seat_.is_excessive()) {
      // Part of a pane has about as many groups as all of it.
      const bool needs_slices = slice_.count < kSlicesMax &&
                                part.end <= set_->between_edges(part.begin).end &&
                                std::ranges::none_of(set_->def.states, grows_with_records);
      if (needs_slices || part.end - part.begin < kPullSpanMin) throw too_large(*view_);
      seat_.set(2 * panes_->memory_bytes);
      pull_span_ = (part.end - part.begin) / 4;
      continue;
    }
    if (!source_ && pulled_stamp_.has_several_versions()) co_return false;
    if (is_empty(held_)) held_restated_ = marks.restatements_done();
    const bool are_of_one_moment =
        !pulled_stamp_.is_mixed && (is_empty(held_) || have_same_counts(held_positions_, pulled_positions_));
    if (!source_ && !is_repeated && !are_of_one_moment &&
        co_await may_have_lost_records(hull(held_, part), held_restated_))
      co_return false;
    held_positions_ = pulled_positions_;
    held_restated_ = marks.restatements_done();
    if (source_ || is_empty(held_)) {
      held_stamp_ = pulled_stamp_;
    } else {
      const auto [earlier, later] = part.begin == held_.end ? std::pair(held_stamp_, pulled_stamp_)
                                                            : std::pair(pulled_stamp_, held_stamp_);
      if (!later.continues(earlier)) co_return false;
      // Unless both are of one moment, neither moment stands for all the panes.
      held_stamp_ = {earlier.before_begin, later.before_end,
                     earlier.any_time == later.any_time ? later.any_time : context_.runtime.random()};
    }
    // Or after one crowded instant, the rest of a day would be pulled in milliseconds.
    if (PanesFound{*pulled}.bytes() < kSmallChunkBytes / 16)
      pull_span_ = std::max(pull_span_, 2 * std::min(part.end - part.begin, kChunkSpanMax));
    panes_ = co_await work([workspace = workspace_, kept = held_, added = std::move(*pulled)] {
      PaneStore& store = workspace->store;
      store.erase({.end = kept.begin});
      store.erase({.begin = kept.end});
      store.collect_garbage();
      store.add(added);
      store.compact({}, {});
      return store.snapshot();
    });
    held_ = hull(held_, part);
    // Assembling takes about as much again.
    hold(2 * panes_->memory_bytes);
    if (seat_.is_excessive()) throw too_large(*view_);
  }
  co_return true;
}

// By a change after that restatement. A record that is only added does not count, since it could have come
// at any moment.
Task<bool> Recomputation::may_have_lost_records(TimeRange time, uint32_t restated) {
  const Survey found =
      co_await survey_changes(context_, view_->table(), {}, restated, kPatience, kBeginningOfTime, missing_);
  co_return found.missing != missing_ ||
      std::ranges::any_of(found.changes, [&](const partition::Change& change) {
        return change.removes && change.dimension == 0 && change.times.overlaps(time);
      });
}

// The panes of all the layers, or nothing if they are too much. Pinned parts are all of the moment of the
// last pin().
Task<std::optional<std::vector<PackedPane>>> Recomputation::pull_part(std::vector<UnrolledView::Layer> layers,
                                                                      const partition::ClockState& marks,
                                                                      bool is_pinned) {
  const TimeRange part = hull(layers.front().range, layers.back().range);
  if (source_) co_return co_await source_->pull(layers.front().set, part, slice_, marks, demands_of_source());
  // A deposed leader would lack late records of any time.
  const partition::ReadLevel level{.confirmed = true,
                                   .sealed_through = std::min(part.end, marks.seal()),
                                   .restated = marks.restatements_done()};
  const partition::TablePtr table = context_.router.table(view_->table());
  Pull request{{table->id, PullTerms::Purpose::kOnce, slice_, level, Priority::kScan}};
  request.terms.pacing = pacing_;
  for (auto& [set, range] : layers) request.sets.push_back({std::move(set), range});
  const std::shared_ptr<PinnedRead> pin = is_pinned ? pin_ : options_.of_source.pin;
  if (pin) pin->apply_to(request.terms);
  Pulled pulled;
  do {
    request.terms.is_apart = is_slow_;
    pulled = co_await pull(context_, request, without(table->partition_ids(), missing_), kPatience);
    for (const PanesFound& found : pulled.sets)
      seat_.cost()->add(SetCost::Work::kScanning, found.processor_time);
  } while (std::ranges::any_of(pulled.sets, &PanesFound::is_slow) && !std::exchange(is_slow_, true));
  leave_out(pulled.missing, pulled.lacked_dimension);
  if (!pulled.is_consistent && pin && pin->has_begun()) throw changed_during_read();
  if (!pulled.is_consistent) throw loss_during_read(*view_);
  if (view_->def->whole_from(pulled.cutoff) > part.begin)
    throw Error(kClockMoved, "retention has passed part of view \"{}\"", view_->def->name);
  std::vector<PackedPane> panes;
  pulled_stamp_ = pulled.sets[0].changes.stamp;
  pulled_positions_ = pulled.sets[0].changes.positions;
  for (PanesFound& found : pulled.sets) {
    if (found.error) throw Error(*found.error);
    if (found.is_too_much) co_return std::nullopt;
    // The steps of a convoy can have given the layers different states of the records or of a dimension.
    pulled_stamp_.is_mixed |=
        found.changes.stamp.is_mixed || !have_same_counts(found.changes.positions, pulled_positions_);
    if (found.changes.stamp.has_several_versions() || found.changes.stamp.any_time != pulled_stamp_.any_time)
      pulled_stamp_.versions = DimensionStamp::kSeveralVersions;
    std::ranges::move(found.panes, std::back_inserter(panes));
  }
  if (pin) pin->note_answer(pulled.sets[0]);
  co_return panes;
}

}  // namespace millrace::window
