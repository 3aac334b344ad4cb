#include "query/bind/policies.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/finalized.h"
#include "catalog/model/logins.h"
#include "catalog/model/roles.h"
#include "catalog/model/row_security.h"
#include "expr/rewrite.h"
#include "query/parse/errors.h"
#include "query/parse/tokens.h"

namespace millrace::query {
namespace {

using catalog::RowCondition;

// It has the zone of the session that gave it. A view's cannot ask for the time or for settings, since a
// subscription would go on by the answer that it got at its start.
Expr bind_one(const Environment& reader, uint32_t relation, const RowCondition& condition) {
  const std::shared_ptr<const catalog::State> state = reader.whole_catalog();
  const catalog::Views::Ptr view = state->views.find(relation);
  Binder binder{{.catalog = state,
                 .virtual_tables = reader.virtual_tables,
                 .user = reader.user,
                 .pid = reader.pid,
                 .settings = reader.settings,
                 .context = {.zone = condition.zone,
                             .now = view ? std::nullopt : reader.context.now,
                             .date_order = date_order_in(condition.date_style),
                             .into_transaction = reader.context.into_transaction,
                             .has_used_now = reader.context.has_used_now}}};
  const Schema& columns = catalog::columns_of(*state, relation);
  return bind_row_filter(binder, parse_row_filter(sql_of(condition, columns)), "", columns, "a policy");
}

// Finds what a condition's tree names.
class Mentions {
 public:
  Mentions(std::string relation, const Schema& columns) : relation_(std::move(relation)), columns_(columns) {}

  void walk(const ProtobufCMessage& tree) {
    refuse_if(tree.descriptor == &pg_query__sub_link__descriptor,
              "a subquery in a policy (give the policy TO a role, or use current_user or pg_has_role)");
    if (tree.descriptor == &pg_query__column_ref__descriptor)
      return note(reinterpret_cast<const PgQuery__ColumnRef&>(tree));
    if (tree.descriptor == &pg_query__func_call__descriptor)
      note(reinterpret_cast<const PgQuery__FuncCall&>(tree));
    for_each_child(tree, std::bind_front(&Mentions::walk, this));
  }

  std::map<size_t, uint32_t> columns;  // By their places in the text.
  bool asks_for_roles = false;

 private:
  void note(const PgQuery__ColumnRef& reference) {
    const Nodes fields = MILLRACE_LIST(reference, fields);
    refuse_if(!is(fields.back(), PG_QUERY__NODE__NODE_STRING), "* in a policy");
    const std::vector<std::string> parts = strings_of(fields);
    if (parts.size() > 1 && parts[parts.size() - 2] != relation_) {
      throw Error(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                  parts[parts.size() - 2]);
    }
    columns[reference.location] = listed_columns(columns_, {parts.back()}).front();
  }

  // Only a change of the reader's own roles ends a running query.
  void note(const PgQuery__FuncCall& call) {
    if (builtin_name(MILLRACE_LIST(call, funcname)) != "pg_has_role") return;
    asks_for_roles = true;
    if (call.n_args != 3) return;
    constexpr std::array kOfUser{"current_user", "session_user", "current_role", "user"};
    refuse_if(!is(call.args[0], PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION) ||
                  std::ranges::count(kOfUser, column_name_for(*call.args[0])) == 0,
              "pg_has_role of anybody but current_user in a policy");
  }

