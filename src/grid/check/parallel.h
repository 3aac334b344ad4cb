// A loop on several threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace millrace::grid {

// Calls work(0) to work(count - 1), which must not throw.
template <class Work>
void in_parallel(size_t count, Work work, size_t threads_max = std::thread::hardware_concurrency()) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(std::min(count, threads_max));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = next++; i < count; i = next++) work(i);
    });
  }
}

}  // namespace millrace::grid
