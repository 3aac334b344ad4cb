#include "window/panes/cube.h"

#include "expr/rewrite.h"

namespace millrace::window {
namespace {

// Rough costs, in nanoseconds for each row or cell that goes through a step.
constexpr double kTestCost = 0.7;
constexpr double kKeyCost = 1.5;
constexpr double kStateCost = 2;
// A larger cube leaves a core's own cache, and then takes longer than several passes that stay in it.
constexpr double kCellsMax = 8 << 10;

double cost_of_pass(const PaneSetDef& def, double selected) {
  const size_t tests = def.filter.size() + def.classes.dimensions.size();
  return kTestCost * tests + selected * (kKeyCost * (def.keys.size() + 1) + kStateCost * def.states.size());
}

class CellEstimator {
 public:
  explicit CellEstimator(const Batch& sample) : sample_(sample) {}

  // Chao's estimator: the more keys that the sample has once for each that it has twice, the more it missed.
  double cells(const std::set<uint32_t>& columns) {
    // Columns that are too many for a cube stay so when more are added.
    for (const auto& [fewer, cells] : known_) {
      if (cells > kCellsMax && std::ranges::includes(columns, fewer)) return cells;
    }
    const auto [known, is_new] = known_.try_emplace(columns);
    if (!is_new) return known->second;
    Batch keys{.rows = sample_.rows};
    std::vector<Type> types;
    types.reserve(columns.size());
    for (const uint32_t column : columns)
      types.push_back(keys.columns.emplace_back(sample_.columns[column]).type);
    expr::GroupTable table(std::move(types));
    Rows groups;
    table.assign(keys, groups);
    Rows sizes(table.size());
    for (const uint32_t group : groups) ++sizes[group];
    const double once = std::ranges::count(sizes, 1);
    const double twice = std::ranges::count(sizes, 2);
    return known->second = table.size() + once * (once - 1) / (2 * (twice + 1));
  }

 private:
  const Batch& sample_;
  std::map<std::set<uint32_t>, double> known_;
};

struct Candidate {
  size_t index;
  const Recipe* recipe;
  double cost;  // Of its own pass, for each record.
};

// A cube as it is being put together.
struct Draft {
  PaneSetDef def(const Batch& sample) const {
    PaneSetDef def{.states = {expr::State()}};
    for (const uint32_t column : columns)
      def.keys.push_back(expr::column(column, sample.columns[column].type));
    std::ranges::remove_copy(states, std::back_inserter(def.states), expr::State());
    return def;
  }

  std::set<uint32_t> columns;
  std::set<expr::State> states = {expr::State()};
  std::vector<size_t> served;
  double cost_replaced = 0;
  double cost = 0;
};

// Takes the first candidate, and then each that costs the cube less than its own pass would.
Draft draft_from(std::span<const Candidate> candidates, double records, CellEstimator& estimator) {
  Draft draft;
  for (const Candidate& candidate : candidates) {
    std::set<uint32_t> columns = draft.columns;
    columns.insert(candidate.recipe->grouped_columns.begin(), candidate.recipe->grouped_columns.end());
    const double cells = estimator.cells(columns);
    if (cells > std::min(kCellsMax, records / 4)) {
      if (draft.served.empty()) break;
      continue;
    }
    Draft wider = draft;
    wider.columns = std::move(columns);
    wider.states.insert(candidate.recipe->def.states.begin(), candidate.recipe->def.states.end());
    wider.served.push_back(candidate.index);
    wider.cost_replaced += candidate.cost;
    wider.cost = kKeyCost * (wider.columns.size() + 1) + kStateCost * wider.states.size() +
                 wider.cost_replaced * cells / records;
    if (draft.served.empty() || wider.cost - draft.cost < candidate.cost) draft = std::move(wider);
  }
  return draft;
}

}  // namespace

bool suits_cube(const Recipe& recipe) {
  // Values that group together must be the same in every way, as 0 and -0 are not.
  bool has_plain_columns = true;
  const auto check = [&](const expr::Expr& node) {
    const Layout layout = node.type.layout();
    const bool is_plain = layout == Layout::kUint8 || layout == Layout::kInt32 || layout == Layout::kInt64 ||
                          node.type.id == TypeId::kText;
    has_plain_columns &= is_plain || !node.is_column();
  };
  for (const expr::Expr& key : recipe.def.keys) expr::for_each_node(key, check);
  for (const expr::Expr& term : recipe.def.filter) expr::for_each_node(term, check);
  for (const Dimension& dimension : recipe.def.classes.dimensions)
    expr::for_each_node(dimension.operand, check);
  return has_plain_columns && !recipe.can_fail && std::ranges::all_of(recipe.def.states, is_light);
}

std::vector<Cube> choose_cubes(std::span<const SharedRecipe> recipes, const Batch& sample, uint64_t records) {
  std::vector<Candidate> candidates;
  for (size_t i = 0; i < recipes.size(); ++i) {
    if (!suits_cube(*recipes[i])) continue;
    std::optional<Rows> rows;
    recipes[i]->select(sample, rows);
    candidates.push_back(
        {i, recipes[i].get(),
         cost_of_pass(recipes[i]->def, rows ? static_cast<double>(rows->size()) / sample.rows : 1)});
  }
  std::ranges::sort(candidates, {},
                    [](const Candidate& candidate) { return std::pair(-candidate.cost, candidate.index); });

  CellEstimator estimator(sample);
  std::vector<Cube> cubes;
  while (candidates.size() >= 2) {
    Draft draft = draft_from(candidates, records, estimator);
    // The dearest set is left to itself if no cube that starts with it pays.
    if (draft.served.size() < 2 || draft.cost >= draft.cost_replaced) {
      candidates.erase(candidates.begin());
      continue;
    }
    std::erase_if(candidates, [&](const Candidate& candidate) {
      return std::ranges::count(draft.served, candidate.index) > 0;
    });
    cubes.push_back({std::make_shared<Recipe>(draft.def(sample)), std::move(draft.served)});
  }
  return cubes;
}

}  // namespace millrace::window