  std::string relation_;
  const Schema& columns_;
};

bool is_true(const Node& node) {
  return is(&node, PG_QUERY__NODE__NODE_A_CONST) &&
         node.a_const->val_case == PG_QUERY__A__CONST__VAL_BOOLVAL && node.a_const->boolval->boolval;
}

// Every member inherits, so both privileges mean the same.
void check_role_privileges(const std::string& given) {
  for (const absl::string_view part : absl::StrSplit(given, ',')) {
    const std::string word = absl::AsciiStrToUpper(absl::StripAsciiWhitespace(part));
    refuse_if(word.ends_with(" OPTION"), "WITH ADMIN OPTION or WITH GRANT OPTION in pg_has_role");
    if (word != "MEMBER" && word != "USAGE")
      throw Error(sqlstate::kInvalidParameter, "unrecognized privilege type: \"{}\"", std::string(part));
  }
}

}  // namespace

std::optional<Expr> require_rows(Binder& binder, uint32_t relation, std::string_view name) {
  const Environment& environment = binder.environment;
  const std::vector<catalog::Restriction> restrictions = environment.restrictions_on(relation);
  // A materialized view is computed once for all its readers.
  if (restrictions.empty() || binder.defines_materialized_view) {
    environment.require(Right::kRead, relation, name);
    return std::nullopt;
  }
  environment.require_grant(Right::kRead, relation, name);
  if (environment.settings.show("row_security") == "off") {
    throw Error(sqlstate::kNotAllowed, "query would be affected by row-level security policy for \"{}\"",
                name);
  }
  binder.hides_rows = true;
  std::vector<Expr> terms;
  terms.reserve(restrictions.size());
  for (const catalog::Restriction& restriction : restrictions)
    terms.push_back(bind_restriction(environment, restriction));
  Expr condition = expr::conjunction(std::move(terms));
  binder.note_copy(condition);
  return condition;
}

void keep_visible(Relation& rows, Plan all, Expr condition, uint32_t appended) {
  if (uses_only(condition, 0, rows.plan.width() - appended)) all = rows.plan;
  const size_t ops_before = all.ops.size();
  all.add(Filter{std::move(condition)});
  all.add(Filter{expr::boolean(true), true});
  if (all.width() > rows.plan.width()) {
    Project known{all.columns()};
    known.values.erase(known.values.begin() + (rows.plan.width() - appended), known.values.end() - appended);
    all.add(std::move(known));
  }
  rows.scope.policy_ops = all.ops.size() - ops_before;
  rows.plan = std::move(all);
}

Expr bind_restriction(const Environment& environment, const catalog::Restriction& restriction) {
  const auto bind_all = [&](const std::set<RowCondition>& conditions) {
    std::vector<Expr> terms;
    terms.reserve(conditions.size() + 1);
    for (const RowCondition& condition : conditions)
      terms.push_back(bind_one(environment, restriction.relation, condition));
    return terms;
  };
  if (restriction.permissive.empty()) return expr::boolean(false);
  std::vector<Expr> terms = bind_all(restriction.restrictive);
  terms.push_back(expr::call("or", bind_all(restriction.permissive)));
  return expr::conjunction(std::move(terms));
}

RowCondition define_condition(const Environment& environment, uint32_t relation, const Statement& statement,
                              const Node& condition) {
  const catalog::State& state = *environment.catalog;
  Mentions mentions(parts_of(state, *state.name_of(relation)).name, catalog::columns_of(state, relation));
  mentions.walk(condition.base);
  const std::string source(statement.source());
  const Tokens tokens(source);
  auto [copied, end] = tokens.using_from(statement.text().data() - statement.source().data());
  RowCondition defined{.zone = environment.context.zone,
                       .date_style = environment.settings.show("DateStyle"),
                       .is_true = is_true(condition),
                       .asks_for_roles = mentions.asks_for_roles};
  const partition::TablePtr table = catalog::find(state.tables, relation);
  for (const auto& [place, column] : mentions.columns) {
    refuse_if(table && table->options.column_of_fields() == column,
              "a policy on the open column, whose fields can become columns of their own,");
    defined.texts.push_back(source.substr(copied, place - copied));
    defined.columns.push_back(column);
    copied = tokens.name_at(place).end;
  }
  defined.texts.push_back(source.substr(copied, end - copied));
  bind_one(environment, relation, defined);
  return defined;
}

std::string sql_of(const RowCondition& condition, const Schema& columns) {
  std::string sql = condition.texts.front();
  for (size_t i = 0; i < condition.columns.size(); ++i) {
    // A name that had quotes may stand right against a keyword.
    const auto is_in_word = [](char c) { return absl::ascii_isalnum(c) || c == '_'; };
    const std::string& next = condition.texts[i + 1];
    if (!sql.empty() && is_in_word(sql.back())) sql += ' ';
    sql += quote_name(columns.at(condition.columns[i]).name);
    if (!next.empty() && is_in_word(next.front())) sql += ' ';
    sql += next;
  }
  return sql;
}

void check_takes_policies(const catalog::ViewDef& view) {
  refuse_if(window::parse_plan(view.plan).top.has_value(),
            "row-level security on a view with a top N, whose ranks would tell of hidden rows,");
}

void check_takes(const catalog::ViewDef& view, const RowCondition& condition) {
  check_takes_policies(view);
  if (view.is_of_rows()) return;
  const window::ViewPlan plan = window::parse_plan(view.plan);
  for (const uint32_t column : condition.columns) {
    if (uses_only(plan.outputs.at(column), 0, window::ViewPlan::kFirstKey + plan.keys.size())) continue;
    throw Error(sqlstate::kUnsupported, R"(a policy of view "{}" may name only its keys, and "{}" is none)",
                view.name, view.columns[column].name);
  }
}

Expr bind_has_role(Level& level, Nodes args, Clause clause) {
  Binder& binder = level.binder;
  refuse_until_finalized("pg_has_role");
  refuse_if(binder.defines_materialized_view || binder.defines_transform,
            "pg_has_role in a materialized view or a transform");
  if (args.size() != 2 && args.size() != 3)
    throw Error(code::kUndefinedFunction, "the arguments of pg_has_role are ([user,] role, privilege)");
  const std::optional<Expr> user = args.size() == 2 ? expr::text(binder.environment.user)
                                                    : binder.constant(*args[0], expr::kText, "pg_has_role");
  const std::optional<Expr> privilege = binder.constant(*args.back(), expr::kText, "pg_has_role");
  Expr role = typed(bind_expr(level, *args[args.size() - 2], clause));
  refuse_if(role.type != expr::kText, "pg_has_role of anything but a role's name");
  binder.infer_parameters(role);
  if (!user || !privilege || user->is_null() || privilege->is_null()) return expr::null(expr::kBoolean);
  check_role_privileges(*privilege->value);

  const std::shared_ptr<const catalog::State> state = binder.environment.whole_catalog();
  const auto check_exists = [&](const std::string& name) {
    if (state->requires_login() && !state->users.contains(name)) catalog::existing_user(*state, name);
  };
  check_exists(*user->value);
  if (role.is_constant() && !role.is_null()) check_exists(*role.value);
  if (state->allows(*user->value, Right::kAdmin))
    return level.call("case", {level.call("is not null", {std::move(role)}), expr::boolean(true)});
  std::vector<Expr> tested{std::move(role)};
  for (const catalog::User* own : catalog::roles_of(*state, *user->value))
    tested.push_back(expr::text(own->name));
  return level.call("in", std::move(tested));
}

}  // namespace millrace::query
