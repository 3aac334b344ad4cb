// GROUP BY: a group table together with its accumulators.
#pragma once

#include "expr/group_list.h"
#include "expr/group_table.h"

namespace millrace::expr {

// Copies are deep. After a call throws, the contents mean nothing.
class Aggregation {
 public:
  Aggregation(std::span<const Expr> keys, std::span<const State> states);

  size_t size() const { return groups_.size(); }
  const GroupTable& groups() const { return groups_; }
  std::span<const Accumulator> states() const { return accumulators_; }
  std::span<Accumulator> states() { return accumulators_; }
  // A list of its types and states, without groups.
  GroupList no_groups() const;
  // Makes each row a group of its own, and adds nothing.
  GroupList as_groups(const Batch& batch, Selection rows = {}) const;

  void add(const Batch& batch, Selection rows = {});
  // `rows` has the values of the keys, and then what Accumulator::add_summaries() takes for each state.
  void add_summaries(const Batch& rows);
  // Makes the one group that an aggregate without GROUP BY has even if there are no rows.
  void add_empty_group();

  // `from` has the same keys and states.
  void merge(const Aggregation& from);
  void merge(const GroupList& from);

  // Encodes the selected groups. merge_saved() adds them to an aggregation with the same keys and states.
  void save(Buffer& out, Selection groups = {}) const;
  void merge_saved(Reader& in);

  // The groups of each of `parts` shards, chosen by the keys' values alone.
  std::vector<Rows> split(size_t parts) const;

  // A row for each selected group: its keys, then its finished states.
  Batch finish(Selection groups = {}) const;
  size_t memory_bytes() const;

 private:
  void assign_groups(const Batch& keys);

  Projection keys_;
  GroupTable groups_;
  std::vector<Accumulator> accumulators_;
  Rows assigned_;
};

}  // namespace millrace::expr
