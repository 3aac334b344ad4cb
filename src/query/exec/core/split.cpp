#include "query/exec/core/split.h"

#include "column/builder.h"
#include "expr/value_hash.h"

namespace millrace::query {

std::vector<Rows> Split::by(const Batch& keys) const {
  std::vector<uint64_t> hashes(keys.rows, (uint64_t{salt} + 1) * 0xd6e8feb86659fd93);
  for (const Column& column : keys.columns) expr::mix_value_hashes(column, hashes);
  std::vector<Rows> rows(parts);
  for (uint32_t row = 0; row < keys.rows; ++row) rows[(hashes[row] >> 32) * parts >> 32].push_back(row);
  return rows;
}

std::vector<Batch> Split::of_groups(const expr::Aggregation& groups, size_t begin, size_t end) const {
  std::vector<Batch> batches;
  for (Rows& chosen : by(groups.groups().keys().slice(begin, end))) {
    for (uint32_t& group : chosen) group += begin;
    batches.push_back(chosen.empty() ? Batch() : encode_groups(groups, chosen));
  }
  return batches;
}

std::vector<Batch> Split::of_input(const Op& op, const Batch& input) const {
  const auto* aggregate = std::get_if<Aggregate>(&op);
  if (aggregate && aggregate->phase == Aggregate::Phase::kMerge) {
    expr::Aggregation groups(aggregate->keys, aggregate->states);
    merge_groups(groups, input);
    return of_groups(groups, 0, groups.size());
  }
  std::vector<Batch> batches;
  for (const Rows& chosen : by(expr::Projection(*gathering_keys(op)).evaluate(input)))
    batches.push_back(input.take(chosen));
  return batches;
}

Batch encode_groups(const expr::Aggregation& groups, RowSpan chosen) {
  Buffer bytes;
  groups.save(bytes, chosen);
  ColumnBuilder column(expr::kBytes);
  column.add_string(bytes.view());
  return {{column.view()}, 1};
}

void merge_groups(expr::Aggregation& groups, const Batch& encoded) {
  for (size_t row = 0; row < encoded.rows; ++row) {
    Reader in(Bytes::copy_of(encoded.columns[0].string(row)));
    groups.merge_saved(in);
  }
}

}  // namespace millrace::query
