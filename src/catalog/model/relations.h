// What the changes of tables, views, subscriptions and publications have in common.
#pragma once

#include "catalog/model/change.h"
#include "catalog/model/policy_changes.h"
#include "catalog/model/renaming.h"

namespace millrace::catalog {

// A copy to edit and put() back.
template <class Def, class Key>
Def existing_table(const ByName<Def>& defs, const Key& key) {
  const auto found = find(defs, key);
  if (!found) throw Error(sqlstate::kUndefinedTable, "the table has been dropped");
  return *found;
}

template <class Def>
void add_relation(State& state, auto& defs, Def def, RowSecurity row_security = {}) {
  check_free(state, def.name);
  if (std::is_same_v<Def, partition::TableDef>) check_aside_is_free(state, def.name);
  def.id = state.next_id++;
  give_row_security(state, def.id, std::move(row_security));
  put(defs, std::move(def));
}

// Whether it reads or feeds the relation.
bool depends_on(const auto& def, uint32_t relation) { return def.table == relation; }
inline bool depends_on(const ViewDef& view, uint32_t relation) {
  return view.table == relation || view.source == relation ||
         std::ranges::count(view.dimensions, relation) > 0;
}
inline bool depends_on(const partition::TableDef& table, uint32_t relation) {
  return table.colocate_with == relation;
}
inline bool depends_on(const PublicationDef& publication, uint32_t relation) {
  return publication.view == relation;
}
inline bool depends_on(const PlainView& view, uint32_t relation) {
  return std::ranges::count(view.sources, relation, &PlainView::Source::id) > 0;
}

void check_same(std::string_view name, uint32_t found, uint32_t expected);
void check_table(const State& state, uint32_t id);
// Drops all that reads or feeds a relation which is gone. `dropped` is what the statement named.
void drop_dependents(State& state, uint32_t relation, std::string_view dropped, bool cascade);
// Once for a whole change, which may drop thousands of relations that hundreds of users have rights on.
void forget_all_about_dropped(State& state);

}  // namespace millrace::catalog
