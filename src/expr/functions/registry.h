// The table of operators and functions.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "expr/expr.h"

namespace millrace::expr {

// An argument's values. A constant has just one row, which stands for all.
struct Operand {
  Column column;
  bool constant = false;

  size_t index(size_t row) const { return constant ? 0 : row; }
};

using Operands = std::span<const Operand>;

// Computes a call for so many rows, at least one. A strict function's constants are never NULL.
using Kernel = std::function<Column(Operands, size_t rows)>;

// One signature of a function.
struct Overload {
  std::vector<TypeId> parameters;
  TypeId result = TypeId::kBoolean;
  // Makes the kernel for a call whose arguments are converted.
  std::function<Kernel(const Expr& call)> prepare;
  // Optionally gives such a call a more exact type, or replaces it.
  std::function<Expr(Expr call, const Context&)> refine;
  // Whether any arguments could make the call throw.
  bool (*can_fail)(const Expr& call) = [](const Expr&) { return true; };
  // The last parameter is the session's time zone, which the caller does not write.
  bool zoned = false;
  // A NULL argument makes the result NULL.
  bool strict = true;

  Overload& never_fails() {
    can_fail = [](const Expr&) { return false; };
    return *this;
  }
};

class Registry {
 public:
  static const Registry& instance();

  Overload& add(const std::string& name, Overload overload) {
    return overloads_[name].emplace_back(std::move(overload));
  }
  // For a function of any types, which its builder in syntax.cpp or cast.cpp checks.
  Overload& add_generic(const std::string& name, std::function<Kernel(const Expr& call)> prepare) {
    return generic_[name] = {.prepare = std::move(prepare)};
  }
  void add_alias(const std::string& alias, const std::string& name) {
    overloads_[alias] = overloads_.at(name);
  }

  // Null if the name is unknown.
  const std::deque<Overload>* overloads(std::string_view name) const;
  // What implements a call that has been resolved. Throws if there is none, as in a newer release's plan.
  const Overload& implementation(const Expr& call) const;

 private:
  std::map<std::string, std::deque<Overload>, std::less<>> overloads_;
  std::map<std::string, Overload, std::less<>> generic_;
};

// Each is in the file of that name.
void add_arithmetic(Registry& registry);
void add_bytea(Registry& registry);
void add_comparisons(Registry& registry);
void add_conversions(Registry& registry);
void add_finishers(Registry& registry);

void add_jsonb(Registry& registry);
void add_jsonb_builders(Registry& registry);
void add_maths(Registry& registry);
void add_number_templates(Registry& registry);
void add_patterns(Registry& registry);
void add_text(Registry& registry);
void add_time_arithmetic(Registry& registry);
void add_time_buckets(Registry& registry);
void add_time_fields(Registry& registry);
void add_time_templates(Registry& registry);

}  // namespace millrace::expr
