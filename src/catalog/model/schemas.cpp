#include "catalog/model/schemas.h"

#include <algorithm>

#include "catalog/model/column_changes.h"
#include "catalog/model/logins.h"

namespace millrace::catalog {
namespace {

constexpr std::string_view kDuplicateSchema = "42P06";
constexpr std::string_view kReservedName = "42939";
constexpr size_t kSchemasMax = 1000;
constexpr size_t kCommentBytesMax = size_t{8} << 10;
constexpr size_t kAllCommentBytesMax = size_t{4} << 20;
constexpr size_t kBytesPerComment = 32;

bool has_usage(const User& user, const SchemaDef& schema) {
  return (schema.everybody & SchemaDef::kUsage) != 0 || user.granted(kEveryRelation) != 0 ||
         (user.granted(schema.id) & (SchemaDef::kUsage | kOwnsSchema)) != 0;
}

// Calls `visit` with each of the state's four kinds of relation.
void for_each_kind(auto& state, auto visit) {
  visit(state.tables);
  visit(state.reference_tables);
  visit(state.views);
  visit(state.plain_views);
}

// All at once, since one may get the key that another gives up.
void change_keys(State& state, const std::function<std::string(const std::string&)>& new_key,
                 bool is_change = true) {
  for_each_kind(state, [&](auto& defs) {
    using Def = std::remove_cvref_t<decltype(*defs.begin()->second)>;
    std::vector<Def> renamed;
    for (const auto& [key, def] : auto(defs)) {
      std::string name = new_key(key);
      if (name == key) continue;
      renamed.emplace_back(*def).name = std::move(name);
      defs.erase(key);
    }
    for (Def& def : renamed) {
      if constexpr (std::is_same_v<Def, partition::TableDef>) {
        // As in rename_relation().
        def.version += is_change ? 1 : 0;
        def.moves += is_change ? 1 : 0;
      }
      put(defs, std::move(def));
    }
  });
}

void check_name_is_free(const State& state, const std::string& name) {
  if (!state.has_schemas())
    throw Error(sqlstate::kUnsupported, "schemas are not available until `millrace upgrade --finalize`");
  if (name.starts_with("pg_"))
    throw Error(kReservedName, R"(unacceptable schema name "{}": the prefix "pg_" is reserved)", name);
  if (state.schemas.contains(name) || is_system_schema(name))
    throw Error(kDuplicateSchema, "schema \"{}\" already exists", name);
}

SchemaDef existing_schema(const State& state, uint32_t id) {
  const auto found = find(state.schemas, id);
  if (!found) throw Error(sqlstate::kUndefinedSchema, "the schema has been dropped");
  return *found;
}

void set_owner(State& state, uint32_t schema, const std::string& name) {
  if (const std::string old = owner_of(state, schema); !old.empty()) {
    User user = existing_user(state, old);
    user.drop_inherited();
    user.rights[schema] &= ~kOwnsSchema;
    if (user.rights[schema] == 0) user.rights.erase(schema);
    put(state.users, std::move(user));
  }
  User user = existing_user(state, name);
  user.drop_inherited();
  user.rights[schema] |= kOwnsSchema;
  put(state.users, std::move(user));
}

size_t comment_bytes(const State& state) {
  size_t bytes = 0;
  for (const auto& [id, comments] : state.comments) {
    for (const auto& [column, text] : *comments) bytes += kBytesPerComment + text.size();
  }
  return bytes;
}

}  // namespace

ByName<SchemaDef> first_schemas() {
  static const auto kFirst = std::make_shared<const SchemaDef>(
      SchemaDef{SchemaDef::kFirstPublicId, std::string(kPublic), SchemaDef::kUsage});
  return {{kFirst->name, kFirst}};
}

bool is_system_schema(std::string_view name) {
  return name == "pg_catalog" || name == "information_schema" || name == "millrace";
}

Error undefined_schema(std::string_view name) {
  return {sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", name};
}

Error denied_for_schema(std::string_view name) {
  return {sqlstate::kNotAllowed, "permission denied for schema {}", name};
}

std::shared_ptr<const SchemaDef> schema_of(const State& state, std::string_view key) {
  return find(state.schemas, parts_of(state, key).schema);
}

std::map<uint32_t, std::string> relations_in(const State& state, std::string_view schema) {
  std::map<uint32_t, std::string> keys;
  for_each_kind(state, [&](const auto& defs) {
    for (const auto& [key, def] : defs) {
      if (parts_of(state, key).schema == schema && state.id_of(key)) keys[def->id] = key;
    }
  });
  return keys;
}

std::string owner_of(const State& state, uint32_t id) {
  const uint8_t mark = find(state.schemas, id) ? kOwnsSchema : bit(Right::kOwn);
  for (const auto& [name, user] : state.users) {
    if ((user->own(id) & mark) != 0) return name;
  }
  return "";
}

bool may_reach(const State& state, const User& user, uint32_t relation) {
  if (user.granted(kEveryRelation) != 0) return true;
  if (state.schemas.size() == 1 && has_usage(user, *state.schemas.begin()->second)) return true;
  const std::optional<std::string> key = state.name_of(relation);
  const auto schema = key ? schema_of(state, *key) : nullptr;
  return !schema || has_usage(user, *schema);
}

bool may_use(const State& state, std::string_view user, const SchemaDef& schema) {
  if (!state.requires_login() || (schema.everybody & SchemaDef::kUsage) != 0) return true;
  const auto found = find(state.users, user);
  return found && has_usage(*found, schema);
}

bool may_create(const State& state, std::string_view user, const SchemaDef& schema) {
  if (owns(state, user, schema)) return true;
  const auto found = find(state.users, user);
  return found && ((schema.everybody | found->granted(schema.id)) & SchemaDef::kCreate) != 0;
}

bool owns(const State& state, std::string_view user, const SchemaDef& schema) {
  const auto found = find(state.users, user);
  return !state.requires_login() || (found && found->has(Right::kAdmin, schema.id));
}

void for_each_new_key(const State& before, const State& after,
                      const std::function<void(uint32_t, std::string_view, std::string_view)>& visit) {
  const auto compare = [&](const auto& old_defs, const auto& defs) {
    if (old_defs == defs) return;
    std::map<uint32_t, std::string_view> old_keys;
    for (const auto& [key, def] : old_defs) old_keys[def->id] = key;
    for (const auto& [key, def] : defs) {
      if (old_keys[def->id] != key && after.id_of(key)) visit(def->id, old_keys[def->id], key);
    }
  };
  compare(before.tables, after.tables);
  compare(before.reference_tables, after.reference_tables);
  compare(before.plain_views, after.plain_views);
  after.views.for_each_change_since(before.views, [&](const Views::Ptr& old, const Views::Ptr& view) {
    const std::string_view old_key = old ? std::string_view(old->name) : "";
    if (view && view->name != old_key) visit(view->id, old_key, view->name);
  });
}

std::set<uint32_t> usage_taken(const State& before, const State& after) {
  std::set<uint32_t> ids;
  if (!after.requires_login()) return ids;
  for (const auto& [name, old] : before.schemas) {
    if (old == find(after.schemas, name)) continue;
    const auto schema = find(after.schemas, old->id);
    if (schema && (old->everybody & ~schema->everybody & SchemaDef::kUsage) != 0) ids.insert(old->id);
  }
  if (before.schemas == after.schemas && after.schemas.size() == 1) return ids;
  for_each_new_key(before, after, [&](uint32_t id, std::string_view old_key, std::string_view key) {
    if (!old_key.empty() && schema_of(before, old_key)->id != schema_of(after, key)->id) ids.insert(id);
  });
  return ids;
}

void quote_names(State& state) {
  const State with_schemas{.layout = 8};
  change_keys(state, [&](const std::string& name) {
    std::string key = key_of(with_schemas, {.name = name});
    if (key != name) state.unquoted_names.insert(name);
    return key;
  });
}

void unquote_names(State& shown) {
  const State whole = shown;
  const auto bare = [&](const std::string& key) {
    const QualifiedName parts = parts_of(whole, key);
    return parts.schema == kPublic && !whole.has_relation(parts.name) ? parts.name : key;
  };
  change_keys(shown, bare, false);
}

void apply_change(State& state, const CreateSchema& create) {
  check_name_is_free(state, create.name);
  if (state.schemas.size() >= kSchemasMax)
    throw Error(sqlstate::kLimitExceeded, "a cluster can have {} schemas", kSchemasMax);
  const uint32_t id = state.next_id++;
  put(state.schemas, {id, create.name, create.everybody});
  if (!create.owner.empty()) set_owner(state, id, create.owner);
}

void apply_change(State& state, const AlterSchema& alter) {
  SchemaDef schema = existing_schema(state, alter.id);
  if (alter.name) {
    check_name_is_free(state, *alter.name);
    for (const auto& [key, table] : state.tables) {
      if (parts_of(state, key).schema == schema.name) table->check_is_whole();
    }
    change_keys(state, [&](const std::string& key) {
      const QualifiedName parts = parts_of(state, key);
      return parts.schema == schema.name ? key_of(state, {*alter.name, parts.name}) : key;
    });
    state.schemas.erase(std::exchange(schema.name, *alter.name));
  }
  schema.everybody = (schema.everybody | alter.granted_to_all) & ~alter.revoked_from_all;
  put(state.schemas, std::move(schema));
  if (alter.owner) set_owner(state, alter.id, *alter.owner);
}

void apply_change(State& state, const DropSchema& drop) {
  const SchemaDef schema = existing_schema(state, drop.id);
  if (const auto left = relations_in(state, schema.name); !left.empty()) {
    throw Error(sqlstate::kHasDependents, "cannot drop schema {} because {} depends on it; use CASCADE",
                schema.name, left.begin()->second);
  }
  state.schemas.erase(schema.name);
  if (schema.id != SchemaDef::kFirstPublicId) return;
  // The right to create just views was on that schema. A restore would give it for the next one.
  state.all_create_views = false;
  for (const auto& [name, user] : auto(state.users)) {
    if (!user->creates_views) continue;
    User edited = *user;
    edited.creates_views = false;
    put(state.users, std::move(edited));
  }
}

void apply_change(State& state, const SetComments& set) {
  if (!state.name_of(set.id) && !find(state.schemas, set.id))
    throw Error(sqlstate::kUndefinedTable, "what the comment is on has been dropped");
  const size_t bytes_before = comment_bytes(state);
  const auto old = state.comments.extract(set.id);
  Comments comments = old ? *old.mapped() : Comments();
  for (const auto& [column, text] : set.comments) {
    if (text.size() > kCommentBytesMax)
      throw Error(sqlstate::kLimitExceeded, "a comment can have {} KiB", kCommentBytesMax >> 10);
    comments[column] = text;
    if (text.empty() || (column > 0 && is_dropped_column(state, set.id, column - 1))) comments.erase(column);
  }
  if (!comments.empty()) state.comments[set.id] = std::make_shared<const Comments>(std::move(comments));
  if (comment_bytes(state) > std::max(bytes_before, kAllCommentBytesMax))
    throw Error(sqlstate::kLimitExceeded, "comments would together exceed {} MiB", kAllCommentBytesMax >> 20);
}

}  // namespace millrace::catalog
