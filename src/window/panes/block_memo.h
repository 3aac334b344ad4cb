// Keeps the blocks of packed panes that a piece of work has decoded, and the sums of panes that it has made,
// for work that reads the same ones often.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <set>

#include "window/panes/pane.h"

namespace millrace::window {

// Safe on any thread. The panes that it is used for must outlive its use.
class BlockMemo {
 public:
  // While one lasts, this thread reads blocks through the memo.
  class Use {
   public:
    explicit Use(BlockMemo* memo) : before_(std::exchange(current_, memo)) {}
    Use(const Use&) = delete;
    ~Use() { current_ = before_; }

   private:
    BlockMemo* before_;
  };

  // A block's groups that a pane does not hide.
  struct Shown {
    size_t memory_bytes() const {
      return (groups.capacity() + (cells ? cells->capacity() : 0)) * sizeof(uint32_t);
    }

    Rows groups;
    std::optional<Rows> cells;  // Theirs, unless it hides none.
  };

  // By group: whether any of some panes has a cell for it.
  struct Present {
    size_t memory_bytes() const { return flags.capacity(); }

    std::vector<uint8_t> flags;
  };

  // Once it has this much, it keeps no more.
  explicit BlockMemo(size_t bytes_max) : bytes_max_(bytes_max) {}

  static bool is_in_use() { return current_ != nullptr; }
  size_t memory_bytes() const { return bytes_; }

  // What stands for the sum of these panes in of(). Null if that would not pay: the first time that they are
  // asked for, and if there is no room for `bytes` more.
  static const void* name_of_sum(std::span<const SharedPane> panes, size_t bytes) {
    if (current_ == nullptr || current_->bytes_ + bytes > current_->bytes_max_) return nullptr;
    std::vector<const Pane*> parts(panes.size());
    std::ranges::transform(panes, parts.begin(), &SharedPane::get);
    const std::scoped_lock lock(current_->mutex_);
    const auto [known, is_new] = current_->sums_.insert(std::move(parts));
    return is_new ? nullptr : &*known;
  }

  // What `read()` gives, or has given before. `whole` is a block or names a sum, and `part` tells its things
  // apart.
  template <class Read, class Value = std::invoke_result_t<Read>>
  static std::shared_ptr<const Value> of(const void* whole, uintptr_t part, Read read) {
    if (current_ == nullptr) return std::make_shared<Value>(read());
    auto& kept = std::get<Kept<Value>>(current_->kept_);
    std::unique_lock lock(current_->mutex_);
    if (const auto found = kept.find({whole, part}); found != kept.end()) return found->second;
    lock.unlock();
    std::shared_ptr<const Value> value = std::make_shared<Value>(read());
    lock.lock();
    if (current_->bytes_ + value->memory_bytes() <= current_->bytes_max_ &&
        kept.emplace(std::pair(whole, part), value).second)
      current_->bytes_ += value->memory_bytes();
    return value;
  }

 private:
  template <class Value>
  using Kept = boost::unordered_flat_map<std::pair<const void*, uintptr_t>, std::shared_ptr<const Value>>;

  static inline thread_local BlockMemo* current_ = nullptr;

  size_t bytes_max_;
  std::atomic<size_t> bytes_ = 0;
  std::mutex mutex_;
  std::tuple<Kept<Shown>, Kept<Present>, Kept<expr::Accumulator>> kept_;
  std::set<std::vector<const Pane*>> sums_;
};

}  // namespace millrace::window
