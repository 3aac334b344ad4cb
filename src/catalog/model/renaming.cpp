#include "catalog/model/renaming.h"

#include <algorithm>

#include "catalog/model/change.h"
#include "catalog/model/rollups.h"
#include "catalog/model/schemas.h"

namespace millrace::catalog {

void check_free(const State& state, std::string_view name) {
  const QualifiedName parts = parts_of(state, name);
  if (key_of(state, parts) != name)
    throw Error(sqlstate::kChangedMeanwhile, "the upgrade was finalized while \"{}\" was being named", name);
  if (!state.schemas.contains(parts.schema)) throw undefined_schema(parts.schema);
  if (state.has_relation(name))
    throw Error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
}

void check_aside_is_free(const State& state, const std::string& table) {
  const std::string aside = with_suffix(state, table, kAsideSuffix);
  if (!state.has_relation(aside)) return;
  throw Error(sqlstate::kDuplicateObject,
              "relation \"{}\" has the name that the table needs for its records set aside", aside);
}

void check_stream_table_name(std::string_view name) {
  if (name.size() < kSqlNameBytesMax) return;
  throw Error("42622", "a stream table's name can have {} bytes, so that its records set aside get another",
              kSqlNameBytesMax - 1);
}

void rename_relation(State& state, uint32_t id, const std::string& name) {
  check_free(state, name);
  if (const partition::TablePtr found = find(state.tables, id)) {
    found->check_is_whole();
    check_aside_is_free(state, name);
    partition::TableDef table = *found;
    // An AlterTable leaves the name alone, so the two need not conflict.
    ++table.version;
    ++table.moves;
    put(state.tables, std::move(table));
  }
  const auto rename_in = [&](auto& defs) {
    const auto found = find(defs, id);
    if (!found) return false;
    auto renamed = *found;
    defs.erase(std::exchange(renamed.name, name));
    put(defs, std::move(renamed));
    return true;
  };
  if (!rename_in(state.tables) && !rename_in(state.views) && !rename_in(state.plain_views) &&
      !rename_in(state.reference_tables))
    throw Error(sqlstate::kUndefinedTable, "the table or view has been dropped");
  follow_rollups(state);
}

}  // namespace millrace::catalog
