#include "window/read/group_states.h"

#include "column/builder.h"
#include "column/flags.h"
#include "column/kernels.h"

namespace millrace::window {
namespace {

using expr::Accumulator;
using Kind = expr::State::Kind;

Rows rows_by_presence(const Batch& keys, const Batch& others, bool is_among) {
  Rows groups(keys.rows, expr::GroupTable::kNoGroup);
  if (keys.rows > 0 && others.rows > 0) {
    expr::GroupTable table(types_of(others));
    table.assign(others, groups);
    table.find(keys, groups);
  }
  return rows_where(keys.rows,
                    [&](size_t row) { return (groups[row] != expr::GroupTable::kNoGroup) == is_among; });
}

Batch stacked(std::span<const Batch> all) {
  std::optional<BatchBuilder> builder;
  for (const Batch& batch : all) {
    if (batch.rows == 0) continue;
    if (!builder) builder.emplace(types_of(batch));
    builder->append(batch);
  }
  return builder ? builder->view() : Batch();
}

// Some groups, with their numbers among all.
struct Term {
  Term(const GroupStates& groups, expr::GroupTable& all) : groups(groups) {
    if (groups.size() > 0) all.assign(groups.keys, numbers);
  }

  void add_to(Accumulator& sum) const {
    if (!numbers.empty()) sum.update(groups.states, numbers);
  }

  const GroupStates& groups;
  Rows numbers;
};

}  // namespace

Rows rows_among(const Batch& keys, const Batch& others) { return rows_by_presence(keys, others, true); }
Rows rows_not_among(const Batch& keys, const Batch& others) { return rows_by_presence(keys, others, false); }

Batch distinct_keys(std::span<const Batch> all) {
  const Batch keys = stacked(all);
  if (keys.rows == 0) return {};
  expr::GroupTable table(types_of(keys));
  Rows groups;
  table.assign(keys, groups);
  return table.keys();
}

GroupStates concatenated(const GroupStates& some, const GroupStates& others) {
  return {stacked(std::array{some.keys, others.keys}), stacked(std::array{some.states, others.states})};
}

Adjusted adjusted(const ViewPlan& plan, const GroupStates& base, const GroupStates& added,
                  const GroupStates& removed) {
  std::vector<Type> key_types;
  key_types.reserve(plan.keys.size());
  for (const expr::Expr& key : plan.keys) key_types.push_back(key.type);
  expr::GroupTable table(std::move(key_types));
  const std::array gained{Term(base, table), Term(added, table)};
  const Term lost(removed, table);
  if (base.size() + added.size() + removed.size() == 0) return {};

  GroupStates all{table.keys(), {.rows = table.size()}};
  std::vector<uint8_t> is_exact(table.size(), 1);
  std::vector<uint8_t> has_records(table.size(), 1);
  for (const uint32_t group : lost.numbers) has_records[group] = 0;
  for (uint32_t index = 0; index < plan.states.size(); ++index) {
    const expr::State& state = plan.states[index];
    Accumulator sum({state.picks_a_row() ? state.kind : Kind::kSum, {expr::column(index, state.type())}});
    sum.grow(table.size());
    Accumulator taken = sum;
    for (const Term& term : gained) term.add_to(sum);
    const bool subtracts = sum.state().invertible();
    if (subtracts) {
      lost.add_to(taken);
      sum.subtract(taken);
    }
    const expr::Evaluator as_state(expr::assign(expr::column(0, sum.state().type()), state.type()));
    const Column& total = all.states.columns.emplace_back(as_state.evaluate({{sum.finish()}, table.size()}));
    for (size_t row = 0; row < lost.numbers.size(); ++row) {
      const uint32_t group = lost.numbers[row];
      const Column& part = removed.states.columns[index];
      if (state.picks_a_row()) {
        is_exact[group] &= part.is_null(row) || compare_values(part, row, total, group) != 0;
        has_records[group] |= !total.is_null(group);
      } else {
        is_exact[group] &= subtracts;
        has_records[group] |= state.kind == Kind::kCount && total.as<int64_t>()[group] > 0;
      }
    }
  }
  const auto is_known = [&](size_t group) { return is_exact[group] != 0 && has_records[group] != 0; };
  return {all.take(rows_where(all.size(), is_known)),
          all.keys.take(rows_where(all.size(), std::not_fn(is_known)))};
}

WindowResult result_of(const View& view, TimeRange window, const GroupStates& groups) {
  WindowResult result{window};
  if (groups.size() == 0) return result;
  Batch keys = groups.keys;
  for (const auto& [key, state] : view.spellings) keys.columns[key] = groups.states.columns[state];
  const TimeRange shown = view.plan.window.shown(window);
  Batch inputs{.rows = groups.size()};
  for (const Timestamp edge : {shown.begin, shown.end})
    inputs.columns.push_back(expr::repeat(expr::constant(expr::kTimestamp, micros(edge)), inputs.rows));
  std::ranges::copy(keys.columns, std::back_inserter(inputs.columns));
  std::ranges::copy(groups.states.columns, std::back_inserter(inputs.columns));
  if (view.having) {
    const Rows passed = view.having->filter(inputs);
    if (passed.empty()) return result;
    inputs = inputs.take(passed);
    keys = keys.take(passed);
  }
  result.rows = view.outputs.evaluate(inputs);
  result.keys = std::move(keys);
  return result;
}

StateSweeper::StateSweeper(const SharedView& view, const SharedPaneSet& set,
                           std::span<const PackedPane> panes)
    : view_(view), sweeper_(*set, window::bind(view, *set)) {
  PaneStore store(set);
  store.add(panes);
  store.compact({}, {});
  panes_ = store.snapshot();
}

std::optional<TimeRange> StateSweeper::first_in(TimeRange ends) const {
  return first_with_records(*panes_, view_->windows, ends);
}

GroupStates StateSweeper::states_in(TimeRange window) {
  Chunk chunk =
      sweeper_.sweep(*panes_, {.ends = {window.end, window.end + 1us}, .sealed_through = kBeginningOfTime});
  if (chunk.results.empty()) return {};
  WindowResult& result = chunk.results.front();
  if (result.error) throw Error(*result.error);
  return {std::move(result.keys), std::move(result.rows)};
}

}  // namespace millrace::window
