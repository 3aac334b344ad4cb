#include "query/bind/catalog_functions.h"

#include "expr/rewrite.h"
#include "expr/types.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// Each query gives the values to look for, and then the answer.

struct ObjectType {
  std::string_view name;
  std::string_view noun;
  std::string_view missing_code;
  std::string_view oid_by_name;  // The names are spelled as by "quoted parts".
  std::string_view name_by_oid;
};

constexpr ObjectType kObjectTypes[] = {
    {"regclass", "relation", sqlstate::kUndefinedTable,
     "SELECT quote_ident(nspname) || '.' || quote_ident(relname), c.oid "
     "FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace "
     "UNION ALL SELECT quote_ident(relname), oid FROM pg_catalog.pg_class WHERE relvisible",
     "SELECT c.oid, CASE WHEN relvisible THEN '' ELSE quote_ident(nspname) || '.' END || "
     "quote_ident(relname) "
     "FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace"},
    {"regnamespace", "schema", sqlstate::kUndefinedSchema,
     "SELECT quote_ident(nspname), oid FROM pg_catalog.pg_namespace",
     "SELECT oid, quote_ident(nspname) FROM pg_catalog.pg_namespace"},
    {"regrole", "role", code::kUndefinedObject, "SELECT quote_ident(rolname), oid FROM pg_catalog.pg_roles",
     "SELECT oid, quote_ident(rolname) FROM pg_catalog.pg_roles UNION SELECT 10, 'millrace'"},
};

struct Function {
  std::string_view name;
  size_t arguments;
  std::string_view query;
};

constexpr Function kFunctions[] = {
    {"obj_description", 1, "SELECT objoid, description FROM pg_catalog.pg_description WHERE objsubid = 0"},
    {"obj_description", 2,
     "SELECT objoid, relname, description FROM pg_catalog.pg_description "
     "JOIN pg_catalog.pg_class ON oid = classoid WHERE objsubid = 0"},
    {"col_description", 2, "SELECT objoid, objsubid, description FROM pg_catalog.pg_description"},
    {"pg_get_userbyid", 1, "SELECT oid, rolname FROM pg_catalog.pg_roles UNION SELECT 10, 'millrace'"},
    {"pg_table_is_visible", 1, "SELECT oid, relvisible FROM pg_catalog.pg_class"},
};

struct Object {
  const ObjectType& type;
  const Node& value;
  bool may_be_missing = false;
};

std::optional<Object> object_in(const Node& node) {
  const auto is_named = [](Nodes parts, std::string_view prefix, const ObjectType& type) {
    const std::string_view name = parts.back()->string->sval;
    return name.starts_with(prefix) && name.substr(prefix.size()) == type.name && builtin_name(parts) == name;
  };
  for (const ObjectType& type : kObjectTypes) {
    if (is(&node, PG_QUERY__NODE__NODE_TYPE_CAST) && node.type_cast->type_name->n_array_bounds == 0 &&
        is_named(MILLRACE_LIST(*node.type_cast->type_name, names), "", type))
      return Object{type, *node.type_cast->arg};
    if (is(&node, PG_QUERY__NODE__NODE_FUNC_CALL) && node.func_call->n_args == 1 && !node.func_call->over &&
        is_named(MILLRACE_LIST(*node.func_call, funcname), "to_", type))
      return Object{type, *node.func_call->args[0], true};
  }
  return std::nullopt;
}

// A subquery for the answer in the row of `query` that has `keys`. Those were bound at `inner`, a level
// without names directly inside `level`.
Expr look_up(Level& level, Level& inner, std::string_view query, std::vector<Expr> keys) {
  const Statement statement = Statement::parse(query).at(0);
  level.binder.note_copy(query.size());
  Plan rows = bind_select(level.binder, nullptr, *statement.tree().select_stmt).close().plan;
  const Expr answer = rows.column(keys.size());
  for (uint32_t column = 0; Expr& key : keys) key = inner.call("=", {rows.column(column++), std::move(key)});
  add_filter(inner, rows, expr::conjunction(std::move(keys)));
  rows.add(Project{{answer}});
  add_scalars(inner, rows);
  return as_scalar_subquery(level, std::move(rows));
}

Expr oid_of(Level& level, const Object& given, Clause clause) {
  refuse_if_stored(level, given.type.name);
  if (const std::optional<Object> object = object_in(given.value)) return oid_of(level, *object, clause);
  // It is bound twice, which doubles the work at every level of nesting.
  level.binder.note_copy(spelling_of(given.value.base).size());
  Expr value = bind_expr(level, given.value, clause);
  if (!value.untyped && value.type != expr::kText) return expr::assign(std::move(value), expr::kBigint);
  if (!given.may_be_missing && value.value && !value.value->empty() &&
      value.value->find_first_not_of("0123456789") == std::string::npos)
    return expr::cast(std::move(value), expr::kBigint);

  Level inner{.binder = level.binder, .outer = &level};
  Expr oid = look_up(level, inner, given.type.oid_by_name,
                     {inner.call("quoted parts", {bind_expr(inner, given.value, {given.type.name})})});
  if (given.may_be_missing) return oid;
  return level.call(
      "coalesce", {std::move(oid), level.call("missing object",
                                              {expr::text(std::string(given.type.missing_code)),
                                               expr::text(std::string(given.type.noun)), std::move(value)})});
}

}  // namespace

void refuse_if_stored(const Level& level, std::string_view name) {
  const Binder& binder = level.binder;
  refuse_if(binder.defines_materialized_view || binder.depth_in_views > 0 || binder.defines_transform ||
                binder.binds_lone_expression,
            fmt::format("{} in a view, a policy or another stored definition", name));
}

bool is_object(const Node& node) { return object_in(node).has_value(); }

Expr bind_object_name(Level& level, const Node& object, Clause clause) {
  const Object given = object_in(object).value();
  Level inner{.binder = level.binder, .outer = &level};
  Expr name = look_up(level, inner, given.type.name_by_oid, {oid_of(inner, given, {given.type.name})});
  if (given.may_be_missing) return name;
  // As in PostgreSQL, an OID that nothing has is shown as it is.
  Expr number = expr::cast(oid_of(level, given, clause), expr::kText);
  return level.call("coalesce", {std::move(name), std::move(number)});
}

Expr bind_oid(Level& level, const Node& value, const Node& like, Clause clause) {
  return oid_of(level, {object_in(like).value().type, value}, clause);
}

std::optional<Expr> bind_catalog_function(Level& level, std::string_view name, Nodes args) {
  const auto* function = std::ranges::find_if(
      kFunctions, [&](const Function& each) { return each.name == name && each.arguments == args.size(); });
  if (function == std::end(kFunctions)) return std::nullopt;
  refuse_if_stored(level, name);
  Level inner{.binder = level.binder, .outer = &level};
  std::vector<Expr> keys;
  for (const Node* arg : args)
    keys.push_back(is_object(*arg) ? bind_oid(inner, *arg, *arg, {name}) : bind_expr(inner, *arg, {name}));
  return look_up(level, inner, function->query, std::move(keys));
}

}  // namespace millrace::query
