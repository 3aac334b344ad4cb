#include "catalog/model/table_changes.h"

#include <algorithm>

#include "catalog/model/colocation.h"
#include "catalog/model/column_changes.h"
#include "catalog/model/dropped_receipts.h"
#include "catalog/model/given_up.h"
#include "catalog/model/node_changes.h"
#include "catalog/model/relations.h"
#include "catalog/model/rollups.h"
#include "catalog/model/source_rules.h"

namespace millrace::catalog {
namespace {

using partition::Replicas;
using partition::TableDef;

uint64_t definition_version(const TableDef& table) { return table.definition_version(); }
uint64_t definition_version(const ReferenceTable& table) { return table.version; }

template <class Def>
void check_unchanged(const Def& current, const Def& edited) {
  if (definition_version(current) == definition_version(edited)) return;
  throw Error(sqlstate::kChangedMeanwhile, "table \"{}\" was changed by another statement", current.name);
}

}  // namespace

void apply_change(State& state, CreateTable create) {
  if (create.table.colocate_with != 0) colocate(state, create.table);
  invariant(!create.table.partitions.empty(), "a table is placed before it is logged");
  // A node may have been removed in between.
  for (const Replicas& replicas : create.table.partitions) {
    for (const Address& node : replicas) existing_node(state, node);
  }
  if (const auto rollup = create.table.rollup;
      rollup && (!find(state.views, rollup->view) || saved_windows_of(state, rollup->view)))
    throw Error(sqlstate::kChangedMeanwhile, "the view was changed by another statement");
  if (create.table.rollup && state.has_schemas())
    create.table.name = key_of_saved_windows(state, *state.views.find(create.table.rollup->view));
  create.table.first_lineages = state.lineages();
  if (create.table.erasure_secret == 0)
    create.table.erasure_secret = erasure_secret_for(state, state.next_id);
  for (const partition::PartitionId id : create.table.group_ids())
    found_without_given_up(state, create.table, id);
  add_relation(state, state.tables, std::move(create.table), std::move(create.row_security));
  follow_rollups(state);
}

void apply_change(State& state, AlterTable alter) {
  TableDef table = existing_table(state.tables, alter.table.id);
  check_unchanged(table, alter.table);
  const auto is_checked = [&]<class View>(const View& view) {
    if constexpr (std::is_same_v<View, ViewDef>) {
      if (state.layout >= 9) return alter.views_checked->contains(fingerprint(view, table.id));
    }
    return alter.views_checked->contains(fingerprint(view));
  };
  const auto check_view = [&](const auto& named) {
    if (!depends_on(*named.second, table.id) || is_checked(*named.second)) return;
    throw Error(sqlstate::kChangedMeanwhile, "view \"{}\" was defined by another statement", named.first);
  };
  if (alter.views_checked) {
    std::ranges::for_each(state.views, check_view);
    std::ranges::for_each(state.plain_views, check_view);
  }
  follow_columns(state, table.id, table.schema, alter.table.schema);
  table.schema = std::move(alter.table.schema);
  table.rules = std::move(alter.table.rules);
  table.options = alter.table.options;
  if (state.layout >= 8) check_new_zone(state, table);
  table.is_restoring &= alter.table.is_restoring;
  if (table.rollup && alter.table.rollup) table.rollup->retention = alter.table.rollup->retention;
  ++table.version;
  put(state.tables, std::move(table));
  follow_rollups(state);
}

void apply_change(State& state, const ExpectOpenFields& expected) {
  const TableDef table = existing_table(state.tables, expected.table);
  if (ExpectOpenFields::of(table) == expected) return;
  throw Error(sqlstate::kChangedMeanwhile, "table \"{}\" was altered by another statement", table.name);
}

void apply_change(State& state, CreateReferenceTable create) {
  add_relation(state, state.reference_tables, std::move(create.table), std::move(create.row_security));
}

void apply_change(State& state, ReplaceReferenceTable replace) {
  const ReferenceTable old = existing_table(state.reference_tables, replace.table.id);
  check_unchanged(old, replace.table);
  follow_columns(state, old.id, old.columns, replace.table.columns);
  replace.table.name = old.name;
  ++replace.table.version;
  put(state.reference_tables, std::move(replace.table));
}

void apply_change(State& state, const DropTable& drop) {
  const auto stream = state.tables.extract(drop.name);
  const auto reference = state.reference_tables.extract(drop.name);
  if (!stream && !reference) throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", drop.name);
  const uint32_t id = stream ? stream.mapped()->id : reference.mapped()->id;
  check_same(drop.name, id, drop.id);
  drop_dependents(state, id, "table " + drop.name, drop.cascade);
  if (drop.receipts) keep_receipts(state, *drop.receipts);
}

void apply_change(State& state, const RenameRelation& rename) {
  if (!rename.old_name.empty() && state.name_of(rename.id).value_or(rename.old_name) != rename.old_name)
    throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was renamed by another statement", rename.old_name);
  rename_relation(state, rename.id, rename.name);
}

}  // namespace millrace::catalog
