#include "query/exec/remote/fragment_worker.h"

#include "column/builder.h"
#include "query/engine.h"
#include "query/exec/operators/pipeline.h"
#include "query/exec/remote/portion_reader.h"
#include "query/exec/streams/sources.h"
#include "query/optimize/summary_route.h"

namespace millrace::query {
namespace {

constexpr size_t kPageRowsMax = 4 * kStepRows;

// The way that summary rows take into a lane's pipeline.
struct SummaryLine {
  std::optional<SummaryRoute> route;
  std::optional<Pipeline> pipeline;  // Once there are any, since it indexes its joins' rows anew.
};

// One lane. Its operators last for all its portions, unless they can finish after each. Use it on one thread
// at a time.
class FragmentWorker {
 public:
  FragmentWorker(std::shared_ptr<FragmentWork> work, size_t lanes, bool fetches)
      : work_(std::move(work)),
        fragment_(work_->fragment),
        types_(fragment_.output_types()),
        lanes_(lanes),
        fetches_(fetches),
        page_(types_) {}

  bool ended() const { return ended_; }

  // Whether it waits for a portion from another node, or to hear that there is none.
  bool wants_portion() const { return fetches_ && !reader_ && !fetched_; }
  void set_portion(std::optional<Portion> portion) {
    fetches_ = portion.has_value();
    fetched_ = std::move(portion);
  }

  // The partition for which it needs operators whose joins have their partners' rows, if it does.
  std::optional<partition::PartitionId> wants_partners() const {
    const bool wants = reader_ && !pipeline_ && !joined_ops_ && fragment_.has_partners();
    return wants ? std::optional(partition_) : std::nullopt;
  }
  void set_ops(std::vector<Op> ops) { joined_ops_ = std::move(ops); }

  // One job. Returns a page if one is full, or is the last.
  std::optional<Bytes> advance(size_t steps) {
    for (size_t i = 0; i < steps && !ended_ && !page_is_full() && !wants_portion() && !wants_partners();
         ++i) {
      step();
      if (has_had_its_turn()) break;
    }
    if (whole_page_) return std::exchange(whole_page_, std::nullopt);
    if (page_.size() == 0 || !(ended_ || page_is_full())) return std::nullopt;
    return to_bytes(std::exchange(page_, BatchBuilder(types_)).view());
  }

 private:
  void step() {
    if (const bool is_satisfied = work_->is_satisfied(); is_satisfied || (pipeline_ && pipeline_->ended())) {
      pipeline_.reset();
      reader_.reset();
      summaries_.reset();
      joined_ops_.reset();
      ended_ = is_satisfied;
    } else if (!pipeline_) {
      start_pipeline();
    } else if (pipeline_->needs_input()) {
      read();
    } else if (const std::optional<Batch> output = pipeline_->step()) {
      // Copying this many groups once more would gain nothing.
      if (page_.size() == 0 && is_partial_ && output->memory_bytes() >= work_->page_bytes_max() / 8) {
        whole_page_ = to_bytes(*output);
      } else {
        page_.append(*output);
      }
      work_->note_result(output->rows);
    }
  }

  void start_pipeline() {
    if (!reader_) {
      ended_ = !open_next_portion();
      return;
    }
    pipeline_.emplace(ops(), fragment_.scan_types, work_->memory, &dimensions_);
  }

  std::span<const Op> ops() const { return joined_ops_ ? *joined_ops_ : fragment_.ops; }

  // False if the part in hand has no more of them.
  bool advance_summaries() {
    if (!reader_->is_at_component()) return false;
    if (!summaries_) {
      const auto table = [this](partition::TableId id) { return catalog::find(work_->catalog->tables, id); };
      const auto state = [this](const Lookup& lookup) -> auto& { return dimension_of(lookup, &dimensions_); };
      summaries_.emplace(route_summaries(fragment_, ops(), work_->table->event_time, {table, state}));
    }
    auto& [route, line] = *summaries_;
    if (!route) return false;
    if (line && !line->needs_input() && !line->ended()) {
      if (std::optional<Batch> rows = line->step())
        pipeline_->feed_summaries(std::move(*rows), route->meets_at);
      return true;
    }
    std::optional<Batch> rows = reader_->next_summaries(route->spec);
    if (!rows || rows->rows == 0) return rows.has_value();
    work_->summaries_scanned += rows->rows;
    if (!line) line.emplace(route->ops, route->types, work_->memory, &dimensions_);
    if (!line->ended()) line->feed(std::move(rows));
    return true;
  }

  void read() {
    if (!reader_ && (fragment_.per_partition || !open_next_portion())) return pipeline_->feed(std::nullopt);
    if (fragment_.race) follow_race();
    if (keeps_latest_ && reader_->is_between_parts()) {
      if (const std::optional<Batch> found = pipeline_->front_runners(*keeps_latest_))
        reader_->stop_seeking(*found);
    }
    if (advance_summaries()) return;
    std::optional<Batch> batch = reader_->next();
    if (!batch) return reader_.reset();
    if (batch->rows == 0) return;
    work_->rows_scanned += batch->rows;
    work_->memory->usage()->rows_read += batch->rows;
    if (const size_t scanned = batch->rows; work_->wanted_series) {
      batch = work_->wanted_series->thin_out(std::move(*batch), partition_, dimensions_);
      work_->lookups_spared += scanned - batch->rows;
    }
    if (batch->rows > 0) pipeline_->feed(std::move(batch));
  }

  void follow_race() {
    const Column* own = pipeline_->cutoff();
    std::optional<Column> cutoff = work_->tighten(own ? std::optional(*own) : std::nullopt);
    if (!cutoff) return;
    lsm::Bound bound{.column = fragment_.race->column};
    (fragment_.race->descending ? bound.low : bound.high) = std::move(cutoff);
    reader_->narrow(std::move(bound));
  }

