#include "window/sharing/class_rules.h"

#include <map>

namespace millrace::window {
namespace {

constexpr size_t kRulesPerCaseMax = 32;
constexpr size_t kTestsMax = 256;
constexpr size_t kPredicatesPerParityMax = 32;

using Flags = std::vector<bool>;

// The distance in Classes::table between two codes of each dimension.
std::vector<size_t> weights_of(const Classes& classes) {
  std::vector<size_t> weights;
  weights.reserve(classes.dimensions.size());
  for (size_t weight = classes.table.size(); const Dimension& dimension : classes.dimensions)
    weights.push_back(weight /= dimension.code_count);
  return weights;
}

class RuleMaker {
 public:
  RuleMaker(const Classes& classes, const Flags& is_known) : classes_(classes) {
    const std::vector<size_t> weights = weights_of(classes);
    for (size_t i = 0; i < is_known.size(); ++i) {
      const Dimension& dimension = classes.dimensions[i];
      is_known[i] ? made_.cases.dimensions.push_back(dimension) : open_.push_back(&dimension);
      std::vector<size_t>& offsets = is_known[i] ? known_offsets_ : open_offsets_;
      for (const size_t before : std::exchange(offsets, {})) {
        for (size_t code = 0; code < dimension.code_count; ++code)
          offsets.push_back(before + code * weights[i]);
      }
    }
  }

  std::optional<ClassRules> make() && {
    std::map<Table, int32_t> cases{{Table(open_offsets_.size(), Classes::kUnwanted), Classes::kUnwanted}};
    made_.cases.table.clear();
    for (const size_t known : known_offsets_) {
      Table table;
      for (const size_t open : open_offsets_) table.push_back(classes_.table[known + open]);
      const auto [found, is_new] = cases.try_emplace(table, made_.rules.size());
      made_.cases.table.push_back(found->second);
      if (!is_new) continue;
      made_.rules.emplace_back();
      if (!add_rules(table, {})) return {};
    }
    made_.cases.count = made_.rules.size();
    return std::move(made_);
  }

 private:
  using Table = std::vector<int32_t>;

  // `chosen` has some codes of each of the first open dimensions, and `table` is for the others.
  bool add_rules(const Table& table, std::vector<Flags> chosen) {
    if (std::ranges::count(table, Classes::kUnwanted) == std::ssize(table)) return true;
    if (chosen.size() == open_.size()) {
      const auto [test, is_new] = tests_.try_emplace(chosen, tests_.size());
      made_.rules.back().emplace_back(test->second, table[0]);
      return made_.rules.back().size() <= kRulesPerCaseMax && (!is_new || add_test(chosen));
    }
    const size_t codes = open_[chosen.size()]->code_count;
    const size_t size = table.size() / codes;
    std::map<Table, Flags> alike;
    for (size_t code = 0; code < codes; ++code) {
      const auto part = std::span(table).subspan(code * size, size);
      alike.try_emplace({part.begin(), part.end()}, codes).first->second[code] = true;
    }
    chosen.emplace_back();
    return std::ranges::all_of(alike, [&](const auto& part) {
      chosen.back() = part.second;
      return add_rules(part.first, chosen);
    });
  }

  bool add_test(std::span<const Flags> chosen) {
    std::vector<Parity>& test = made_.tests.emplace_back();
    for (size_t i = 0; i < chosen.size(); ++i) {
      std::optional<Parity> parity = parity_for(*open_[i], chosen[i]);
      if (!parity) return false;
      if (parity->is_odd || !parity->predicates.empty()) test.push_back(std::move(*parity));
    }
    return made_.tests.size() <= kTestsMax;
  }

  // One test for the numbers whose codes have this flag, if those are neighbours.
  static std::optional<expr::Predicate> as_range(const Dimension& dimension, const Flags& codes, bool flag) {
    const RowSpan places = RowSpan(dimension.codes).first(dimension.codes.size() - 1);
    const auto is_within = [&](uint32_t code) { return codes[code] == flag; };
    const size_t begin = std::ranges::find_if(places, is_within) - places.begin();
    const size_t end = std::ranges::find_if_not(places.subspan(begin), is_within) - places.begin();
    if (dimension.operand.type == expr::kBoolean || begin == end ||
        std::ranges::any_of(places.subspan(end), is_within))
      return {};
    // A constant's own place is odd.
    Terms bounds;
    if (begin > 0)
      bounds.push_back(
          expr::call(begin % 2 == 1 ? ">=" : ">", {dimension.operand, dimension.constants[(begin - 1) / 2]}));
    if (end < places.size())
      bounds.push_back(
          expr::call(end % 2 == 1 ? "<" : "<=", {dimension.operand, dimension.constants[(end - 1) / 2]}));
    const std::vector<expr::Predicate> predicates = expr::predicates_of(bounds);
    return predicates.size() == 1 && predicates[0].range ? std::optional(predicates[0]) : std::nullopt;
  }

  // A NULL passes no predicate but its own, and so at first goes with the least values.
  std::optional<Parity> parity_for(const Dimension& dimension, const Flags& codes) {
    const auto has = [&](size_t place) -> bool { return codes[dimension.codes[place]]; };
    const expr::Expr& operand = dimension.operand;
    const bool has_null = has(dimension.codes.size() - 1);
    if (const auto range = as_range(dimension, codes, !has_null)) return Parity{{*range}, !has_null};
    Parity parity{.is_odd = !has(0)};
    const auto add = [&](const expr::Expr& term) {
      auto found = predicates_.find(term);
      if (found == predicates_.end()) found = predicates_.emplace(term, expr::Predicate::of(term)).first;
      parity.predicates.push_back(found->second);
    };
    for (size_t i = 0; i < dimension.constants.size(); ++i) {
      const bool changes_at = has(2 * i) != has(2 * i + 1);
      const bool changes_after = has(2 * i + 1) != has(2 * i + 2);
      if (operand.type == expr::kBoolean) {
        if (changes_at) add(operand);
      } else if (changes_at || changes_after) {
        add(expr::call(!changes_after ? ">=" : changes_at ? "=" : ">", {operand, dimension.constants[i]}));
      }
      if (parity.predicates.size() > kPredicatesPerParityMax) return {};
    }
    if (has(0) != has(dimension.codes.size() - 1)) add(expr::call("is null", {operand}));
    return parity;
  }

  const Classes& classes_;
  std::vector<const Dimension*> open_;
  // An index into Classes::table is the sum of one of each.
  std::vector<size_t> known_offsets_ = {0};
  std::vector<size_t> open_offsets_ = {0};
  std::map<std::vector<Flags>, uint32_t> tests_;
  std::map<expr::Expr, expr::Predicate> predicates_;
  ClassRules made_;
};

}  // namespace

void choose(expr::Worksheet& sheet, const Parity& parity, Bitmap& rows) {
  const size_t count = sheet.batch().rows;
  if (parity.is_odd && parity.predicates.size() == 1) {
    rows.assign_all(count);
    sheet.narrow(parity.predicates, rows);
    return;
  }
  parity.is_odd ? rows.assign_none(count) : rows.assign_all(count);
  for (const expr::Predicate& predicate : parity.predicates) rows.toggle(sheet.passing(predicate));
}

std::optional<ClassRules> ClassRules::of(const Classes& classes, const std::vector<bool>& is_known) {
  return RuleMaker(classes, is_known).make();
}

}  // namespace millrace::window
