#include "lsm/disk/cache.h"

namespace millrace::lsm {

std::shared_ptr<const void> Cache::touch(Key key) {
  const std::scoped_lock lock(mutex_);
  const auto found = places_.find(key);
  if (found == places_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  found->second->used = true;
  return found->second->value;
}

void Cache::insert(Entry entry) {
  const std::scoped_lock lock(mutex_);
  if (places_.contains(entry.key)) return;
  charge_.set(charge_.bytes() + entry.bytes);
  entries_.push_front(std::move(entry));
  places_.emplace(entries_.front().key, entries_.begin());
  while (charge_.bytes() > bytes_max_) erase(std::prev(entries_.end()));
}

void Cache::forget_idle() {
  const std::scoped_lock lock(mutex_);
  while (!entries_.empty() && !entries_.back().used) erase(std::prev(entries_.end()));
  for (Entry& entry : entries_) entry.used = false;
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
