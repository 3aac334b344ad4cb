// Where a node keeps its share of a shuffle's input, until the nodes that gather it have fetched it.
#pragma once

#include "query/exec/core/messages.h"
#include "query/exec/core/page.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// The results of one RunFragment, divided by key. Thread-safe; calls block.
class Shards {
 public:
  Shards(Fragment::Shuffle shuffle, MemoryPtr memory)
      : shuffle_(std::move(shuffle)), memory_(std::move(memory)), pages_(shuffle_.shards) {}

  void add(const Batch& rows);
  // After the last add().
  FetchShard::Reply fetch(const FetchShard& request) const;

 private:
  Fragment::Shuffle shuffle_;
  MemoryPtr memory_;
  std::mutex mutex_;
  std::vector<Pages> pages_;
};

class ShuffleBuffer {
 public:
  explicit ShuffleBuffer(Runtime& runtime) : runtime_(runtime) {}

  // They are dropped unless somebody holds them soon.
  void put(uint64_t number, std::shared_ptr<Shards> shards);

  // These throw kUnavailable if the shards are gone. hold() ends only by being cancelled, and drops them
  // then.
  Task<HoldShards::Reply> hold(uint64_t number);
  Task<FetchShard::Reply> fetch(FetchShard request);

 private:
  struct Entry {
    std::shared_ptr<Shards> shards;
    bool held = false;
  };

  Entry& find(uint64_t number);
  Task<> expire(uint64_t number);

  Runtime& runtime_;
  std::map<uint64_t, Entry> entries_;
  TaskScope tasks_;
};

}  // namespace millrace::query
