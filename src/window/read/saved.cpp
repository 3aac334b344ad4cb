#include "window/read/saved.h"

#include <numeric>

#include "lsm/rows/keys.h"
#include "partition/routing/protocol.h"
#include "window/panes/sweep.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 6s;
constexpr Duration kAnswerTimeout = 30s;
constexpr Duration kSpanMax = 100 * WindowSpec::kSizeMax;
constexpr int64_t kStretchBytesMax = 8 << 20;
constexpr int64_t kBytesPerWindow = 2048;  // Beside its rows.

int64_t weight_of(const SavedRecord& record) { return record.decoded_bytes + kBytesPerWindow; }

// A record with the request's key.
Batch key_of(const ReadSaved& request) {
  return as_batch(std::array{SavedRecord{request.page, request.revision.value_or(0)}});
}

partition::PartitionId partition_of(const partition::TableDef& table, const ReadSaved& request) {
  return partition::partitions_of(table, key_of(request), false).front();
}

lsm::ScanSpec scan_for(const ReadSaved& request, TimeRange ends) {
  lsm::ScanSpec spec{.time = ends, .columns = lsm::consecutive(SavedRecord::kFields)};
  const Batch key = key_of(request);
  const auto match = [&](uint32_t column) {
    spec.bounds.push_back({column, key.columns[column], key.columns[column]});
  };
  match(SavedRecord::kPage);
  if (request.revision) match(SavedRecord::kRevision);
  return spec;
}

// Keeps the highest revision of each window, and narrows its range from the far end to stay small.
class Selection {
 public:
  Selection(const ReadSaved& request, TimeRange ends) : request_(request), ends_(ends) {}

  TimeRange ends() const { return ends_; }
  std::vector<SavedRecord> records() const {
    const auto all = std::views::values(by_end_);
    std::vector<SavedRecord> records(all.begin(), all.end());
    if (request_.descending) std::ranges::reverse(records);
    return records;
  }

  void offer(const Batch& records, size_t row) {
    const int64_t revision = records.columns[SavedRecord::kRevision].as<int64_t>()[row];
    const Timestamp end = timestamp(records.columns[SavedRecord::kWindowEnd].as<int64_t>()[row]);
    if (records.columns[SavedRecord::kPage].as<int32_t>()[row] != request_.page ||
        request_.revision.value_or(revision) != revision || !ends_.contains(end))
      return;
    if (const auto known = by_end_.find(end); known != by_end_.end()) {
      if (known->second.revision > revision) return;
      remove(known);
    }
    bytes_ += weight_of(by_end_[end] = SavedRecord::in(records, row));
    while (bytes_ > kStretchBytesMax && by_end_.size() > 1) {
      const auto furthest = request_.descending ? by_end_.begin() : std::prev(by_end_.end());
      ends_ = request_.descending ? TimeRange{furthest->first + 1us, ends_.end}
                                  : TimeRange{ends_.begin, furthest->first};
      remove(furthest);
    }
  }

 private:
  void remove(std::map<Timestamp, SavedRecord>::iterator place) {
    bytes_ -= weight_of(place->second);
    by_end_.erase(place);
  }

  const ReadSaved& request_;
  TimeRange ends_;
  std::map<Timestamp, SavedRecord> by_end_;
  int64_t bytes_ = 0;
};

ReadSaved::Answer select(const partition::Snapshot& view, const ReadSaved& request) {
  const TimeRange ends = request.ends;
  if (ends.begin < view.header.cutoff) return {view.header.cutoff, {}, ends};
  const std::optional<TimeRange> extent = view.records.extent(ends);
  if (!extent) return {view.header.cutoff, {}, {ends.end, ends.end}};
  const TimeRange some = intersection(*extent, ends);
  Selection selection(request,
                      intersection(some, request.descending ? TimeRange{.begin = some.end - request.span}
                                                            : TimeRange{.end = some.begin + request.span}));
  for (const std::unique_ptr<lsm::Cursor>& cursor : view.records.scan(scan_for(request, selection.ends()))) {
    while (cursor->extent().overlaps(selection.ends())) {
      const std::optional<Batch> batch = cursor->next();
      if (!batch) break;
      for (size_t row = 0; row < batch->rows; ++row) selection.offer(*batch, row);
    }
  }
  return {view.header.cutoff, selection.records(),
          left_of(ends, selection.ends(), {kEndOfTime, kEndOfTime}, request.descending)};
}

