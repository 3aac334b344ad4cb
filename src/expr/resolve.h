// What the builders of expressions share.
#pragma once

#include "expr/functions/registry.h"
#include "expr/types.h"

namespace millrace::expr {

// A call whose types are already resolved. Not folded.
Expr make_call(std::string function, Type type, std::vector<Expr> args);

// Simplifies a call whose arguments are simplified, keeping its type.
Expr fold(Expr call);

// Converts to exactly `to`, without asking whether SQL allows that here.
Expr convert(Expr value, Type to, const Context& context = {});

// What `read` gives, within the calls of two readings that the context asks for, unless those are the same.
// `kind` is kLocalTime or kUseOfZone. Nothing if the context asks for none.
std::optional<Expr> with_two_readings(std::string_view kind, const Context& context,
                                      const std::function<Expr(const Context&)>& read);

// Converts to the type with this id. A numeric keeps a fixed scale if it can.
Expr convert_to(Expr value, TypeId to, const Context& context = {});

bool converts_implicitly(Type from, Type to);

// Whether converting is exact for every value, and so keeps order.
bool widens(Type from, Type to);

// The overload that PostgreSQL would choose. Throws if there is none, or no best one.
const Overload& choose_overload(std::string_view name, const std::deque<Overload>& overloads,
                                std::span<const Expr> args);

[[noreturn]] void no_such_function(std::string_view name, std::span<const Expr> args);

// Builds the calls that have their own rules for types, such as CASE and the comparisons. Empty for others,
// and then `args` is unchanged.
std::optional<Expr> build_syntax(std::string_view name, std::vector<Expr>& args, const Context& context);

// Builds jsonb_build_object, jsonb_build_array and to_jsonb.
Expr build_jsonb(std::string_view name, std::vector<Expr> args, const Context& context);

// Builds "=", "<" and the others, and IN.
Expr build_comparison(std::string_view name, Expr left, Expr right, const Context& context);
Expr build_in(std::vector<Expr> args, const Context& context);

// A comparison, and those that give its answer when negated, and when its arguments are swapped.
struct Comparison {
  std::string_view name;
  std::string_view negated;
  std::string_view swapped;
};

// Null if `name` is not a comparison.
const Comparison* find_comparison(std::string_view name);

// A copy for a builder that needs its argument twice. Throws if nesting has made that too large.
Expr duplicate(const Expr& value);

// A vector of expressions without the copies that braces make, which would be quadratic in a tree's depth.
template <class... Args>
std::vector<Expr> moved(Args&&... args) {
  std::vector<Expr> list;
  (list.push_back(std::move(args)), ...);  // NOLINT(bugprone-move-forwarding-reference)
  return list;
}

}  // namespace millrace::expr
