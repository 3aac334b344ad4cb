#include "query/command/audited_actions.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "query/bind/names.h"

namespace millrace::query {
namespace {

using Actions = std::vector<audit::Action>;

// Gives the keys of the relations that a statement names. Until it is bound, they are taken as written.
class Keys {
 public:
  explicit Keys(const Environment* environment) : environment_(environment) {}

  std::string of(const PgQuery__RangeVar* relation, bool is_new = false) const {
    if (relation == nullptr) return "";
    const bool is_temporary = std::string_view(relation->relpersistence) == "t";
    return of({is_temporary ? std::string(kTemporarySchema) : relation->schemaname, relation->relname},
              is_new);
  }

  std::string of(const QualifiedName& name, bool is_new = false) const {
    static const catalog::State kWithSchemas{.layout = 8};
    try {
      if (environment_ != nullptr)
        return is_new ? new_key(*environment_, name) : existing_key(*environment_, name);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the statement tells of that itself.
    }
    return key_of(environment_ != nullptr ? *environment_->catalog : kWithSchemas, name);
  }

  // Of the first `count` parts.
  std::string of(Nodes parts, size_t count) const {
    const auto is_name = [](const Node* part) { return is(part, PG_QUERY__NODE__NODE_STRING); };
    if (count == 0 || !std::ranges::all_of(parts, is_name)) return "";
    return of({count > 1 ? parts[count - 2]->string->sval : "", parts[count - 1]->string->sval});
  }

 private:
  const Environment* environment_;
};

std::string name_of(const PgQuery__RoleSpec* role) {
  if (role == nullptr) return "";
  if (role->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING) return role->rolename;
  return role->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC ? "PUBLIC" : "CURRENT_USER";
}

std::string name_of(const Node* node) {
  switch (node != nullptr ? node->node_case : PG_QUERY__NODE__NODE__NOT_SET) {
    case PG_QUERY__NODE__NODE_STRING:
      return node->string->sval;
    case PG_QUERY__NODE__NODE_ROLE_SPEC:
      return name_of(node->role_spec);
    case PG_QUERY__NODE__NODE_DEF_ELEM:
      return node->def_elem->defname;
    case PG_QUERY__NODE__NODE_ACCESS_PRIV:
      return node->access_priv->priv_name;
    default:
      return "";
  }
}

std::string object_in(const Node* node, const Keys& keys) {
  if (is(node, PG_QUERY__NODE__NODE_LIST)) return keys.of(items_of(*node), items_of(*node).size());
  if (is(node, PG_QUERY__NODE__NODE_RANGE_VAR)) return keys.of(node->range_var);
  if (is(node, PG_QUERY__NODE__NODE_VACUUM_RELATION)) return keys.of(node->vacuum_relation->relation);
  return name_of(node);
}

std::string listed(Nodes nodes) {
  std::vector<std::string> names;
  for (const Node* node : nodes) names.push_back(name_of(node));
  return fmt::format("{}", fmt::join(names, ", "));
}

Actions one(std::string name, std::string object, std::string detail = "") {
  return {{std::move(name), std::move(object), std::move(detail)}};
}

Actions each(const Keys& keys, const std::string& name, Nodes objects, const std::string& detail = "") {
  if (objects.empty()) return one(name, "", detail);
  Actions actions;
  for (const Node* object : objects)
    actions.push_back({name, object_in(object, keys), detail.substr(0, audit::kDetailBytesMax + 1)});
  return actions;
}

std::string on_kind(std::string_view verb, PgQuery__ObjectType type) {
  static const std::map<PgQuery__ObjectType, std::string_view> kKinds{
      {PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA, "SCHEMA"},
      {PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, "TABLE"},
      {PG_QUERY__OBJECT_TYPE__OBJECT_VIEW, "VIEW"},
      {PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW, "MATERIALIZED VIEW"},
      {PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION, "PUBLICATION"}};
  return kKinds.contains(type) ? fmt::format("{} {}", verb, kKinds.at(type)) : std::string(verb);
}

// Such as "password, nosuperuser, in role staff".
std::string role_options(Nodes options, bool adds_members) {
  std::vector<std::string> words;
  for (const Node* option : options) {
    const std::string name = option->def_elem->defname;
    const Node* value = option->def_elem->arg;
    if (is(value, PG_QUERY__NODE__NODE_LIST)) {
      words.push_back(fmt::format("{} {}",
                                  name == "addroleto" ? "in role"
                                  : adds_members      ? "add"
                                                      : "drop",
                                  listed(items_of(*value))));
    } else {
      const bool is_off = is(value, PG_QUERY__NODE__NODE_BOOLEAN) && !value->boolean->boolval;
      words.push_back((is_off ? "no" : "") + (name == "canlogin" ? "login" : name));
    }
  }
  return fmt::format("{}", fmt::join(words, ", "));
}

// Such as "add phase; set lateness, zone".
Actions actions_of(const PgQuery__AlterTableStmt& alter, const Keys& keys) {
  static const std::map<PgQuery__AlterTableType, std::string> kRowSecurity{
      {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity, "enable"},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DisableRowSecurity, "disable"},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity, "force"},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_NoForceRowSecurity, "no force"}};
  bool sets_retention = false;
  std::vector<std::string> parts;
  for (const Node* node : MILLRACE_LIST(alter, cmds)) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn) {
      parts.push_back(fmt::format("add {}", command.def->column_def->colname));
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn) {
      const bool cascades = command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
      parts.push_back(fmt::format("drop {}{}", command.name, cascades ? " cascade" : ""));
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions) {
      const Nodes given = items_of(*command.def);
      std::vector<Node*> options(given.begin(), given.end());
      sets_retention |=
          std::erase_if(options, [](const Node* option) { return name_of(option) == "retention"; }) > 0;
      if (!options.empty()) parts.push_back("set " + listed(options));
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) {
      parts.push_back("owner to " + name_of(command.newowner));
    } else if (const auto change = kRowSecurity.find(command.subtype); change != kRowSecurity.end()) {
      parts.push_back(change->second + " row level security");
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions) {
      parts.push_back("reset " + listed(items_of(*command.def)));
    }
  }
  const std::string name = on_kind("ALTER", alter.objtype);
  Actions actions;
  if (!parts.empty() || !sets_retention)
    actions.push_back({name, keys.of(alter.relation), fmt::format("{}", fmt::join(parts, "; "))});
  if (sets_retention) actions.push_back({name, keys.of(alter.relation), std::string(kSetsRetention)});
  return actions;
}

