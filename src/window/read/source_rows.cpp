#include "window/read/source_rows.h"

#include "base/stoppable.h"
#include "column/kernels.h"
#include "window/definition/stacking.h"
#include "window/read/reader.h"
#include "window/read/readers.h"
#include "window/read/subtotals.h"
#include "window/scan/scan.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 4s;
constexpr size_t kBatchRows = 8192;
// Fetching a page takes several times as long as aggregating it.
constexpr size_t kPagedWindowsAtOnce = 6;
constexpr size_t kStepBytes = 4 << 20;

// Gives rows of one window as records. Any column after the window's own is their time.
class RowCursor final : public lsm::Cursor {
 public:
  RowCursor(const WindowResult& result, std::vector<uint32_t> columns)
      : time_(result.window.begin), rows_(result.rows), columns_(std::move(columns)) {}

  TimeRange extent() const override { return {time_, time_ + 1us}; }

  std::optional<Batch> next() override {
    if (given_ == rows_.rows) return std::nullopt;
    const Batch some = rows_.slice(given_, std::min(given_ + kBatchRows, rows_.rows));
    given_ += some.rows;
    Batch records{.rows = some.rows};
    for (const uint32_t column : columns_) {
      records.columns.push_back(
          column < some.columns.size()
              ? some.columns[column]
              : expr::repeat(expr::constant(expr::kTimestamp, micros(time_)), some.rows));
    }
    return records;
  }

 private:
  Timestamp time_;
  Batch rows_;
  std::vector<uint32_t> columns_;
  size_t given_ = 0;
};

// It does not depend on the rows' order, or on how they are divided.
uint64_t digest_of(std::span<const WindowResult> windows) {
  uint64_t digest = 0;
  for (const WindowResult& result : windows) {
    std::vector<uint64_t> hashes(result.rows.rows, micros(result.window.begin));
    for (const Column& column : result.rows.columns) mix_hashes(column, hashes);
    for (const uint64_t hash : hashes) digest += hash;
  }
  return digest;
}

// The panes of one pull, while they fill.
class Aggregation {
 public:
  // It adds its rows to `digest`, if there is one.
  Aggregation(const Context& context, const SharedView& view, const SharedPaneSet& set, TimeRange part,
              Shard slice, std::optional<uint64_t>& digest)
      : context_(context),
        digest_(digest),
        part_(part),
        time_column_(view->plan.table_columns),
        filler_(std::make_shared<Filler>(
            std::make_shared<CompiledPaneSet>(set->def, slice), part,
            [set, part](Timestamp time) { return intersection(set->between_edges(time), part); })),
        filling_(context.runtime, 1),
        seat_(context, view) {}

  void add(WindowResult rows) {
    if (rows.error) {
      const TimeRange stretch = filler_->cuts()(rows.window.begin);
      failed_.try_emplace(stretch.begin, PackedPane{stretch, 1, std::move(rows.error)});
    } else if (rows.rows.rows > 0) {
      waiting_.push_back(std::move(rows));
    }
  }

  // Aggregates the rows that were added. False if the panes have outgrown the memory.
  Task<bool> catch_up() {
    const Turns::Turn turn = co_await filling_.take();
    if (is_too_much_) co_return false;
    if (waiting_.empty()) co_return true;
    if (digest_)
      *digest_ +=
          co_await offload(context_.runtime, Priority::kScan, [all = waiting_] { return digest_of(all); });
    const auto scan = std::make_shared<Scan>(std::vector{filler_}, part_, time_column_, false, kStepBytes);
    for (const WindowResult& rows : std::exchange(waiting_, {}))
      scan->read(std::make_unique<RowCursor>(rows, scan->spec().columns));
    for (bool has_more = true; has_more;) {
      has_more = co_await offload_stoppable(
          context_.runtime, Priority::kScan,
          timed(seat_.cost(), SetCost::Work::kScanning, [scan] { return scan->step(kStepBytes); }));
      // Growing or packing takes about as much again.
      seat_.set(2 * filler_->memory_bytes());
      is_too_much_ = seat_.is_excessive();
      if (is_too_much_) co_return false;
    }
    context_.runtime.metrics()["window_source_rows_total"] += static_cast<int64_t>(scan->records_read());
    co_return true;
  }

