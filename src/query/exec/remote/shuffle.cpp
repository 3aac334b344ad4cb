// The coordinator's side of a grouping that spans partitions.
//
// A leader with a small result just answers with it, and if all do, the coordinator gathers the groups
// itself. A leader with a large one divides it by key into shards, and shelves those. Then every node gathers
// some shards from all shelves, and only what remains of them afterwards comes here.
//
// A shard is a piece, so losing the node that gathers it costs only that shard. Losing a shuffle buffer means
// reading its partitions again, for the shards that are not finished.
#include "query/engine.h"
#include "query/exec/remote/dispatch.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

// Results up to this size, from all leaders together, are not worth shuffling.
constexpr size_t kFunnelBytesMax = size_t{32} << 20;
constexpr size_t kShardsPerNodeMax = 4;
constexpr size_t kShardsMax = 256;
// Of rounds in a row in which no shard is finished, or waits for the reader.
constexpr int kVainRoundsMax = 4;

class Shuffle {
 public:
  Shuffle(Run& run, Fragment fragment)
      : run_(run),
        engine_(run.engine),
        fragment_(std::move(fragment)),
        delivery_(std::make_shared<ResultQueue>(run)) {
    std::set<Address> leaders;
    const partition::TablePtr table = engine_.router().table(fragment_.table);
    for (const partition::PartitionId partition : fragment_.partitions) {
      leaders.insert(engine_.router().leader(*table, partition));
      nodes_.insert(table->partitions[partition].begin(), table->partitions[partition].end());
    }
    const size_t per_node = std::min(engine_.runtime().worker_count(), kShardsPerNodeMax);
    fragment_.shuffle->shards = std::clamp<size_t>(nodes_.size() * per_node, 1, kShardsMax);
    fragment_.shuffle->answer_bytes_max =
        std::min(kFunnelBytesMax, run.memory->work_bytes() / 2) / std::max<size_t>(leaders.size(), 1);
  }

  const std::shared_ptr<ResultQueue>& delivery() const { return delivery_; }
  bool is_large() const { return !sources_.empty(); }

  Task<> read_all() { return read_partitions(fragment_.partitions); }

  // If it is not large.
  Task<> deliver_answers() {
    for (Bytes& page : std::exchange(answered_, {})) co_await delivery_->add(std::move(page));
  }

  Task<> gather(std::vector<Op> ops) {
    ++engine_.runtime().metrics()["query_shuffles_total"];
    ops_ = to_bytes(ops);
    for (uint32_t shard = 0; shard < fragment_.shuffle->shards; ++shard) unfinished_.insert(shard);
    for (int vain_rounds = 0; !unfinished_.empty();) {
      if (vain_rounds == kVainRoundsMax) throw Error(*last_failure_);
      co_await replace_lost_sources();
      co_await shelve_answers();
      const size_t before = unfinished_.size();
      // Links between the others may be cut, but this node has heard from every source.
      co_await run_round(vain_rounds >= 2 ? std::vector{engine_.rpc.self()} : gatherers());
      vain_rounds = std::exchange(was_held_up_, false) || unfinished_.size() < before ? 0 : vain_rounds + 1;
    }
    tasks_.cancel();
  }

 private:
  struct Source {
    Address node;
    std::vector<partition::PartitionId> partitions;
    bool lost = false;
  };

  Task<> read_partitions(std::vector<partition::PartitionId> partitions) {
    Fragment some = fragment_;
    some.partitions = std::move(partitions);
    return dispatch(run_, std::move(some), delivery_, std::bind_front(&Shuffle::take_answer, this));
  }

  Task<> take_answer(Answer answer) {
    nodes_.insert(answer.place.node);
    if (answer.reply.shelved) co_return add_source(answer.place, std::move(answer.partitions));
    std::ranges::move(answer.reply.last_pages, std::back_inserter(answered_));
    std::ranges::copy(answer.partitions, std::back_inserter(answered_partitions_));
  }

  void add_source(const Shelved& place, std::vector<partition::PartitionId> partitions) {
    sources_[place.number] = {place.node, std::move(partitions)};
    tasks_.spawn(hold(place));
  }

  Task<> hold(Shelved place) {
    std::ignore = co_await engine_.rpc.call(place.node, HoldShards{place.number}, kNoTimeout);
    note_lost(place.number);
  }

