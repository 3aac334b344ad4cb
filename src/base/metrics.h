// A node's counters and gauges.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

namespace millrace {

// Thread-safe. Names follow Prometheus, without the "millrace_" prefix: a counter ends in "_total", anything
// else is a gauge, and labels are part of the name, as in `records_total{outcome="saved"}`.
class Metrics {
 public:
  using Value = std::atomic<int64_t>;

  // The reference stays valid, so hot paths look it up once.
  Value& operator[](std::string_view name) {
    const std::scoped_lock lock(mutex_);
    const auto found = values_.find(name);
    return found != values_.end() ? found->second : values_[std::string(name)];
  }

  std::map<std::string, int64_t> read() const {
    if (refresh_) refresh_();
    const std::scoped_lock lock(mutex_);
    return {values_.begin(), values_.end()};
  }

  // For values that are cheaper to ask for than to keep current. Set once, before other threads start.
  void before_read(std::function<void()> refresh) { refresh_ = std::move(refresh); }

 private:
  std::function<void()> refresh_;
  mutable std::mutex mutex_;
  std::map<std::string, Value, std::less<>> values_;
};

}  // namespace millrace
