#include <algorithm>

#include "expr/key_words.h"
#include "expr/rewrite.h"
#include "query/optimize/optimize.h"
#include "query/parse/overloaded.h"
#include "query/plan/previous.h"

namespace millrace::query {
namespace {

struct Term {
  Expr value;
  bool is_past_barrier = false;
  // The terms of one AND have the same number, and each guards those after it against errors.
  std::optional<size_t> conjunction;

  bool may_move_as(const Expr& form) const { return !is_past_barrier || !expr::can_fail(form); }
};

using Terms = std::vector<Term>;

// Adds the terms of `condition`, which stands for `origin`.
void append(Terms& to, const Expr& condition, const Term& origin) {
  for (Expr& term : expr::conjuncts(condition))
    to.push_back({std::move(term), origin.is_past_barrier, origin.conjunction});
}

// Where the terms so far have gone. One that can fail may only go where all its guards have.
class Guards {
 public:
  enum class Place : uint8_t { kHere, kInput, kRightSide };

  bool has_any(const Term& term) const { return term.conjunction && places_.contains(*term.conjunction); }

  // Moves a term, in the given form. If it must stay, a weaker form goes ahead, and this returns false.
  bool move(const Term& term, const Expr& form, Place place, Terms& to) {
    if (has_any(term) && places_.at(*term.conjunction) != place && expr::can_fail(form)) {
      to.push_back({expr::unless_failing(form)});
      return false;
    }
    append(to, form, term);
    note(term, place);
    return true;
  }

  void note(const Term& term, Place place) {
    if (!term.conjunction || term.value.is_call(expr::kUnlessFailing)) return;
    Place& all = places_.try_emplace(*term.conjunction, place).first->second;
    if (all != place) all = Place::kHere;
  }

