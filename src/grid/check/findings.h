// What a run found wrong.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace millrace::grid {

// Counts findings, and keeps the first few of each kind. Thread-safe.
class Findings {
 public:
  // A fault brings the last two by the thousand, and they must not hide one wrong row.
  enum class Kind : uint8_t {
    kWrong,
    kMissing,      // Nothing came.
    kWithoutFeed,  // The cluster said that it had not waited for a feed.
  };

  void add(std::string finding, Kind kind = Kind::kWrong) {
    const std::scoped_lock lock(mutex_);
    ++count_;
    if (++counts_[kind] <= kKeptMax) first_.push_back(std::move(finding));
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
  std::map<Kind, int64_t> counts_;
  std::vector<std::string> first_;
};

}  // namespace millrace::grid