  Task<std::vector<PackedPane>> finish() {
    if (filler_->bug()) throw std::logic_error(*filler_->bug());
    if (filler_->has_failed()) throw Error(sqlstate::kInternal, "the rows of a view could not be aggregated");
    std::vector<SplitPane> filled = co_await offload(context_.runtime, Priority::kScan,
                                                     [filler = filler_] { return filler->take_panes(1); });
    std::map<Timestamp, PackedPane> by_start = std::move(failed_);
    for (SplitPane& pane : filled) by_start.try_emplace(pane.front().range.begin, pane.front());
    const auto panes = std::views::values(by_start);
    co_return {panes.begin(), panes.end()};
  }

 private:
  const Context& context_;
  std::optional<uint64_t>& digest_;
  TimeRange part_;
  uint32_t time_column_;
  std::shared_ptr<Filler> filler_;
  std::vector<WindowResult> waiting_;
  std::map<Timestamp, PackedPane> failed_;  // By start.
  Turns filling_;
  bool is_too_much_ = false;
  Readers::Seat seat_;
};

// Adds all their pages, and catches up.
template <class Sink>
Task<bool> add_paged(const Context& context, const WindowReader& reader,
                     std::vector<SharedWindowVersion> windows, Sink& sink) {
  co_await for_each_index(context.runtime, windows.size(), kPagedWindowsAtOnce, [&](size_t i) -> Task<> {
    for (LastingPages pages = reader.pages_of(windows[i]); pages.has_more() && co_await sink.catch_up();)
      sink.add(co_await pages.next());
  });
  co_return co_await sink.catch_up();
}

}  // namespace

// A source's rows, on disk.
class KeptRows {
 public:
  KeptRows(Runtime& runtime, std::shared_ptr<Spool> spool)
      : runtime_(runtime), spool_(std::move(spool)), writing_(runtime, 1) {}

  void add(WindowResult rows) {
    rows.keys = {};
    if (rows.error || rows.rows.rows > 0) waiting_.push_back(std::move(rows));
  }

  // Writes the rows that were added.
  Task<bool> catch_up() {
    const Turns::Turn turn = co_await writing_.take();
    if (waiting_.empty()) co_return true;
    for (const WindowResult& rows : waiting_) starts_.push_back(rows.window.begin);
    co_await offload(runtime_, Priority::kScan, [spool = spool_, all = std::exchange(waiting_, {})] {
      for (const WindowResult& rows : all) spool->add(to_bytes(rows));
    });
    co_return true;
  }

  // As SourceRows::read().
  Task<bool> read(TimeRange part, Aggregation& sink) const {
    for (size_t page = 0; page < starts_.size(); ++page) {
      if (!part.contains(starts_[page])) continue;
      sink.add(co_await offload(runtime_, Priority::kScan, [spool = spool_, page] {
        return from_bytes<WindowResult>(spool->read(page));
      }));
      if (!co_await sink.catch_up()) co_return false;
    }
    co_return true;
  }

 private:
  Runtime& runtime_;
  std::shared_ptr<Spool> spool_;
  std::vector<Timestamp> starts_;  // Of each page's window.
  std::vector<WindowResult> waiting_;
  Turns writing_;
};

void SourceRows::begin_slices() {
  first_digest_.reset();
  kept_ = nullptr;
}

Task<> SourceRows::begin_slice(TimeRange window, ReadDemands demands) {
  digest_ = !has_changed_ && can_regroup(context_, *view_) ? std::optional<uint64_t>(0) : std::nullopt;
  if (!has_changed_ || kept_) co_return;
  const auto kept = std::make_shared<KeptRows>(
      context_.runtime, co_await offload(context_.runtime, Priority::kScan, [space = context_.spill] {
        return std::make_shared<Spool>(space);
      }));
  if (demands.subtotals) demands.subtotals = demands.subtotals->of_source();
  co_await read(window, std::move(demands), *kept);
  kept_ = kept;
}

bool SourceRows::end_slice() {
  if (!first_digest_) first_digest_ = digest_;
  has_changed_ |= digest_ != first_digest_;
  return digest_ == first_digest_;
}

Task<std::optional<TimeRange>> SourceRows::find_saved(TimeRange range, const partition::ClockState& marks) {
  std::optional<TimeRange> extent;
  for (SharedView source = view_; source->is_stacked();) {
    source = source_of(context_, *source);
    const partition::RollupMark* rollup = marks.rollups.of_view(source->def->plan_id());
    if (rollup == nullptr) continue;
    const partition::TablePtr table = context_.router.table(rollup->saved_in);
    const Timestamp known_cutoff = context_.partitions.clock(table->id)->reading().marks.cutoff;
    const Survey found = co_await survey(
        context_,
        {table->id, table->partition_ids(), {range.begin + 1us, range.end + 1us}, {.confirmed = true}},
        kPatience);
    if (found.extent)
      widen(extent, intersection(range, {found.extent->begin - 1us, found.extent->end - 1us}));
    // Or windows that retention has taken would pass for empty.
    if (found.cutoff > std::max(range.begin, known_cutoff))
      throw Error(kClockMoved, "retention has passed part of view \"{}\"", source->def->name);
    if (found.missing.empty()) continue;
    warning_ = partition::unreachable(*table, found.missing);
    if (!allow_incomplete_) throw Error(*warning_);
    is_incomplete_ = true;
  }
  co_return extent;
}

