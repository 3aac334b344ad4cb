// Building comparisons, so that they run on the narrowest type that gives the same answers.
#include <algorithm>

#include "expr/evaluator.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

constexpr Comparison kComparisons[] = {{"=", "<>", "="},  {"<>", "=", "<>"}, {"<", ">=", ">"},
                                       {"<=", ">", ">="}, {">", "<=", "<"},  {">=", "<", "<="}};

// The type in which values are compared. Unlike in CASE, a numeric's scale may change.
Type comparison_type(std::string_view name, std::span<const Expr> args) {
  const auto typed = std::ranges::find(args, false, &Expr::untyped);
  if (typed == args.end()) return kText;
  Type common{typed->type.id};
  for (const Expr& arg : args) {
    if (arg.untyped || arg.type.id == common.id) continue;
    if (converts_implicitly(common, arg.type)) {
      common = Type{arg.type.id};
    } else if (!converts_implicitly(arg.type, common)) {
      no_such_function(name, std::vector{*typed, arg});
    }
    if (common == kReal && args.size() == 2) common = kDouble;
  }
  if (common != kNumeric) return common;

  int whole = 0;
  int scale = 0;
  for (const Expr& arg : args) {
    if (arg.is_null()) continue;
    const Type type = arg.is_constant() || arg.untyped ? convert_to(arg, TypeId::kNumeric).type : arg.type;
    if (!is_fixed(type)) return kNumeric;
    whole = std::max(whole, whole_digits(type));
    scale = std::max<int>(scale, type.scale);
  }
  return numeric_type(whole, scale);
}

// Converts a value and the others that it is compared with. If those are constants that the value's own type
// holds exactly, they take that type: the column then needs no conversion, and the term is a Bound.
void convert_compared(std::string_view name, std::vector<Expr>& args, const Context& context) {
  const Type common = comparison_type(name, args);
  const Type own = args[0].type;
  const std::span others = std::span(args).subspan(1);
  for (Expr& other : others) other = convert(std::move(other), common, context);

  const auto fits = [&](const Expr& other) {
    return other.is_constant() && convert(convert(other, own), common) == other;
  };
  const bool narrow = !args[0].untyped && widens(own, common) && std::ranges::all_of(others, fits);
  for (Expr& arg : args) arg = convert(std::move(arg), narrow ? own : common, context);
}

}  // namespace

const Comparison* find_comparison(std::string_view name) {
  const auto* found = std::ranges::find(kComparisons, name, &Comparison::name);
  return found == std::end(kComparisons) ? nullptr : found;
}

Expr build_comparison(std::string_view name, Expr left, Expr right, const Context& context) {
  if (left.is_constant() && !right.is_constant()) {
    std::swap(left, right);
    name = find_comparison(name)->swapped;
  }
  std::vector<Expr> args = moved(left, right);
  convert_compared(name, args, context);
  if (args[0].type == kJsonb && name != "=" && name != "<>") {
    throw Error(sqlstate::kUnsupported, "ordering jsonb values is not supported");
  }
  return fold(make_call(std::string(name), kBoolean, std::move(args)));
}

Expr build_in(std::vector<Expr> args, const Context& given) {
  Context context = given;
  // The list is evaluated here, and its times are only compared. With two zones, they must agree.
  context.lacks_zone = false;
  context.may_be_stored &= context.table_zone.has_value();
  const auto rest = std::ranges::partition(std::span(args).subspan(1), &Expr::is_constant);
  const size_t listed = args.size() - rest.size();
  std::vector<Expr> alternatives;
  // One constant is better off as an equality.
  const size_t first_alone = listed > 2 ? listed : 1;
  for (size_t i = first_alone; i < args.size(); ++i) {
    alternatives.push_back(build_comparison("=", duplicate(args[0]), std::move(args[i]), context));
  }
  args.resize(first_alone);
  if (args.size() > 1) {
    if (!args[0].untyped && args[0].type != kReal && comparison_type("=", args) == kReal) {
      // PostgreSQL converts only the list to real, and then compares as doubles.
      for (Expr& candidate : std::span(args).subspan(1))
        candidate = convert(convert(std::move(candidate), kReal, context), kDouble, context);
    }
    convert_compared("=", args, context);
    // A conversion that failed was left unfolded, and the list holds only constants.
    for (Expr& candidate : std::span(args).subspan(1)) candidate = evaluate_constant(candidate);
    const auto nulls = std::ranges::remove_if(args.begin() + 1, args.end(), &Expr::is_null);
    if (!nulls.empty()) alternatives.push_back(null(kBoolean));
    args.resize(args.size() - nulls.size());
    alternatives.insert(alternatives.begin(), fold(make_call("in", kBoolean, std::move(args))));
  }
  return call("or", std::move(alternatives));
}

}  // namespace millrace::expr
