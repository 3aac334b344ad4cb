// Groups on their way to a table: nothing is looked up, so several may have the same key.
#pragma once

#include "expr/accumulator.h"

namespace millrace::expr {

struct GroupList {
  size_t size() const { return keys.rows; }
  // One without groups, of the same types and states.
  GroupList emptied() const;

  void save(Buffer& out) const;
  // What was saved from a list like this one.
  GroupList load(Reader& in) const;

  Batch keys;
  std::vector<Accumulator> states;
};

// Collects groups of many lists. Unlike a BatchBuilder, it does not search for repeated strings.
class GroupPile {
 public:
  explicit GroupPile(const GroupList& like);

  size_t size() const { return size_; }
  size_t memory_bytes() const;

  void add(const Batch& keys, std::span<const Accumulator> states, RowSpan groups);
  // Leaves it empty.
  GroupList take();

 private:
  struct Key {
    void add(const Column& from, RowSpan rows, size_t earlier);
    void add_strings(const Column& from, RowSpan rows);

    Type type;
    Buffer values;
    Buffer nulls;
    Buffer offsets;
    Buffer chars;
  };

  std::vector<Key> keys_;
  std::vector<Accumulator> states_;
  size_t size_ = 0;
};

}  // namespace millrace::expr
