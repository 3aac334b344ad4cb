// Scalar expressions: PostgreSQL's syntax onto expr's builders.
#include <fmt/ranges.h>

#include "expr/rewrite.h"
#include "query/bind/catalog_functions.h"
#include "query/bind/grouping_sets.h"
#include "query/bind/level.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// Some forms repeat an operand, so nesting them could double an expression at every level.
constexpr size_t kCopiedNodesMax = 1'000'000;

constexpr size_t kBytesPerNode = 64;

// In nodes, without its arguments. Each worker compiles a regular expression into some kilobytes.
size_t extra_weight(const Expr& node) {
  constexpr size_t kNodesPerRegex = 200;
  if (node.value) return node.value->size() / kBytesPerNode;
  const bool is_regex =
      node.args.size() > 1 && node.args[1].type == expr::kText &&
      (node.is_call("~") || node.is_call("substring") || node.function.starts_with("regexp_"));
  return is_regex ? kNodesPerRegex : 0;
}

Expr bind_constant(const Node& node) {
  const PgQuery__AConst& value = *node.a_const;
  if (value.isnull) return expr::null();
  if (value.val_case == PG_QUERY__A__CONST__VAL_BOOLVAL) return expr::boolean(value.boolval->boolval);
  const std::string text = literal_text(node);
  return value.val_case == PG_QUERY__A__CONST__VAL_SVAL ? expr::literal(text) : expr::number(text);
}

bool is_open_parameter(const Expr& value) {
  return value.kind == Expr::Kind::kParameter && value.untyped && value.index < kParametersMax;
}

// Gives parameters the types that they have taken since they were bound. Returns whether any has none yet.
bool update_parameters(const Environment& environment, std::span<Expr> values) {
  for (Expr& value : values) {
    if (is_open_parameter(value))
      value = expr::parameter(value.index, environment.parameter_types[value.index]);
  }
  return std::ranges::any_of(values, is_open_parameter);
}

Expr bind_parameter(Binder& binder, int32_t number) {
  Environment& environment = binder.environment;
  const size_t count = environment.parameters ? environment.parameters->size() : kParametersMax;
  if (number < 1 || std::cmp_greater(number, count)) {
    throw Error(code::kUndefinedParameter, "there is no parameter ${}", number);
  }
  if (environment.parameters) return (*environment.parameters)[number - 1];
  std::vector<std::optional<Type>>& types = environment.parameter_types;
  types.resize(std::max<size_t>(types.size(), number));
  if (!types[number - 1]) ++binder.untyped_parameter_uses;
  return expr::parameter(number - 1, types[number - 1]);
}

