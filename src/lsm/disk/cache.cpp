#include "lsm/disk/cache.h"

namespace millrace::lsm {

std::shared_ptr<const void> Cache::touch(Key key) {
  const std::scoped_lock lock(mutex_);
  const auto found = places_.find(key);
  if (found == places_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  found->second->used_in = round_;
  return found->second->value;
}

void Cache::insert(Entry entry) {
  const std::scoped_lock lock(mutex_);
  if (places_.contains(entry.key)) return;
  charge_.set(charge_.bytes() + entry.bytes);
  entry.used_in = round_;
  entries_.push_front(std::move(entry));
  places_.emplace(entries_.front().key, entries_.begin());
  while (charge_.bytes() > bytes_max_) erase(std::prev(entries_.end()));
}

void Cache::forget_idle(uint64_t rounds) {
  const std::scoped_lock lock(mutex_);
  ++round_;
  while (!entries_.empty() && entries_.back().used_in + rounds < round_) erase(std::prev(entries_.end()));
}

bool Cache::is_too_busy_for(size_t bytes) {
  const std::scoped_lock lock(mutex_);
  size_t needed = charge_.bytes() + bytes;
  for (auto oldest = entries_.rbegin(); needed > bytes_max_; needed -= oldest++->bytes) {
    if (oldest == entries_.rend() || oldest->used_in + 1 >= round_) return true;
  }
  return false;
}

size_t Cache::size() {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

void Cache::forget(Key key) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = places_.find(key); found != places_.end()) erase(found->second);
}

void Cache::erase(std::list<Entry>::iterator entry) {
  charge_.set(charge_.bytes() - entry->bytes);
  places_.erase(entry->key);
  entries_.erase(entry);
}

}  // namespace millrace::lsm
