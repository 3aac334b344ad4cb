#include "window/read/saved.h"

#include <numeric>

#include "expr/rewrite.h"
#include "lsm/rows/keys.h"
#include "partition/routing/protocol.h"
#include "window/merging/protocol.h"
#include "window/read/old_pages.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 6s;
constexpr Duration kAnswerTimeout = 30s;
constexpr Duration kSpanMax = 100 * WindowSpec::kSizeMax;

template <class Request>
Task<typename Request::Answer> ask(partition::Router& router, partition::TablePtr table, Request request) {
  std::optional<typename Request::Answer> answer = co_await partition::ask_role(
      router, table->id, request.partition, kPatience, kAnswerTimeout, [&] { return request; });
  if (!answer) throw partition::unreachable(*table, std::array{request.partition});
  co_return std::move(*answer);
}

// For each run, its records in order. Nothing for one that may lack some.
using RunRows = std::vector<std::optional<Batch>>;

RunRows by_run(const ReadSavedRows& request, std::span<const ReadSavedRows::Answer> answers) {
  RunRows runs(request.runs.size());
  std::optional<BatchBuilder> builder;
  for (const ReadSavedRows::Answer& answer : answers) {
    if (!answer.records) return runs;
    if (answer.records->rows == 0) continue;
    if (!builder) builder.emplace(types_of(*answer.records));
    builder->append(*answer.records);
  }
  Batch records = builder ? builder->view() : Batch{{Column{expr::kBigint}}};
  if (!std::ranges::is_sorted(records.columns[0].as<int64_t>()))
    records = records.take(sorted_rows(records, std::array{SortKey{0}}));
  const Column place_column = std::move(records.columns[0]);
  records.columns.erase(records.columns.begin());
  const std::span<const int64_t> places = place_column.as<int64_t>();
  int64_t next_place = 0;
  for (size_t run = 0, begin = 0; run < runs.size(); ++run) {
    next_place += static_cast<int64_t>(request.runs[run].count);
    const size_t end = std::ranges::lower_bound(places, next_place) - places.begin();
    if (!request.terms.empty() || end - begin == request.runs[run].count) {
      // A window may be kept alone, and must then not hold the others' memory.
      BatchBuilder own(types_of(records));
      // An erased row still counts, but has no values.
      Rows kept = lsm::consecutive(end - begin, begin);
      std::erase_if(kept, [&](uint32_t row) { return records.columns.front().is_null(row); });
      kept.size() == end - begin ? own.append(records, begin, end) : own.append(records, kept);
      runs[run] = own.view();
    }
    begin = end;
  }
  return runs;
}

// Raises `cutoff` to the partitions'.
Task<RunRows> fetch(const Context& context, ReadSavedRows request, Timestamp& cutoff) {
  if (request.runs.empty()) co_return {};
  const partition::TablePtr table = co_await find_saved_table(context, request.table);
  const auto partitions = partitions_of_pages(*table, request.first_page, request.last_page);
  std::vector<ReadSavedRows::Answer> answers(partitions.size());
  co_await for_each_index(context.runtime, answers.size(), answers.size(), [&](size_t i) -> Task<> {
    ReadSavedRows own = request;
    own.partition = partitions[i];
    own.bytes_max /= partitions.size();
    answers[i] = co_await ask(context.router, table, std::move(own));
  });
  const bool may_be_dropped =
      std::ranges::min(request.runs, {}, &ReadSavedRows::Run::fence).fence <
      std::ranges::max(std::views::transform(answers, &ReadSavedRows::Answer::dropped_below));
  // Only a count of all the rows shows whether a loss or a VACUUM has taken some.
  if (!request.terms.empty() &&
      (may_be_dropped || std::ranges::any_of(answers, &ReadSavedRows::Answer::last_loss))) {
    request.terms.clear();
    co_return co_await fetch(context, std::move(request), cutoff);
  }
  for (const ReadSavedRows::Answer& answer : answers) cutoff = std::max(cutoff, answer.cutoff);
  RunRows runs = co_await offload(
      context.runtime, Priority::kScan,
      [request = std::move(request), answers = std::move(answers)] { return by_run(request, answers); });
  if (may_be_dropped && !std::ranges::all_of(runs, [](const auto& run) { return run.has_value(); }))
    throw Error(kClockMoved,
                "VACUUM has removed the rows of a saved window, which changed while it was read");
  co_return runs;
}

ReadSavedRows request_for(const View& view, partition::TableId saved_in, const GroupTerms& groups) {
  const SavedLayout layout(view.plan);
  ReadSavedRows request{.table = saved_in,
                        .columns = lsm::consecutive(layout.types().size(), SavedColumn::kFirstOfRow)};
  for (const expr::Expr& term : groups) {
    request.terms.push_back(expr::remap_columns(
        term, [&](uint32_t key) { return SavedColumn::kFirstOfRow + layout.column_of_key(key); }));
  }
  return request;
}

Error partly_lost(const View& view) {
  return {sqlstate::kDamaged, "an accepted loss took part of a saved window of view \"{}\"", view.def->name};
}