Expr bind_column(Level& level, const PgQuery__ColumnRef& reference) {
  const Nodes fields = MILLRACE_LIST(reference, fields);
  refuse_if(is(fields.back(), PG_QUERY__NODE__NODE_A_STAR), "a whole row as a value");
  const std::vector<std::string> parts = strings_of(fields);
  const catalog::QualifiedName table = qualifier_of(level.binder.environment, fields);
  for (Level* owner = &level; owner; owner = owner->outer) {
    const bool has_table = !table.name.empty() && owner->scope.has_table(table);
    if (const Scope::Name* name = owner->scope.find(table, parts.back()))
      return mention(level, *owner, name->value);
    if (has_table) {
      throw Error(code::kUndefinedColumn, "column {}.{} does not exist", table.name, parts.back());
    }
  }
  if (!table.name.empty())
    throw Error(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", table.text());
  refuse_if(level.scope.has_table({.name = parts.back()}), "a whole row as a value");
  throw Error(code::kUndefinedColumn, "column \"{}\" does not exist", parts.back());
}

// The unit in INTERVAL '5' MINUTE, from the grammar's mask of fields.
std::optional<std::string_view> interval_unit(const PgQuery__TypeName& type) {
  static const std::map<std::string, std::string_view> kUnits{
      {"2", "month"}, {"4", "year"}, {"8", "day"}, {"1024", "hour"}, {"2048", "minute"}, {"4096", "second"}};
  if (type.n_typmods != 1 || builtin_name(MILLRACE_LIST(type, names)) != "interval") return std::nullopt;
  const auto found = kUnits.find(literal_text(*type.typmods[0]));
  return found == kUnits.end() ? std::nullopt : std::optional(found->second);
}

class ExprBinder {
 public:
  ExprBinder(Level& level, Clause clause) : level_(level), clause_(clause) {}

  // As in PostgreSQL, a parameter's first use gives it its type, even if the plan does without that use.
  Expr bind(const Node& node) {
    const bool sees_set_keys = clause_.aggregates && !level_.set_keys.empty();
    if (std::optional<Expr> key = sees_set_keys ? find_set_key(level_, node) : std::nullopt) return *key;
    const size_t open_before = level_.binder.untyped_parameter_uses;
    Expr value = translate(node);
    if (sees_set_keys) check_is_no_set_key(level_, value);
    if (level_.binder.untyped_parameter_uses > open_before) level_.binder.infer_parameters(value);
    return value;
  }

 private:
  Expr translate(const Node& node) {
    if (is_object(node)) return bind_object_name(level_, node, clause_);
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_A_CONST:
        return bind_constant(node);
      case PG_QUERY__NODE__NODE_PARAM_REF:
        return bind_parameter(level_.binder, node.param_ref->number);
      case PG_QUERY__NODE__NODE_COLUMN_REF:
        return bind_column(level_, *node.column_ref);
      case PG_QUERY__NODE__NODE_TYPE_CAST:
        return cast(*node.type_cast);
      case PG_QUERY__NODE__NODE_A_EXPR:
        return counted(operation(*node.a_expr));
      case PG_QUERY__NODE__NODE_BOOL_EXPR:
        return logic(*node.bool_expr);
      case PG_QUERY__NODE__NODE_NULL_TEST:
        return level_.call(
            node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL ? "is null" : "is not null",
            {bind(*node.null_test->arg)});
      case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
        return truth_test(*node.boolean_test);
      case PG_QUERY__NODE__NODE_CASE_EXPR:
        return choice(*node.case_expr);
      case PG_QUERY__NODE__NODE_COALESCE_EXPR:
        return level_.call("coalesce", all(MILLRACE_LIST(*node.coalesce_expr, args)));
      case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
        return level_.call(column_name_for(node), all(MILLRACE_LIST(*node.min_max_expr, args)));
      case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
        return bind_keyword_function(level_, column_name_for(node));
      case PG_QUERY__NODE__NODE_FUNC_CALL:
        return counted(bind_function(level_, *node.func_call, clause_));
      case PG_QUERY__NODE__NODE_GROUPING_FUNC:
        return bind_grouping(level_, *node.grouping_func, clause_);
      case PG_QUERY__NODE__NODE_SUB_LINK:
        return bind_subquery(level_, *node.sub_link, clause_);
      case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
        return collate(*node.collate_clause);
      case PG_QUERY__NODE__NODE_A_INDIRECTION:
        unsupported("a subscript, or selecting a field of a row (for jsonb, use ->),");
      default:
        unsupported(describe(node));
    }
  }

  std::vector<Expr> all(Nodes nodes) { return bind_exprs(level_, nodes, clause_); }
  std::vector<Expr> row(const Node& node) { return bind_row(level_, node, clause_); }
  Expr negation(Expr value, bool negated) const {
    return negated ? level_.call("not", {std::move(value)}) : value;
  }

  Expr again(const Expr& value) const {
    level_.binder.note_copy(value);
    return value;
  }

  Expr counted(Expr value) const {
    level_.binder.note_call(value);
    return value;
  }

  Expr cast(const PgQuery__TypeCast& cast) {
    const bool is_oid = cast.type_name->n_array_bounds == 0 &&
                        strings_of(MILLRACE_LIST(*cast.type_name, names)).back() == "oid";
    const bool needs_oid =
        is_object(*cast.arg) &&
        (is_oid || (!length_of(*cast.type_name) && type_of(*cast.type_name) != expr::kText));
    Expr value = needs_oid ? bind_oid(level_, *cast.arg, *cast.arg, clause_) : bind(*cast.arg);
    if (is_oid) {
      refuse_if_stored(level_, "oid");
      return expr::cast(std::move(value), expr::kBigint);
    }
    const std::optional<std::string_view> unit = interval_unit(*cast.type_name);
    if (unit && value.untyped && value.value &&
        value.value->find_first_not_of("-0123456789") == std::string::npos) {
      return expr::cast(expr::literal(fmt::format("{} {}", *value.value, *unit)), expr::kInterval);
    }
    if (const std::optional<uint32_t> length = length_of(*cast.type_name)) {
      return level_.call("left", {expr::cast(std::move(value), expr::kText, level_.context()),
                                  expr::constant(expr::kInteger, static_cast<int32_t>(*length))});
    }
    return expr::cast(std::move(value), type_of(*cast.type_name), level_.context());
  }

  Expr operation(const PgQuery__AExpr& operation) {
    const std::string name = builtin_name(MILLRACE_LIST(operation, name));
    const Node& right = *operation.rexpr;
    if (!operation.lexpr) return level_.call(name, {bind(right)});
    const Node& left = *operation.lexpr;
    refuse_if(operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP &&
                  is(&left, PG_QUERY__NODE__NODE_ROW_EXPR) && left.row_expr->n_args > 1 &&
                  is(&right, PG_QUERY__NODE__NODE_SUB_LINK),
              "comparing a row with a subquery, other than by IN, ANY or ALL,");
    if (std::optional<Expr> test = compare_objects(operation, name)) return std::move(*test);
    switch (operation.kind) {
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
      case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
      case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
        return compare_rows(level_, name, row(left), row(right));
      case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
        return compare_rows(level_, "is distinct from", row(left), row(right));
      case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
        return compare_rows(level_, "is not distinct from", row(left), row(right));
      case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
        return level_.call("nullif", {bind(left), bind(right)});
      case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
        return negation(among(left, items_of(right)), name == "<>");
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
        return bind_quantified(level_, operation, clause_);
      case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
        unsupported("SIMILAR TO");
      default:
        return negation(between(left, items_of(right), name.ends_with("SYMMETRIC")), name.starts_with("NOT"));
    }
  }

  // For `=`, `<>` and IN, if an operand is such as 'readings'::regclass.
  std::optional<Expr> compare_objects(const PgQuery__AExpr& operation, std::string_view name) {
    const bool is_list = operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_IN;
    if (!is_list && (operation.kind != PG_QUERY__A__EXPR__KIND__AEXPR_OP || (name != "=" && name != "<>")))
      return std::nullopt;
    const Nodes others = is_list ? items_of(*operation.rexpr) : Nodes(&operation.rexpr, 1);
    const auto other = std::ranges::find_if(others, [](const Node* node) { return is_object(*node); });
    const Node* object = other != others.end() ? *other : operation.lexpr;
    if (!is_object(*object)) return std::nullopt;
    std::vector<Expr> oids{bind_oid(level_, *operation.lexpr, *object, clause_)};
    for (const Node* node : others) oids.push_back(bind_oid(level_, *node, *object, clause_));
    return is_list ? negation(level_.call("in", std::move(oids)), name == "<>")
                   : level_.call(name, std::move(oids));
  }

  void type_by_comparing(std::string_view name, const Expr& value, const Expr& other) const {
    if (is_open_parameter(value) || is_open_parameter(other)) level_.call(name, {again(value), again(other)});
  }

  Expr between(const Node& tested, Nodes bounds, bool symmetric) {
    const Expr value = bind(tested);
    std::vector<Expr> limits;
    for (const Node* bound : bounds) {
      limits.push_back(bind(*bound));
      type_by_comparing(limits.size() == 1 ? ">=" : "<=", value, limits.back());
    }
    Expr inside = level_.call("between", {again(value), limits[0], limits[1]});
    if (!symmetric) return inside;
    return level_.call("or",
                       {inside, level_.call("between", {again(value), again(limits[1]), again(limits[0])})});
  }

  // As in PostgreSQL, several candidates that use no column take one type with the value, if there is one.
  void type_parameters_of_in(std::span<Expr> args) const {
    if (!update_parameters(level_.binder.environment, args)) return;
    std::vector<Expr> listed{again(args.front())};
    std::ranges::copy_if(args.subspan(1), std::back_inserter(listed),
                         [](const Expr& candidate) { return expr::columns_used(candidate).empty(); });
    if (listed.size() > 2) {
      const Type common{expr::common_type(listed, "IN").id};
      for (const Expr& value : listed) {
        if (is_open_parameter(value)) level_.binder.infer_parameters(expr::parameter(value.index, common));
      }
    }
    for (const Expr& candidate : args.subspan(1)) type_by_comparing("=", args.front(), candidate);
  }

  Expr among(const Node& left, Nodes candidates) {
    std::vector<Expr> args = row(left);
    if (args.size() == 1) {
      std::ranges::move(all(candidates), std::back_inserter(args));
      type_parameters_of_in(args);
      return level_.call("in", std::move(args));
    }
    std::vector<Expr> matches;
    for (const Node* candidate : candidates) {
      for (const Expr& field : args) again(field);
      matches.push_back(compare_rows(level_, "=", args, row(*candidate)));
    }
    return level_.call("or", std::move(matches));
  }

  Expr logic(const PgQuery__BoolExpr& logic) {
    constexpr std::array kNames{"and", "or", "not"};
    return level_.call(kNames.at(logic.boolop - PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR),
                       all(MILLRACE_LIST(logic, args)));
  }

  Expr truth_test(const PgQuery__BooleanTest& test) {
    constexpr std::array kNames{"is true",      "is not true", "is false",
                                "is not false", "is null",     "is not null"};
    return level_.call(kNames.at(test.booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE),
                       {expr::condition(bind(*test.arg), "IS")});
  }

  Expr choice(const PgQuery__CaseExpr& choice) {
    const std::optional<Expr> subject = choice.arg ? std::optional(typed(bind(*choice.arg))) : std::nullopt;
    std::vector<Expr> args;
    for (const Node* node : MILLRACE_LIST(choice, args)) {
      Expr when = bind(*node->case_when->expr);
      args.push_back(subject ? level_.call("=", {again(*subject), std::move(when)}) : std::move(when));
      args.push_back(bind(*node->case_when->result));
    }
    if (choice.defresult) args.push_back(bind(*choice.defresult));
    return level_.call("case", std::move(args));
  }

  Expr collate(const PgQuery__CollateClause& collate) {
    const std::string name = builtin_name(MILLRACE_LIST(collate, collname));
    if (name != "C" && name != "POSIX" && name != "default")
      unsupported(fmt::format("collation \"{}\"", name));
    return bind(*collate.arg);
  }

  Level& level_;
  Clause clause_;
};

}  // namespace

