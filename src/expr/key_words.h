// The keys of a group table, and their reduction to integers.
#pragma once

#include <memory>

#include "expr/expr.h"

namespace millrace::expr {

// Integers of 1, 4 or 8 bytes, one a row. A NULL's is zero.
struct Word {
  Bytes values;
  size_t width;
  Bytes nulls;

  // Calls `visit(values, nulls)` with pointers to row `begin`. `nulls` may be null.
  template <class Visit>
  decltype(auto) visit(size_t begin, Visit&& visit) const {
    const char* const null = nulls.empty() ? nullptr : nulls.data() + begin;
    if (width == 4) return visit(values.as<int32_t>().data() + begin, null);
    if (width == 8) return visit(values.as<int64_t>().data() + begin, null);
    return visit(values.as<uint8_t>().data() + begin, null);
  }

  // Widens a range to include the values that are not NULL.
  void extend_range(int64_t& least, int64_t& greatest) const;
};

// One or two words for each key column. Two keys are equal exactly if all their words are.
using Words = std::vector<Word>;

// Whether equal values may be written differently, as 1.0 and 1.00 are.
inline bool is_spelled(Type type) { return type == kNumeric || type == kInterval || type == kJsonb; }
// Whether `value` may differ between rows whose columns are equal, as the text of 1.0 and 1.00 or of 0 and -0
// does. A condition of that kind would split a group, if it were applied before grouping.
bool tells_equals_apart(const Expr& value);

class KeyStore {
 public:
  explicit KeyStore(std::span<const Type> types);
  ~KeyStore();

  // A string's word is a number that the store gives it. known_words() gives -1 for one that has none yet.
  Words learn_words(const Batch& keys);
  Words known_words(const Batch& keys) const;

  // Stores the given rows as the next groups' keys. `words` are those of `keys`.
  void append(const Batch& keys, const Words& words, RowSpan rows);
  // So that the order of rows does not matter, each group keeps the greatest spelling that it has been given.
  void choose_spellings(const Batch& keys, RowSpan groups);

  Words stored_words() const;
  Batch view(size_t groups) const;
  size_t memory_bytes() const;

 private:
  class Key;

  std::vector<Key> keys_;
};

}  // namespace millrace::expr
