// The calls that SQL writes as syntax, or that take arguments of any type.
#include <algorithm>

#include "expr/resolve.h"

namespace millrace::expr {
namespace {

using Args = std::vector<Expr>;

constexpr size_t kAny = SIZE_MAX;

Expr negate(Expr value) {
  if (value.is_call("not")) return std::move(value.args[0]);
  // The order of every type is total, NaN included.
  if (const Comparison* comparison = find_comparison(value.function)) {
    value.function = comparison->negated;
    return value;
  }
  return fold(make_call("not", kBoolean, moved(value)));
}

Expr is_null(Expr value) {
  value.untyped = false;
  return fold(make_call("is null", kBoolean, moved(value)));
}

Expr is_true(Expr value) { return fold(make_call("is true", kBoolean, moved(value))); }

Expr connective(std::string name, std::string_view clause, Args terms) {
  for (Expr& term : terms) term = condition(std::move(term), clause);
  return fold(make_call(std::move(name), kBoolean, std::move(terms)));
}

Expr with_common_type(std::string name, std::string_view clause, Args args, const Context& context) {
  const Type type = common_type(args, clause);
  for (Expr& arg : args) arg = convert(std::move(arg), type, context);
  return fold(make_call(std::move(name), type, std::move(args)));
}

Expr build_extreme(std::string name, std::string_view clause, Args args, const Context& context) {
  Expr extreme = with_common_type(std::move(name), clause, std::move(args), context);
  if (extreme.type == kJsonb) throw Error(sqlstate::kUnsupported, "ordering jsonb values is not supported");
  return extreme;
}

Expr build_case(Args args, const Context& context) {
  if (args.size() % 2 == 0) args.push_back(null());
  Args results;
  for (size_t i = 1; i < args.size(); i += 2) results.push_back(std::move(args[i]));
  results.push_back(std::move(args.back()));
  const Type type = common_type(results, "CASE");
  for (size_t i = 0; i < args.size(); ++i) {
    const bool is_result = i % 2 == 1 || i + 1 == args.size();
    args[i] = is_result ? convert(std::move(results[i / 2]), type, context)
                        : condition(std::move(args[i]), "CASE/WHEN");
  }
  return fold(make_call("case", type, std::move(args)));
}

// Gives an untyped argument the other's type, so that all of its copies agree.
void settle_pair(Args& args, const Context& context) {
  if (args[0].untyped) args[0] = convert_to(std::move(args[0]), args[1].type.id, context);
  if (args[1].untyped) args[1] = convert_to(std::move(args[1]), args[0].type.id, context);
}

Expr build_nullif(Args args, const Context& context) {
  settle_pair(args, context);
  Expr value = duplicate(args[0]);
  // The result has the type that PostgreSQL's operator takes on its left.
  if (is_number(value.type) && !is_float(value.type) && is_number(args[1].type) &&
      !is_integer(args[1].type)) {
    value = convert_to(std::move(value), is_float(args[1].type) ? TypeId::kDouble : TypeId::kNumeric);
  }
  return build_case(moved(call("=", std::move(args), context), null(), value), context);
}

Expr build_not_distinct(Args args, const Context& context) {
  settle_pair(args, context);
  Expr both_null = call("and", moved(is_null(duplicate(args[0])), is_null(duplicate(args[1]))));
  return call("or", moved(is_true(call("=", std::move(args), context)), both_null));
}

Expr build_between(Args args, const Context& context) {
  Expr above = build_comparison(">=", duplicate(args[0]), std::move(args[1]), context);
  return call("and", moved(above, build_comparison("<=", std::move(args[0]), std::move(args[2]), context)));
}

// As the value is printed, which for a boolean differs from its cast.
Expr printed(Expr value, const Context& context) {
  if (value.type == kBoolean) return call("left", moved(cast(std::move(value), kText), number("1")));
  return cast(std::move(value), kText, context);
}

Expr build_concat(Args args, const Context& context) {
  Expr result = text("");
  for (Expr& arg : args) {
    result = call("||", moved(result, call("coalesce", moved(printed(std::move(arg), context), text("")))));
  }
  return result;
}

Expr build_concat_ws(Args args, const Context& context) {
  const Expr separator = args[0];
  args.erase(args.begin());
  for (Expr& arg : args) arg = call("||", moved(duplicate(separator), printed(std::move(arg), context)));
  Expr start = call("+", {call("length", {separator}), number("1")});
  return call("substr", moved(build_concat(std::move(args), context), start));
}

Expr now_as(Type type, const Context& context) {
  if (!context.now) {
    throw Error(sqlstate::kUnsupported,
                "now() and its kin are not supported here: no recomputation could repeat them");
  }
  if (context.has_used_now) *context.has_used_now = true;
  return convert(constant(kTimestamp, micros(*context.now)), type, context);
}

struct Syntax {
  std::string_view name;
  size_t args_min;
  size_t args_max;
  Expr (*build)(Args, const Context&);
};

template <Expr (*kBuild)(Args, const Context&)>
Expr negated(Args args, const Context& context) {
  return negate(kBuild(std::move(args), context));
}

template <const Type& kType>
Expr build_now(Args, const Context& context) {
  return now_as(kType, context);
}

Expr build_statement_time(Args, const Context& context) {
  return constant(kTimestamp, now_as(kTimestamp, context).as<int64_t>() + context.into_transaction.count());
}

Expr build_is_null(Args args, const Context&) { return is_null(std::move(args[0])); }
Expr build_is_true(Args args, const Context&) { return is_true(condition(std::move(args[0]), "IS TRUE")); }
Expr build_is_false(Args args, const Context&) {
  return is_true(negate(condition(std::move(args[0]), "IS FALSE")));
}

constexpr Syntax kSyntax[] = {
    {"and", 0, kAny, [](Args args, const Context&) { return connective("and", "AND", std::move(args)); }},
    {"or", 0, kAny, [](Args args, const Context&) { return connective("or", "OR", std::move(args)); }},
    {"not", 1, 1, [](Args args, const Context&) { return negate(condition(std::move(args[0]), "NOT")); }},
    {"is null", 1, 1, build_is_null},
    {"is not null", 1, 1, negated<build_is_null>},
    {"is true", 1, 1, build_is_true},
    {"is not true", 1, 1, negated<build_is_true>},
    {"is false", 1, 1, build_is_false},
    {"is not false", 1, 1, negated<build_is_false>},
    {"is not distinct from", 2, 2, build_not_distinct},
    {"is distinct from", 2, 2, negated<build_not_distinct>},
    {"between", 3, 3, build_between},
    {"in", 1, kAny, build_in},
    {"case", 2, kAny, build_case},
    {"nullif", 2, 2, build_nullif},
    {"coalesce", 1, kAny,
     [](Args args, const Context& context) {
       return with_common_type("coalesce", "COALESCE", std::move(args), context);
     }},
    {"greatest", 1, kAny,
     [](Args args, const Context& context) {
       return build_extreme("greatest", "GREATEST", std::move(args), context);
     }},
    {"least", 1, kAny,
     [](Args args, const Context& context) {
       return build_extreme("least", "LEAST", std::move(args), context);
     }},
    {"concat", 1, 100, build_concat},
    {"concat_ws", 2, 100, build_concat_ws},
    {"jsonb_build_object", 0, 100,
     [](Args args, const Context& context) {
       return build_jsonb("jsonb_build_object", std::move(args), context);
     }},
    {"jsonb_build_array", 0, 100,
     [](Args args, const Context& context) {
       return build_jsonb("jsonb_build_array", std::move(args), context);
     }},
    {"to_jsonb", 1, 1,
     [](Args args, const Context& context) { return build_jsonb("to_jsonb", std::move(args), context); }},
    {"pg_typeof", 1, 1,
     [](Args args, const Context&) {
       return text(args[0].untyped ? "unknown" : Type{args[0].type.id}.name());
     }},
    {"now", 0, 0, build_now<kTimestamp>},
    {"current_timestamp", 0, 0, build_now<kTimestamp>},
    {"statement_timestamp", 0, 0, build_statement_time},
    {"transaction_timestamp", 0, 0, build_now<kTimestamp>},
    {"localtimestamp", 0, 0, build_now<kLocalTimestamp>},
    {"localtime", 0, 0, build_now<kTimeOfDay>},
    {"current_date", 0, 0, build_now<kDate>},
};

// Text can be joined to a value of any type.
void prepare_concatenation(Args& args, const Context& context) {
  const auto is_text = [](const Expr& arg) { return arg.type == kText; };
  const auto are_all = [&](Type type) {
    return std::ranges::all_of(args, [type](const Expr& arg) { return arg.untyped || arg.type == type; });
  };
  if (std::ranges::none_of(args, is_text) || are_all(kJsonb) || are_all(kBytes)) return;
  for (Expr& arg : args) arg = cast(std::move(arg), kText, context);
}

}  // namespace

std::optional<Expr> build_syntax(std::string_view name, Args& args, const Context& context) {
  if (name == "!=") name = "<>";
  if (find_comparison(name) != nullptr) {
    if (args.size() != 2) no_such_function(name, args);
    return build_comparison(name, std::move(args[0]), std::move(args[1]), context);
  }
  if (name == "quote_literal" && args.size() == 1) args[0] = cast(std::move(args[0]), kText, context);
  if (name == "||") prepare_concatenation(args, context);
  const auto* syntax = std::ranges::find(kSyntax, name, &Syntax::name);
  if (syntax == std::end(kSyntax)) return std::nullopt;
  if (args.size() < syntax->args_min || args.size() > syntax->args_max) no_such_function(name, args);
  return syntax->build(std::move(args), context);
}

}  // namespace millrace::expr