Expr Level::call(std::string_view name, std::vector<Expr> args) const {
  const bool has_open = update_parameters(binder.environment, args);
  Expr result = expr::call(name, std::move(args), context());
  if (has_open) binder.infer_parameters(result);
  return result;
}

void Binder::note_copy(size_t nodes) {
  copied_nodes += nodes;
  if (copied_nodes > kCopiedNodesMax) throw Error(code::kTooComplex, "statement is too complex");
}

void Binder::note_copy(const Expr& value) {
  expr::for_each_node(value, [this](const Expr& node) { note_copy(1 + extra_weight(node)); });
}

void Binder::note_copy(Plan& plan) {
  const std::function<void(Plan&)> note_steps = [&](Plan& each) {
    const auto* values = std::get_if<Values>(&each.source);
    note_copy((sizeof(Plan) + each.ops.size() * sizeof(Op)) / kBytesPerNode + each.source_columns.size() +
              (values ? values->rows.size() : 0));
    for_each_subplan(each, note_steps);
  };
  note_steps(plan);
  for_each_expr(plan, [this](const Expr& value) { note_copy(value); });
}

// A short call can fold into a long constant.
void Binder::note_call(const Expr& call) {
  note_copy(extra_weight(call.is_call("not") ? call.args[0] : call));
}

