#include "query/exec/core/split.h"

#include "expr/columns.h"
#include "expr/value_hash.h"

namespace millrace::query {

std::vector<uint64_t> Split::hashes(const Batch& keys) const {
  std::vector<uint64_t> all(keys.rows, (uint64_t{salt} + 1) * 0xd6e8feb86659fd93);
  for (const Column& column : keys.columns) expr::mix_value_hashes(column, all);
  return all;
}

std::vector<Rows> Split::by(const Batch& keys) const {
  std::vector<uint64_t> part_of = hashes(keys);
  Rows counts(parts);
  for (uint64_t& part : part_of) ++counts[part = (part >> 32) * parts >> 32];
  std::vector<Rows> rows(parts);
  std::vector<uint32_t*> ends(parts);
  for (size_t part = 0; part < parts; ++part) {
    rows[part].resize(counts[part]);
    ends[part] = rows[part].data();
  }
  for (uint32_t row = 0; row < keys.rows; ++row) *ends[part_of[row]]++ = row;
  return rows;
}

void Split::deal(const expr::GroupList& groups, std::span<expr::GroupPile> piles) const {
  for (size_t part = 0; const Rows& chosen : by(groups.keys))
    piles[part++].add(groups.keys, groups.states, chosen);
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
  std::vector<Batch> batches;
  const auto* aggregate = std::get_if<Aggregate>(&op);
  if (!aggregate || aggregate->phase != Aggregate::Phase::kMerge) {
    for (const Rows& chosen : by(expr::Projection(*gathering_keys(op)).evaluate(input)))
      batches.push_back(input.take(chosen));
    return batches;
  }
  const expr::GroupList like = expr::Aggregation(aggregate->keys, aggregate->states).no_groups();
  std::vector<expr::GroupPile> piles;
  while (piles.size() < parts) piles.emplace_back(like);
  for (size_t row = 0; row < input.rows; ++row) deal(decode_groups(like, input, row), piles);
  for (expr::GroupPile& pile : piles)
    batches.push_back(pile.size() == 0 ? Batch() : encode_groups(pile.take()));
  return batches;
}

Batch encode_groups(const expr::GroupList& groups) {
  Buffer bytes;
  groups.save(bytes);
  if (bytes.size() > UINT32_MAX)
    throw Error(sqlstate::kLimitExceeded, "the states of some groups exceed 4 GiB");
  Buffer offsets;
  offsets.put(uint32_t{0});
  offsets.put(static_cast<uint32_t>(bytes.size()));
  const Bytes code = offsets.share().slice(0, sizeof(uint32_t));
  return {{{expr::kBytes, code, {}, {offsets.share(), bytes.share()}}}, 1};
}

Batch encode_groups(const expr::Aggregation& groups, RowSpan chosen) {
  expr::GroupPile pile(groups.no_groups());
  pile.add(groups.groups().keys(), groups.states(), chosen);
  return encode_groups(pile.take());
}

expr::GroupList decode_groups(const expr::GroupList& like, const Batch& encoded, size_t row) {
  const Column& column = encoded.columns[0];
  const std::string_view bytes = column.string(row);
  Reader in(column.strings.chars.slice(bytes.data() - column.strings.chars.data(), bytes.size()));
  return like.load(in);
}

}  // namespace millrace::query
