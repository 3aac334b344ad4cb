#include "query/bind/validity.h"

#include "catalog/model/change.h"
#include "catalog/model/column_changes.h"
#include "catalog/model/rollups.h"
#include "catalog/model/row_security.h"
#include "query/bind/policies.h"
#include "window/definition/bindings.h"
#include "window/export/published_keys.h"
#include "window/read/records.h"

namespace millrace::query {
namespace {

using catalog::State;

// An earlier release may have left something invalid. That must not keep it from being renamed or dropped,
// nor anything else from being changed.
void keep_valid(const State& before, const State& after, bool is_new, const auto& check) {
  try {
    check(after);
    return;
  } catch (const Error&) {
    if (is_new) throw;
  }
  try {
    check(before);
  } catch (const Error&) {
    return;
  }
  check(after);
}

bool has_new_query(const State& before, const State& after, uint32_t relation) {
  const catalog::Views::Ptr old = before.views.find(relation);
  const catalog::Views::Ptr view = after.views.find(relation);
  return view && (!old || old->plan_id() != view->plan_id());
}

// A stored roll-up may have columns to spare. A restore could not bring those back, so a new one has none.
void check_new_rollup(const State& before, const State& after, const catalog::ViewDef& view) {
  const partition::TablePtr saved = catalog::saved_windows_of(after, view.id);
  if (!saved || catalog::find(before.tables, saved->id) ||
      saved->schema.size() == window::SavedColumn::kFirstOfRow + window::saved_row_columns(view).size())
    return;
  throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was replaced by another statement", view.name);
}

void check_policies(const State& state, uint32_t relation) {
  const catalog::RowSecurity& security = catalog::row_security_of(state, relation);
  const catalog::Views::Ptr view = state.views.find(relation);
  if (view && security.is_enabled) check_takes_policies(*view);
  const auto is_gone = std::bind_front(catalog::is_dropped_column, std::cref(state), relation);
  for (const auto& [name, policy] : security.policies) {
    if (view) check_takes(*view, policy->condition);
    if (std::ranges::any_of(policy->condition.columns, is_gone))
      throw Error(sqlstate::kHasDependents, "policy \"{}\" names a column that has been dropped", name);
  }
}

bool has_other_columns(const State& before, const State& after, uint32_t relation) {
  return before.name_of(relation) &&
         catalog::columns_of(before, relation) != catalog::columns_of(after, relation);
}

}  // namespace

void check_validity(const State& before, const State& after) {
  for (const catalog::Views::Ptr& view : window::views_bound_anew(before, after)) {
    keep_valid(before, after, has_new_query(before, after, view->id),
               [&](const State& state) { window::check_bindings(state, *state.views.find(view->id)); });
    check_new_rollup(before, after, *view);
  }
  for (const auto& [relation, security] : after.row_security) {
    const auto old = before.row_security.find(relation);
    if (old == before.row_security.end() || old->second != security ||
        has_new_query(before, after, relation) || has_other_columns(before, after, relation))
      check_policies(after, relation);
  }
  for (const auto& [name, publication] : after.publications) {
    const catalog::Views::Ptr view = after.views.find(publication->view);
    if (view &&
        (!catalog::find(before.publications, publication->id) || has_new_query(before, after, view->id)))
      window::published_keys(*view);
  }
}

}  // namespace millrace::query
