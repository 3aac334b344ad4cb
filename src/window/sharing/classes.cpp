#include "window/sharing/classes.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "column/flags.h"
#include "expr/rewrite.h"

namespace millrace::window {
namespace {

using expr::Expr;
using Flags = std::vector<uint8_t>;
using Relation = expr::Bound::Relation;

struct Test {
  Expr operand;
  Relation relation;
  std::vector<Expr> values;
};

bool is_searchable(const Expr& constant) {
  if (constant.is_null()) return false;
  const Layout layout = constant.type.layout();
  if (layout == Layout::kDouble) return !std::isnan(constant.as<double>());
  return layout == Layout::kInt32 || layout == Layout::kInt64 || constant.type == expr::kText ||
         constant.type == expr::kBytes;
}

Test as_test(const Expr& term) {
  // Whatever is compared with constants can stand for a column.
  Expr plain = term;
  if (!plain.args.empty()) plain.args[0] = expr::column(0, term.args[0].type);
  std::optional<expr::Bound> bound = expr::as_bound(plain);
  const auto fits = [&](const Expr& value) {
    return value.type == term.args[0].type && is_searchable(value);
  };
  if (!bound || bound->values.empty() || !std::ranges::all_of(bound->values, fits)) {
    return {term, Relation::kEqual, {expr::boolean(true)}};
  }
  return {term.args[0], bound->relation, std::move(bound->values)};
}

std::vector<Test> as_tests(const Terms& filter) {
  std::vector<Test> tests;
  for (const Expr& term : filter) tests.push_back(as_test(term));
  return tests;
}

// The places [first, last) that stand in `relation` to the constant at place `equal`.
std::pair<size_t, size_t> places_related(Relation relation, size_t equal, size_t null) {
  switch (relation) {
    case Relation::kEqual:
      return {equal, equal + 1};
    case Relation::kLess:
      return {0, equal};
    case Relation::kLessOrEqual:
      return {0, equal + 1};
    case Relation::kGreater:
      return {equal + 1, null};
    case Relation::kGreaterOrEqual:
      return {equal, null};
  }
  std::unreachable();
}

// The places that pass all tests of this dimension. Nothing if it lacks one of their constants.
std::optional<Flags> passing_places(const Dimension& dimension, std::span<const Test> tests) {
  const std::vector<Expr>& constants = dimension.constants;
  Flags passing(2 * constants.size() + 2, 1);
  for (const Test& test : tests) {
    if (test.operand != dimension.operand) continue;
    Flags related(passing.size());
    for (const Expr& value : test.values) {
      const auto found = std::ranges::lower_bound(constants, value, is_less);
      if (found == constants.end() || is_less(value, *found)) return {};
      const auto [first, last] =
          places_related(test.relation, 2 * (found - constants.begin()) + 1, passing.size() - 1);
      std::fill(related.begin() + first, related.begin() + last, 1);
    }
    std::ranges::transform(passing, related, passing.begin(), std::bit_and());
  }
  return passing;
}

// Splits each part into its flagged and unflagged elements, and numbers parts in order of appearance.
uint32_t refine(std::vector<uint32_t>& parts, uint32_t part_count, const Flags& flags) {
  constexpr uint32_t kNew = ~uint32_t{0};
  std::vector<uint32_t> renumbered(2 * part_count, kNew);
  uint32_t count = 0;
  for (size_t i = 0; i < parts.size(); ++i) {
    uint32_t& part = renumbered[2 * parts[i] + flags[i]];
    if (part == kNew) part = count++;
    parts[i] = part;
  }
  return count;
}

// A flag for each part, if all its elements agree.
template <class Part>
std::optional<Flags> flags_by_part(const std::vector<Part>& parts, uint32_t part_count, const Flags& flags) {
  Flags by_part(part_count);
  const Rows flagged = rows_where(flags.size(), [all = flags.data()](size_t i) { return all[i] != 0; });
  for (const uint32_t i : flagged) {
    if (std::cmp_less(parts[i], 0)) return {};
    by_part[parts[i]] = 1;
  }
  const auto is_flagged = [all = by_part.data()](Part part) {
    return std::cmp_greater_equal(part, 0) && all[part] != 0;
  };
  if (std::ranges::count_if(parts, is_flagged) != std::ssize(flagged)) return {};
  return by_part;
}

// The combinations of codes that pass, in the order of Classes::table.
std::optional<Flags> passing_combinations(std::span<const Dimension> dimensions,
                                          std::span<const Test> tests) {
  for (const Test& test : tests) {
    if (std::ranges::find(dimensions, test.operand, &Dimension::operand) == dimensions.end()) return {};
  }
  Flags combinations = {1};
  for (const Dimension& dimension : dimensions) {
    std::optional<Flags> passing = passing_places(dimension, tests);
    if (passing) passing = flags_by_part(dimension.codes, dimension.code_count, *passing);
    if (!passing) return {};
    Flags longer(combinations.size() * passing->size());
    for (size_t i = 0; i < combinations.size(); ++i) {
      if (combinations[i] != 0) std::ranges::copy(*passing, &longer[i * passing->size()]);
    }
    combinations = std::move(longer);
  }
  return combinations;
}

}  // namespace

bool is_less(const Expr& a, const Expr& b) {
  if (a.type.layout() == Layout::kString) return a.value < b.value;
  return with_slot_type(a.type.layout(), [&]<class T>(T) { return a.as<T>() < b.as<T>(); });
}

Expr operand_of(const Expr& term) { return as_test(term).operand; }

std::vector<Dimension> dimensions_for(std::span<const Terms> filters) {
  std::vector<std::vector<Test>> tests;
  std::map<Expr, std::set<Expr, decltype([](const Expr& a, const Expr& b) { return is_less(a, b); })>>
      constants;
  for (const Terms& filter : filters) {
    for (const Test& test : tests.emplace_back(as_tests(filter))) {
      constants[test.operand].insert(test.values.begin(), test.values.end());
    }
  }
  std::vector<Dimension> dimensions;
  for (const auto& [operand, values] : constants) {
    Dimension dimension{
        operand, {values.begin(), values.end()}, std::vector<uint32_t>(2 * values.size() + 2), 1};
    for (const std::vector<Test>& filter : tests) {
      dimension.code_count =
          refine(dimension.codes, dimension.code_count, *passing_places(dimension, filter));
    }
    dimensions.push_back(std::move(dimension));
  }
  return dimensions;
}

Classes classes_for(std::span<const Terms> filters) {
  Classes classes{.dimensions = dimensions_for(filters), .table = {}, .count = 0};
  size_t combinations = 1;
  for (const Dimension& dimension : classes.dimensions) combinations *= dimension.code_count;

  std::vector<uint32_t> parts(combinations);
  uint32_t part_count = 1;
  Flags wanted(combinations);
  for (const Terms& filter : filters) {
    const Flags passing = *passing_combinations(classes.dimensions, as_tests(filter));
    part_count = refine(parts, part_count, passing);
    std::ranges::transform(wanted, passing, wanted.begin(), std::bit_or());
  }

  std::vector<int32_t> class_of_part(part_count, Classes::kUnwanted);
  for (size_t i = 0; i < combinations; ++i) {
    int32_t& id = class_of_part[parts[i]];
    if (wanted[i] && id == Classes::kUnwanted) id = classes.count++;
    classes.table.push_back(id);
  }
  return classes;
}

std::optional<ClassMask> accepted_classes(const Classes& classes, const Terms& filter) {
  const std::optional<Flags> passing = passing_combinations(classes.dimensions, as_tests(filter));
  return passing ? flags_by_part(classes.table, classes.count, *passing) : std::nullopt;
}

}  // namespace millrace::window
