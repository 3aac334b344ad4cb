// Giving up a request when this node's disk hangs.
#pragma once

#include "partition/host/host.h"

namespace millrace::partition {

// A node whose disk hangs still answers, so its caller would wait for it. This cancels `work` and throws
// disk_hangs() instead, once others lead the table's partitions. A change of leader alone is no reason to
// give way, since snapshots stay good and long work might never end.
template <class T>
Task<T> unless_disk_hangs(Runtime& runtime, const Host& host, TableId table, Task<T> work) {
  const Future<std::exception_ptr> ended(runtime);
  std::optional<T> result;
  const auto run = [&]() -> Task<> {
    try {
      result = co_await work;
      ended.set(nullptr);
    } catch (...) {
      ended.set(std::current_exception());
    }
  };
  const auto watch = [&]() -> Task<> {
    constexpr Duration kLookEvery = 1s;
    do {
      co_await sleep(runtime, kLookEvery);
    } while (!host.has_handed_over_for_its_disk(table));
    ended.set(std::make_exception_ptr(disk_hangs()));
  };
  TaskScope tasks;
  tasks.spawn(run());
  tasks.spawn(watch());
  if (const std::exception_ptr failure = co_await ended) std::rethrow_exception(failure);
  co_return std::move(*result);
}

}  // namespace millrace::partition
