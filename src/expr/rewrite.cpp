#include "expr/rewrite.h"

#include <algorithm>
#include <cctype>

#include "expr/resolve.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

bool is_control(const Expr& expr) {
  return expr.is_call("and") || expr.is_call("or") || expr.is_call("case") || expr.is_call("coalesce");
}

std::string upper(std::string text) {
  for (char& c : text) c = static_cast<char>(std::toupper(c));
  return text;
}

std::string constant_sql(const Expr& expr) {
  if (expr.is_null()) return "NULL";
  if (expr.type == kBoolean) return expr.as<uint8_t>() != 0 ? "TRUE" : "FALSE";
  std::string printed = format::to_text(repeat(expr), 0);
  if (is_number(expr.type)) return printed;
  std::string quoted = "'";
  for (const char c : printed) quoted.append(c == '\'' ? 2 : 1, c);
  return quoted + "'";
}

std::string join(std::span<const std::string> parts, std::string_view between) {
  std::string joined;
  for (const std::string& part : parts) joined.append(joined.empty() ? "" : between).append(part);
  return joined;
}

std::string call_sql(const Expr& expr, std::span<const std::string> args) {
  const std::string& name = expr.function;
  if (name == "cast") return fmt::format("{}::{}", args[0], expr.type.name());
  if (name == "not") return fmt::format("(NOT {})", args[0]);
  if (name == "in") return fmt::format("({} IN ({}))", args[0], join(args.subspan(1), ", "));
  if (name.starts_with("is ")) return fmt::format("({} {})", args[0], upper(name));
  if (name == "and" || name == "or") return fmt::format("({})", join(args, " " + upper(name) + " "));
  if (name == "case") {
    std::string sql = "CASE";
    for (size_t i = 0; i + 1 < args.size(); i += 2)
      sql += fmt::format(" WHEN {} THEN {}", args[i], args[i + 1]);
    return sql + (expr.args.back().is_null() ? " END" : fmt::format(" ELSE {} END", args.back()));
  }
  if (std::isalpha(name[0]) != 0) return fmt::format("{}({})", name, join(args, ", "));
  return args.size() == 1 ? fmt::format("({} {})", name, args[0])
                          : fmt::format("({} {} {})", args[0], name, args[1]);
}

}  // namespace

Expr rewrite(const Expr& expr, const std::function<std::optional<Expr>(const Expr&)>& replace) {
  if (auto replaced = replace(expr)) return std::move(*replaced);
  if (expr.kind != Expr::Kind::kCall) return expr;
  Expr rewritten = make_call(expr.function, expr.type, {});
  rewritten.args.reserve(expr.args.size());
  for (const Expr& arg : expr.args) rewritten.args.push_back(rewrite(arg, replace));
  return fold(std::move(rewritten));
}

void for_each_node(const Expr& expr, const std::function<void(const Expr&)>& visit) {
  visit(expr);
  for (const Expr& arg : expr.args) for_each_node(arg, visit);
}

void add_columns_used(const Expr& expr, std::set<uint32_t>& columns) {
  if (expr.is_column()) columns.insert(expr.index);
  for (const Expr& arg : expr.args) add_columns_used(arg, columns);
}

std::set<uint32_t> columns_used(const Expr& expr) {
  std::set<uint32_t> columns;
  add_columns_used(expr, columns);
  return columns;
}

Expr remap_columns(const Expr& expr, const std::function<uint32_t(uint32_t)>& new_index) {
  return rewrite(expr, [&](const Expr& node) {
    return node.is_column() ? std::optional(column(new_index(node.index), node.type)) : std::nullopt;
  });
}

void parameter_types(const Expr& expr, std::vector<std::optional<Type>>& types) {
  for_each_node(expr, [&](const Expr& node) {
    if (node.kind != Expr::Kind::kParameter) return;
    if (types.size() <= node.index) types.resize(node.index + 1);
    if (!node.untyped && !types[node.index]) types[node.index] = node.type;
  });
}

std::vector<Expr> conjuncts(const Expr& condition) {
  if (condition == boolean(true)) return {};
  return condition.is_call("and") ? condition.args : std::vector{condition};
}

Expr conjunction(std::vector<Expr> terms) { return call("and", std::move(terms)); }

bool can_fail(const Expr& expr) {
  if (expr.kind != Expr::Kind::kCall || expr.is_call(kUnlessFailing)) return false;
  return (!is_control(expr) && !expr.is_call(kAsOf) &&
          Registry::instance().implementation(expr).can_fail(expr)) ||
         std::ranges::any_of(expr.args, can_fail);
}

Expr unless_failing(Expr term) { return make_call(std::string(kUnlessFailing), kBoolean, moved(term)); }

std::optional<Bound> as_bound(const Expr& term) {
  using enum Bound::Relation;
  static constexpr std::pair<std::string_view, Bound::Relation> kRelations[] = {
      {"=", kEqual},        {"in", kEqual},  {"<", kLess},
      {"<=", kLessOrEqual}, {">", kGreater}, {">=", kGreaterOrEqual}};
  for (const auto& [name, relation] : kRelations) {
    if (!term.is_call(name) || !term.args[0].is_column()) continue;
    Bound bound{term.args[0].index, relation, {term.args.begin() + 1, term.args.end()}};
    if (std::ranges::all_of(bound.values, &Expr::is_constant)) return bound;
  }
  return std::nullopt;
}

std::string to_sql(const Expr& expr, std::span<const std::string> names) {
  if (expr.is_constant()) return constant_sql(expr);
  if (expr.kind == Expr::Kind::kParameter) return fmt::format("${}", expr.index + 1);
  if (expr.is_column()) return expr.index < names.size() ? names[expr.index] : fmt::format("#{}", expr.index);
  // Widening changes no value, and the user seldom wrote it.
  if (expr.is_call("cast") && widens(expr.args[0].type, expr.type)) return to_sql(expr.args[0], names);
  std::vector<std::string> args;
  args.reserve(expr.args.size());
  for (const Expr& arg : expr.args) args.push_back(to_sql(arg, names));
  return call_sql(expr, args);
}

}  // namespace millrace::expr
