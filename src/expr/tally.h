// Adds rows to all the states of a grouping at once.
//
// An Accumulator is a column, so a row that goes to nine states touches nine places in memory. A tally keeps
// the counts, sums, minima and maxima of a group side by side, a Block for each input, and updates each with
// a few vector instructions. Whatever does not suit a block goes straight to its Accumulator.
#pragma once

#include "expr/accumulator.h"
#include "expr/worksheet.h"

namespace millrace::expr {

// Copies are deep. After a call throws, the contents mean nothing.
class Tally {
 public:
  // Neighbouring rows of one group.
  struct Stretch {
    uint32_t begin;
    uint32_t end;
    uint32_t count;  // Of those that are to be added.
    uint32_t group;
  };

  // No state has a FILTER.
  explicit Tally(std::span<const State> states);

  // Adds groups that have no rows. Never shrinks.
  void grow(size_t groups) { groups_ = std::max(groups_, groups); }
  // Adds the i-th selected row to groups[i].
  void update(Worksheet& sheet, RowSpan groups, Selection rows = {});
  void update_runs(Worksheet& sheet, const Runs& groups, Selection rows = {});
  // Adds those of `rows` that are in the stretches, several at a time. False, having done nothing, if the
  // states or the values do not suit that.
  bool update_stretches(Worksheet& sheet, std::span<const Stretch> stretches, const Bitmap& rows);
  // For adding to one state in other ways. It may lack rows until settle().
  Accumulator& grown(size_t state);

  // The states, with all the rows so far.
  std::span<const Accumulator> settle();
  size_t memory_bytes() const;

 private:
  struct Input {
    Formula formula;
    std::vector<size_t> states;
    std::optional<size_t> row_count;  // The state count(*), if this input's blocks keep that too.
    BlockColumns::Wanted wanted;
  };

  // A state that does not suit a block.
  struct Other {
    size_t state;
    std::vector<Formula> inputs;
  };

  struct Plan {
    std::vector<Input> inputs;
    size_t block_states = 0;
    std::vector<Other> others;
    bool others_only_count_rows = true;
  };

  // Blocks that were taken out of a bank because they were full.
  struct Carries {
    std::vector<Block> blocks;
    Rows groups;
  };

  bool blocks_pay() const;
  void update_without_blocks(Worksheet& sheet, RowSpan groups, Selection rows);
  Worksheet::Measure measure(Worksheet& sheet, size_t input, RowSpan groups, Selection rows);
  template <size_t kWidth>
  void add_blocks(size_t first_input, size_t stride, std::array<const Block*, kWidth> sources, RowSpan groups,
                  Selection rows);
  void carry(size_t first_input, uint32_t group, std::span<Block> blocks);
  void drain(const Input& input, const Blocks& blocks);
  void drain_carries(size_t input);

  std::shared_ptr<const Plan> plan_;
  size_t groups_ = 0;
  uint64_t rows_ = 0;
  std::vector<Accumulator> states_;
  std::vector<Bank> banks_;       // The blocks of two inputs each, by group.
  std::vector<Carries> carries_;  // By input.
};

}  // namespace millrace::expr
