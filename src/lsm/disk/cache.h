// Parts of components that readers are likely to need again.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <mutex>

#include "base/memory.h"

namespace millrace::lsm {

// Forgets the least recently used. Thread-safe.
class Cache {
 public:
  // A component's number, and an offset in its file.
  using Key = std::pair<uint64_t, uint64_t>;

  Cache(MemoryBudget& budget, size_t bytes_max) : bytes_max_(bytes_max), charge_(budget) {}

  size_t bytes_max() const { return bytes_max_; }
  size_t size();
  void forget(Key key);
  // Begins a new round, and forgets what has not been used in the last `rounds`.
  void forget_idle(uint64_t rounds = 1);
  // Whether adding so much would push out something that was used in this round or the last.
  bool is_too_busy_for(size_t bytes);

  // Null on a miss.
  template <class T>
  std::shared_ptr<const T> find(Key key) {
    return std::static_pointer_cast<const T>(touch(key));
  }

  template <class T>
  std::shared_ptr<const T> put(Key key, T value, size_t bytes) {
    auto shared = std::make_shared<const T>(std::move(value));
    insert({key, shared, bytes + kEntryBytes});
    return shared;
  }

  template <class T>
  void put_shared(Key key, std::shared_ptr<const T> value) {
    const size_t bytes = value->memory_bytes() + kEntryBytes;
    insert({key, std::move(value), bytes});
  }

  // Calls `load` on a miss. T has memory_bytes().
  template <class T, class Load>
  std::shared_ptr<const T> get(Key key, Load load) {
    if (auto found = find<T>(key)) return found;
    T loaded = load();
    const size_t bytes = loaded.memory_bytes();
    return put(key, std::move(loaded), bytes);
  }

 private:
  static constexpr size_t kEntryBytes = 512;

  struct Entry {
    Key key;
    std::shared_ptr<const void> value;
    size_t bytes;
    uint64_t used_in = 0;
  };

  std::shared_ptr<const void> touch(Key key);
  void insert(Entry entry);
  void erase(std::list<Entry>::iterator entry);

  const size_t bytes_max_;
  std::mutex mutex_;
  MemoryCharge charge_;
  uint64_t round_ = 0;
  std::list<Entry> entries_;  // The most recent first.
  boost::unordered_flat_map<Key, std::list<Entry>::iterator> places_;
};

}  // namespace millrace::lsm
