// What a run found wrong.
#pragma once

#include <mutex>
#include <string>
#include <vector>

namespace millrace::grid {

// Counts findings, and keeps the first few. Thread-safe.
class Findings {
 public:
  void add(std::string finding) {
    const std::scoped_lock lock(mutex_);
    if (++count_ <= kKeptMax) first_.push_back(std::move(finding));
  }

  int64_t count() const {
    const std::scoped_lock lock(mutex_);
    return count_;
  }

  std::vector<std::string> first() const {
    const std::scoped_lock lock(mutex_);
    return first_;
  }

 private:
  static constexpr int64_t kKeptMax = 10;

  mutable std::mutex mutex_;
  int64_t count_ = 0;
  std::vector<std::string> first_;
};

}  // namespace millrace::grid
