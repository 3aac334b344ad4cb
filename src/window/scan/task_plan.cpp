#include "window/scan/task_plan.h"

#include "expr/columns.h"

namespace millrace::window {
namespace {

using expr::Formula, expr::Predicate;

// Cells for each record. With more than the first, a set does better by itself. With more than the second in
// the finest nodes, sets share a task only if they would not split each other's nodes.
constexpr double kSharedCellsMax = 0.4;
constexpr double kFreelySharedCellsMax = 0.05;
// DISTINCT sorts its values whether or not a task has taken out some repeats, so that pays only for many.
constexpr double kSharedDistinctMax = 0.02;
constexpr size_t kBytesPerOutput = 1024;

Coverage coverage_of(const Bitmap& combinations) {
  Coverage coverage;
  const Rows wanted = combinations.rows();
  if (!wanted.empty()) coverage.extend(wanted.front(), wanted.back());
  for (const uint32_t combination : wanted) coverage.numbers[combination - coverage.first] = 0;
  return coverage;
}

class Planner {
 public:
  Planner(const Buckets& buckets, TaskPlan& plan) : buckets_(buckets), plan_(plan) {
    Rows examples;
    for (const Buckets::Combination& combination : buckets.combinations)
      examples.push_back(combination.some_row);
    buckets.turn_to(buckets.records_at(examples, expr::all_rows(examples.size())), combinations_);
    // So many draws show a few repeats even if there are a quarter as many values as records.
    const Rows sample = sample_of(buckets.size(), 3 * std::sqrt(buckets.size()));
    Rows combinations;
    for (uint32_t bucket = 0; const uint32_t row : sample) {
      while (buckets.list[bucket].end_row <= row) ++bucket;
      sample_buckets_.push_back(bucket);
      combinations.push_back(buckets.list[bucket].combination);
    }
    buckets.turn_to(buckets.records_at(sample, combinations), sample_);
  }

  void add(Member& member) {
    const CompiledPaneSet& set = member.filler->compiled_set();
    Draft draft;
    bool is_drafted = false;
    try {
      const size_t rows = buckets_.combination_count() + sample_buckets_.size();
      is_drafted =
          within_units(shared_units_for(rows), [&] { return draft_tasks(member, draft); }).value_or(false);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it comes again, if its record is wanted.
    }
    if (!is_drafted) {
      draft.own_branches = expr::all_rows(set.branches.size());
      draft.outputs.clear();
    }
    if (!draft.own_branches.empty()) {
      plan_.own.push_back({&member, std::move(draft.own_branches),
                           draft.coverage ? std::move(*draft.coverage) : all_combinations(buckets_)});
    }
    if (!draft.outputs.empty()) find_panes(member);
    for (auto& [kind, output] : draft.outputs) place(kind, std::move(output));
  }

 private:
  // Outputs of one kind may share a task. The number has a bit for each of the buckets' columns that they
  // use, if that matters.
  using Kind = std::pair<SharedTask::Shape, uint64_t>;

  struct Draft {
    std::optional<Coverage> coverage;  // Of the combinations that its own branches may want.
    Rows own_branches;
    std::vector<std::pair<Kind, Output>> outputs;
  };

  struct KnownGrouping {
    Grouping* grouping = nullptr;  // Null if there are no keys.
    Rows groups;                   // Of the combinations if it is settled, and otherwise of the sample.
    std::optional<double> finest_cells;
    std::map<const KnownGrouping*, double> cells_with;  // Each settled one.
  };

  // What the buckets leave of a set's filter and classes.
  struct Rest {
    Bitmap combinations;
    std::vector<RowTest*> tests;
    std::shared_ptr<const ClassRules> rules;
    Rows cases;  // By combination.
    uint64_t columns = 0;
  };

  // False if the set must do all by itself.
  bool draft_tasks(Member& member, Draft& draft) {
    const CompiledPaneSet& set = member.filler->compiled_set();
    Rest rest;
    rest.combinations.assign_all(buckets_.combination_count());
    const bool can_settle = settle(set.filter, rest.combinations, rest.tests);
    const bool can_share =
        (!set.classifier || (can_settle && settle_classes(set, rest))) && set.can_share_tasks;
    draft.coverage = coverage_of(rest.combinations);
    if (draft.coverage->numbers.empty()) return true;
    if (!can_share) return false;

    for (size_t i = 0; i < buckets_.sorted_by.size(); ++i)
      rest.columns |= static_cast<uint64_t>(std::ranges::count(set.deciders, buckets_.sorted_by[i]))
                      << i % 64;
    Bitmap own;
    own.assign_none(buckets_.combination_count());
    for (uint32_t branch = 0; branch < set.branches.size(); ++branch) {
      if (draft_outputs(member, branch, rest, draft)) {
        member.shared_branches.push_back(branch);
        continue;
      }
      draft.own_branches.push_back(branch);
      Bitmap wanted = rest.combinations;
      const std::span filter = set.branches[branch].filter;
      if (!filter.empty() && buckets_.settles(filter[0].term)) combinations_.narrow(filter, wanted);
      own.add(wanted);
    }
    draft.coverage = coverage_of(own);
    if (own.empty()) draft.own_branches.clear();
    return true;
  }