Task<std::optional<std::vector<PackedPane>>> SourceRows::pull(SharedPaneSet set, TimeRange part, Shard slice,
                                                              const partition::ClockState& marks,
                                                              ReadDemands demands) {
  std::vector<Subtotals::Subtotal> known;
  if (const std::shared_ptr<const Subtotals> subtotals = demands.subtotals) {
    known = co_await subtotals->within(
        part, set->id, demands.required ? demands.required->watermark : kBeginningOfTime, marks);
    demands.subtotals = subtotals->of_source();
  }
  known.push_back({{part.end, part.end}});
  std::vector<PackedPane> panes;
  for (Timestamp begin = part.begin; Subtotals::Subtotal& subtotal : known) {
    std::optional<std::vector<PackedPane>> before =
        co_await aggregate(set, {begin, subtotal.range.begin}, slice, demands);
    if (!before) co_return std::nullopt;
    std::ranges::move(*before, std::back_inserter(panes));
    std::ranges::move(subtotal.panes, std::back_inserter(panes));
    for (const std::string& feed : subtotal.missing_feeds) absences_[feed].insert(subtotal.range.begin);
    begin = subtotal.range.end;
  }
  co_return panes;
}

Task<std::optional<std::vector<PackedPane>>> SourceRows::aggregate(SharedPaneSet set, TimeRange part,
                                                                   Shard slice, ReadDemands demands) {
  if (is_empty(part)) co_return std::vector<PackedPane>();
  Aggregation aggregation(context_, view_, set, part, slice, digest_);
  Task<bool> reading =
      kept_ && slice.count > 1 ? kept_->read(part, aggregation) : read(part, std::move(demands), aggregation);
  if (!co_await reading) co_return std::nullopt;
  co_return co_await aggregation.finish();
}

template <class Sink>
Task<bool> SourceRows::read(TimeRange part, ReadDemands demands, Sink& sink) {
  const SharedView source = source_of(context_, *view_);
  const TimeRange ends{source->windows.first_starting_from(part.begin).end,
                       source->windows.last_starting_by(part.end - 1us).end + 1us};
  if (is_empty(ends)) co_return true;
  WindowReader reader(context_, source,
                      {.view = source->def,
                       .ends = ends,
                       .allow_incomplete = allow_incomplete_,
                       .terms = view_->narrowed_by});
  reader.serve_as_source(demands);
  for (std::vector<SharedWindowVersion> paged;;) {
    const SharedWindowVersion window_version = co_await reader.next_of_any_size();
    if (reader.last_retired() && !reader.is_incomplete())
      throw Error(kClockMoved, "retention has passed part of view \"{}\"", source->def->name);
    if (!window_version) break;
    WindowResult result = window_version->result;
    for (const std::string& feed : result.missing_feeds) absences_[feed].insert(result.window.begin);
    if (view_->windows.between_edges(result.window.begin).end < result.window.end) {
      result.error =
          Error(sqlstate::kInvalidParameter,
                R"(by the time zones' rules for that time, a window of view "{}" cuts one of "{}")",
                view_->def->name, source->def->name);
    }
    sink.add(std::move(result));
    if (window_version->is_paged()) paged.push_back(window_version);
    if (!reader.has_window_version() && !co_await add_paged(context_, reader, std::exchange(paged, {}), sink))
      co_return false;
  }
  if (!warning_) warning_ = reader.warning();
  is_incomplete_ |= reader.is_incomplete();
  co_return true;
}

void SourceRows::annotate(WindowResult& result) const {
  if (!is_closed(result.status)) return;
  std::set<std::string> feeds(result.missing_feeds.begin(), result.missing_feeds.end());
  for (const auto& [feed, starts] : absences_) {
    const auto first = starts.lower_bound(result.window.begin);
    if (first != starts.end() && *first < result.window.end) feeds.insert(feed);
  }
  result.missing_feeds.assign(feeds.begin(), feeds.end());
}

}  // namespace millrace::window
