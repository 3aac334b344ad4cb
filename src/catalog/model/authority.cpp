#include "catalog/model/authority.h"

#include <algorithm>

#include "catalog/model/colocation.h"
#include "catalog/model/logins.h"
#include "catalog/model/policy_changes.h"
#include "catalog/model/readers.h"
#include "catalog/model/roles.h"
#include "catalog/model/rollups.h"
#include "catalog/model/schemas.h"
#include "catalog/model/stacked_views.h"

namespace millrace::catalog {
namespace {

// Whoever creates a table administers it.
bool is_new(const State& before, uint32_t table) { return table >= before.next_id; }

void require_admin(const State& state, const std::string& user, const std::string& effect, uint32_t table) {
  if (is_new(state, table) || state.allows(user, Right::kAdmin, table)) return;
  throw Error(sqlstate::kNotAllowed, "permission denied: {} needs admin on \"{}\"", effect,
              state.name_of(table).value_or(""));
}

void check_saved_windows(const State& state, const std::string& user, const ViewDef& dropped) {
  if (!saved_windows_of(state, dropped.id)) return;
  require_admin(state, user, fmt::format("deleting the saved windows of \"{}\"", dropped.name),
                dropped.table);
}

void check_drops(const State& before, const std::string& user, const State& after) {
  using enum Dropped::Kind;
  const auto owns_schema_of = [&](uint32_t relation) {
    const std::optional<std::string> key = before.name_of(relation);
    return key && owns(before, user, *schema_of(before, *key));
  };
  const auto goes_by_admin = [&](uint32_t relation) {
    return !after.name_of(relation) &&
           (before.allows(user, Right::kAdmin, relation) || owns_schema_of(relation));
  };
  for (const auto& [kind, id, name] : dropped_between(before, after)) {
    if (kind == kMaterializedView) check_saved_windows(before, user, *before.views.find(id));
    // Subscriptions and publications have no owners, so only administrators pass.
    if (before.allows(user, Right::kOwn, id) || owns_schema_of(id)) continue;
    // Or any reader could keep a table's administrator from dropping it.
    if (kind == kMaterializedView && goes_by_admin(before.views.find(id)->table)) continue;
    if (kind == kPlainView && std::ranges::any_of(before.relations_under(id), goes_by_admin)) continue;
    throw Error(sqlstate::kNotAllowed, "permission denied: CASCADE would drop \"{}\", which you may not drop",
                name);
  }
}

void check_new_views(const State& before, const std::string& user, const State& after) {
  after.views.for_each_change_since(before.views, [&](const Views::Ptr& old, const Views::Ptr& view) {
    if (old) return;
    // It gives the table a watermark, which decides what becomes of other users' records.
    if (before.views.has_any_of(view->table) || is_new(before, view->table) ||
        before.allows(user, Right::kAdmin, view->table))
      return;
    throw Error(sqlstate::kNotAllowed,
                "permission denied: the first materialized view of \"{}\" needs admin on it",
                after.name_of(view->table).value_or(""));
  });
}

// Giving a relation a name takes CREATE on the schema. In the first public, less will do for a view or for a
// rename.
void check_new_keys(const State& before, const std::string& user, const State& after) {
  for_each_new_key(before, after, [&](uint32_t /*id*/, std::string_view old_key, std::string_view key) {
    const SchemaDef& schema = *schema_of(after, key);
    const auto known = find(before.schemas, schema.id);
    if (known && may_create(before, user, *known)) return;
    const bool is_view = after.views.contains(key) || after.plain_views.contains(key);
    const bool stays = !old_key.empty() && parts_of(before, old_key).schema == schema.name;
    if (schema.id == SchemaDef::kFirstPublicId && (stays || (is_view && may_create_views(before, user))))
      return;
    throw denied_for_schema(schema.name);
  });
}

// Once a table closes time for a dimension, that dimension's backdated rows are set aside for everybody.
void check_closed_dimensions(const State& before, const std::string& user, const State& after) {
  for (const auto& [name, dimension] : after.tables) {
    if (!dimension->valid_from || dimension->colocate_with != 0) continue;
    const std::vector<partition::TablePtr> known = closing_tables(before, dimension);
    for (const partition::TablePtr& closing : closing_tables(after, dimension)) {
      if (std::ranges::count(known, closing->id, &partition::TableDef::id) > 0) continue;
      require_admin(
          before, user,
          fmt::format("\"{}\" would close time for a dimension that its views join, which", closing->name),
          dimension->id);
    }
  }
}

}  // namespace

std::vector<Dropped> dropped_between(const State& before, const State& after) {
  using enum Dropped::Kind;
  std::vector<Dropped> dropped;
  const auto add = [&](Dropped::Kind kind, const auto& old, const auto& kept) {
    if (old == kept) return;
    std::set<uint32_t> ids;
    for (const auto& [name, def] : kept) ids.insert(def->id);
    for (const auto& [name, def] : old) {
      if (!ids.contains(def->id)) dropped.push_back({kind, def->id, name});
    }
  };
  add(kTable, before.tables, after.tables);
  std::erase_if(dropped, [&](const Dropped& table) { return !before.stream_table(table.name); });
  add(kTable, before.reference_tables, after.reference_tables);
  after.views.for_each_change_since(before.views, [&](const Views::Ptr& old, const Views::Ptr& view) {
    if (!view) dropped.push_back({kMaterializedView, old->id, old->name});
  });
  add(kPlainView, before.plain_views, after.plain_views);
  add(kSource, before.sources, after.sources);
  add(kPublication, before.publications, after.publications);
  return dropped;
}

// A relation that has been dropped fails the steps that need it.
void check_authority(const State& state, const Together& change, uint32_t layout) {
  if (!change.authority || !state.requires_login()) return;
  const auto& [actor, rights] = *change.authority;
  const auto user = find(state.users, actor.user);
  if (!user || user->incarnation != actor.incarnation)
    throw Error(sqlstate::kRefusedClient, "role \"{}\" does not exist", actor.user);
  for (const auto& [relation, right] : rights) {
    if (right == Right::kRead ? may_read(state, *user, relation, layout)
                              : state.allows(actor.user, right, relation))
      continue;
    if (relation == kEveryRelation) throw no_administrator(actor.user);
    if (const std::optional<std::string> name = state.name_of(relation)) throw permission_denied(*name);
    if (const auto schema = find(state.schemas, relation)) throw denied_for_schema(schema->name);
  }
  if (layout >= 7) return;
  // The one effect that earlier layouts look at.
  for (const Step& step : change.steps) {
    const auto* drop = std::get_if<DropView>(&step);
    const auto named = drop ? find(state.views, drop->id) : nullptr;
    if (!named) continue;
    check_saved_windows(state, actor.user, *named);
    if (!drop->cascade) continue;
    for (const Views::Ptr& view : views_above(state, named->id))
      check_saved_windows(state, actor.user, *view);
  }
}

void check_effects(const State& before, const Together& change, const State& after) {
  if (after.requires_login() && has_admin_who_logs_in(before)) check_admin_logs_in(after);
  if (!change.authority || before.allows(change.authority->actor.user, Right::kAdmin)) return;
  const std::string& user = change.authority->actor.user;
  check_drops(before, user, after);
  check_new_views(before, user, after);
  check_new_keys(before, user, after);
  check_closed_dimensions(before, user, after);
  check_room_for_policies(before, after);
}

}  // namespace millrace::catalog
