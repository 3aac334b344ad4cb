// One aggregate state for each of many groups.
#pragma once

#include "column/runs.h"
#include "expr/aggregate.h"
#include "expr/evaluator.h"

namespace millrace::expr {

class Cells;
struct Blocks;

// A column of states, indexed by group id. Ids passed in must be below size(). Copies are deep. Const calls
// may run on several threads.
class Accumulator {
 public:
  explicit Accumulator(const State& state);
  Accumulator(const Accumulator&);
  Accumulator(Accumulator&&) noexcept;
  Accumulator& operator=(Accumulator) noexcept;
  ~Accumulator();

  const State& state() const;
  size_t size() const;
  // Adds groups that have no rows. Never shrinks.
  void grow(size_t groups);
  // Drops every group.
  void clear();
  // Leaves these groups without rows. They are in order.
  void forget(RowSpan groups);
  // Says that no more merges will come for a while. A state that lets them wait may then take less memory.
  void settle();

  // Evaluates the state's filter and inputs, and adds the i-th selected row to groups[i]. If that throws,
  // nothing has changed.
  void update(const Batch& batch, RowSpan groups, Selection rows = {});
  void update_runs(const Batch& batch, const Runs& groups, Selection rows = {});
  // The same for inputs that have been evaluated, on rows that passed the filter. There is at least one.
  void add(const Batch& inputs, RowSpan groups);
  void add_runs(const Batch& inputs, const Runs& groups);
  // As add(), for rows that each stand for many. A count or a sum takes their total instead of its input: as
  // a number of the same scale, or as two doubles whose sum is exact. `inputs` has summary_width() columns.
  void add_summaries(const Batch& inputs, RowSpan groups);
  size_t summary_width() const;

  // Adds the i-th selected group of `from` to groups[i]. `from` is another accumulator of the same kind and
  // input types. `groups` may repeat, as in a roll-up; `from_groups` may not.
  void merge(const Accumulator& from, RowSpan groups, Selection from_groups = {});
  // Undoes such a merge. Only if the state can undo merges.
  void subtract(const Accumulator& from, RowSpan groups, Selection from_groups = {});
  // Adds each group of `from` to the one with the same id, growing if needed. Faster than through ids.
  void merge(const Accumulator& from);
  void subtract(const Accumulator& from);
  // Sets flags[i] if merging the i-th selected group of `from` would change groups[i]. Only if the state
  // picks a row.
  void flag_changes(const Accumulator& from, RowSpan groups, Selection from_groups,
                    std::span<uint8_t> flags) const;
  // Adds what a Tally has kept of this state's input.
  void merge(const Blocks& blocks);

  // A new accumulator with the given groups, in that order. They may not repeat.
  Accumulator take(RowSpan groups) const;

  // The selected groups' values, of type state().type().
  Column finish(Selection groups = {}) const;
  size_t memory_bytes() const;

  // The groups alone, without the State. load() replaces all groups by the selected ones, and checks what it
  // reads.
  void save(Buffer& out) const;
  void load(Reader& in, Selection groups = {});

 private:
  struct Plan;

  Accumulator(std::shared_ptr<const Plan> plan);

  std::shared_ptr<const Plan> plan_;
  std::unique_ptr<Cells> cells_;
};

}  // namespace millrace::expr