Actions actions_of(const PgQuery__GrantStmt& grant, const Keys& keys) {
  const std::string_view scope = grant.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA
                                     ? " on all tables"
                                 : grant.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA ? " on schema"
                                                                                         : "";
  return each(
      keys, grant.is_grant ? "GRANT" : "REVOKE", MILLRACE_LIST(grant, objects),
      fmt::format("{}{} {} {}", grant.n_privileges == 0 ? "all" : listed(MILLRACE_LIST(grant, privileges)),
                  scope, grant.is_grant ? "to" : "from", listed(MILLRACE_LIST(grant, grantees))));
}

Actions actions_of(const PgQuery__GrantRoleStmt& grant, const Keys& keys) {
  return each(keys, grant.is_grant ? "GRANT ROLE" : "REVOKE ROLE", MILLRACE_LIST(grant, granted_roles),
              (grant.is_grant ? "to " : "from ") + listed(MILLRACE_LIST(grant, grantee_roles)));
}

Actions actions_of(const PgQuery__RenameStmt& rename, const Keys& keys) {
  if (rename.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA)
    return one("ALTER SCHEMA", rename.subname, fmt::format("rename to {}", rename.newname));
  if (rename.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_POLICY)
    return one("ALTER POLICY", keys.of(rename.relation),
               fmt::format("rename {} to {}", rename.subname, rename.newname));
  const bool is_column = rename.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  return one(
      on_kind("ALTER", is_column ? rename.relation_type : rename.rename_type), keys.of(rename.relation),
      fmt::format("rename {}{}to {}", rename.subname, *rename.subname != '\0' ? " " : "", rename.newname));
}

// Such as "own_district to north". Its condition has values, and is left out.
Actions of_policy(std::string action, const auto& policy, const Keys& keys) {
  return one(std::move(action), keys.of(policy.table),
             fmt::format("{}{}{}", policy.policy_name, policy.n_roles > 0 ? " to " : "",
                         listed(MILLRACE_LIST(policy, roles))));
}

Actions actions_of(const PgQuery__DropStmt& drop, const Keys& keys) {
  if (drop.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_POLICY) {
    const Nodes parts = items_of(*drop.objects[0]);
    return one("DROP POLICY", keys.of(parts, parts.size() - 1), name_of(parts.back()));
  }
  return each(keys, on_kind("DROP", drop.remove_type), MILLRACE_LIST(drop, objects),
              drop.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE ? "cascade" : "");
}

Actions actions_of(const PgQuery__CreateSchemaStmt& create) {
  const std::string owner = name_of(create.authrole);
  return one("CREATE SCHEMA", *create.schemaname != 0 ? create.schemaname : owner,
             owner.empty() ? "" : "owner " + owner);
}

Actions actions_of(const PgQuery__CommentStmt& comment, const Keys& keys) {
  if (comment.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN)
    return one("COMMENT", object_in(comment.object, keys),
               comment.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA ? "on schema" : "");
  const Nodes parts = items_of(*comment.object);
  return one("COMMENT", keys.of(parts, parts.size() - 1), "on column " + name_of(parts.back()));
}

