// Building and folding calls. Overloads are chosen as in chapter 10 of PostgreSQL's manual.
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cctype>

#include "base/exertion.h"
#include "base/layout.h"
#include "expr/errors.h"
#include "expr/evaluator.h"
#include "expr/new_types.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"

namespace millrace::expr {
namespace {

using Candidates = std::vector<const Overload*>;

constexpr size_t kNodesMax = 200'000;
constexpr size_t kFoldedUnitsMax = 256 << 10;
constexpr size_t kFoldedGrowthBytesMax = 16 << 10;

bool is_operator(std::string_view name) { return !name.empty() && std::isalpha(name[0]) == 0; }

std::string describe(std::string_view name, std::span<const Expr> args) {
  const auto type_of = [](const Expr& arg) { return arg.untyped ? "unknown" : Type{arg.type.id}.name(); };
  if (is_operator(name) && args.size() == 2) {
    return fmt::format("operator {} {} {}", type_of(args[0]), name, type_of(args[1]));
  }
  std::string types;
  for (const Expr& arg : args) types += (types.empty() ? "" : ", ") + type_of(arg);
  return fmt::format("{} {}({})", is_operator(name) ? "operator" : "function", name, types);
}

// The type that stands for all of its category.
TypeId preferred_type(TypeId id) {
  if (is_number(Type{id})) return TypeId::kDouble;
  return category_of(Type{id}) == Category::kDateTime ? TypeId::kTimestamp : id;
}

// Keeps the candidates for which `counts(parameter, argument)` holds at the most positions.
template <class Counts>
void keep_best(Candidates& candidates, std::span<const Expr> args, Counts counts) {
  const auto score = [&](const Overload* overload) {
    int total = 0;
    for (size_t i = 0; i < args.size(); ++i) total += counts(overload->parameters[i], args[i]) ? 1 : 0;
    return total;
  };
  const int best = score(std::ranges::max(candidates, {}, score));
  std::erase_if(candidates, [&](const Overload* overload) { return score(overload) < best; });
}

// Reads an untyped argument as text if possible, or else as the preferred type of the only category.
void settle_untyped(Candidates& candidates, size_t position) {
  const auto takes = [&](TypeId id) {
    return [=](const Overload* overload) { return overload->parameters[position] == id; };
  };
  TypeId wanted = TypeId::kText;
  if (std::ranges::none_of(candidates, takes(wanted))) {
    wanted = preferred_type(candidates[0]->parameters[position]);
    for (const Overload* overload : candidates) {
      if (preferred_type(overload->parameters[position]) != wanted) return;
    }
  }
  if (std::ranges::any_of(candidates, takes(wanted))) std::erase_if(candidates, std::not_fn(takes(wanted)));
}

Candidates applicable(const std::deque<Overload>& overloads, std::span<const Expr> args) {
  const auto accepts = [](TypeId id, const Expr& arg) {
    return arg.untyped || converts_implicitly(arg.type, Type{id});
  };
  Candidates candidates;
  for (const Overload& overload : overloads) {
    const auto written =
        std::span(overload.parameters).first(overload.parameters.size() - (overload.zoned ? 1 : 0));
    if (std::ranges::equal(written, args, accepts)) candidates.push_back(&overload);
  }
  return candidates;
}

Expr fold_connective(Expr call) {
  const Expr decisive = boolean(call.function == "or");
  const Expr neutral = boolean(call.function != "or");
  std::vector<Expr> terms;
  for (Expr& term : call.args) {
    if (term == decisive) return term;
    if (term.is_call(call.function)) {
      std::ranges::move(term.args, std::back_inserter(terms));
    } else if (term != neutral) {
      terms.push_back(std::move(term));
    }
  }
  if (terms.size() <= 1) return terms.empty() ? boolean(call.function != "or") : std::move(terms[0]);
  call.args = std::move(terms);
  return call;
}

Expr fold_case(Expr call) {
  std::vector<Expr> kept;
  size_t at = 0;
  for (; at + 1 < call.args.size(); at += 2) {
    if (call.args[at] == boolean(true)) {
      ++at;
      break;
    }
    if (call.args[at].is_constant()) continue;
    kept.push_back(std::move(call.args[at]));
    kept.push_back(std::move(call.args[at + 1]));
  }
  kept.push_back(std::move(call.args[at]));
  if (kept.size() == 1) return std::move(kept[0]);
  call.args = std::move(kept);
  return call;
}

Expr fold_coalesce(Expr call) {
  std::erase_if(call.args, std::mem_fn(&Expr::is_null));
  if (call.args.empty()) return null(call.type);
  if (call.args.size() == 1 || call.args[0].is_constant()) return std::move(call.args[0]);
  return call;
}

// Folding happens on the loop too, and its results are stored and sent. So it is left to those calls that
// take little more time and space than their arguments did.
std::optional<Expr> evaluate_if_cheap(const Expr& call) {
  size_t units_max = kFoldedUnitsMax;
  size_t longest = 0;
  for (const Expr& arg : call.args) {
    const size_t bytes = arg.value ? arg.value->size() : 0;
    units_max += 16 * (bytes + 16);
    longest = std::max(longest, bytes);
  }
  try {
    std::optional<Expr> value = within_units(units_max, [&] { return evaluate_constant(call); });
    if (value && value->value && value->value->size() > longest + kFoldedGrowthBytesMax) return std::nullopt;
    return value;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

void no_such_function(std::string_view name, std::span<const Expr> args) {
  throw Error(errors::kUndefinedFunction, "{} does not exist", describe(name, args));
}

const Overload& choose_overload(std::string_view name, const std::deque<Overload>& overloads,
                                std::span<const Expr> args) {
  Candidates candidates = applicable(overloads, args);
  if (candidates.empty()) no_such_function(name, args);

  const auto typed = std::ranges::find(args, false, &Expr::untyped);
  if (is_operator(name) && args.size() == 2 && typed != args.end() && (args[0].untyped || args[1].untyped)) {
    for (const Overload* overload : candidates) {
      if (overload->parameters[0] == typed->type.id && overload->parameters[1] == typed->type.id)
        return *overload;
    }
  }
  keep_best(candidates, args, [](TypeId id, const Expr& arg) { return !arg.untyped && id == arg.type.id; });
  keep_best(candidates, args, [](TypeId id, const Expr& arg) {
    return !arg.untyped && (id == arg.type.id || id == preferred_type(arg.type.id));
  });
  for (size_t i = 0; i < args.size(); ++i) {
    if (args[i].untyped) settle_untyped(candidates, i);
  }
  if (typed != args.end()) {
    keep_best(candidates, args, [&](TypeId id, const Expr& arg) {
      return arg.untyped && converts_implicitly(typed->type, Type{id});
    });
  }
  if (candidates.size() > 1)
    throw Error(errors::kAmbiguousFunction, "{} is not unique", describe(name, args));
  return *candidates[0];
}

Expr make_call(std::string function, Type type, std::vector<Expr> args) {
  return {.kind = Expr::Kind::kCall, .type = type, .function = std::move(function), .args = std::move(args)};
}

Expr fold(Expr call) {
  if (call.kind != Expr::Kind::kCall || call.is_call(kUnlessFailing) || call.is_call(kAsOf) ||
      call.is_call(kLocalTime) || call.is_call(kUseOfZone))
    return call;
  // The type that a parameter has taken is yet to be read from it.
  if (std::ranges::count(call.args, Expr::Kind::kParameter, &Expr::kind) > 0 && call.args.size() > 1)
    return call;
  if (call.is_call("case")) return fold_case(std::move(call));
  if (call.is_call("coalesce")) return fold_coalesce(std::move(call));
  if (call.is_call("and") || call.is_call("or")) {
    call = fold_connective(std::move(call));
  } else if (Registry::instance().implementation(call).strict &&
             std::ranges::any_of(call.args, &Expr::is_null)) {
    return null(call.type);
  }
  if (call.kind != Expr::Kind::kCall || !std::ranges::all_of(call.args, &Expr::is_constant)) return call;
  std::optional<Expr> value = evaluate_if_cheap(call);
  return value ? std::move(*value) : std::move(call);
}

Expr duplicate(const Expr& value) {
  size_t nodes = 0;
  for_each_node(value, [&](const Expr&) { ++nodes; });
  if (nodes > kNodesMax) throw Error(errors::kTooComplex, "expression is too complex");
  return value;
}

Expr call(std::string_view name, std::vector<Expr> args, const Context& context) {
  if (auto built = build_syntax(name, args, context)) return std::move(*built);
  const auto* overloads = Registry::instance().overloads(name);
  if (overloads == nullptr) throw Error(sqlstate::kUnsupported, "{} is not supported", describe(name, args));

  const Overload& overload = choose_overload(name, *overloads, args);
  for (size_t i = 0; i < args.size(); ++i)
    args[i] = convert_to(std::move(args[i]), overload.parameters[i], context);
  const bool places_local_time =
      name == "make_timestamptz" || (name == "to_timestamp" && overload.zoned) ||
      (name == "timezone" && args[0].type == kText && args[1].type == kLocalTimestamp);
  const auto is_fixed_span = [](const Expr& arg) {
    return arg.type == kInterval && arg.is_constant() && arg.value && arg.as<Interval>().months == 0 &&
           arg.as<Interval>().days == 0;
  };
  const bool moves_instant = (name == "+" || name == "-") && std::ranges::any_of(args, is_fixed_span);
  if (places_local_time || (overload.zoned && !moves_instant)) {
    const auto read = [&](const Context& in) {
      std::vector<Expr> copies;
      std::ranges::transform(args, std::back_inserter(copies), duplicate);
      return call(name, std::move(copies), in);
    };
    if (auto both = with_two_readings(places_local_time ? kLocalTime : kUseOfZone, context, read))
      return std::move(*both);
  }
  if (context.refuses_unclear_times && places_local_time) {
    if (name == "to_timestamp") {
      name = "clear to_timestamp";
    } else if (overload.zoned) {
      return cast(call("make_timestamp", std::move(args)), kTimestamp, context);
    } else {
      if (name == "timezone") return call("clear timezone", moved(call("zone of", moved(args[0])), args[1]));
      Expr zone = call("zone or offset of", moved(args.back()));
      args.pop_back();
      return call("clear timezone", moved(zone, call("make_timestamp", std::move(args))));
    }
  }
  if (overload.zoned) args.push_back(text(context.zone));
  Expr resolved = make_call(std::string(name), available(Type{overload.result}), std::move(args));
  return fold(overload.refine ? overload.refine(std::move(resolved), context) : std::move(resolved));
}

}  // namespace millrace::expr
