#include "window/scan/compiled_set.h"

#include "expr/key_words.h"
#include "expr/rewrite.h"

namespace millrace::window {
namespace {

using expr::Expr, expr::Formula, expr::State;

// Finer panes would cut the buckets of all other sets as finely.
constexpr Duration kSharedGrainMin = 1s;
// Bases, deltas and tails differ in size, and so in the columns that their records are sorted by.
constexpr size_t kRulesKept = 6;

void add_once(std::vector<Formula>& all, const Formula& formula) {
  if (std::ranges::find(all, formula) == all.end()) all.push_back(formula);
}

Branch::Kind kind_of(const State& state) {
  using enum Branch::Kind;
  if (state.distinct || state.kind == State::Kind::kDistinctSketch)
    return state.inputs.size() == 1 && !expr::is_spelled(state.inputs[0].type) ? kDistinct : kOwn;
  return state.kind <= State::Kind::kSquaredDeviations ? kMerged : kOwn;
}

std::vector<Branch> branches_of(std::span<const State> states) {
  std::map<std::tuple<Branch::Kind, std::optional<Expr>, std::vector<Expr>>, Rows> alike;
  alike.try_emplace({Branch::Kind::kMerged, {}, {}});
  for (uint32_t place = 0; place < states.size(); ++place) {
    const State& state = states[place];
    const Branch::Kind kind = kind_of(state);
    alike[{kind, state.filter, kind == Branch::Kind::kDistinct ? state.inputs : std::vector<Expr>()}]
        .push_back(place);
  }
  std::vector<Branch> branches;
  for (const auto& [traits, places] : alike) {
    std::vector<expr::Predicate> filter;
    if (const std::optional<Expr>& term = std::get<1>(traits)) filter.push_back(expr::Predicate::of(*term));
    std::vector<State> own;
    std::vector<Formula> inputs;
    for (const uint32_t place : places) {
      own.emplace_back(states[place]).filter.reset();
      for (const Expr& input : states[place].inputs) add_once(inputs, Formula(input));
    }
    const Branch::Kind kind = std::get<0>(traits);
    std::vector<State> for_task = kind == Branch::Kind::kMerged ? own : std::vector<State>();
    if (std::ranges::count(for_task, State()) == 0) for_task.emplace_back();
    const expr::Tally empty(own);
    branches.push_back({kind, filter, own, places, inputs, empty, for_task,
                        for_task == own ? empty : expr::Tally(for_task)});
  }
  return branches;
}

}  // namespace

CompiledPaneSet::CompiledPaneSet(PaneSetDef def_in, Shard only_in)
    : def(over_inputs(std::move(def_in), attributes)),
      only(only_in),
      filter(expr::predicates_of(def.filter)),
      keys(def.keys.begin(), def.keys.end()),
      branches(branches_of(def.states)) {
  for (const auto& [input, attribute] : attributes) reach = std::max(reach, reach_of(*attribute));
  for (const Dimension& dimension : def.classes.dimensions) operands.emplace_back(dimension.operand);
  if (!operands.empty()) screen = expr::predicates_of(classifier.emplace(def.classes).screen());

  std::set<uint32_t> used;
  const auto note = [&](const Formula& formula, bool is_deciding) {
    const Expr& value = formula.expr();
    expr::add_columns_used(value, used);
    if (!value.args.empty() && value.type.layout() == Layout::kString) add_once(computed_strings, formula);
    if (!is_deciding) return;
    for (const Formula& leaf : formula.leaves()) add_once(deciders, leaf);
  };
  for (const expr::Predicate& predicate : filter) note(predicate.term, true);
  for (const Formula& operand : operands) note(operand, true);
  for (const Formula& key : keys) {
    note(key, true);
    add_once(deciders, key);
  }
  for (const Branch& branch : branches) {
    for (const expr::Predicate& predicate : branch.filter) note(predicate.term, true);
    for (const Formula& input : branch.inputs) note(input, branch.kind == Branch::Kind::kDistinct);
  }
  can_fail_after_filter = std::ranges::any_of(keys, &Formula::can_fail);
  for (const State& state : def.states) {
    can_fail_after_filter |=
        std::ranges::any_of(state.inputs, expr::can_fail) || (state.filter && expr::can_fail(*state.filter));
    is_light &= window::is_light(state) && state.type().layout() != Layout::kString;
  }
  columns.assign(used.begin(), used.end());
  can_share_tasks = only.count == 1;
  for (const WindowSpec& spec : def.windows) can_share_tasks &= spec.grain() >= kSharedGrainMin;
}

std::shared_ptr<const CompiledPaneSet::Rules> CompiledPaneSet::class_rules(
    const std::vector<bool>& is_known) const {
  const std::scoped_lock lock(mutex_);
  const auto known = std::ranges::find(rules_, is_known, &decltype(rules_)::value_type::first);
  if (known != rules_.end()) {
    std::rotate(rules_.begin(), known, known + 1);
  } else {
    std::optional<ClassRules> made = ClassRules::of(def.classes, is_known);
    if (rules_.size() == kRulesKept) rules_.pop_back();
    rules_.emplace(rules_.begin(), is_known, made ? std::make_shared<Rules>(std::move(*made)) : nullptr);
  }
  return rules_.front().second;
}

}  // namespace millrace::window
