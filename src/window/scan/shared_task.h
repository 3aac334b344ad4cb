// What is left of pane sets' work once buckets have settled some of their filters and keys: tests of the
// records, and a grouping of those that pass. It is done once for all the sets that need it.
//
// A task adds each record to one cell, of its *node* and its group. Combinations share a node if every one of
// those sets puts their records in the same groups. At the end each set *rolls up* the cells that it wants.
#pragma once

#include "window/scan/page.h"
#include "window/scan/pair_numbers.h"

namespace millrace::window {

// A pane set in a scan.
struct Member {
  bool takes_from_tasks() const { return filler && !lacks_rows_from; }

  std::shared_ptr<Filler> filler;  // Null once it is left out.
  // What several sets compute falls to whichever comes first, so pages run their tasks in two orders by
  // turns.
  std::array<std::chrono::nanoseconds, 2> time{};
  std::array<uint64_t, 2> records{};  // That those times were for.
  uint64_t work = 0;

  // The rest is for the buckets in hand.
  Rows panes;        // By step.
  Rows first_steps;  // Of those panes.
  Rows shared_branches;
  // If one of its tasks has failed, it takes no more from any, and must itself add the records from this row
  // on.
  std::optional<uint32_t> lacks_rows_from;
};

// A branch of a pane set, or some classes of it, as it draws on a task.
struct Output {
  // Combinations with the same label have the same class, and the same values of the settled keys.
  struct Labelled {
    uint16_t combination;
    uint16_t label;
  };

  const Branch& branch() const { return member->filler->compiled_set().branches[branch_number]; }

  Member* member;
  uint32_t branch_number;
  std::vector<Labelled> combinations;  // In order.
  size_t rows = 0;                     // In those.
  Grouping* settled_keys = nullptr;
  Rows settled_groups;  // By label.
  Rows classes;         // Likewise.
  Rows states;          // The task's, for each of the branch's.
};

class SharedTask {
 public:
  // Outputs may share a task only if they agree in this.
  struct Shape {
    std::vector<RowTest*> tests;
    Grouping* grouping = nullptr;

    bool operator==(const Shape&) const = default;
    friend size_t hash_value(const Shape& shape) {
      return boost::hash_value(std::tie(shape.tests, shape.grouping));
    }
  };

  SharedTask(const Buckets& buckets, Shape shape) : buckets_(buckets), shape_(std::move(shape)) {}

  // Whether that is less work than a task of its own. Every record of either would then have the states of
  // both.
  bool gains_by(const Output& output) const;
  void add(Output output, PairNumbers& scratch);
  // Once it has all its outputs.
  void prepare();

  const Coverage& coverage() const { return nodes_; }
  std::span<const Output> outputs() const { return outputs_; }

  // On the page's selected rows. Returns how many values it has tested or aggregated. After it throws, its
  // cells mean nothing.
  uint64_t run(Page& page);
  // Gives its cells to the outputs' fillers. Returns likewise.
  uint64_t roll_up(PairNumbers& scratch);
  size_t memory_bytes() const { return memory_bytes_; }

  void note(size_t order, std::chrono::nanoseconds time, uint64_t work) {
    time_[order] += time;
    work_ += work;
  }
  // Divides what has been noted among the outputs' sets, by the records that they cover.
  void charge_members();

  bool has_failed = false;

 private:
  class RollUp;

  // A node's cells for some neighbouring codes, side by side. A record with another code is a *stray*, and
  // gets a cell to itself, until there have been enough strays to pay for a new array.
  struct CellArray {
    uint32_t step = Coverage::kNone;  // The first of those that it is for.
    uint32_t first_code = 0;
    uint32_t size = 0;
    uint32_t first_cell = 0;
    uint32_t strays = 0;
  };

  CellArray& array_of(uint32_t node, uint32_t step);
  void allocate(CellArray& array, uint32_t node, uint32_t first_code, uint32_t size);
  uint32_t only_cell_of(uint32_t node, uint32_t step);
  void add_long_runs(Page& page);
  static size_t find_until_stray(CellArray array, RowSpan rows, const uint32_t* codes, uint32_t* cells);
  void find_cells(Page& page, RowSpan rows);
  void place_strays(Page& page, uint32_t node, RowSpan strays, size_t run_rows, const uint32_t* codes);

  const Buckets& buckets_;
  Shape shape_;
  std::vector<Output> outputs_;
  Coverage nodes_;
  uint32_t node_count_ = 0;
  size_t rows_ = 0;  // That it covers.
  // By step: the first that is in the same pane for all outputs, or Coverage::kNone if none wants it.
  Rows first_steps_;
  bool wants_every_step_ = true;
  std::vector<const expr::State*> states_;  // Only while planning.
  std::vector<expr::Formula> inputs_;
  size_t row_count_ = 0;  // The state count(*).
  bool is_light_ = true;
  std::optional<expr::Tally> empty_states_;

  std::vector<CellArray> arrays_;  // By node.
  std::vector<PairNumbers::Pair>
      cells_;  // A node with its first step, and a code. They may repeat, or be empty.
  std::optional<expr::Tally> tally_;
  size_t memory_bytes_ = 0;
  size_t weighed_cells_ = 0;
  std::array<std::chrono::nanoseconds, 2> time_{};  // As in Member.
  uint64_t work_ = 0;
};

}  // namespace millrace::window