  // A term that can fail must meet every record that passes those before it. So if it is left, all later ones
  // are.
  // The result is then false.
  bool settle(std::span<const Predicate> filter, Bitmap& combinations, std::vector<RowTest*>& left) {
    bool can_settle = true;
    for (const Predicate& predicate : filter) {
      if (can_settle && buckets_.settles(predicate.term)) {
        combinations_.narrow({&predicate, 1}, combinations);
        continue;
      }
      can_settle &= !predicate.term.can_fail();
      left.push_back(test_for({{predicate}}));
    }
    return can_settle;
  }

  bool settle_classes(const CompiledPaneSet& set, Rest& rest) {
    std::vector<bool> is_settled;
    is_settled.reserve(set.operands.size());
    for (const Formula& operand : set.operands) is_settled.push_back(buckets_.settles(operand));
    const auto rules = set.class_rules(is_settled);
    if (!rules || rest.combinations.empty()) return false;
    std::optional<Rows> wanted = rest.combinations.rows();
    const Column cases = rules->classifier.classify(combinations_, wanted);
    rest.combinations.assign_none(buckets_.combination_count());
    rest.cases.resize(buckets_.combination_count());
    for (size_t i = 0; const uint32_t combination : *wanted) {
      rest.combinations.add(combination);
      rest.cases[combination] = cases.as<uint32_t>()[i++];
    }
    rest.rules = rules;
    return true;
  }

  // False if the set must fill this branch itself.
  bool draft_outputs(Member& member, uint32_t number, const Rest& rest, Draft& draft) {
    const CompiledPaneSet& set = member.filler->compiled_set();
    const Branch& branch = set.branches[number];
    if (branch.kind == Branch::Kind::kOwn) return false;
    std::array<std::vector<Formula>, 2> keys;
    for (const Formula& key : set.keys) keys[buckets_.settles(key)].push_back(key);
    if (branch.kind == Branch::Kind::kDistinct)
      keys[buckets_.settles(branch.inputs[0])].push_back(branch.inputs[0]);
    KnownGrouping& left = grouping_by(std::move(keys[0]), false);
    const KnownGrouping& settled = grouping_by(std::move(keys[1]), true);
    const double cells_max = branch.kind == Branch::Kind::kDistinct ? kSharedDistinctMax : kSharedCellsMax;
    if (left.grouping != nullptr && cells_per_record(left, settled) > cells_max) return false;

    Kind kind{{rest.tests, left.grouping}, 0};
    if (left.grouping != nullptr && finest_cells_per_record(left) > kFreelySharedCellsMax)
      kind.second = rest.columns;
    Bitmap combinations = rest.combinations;
    settle(branch.filter, combinations, kind.first.tests);

    static constexpr ClassRules::Rule kOnlyRule[] = {{}};
    std::vector<Rows> by_test(rest.rules ? rest.rules->tests.size() : 1);
    std::vector<Rows> classes(by_test.size());
    for (const uint32_t combination : combinations.rows(listed_)) {
      for (const auto [test, class_id] : rest.rules ? rest.rules->rules[rest.cases[combination]]
                                                    : std::span<const ClassRules::Rule>(kOnlyRule)) {
        by_test[test].push_back(combination);
        classes[test].push_back(class_id);
      }
    }
    for (size_t test = 0; test < by_test.size(); ++test) {
      if (by_test[test].empty()) continue;
      auto& [own_kind, output] = draft.outputs.emplace_back(kind, Output{&member, number});
      for (const Parity& parity : rest.rules ? rest.rules->tests[test] : std::span<const Parity>())
        own_kind.first.tests.push_back(test_for(parity));
      label(output, by_test[test], classes[test], settled);
    }
    return true;
  }

  void label(Output& output, RowSpan combinations, RowSpan classes, const KnownGrouping& settled) {
    Rows labels(combinations.size());
    scratch_.reset();
    scratch_.find_numbers(labels.size(), labels.data(), [&](size_t i) {
      return PairNumbers::Pair{classes[i], settled.grouping != nullptr ? settled.groups[combinations[i]] : 0};
    });
    output.combinations.resize(labels.size());
    for (size_t i = 0; i < labels.size(); ++i) {
      output.combinations[i] = {static_cast<uint16_t>(combinations[i]), static_cast<uint16_t>(labels[i])};
      output.rows += buckets_.combinations[combinations[i]].size;
    }
    output.settled_keys = settled.grouping;
    for (const auto [class_id, group] : scratch_.all()) {
      output.classes.push_back(class_id);
      output.settled_groups.push_back(group);
    }
  }

