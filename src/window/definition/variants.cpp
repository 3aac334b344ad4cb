#include "window/definition/variants.h"

#include "expr/group_table.h"
#include "expr/key_words.h"
#include "expr/rewrite.h"

namespace millrace::window {
namespace {

using expr::Expr;
using Kind = expr::State::Kind;

Expr state_column(const ViewPlan& plan, uint32_t state) {
  return expr::column(ViewPlan::kFirstKey + plan.keys.size() + state, plan.states[state].type());
}

// A sum of floating-point numbers is rounded when it is finished.
bool is_mergeable(const expr::State& state) {
  return is_light(state) &&
         (state.kind != Kind::kSum || (state.type() != expr::kReal && state.type() != expr::kDouble));
}

// The state whose value `output` is, if any. SQL's sum() is its state, but for NULL where the count of its
// terms is zero.
std::optional<uint32_t> state_shown_by(const ViewPlan& plan, const Expr& output) {
  const uint32_t first = ViewPlan::kFirstKey + plan.keys.size();
  std::vector<uint32_t> states;
  for (const uint32_t column : expr::columns_used(output)) {
    if (column < first || states.size() == 2) return std::nullopt;
    states.push_back(column - first);
  }
  if (states.size() == 1 && output == state_column(plan, states[0])) return states[0];
  if (states.size() != 2) return std::nullopt;
  const auto [sum, count] = plan.states[states[0]].kind == Kind::kSum ? std::pair(states[0], states[1])
                                                                      : std::pair(states[1], states[0]);
  expr::State of_terms = plan.states[sum];
  if (std::exchange(of_terms.kind, Kind::kCount) != Kind::kSum || plan.states[count] != of_terms)
    return std::nullopt;
  const Expr has_terms = expr::call(">", {state_column(plan, count), expr::number("0")});
  if (output != expr::call("case", {has_terms, state_column(plan, sum)})) return std::nullopt;
  return sum;
}

}  // namespace

std::optional<uint32_t> output_of_key(const ViewPlan& plan, uint32_t key) {
  const auto found = std::ranges::find_if(plan.outputs, [&](const Expr& output) {
    return output.is_column() && output.index == ViewPlan::kFirstKey + key;
  });
  return found == plan.outputs.end() ? std::nullopt : std::optional<uint32_t>(found - plan.outputs.begin());
}

std::vector<Type> saved_types(const ViewPlan& plan) {
  std::vector<Type> types{expr::kBoolean};
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    if (!output_of_key(plan, key)) types.push_back(plan.keys[key].type);
  }
  for (const Expr& output : plan.outputs) types.push_back(output.type);
  return types;
}

GroupTerms terms_on_groups(const ViewPlan& plan, std::span<const Expr> terms) {
  GroupTerms found;
  for (const Expr& term : terms) {
    if (expr::can_fail(term) || expr::tells_equals_apart(term)) continue;
    const auto is_key = [&](uint32_t column) {
      if (column >= plan.outputs.size()) return false;
      const Expr& output = plan.outputs[column];
      return output.is_column() && output.index >= ViewPlan::kFirstKey &&
             output.index < ViewPlan::kFirstKey + plan.keys.size();
    };
    const std::set<uint32_t> columns = expr::columns_used(term);
    if (columns.empty() || !std::ranges::all_of(columns, is_key)) continue;
    found.push_back(expr::remap_columns(
        term, [&](uint32_t column) { return plan.outputs[column].index - ViewPlan::kFirstKey; }));
  }
  return found;
}

GroupTerms terms_passing(const Batch& keys) {
  GroupTerms terms;
  for (uint32_t index = 0; index < keys.columns.size(); ++index) {
    const Expr key = expr::column(index, keys.columns[index].type);
    expr::GroupTable distinct({key.type});
    Rows groups;
    distinct.assign({{keys.columns[index]}, keys.rows}, groups);
    const Column values = distinct.keys().columns[0];
    std::vector<Expr> list{key};
    std::vector<Expr> cases;
    for (size_t row = 0; row < values.size(); ++row) {
      if (values.is_null(row)) {
        cases.push_back(expr::call("is null", {key}));
      } else {
        list.push_back(expr::constant(values, row));
      }
    }
    if (list.size() > 1) cases.push_back(expr::call("in", std::move(list)));
    terms.push_back(cases.size() == 1 ? std::move(cases[0]) : expr::call("or", std::move(cases)));
  }
  return terms;
}

std::vector<Expr> on_records(const ViewPlan& plan, const GroupTerms& terms) {
  std::vector<Expr> all;
  all.reserve(terms.size());
  for (const Expr& term : terms) {
    all.push_back(expr::rewrite(term, [&](const Expr& node) {
      return node.is_column() ? std::optional(plan.keys[node.index]) : std::nullopt;
    }));
  }
  return all;
}

SharedView narrowed(SharedView view, const GroupTerms& terms, const partition::TableDef& table) {
  if (terms.empty() || view->ranking) return view;
  ViewPlan plan = view->plan;
  // The view's own filter comes first, since it may guard its keys.
  std::vector<Expr> all = plan.filter ? expr::conjuncts(*plan.filter) : std::vector<Expr>();
  std::vector<Expr> added = on_records(plan, terms);
  std::ranges::copy(added, std::back_inserter(all));
  plan.filter = expr::conjunction(std::move(all));
  const auto narrow = std::make_shared<View>(view->def, std::move(plan), table);
  narrow->narrowed_by = std::move(added);
  return narrow;
}

bool has_mergeable_results(const ViewPlan& plan) {
  return !plan.top && std::ranges::all_of(plan.states, is_mergeable);
}

std::vector<uint32_t> show_states(ViewPlan& plan) {
  if (!has_mergeable_results(plan)) return {};
  constexpr uint32_t kHidden = UINT32_MAX;
  std::vector<uint32_t> outputs(plan.states.size(), kHidden);
  for (uint32_t output = 0; output < plan.outputs.size(); ++output) {
    if (const std::optional<uint32_t> state = state_shown_by(plan, plan.outputs[output]))
      outputs[*state] = std::min(outputs[*state], output);
  }
  for (uint32_t state = 0; state < outputs.size(); ++state) {
    if (outputs[state] != kHidden) continue;
    outputs[state] = plan.outputs.size();
    plan.outputs.push_back(state_column(plan, state));
  }
  return outputs;
}

SharedView showing_states(SharedView view, const partition::TableDef& table) {
  if (view->is_stacked()) return view;  // A changed record does not tell how its states change.
  ViewPlan plan = view->plan;
  show_states(plan);
  if (plan.outputs.size() == view->plan.outputs.size()) return view;
  const auto shown = std::make_shared<View>(view->def, std::move(plan), table);
  shown->shows_states = true;
  return shown;
}

SharedView only_states(const View& view, const partition::TableDef& table) {
  ViewPlan plan = view.plan;
  plan.having.reset();
  plan.outputs.clear();
  for (uint32_t state = 0; state < plan.states.size(); ++state)
    plan.outputs.push_back(state_column(plan, state));
  const auto bare = std::make_shared<View>(view.def, std::move(plan), table);
  bare->terms = view.terms;  // One of them may follow from HAVING.
  bare->narrowed_by = view.narrowed_by;
  return bare;
}

}  // namespace millrace::window
