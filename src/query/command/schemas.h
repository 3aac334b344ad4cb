// Schemas, owners and comments. Each statement changes the catalog, and returns its tag.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

Task<std::string> create_schema(SessionState& session, Binder& binder,
                                const PgQuery__CreateSchemaStmt& create);
Task<std::string> rename_schema(SessionState& session, Binder& binder, const PgQuery__RenameStmt& rename);
Task<std::string> change_schema_owner(SessionState& session, Binder& binder,
                                      const PgQuery__AlterOwnerStmt& alter);
Task<std::string> drop_schemas(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop);
Task<std::string> comment_on(SessionState& session, Binder& binder, const PgQuery__CommentStmt& comment);

// ALTER ... SET SCHEMA and ALTER ... OWNER TO, of a table or view.
Task<std::string> move_relation(SessionState& session, Binder& binder,
                                const PgQuery__AlterObjectSchemaStmt& alter);
Task<std::string> change_owner(SessionState& session, Binder& binder, const PgQuery__AlterTableStmt& alter);

// Throws unless it exists, and is not the system's.
std::shared_ptr<const catalog::SchemaDef> existing_schema(const catalog::State& state,
                                                          const std::string& name);
void require_owner(const Environment& environment, const catalog::SchemaDef& schema);
// Those that come with a table or view, beside Right::kOwn.
uint8_t rights_of_owner(const catalog::State& state, const std::string& key);
// The id of the relation with this key. Throws if it is of another kind. VIEW stands for both kinds of view.
uint32_t id_of_kind(const catalog::State& state, const std::string& key, PgQuery__ObjectType kind);

}  // namespace millrace::query