 private:
  std::map<size_t, Place> places_;
};

using Place = Guards::Place;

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
  return determined && !expr::tells_equals_apart(term) ? std::optional(term) : std::nullopt;
}

// The form that a condition on the output of `op` takes on its input, if it can be applied there instead.
std::optional<Expr> before(const Op& op, uint32_t width, const Expr& term) {
  using Moved = std::optional<Expr>;
  const Moved on_input = uses_only(term, 0, width) ? Moved(term) : std::nullopt;
  return std::visit(
      Overloaded{
          [&](const Project& project) { return inlined(term, project.values); },
          [&](const Aggregate& groups) {
            return groups.keys.empty() || expr::tells_equals_apart(term) ? Moved()
                                                                         : inlined(term, groups.keys);
          },
          [&](const Sort& sort) {
            return sort.distinct_keys == 0 ? Moved(term) : if_determined_by(term, distinct_keys(sort));
          },
          [&](const Distinct&) { return expr::tells_equals_apart(term) ? Moved() : Moved(term); },
          [&](const Unnest&) { return Moved(on_input); },
          [&](const Lookup&) { return Moved(on_input); },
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
    return expr::call(name, {hop.time, expr::constant(expr::kTimestamp,
                                                      edge.as<int64_t>() + hop.spec.lag().count() + margin)});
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

// Also for a key that cannot fail, since the other side's error counts only if this one has a value.
Expr null_unless(const std::vector<Expr>& guards, const Expr& key) {
  return guards.empty() ? key : expr::assign(expr::call("case", {expr::conjunction(guards), key}), key.type);
}

// A key is computed for every row of its side. So one that can fail takes its guards among `kept` along,
// which is not enough if they act through other terms that link the sides. See also JoinKeys.
bool take_as_key(Join& join, uint32_t width, const Term& term, bool has_guards, const Terms& kept) {
  std::optional<std::pair<Expr, Expr>> sides = as_join_key(term.value, width);
  if (!sides) return false;
  if (has_guards && expr::can_fail(term.value)) {
    if (!join.left_keys.empty()) return false;
    std::vector<Expr> left;
    std::vector<Expr> right;
    for (const Term& earlier : kept) {
      const bool is_left = uses_only(earlier.value, 0, width);
      if (expr::can_fail(earlier.value) || (!is_left && !uses_only(earlier.value, width, UINT32_MAX)))
        return false;
      (is_left ? left : right).push_back(earlier.value);
    }
    sides = {null_unless(left, sides->first), null_unless(right, sides->second)};
  }
  join.left_keys.push_back(std::move(sides->first));
  join.right_keys.push_back(std::move(sides->second));
  return true;
}

void move_right(Join& join, uint32_t width, const Terms& terms) {
  if (terms.empty()) return;
  Filter filter = filter_of(terms);
  filter.condition = shift_columns(filter.condition, -int64_t{width});
  join.right->add(std::move(filter));
}

// Spreads a join's condition, and then `more`, over its two sides and its keys. Returns the terms for its
// left side.
Terms spread_condition(Join& join, size_t position, uint32_t width, Terms more) {
  if (join.kind == Join::Kind::kAny) return {};  // It must tell false from NULL.
  Terms terms;
  append(terms, join.condition, {.conjunction = position});
  std::ranges::move(more, std::back_inserter(terms));
  Guards guards;
  // Keys that it has already come before its condition.
  if (!join.left_keys.empty()) guards.note({.conjunction = position}, Place::kHere);
  Terms left;
  Terms right;
  Terms kept;
  for (Term& term : terms) {
    const bool may_move = term.may_move_as(term.value);
    bool is_taken = false;
    if (may_move && !join.keeps_unmatched_right() && uses_only(term.value, width, UINT32_MAX)) {
      if (guards.move(term, term.value, Place::kRightSide, right)) continue;
    } else if (may_move && !join.keeps_unmatched_left() && uses_only(term.value, 0, width)) {
      if (guards.move(term, term.value, Place::kInput, left)) continue;
    } else if (may_move) {
      is_taken = take_as_key(join, width, term, guards.has_any(term), kept);
    }
    guards.note(term, Place::kHere);
    if (!is_taken) kept.push_back(std::move(term));
  }
  move_right(join, width, right);
  join.condition = filter_of(kept).condition;
  return left;
}

// Moves what it can of `terms` from after `op` to before it. Returns those that must stay.
Terms pass(Op& op, size_t position, uint32_t width, Terms& terms) {
  auto* join = std::get_if<Join>(&op);
  Terms joining;
  if (join && join->kind == Join::Kind::kInner) {
    // One that can fail may be guarded by one that stays.
    for (Term& term : std::exchange(terms, {})) {
      const bool stays = !terms.empty() && expr::can_fail(term.value);
      (stays ? terms : joining).push_back(std::move(term));
    }
  }
  Terms moved = join ? spread_condition(*join, position, width, std::move(joining)) : Terms();
  Guards guards;
  Terms right;
  Terms staying;
  for (Term& term : terms) {
    const std::optional<Expr> earlier = before(op, width, term.value);
    if (earlier && term.may_move_as(*earlier)) {
      if (guards.move(term, *earlier, Place::kInput, moved)) continue;
    } else if (join && join->kind == Join::Kind::kRight && term.may_move_as(term.value) &&
               uses_only(term.value, width, UINT32_MAX)) {
      if (guards.move(term, term.value, Place::kRightSide, right)) continue;
    } else {
      const auto* hop = std::get_if<Hop>(&op);
      const std::optional<Expr> implied =
          hop ? implied_by_window_bound(*hop, width, term.value) : implied_before_previous(op, term.value);
      if (implied && term.may_move_as(*implied))
        append(moved, *implied, {.is_past_barrier = term.is_past_barrier});
    }
    guards.note(term, Place::kHere);
    staying.push_back(std::move(term));
  }
  if (join) move_right(*join, width, right);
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
      append(terms, filter->condition, {.is_past_barrier = filter->is_barrier, .conjunction = i});
      for (const Term& term : later)
        terms.push_back({term.value, term.is_past_barrier || filter->is_barrier, term.conjunction});
      continue;
    }
    place(pass(plan.ops[i], i, widths[i], terms));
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
