// Merging components, in steps on a worker.
#pragma once

#include "lsm/disk/component_writer.h"

namespace millrace::lsm {

// Each step takes the rows that come next in key order from every input, and deals them into order. Unlike a
// heap's, its cost per row does not grow with the number of inputs. Rows stay encoded until their step, and a
// step is small enough for a column of it to stay in the processor's cache.
class Merge {
 public:
  // Given a block of an input, as all its columns and as its sort columns: the rows to leave out, in order.
  // It may replace columns that are not sort columns.
  using Dropped = std::function<Rows(const ComponentInfo&, std::span<EncodedColumn>, const Batch&)>;

  // Rows before `cutoff` are left out too.
  Merge(const Components& inputs, std::shared_ptr<Component> output, Shape shape, Timestamp cutoff,
        Dropped dropped = {});

  // Whether there is nothing more to do but finish().
  bool is_done() const { return inputs_.empty(); }
  // Returns how many rows it has taken.
  size_t step();
  ComponentPtr finish() { return writer_.finish(); }
  // Those that `dropped` has named.
  uint64_t rows_dropped() const { return rows_dropped_; }

 private:
  struct Block {
    std::vector<EncodedColumn> columns;
    Batch keys;
    size_t row_bytes;  // Decoded, on average.
    Rows dropped;
  };

  // A row of a block.
  struct Key {
    const Batch* keys;
    size_t row;
  };

  struct Piece {
    std::shared_ptr<const Block> block;
    size_t begin;
    size_t end;

    size_t size() const { return end - begin; }
    Column read(uint32_t column) const { return block->columns[column].slice(begin, end); }
    // In a block of its own.
    Piece copy(std::span<const uint32_t> order) const;
    void prefetch(uint32_t column) const { block->columns[column].prefetch(begin, end); }
  };

  class Input {
   public:
    Input(ComponentPtr component, size_t read_bytes) : reader_(std::move(component), read_bytes) {}

    bool is_used_up() const { return at_end_ && held_.empty(); }
    // The key of the last of its next `rows` rows, or of an earlier one if they take over `bytes`. Nothing if
    // they are all that it has left.
    std::optional<Key> look_ahead(size_t rows, size_t bytes, Merge& merge);
    // Hands over the rows that are not after `limit`, which is not after what look_ahead() returned.
    void take_through(std::optional<Key> limit, std::vector<Piece>& pieces);

   private:
    void read_block(Merge& merge);

    ComponentReader reader_;
    std::shared_ptr<const Index> root_;
    std::shared_ptr<const Index> page_;
    size_t pages_read_ = 0;
    size_t blocks_read_ = 0;  // Of the page.
    bool at_end_ = false;
    std::vector<Piece> held_;  // What is left of the blocks that have been read.
  };

  size_t step_bytes() const { return std::max<size_t>(step_blocks_, 1) * kBlockBytesMax; }
  size_t blocks_ahead_max() const;
  // Some of the rows that come next.
  std::vector<Piece> take_pieces();
  Rows kept_of(const Piece& piece) const;

  Shape shape_;
  std::vector<uint32_t> order_;
  TimeRange kept_;
  Dropped dropped_;
  uint64_t rows_dropped_ = 0;
  size_t step_blocks_;  // Beyond those that each input needs.
  bool trims_ = false;
  bool in_time_order_ = true;  // Each input ends before the next begins.
  std::vector<Input> inputs_;
  size_t blocks_read_ = 0;
  ComponentWriter writer_;
};

}  // namespace millrace::lsm