  KnownGrouping& grouping_by(std::vector<Formula> keys, bool is_settled) {
    std::ranges::sort(keys, {}, [](const Formula& key) { return hash_value(key); });
    if (const auto found = groupings_.find(keys); found != groupings_.end()) return found->second;
    if (keys.empty()) return groupings_[keys];
    Grouping grouping(keys);
    Rows groups(sample_buckets_.size());
    Batch sampled;
    try {
      // The sample must not spoil the order of the codes.
      groups = is_settled ? grouping.codes_in(combinations_) : Grouping(keys).codes_in(sample_);
      if (!is_settled) sampled = sample_.evaluate(keys);
    } catch (const Error&) {
      if (is_settled) throw;
    }
    if (!is_settled) grouping.use_slots(buckets_, sampled);
    return groupings_[keys] = {&plan_.groupings.emplace_back(std::move(grouping)), std::move(groups)};
  }

  RowTest* test_for(const Parity& parity) {
    RowTest*& test = tests_[parity];
    if (test == nullptr) test = &plan_.tests.emplace_back(parity);
    return test;
  }

  // If a record of the sample goes to the node `node_of(its bucket)`.
  template <class NodeOf>
  double estimate_cells(const KnownGrouping& left, NodeOf node_of) {
    Rows cells(sample_buckets_.size());
    scratch_.reset(2 * cells.size());
    scratch_.find_numbers(cells.size(), cells.data(), [&](size_t i) {
      return PairNumbers::Pair{node_of(sample_buckets_[i]), left.groups[i]};
    });
    return estimate_distinct(cells, buckets_.size()) / buckets_.size();
  }

  double cells_per_record(KnownGrouping& left, const KnownGrouping& settled) {
    const auto [known, is_new] = left.cells_with.try_emplace(&settled);
    const auto group_of = [&](uint32_t bucket) {
      return settled.grouping != nullptr ? settled.groups[buckets_.list[bucket].combination] : 0;
    };
    return is_new ? known->second = estimate_cells(left, group_of) : known->second;
  }

  double finest_cells_per_record(KnownGrouping& left) {
    if (!left.finest_cells) left.finest_cells = estimate_cells(left, std::identity());
    return *left.finest_cells;
  }

  void find_panes(Member& member) const {
    member.panes.resize(buckets_.steps.size());
    member.first_steps.resize(buckets_.steps.size());
    for (uint32_t step = 0; step < buckets_.steps.size(); ++step) {
      member.panes[step] = member.filler->pane_at(buckets_.steps[step].begin);
      const bool goes_on = step > 0 && member.panes[step] == member.panes[step - 1];
      member.first_steps[step] = goes_on ? member.first_steps[step - 1] : step;
    }
  }

  void place(const Kind& kind, Output output) {
    plan_.bytes += kBytesPerOutput + output.combinations.size() * 2 * sizeof(uint32_t);
    // Other sets' records would make it fail again.
    if (output.member->filler->compiled_set().has_failing_input)
      return plan_.shared.emplace_back(buckets_, kind.first).add(std::move(output), scratch_);
    std::vector<SharedTask*>& alike = tasks_[kind];
    const auto host =
        std::ranges::find_if(alike, [&](const SharedTask* task) { return task->gains_by(output); });
    SharedTask* const task =
        host != alike.end() ? *host : alike.emplace_back(&plan_.shared.emplace_back(buckets_, kind.first));
    task->add(std::move(output), scratch_);
  }

  const Buckets& buckets_;
  TaskPlan& plan_;
  expr::Worksheet combinations_;  // A record of each.
  expr::Worksheet sample_;
  Rows sample_buckets_;
  boost::unordered_map<std::vector<Formula>, KnownGrouping> groupings_;
  boost::unordered_map<Kind, std::vector<SharedTask*>> tasks_;
  boost::unordered_map<Parity, RowTest*> tests_;
  PairNumbers scratch_;
  Rows listed_;
};

}  // namespace

Coverage all_combinations(const Buckets& buckets) { return {0, Rows(buckets.combination_count())}; }

void plan_tasks(const Buckets& buckets, std::span<Member> members, TaskPlan& plan) {
  std::optional<Planner> planner;
  if (!buckets.steps.empty()) planner.emplace(buckets, plan);
  for (Member& member : members) {
    member.shared_branches.clear();
    member.lacks_rows_from.reset();
    if (!member.filler) continue;
    if (planner) {
      planner->add(member);
    } else {
      plan.own.push_back({&member, expr::all_rows(member.filler->compiled_set().branches.size()),
                          all_combinations(buckets)});
    }
  }
  for (SharedTask& task : plan.shared) task.prepare();
}

}  // namespace millrace::window
