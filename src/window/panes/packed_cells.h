// The cells of a merger's pane in the form in which they travel, at about a sixth of their size when loose.
// The merger's copy for its followers shares these bytes.
//
// They come in blocks, each with its keys and then its states, so a few cells are read without the rest.
#pragma once

#include <functional>

#include "expr/accumulator.h"
#include "expr/group_table.h"

namespace millrace::window {

// A set's states.
using States = std::vector<expr::Accumulator>;
using SharedStates = std::shared_ptr<const States>;

// Adds one block.
void write_block(const Batch& keys, std::span<const expr::Accumulator> states, Buffer& out);
// Returns its keys, and `states` get its cells.
Batch read_block(Reader& in, std::span<expr::Accumulator> states);

// Immutable, and safe on any thread.
class PackedCells {
 public:
  struct Block {
    uint32_t size;
    // Of its groups.
    uint32_t least;
    uint32_t greatest;
    uint32_t groups_at;
    std::vector<uint32_t> states_at;
    bool is_sorted;

    bool is_consecutive() const { return is_sorted && greatest - least + 1 == size; }
  };

  // `groups` ascend, and have those `cells` of `states`. `keys` are by group. `blank` has no cells.
  PackedCells(SharedStates blank, const Batch& keys, RowSpan groups, const States& states, RowSpan cells);
  // Keeps `bytes`, whose blocks have `size` cells, and numbers their keys by `table`.
  PackedCells(SharedStates blank, Bytes bytes, size_t size, expr::GroupTable& table);
  // The same cells, with `numbers[group]` for each group.
  PackedCells(const PackedCells& other, RowSpan numbers);

  size_t size() const { return size_; }
  const Bytes& bytes() const { return bytes_; }
  // What follows the last block there.
  Bytes rest() const { return bytes_.slice(blocks_end_); }
  size_t memory_bytes() const;
  const States& blank() const { return *blank_; }

  std::span<const Block> blocks() const { return blocks_; }
  void read_groups(const Block& block, Rows& groups) const;
  expr::Accumulator read_state(const Block& block, uint32_t state, expr::Selection cells = {}) const;

 private:
  void add_block(RowSpan groups, std::vector<uint32_t> states_at, Buffer& numbers);

  SharedStates blank_;
  Bytes bytes_;
  size_t blocks_end_ = 0;
  Bytes groups_;  // Each block's, encoded.
  std::vector<Block> blocks_;
  size_t size_ = 0;
};

// Whether a cell of this state has its group's values themselves, and so no fixed size.
inline bool lists_values(const expr::State& state) {
  return state.distinct || state.kind >= expr::State::Kind::kPercentileCont;
}

}  // namespace millrace::window
