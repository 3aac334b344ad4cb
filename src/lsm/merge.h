// Merging components, in steps on a worker.
#pragma once

#include <deque>

#include "lsm/component_writer.h"

namespace millrace::lsm {

// Each step reads the few blocks that come next in key order, and sorts all rows that no unread block
// can precede. Unlike a heap's, its cost per row does not grow with the number of inputs.
class Merge {
 public:
  // Rows before `cutoff` are left out.
  Merge(const Components& inputs, std::shared_ptr<Component> output, Shape shape, Timestamp cutoff);

  // False when there is nothing more to do but finish().
  bool step();
  ComponentPtr finish() { return writer_.finish(); }

 private:
  struct Block {
    Batch rows;
    Batch keys;
  };

  struct Piece {
    std::shared_ptr<const Block> block;
    size_t begin;
    size_t end;
  };

  class Input {
   public:
    explicit Input(ComponentPtr component) : reader_(std::move(component), ComponentReader::Access::kOnce) {}

    // Whether a block is unread. If so, next_keys() at next_block() is its first key.
    bool has_block();
    const Batch& next_keys() const { return page_->first_keys; }
    size_t next_block() const { return block_; }
    void read_block(const Merge& merge);
    // Hands over the rows that have been read: those up to the next key of `limit`, if there is one.
    void drain(const Input* limit, std::vector<Piece>& out);

   private:
    ComponentReader reader_;
    std::shared_ptr<const Index> root_;
    std::shared_ptr<const Index> page_;
    size_t pages_read_ = 0;
    size_t block_ = 0;
    std::deque<std::shared_ptr<const Block>> blocks_;
    size_t drained_ = 0;  // Of the first.
  };

  Input* next_input();

  Shape shape_;
  std::vector<uint32_t> order_;
  std::vector<uint32_t> all_columns_;
  TimeRange kept_;
  bool trims_ = false;
  std::vector<Input> inputs_;
  ComponentWriter writer_;
};

}  // namespace millrace::lsm
