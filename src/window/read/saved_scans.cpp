#include "window/read/saved_scans.h"

#include "lsm/rows/keys.h"
#include "window/definition/storage_bounds.h"
#include "window/panes/sweep.h"

namespace millrace::window {
namespace {

constexpr int64_t kBytesPerWindow = 2048;  // Beside its rows.

template <class T>
lsm::Bound between(uint32_t column, Type type, T low, T high) {
  return {column, expr::repeat(expr::constant(type, low)), expr::repeat(expr::constant(type, high))};
}

// Keeps the highest head of each window, and narrows its range from the far end to stay small.
class Selection {
 public:
  Selection(TimeRange ends, bool descending) : ends_(ends), descending_(descending) {}

  TimeRange ends() const { return ends_; }
  std::vector<HeadRecord> records() const {
    const auto all = std::views::values(by_end_);
    std::vector<HeadRecord> records(all.begin(), all.end());
    if (descending_) std::ranges::reverse(records);
    return records;
  }

  void offer(const Batch& records, size_t row) {
    const std::vector<Column>& columns = records.columns;
    const int64_t number = columns[SavedColumn::kNumber].as<int64_t>()[row];
    const Timestamp end = timestamp(columns[SavedColumn::kWindowEnd].as<int64_t>()[row]);
    if (columns[SavedColumn::kPage].as<int32_t>()[row] != 0 || number < 0 || !ends_.contains(end)) return;
    if (const auto known = by_end_.find(end); known != by_end_.end()) {
      if (known->second.number > number) return;
      remove(known);
    }
    bytes_ += weight_of(by_end_[end] = {number, end, columns[SavedColumn::kWeight].as<int64_t>()[row],
                                        Bytes::copy_of(columns[SavedColumn::kHead].string(row))});
    while (bytes_ > kStretchBytesMax && by_end_.size() > 1) {
      const auto furthest = descending_ ? by_end_.begin() : std::prev(by_end_.end());
      ends_ =
          descending_ ? TimeRange{furthest->first + 1us, ends_.end} : TimeRange{ends_.begin, furthest->first};
      remove(furthest);
    }
  }

 private:
  void remove(std::map<Timestamp, HeadRecord>::iterator place) {
    bytes_ -= weight_of(place->second);
    by_end_.erase(place);
  }

  TimeRange ends_;
  bool descending_;
  std::map<Timestamp, HeadRecord> by_end_;
  int64_t bytes_ = 0;
};

ReadHeads::Answer select(const partition::Snapshot& view, const ReadHeads& request) {
  const TimeRange ends = request.ends;
  if (ends.begin < view.header.cutoff) return {view.header.cutoff, {}, ends};
  const std::optional<TimeRange> extent = view.records.extent(ends);
  if (!extent) return {view.header.cutoff, {}, {ends.end, ends.end}};
  const TimeRange some = intersection(*extent, ends);
  Selection selection(intersection(some, request.descending ? TimeRange{.begin = some.end - request.span}
                                                            : TimeRange{.end = some.begin + request.span}),
                      request.descending);
  const lsm::ScanSpec spec{selection.ends(),
                           lsm::consecutive(SavedColumn::kFirstOfRow),
                           {between<int32_t>(SavedColumn::kPage, expr::kInteger, 0, 0),
                            between<int64_t>(SavedColumn::kNumber, expr::kBigint, 0, INT64_MAX)}};
  for (const std::unique_ptr<lsm::Cursor>& cursor : view.records.scan(spec)) {
    while (cursor->extent().overlaps(selection.ends())) {
      const std::optional<Batch> batch = cursor->next();
      if (!batch) break;
      for (size_t row = 0; row < batch->rows; ++row) selection.offer(*batch, row);
    }
  }
  return {view.header.cutoff, selection.records(),
          left_of(ends, selection.ends(), {kEndOfTime, kEndOfTime}, request.descending)};
}

// Finds the records of a request's runs, and their places.
class RunIndex {
 public:
  explicit RunIndex(std::span<const ReadSavedRows::Run> runs) {
    for (int64_t place = 0; const auto& [end, first, count, fence] : runs) {
      by_last_[{micros(end), first + static_cast<int64_t>(count) - 1}] = {first, place};
      place += static_cast<int64_t>(count);
    }
  }

  std::optional<int64_t> place_of(int64_t end, int64_t number) const {
    const auto run = by_last_.lower_bound({end, number});
    if (run == by_last_.end() || run->first.first != end || number < run->second.number) return std::nullopt;
    return run->second.place + (number - run->second.number);
  }

 private:
  struct First {
    int64_t number;
    int64_t place;
  };

