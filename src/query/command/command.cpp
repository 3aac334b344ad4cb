#include "query/command/command.h"

#include <absl/strings/ascii.h>

#include "query/command/erase.h"
#include "query/command/policies.h"
#include "query/command/publications.h"
#include "query/command/schemas.h"
#include "query/command/system_settings.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr size_t kWarningsMax = 64;

Task<ExecutionPtr> complete(Task<std::string> tag) { co_return completed(co_await tag); }

Task<ExecutionPtr> complete(Task<> work, std::string tag) {
  co_await work;
  co_return completed(std::move(tag));
}

template <class Tree>
Command definition(Binder& binder, const Tree& tree,
                   Task<std::string> (*run)(SessionState&, Binder&, const Tree&)) {
  binder.needs_confirmed_catalog = true;
  return {{}, [&binder, &tree, run](SessionState& session) { return complete(run(session, binder, tree)); }};
}

// Such as "CREATE INDEX".
std::string first_words(const Statement& statement) {
  const std::string_view text = statement.text();
  if (!absl::ascii_isalpha(text.front())) return describe(statement.tree());
  constexpr std::string_view kSpace = " \t\r\n(";
  std::string first = absl::AsciiStrToUpper(std::string(text.substr(0, text.find_first_of(kSpace))));
  if (first != "CREATE" && first != "ALTER" && first != "DROP") return first;
  const size_t second = text.find_first_not_of(kSpace, first.size());
  return fmt::format(
      "{} {}", first,
      absl::AsciiStrToUpper(std::string(text.substr(second, text.find_first_of(kSpace, second) - second))));
}

}  // namespace

void SessionState::warn(Error warning) {
  if (warnings.size() < kWarningsMax) warnings.push_back(std::move(warning));
}

void SessionState::notice_skipping(const Error& cause) {
  warn(Error(code::kNotice, "{}, skipping", cause.message()));
}

std::optional<Instant> SessionState::deadline(bool endless) const {
  std::optional<Duration> timeout = settings.timeout("statement_timeout");
  if (limits.statement_time && !endless)
    timeout = std::min(timeout.value_or(Duration::max()), *limits.statement_time);
  return timeout ? std::optional(engine.runtime().now() + *timeout) : std::nullopt;
}

void SessionState::renew_limits() {
  const CatalogPtr state = engine.catalog.state();
  if (std::exchange(limits_version, state->version) != state->version)
    limits = Limits::of(*state, login.user);
  settings.show_limits(limits.settings);  // A rollback may have brought back older ones.
}

Task<> SessionState::confirm_limits() {
  co_await engine.catalog.sync_if_out_of_touch();
  renew_limits();
}

Command changing(const Environment& environment, std::vector<catalog::Step> steps, std::string tag) {
  return {{}, [&environment, steps = std::move(steps), tag = std::move(tag)](SessionState& session) mutable {
            return complete(change_catalog(session, environment, std::move(steps)), tag);
          }};
}

std::vector<catalog::Step> with_owner(const Environment& environment, catalog::Step create, uint8_t rights) {
  std::vector<catalog::Step> steps{std::move(create)};
  if (!environment.catalog->allows(environment.user, Right::kAdmin)) {
    const uint8_t all = rights | catalog::bit(Right::kOwn);
    steps.emplace_back(catalog::Grant{environment.user, {catalog::next_draft_id(*environment.catalog)}, all});
  }
  return steps;
}

Command bind_command(Binder& binder, const Statement& statement) {
  const Node& node = statement.tree();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return select_command(binder, node);
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
      return explain_command(binder, *node.explain_stmt);
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return declare_command(binder, statement);
    case PG_QUERY__NODE__NODE_COPY_STMT:
      return copy_command(binder, *node.copy_stmt);
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return insert_command(binder, *node.insert_stmt);
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return update_command(binder, *node.update_stmt);
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return delete_command(binder, *node.delete_stmt);
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return truncate_command(binder, *node.truncate_stmt);
    case PG_QUERY__NODE__NODE_CALL_STMT:
      return call_command(binder, *node.call_stmt);
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return vacuum_command(binder, *node.vacuum_stmt);
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return definition(binder, statement, create_table);
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      if (sets_row_security(*node.alter_table_stmt))
        return definition(binder, *node.alter_table_stmt, set_row_security);
      return definition(binder, statement, alter_table);
    case PG_QUERY__NODE__NODE_CREATE_POLICY_STMT:
      return definition(binder, statement, create_policy);
    case PG_QUERY__NODE__NODE_ALTER_POLICY_STMT:
      return definition(binder, statement, alter_policy);
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      if (node.create_table_as_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
        return create_table_as_command(binder, *node.create_table_as_stmt);
      return definition(binder, statement, create_view);
    case PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT:
      return definition(binder, *node.refresh_mat_view_stmt, refresh_view);
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
      return definition(binder, *node.create_schema_stmt, create_schema);
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return definition(binder, *node.alter_owner_stmt, change_schema_owner);
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
      return definition(binder, *node.alter_object_schema_stmt, move_relation);
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return definition(binder, *node.comment_stmt, comment_on);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      if (node.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA)
        return definition(binder, *node.drop_stmt, drop_schemas);
      if (node.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_POLICY)
        return definition(binder, *node.drop_stmt, drop_policy);
      return definition(binder, *node.drop_stmt,
                        node.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION
                            ? drop_publications
                            : drop_relations);
    case PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT:
      return definition(binder, *node.create_publication_stmt, create_publication);
    case PG_QUERY__NODE__NODE_ALTER_PUBLICATION_STMT:
      return definition(binder, *node.alter_publication_stmt, alter_publication);
    case PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT:
      return definition(binder, statement, create_source);
    case PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT:
      return definition(binder, *node.alter_subscription_stmt, alter_source);
    case PG_QUERY__NODE__NODE_DROP_SUBSCRIPTION_STMT:
      return definition(binder, *node.drop_subscription_stmt, drop_source);
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return definition(binder, *node.create_role_stmt, create_user);
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return definition(binder, *node.alter_role_stmt, alter_user);
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      return definition(binder, *node.alter_role_set_stmt, alter_role_settings);
    case PG_QUERY__NODE__NODE_ALTER_SYSTEM_STMT:
      return definition(binder, *node.alter_system_stmt, alter_system);
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return definition(binder, *node.drop_role_stmt, drop_users);
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return definition(binder, *node.grant_stmt, grant);
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return definition(binder, *node.grant_role_stmt, grant_everywhere);
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      if (node.rename_stmt->rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_POLICY)
        return definition(binder, *node.rename_stmt, rename_policy);
      return definition(binder, *node.rename_stmt,
                        node.rename_stmt->rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA
                            ? rename_schema
                            : rename_relation);
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return create_plain_view_command(binder, statement);
    default:
      unsupported(first_words(statement));
  }
}

}  // namespace millrace::query
