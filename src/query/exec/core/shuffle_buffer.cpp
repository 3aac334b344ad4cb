#include "query/exec/core/shuffle_buffer.h"

#include "base/handle.h"
#include "query/exec/core/split.h"

namespace millrace::query {
namespace {

constexpr Duration kUnheldMax = 5s;
constexpr size_t kFetchBytes = size_t{1} << 20;

}  // namespace

void Shards::add(const Batch& rows) {
  const std::vector<Batch> parts = Split{shuffle_.shards, 0}.of_input(shuffle_.gatherer, rows);
  for (size_t shard = 0; shard < parts.size(); ++shard) {
    if (parts[shard].rows == 0) continue;
    PagePtr page = keep(memory_, parts[shard]);
    const std::scoped_lock lock(mutex_);
    pages_[shard].push_back(std::move(page));
  }
}

FetchShard::Reply Shards::fetch(const FetchShard& request) const {
  const Pages& pages = pages_.at(request.shard);
  FetchShard::Reply reply;
  size_t next = request.first_page;
  for (size_t bytes = 0; next < pages.size() && bytes < std::min(kFetchBytes, memory_->work_bytes());
       ++next) {
    bytes += reply.pages.emplace_back(pages[next]->encoded()).size();
  }
  reply.has_more = next < pages.size();
  return reply;
}

void ShuffleBuffer::put(uint64_t number, std::shared_ptr<Shards> shards) {
  entries_[number] = {std::move(shards)};
  tasks_.spawn(expire(number));
}

Task<> ShuffleBuffer::expire(uint64_t number) {
  co_await sleep(runtime_, kUnheldMax);
  if (const auto found = entries_.find(number); found != entries_.end() && !found->second.held)
    entries_.erase(found);
}

ShuffleBuffer::Entry& ShuffleBuffer::find(uint64_t number) {
  const auto found = entries_.find(number);
  if (found == entries_.end()) throw Error(sqlstate::kUnavailable, "a node has lost its part of a shuffle");
  return found->second;
}

Task<HoldShards::Reply> ShuffleBuffer::hold(uint64_t number) {
  find(number).held = true;
  const auto dropping = on_release([this, number] { entries_.erase(number); });
  co_return co_await Future<>(runtime_);
}

Task<FetchShard::Reply> ShuffleBuffer::fetch(FetchShard request) {
  co_return co_await offload(runtime_, Priority::kScan, [shards = find(request.number).shards, request] {
    return shards->fetch(request);
  });
}

}  // namespace millrace::query