  bool open_next_portion() {
    std::optional<Portion> portion = fetched_ ? std::exchange(fetched_, std::nullopt) : work_->take();
    if (!portion) return false;
    partition_ = portion->partition;
    if (!work_->dimensions.empty()) dimensions_ = work_->dimensions.at(partition_);
    if (!sieve_) {
      sieve_ = sieve_for(fragment_);
      keeps_latest_ = op_that_keeps_latest(fragment_, work_->table);
    }
    reader_.emplace(fragment_, *work_->table, std::move(*portion), work_->memory, lanes_, *sieve_);
    return true;
  }

  bool page_is_full() const {
    return whole_page_ || page_.size() >= kPageRowsMax ||
           (page_.size() > 0 && page_.memory_bytes() >= work_->page_bytes_max());
  }

  std::shared_ptr<FragmentWork> work_;
  const Fragment& fragment_;
  std::vector<Type> types_;
  size_t lanes_;
  bool fetches_;
  std::optional<Portion> fetched_;
  partition::PartitionId partition_ = 0;
  partition::Dimensions dimensions_;  // That partition's.
  std::optional<PortionReader> reader_;
  std::optional<std::vector<Op>> joined_ops_;
  std::optional<Pipeline> pipeline_;
  std::optional<SummaryLine> summaries_;  // For that pipeline, once it has met a component.
  BatchBuilder page_;
  std::optional<Bytes> whole_page_;  // Instead.
  bool is_partial_ = types_ == std::vector{expr::kBytes};
  std::optional<lsm::Sieve> sieve_;
  std::optional<size_t> keeps_latest_;  // See op_that_keeps_latest().
  bool ended_ = false;
};

// A partner's partition is asked for like any other, since another table's may be led elsewhere.
Task<std::vector<Op>> join_partners(Engine& engine, FragmentWork& work, partition::PartitionId partition,
                                    Holding& holding) {
  holding.set(0);
  Run run{.engine = engine, .memory = work.memory};
  std::vector<Op> ops = work.fragment.ops;
  for (Op& op : ops) {
    auto* join = std::get_if<Join>(&op);
    if (!join || join->partner.empty()) continue;
    auto partner = from_bytes<Fragment>(std::exchange(join->partner, {}));
    std::erase_if(partner.partitions, [&](partition::PartitionId other) { return other != partition; });
    co_await collect_right_side(run, open_fragment(run, std::move(partner)), *join, holding);
  }
  work.scanned_elsewhere += run.statistics.scanned;
  ++engine.runtime().metrics()["query_partition_joins_total"];
  co_return ops;
}

class Lanes {
 public:
  Lanes(Engine& engine, std::shared_ptr<FragmentWork> work, CountLanes count, TakePage take_page,
        FetchPortion fetch)
      : engine_(engine),
        work_(std::move(work)),
        count_(std::move(count)),
        take_page_(std::move(take_page)),
        fetch_(std::move(fetch)),
        count_max_(fetch_ ? work_->lanes : std::min(work_->lanes, work_->portions_left())),
        ended_(engine.runtime()) {}

  Task<> run() {
    if (count_max_ == 0) co_return;
    widen();
    if (const std::exception_ptr failure = co_await ended_) std::rethrow_exception(failure);
  }

 private:
  void widen() {
    for (const size_t wanted = std::clamp<size_t>(count_(effort_), 1, count_max_); started_ < wanted;) {
      ++started_;
      ++engine_.runtime().metrics()["query_lanes_total"];
      scope_.spawn(watch_lane());
    }
  }

  Task<> watch_lane() {
    try {
      co_await run_lane();
      if (++finished_ == started_) ended_.set(nullptr);
    } catch (...) {
      ended_.set(std::current_exception());
    }
  }

  Task<> run_lane() {
    Jobs lane(engine_.runtime(), engine_.admission, work_->memory,
              std::make_shared<FragmentWorker>(work_, count_max_, fetch_ != nullptr));
    Holding partners(work_->memory);
    Holding sending(work_->memory);
    while (!lane->ended()) {
      if (lane->wants_portion()) {
        std::optional<Portion> portion = co_await fetch_();
        has_fetched_all_ |= !portion;
        lane->set_portion(std::move(portion));
      }
      if (const auto partition = lane->wants_partners()) {
        std::vector<Op> ops = co_await join_partners(engine_, *work_, *partition, partners);
        lane->set_ops(std::move(ops));
      }
      std::optional<Bytes> page = co_await lane.run(std::mem_fn(&FragmentWorker::advance));
      effort_ += lane.effort();
      if (!has_fetched_all_) widen();
      if (!page) continue;
      if (!lane->ended() && !work_->fragment.shuffle)
        sending.set_for_streaming(streaming_bytes(*work_->memory, *page));
      co_await take_page_(std::move(*page));
    }
  }

  Engine& engine_;
  std::shared_ptr<FragmentWork> work_;
  CountLanes count_;
  TakePage take_page_;
  FetchPortion fetch_;
  size_t count_max_;
  size_t started_ = 0;
  size_t finished_ = 0;
  bool has_fetched_all_ = false;
  Duration effort_{};
  Future<std::exception_ptr> ended_;
  TaskScope scope_;
};

}  // namespace

Task<> run_lanes(Engine& engine, std::shared_ptr<FragmentWork> work, CountLanes count, TakePage take_page,
                 FetchPortion fetch) {
  Lanes lanes(engine, std::move(work), std::move(count), std::move(take_page), std::move(fetch));
  co_await lanes.run();
}

}  // namespace millrace::query
