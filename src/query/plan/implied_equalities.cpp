#include "query/plan/implied_equalities.h"

#include <algorithm>
#include <iterator>

namespace millrace::query {
namespace {

using expr::Expr;

// Each is looked for in every branch of an OR, which a generated query may have thousands of.
constexpr size_t kCandidatesMax = 16;

// Whether `term` says that `value` is NULL. A cast of NULL is NULL.
bool says_null(const Expr& term, const Expr& value) {
  if (!term.is_call("is null")) return false;
  return term.args[0] == value || (value.is_call("cast") && says_null(term, value.args[0]));
}

bool says_both_null(const Expr& branch, const Expr& equality) {
  return branch.is_call("and") && std::ranges::all_of(equality.args, [&](const Expr& side) {
           return std::ranges::any_of(branch.args, [&](const Expr& term) { return says_null(term, side); });
         });
}

// `value`, with some value of its type in place of NULL. Every type has one whose slot is all zeros, or whose
// string is "0". No text would do, since none can be read as every type.
Expr never_null(const Expr& value) {
  const Type type = value.type;
  const Expr filler{.type = type,
                    .value = type.layout() == Layout::kString ? "0" : std::string(type.width(), 0)};
  return expr::assign(expr::call("coalesce", {value, filler}), type);
}

std::vector<Expr> implied_by_all(std::span<const Expr> branches) {
  std::vector<std::vector<Expr>> implied;
  for (const Expr& branch : branches) implied.push_back(implied_equalities(branch));
  const auto first = std::ranges::find_if_not(implied, &std::vector<Expr>::empty);
  if (first == implied.end()) return {};

  std::vector<Expr> common;
  for (const Expr& equality : std::span(*first).first(std::min(first->size(), kCandidatesMax))) {
    const auto is_same = [&](const Expr& other) {
      return std::ranges::is_permutation(other.args, equality.args);
    };
    bool allows_nulls = false;
    bool holds = true;
    for (size_t i = 0; i < branches.size() && holds; ++i) {
      if (std::ranges::any_of(implied[i], is_same)) continue;
      holds = allows_nulls = says_both_null(branches[i], equality);
    }
    if (!holds) continue;
    if (!allows_nulls) {
      common.push_back(equality);
      continue;
    }
    const Expr& a = equality.args[0];
    const Expr& b = equality.args[1];
    common.push_back(expr::call("=", {never_null(a), never_null(b)}));
    // Without this one, each NULL would be compared with every row that has the filler.
    common.push_back(expr::call("=", {expr::call("is null", {a}), expr::call("is null", {b})}));
  }
  std::erase_if(common,
                [](const Expr& equality) { return !equality.is_call("="); });  // Folded to a constant.
  return common;
}

}  // namespace

std::vector<Expr> implied_equalities(const Expr& term) {
  if (term.is_call("=")) return {term};
  if (term.is_call("is true")) return implied_equalities(term.args[0]);
  if (term.is_call("or")) return implied_by_all(term.args);
  std::vector<Expr> all;
  if (term.is_call("and")) {
    for (const Expr& part : term.args) std::ranges::move(implied_equalities(part), std::back_inserter(all));
  }
  return all;
}

}  // namespace millrace::query