Actions actions_of(const PgQuery__AlterSystemStmt& alter) {
  const PgQuery__VariableSetStmt& set = *alter.setstmt;
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) return one("ALTER SYSTEM", "", "reset all");
  return one("ALTER SYSTEM", set.name,
             set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE ? "set" : "reset");
}

Actions actions_of(const PgQuery__CallStmt& call) {
  const std::string name = name_of(MILLRACE_LIST(*call.funccall, funcname).back());
  constexpr std::string_view kAudited[] = {"erase",        "seal",         "restate",
                                           "pause_merges", "confirm_time", "redate_erasures"};
  if (std::ranges::count(kAudited, name) == 0) return {};
  return one(absl::AsciiStrToUpper(name), "");
}

Actions actions_of(const PgQuery__InsertStmt& insert, const Keys& keys) {
  if (!insert.on_conflict_clause ||
      insert.on_conflict_clause->action != PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE)
    return {};
  return one("UPSERT", keys.of(insert.relation));
}

}  // namespace

Actions audited_actions(const Node& statement, const Environment* environment) {
  const Keys keys(environment);
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return actions_of(*statement.insert_stmt, keys);
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return one("UPDATE", keys.of(statement.update_stmt->relation));
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return one("DELETE", keys.of(statement.delete_stmt->relation));
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return each(keys, "TRUNCATE", MILLRACE_LIST(*statement.truncate_stmt, relations));
    case PG_QUERY__NODE__NODE_CALL_STMT:
      return actions_of(*statement.call_stmt);
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return each(keys, "VACUUM", MILLRACE_LIST(*statement.vacuum_stmt, rels));
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return one("CREATE TABLE", keys.of(statement.create_stmt->relation, true));
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return actions_of(*statement.alter_table_stmt, keys);
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return one(on_kind("CREATE", statement.create_table_as_stmt->objtype),
                 keys.of(statement.create_table_as_stmt->into->rel, true));
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return one("CREATE VIEW", keys.of(statement.view_stmt->view, true));
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return actions_of(*statement.rename_stmt, keys);
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
      return actions_of(*statement.create_schema_stmt);
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return one(on_kind("ALTER", statement.alter_owner_stmt->object_type),
                 name_of(statement.alter_owner_stmt->object),
                 "owner to " + name_of(statement.alter_owner_stmt->newowner));
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
      return one(on_kind("ALTER", statement.alter_object_schema_stmt->object_type),
                 keys.of(statement.alter_object_schema_stmt->relation),
                 fmt::format("set schema {}", statement.alter_object_schema_stmt->newschema));
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return actions_of(*statement.comment_stmt, keys);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return actions_of(*statement.drop_stmt, keys);
    case PG_QUERY__NODE__NODE_CREATE_POLICY_STMT:
      return of_policy("CREATE POLICY", *statement.create_policy_stmt, keys);
    case PG_QUERY__NODE__NODE_ALTER_POLICY_STMT:
      return of_policy("ALTER POLICY", *statement.alter_policy_stmt, keys);
    case PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT:
      return one("CREATE PUBLICATION", statement.create_publication_stmt->pubname);
    case PG_QUERY__NODE__NODE_ALTER_PUBLICATION_STMT:
      return one("ALTER PUBLICATION", statement.alter_publication_stmt->pubname);
    case PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT:
      return one("CREATE SUBSCRIPTION", statement.create_subscription_stmt->subname);
    case PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT:
      return one("ALTER SUBSCRIPTION", statement.alter_subscription_stmt->subname);
    case PG_QUERY__NODE__NODE_DROP_SUBSCRIPTION_STMT:
      return one("DROP SUBSCRIPTION", statement.drop_subscription_stmt->subname);
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return one("CREATE ROLE", statement.create_role_stmt->role,
                 role_options(MILLRACE_LIST(*statement.create_role_stmt, options), true));
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return one("ALTER ROLE", name_of(statement.alter_role_stmt->role),
                 role_options(MILLRACE_LIST(*statement.alter_role_stmt, options),
                              statement.alter_role_stmt->action > 0));
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      return one("ALTER ROLE", name_of(statement.alter_role_set_stmt->role),
                 statement.alter_role_set_stmt->setstmt->name);
    case PG_QUERY__NODE__NODE_ALTER_SYSTEM_STMT:
      return actions_of(*statement.alter_system_stmt);
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return each(keys, "DROP ROLE", MILLRACE_LIST(*statement.drop_role_stmt, roles));
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return actions_of(*statement.grant_stmt, keys);
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return actions_of(*statement.grant_role_stmt, keys);
    default:
      return {};
  }
}

}  // namespace millrace::query
