#include "window/panes/assembler.h"

#include <numeric>

#include "column/flags.h"
#include "column/kernels.h"
#include "expr/columns.h"

namespace millrace::window {
namespace {

Rows picked(RowSpan from, RowSpan positions) {
  Rows rows(positions.size());
  for (size_t i = 0; i < rows.size(); ++i) rows[i] = from[positions[i]];
  return rows;
}

}  // namespace

// How the set's groups make up a view's. It outlasts windows, since a set's groups keep their numbers.
class Assembler::Grouping {
 public:
  Grouping(const PaneSet& set, const Binding& binding) : keys_(binding.keys), classes_(binding.classes) {
    if (!rolls_up(set, binding)) return;
    std::vector<Type> types;
    types.reserve(keys_.size());
    for (const uint32_t key : keys_) types.push_back(set.def.keys[key].type);
    coarser_.emplace(std::move(types));
  }

  // Takes in the groups that the set has gained.
  void catch_up(const Panes& panes) {
    const size_t first = std::exchange(groups_seen_, panes.keys.rows);
    Rows added(groups_seen_ - first);
    if (added.empty() || std::ranges::count(classes_, 1) == 0) return;
    if (panes.set->def.has_class_key()) {
      const int32_t* classes = panes.keys.columns.back().as<int32_t>().data() + first;
      added = rows_where(added.size(),
                         [classes, mask = classes_.data()](size_t i) { return mask[classes[i]] != 0; });
      for (uint32_t& group : added) group += first;
    } else {
      std::iota(added.begin(), added.end(), first);
    }
    members_.insert(members_.end(), added.begin(), added.end());
    if (!coarser_ || added.empty()) return;
    Rows targets;
    coarser_->assign(own_keys(panes).take(added), targets);
    targets_.insert(targets_.end(), targets.begin(), targets.end());
  }

  Batch own_keys(const Panes& panes) const {
    Batch keys{.rows = panes.keys.rows};
    for (const uint32_t key : keys_) keys.columns.push_back(panes.keys.columns[key]);
    return keys;
  }

  size_t memory_bytes() const {
    return (members_.capacity() + targets_.capacity()) * sizeof(uint32_t) +
           (coarser_ ? coarser_->memory_bytes() : 0);
  }

 private:
  friend class Totals;

  std::vector<uint32_t> keys_;
  ClassMask classes_;
  size_t groups_seen_ = 0;
  Rows members_;  // The set's groups that are in an accepted class.
  // If several members may make one group of the view: those groups, and the one for each member.
  std::optional<expr::GroupTable> coarser_;
  Rows targets_;
};

// A grouping's groups in one window. Their columns are computed when a view first needs them.
class Assembler::Totals {
 public:
  Totals(const Grouping& grouping, const Panes& panes, const Slider& slider, TimeRange window)
      : slider_(slider), window_(window), rolls_up_(grouping.coarser_.has_value()) {
    const uint32_t* presence = slider.presence().data();
    const Rows& members = grouping.members_;
    if (!rolls_up_ && members.size() == panes.keys.rows) {
      keys_ = grouping.own_keys(panes);
      groups_ = rows_where(members.size(), [presence](size_t group) { return presence[group] != 0; });
      return;
    }
    const Rows present = rows_where(
        members.size(), [presence, members = members.data()](size_t i) { return presence[members[i]] != 0; });
    if (!rolls_up_) {
      keys_ = grouping.own_keys(panes);
      groups_ = picked(members, present);
      return;
    }
    keys_ = grouping.coarser_->keys();
    sources_ = picked(members, present);
    targets_ = picked(grouping.targets_, present);
    std::vector<uint8_t> reached(keys_.rows);
    for (const uint32_t target : targets_) reached[target] = 1;
    groups_ =
        rows_where(reached.size(), [reached = reached.data()](size_t group) { return reached[group] != 0; });
  }

  size_t size() const { return groups_.size(); }

  WindowResult result_for(const Binding& binding, WindowResult result) {
    try {
      if (!result.error) fill_in(binding, result);
    } catch (const Error& error) {
      result.error = error;
    }
    if (result.error && is_closed(result.status)) result.status = Status::kFailed;
    return result;
  }

 private:
  // Throws what the view's expressions throw.
  void fill_in(const Binding& binding, WindowResult& result) {
    if (groups_.empty()) return;
    const View& view = *binding.view;
    std::optional<Rows> passed;
    if (binding.has_share_of_values) {
      result.rows = batch(binding, expr::all_rows(view.plan.rank_column()), order(binding));
      result.keys = keys(binding, order(binding));
      return;
    }
    if (view.having) passed = view.having->filter(batch(binding, view.having_columns, {}));
    if (passed && passed->empty()) return;
    if (view.ranking) return view.ranking->nominate(batch(binding, view.ranking->columns(), passed), result);

    // In the order of their keys, finals come out the same whichever node computes them.
    if (is_closed(result.status))
      passed = passed ? picked(*passed, order_of(keys(binding, passed))) : order(binding);
    result.rows = view.outputs.evaluate(batch(binding, view.output_columns, passed));
    result.keys = keys(binding, passed);
  }