  std::map<std::pair<int64_t, int64_t>, First> by_last_;  // By the window's end, and the last number.
};

lsm::ScanSpec scan_for(const ReadSavedRows& request) {
  lsm::ScanSpec spec{lsm::kNoTime, request.columns, storage_bounds(request.terms)};
  spec.columns.insert(spec.columns.end(),
                      {SavedColumn::kPage, SavedColumn::kNumber, SavedColumn::kWindowEnd});
  int64_t low = INT64_MAX;
  int64_t high = INT64_MIN;
  for (const auto& [end, first, count, fence] : request.runs) {
    spec.time = hull(spec.time, {end, end + 1us});
    low = std::min(low, first);
    high = std::max(high, first + (static_cast<int64_t>(count) - 1));
  }
  spec.bounds.push_back(between(SavedColumn::kNumber, expr::kBigint, low, high));
  spec.bounds.push_back(between(SavedColumn::kPage, expr::kInteger, request.first_page, request.last_page));
  return spec;
}

ReadSavedRows::Answer select(const partition::Snapshot& view, const ReadSavedRows& request) {
  const lsm::ScanSpec spec = scan_for(request);
  const RunIndex runs(request.runs);
  const expr::Evaluator condition(expr::conjunction(request.terms));
  ColumnBuilder places(expr::kBigint);
  std::optional<BatchBuilder> found;
  for (const std::unique_ptr<lsm::Cursor>& cursor : view.records.scan(spec)) {
    while (const std::optional<Batch> scanned = cursor->next()) {
      if (scanned->rows == 0) continue;
      Batch records{std::vector<Column>(std::ranges::max(spec.columns) + 1), scanned->rows};
      for (size_t i = 0; i < spec.columns.size(); ++i) records.columns[spec.columns[i]] = scanned->columns[i];
      const auto pages = records.columns[SavedColumn::kPage].as<int32_t>();
      const auto numbers = records.columns[SavedColumn::kNumber].as<int64_t>();
      const auto ends = records.columns[SavedColumn::kWindowEnd].as<int64_t>();
      Rows wanted;
      for (const uint32_t row : condition.filter(records)) {
        const std::optional<int64_t> place = runs.place_of(ends[row], numbers[row]);
        if (!place || pages[row] < request.first_page || pages[row] > request.last_page) continue;
        places.add(*place);
        wanted.push_back(row);
      }
      const Batch values = lsm::project(records, request.columns);
      if (!found) found.emplace(types_of(values));
      found->append(values, wanted);
      if (found->memory_bytes() > request.bytes_max) return {view.header.cutoff};
    }
  }
  Batch records = found ? found->view() : Batch();
  records.columns.insert(records.columns.begin(), places.view());
  return {view.header.cutoff, records.rows > 0 ? std::move(records) : Batch()};
}

void note_fences(const partition::PartitionState& header, ReadHeads::Answer& answer) {
  for (HeadRecord& record : answer.records) record.fence = header.fence;
}

void note_fences(const partition::PartitionState& header, ReadSavedRows::Answer& answer) {
  answer.dropped_below = header.dropped_below;
}

template <class Request>
Task<typename Request::Reply> answer_as_leader(const Context& context, Request request, uint32_t fence = 0) {
  const partition::TablePtr table = catalog::find(context.catalog.state()->tables, request.table);
  if (!table) co_return {};
  partition::Views views =
      co_await context.partitions.read(table->id, {request.partition}, {.confirmed = true, .fence = fence});
  if (views.served.empty()) co_return {.ask_instead = views.redirected.front().leader};
  try {
    co_return {co_await offload(context.runtime, Priority::kScan,
                                [view = std::move(views.served.front()), request = std::move(request)] {
                                  typename Request::Answer answer = select(view, request);
                                  answer.last_loss = view.last_loss;
                                  note_fences(view.header, answer);
                                  return answer;
                                })};
  } catch (const Error& error) {
    throw for_caller(error);
  }
}

}  // namespace

std::vector<partition::PartitionId> partitions_of_pages(const partition::TableDef& table, int32_t first,
                                                        int32_t last) {
  ColumnBuilder pages(expr::kInteger);
  for (int32_t page = first; page <= last; ++page) pages.add(page);
  std::set<partition::PartitionId> found;
  for (const uint64_t hash : hash_rows({{pages.view()}, pages.size()}, table.hash_key))
    found.insert(table.partition_of(hash));
  return {found.begin(), found.end()};
}

int64_t weight_of(const HeadRecord& record) { return record.weight + kBytesPerWindow; }

Task<ReadHeads::Reply> answer_saved(const Context& context, ReadHeads request) {
  return answer_as_leader(context, request, request.fence);
}

Task<ReadSavedRows::Reply> answer_saved(const Context& context, ReadSavedRows request) {
  return answer_as_leader(context, std::move(request));
}

}  // namespace millrace::window
