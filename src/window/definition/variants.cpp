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

// SQL's sum() is its state, but for NULL where the count of its terms is zero.
bool shows_state(const ViewPlan& plan, const Expr& output, uint32_t state) {
  const Expr column = state_column(plan, state);
  if (output == column) return true;
  expr::State count = plan.states[state];
  if (std::exchange(count.kind, Kind::kCount) != Kind::kSum) return false;
  const auto counted = std::ranges::find(plan.states, count);
  if (counted == plan.states.end()) return false;
  const Expr has_terms =
      expr::call(">", {state_column(plan, counted - plan.states.begin()), expr::number("0")});
  return output == expr::call("case", {has_terms, column});
}

}  // namespace

std::optional<uint32_t> output_of_key(const ViewPlan& plan, uint32_t key) {
  const auto found = std::ranges::find_if(plan.outputs, [&](const Expr& output) {
    return output.is_column() && output.index == ViewPlan::kFirstKey + key;
  });
  return found == plan.outputs.end() ? std::nullopt : std::optional<uint32_t>(found - plan.outputs.begin());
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
  std::vector<uint32_t> outputs;
  for (uint32_t state = 0; state < plan.states.size() && has_mergeable_results(plan); ++state) {
    const auto shown = std::ranges::find_if(
        plan.outputs, [&](const Expr& output) { return shows_state(plan, output, state); });
    outputs.push_back(shown - plan.outputs.begin());
    if (shown == plan.outputs.end()) plan.outputs.push_back(state_column(plan, state));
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