Task<ReadSaved::Answer> ask(const Context& context, ReadSaved request) {
  // The table's clock may know of the roll-up before this node's catalog does.
  if (request.table >= context.catalog.state()->next_id) or_throw(co_await context.catalog.sync());
  const partition::TablePtr table = context.router.table(request.table);
  const partition::PartitionId partition = partition_of(*table, request);
  std::optional<ReadSaved::Answer> answer = co_await partition::ask_role(
      context.router, table->id, partition, kPatience, kAnswerTimeout, [&] { return request; });
  if (!answer) throw partition::unreachable(*table, std::array{partition});
  co_return std::move(*answer);
}

}  // namespace

Task<ReadSaved::Reply> answer_saved(const Context& context, ReadSaved request) {
  const partition::TablePtr table = catalog::find(context.catalog.state()->tables, request.table);
  if (!table) co_return {};
  partition::Views views =
      co_await context.partitions.read(table->id, {partition_of(*table, request)}, {.confirmed = true});
  if (views.served.empty()) co_return {.ask_instead = views.redirected.front().leader};
  try {
    co_return {
        co_await offload(context.runtime, Priority::kScan, [view = std::move(views.served.front()), request] {
          ReadSaved::Answer answer = select(view, request);
          answer.last_loss = view.last_loss;
          return answer;
        })};
  } catch (const Error& error) {
    throw for_caller(error);
  }
}

SavedReader::SavedReader(const Context& context, SharedView view, bool descending)
    : context_(context),
      view_(std::move(view)),
      descending_(descending),
      span_(4 * view_->plan.window.slide) {}

Task<SavedReader::Stretch> SavedReader::take(partition::TableId saved_in, TimeRange ends) {
  ++context_.runtime.metrics()["window_saved_reads_total"];
  ReadSaved::Answer answer =
      co_await ask(context_, {.table = saved_in, .ends = ends, .descending = descending_, .span = span_});
  cutoff_ = std::max(cutoff_, answer.cutoff);
  last_loss_ = answer.last_loss;
  const int64_t bytes =
      std::transform_reduce(answer.records.begin(), answer.records.end(), int64_t{0}, std::plus(), weight_of);
  if (bytes < kStretchBytesMax / 4 && answer.rest != ends) span_ = std::min(4 * span_, kSpanMax);
  if (bytes > kStretchBytesMax / 4 * 3) span_ = span_ / 2 + 1us;
  co_return co_await offload(context_.runtime, Priority::kScan,
                             [view = view_, saved_in, answer = std::move(answer)] {
                               Stretch stretch{.rest = answer.rest};
                               for (const SavedRecord& head : answer.records)
                                 stretch.window_versions.push_back(from_head(*view, head, saved_in));
                               return stretch;
                             });
}

Task<WindowResult> read_saved_page(const Context& context, SharedView view,
                                   SharedWindowVersion window_version, uint32_t page) {
  const Timestamp end = window_version->result.window.end;
  ReadSaved::Answer answer = co_await ask(context, {window_version->saved.table,
                                                    static_cast<int32_t>(page),
                                                    window_version->saved.revision,
                                                    {end, end + 1us}});
  const std::string& name = view->def->name;
  if (answer.cutoff > end)
    throw Error(sqlstate::kUnavailable, "a window of view \"{}\" passed its retention while it was read",
                name);
  if (answer.records.empty())
    throw Error(sqlstate::kDamaged, "an accepted loss took part of a saved window of view \"{}\"", name);
  co_return co_await offload(context.runtime, Priority::kScan,
                             [view, window_version, record = std::move(answer.records.front())] {
                               return from_page(*view, window_version->result, record);
                             });
}

}  // namespace millrace::window
