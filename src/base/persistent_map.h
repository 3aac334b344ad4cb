// An ordered map whose copies share all that neither has changed.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

namespace millrace {

// Copying it costs nothing, and a change copies one chunk of entries and the list of chunks. Different
// threads may use different copies. A change ends the life of this copy's iterators.
template <class Key, class Value>
class PersistentMap {
 public:
  using value_type = std::pair<Key, Value>;

 private:
  using Chunk = std::vector<value_type>;  // Never empty.
  using Chunks = std::vector<std::shared_ptr<const Chunk>>;

 public:
  class Iterator {
   public:
    using value_type = PersistentMap::value_type;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    Iterator(Chunks::const_iterator chunk, size_t index) : chunk_(chunk), index_(index) {}

    const value_type& operator*() const { return (**chunk_)[index_]; }
    const value_type* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index_ == (*chunk_)->size()) skip_chunk();
      return *this;
    }
    Iterator operator++(int) {
      const Iterator before = *this;
      ++*this;
      return before;
    }
    bool operator==(const Iterator&) const = default;

   private:
    friend PersistentMap;

    void skip_chunk() { *this = {chunk_ + 1, 0}; }

    Chunks::const_iterator chunk_;
    size_t index_ = 0;
  };

  size_t size() const { return size_; }
  Iterator begin() const { return {chunks_->begin(), 0}; }
  Iterator end() const { return {chunks_->end(), 0}; }

  Iterator lower_bound(const auto& key) const {
    const auto chunk =
        std::ranges::partition_point(*chunks_, [&](const auto& some) { return some->back().first < key; });
    if (chunk == chunks_->end()) return end();
    const auto entry =
        std::ranges::partition_point(**chunk, [&](const auto& one) { return one.first < key; });
    return {chunk, static_cast<size_t>(entry - (*chunk)->begin())};
  }

  // Value() if there is none.
  Value get(const auto& key) const {
    const Iterator place = lower_bound(key);
    return place != end() && place->first == key ? place->second : Value();
  }

  void set(Key key, Value value) {
    if (size_ == 0) {
      chunks_ = std::make_shared<Chunks>(
          1, std::make_shared<Chunk>(1, value_type(std::move(key), std::move(value))));
      size_ = 1;
      return;
    }
    Iterator place = lower_bound(key);
    if (place == end()) place = {chunks_->end() - 1, chunks_->back()->size()};
    Chunk chunk = **place.chunk_;
    if (place.index_ < chunk.size() && chunk[place.index_].first == key) {
      chunk[place.index_].second = std::move(value);
    } else {
      chunk.emplace(chunk.begin() + place.index_, std::move(key), std::move(value));
    }
    replace(place.chunk_, std::move(chunk));
  }

  void erase(const auto& key) {
    const Iterator place = lower_bound(key);
    if (place == end() || place->first != key) return;
    Chunk chunk = **place.chunk_;
    chunk.erase(chunk.begin() + place.index_);
    replace(place.chunk_, std::move(chunk));
  }

  // Calls `visit(old, present)` for each key whose value differs, with Value() for none. It passes over what
  // the two share.
  void for_each_change_since(const PersistentMap& before, auto visit) const {
    for (Iterator old = before.begin(), now = begin(); old != before.end() || now != end();) {
      if (now == end() || (old != before.end() && old->first < now->first)) {
        visit(old++->second, Value());
      } else if (old == before.end() || now->first < old->first) {
        visit(Value(), now++->second);
      } else if (*old.chunk_ == *now.chunk_) {
        old.skip_chunk();
        now.skip_chunk();
      } else {
        if (old->second != now->second) visit(old->second, now->second);
        ++old;
        ++now;
      }
    }
  }

  // Not movable, so that it always has a list.
  PersistentMap() = default;
  PersistentMap(const PersistentMap&) = default;
  PersistentMap& operator=(const PersistentMap&) = default;

 private:
  static constexpr size_t kChunkEntriesMax = 96;

  void replace(Chunks::const_iterator old, Chunk chunk) {
    size_ += chunk.size() - (*old)->size();
    Chunks chunks;
    chunks.reserve(chunks_->size() + 1);
    chunks.assign(chunks_->begin(), old);
    if (chunk.size() > kChunkEntriesMax) {
      const auto middle = chunk.begin() + std::ssize(chunk) / 2;
      chunks.push_back(std::make_shared<Chunk>(chunk.begin(), middle));
      chunk.erase(chunk.begin(), middle);
    }
    if (!chunk.empty()) chunks.push_back(std::make_shared<Chunk>(std::move(chunk)));
    chunks.insert(chunks.end(), old + 1, chunks_->end());
    chunks_ = std::make_shared<Chunks>(std::move(chunks));
  }

  std::shared_ptr<const Chunks> chunks_ = std::make_shared<Chunks>();
  size_t size_ = 0;
};

}  // namespace millrace
