#include "lsm/cache.h"

namespace millrace::lsm {

std::shared_ptr<const void> Cache::touch(Key key) {
  const std::scoped_lock lock(mutex_);
  const auto found = places_.find(key);
  if (found == places_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return found->second->value;
}

void Cache::insert(Entry entry) {
  const std::scoped_lock lock(mutex_);
  if (places_.contains(entry.key)) return;
  size_t bytes = charge_.bytes() + entry.bytes;
  entries_.push_front(std::move(entry));
  places_.emplace(entries_.front().key, entries_.begin());
  for (; bytes > bytes_max_; entries_.pop_back()) {
    bytes -= entries_.back().bytes;
    places_.erase(entries_.back().key);
  }
  charge_.set(bytes);
}

}  // namespace millrace::lsm
