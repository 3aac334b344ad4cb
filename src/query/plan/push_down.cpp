#include <algorithm>

#include "expr/rewrite.h"
#include "query/overloaded.h"
#include "query/plan/optimize.h"

namespace millrace::query {
namespace {

struct Term {
  Expr value;
  bool is_past_barrier = false;

  bool may_move_as(const Expr& form) const { return !is_past_barrier || !expr::can_fail(form); }
};

using Terms = std::vector<Term>;

void append(Terms& to, const Expr& condition, bool is_past_barrier) {
  for (Expr& term : expr::conjuncts(condition)) to.push_back({std::move(term), is_past_barrier});
}

Filter filter_of(const Terms& terms) {
  std::vector<Expr> values;
  for (const Term& term : terms) values.push_back(term.value);
  return {expr::conjunction(std::move(values)), std::ranges::any_of(terms, &Term::is_past_barrier)};
}

// Inlining a projection into a condition can double it at every level of subquery.
constexpr size_t kInlinedNodesMax = 200;

// `term` with each column replaced by its definition, if all have one.
std::optional<Expr> inlined(const Expr& term, std::span<const Expr> definitions) {
  if (!uses_only(term, 0, definitions.size())) return std::nullopt;
  Expr result = expr::rewrite(term, [&](const Expr& node) {
    return node.is_column() ? std::optional(definitions[node.index]) : std::nullopt;
  });
  if (node_count(result) > node_count(term) + kInlinedNodesMax) return std::nullopt;
  return result;
}

// `term`, if it has one value for all rows that agree in `keys`.
std::optional<Expr> if_determined_by(const Expr& term, std::span<const Expr> keys) {
  const bool determined = std::ranges::all_of(expr::columns_used(term), [&](uint32_t index) {
    return std::ranges::any_of(keys, [&](const Expr& key) { return key.is_column() && key.index == index; });
  });
  return determined ? std::optional(term) : std::nullopt;
}

// The form that a condition on the output of `op` takes on its input, if it can be applied there instead.
std::optional<Expr> before(const Op& op, uint32_t width, const Expr& term) {
  using Moved = std::optional<Expr>;
  const Moved on_input = uses_only(term, 0, width) ? Moved(term) : std::nullopt;
  return std::visit(
      Overloaded{
          [&](const Project& project) { return inlined(term, project.values); },
          [&](const Aggregate& groups) { return groups.keys.empty() ? Moved() : inlined(term, groups.keys); },
          [&](const Sort& sort) {
            return sort.distinct_keys == 0 ? Moved(term) : if_determined_by(term, distinct_keys(sort));
          },
          [&](const Distinct&) { return Moved(term); },
          [&](const Hop&) { return Moved(on_input); },
          [&](const Window& window) { return if_determined_by(term, window.partition); },
          [&](const Join& join) { return join.keeps_unmatched_right() ? Moved() : Moved(on_input); },
          [](const auto&) { return Moved(); },
      },
      op);
}

// A row is in a window that starts after t only if its time is after t, and so on. `width` is the number of
// window_start, and window_end follows it.
std::optional<Expr> implied_by_window_bound(const Hop& hop, uint32_t width, const Expr& term) {
  using Relation = expr::Bound::Relation;
  const std::optional<expr::Bound> bound = expr::as_bound(term);
  if (!bound || bound->column < width || bound->values.empty()) return std::nullopt;
  const auto [low, high] = std::ranges::minmax(bound->values, {}, &Expr::as<int64_t>);
  const int64_t longest = hop.spec.longest().count();
  const bool on_end = bound->column > width;
  const auto compare = [&](std::string_view name, const Expr& edge, int64_t margin) {
    return expr::call(name, {hop.time, expr::constant(expr::kTimestamp, edge.as<int64_t>() + margin)});
  };
  std::vector<Expr> implied;
  if (bound->relation != Relation::kLess && bound->relation != Relation::kLessOrEqual) {
    implied.push_back(compare(">=", low, on_end ? -longest : 0));
  }
  if (bound->relation != Relation::kGreater && bound->relation != Relation::kGreaterOrEqual) {
    implied.push_back(compare("<", high, on_end ? 0 : longest));
  }
  return expr::conjunction(std::move(implied));
}

bool take_as_key(Join& join, uint32_t width, const Expr& term) {
  if (!term.is_call("=") || term.args[0].type != term.args[1].type) return false;
  for (const size_t left : {0, 1}) {
    if (uses_only(term.args[left], 0, width) && uses_only(term.args[1 - left], width, UINT32_MAX)) {
      join.left_keys.push_back(term.args[left]);
      join.right_keys.push_back(term.args[1 - left]);
      return true;
    }
  }
  return false;
}

void move_right(Join& join, uint32_t width, const Term& term) {
  join.right->add(Filter{shift_columns(term.value, -int64_t{width}), term.is_past_barrier});
}

// Spreads a join's condition, and then `more`, over its two sides and its keys. Returns the terms for its
// left side.
Terms spread_condition(Join& join, uint32_t width, Terms more) {
  if (join.kind == Join::Kind::kAny) return {};  // It must tell false from NULL.
  Terms terms;
  append(terms, join.condition, false);
  std::ranges::move(more, std::back_inserter(terms));
  Terms left;
  Terms kept;
  for (Term& term : terms) {
    const bool may_move = term.may_move_as(term.value);
    if (may_move && !join.keeps_unmatched_right() && uses_only(term.value, width, UINT32_MAX)) {
      move_right(join, width, term);
    } else if (may_move && !join.keeps_unmatched_left() && uses_only(term.value, 0, width)) {
      left.push_back(std::move(term));
    } else if (!may_move || !take_as_key(join, width, term.value)) {
      kept.push_back(std::move(term));
    }
  }
  join.condition = filter_of(kept).condition;
  return left;
}

bool reads_cursor(const Join& join, const Expr& term) {
  const auto used = expr::columns_used(term);
  return std::ranges::any_of(join.cursors,
                             [&](const Expr& cursor) { return std::ranges::count(used, cursor.index) > 0; });
}

// Moves what it can of `terms` from after `op` to before it. Returns those that must stay.
Terms pass(Op& op, uint32_t width, Terms& terms) {
  auto* join = std::get_if<Join>(&op);
  const auto follows_join = [&](const Term& term) { return join && reads_cursor(*join, term.value); };
  const bool joins_in = join && join->kind == Join::Kind::kInner && std::ranges::none_of(terms, follows_join);
  Terms moved =
      join ? spread_condition(*join, width, joins_in ? std::exchange(terms, {}) : Terms()) : Terms();
  Terms staying;
  for (Term& term : terms) {
    std::optional<Expr> earlier = follows_join(term) ? std::nullopt : before(op, width, term.value);
    if (earlier && !term.may_move_as(*earlier)) earlier.reset();
    if (earlier) {
      append(moved, *earlier, term.is_past_barrier);
    } else if (join && join->kind == Join::Kind::kRight && term.may_move_as(term.value) &&
               uses_only(term.value, width, UINT32_MAX)) {
      move_right(*join, width, term);
    } else {
      const auto* hop = std::get_if<Hop>(&op);
      const std::optional<Expr> implied =
          hop ? implied_by_window_bound(*hop, width, term.value) : std::nullopt;
      if (implied && term.may_move_as(*implied)) append(moved, *implied, term.is_past_barrier);
      staying.push_back(std::move(term));
    }
  }
  terms = std::move(moved);
  return staying;
}

}  // namespace

void push_down_filters(Plan& plan) {
  std::vector<uint32_t> widths;
  std::vector<Type> types = types_of(plan.source_columns);
  for (const Op& op : plan.ops) {
    widths.push_back(types.size());
    types = types_after(op, std::move(types));
  }

  std::vector<Op> reversed;
  const auto place = [&](const Terms& terms) {
    if (!terms.empty()) reversed.emplace_back(filter_of(terms));
  };
  Terms terms;
  for (size_t i = plan.ops.size(); i-- > 0;) {
    if (const auto* filter = std::get_if<Filter>(&plan.ops[i])) {
      // Earlier terms come first, since they may guard later ones against errors.
      const Terms later = std::exchange(terms, {});
      append(terms, filter->condition, filter->is_barrier);
      for (const Term& term : later)
        terms.push_back({term.value, term.is_past_barrier || filter->is_barrier});
      continue;
    }
    place(pass(plan.ops[i], widths[i], terms));
    reversed.push_back(std::move(plan.ops[i]));
  }
  if (const auto* inputs = std::get_if<Append>(&plan.source); inputs && !terms.empty()) {
    for (const Subplan& input : inputs->inputs) input->add(filter_of(terms));
  } else {
    place(terms);
  }
  plan.ops.assign(std::make_move_iterator(reversed.rbegin()), std::make_move_iterator(reversed.rend()));
}

void push_down_limits(Plan& plan) {
  std::optional<uint64_t> needed;
  for (size_t i = plan.ops.size(); i-- > 0;) {
    Op& op = plan.ops[i];
    if (std::holds_alternative<Project>(op)) continue;
    if (auto* sort = std::get_if<Sort>(&op)) sort->limit = needed;
    const auto* limit = std::get_if<Limit>(&op);
    needed = limit && limit->offset.is_constant() ? row_count(*limit) : std::nullopt;
    if (needed) *needed += row_offset(*limit);
  }
}

}  // namespace millrace::query
