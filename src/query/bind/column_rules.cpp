#include "query/bind/column_rules.h"

#include "query/bind/level.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr size_t kValueBytesMax = 1024;

Expr bind_text(Binder binder, const std::string& sql, Type type) {
  binder.environment.parameters.emplace();
  binder.binds_lone_expression = true;
  const Statement select = Statement::parse(fmt::format("SELECT ({}\n)", sql)).at(0);
  Level level{.binder = binder};
  Expr value;
  try {
    value = bind_expr(level, *select.tree().select_stmt->target_list[0]->res_target->val,
                      {"DEFAULT expressions"});
  } catch (const Error& error) {
    refuse_if(error.is(code::kUndefinedColumn), "a column in a DEFAULT");
    throw;
  }
  refuse_if(!level.subqueries.empty() || !level.scalars.empty(), "a subquery in a DEFAULT");
  return expr::assign(std::move(value), type, binder.environment.context);
}

// Without the statement's parameters, which may be many.
Environment session_of(const Environment& environment) {
  return {.catalog = environment.catalog,
          .virtual_tables = environment.virtual_tables,
          .user = environment.user,
          .pid = environment.pid,
          .settings = environment.settings,
          .context = environment.context};
}

std::optional<Expr> same_in_any_session(const Environment& environment, const std::string& sql, Type type) {
  Binder timeless{.environment = session_of(environment), .defines_transform = true};
  timeless.environment.context.now.reset();
  try {
    return bind_text(std::move(timeless), sql, type);
  } catch (const Error&) {
    return std::nullopt;
  }
}

Expr within_length(const Expr& text, uint32_t length) {
  const Expr limit = expr::constant(expr::kInteger, static_cast<int32_t>(length));
  const Expr exceeds = expr::call(">", {expr::call("length", {expr::call("rtrim", {text})}), limit});
  return expr::call("case", {exceeds, expr::failure(expr::kText, too_long_for_varchar(length)),
                             expr::call("left", {text, limit})});
}

}  // namespace

void set_default(const Environment& environment, std::string sql, Type type, ColumnRule& rule) {
  const Expr value = bind_text({session_of(environment)}, sql, type);
  if (value.value && value.value->size() > kValueBytesMax)
    throw Error(sqlstate::kLimitExceeded, "the value of a DEFAULT can have {} bytes", kValueBytesMax);
  if (value.is_constant() && same_in_any_session(environment, sql, type)) {
    if (value.is_null()) return;
    rule.default_value = expr::repeat(value);
  }
  rule.default_sql = std::move(sql);
}

Expr bind_default(const Environment& environment, std::string_view table, uint32_t column, Type type) {
  const auto reference = catalog::find(environment.catalog->reference_tables, table);
  const partition::TablePtr stream = environment.catalog->stream_table(table);
  if (!reference && !stream) return expr::null(type);
  return bind_default(environment, rule_of(reference ? reference->rules : stream->rules, column), type);
}

Expr bind_default(const Environment& environment, const ColumnRule& rule, Type type) {
  if (rule.default_value) return expr::constant(*rule.default_value);
  return rule.default_sql.empty() ? expr::null(type)
                                  : bind_text({session_of(environment)}, rule.default_sql, type);
}

void add_length_limits(Plan& rows, const ColumnRules& rules, uint32_t first) {
  Project fitted{rows.columns()};
  for (const auto& [column, rule] : rules) {
    if (rule.length_max)
      fitted.values[first + column] = within_length(rows.column(first + column), *rule.length_max);
  }
  if (fitted.values != rows.columns()) rows.add(std::move(fitted));
}

}  // namespace millrace::query
