// One node's part in gathering a shuffle.
#include <deque>

#include "query/engine.h"
#include "query/exec/streams/stream.h"

namespace millrace::query {
namespace {

struct SourceLost {
  uint64_t number;
};

// One shard of every source.
class ShardStream : public Stream {
 public:
  ShardStream(Rpc& rpc, const RunShard& request)
      : rpc_(rpc),
        table_(request.table),
        shard_(request.shard),
        sources_(request.sources.begin(), request.sources.end()) {
    // So that not all nodes ask the same source at once.
    if (!sources_.empty()) std::ranges::rotate(sources_, sources_.begin() + shard_ % sources_.size());
  }

  Task<std::optional<Batch>> next() override {
    while (fetched_.empty()) {
      if (sources_.empty()) co_return std::nullopt;
      co_await fetch();
    }
    Batch rows = from_bytes<Batch>(fetched_.front());
    fetched_.pop_front();
    co_return rows;
  }

 private:
  Task<> fetch() {
    const auto& [node, number] = sources_.front();
    const auto reply = co_await rpc_.call(node, FetchShard{table_, number, shard_, next_page_}, kNoTimeout);
    if (!reply) throw SourceLost{number};
    fetched_.assign(reply->pages.begin(), reply->pages.end());
    next_page_ = reply->has_more ? next_page_ + reply->pages.size() : 0;
    if (!reply->has_more) sources_.pop_front();
  }

  Rpc& rpc_;
  partition::TableId table_;
  uint32_t shard_;
  std::deque<Shelved> sources_;
  uint64_t next_page_ = 0;
  std::deque<Bytes> fetched_;
};

}  // namespace

Task<RunShard::Reply> run_shard(Engine& engine, Address coordinator, RunShard request) {
  Run run{.engine = engine, .memory = engine.memory_for(request.allowance)};
  const std::unique_ptr<Stream> rows = open_pipeline(run, std::make_unique<ShardStream>(engine.rpc, request),
                                                     request.types, from_bytes<std::vector<Op>>(request.ops));
  try {
    while (std::optional<Batch> batch = co_await rows->next()) {
      Bytes page = co_await offload(engine.runtime(), Priority::kScan, [batch] { return to_bytes(*batch); });
      or_throw(
          co_await engine.rpc.call(coordinator, DeliverPage{request.inbox, std::move(page)}, kNoTimeout));
    }
  } catch (const SourceLost& lost) {
    co_return {lost.number};
  }
  or_throw(co_await engine.rpc.call(coordinator, DeliverPage{request.inbox, to_bytes(Batch()), Unread()},
                                    kNoTimeout));
  co_return {};
}

}  // namespace millrace::query
