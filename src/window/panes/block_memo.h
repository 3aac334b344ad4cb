// Keeps the blocks of packed panes that a piece of work has decoded, for work that reads the same ones often.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "window/panes/packed_cells.h"

namespace millrace::window {

// Use it on one thread at a time. The panes that it is used for must outlive its use.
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
    bool is_sorted = false;
  };

  // Once it has this much, it keeps no more.
  explicit BlockMemo(size_t bytes_max) : bytes_max_(bytes_max) {}

  static bool is_in_use() { return current_ != nullptr; }
  size_t memory_bytes() const { return bytes_; }

  // What `read()` gives, or has given before. `part` tells the things of one block apart.
  template <class Read, class Value = std::invoke_result_t<Read>>
  static std::shared_ptr<const Value> of(const PackedCells::Block& block, uintptr_t part, Read read) {
    if (current_ == nullptr) return std::make_shared<Value>(read());
    auto& kept = std::get<Kept<Value>>(current_->kept_);
    if (const auto found = kept.find({&block, part}); found != kept.end()) return found->second;
    std::shared_ptr<const Value> value = std::make_shared<Value>(read());
    if (current_->bytes_ + value->memory_bytes() <= current_->bytes_max_) {
      current_->bytes_ += value->memory_bytes();
      kept.emplace(std::pair(&block, part), value);
    }
    return value;
  }

 private:
  template <class Value>
  using Kept = boost::unordered_flat_map<std::pair<const PackedCells::Block*, uintptr_t>,
                                         std::shared_ptr<const Value>>;

  static inline thread_local BlockMemo* current_ = nullptr;

  size_t bytes_max_;
  size_t bytes_ = 0;
  std::tuple<Kept<Shown>, Kept<expr::Accumulator>> kept_;
};

}  // namespace millrace::window
