// A leader's side of a query: scans its partitions on the workers, and sends the results back.
#include <mutex>

#include "column/builder.h"
#include "column/kernels.h"
#include "partition/aside.h"
#include "query/engine.h"
#include "query/exec/messages.h"
#include "query/exec/pipeline.h"
#include "query/plan/fragment.h"

namespace millrace::query {
namespace {

constexpr size_t kPageBytes = size_t{1} << 20;
constexpr size_t kPageRows = 4 * kStepRows;
// Each lane has its own groups, so more of them cost memory and merging.
constexpr size_t kLanesMax = 8;

// What the lanes of one fragment share.
struct Work {
  std::optional<partition::View> take_partition() {
    const std::scoped_lock lock(mutex);
    if (partitions.empty()) return std::nullopt;
    partition::View view = std::move(partitions.back());
    partitions.pop_back();
    return view;
  }

  // The best cutoff that any lane has offered.
  Column tighten(const Column& offered) {
    const std::scoped_lock lock(mutex);
    if (!cutoff || (compare_values(offered, 0, *cutoff, 0) > 0) == fragment.race->descending)
      cutoff = offered;
    return *cutoff;
  }

  Fragment fragment;
  partition::TablePtr table;
  std::shared_ptr<QueryMemory> memory;
  std::atomic<uint64_t> rows_scanned = 0;
  std::mutex mutex;
  std::vector<partition::View> partitions;
  std::optional<Column> cutoff;
};

// One worker's worth of a fragment. It takes partitions until none is left.
class Lane {
 public:
  explicit Lane(std::shared_ptr<Work> work)
      : work_(std::move(work)), types_(work_->fragment.output_types()), page_(types_) {}

  bool ended() const { return ended_; }

  // One job. Returns a page if one is full, or is the last.
  std::optional<Bytes> advance(size_t steps) {
    for (size_t i = 0; i < steps && !ended_ && !page_is_full(); ++i) step();
    if (page_.size() == 0 || (!ended_ && !page_is_full())) return std::nullopt;
    return to_bytes(std::exchange(page_, BatchBuilder(types_)).view());
  }

 private:
  bool page_is_full() const { return page_.size() >= kPageRows || page_.memory_bytes() >= kPageBytes; }

  void step() {
    const Fragment& fragment = work_->fragment;
    if (!pipeline_) {
      ended_ = !open_next_partition();
      if (!ended_) pipeline_.emplace(fragment.ops, fragment.scan_types, work_->memory);
    } else if (pipeline_->ended()) {
      pipeline_.reset();
      ended_ = !fragment.per_partition;
    } else if (pipeline_->needs_input()) {
      read();
    } else if (const std::optional<Batch> output = pipeline_->step()) {
      page_.append(*output);
    }
  }

  void read() {
    if (cursors_.empty()) {
      if (work_->fragment.per_partition || !open_next_partition()) pipeline_->feed(std::nullopt);
    } else if (std::optional<Batch> batch = next_batch()) {
      work_->rows_scanned += batch->rows;
      if (batch->rows > 0) pipeline_->feed(work_->fragment.aside ? wanted_aside(*batch) : std::move(*batch));
    } else {
      cursors_.pop_back();
    }
  }

  std::optional<Batch> next_batch() {
    const std::optional<Fragment::Race>& race = work_->fragment.race;
    if (const Column* cutoff = race ? pipeline_->cutoff() : nullptr) {
      lsm::Bound bound{.column = race->column};
      (race->descending ? bound.low : bound.high) = work_->tighten(*cutoff);
      cursors_.back()->narrow(std::move(bound));
    }
    return cursors_.back()->next();
  }

  // The table may have gained columns since the query was planned, and they come before aside_reason.
  Batch wanted_aside(const Batch& all) const {
    const size_t planned = work_->fragment.table_width;
    Batch wanted{.rows = all.rows};
    for (const uint32_t column : work_->fragment.scan.columns) {
      wanted.columns.push_back(
          all.columns[column < planned ? column : column + work_->table->schema.size() - planned]);
    }
    return wanted;
  }

  bool open_next_partition() {
    const std::optional<partition::View> view = work_->take_partition();
    if (!view) return false;
    if (work_->fragment.aside) {
      cursors_.push_back(std::make_unique<partition::AsideReader>(*work_->table, *view));
      return true;
    }
    lsm::ScanSpec scan = work_->fragment.scan;
    scan.time.begin = std::min(scan.time.end, std::max(scan.time.begin, view->header.cutoff));
    cursors_ = view->records.scan(scan);
    return true;
  }

  std::shared_ptr<Work> work_;
  std::vector<Type> types_;
  // Read from the back: newest first lets ORDER BY time DESC LIMIT drop the most rows.
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  std::optional<Pipeline> pipeline_;
  BatchBuilder page_;
  bool ended_ = false;
};

Task<> run_lane(Engine& engine, const Address& coordinator, uint64_t inbox, std::shared_ptr<Work> work,
                RunFragment::Reply& reply) {
  const auto lane = std::make_shared<Lane>(std::move(work));
  JobSize job;
  while (!lane->ended()) {
    const Instant started = engine.runtime().now();
    std::optional<Bytes> page = co_await offload(
        engine.runtime(), Priority::kScan, [lane, steps = job.steps()] { return lane->advance(steps); });
    if (!page) job.note_duration(engine.runtime().now() - started);
    if (page && lane->ended()) {
      reply.last_pages.push_back(std::move(*page));
    } else if (page) {
      or_throw(co_await engine.rpc.call(coordinator, DeliverPage{inbox, std::move(*page)}, kNoTimeout));
    }
  }
}

}  // namespace

Task<RunFragment::Reply> run_fragment(Engine& engine, Address coordinator, RunFragment request) {
  Runtime& runtime = engine.runtime();
  const auto work = std::make_shared<Work>(from_bytes<Fragment>(request.fragment));
  work->table = catalog::find(engine.catalog.state()->tables, work->fragment.table);
  if (!work->table || work->table->schema.size() < work->fragment.table_width) {
    throw Error(sqlstate::kUnavailable, "{} does not know the table yet", engine.rpc.self());
  }
  work->memory =
      std::make_shared<QueryMemory>(runtime.memory(), engine.memory_pool, request.memory_bytes_max);
  partition::Views views =
      co_await engine.partitions.read(work->table->id, std::move(request.partitions), {.confirmed = true});
  work->partitions = std::move(views.served);

  RunFragment::Reply reply{.redirected = std::move(views.redirected)};
  std::vector<Task<>> lanes;
  while (lanes.size() < std::min({runtime.worker_count(), work->partitions.size(), kLanesMax})) {
    lanes.push_back(run_lane(engine, coordinator, request.inbox, work, reply));
  }
  co_await when_all(runtime, std::move(lanes));
  reply.rows_scanned = work->rows_scanned;
  runtime.metrics()["query_rows_scanned_total"] += static_cast<int64_t>(reply.rows_scanned);
  co_return reply;
}

}  // namespace millrace::query