// Of a request for one run.
Task<Batch> fetch_part(const Context& context, const View& view, ReadSavedRows request) {
  const Timestamp end = request.runs.front().window_end;
  Timestamp cutoff = kBeginningOfTime;
  RunRows found;
  try {
    found = co_await fetch(context, std::move(request), cutoff);
  } catch (const Error& error) {
    // The parts that were given cannot be taken back, so the caller must begin again.
    if (error.is(sqlstate::kUndefinedTable) && context.views.exists(view.id()))
      throw Error(sqlstate::kUnavailable, "view \"{}\" no longer saves its windows", view.def->name);
    throw error.is(kClockMoved) ? Error(sqlstate::kUnavailable, "{}", error.message()) : error;
  }
  const std::string& name = view.def->name;
  if (cutoff > end)
    throw Error(sqlstate::kUnavailable, "a window of view \"{}\" passed its retention while it was read",
                name);
  if (!found.front()) throw partly_lost(view);
  co_return std::move(*found.front());
}

// `rows` are those of its head, if they have been fetched.
SharedWindowVersion loaded(const ViewPlan& plan, const SavedLayout& layout, SavedPages pages,
                           const std::optional<Batch>& rows) {
  const HeadRecord& record = pages.window.record;
  WindowResult result = pages.window.result();
  if (record.is_old()) {
    const auto old = from_stored<OldHead>(record.head);
    if (old.pages > 0) return as_window_version(std::move(pages));
    result = with_old_rows(plan, std::move(result), old.rows);
  } else {
    if (!rows || !pages.patch) return as_window_version(std::move(pages));
    result = layout.result_of(std::move(result), layout.patched(*rows, *pages.patch, 0, pages.patch->rows));
  }
  return std::make_shared<WindowVersion>(std::move(result), Basis{.restated = record.restated()});
}

}  // namespace

SharedWindowVersion as_window_version(SavedPages pages) {
  WindowVersion window_version{pages.window.result(), {.restated = pages.window.record.restated()}};
  window_version.saved_bytes = pages.patch ? pages.patch->memory_bytes() : 0;
  window_version.saved = std::make_shared<SavedPages>(std::move(pages));
  return std::make_shared<WindowVersion>(std::move(window_version));
}

SavedReader::SavedReader(const Context& context, SharedView view, bool descending)
    : context_(context), view_(std::move(view)), heads_(context.router, view_->plan.window, descending) {}

Task<partition::TablePtr> find_saved_table(const Context& context, partition::TableId id) {
  if (id >= context.catalog.state()->next_id) or_throw(co_await context.catalog.sync());
  co_return context.router.table(id);
}

Task<SavedReader::Stretch> SavedReader::list(partition::TableId saved_in, TimeRange ends, uint32_t fence) {
  co_await find_saved_table(context_, saved_in);
  Stretch stretch = co_await heads_.list(saved_in, ends, fence);
  cutoff_ = std::max(cutoff_, heads_.cutoff());
  co_return stretch;
}

Task<HeadReader::Stretch> HeadReader::list(partition::TableId saved_in, TimeRange ends, uint32_t fence) {
  ++router_.runtime().metrics()["window_saved_reads_total"];
  const partition::TablePtr table = router_.table(saved_in);
  ReadHeads::Answer answer = co_await ask(
      router_, table,
      ReadHeads{saved_in, partitions_of_pages(*table, 0, 0).front(), ends, descending_, span_, fence});
  cutoff_ = std::max(cutoff_, answer.cutoff);
  last_loss_ = answer.last_loss;
  const int64_t bytes =
      std::transform_reduce(answer.records.begin(), answer.records.end(), int64_t{0}, std::plus(), weight_of);
  if (bytes < kStretchBytesMax / 4 && answer.rest != ends) span_ = std::min(4 * span_, kSpanMax);
  if (bytes > kStretchBytesMax / 4 * 3) span_ = span_ / 2 + 1us;
  co_return co_await offload(router_.runtime(), Priority::kScan, [answer = std::move(answer)] {
    Stretch stretch{.rest = answer.rest};
    for (const HeadRecord& record : answer.records)
      stretch.windows.push_back(
          {record, record.is_old() ? head_of_old(record) : from_stored<Head>(record.head)});
    return stretch;
  });
}

Task<std::vector<SavedPages>> SavedReader::open(partition::TableId saved_in, std::vector<SavedWindow> windows,
                                                GroupTerms groups) {
  ReadSavedRows request = request_for(*view_, saved_in, groups);
  for (const auto& [record, head] : windows) {
    for (const RowRun& run : head.patches)
      request.runs.push_back({record.window_end, run.first, run.count, record.fence});
  }
  RunRows runs = co_await fetch(context_, std::move(request), cutoff_);
  const auto join = [view = view_, saved_in, windows = std::move(windows),
                     groups = std::make_shared<const GroupTerms>(std::move(groups)), runs = std::move(runs)] {
    const SavedLayout layout(view->plan);
    std::vector<SavedPages> all;
    for (auto run = runs.begin(); const SavedWindow& window : windows) {
      std::vector<Batch> patches;
      for (size_t i = 0; i < window.head.patches.size(); ++i, ++run) {
        if (*run) patches.push_back(**run);
      }
      all.push_back({saved_in, window, groups});
      if (patches.size() == window.head.patches.size())
        all.back().patch = patches.empty() ? Batch() : layout.newest(patches);
    }
    return all;
  };
  co_return co_await offload(context_.runtime, Priority::kScan, join);
}

