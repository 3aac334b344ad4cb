// A leader's side of a query: has its partitions scanned on the workers, and sends or shelves the results.
#include "query/engine.h"
#include "query/exec/remote/fragment_worker.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

// Each lane has its own groups, so more of them cost memory and merging.
constexpr size_t kLanesMax = 8;
// A fragment that ends sooner needs no FragmentStarted.
constexpr Duration kPromptTime = 100ms;
// A job takes milliseconds. While one has taken this long, the disk is asked after at this interval.
constexpr Duration kJobTimeMax = 1s;

class FragmentRunner {
 public:
  FragmentRunner(Engine& engine, Address coordinator, uint64_t inbox, std::shared_ptr<FragmentWork> work)
      : engine_(engine),
        runtime_(engine.runtime()),
        coordinator_(std::move(coordinator)),
        inbox_(inbox),
        work_(std::move(work)),
        run_{.engine = engine, .memory = work_->memory},
        lanes_ended_(runtime_) {}

  Task<RunFragment::Reply> run() {
    std::vector<Task<>> lanes;
    work_->lanes = std::min({runtime_.worker_count(), work_->partitions.size(), kLanesMax});
    while (lanes.size() < work_->lanes) lanes.push_back(run_lane(lanes.size()));
    lanes_left_ = lanes.size();
    lanes.push_back(watch_disk());
    co_await when_all(runtime_, std::move(lanes));
    if (shards_) engine_.shuffle_buffer.put(inbox_, shards_);
    runtime_.metrics()["query_rows_scanned_total"] += static_cast<int64_t>(work_->rows_scanned);
    co_return {.last_pages = std::move(answer_),
               .shelved = shards_ != nullptr,
               .rows_scanned = work_->rows_scanned + run_.statistics.rows_scanned};
  }

 private:
  Task<> run_lane(uint32_t number) {
    Jobs lane(runtime_, std::make_shared<FragmentWorker>(work_));
    Holding partners(work_->memory);
    Holding sending(work_->memory);
    while (!lane->ended()) {
      if (const auto partition = lane->wants_partners()) {
        std::vector<Op> ops = co_await join_partners(*partition, partners);
        lane->set_ops(std::move(ops));
      }
      std::optional<FragmentWorker::Output> output =
          co_await watched(lane.run(std::mem_fn(&FragmentWorker::advance)));
      if (!output) continue;
      if (work_->fragment.shuffle) {
        co_await add_to_answer(std::move(output->page));
      } else {
        sending.set_for_streaming(streaming_bytes(*work_->memory, output->page));
        const DeliverPage delivery{inbox_, number, std::move(output->page), std::move(output->reached)};
        or_throw(co_await engine_.rpc.call(coordinator_, delivery, kNoTimeout));
      }
    }
    if (std::optional<Bytes> page = lane->rest()) co_await add_to_answer(std::move(*page));
    if (--lanes_left_ == 0) lanes_ended_.notify();
  }

  template <class T>
  Task<T> watched(Task<T> job) {
    const auto start = job_starts_.insert(runtime_.now());
    const auto ending = on_release([this, start] { job_starts_.erase(start); });
    co_return co_await job;
  }

  // A node whose disk hangs still answers, so the coordinator would wait for it. A change of leader alone is
  // no reason to give way, since the views stay good and a long scan might never end.
  Task<> watch_disk() {
    while (lanes_left_ > 0) {
      const bool is_stuck = !job_starts_.empty() && runtime_.now() - *job_starts_.begin() >= kJobTimeMax;
      if (is_stuck && engine_.partitions.has_handed_over_for_its_disk(work_->table->id))
        throw Error(sqlstate::kIo, "{}", consensus::GroupStatus::kDiskHangs);
      co_await lanes_ended_.wait_for(kJobTimeMax);
    }
  }

  // A partner's partition is asked for like any other, since another table's may be led elsewhere.
  Task<std::vector<Op>> join_partners(partition::PartitionId partition, Holding& holding) {
    holding.set(0);
    std::vector<Op> ops = work_->fragment.ops;
    for (Op& op : ops) {
      auto* join = std::get_if<Join>(&op);
      if (!join || join->partner.empty()) continue;
      auto partner = from_bytes<Fragment>(std::exchange(join->partner, {}));
      std::erase_if(partner.partitions, [&](partition::PartitionId other) { return other != partition; });
      co_await collect_right_side(run_, open_fragment(run_, std::move(partner)), *join, holding);
    }
    ++runtime_.metrics()["query_partition_joins_total"];
    co_return ops;
  }

  // An answer that grows too large for a shuffle's coordinator goes to the shuffle buffer instead.
  Task<> add_to_answer(Bytes page) {
    if (Batch::encoded_rows(page.view()) == 0) co_return;
    answer_bytes_ += page.size();
    answer_.push_back(std::move(page));
    const std::optional<Fragment::Shuffle>& shuffle = work_->fragment.shuffle;
    if (!shuffle || answer_bytes_ <= shuffle->answer_bytes_max) co_return;
    if (!shards_) shards_ = std::make_shared<Shards>(*shuffle, work_->memory);
    for (const Bytes& each : std::exchange(answer_, {})) {
      co_await watched(offload(runtime_, Priority::kScan,
                               [shards = shards_, each] { shards->add(from_bytes<Batch>(each)); }));
    }
  }

  Engine& engine_;
  Runtime& runtime_;
  Address coordinator_;
  uint64_t inbox_;
  std::shared_ptr<FragmentWork> work_;
  Run run_;
  size_t lanes_left_ = 0;
  Signal lanes_ended_;
  std::multiset<Instant> job_starts_;  // Of those that are with the workers.
  std::vector<Bytes> answer_;
  size_t answer_bytes_ = 0;
  std::shared_ptr<Shards> shards_;
};

}  // namespace

Task<RunFragment::Reply> run_fragment(Engine& engine, Address coordinator, RunFragment request) {
  const auto work =
      std::make_shared<FragmentWork>(from_bytes<Fragment>(request.fragment), std::move(request.partitions));
  work->table = catalog::find(engine.catalog.state()->tables, work->fragment.table);
  if (!work->table || work->table->schema.size() < work->fragment.table_width) {
    throw Error(sqlstate::kUnavailable, "{} does not know the table yet", engine.rpc.self());
  }
  work->memory = engine.memory_for(request.allowance);
  std::vector<partition::PartitionId> asked;
  for (const auto& [partition, before] : work->unread) asked.push_back(partition);
  partition::Views views =
      co_await engine.partitions.read(work->table->id, std::move(asked), {.confirmed = true});
  work->partitions = std::move(views.served);

  const Timer announcing = engine.runtime().after(views.redirected.empty() ? kPromptTime : 0ms, [&] {
    engine.rpc.send(coordinator, FragmentStarted{request.inbox, views.redirected});
  });
  FragmentRunner runner(engine, coordinator, request.inbox, work);
  RunFragment::Reply reply = co_await runner.run();
  reply.redirected = views.redirected;
  co_return reply;
}

}  // namespace millrace::query