  void note_lost(uint64_t number) {
    if (const auto source = sources_.find(number); source != sources_.end()) source->second.lost = true;
  }

  Task<> replace_lost_sources() {
    std::vector<partition::PartitionId> partitions;
    std::erase_if(sources_, [&](const auto& entry) {
      if (entry.second.lost) std::ranges::copy(entry.second.partitions, std::back_inserter(partitions));
      return entry.second.lost;
    });
    if (partitions.empty()) co_return;
    ++engine_.runtime().metrics()["query_shuffle_sources_lost_total"];
    co_await read_partitions(std::move(partitions));
  }

  // The small results become one more source, on this node.
  Task<> shelve_answers() {
    if (answered_.empty()) co_return;
    const auto shards = std::make_shared<Shards>(*fragment_.shuffle, run_.memory);
    for (const Bytes& page : std::exchange(answered_, {})) {
      co_await engine_.admission.run_job(run_.memory,
                                         [shards, page] { shards->add(from_bytes<Batch>(page)); });
    }
    const Shelved place{engine_.rpc.self(), engine_.runtime().random()};
    engine_.shuffle_buffer.put(place.number, shards);
    add_source(place, std::exchange(answered_partitions_, {}));
  }

  std::vector<Address> gatherers() {
    std::erase_if(nodes_, [this](const Address& node) { return !engine_.rpc.can_reach(node); });
    if (nodes_.empty()) return {engine_.rpc.self()};
    return {nodes_.begin(), nodes_.end()};
  }

  Task<> run_round(std::vector<Address> nodes) {
    RunShard request{.table = fragment_.table,
                     .types = fragment_.output_types(),
                     .ops = ops_,
                     .allowance = run_.memory->allowance()};
    for (const auto& [number, source] : sources_) request.sources.push_back({source.node, number});
    std::vector<Task<>> calls;
    for (const uint32_t shard : unfinished_) {
      request.shard = shard;
      calls.push_back(run_shard_on(nodes[calls.size() % nodes.size()], request));
    }
    co_await when_all(engine_.runtime(), std::move(calls));
  }

  Task<> run_shard_on(Address node, RunShard request) {
    const auto inbox = std::make_shared<Inbox>(engine_, delivery_);
    request.inbox = inbox->number();
    const Result<RunShard::Reply> reply = co_await inbox->call(node, request);
    was_held_up_ |= inbox->was_held_up();
    if (inbox->has_delivered()) {
      unfinished_.erase(request.shard);
    } else if (reply) {
      note_lost(reply->lost.value());
      last_failure_ =
          Error(sqlstate::kUnavailable, "{} cannot fetch its share of a grouping from the others", node);
    } else {
      if (!reply.error().is(sqlstate::kUnavailable)) throw Error(reply.error());
      nodes_.erase(node);
      last_failure_ = reply.error();
    }
  }

  Run& run_;
  Engine& engine_;
  Fragment fragment_;
  std::shared_ptr<ResultQueue> delivery_;
  std::set<Address> nodes_;  // That may gather shards: followers too.
  std::vector<Bytes> answered_;
  std::vector<partition::PartitionId> answered_partitions_;
  std::map<uint64_t, Source> sources_;  // By their numbers on the shelves.
  Bytes ops_;
  std::set<uint32_t> unfinished_;
  bool was_held_up_ = false;  // In this round.
  std::optional<Error> last_failure_;
  TaskScope tasks_;
};

Task<> finish(std::unique_ptr<Shuffle> shuffle, std::vector<Op> ops) {
  co_await (shuffle->is_large() ? shuffle->gather(std::move(ops)) : shuffle->deliver_answers());
}

}  // namespace

Task<std::unique_ptr<Stream>> open_shuffle(Run& run, Fragment fragment,
                                           std::function<std::vector<Op>()> take_shard_ops) {
  auto shuffle = std::make_unique<Shuffle>(run, std::move(fragment));
  co_await shuffle->read_all();
  std::vector<Op> ops = shuffle->is_large() ? take_shard_ops() : std::vector<Op>();
  std::shared_ptr<ResultQueue> delivery = shuffle->delivery();
  co_return open_delivery(run, std::move(delivery), finish(std::move(shuffle), std::move(ops)));
}

}  // namespace millrace::query