Task<std::vector<SharedWindowVersion>> SavedReader::load(partition::TableId saved_in,
                                                         std::vector<SavedWindow> windows,
                                                         GroupTerms groups) {
  ReadSavedRows request = request_for(*view_, saved_in, groups);
  const bool seeks = !groups.empty() && seeks_large_windows_;
  const auto is_fetched = [seeks](const Head& head) {
    return head.rows.count > 0 && (seeks || head.is_small());
  };
  Timestamp earliest = kEndOfTime;
  for (const auto& [record, head] : windows) {
    earliest = std::min(earliest, record.window_end);
    if (!is_fetched(head)) continue;
    request.runs.push_back({record.window_end, head.rows.first, head.rows.count, record.fence});
    request.last_page =
        std::max(request.last_page, static_cast<int32_t>((head.rows.count - 1) / Head::kPageRows));
    if (!head.is_small()) request.bytes_max = kStretchBytesMax;
  }
  RunRows runs = co_await fetch(context_, std::move(request), cutoff_);
  if (seeks && !runs.empty() && !runs.front()) {
    seeks_large_windows_ = false;
    co_return co_await load(saved_in, std::move(windows), std::move(groups));
  }
  std::vector<SavedPages> opened = co_await open(saved_in, std::move(windows), std::move(groups));
  if (cutoff_ > earliest) co_return {};
  co_return co_await offload(
      context_.runtime, Priority::kScan,
      [view = view_, opened = std::move(opened), runs = std::move(runs), is_fetched]() mutable {
        const SavedLayout layout(view->plan);
        std::vector<SharedWindowVersion> window_versions;
        for (auto run = runs.begin(); SavedPages& pages : opened) {
          std::optional<Batch> rows;
          if (pages.window.head.rows.count == 0) rows.emplace();
          if (is_fetched(pages.window.head)) rows = std::move(*run++);
          window_versions.push_back(loaded(view->plan, layout, std::move(pages), rows));
        }
        return window_versions;
      });
}

Task<WindowResult> SavedPageReader::next() {
  const SavedPages& pages = *window_version_->saved;
  const auto& [record, head] = pages.window;
  if (record.is_old()) co_return co_await next_old();
  if (!pages.patch) throw partly_lost(*view_);

  ReadSavedRows request = request_for(*view_, pages.table, *pages.groups);
  request.first_page = request.last_page = static_cast<int32_t>(records_read_ / Head::kPageRows);
  const uint64_t count = std::min<uint64_t>(
      {head.part_rows, head.rows.count - records_read_, Head::kPageRows - records_read_ % Head::kPageRows});
  request.runs = {
      {record.window_end, head.rows.first + static_cast<int64_t>(records_read_), count, record.fence}};
  Batch rows;
  if (count > 0) rows = co_await fetch_part(context_, *view_, std::move(request));
  has_more_ = (records_read_ += count) < head.rows.count;

  const SavedLayout layout(view_->plan);
  const size_t begin = patch_rows_placed_;
  if (!has_more_) {
    patch_rows_placed_ = pages.patch->rows;
  } else if (rows.rows > 0 && begin < pages.patch->rows) {
    const Batch keys = layout.keys_of(rows);
    const Batch patch_keys = layout.keys_of(*pages.patch);
    const auto left = std::views::iota(begin, patch_keys.rows);
    patch_rows_placed_ +=
        std::ranges::partition_point(
            left,
            [&](size_t row) { return !(KeyedRow{&keys, keys.rows - 1} < KeyedRow{&patch_keys, row}); }) -
        left.begin();
  }
  co_return co_await offload(
      context_.runtime, Priority::kScan,
      [layout, window_version = window_version_, rows = std::move(rows), begin, end = patch_rows_placed_] {
        return layout.result_of(window_version->result,
                                layout.patched(rows, *window_version->saved->patch, begin, end));
      });
}

Task<WindowResult> SavedPageReader::next_old() {
  const HeadRecord& record = window_version_->saved->window.record;
  const auto old = from_stored<OldHead>(record.head);
  const auto page = static_cast<int32_t>(++records_read_);
  has_more_ = records_read_ < old.pages;
  Batch found = co_await fetch_part(context_, *view_,
                                    {.table = window_version_->saved->table,
                                     .first_page = page,
                                     .last_page = page,
                                     .runs = {{record.window_end, old.pages_number, 1, record.fence}},
                                     .columns = {SavedColumn::kHead}});
  co_return co_await offload(context_.runtime, Priority::kScan,
                             [view = view_, window = window_version_->result, found = std::move(found)] {
                               return with_old_rows(view->plan, window,
                                                    Bytes::copy_of(found.columns[0].string(0)));
                             });
}

}  // namespace millrace::window
