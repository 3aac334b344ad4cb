#include "expr/aggregation.h"

#include <algorithm>

#include "expr/states/cells.h"
#include "expr/value_hash.h"

namespace millrace::expr {
namespace {

std::vector<Type> types_of(std::span<const Expr> exprs) {
  std::vector<Type> types;
  for (const Expr& expr : exprs) types.push_back(expr.type);
  return types;
}

}  // namespace

Aggregation::Aggregation(std::span<const Expr> keys, std::span<const State> states)
    : keys_(keys), groups_(types_of(keys)), accumulators_(states.begin(), states.end()) {}

void Aggregation::assign_groups(const Batch& keys) {
  groups_.assign(keys, assigned_);
  for (Accumulator& accumulator : accumulators_) accumulator.grow(size());
}

void Aggregation::add(const Batch& batch, Selection rows) {
  const std::optional<Runs> runs = groups_.assign_by_runs(keys_.evaluate(batch, rows), assigned_);
  for (Accumulator& accumulator : accumulators_) {
    accumulator.grow(size());
    runs ? accumulator.update_runs(batch, *runs, rows) : accumulator.update(batch, assigned_, rows);
  }
}

void Aggregation::add_summaries(const Batch& rows) {
  auto next = rows.columns.begin();
  const auto take = [&](size_t columns) {
    const auto first = std::exchange(next, next + columns);
    return Batch{{first, next}, rows.rows};
  };
  assign_groups(take(groups_.keys().columns.size()));
  for (Accumulator& accumulator : accumulators_)
    accumulator.add_summaries(take(accumulator.summary_width()), assigned_);
}

void Aggregation::add_empty_group() { assign_groups({.rows = 1}); }

void Aggregation::merge(const Aggregation& from) {
  assign_groups(from.groups_.keys());
  for (size_t i = 0; i < accumulators_.size(); ++i) accumulators_[i].merge(from.accumulators_[i], assigned_);
}

void Aggregation::save(Buffer& out, Selection groups) const {
  (groups ? groups_.keys().take(*groups) : groups_.keys()).encode(out);
  for (const Accumulator& accumulator : accumulators_)
    groups ? accumulator.take(*groups).save(out) : accumulator.save(out);
}

void Aggregation::merge(const GroupList& from) {
  assign_groups(from.keys);
  for (size_t i = 0; i < accumulators_.size(); ++i) accumulators_[i].merge(from.states[i], assigned_);
}

void Aggregation::merge_saved(Reader& in) { merge(no_groups().load(in)); }

GroupList Aggregation::no_groups() const {
  GroupList none{keys_.evaluate({})};
  for (const Accumulator& accumulator : accumulators_) none.states.push_back(accumulator.take({}));
  return none;
}

GroupList Aggregation::as_groups(const Batch& batch, Selection rows) const {
  GroupList list = no_groups();
  list.keys = keys_.evaluate(batch, rows);
  const Rows groups = all_rows(list.size());
  for (Accumulator& state : list.states) {
    state.grow(list.size());
    state.update(batch, groups, rows);
  }
  return list;
}

std::vector<Rows> Aggregation::split(size_t parts) const {
  const Batch keys = groups_.keys();
  std::vector<uint64_t> hashes(keys.rows);
  for (const Column& column : keys.columns) mix_value_hashes(column, hashes);
  std::vector<Rows> shards(parts);
  for (uint32_t group = 0; group < hashes.size(); ++group)
    shards[UInt128{hashes[group]} * parts >> 64].push_back(group);
  return shards;
}

Batch Aggregation::finish(Selection groups) const {
  Batch result = groups ? groups_.keys().take(*groups) : groups_.keys();
  for (const Accumulator& accumulator : accumulators_) result.columns.push_back(accumulator.finish(groups));
  return result;
}

size_t Aggregation::memory_bytes() const {
  size_t bytes = groups_.memory_bytes() + assigned_.capacity() * sizeof(uint32_t);
  for (const Accumulator& accumulator : accumulators_) bytes += accumulator.memory_bytes();
  return bytes;
}

}  // namespace millrace::expr