// In a subquery, a parameter stands for it. Some are parameters already.
Expr mention(const Level& level, Level& owner, const Expr& column) {
  ++owner.mentions;
  if (&owner == &level || column.kind == Expr::Kind::kParameter) return column;
  auto found = std::ranges::find(owner.captured, column, &Join::Correlation::value);
  if (found == owner.captured.end()) {
    found = owner.captured.insert(found, {owner.binder.next_internal_parameter++, column});
  }
  return expr::parameter(found->parameter, column.type);
}

Expr bind_expr(Level& level, const Node& node, Clause clause) { return ExprBinder(level, clause).bind(node); }

std::vector<Expr> bind_exprs(Level& level, Nodes nodes, Clause clause) {
  std::vector<Expr> values;
  values.reserve(nodes.size());
  for (const Node* node : nodes) values.push_back(bind_expr(level, *node, clause));
  return values;
}

Expr bind_condition(Level& level, const Node& node, Clause clause) {
  Expr condition = expr::condition(bind_expr(level, node, clause), clause.name);
  level.binder.infer_parameters(condition);
  return condition;
}

std::vector<Expr> bind_row(Level& level, const Node& node, Clause clause) {
  if (is(&node, PG_QUERY__NODE__NODE_ROW_EXPR))
    return bind_exprs(level, MILLRACE_LIST(*node.row_expr, args), clause);
  std::vector<Expr> one;
  one.push_back(bind_expr(level, node, clause));
  return one;
}

Expr compare_rows(const Level& level, const std::string& name, std::vector<Expr> a, std::vector<Expr> b) {
  if (a.size() != b.size() || a.empty())
    throw Error(code::kSyntax, "unequal number of entries in row expressions");
  if (a.size() == 1) {
    a.push_back(std::move(b.front()));
    return level.call(name, std::move(a));
  }
  const bool needs_all = name == "=" || name == "is not distinct from";
  if (needs_all || name == "<>" || name == "is distinct from") {
    for (size_t i = 0; i < a.size(); ++i) a[i] = level.call(name, {a[i], b[i]});
    return level.call(needs_all ? "and" : "or", std::move(a));
  }
  if (name != "<" && name != "<=" && name != ">" && name != ">=")
    unsupported(fmt::format("operator {} on rows", name));
  // The first pair that is not equal decides.
  std::vector<Expr> cases;
  for (size_t i = 0; i + 1 < a.size(); ++i) {
    level.binder.note_copy(node_count(a[i]) + node_count(b[i]));
    cases.push_back(level.call("is not true", {level.call("=", {a[i], b[i]})}));
    cases.push_back(level.call(name, {a[i], b[i]}));
  }
  cases.push_back(level.call(name, {a.back(), b.back()}));
  return level.call("case", std::move(cases));
}

Expr typed(Expr value) {
  return value.untyped ? expr::cast(std::move(value), expr::kText) : std::move(value);
}

}  // namespace millrace::query
