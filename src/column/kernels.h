// Hashing, comparing and sorting rows. Equality and order are SQL's for grouping under the C collation:
// NULL equals NULL, -0 equals 0, and NaN equals NaN and is greatest.
#pragma once

#include "column/column.h"

namespace millrace {

// Mixes each row's value into `hashes`, which start at zero. The result depends on the values alone and is
// part of the stored format, since it chooses a record's partition.
void mix_hashes(const Column& column, std::span<uint64_t> hashes);
std::vector<uint64_t> hash_rows(const Batch& batch, std::span<const uint32_t> columns);

// The columns have the same type. NULL is greatest.
int compare_values(const Column& a, size_t a_row, const Column& b, size_t b_row);

// As compare_values() == 0, and numbers within jsonb are compared by value too.
bool equal_values(const Column& a, size_t a_row, const Column& b, size_t b_row);
// For text as jsonb is printed.
bool equal_json(std::string_view a, std::string_view b);

// Stricter than compare_values: true only if the two would be printed alike, so -0 differs from 0.
bool identical_values(const Column& a, size_t a_row, const Column& b, size_t b_row);

struct SortKey {
  uint32_t column;
  bool descending = false;
  bool nulls_first = false;
};

// The rows of `batch` in order. Stable.
Rows sorted_rows(const Batch& batch, std::span<const SortKey> keys);

// The rows where a boolean column is true.
Rows true_rows(const Column& condition);

}  // namespace millrace