  // `positions` are in groups_.
  Batch batch(const Binding& binding, std::span<const uint32_t> wanted,
              const std::optional<Rows>& positions) {
    const size_t first_state = ViewPlan::kFirstKey + binding.keys.size();
    Batch batch{std::vector<Column>(first_state + binding.states.size()),
                positions ? positions->size() : groups_.size()};
    for (const uint32_t index : wanted) {
      Column& column = batch.columns[index];
      if (index < ViewPlan::kFirstKey) {
        const TimeRange shown = binding.view->plan.window.shown(window_);
        const Timestamp bound = index == ViewPlan::kWindowStart ? shown.begin : shown.end;
        column = expr::repeat(expr::constant(expr::kTimestamp, micros(bound)), batch.rows);
      } else if (index < first_state) {
        column = key(binding, index - ViewPlan::kFirstKey, positions);
      } else {
        column = finished(binding.states[index - first_state], positions);
      }
    }
    return batch;
  }

  Column key(const Binding& binding, uint32_t index, const std::optional<Rows>& positions) {
    if (const auto spelling = binding.view->spellings.find(index); spelling != binding.view->spellings.end())
      return finished(binding.states[spelling->second], positions);
    if (positions) return keys_.columns[index].take(picked(groups_, *positions));
    if (groups_.size() == keys_.rows) return keys_.columns[index];
    if (!key_columns_.contains(index)) key_columns_[index] = keys_.columns[index].take(groups_);
    return key_columns_[index];
  }

  Batch keys(const Binding& binding, const std::optional<Rows>& positions) {
    Batch keys{.rows = positions ? positions->size() : groups_.size()};
    for (uint32_t index = 0; index < keys_.columns.size(); ++index)
      keys.columns.push_back(key(binding, index, positions));
    return keys;
  }

  Column finished(uint32_t state, const std::optional<Rows>& positions) {
    if (!finished_.contains(state)) {
      const expr::Accumulator& sum = total(state);
      if (positions && positions->size() < groups_.size()) return sum.finish(picked(groups_, *positions));
      finished_[state] = groups_.size() == sum.size() ? sum.finish() : sum.finish(groups_);
    }
    return positions ? finished_[state].take(*positions) : finished_[state];
  }

  const expr::Accumulator& total(uint32_t state) {
    const expr::Accumulator& finer = slider_.state(state);
    if (!rolls_up_) return finer;
    const auto [found, is_new] = rolled_up_.try_emplace(state, finer.state());
    if (is_new) {
      found->second.grow(keys_.rows);
      found->second.merge(finer, targets_, sources_);
    }
    return found->second;
  }

  const Rows& order(const Binding& binding) {
    if (order_.empty()) order_ = order_of(keys(binding, {}));
    return order_;
  }

  const Slider& slider_;
  TimeRange window_;
  bool rolls_up_;
  Batch keys_;   // By group: the view's if it rolls up, else the set's.
  Rows groups_;  // Those that have records.
  Rows sources_;
  Rows targets_;
  Rows order_;
  std::map<uint32_t, expr::Accumulator> rolled_up_;
  std::map<uint32_t, Column> key_columns_;
  std::map<uint32_t, Column> finished_;
};

Assembler::Assembler() = default;
Assembler::Assembler(Assembler&&) noexcept = default;
Assembler& Assembler::operator=(Assembler&&) noexcept = default;
Assembler::~Assembler() = default;

std::vector<std::optional<WindowResult>> Assembler::assemble(const Panes& panes, const Slider& slider,
                                                             TimeRange window, Status status,
                                                             std::span<const SharedBinding> views,
                                                             ResultCpuBudget* shared) {
  if (std::exchange(generation_, panes.generation) != panes.generation) groupings_.clear();
  std::map<decltype(groupings_)::key_type, std::vector<size_t>> alike;
  for (size_t i = 0; i < views.size(); ++i) alike[{views[i]->keys, views[i]->classes}].push_back(i);

  const WindowResult blank{.window = window, .status = status, .error = slider.error()};
  std::vector<std::optional<WindowResult>> results(views.size());
  for (const auto& [traits, indexes] : alike) {
    std::unique_ptr<Grouping>& grouping = groupings_[traits];
    if (!grouping) grouping = std::make_unique<Grouping>(*panes.set, *views[indexes[0]]);
    grouping->catch_up(panes);
    std::optional<Totals> totals;
    for (const size_t i : indexes) {
      if (!totals) totals.emplace(*grouping, panes, slider, window);
      const auto compute = [&] { return totals->result_for(*views[i], blank); };
      results[i] = shared != nullptr ? shared->within_allowance(totals->size(), compute) : compute();
      if (!results[i]) totals.reset();  // A sum may be half made.
    }
  }
  return results;
}

size_t Assembler::memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [traits, grouping] : groupings_) bytes += grouping->memory_bytes();
  return bytes;
}

}  // namespace millrace::window
